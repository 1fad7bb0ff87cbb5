//! What the relay chain ruled on each block, with the proof. Records outlive their chunks, so that
//! the answer for an old block is "expired" rather than "unknown".
//!
//! A record's deadline is the relay height of its ruling, and it goes when the horizon passes that.

mod coverage;
mod keys;

pub use coverage::{Coverage, Recall};
pub use keys::ArchiveKeys;

use crate::{
    Error, Known, Stage,
    disk::chunks::{Chunks, read},
    wire::{Query, Series},
};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use futures::future::try_join_all;
use lattice_consensus::Finalized;
use lattice_protocol::{
    MAX_BUNDLE_BYTES, Opening, Place, Proof, RulingKind, Serial, SignedHeader, ValidatorSet, encode,
};
use lattice_relay::{Chain, Ruled, State};
use lattice_store::SegmentStore;
use std::{collections::BTreeSet, sync::Arc};

/// Damaged records that one [`Archive::check`] writes off.
const MOST_WRITTEN_OFF: usize = 1024;

/// What one validator tells another about a block. All of it is checked.
#[derive(Clone, Debug, BorshSchema, BorshSerialize, BorshDeserialize)]
pub struct BlockRecord {
    pub header: SignedHeader,
    pub proof: Option<Proof>,
    /// Empty without a proof.
    pub place: Place,
}

impl BlockRecord {
    pub fn unruled(header: SignedHeader) -> Self {
        Self { header, proof: None, place: Place::default() }
    }

    /// Whether this is a genuine answer to `query`.
    pub(crate) fn answers(&self, query: &Query, validator_set: &ValidatorSet) -> bool {
        self.answers_given(query, validator_set, false)
    }

    /// `is_certified` says that its proof's finality certificate has been verified already.
    pub(crate) fn answers_given(
        &self,
        query: &Query,
        validator_set: &ValidatorSet,
        is_certified: bool,
    ) -> bool {
        let header = &self.header.body;
        let proven = |proof: &Proof| {
            (self.stage() >= Stage::Final || matches!(query, Query::Dispute(_)))
                && proof.header == *header
                && self.place.is_of(proof)
                && proof.verify_ruling_given(validator_set, is_certified).is_ok()
        };
        // Rules from an earlier epoch may allow more than this epoch's cap.
        self.is_for(query)
            && (1..=MAX_BUNDLE_BYTES).contains(&header.bundle_bytes)
            && self.header.check(validator_set).is_ok()
            && self.proof.as_ref().is_none_or(proven)
    }

    fn is_for(&self, query: &Query) -> bool {
        match query {
            Query::Block(block) => self.header.body.id() == *block,
            Query::Dispute(serial) => self.dispute() == Some(*serial),
            _ => self.number() == query.place(),
        }
    }

    /// The serial of the block whose dispute its ruling ends, if it ends one.
    fn dispute(&self) -> Option<Serial> {
        let ruling = self.proof.as_ref()?.ruling;
        ruling.kind.outcome().map(|_| ruling.serial)
    }

    fn number(&self) -> Option<(Series, u64)> {
        self.proof.as_ref().and_then(Series::place_of)
    }

    pub(crate) fn is_final(&self) -> bool {
        self.stage() == Stage::Final
    }

    fn stage(&self) -> Stage {
        match self.proof.as_ref().map(|proof| proof.ruling.kind) {
            Some(RulingKind::Final) => Stage::Final,
            Some(RulingKind::Invalid) => Stage::Invalid,
            Some(RulingKind::Orphaned | RulingKind::Lapsed) => Stage::Orphaned,
            Some(RulingKind::Upheld | RulingKind::Cleared | RulingKind::Convicted) | None => {
                Stage::Received
            }
        }
    }

    pub(crate) fn known(self, saved_ms: Option<u64>) -> Known {
        let stage = self.stage();
        let Self { header, proof, place } = self;
        Known { header, stage, place, saved_ms, proof, pending: None }
    }
}

/// The relay height of a proof's ruling.
pub fn ruled_at(proof: &Proof) -> u64 {
    proof.finality_certificate.headers.first().map_or(u64::MAX, |header| header.height)
}

/// Whether the relay chain shows that a ruling is over a retention time old.
pub fn is_below_the_floor(proof: &Proof, state: &State) -> bool {
    ruled_at(proof) <= state.floor().height
}

/// The serials of the blocks whose disputes have disabled somebody.
fn disputes(state: &State) -> BTreeSet<Serial> {
    state.offences().map(|offence| offence.serial).collect()
}

#[derive(Clone)]
pub struct Archive {
    store: SegmentStore,
    pub coverage: Coverage,
}

impl Archive {
    pub fn new(store: SegmentStore, keys: ArchiveKeys, opening: Option<&Opening>) -> Self {
        Self { coverage: Coverage::new(Arc::new(store.clone()), keys, opening), store }
    }

