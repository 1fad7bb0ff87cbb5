//! A chain's head must stay provable however long it is idle, so the proof of its newest final block
//! is kept until it has another.
//!
//! The usual records still expire. This one is written only then, so a busy chain costs nothing.

use super::{Archive, BlockRecord, key, read};
use crate::{Error, wire::Query};
use lattice_protocol::{BlockId, ChainName, Digest, encode};
use lattice_store::Key;

pub(super) fn tip_key(block: &BlockId) -> Key {
    Digest::of("tip", block).0
}

impl Archive {
    /// The record that has outlasted the usual ones, if this block is still its chain's final tip.
    pub async fn old_tip(&self, chain: &ChainName, number: u64) -> Option<BlockRecord> {
        let tip = self.coverage.state()?.chain(chain)?.finalized;
        read(&self.store, (tip.number == number).then(|| tip_key(&tip.id))?).await
    }

    /// Keeps `record` if it proves its chain's final tip, however old it is.
    pub(super) async fn keep_tip(&self, record: &BlockRecord) -> Result<(), Error> {
        let header = &record.header.body;
        let tip = self.coverage.state().and_then(|it| Some(it.chain(&header.chain)?.finalized));
        if record.is_final() && tip == Some(header.tip()) {
            let (key, value) = (tip_key(&header.id()), encode(record).into());
            self.store.put(key, value, self.ages.note_until_ms()).await?;
        }
        Ok(())
    }

    /// Writes again the tips' proofs that pruning at `now_ms` would drop.
    pub(super) async fn renew_tips(&self, now_ms: u64) -> Result<(), Error> {
        let Some(state) = self.coverage.state() else { return Ok(()) };
        let lasts = |key| self.store.kept_until(key).is_some_and(|ms| ms > now_ms);
        let renewals = state.chains().map(async |chain| {
            let (name, tip) = (&chain.name, chain.finalized);
            let (by_id, by_number) = (Query::Block(tip.id), Query::Final(name.clone(), tip.number));
            if lasts(tip_key(&tip.id)) || lasts(key(&by_id)) && lasts(key(&by_number)) {
                return Ok(());
            }
            match self.get(&by_id).await.or(self.old_tip(name, tip.number).await) {
                Some(record) => self.keep_tip(&record).await,
                None => Ok(()),
            }
        });
        futures::future::try_join_all(Vec::from_iter(renewals)).await.map(drop)
    }
}
