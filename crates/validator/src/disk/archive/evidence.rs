//! R9: a validator is disabled for good, so the ruling that proves its offence is kept for good.
//!
//! It has a record of its own, under its block's serial, beside the one that expires. Each validator
//! is disabled at most once, so there are no more of them than validators.

use super::{Archive, BlockRecord, key};
use crate::{Error, wire::Query};
use lattice_protocol::{Proof, Serial, encode};
use lattice_relay::State;
use std::collections::BTreeSet;

/// The serials of the blocks whose disputes have disabled somebody.
pub(super) fn serials(state: &State) -> BTreeSet<Serial> {
    state.offences().map(|offence| offence.serial).collect()
}

/// The serial of the block whose dispute `proof` ends, if it ends one.
pub(super) fn dispute_of(proof: &Proof) -> Option<Serial> {
    proof.ruling.kind.outcome().map(|_| proof.ruling.serial)
}

impl Archive {
    /// Keeps `record` if it is the outcome of one of the `wanted` disputes, however old it is.
    pub(super) async fn keep_evidence(
        &self,
        record: &BlockRecord,
        wanted: &BTreeSet<Serial>,
    ) -> Result<(), Error> {
        let serial = record.proof.as_ref().and_then(dispute_of);
        let Some(serial) = serial.filter(|serial| wanted.contains(serial)) else { return Ok(()) };
        let (key, value) = (key(&Query::Dispute(serial)), encode(record).into());
        Ok(self.store.put(key, value, self.ages.note_until_ms()).await?)
    }

    /// Keeps evidence that repair has fetched. It gives the ruling's usual records no new life.
    pub async fn restore_evidence(&self, record: &BlockRecord) -> Result<(), Error> {
        self.keep_evidence(record, &self.coverage.lacking_evidence()).await
    }

    /// Writes again the evidence that pruning at `now_ms` would drop. An endless deadline would not
    /// do, since a start leaves no record more than one life.
    pub(super) async fn renew_evidence(&self, now_ms: u64) -> Result<(), Error> {
        let wanted = self.coverage.disputes();
        for query in wanted.iter().copied().map(Query::Dispute) {
            let is_due = self.store.kept_until(key(&query)).is_some_and(|ms| ms <= now_ms);
            if is_due && let Some(record) = self.get(&query).await {
                self.keep_evidence(&record, &wanted).await?;
            }
        }
        Ok(())
    }
}