    /// Files a relay block's rulings. They are durable after the next [`Self::sync`].
    pub async fn file(
        &self,
        validator_set: &ValidatorSet,
        finalized: &Finalized,
    ) -> Result<(), Error> {
        let tree = Ruled::tree(&finalized.ruled);
        let disputes = &disputes(&finalized.state);
        let writes = finalized.ruled.iter().zip((0..).step_by(2)).map(|(ruled, index)| {
            let proof = Proof {
                version: lattice_protocol::format::PROOF.version,
                genesis: validator_set.hash(),
                header: ruled.header.body.clone(),
                ruling: ruled.ruling,
                index,
                path: tree.path(index as usize),
                finality_certificate: finalized.finality_certificate.clone(),
                links: Vec::new(),
                anchor: None,
            };
            let (header, place) = (ruled.header.clone(), ruled.place());
            let record = BlockRecord { header, proof: Some(proof), place };
            async move {
                self.keep_evidence(&record, disputes).await?;
                self.put(record).await
            }
        });
        try_join_all(writes).await.map(drop)
    }

    /// Keeps `record` if it proves an end, unless that has had its life.
    pub async fn put(&self, record: BlockRecord) -> Result<(), Error> {
        let kept =
            record.number().filter(|(series, number)| self.coverage.is_kept(series, *number));
        let Some(((series, number), proof)) = kept.zip(record.proof.as_ref()) else {
            return Ok(());
        };
        let as_tip = self.coverage.state().filter(|state| series.tip(state) == number);
        let height = ruled_at(proof).max(as_tip.map_or(0, |state| state.height()));
        let key = self.coverage.keys.ruling(proof.ruling.block, &series, number);
        self.store.put_unsynced(key, encode(&record).into(), height).await?;
        self.coverage.advance(&series, 1);
        Ok(())
    }

    /// R9: a validator is disabled for good, so the outcome that proves its offence is kept for good.
    async fn keep_evidence(
        &self,
        record: &BlockRecord,
        wanted: &BTreeSet<Serial>,
    ) -> Result<(), Error> {
        if let Some(serial) = record.dispute().filter(|serial| wanted.contains(serial)) {
            self.store
                .put(self.coverage.keys.evidence(serial), encode(record).into(), u64::MAX)
                .await?;
        }
        Ok(())
    }

    /// Keeps what repair has fetched.
    pub async fn restore(&self, record: BlockRecord, state: &State) -> Result<(), Error> {
        self.keep_evidence(&record, &disputes(state)).await?;
        self.put(record).await
    }

    /// Vouches for the proofs that are here.
    pub async fn check(&self) -> Result<(), Error> {
        for key in self.store.lost(MOST_WRITTEN_OFF).0 {
            self.coverage.note_damage();
            self.store.write_off(key).await?;
        }
        self.coverage.check().await;
        Ok(())
    }

    /// The store may have a record for longer than its life.
    pub async fn get(&self, query: &Query) -> Option<BlockRecord> {
        let is_kept = |(series, number)| {
            matches!(query, Query::Dispute(_)) || self.coverage.is_kept(&series, number)
        };
        for key in self.coverage.keys_of(query) {
            let record = read::<BlockRecord>(&self.store, key).await;
            if let Some(record) =
                record.filter(|it| it.is_for(query) && it.number().is_none_or(is_kept))
            {
                return Some(record);
            }
        }
        None
    }

    /// The ruling if there is one, else the header that came with this validator's chunk.
    pub async fn get_or_header(&self, query: &Query, chunks: &Chunks) -> Option<BlockRecord> {
        match (self.get(query).await, query) {
            (None, Query::Block(block)) => {
                Some(BlockRecord::unruled(chunks.read(block).await?.header))
            }
            (record, _) => record,
        }
    }

    pub async fn sync(&self) -> Result<(), Error> {
        Ok(self.store.sync().await?)
    }

    /// Frees what is behind the horizon of `state`, but for its chains' tips.
    pub async fn prune(&self, state: &State) -> Result<u64, Error> {
        let horizon = state.horizon().height;
        // The keys are worked out, since the index leaves out what cannot be read just now.
        let key = |Chain { name, finalized, .. }: &Chain| {
            self.coverage.keys.ruling(finalized.id, &Series::Final(name.clone()), finalized.number)
        };
        let mut due = Vec::from_iter(state.chains().filter(|it| it.finalized.number > 0).map(key));
        due.retain(|&key| self.store.kept_until(key) < Some(horizon));
        try_join_all(due.into_iter().map(|key| self.store.keep_until(key, state.height()))).await?;
        Ok(self.store.prune(horizon).await?)
    }
}

/// Bug 1005.
#[cfg(test)]
#[test]
fn a_record_is_genuine_although_a_change_has_lowered_the_cap_under_its_bundle() {
    use lattice_protocol::{Header, Params};
    use lattice_relay::testing::{Net, chain};
    let mut params = Params::with_block_time(250);
    params.caps.bundle_bytes = MAX_BUNDLE_BYTES - 1;
    let (earlier, net) = (Net::new(4, 1), Net::at_genesis(4, 0, params));
    for (bundle_bytes, is_genuine) in [(MAX_BUNDLE_BYTES, true), (MAX_BUNDLE_BYTES + 1, false)] {
        let header = Header { bundle_bytes, ..earlier.header(&chain(0), 0) };
        let (query, record) = (Query::Block(header.id()), BlockRecord::unruled(net.sign(header)));
        assert_eq!(record.answers(&query, &net.validator_set), is_genuine);
    }
}
