//! What the relay chain ruled on each block, with the proof. Records outlive their chunks, so that
//! the answer for an old block is "expired" rather than "unknown".

mod coverage;
mod evidence;
mod tips;

pub use coverage::{Coverage, Recall};

use crate::{
    Error, Known, Stage,
    disk::{
        ages::{Ages, SavedAges},
        chunks::{Chunks, read},
        index::Index,
    },
    wire::{Query, Series},
};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use lattice_consensus::Finalized;
use lattice_net::Runtime;
use lattice_protocol::{
    BlockId, Digest, Place, Proof, RulingKind, SignedHeader, ValidatorSet, decode, encode,
};
use lattice_store::{Key, Opening, SegmentStore};
use std::sync::Arc;

/// The reads of one [`Archive::check`], for all chains together.
const MOST_CHECKED: usize = 1024;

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
        let asked_for = match query {
            Query::Block(block) => header.id() == *block,
            Query::Dispute(serial) => {
                self.proof.as_ref().and_then(evidence::dispute_of) == Some(*serial)
            }
            _ => self.number() == query.place(),
        };
        let proven = |proof: &Proof| {
            (self.stage() >= Stage::Final || matches!(query, Query::Dispute(_)))
                && proof.header == *header
                && self.place.is_of(proof)
                && proof.verify_ruling_given(validator_set, is_certified).is_ok()
        };
        asked_for
            && (1..=validator_set.params().caps.bundle_bytes).contains(&header.bundle_bytes)
            && self.header.check(validator_set).is_ok()
            && self.proof.as_ref().is_none_or(proven)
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
pub fn is_below_the_floor(proof: &Proof, state: &lattice_relay::State) -> bool {
    ruled_at(proof) <= state.floor().height
}

#[derive(Clone)]
pub struct Archive {
    store: SegmentStore,
    ages: Ages,
    pub coverage: Coverage,
}

fn key(query: &Query) -> Key {
    Digest::of("query", query).0
}

fn dropped_key(block: &BlockId) -> Key {
    Digest::of("dropped", block).0
}

fn coverage_key() -> Key {
    Digest::of("coverage", &()).0
}

fn milestones_key() -> Key {
    Digest::of("milestones", &()).0
}

/// Whether `archive` proves that `block` is final, and never dropped. It asks only the index.
pub fn has_final_proof(archive: &dyn Index, block: &BlockId) -> bool {
    archive.kept_until(key(&Query::Block(*block))).is_some()
        && archive.kept_until(dropped_key(block)).is_none()
}

/// Whether `archive` has the final block with the chain and the number of `header`.
pub fn has_final_number(archive: &SegmentStore, header: &lattice_protocol::Header) -> bool {
    archive.contains(key(&Query::Final(header.chain.clone(), header.number)))
}

/// The milestones that were last saved in `archive`, and the running time then.
pub async fn saved_ages(archive: &Opening<impl Runtime>) -> Option<SavedAges> {
    decode(&archive.read(milestones_key()).await?).ok()
}

impl Archive {
    pub async fn open(store: SegmentStore, ages: Ages) -> Self {
        let coverage = Coverage::new(Arc::new(store.clone()));
        coverage.resume(read(&store, coverage_key()).await.unwrap_or_default());
        if store.damage_at_open() > 0 {
            coverage.note_damage();
        }
        Self { store, ages, coverage }
    }

    /// Files a relay block's rulings. They are durable after the next [`Self::sync`].
    pub async fn file(
        &self,
        validator_set: &ValidatorSet,
        finalized: &Finalized,
    ) -> Result<(), Error> {
        let tree = lattice_relay::Ruled::tree(&finalized.ruled);
        let disputes = &evidence::serials(&finalized.state);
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
            };
            let (header, place) = (ruled.header.clone(), ruled.place());
            let record = BlockRecord { header, proof: Some(proof), place };
            async move {
                self.keep_evidence(&record, disputes).await?;
                self.put(record).await
            }
        });
        futures::future::try_join_all(writes).await.map(drop)
    }

    /// Keeps `record` if it holds a proof whose time is not over, or that of a tip.
    pub async fn put(&self, record: BlockRecord) -> Result<(), Error> {
        let proof = record.proof.as_ref().filter(|proof| !self.ages.is_proof_over(proof));
        let Some(proof) = proof.filter(|proof| !self.coverage.has_outlived(proof)) else {
            return self.keep_tip(&record).await;
        };
        let (block, until_ms) = (proof.ruling.block, self.ages.proof_until_ms(proof));
        let put = |key, value: Vec<u8>| self.store.put_unsynced(key, value.into(), until_ms);
        match proof.ruling.kind {
            // It ends nothing, and is wanted only as evidence.
            kind if !kind.is_ending() => {}
            RulingKind::Final => {
                let number = Query::Final(proof.header.chain.clone(), proof.header.number);
                let by_id = put(key(&Query::Block(block)), encode(&record));
                futures::future::try_join(by_id, put(key(&number), encode(&block))).await?;
            }
            _ => {
                // A block can be dropped again. Its id gives the later ruling, so the number keeps
                // a whole record.
                let other = self.get(&Query::Block(block)).await.and_then(|other| other.proof);
                put(dropped_key(&block), Vec::new()).await?;
                if other.is_none_or(|other| other.ruling.dropped < proof.ruling.dropped) {
                    put(key(&Query::Block(block)), encode(&record)).await?;
                }
                put(key(&Query::Dropped(proof.ruling.dropped)), encode(&record)).await?;
            }
        }
        if let Some((series, number)) = record.number() {
            self.coverage.note_here(&series, number);
        }
        Ok(())
    }

    /// The same for a proof that repair has fetched, which must not ask for it again.
    pub async fn restore(&self, record: BlockRecord) -> Result<(), Error> {
        let over = record.proof.as_ref().filter(|proof| self.ages.is_proof_over(proof));
        if let Some((series, number)) = over.and_then(Series::place_of) {
            self.coverage.note_over(&series, number);
        }
        self.put(record).await
    }

    /// Vouches for some more of the proofs that are here, oldest first.
    pub async fn check(&self) -> Result<(), Error> {
        // Once every disk has been replaced, only these marks say which proofs are over.
        if self.coverage.is_unsaved() {
            self.save_coverage().await?;
        }
        let (lost, _) = self.store.lost(MOST_CHECKED);
        if !lost.is_empty() {
            self.coverage.note_damage();
            self.save_coverage().await?;
            for key in lost {
                self.store.write_off(key).await?;
            }
        }
        let unchecked = self.coverage.unchecked();
        let each = MOST_CHECKED.div_ceil(unchecked.len().max(1));
        for (series, numbers) in unchecked {
            for number in numbers.take(each) {
                let block = self.block_of(&series.query(number)).await;
                if !block.is_some_and(|block| self.store.contains(key(&Query::Block(block)))) {
                    break;
                }
                self.coverage.note_here(&series, number);
            }
        }
        Ok(())
    }

    async fn save_coverage(&self) -> Result<(), Error> {
        let marks = encode(&self.coverage.marks_to_save()).into();
        Ok(self.store.put(coverage_key(), marks, self.ages.note_until_ms()).await?)
    }

    pub async fn get(&self, query: &Query) -> Option<BlockRecord> {
        let key = match query {
            Query::Final(..) => key(&Query::Block(self.block_of(query).await?)),
            Query::Block(_) | Query::Dropped(_) | Query::Dispute(_) => key(query),
        };
        read(&self.store, key).await
    }

    async fn block_of(&self, query: &Query) -> Option<BlockId> {
        match query {
            Query::Block(block) => Some(*block),
            Query::Final(..) => read(&self.store, key(query)).await,
            Query::Dropped(_) | Query::Dispute(_) => {
                Some(read::<BlockRecord>(&self.store, key(query)).await?.header.body.id())
            }
        }
    }

    /// The ruling if there is one, else the header that came with this validator's chunk.
    pub async fn get_or_header(&self, query: &Query, chunks: &Chunks) -> Option<BlockRecord> {
        match (self.get(query).await, query) {
            (None, Query::Block(block)) => {
                Some(BlockRecord::unruled(chunks.read(block).await?.header))
            }
            (None, Query::Final(chain, number)) => self.old_tip(chain, *number).await,
            (record, _) => record,
        }
    }

    /// The record also carries the running time over a restart.
    pub async fn save_milestones(&self) -> Result<(), Error> {
        let milestones = encode(&self.ages.to_save()).into();
        Ok(self.store.put(milestones_key(), milestones, self.ages.note_until_ms()).await?)
    }

    /// No milestone is passed in a stall, and a restart must not forget how long that has lasted.
    pub async fn note_a_stall(&self, step_ms: u64) -> Result<(), Error> {
        let noted_until_ms = self.store.kept_until(milestones_key()).unwrap_or(0);
        if self.ages.stalled_ms() > step_ms && noted_until_ms + step_ms < self.ages.note_until_ms()
        {
            self.save_milestones().await?;
        }
        Ok(())
    }

    pub async fn sync(&self) -> Result<(), Error> {
        Ok(self.store.sync().await?)
    }

    pub async fn prune(&self) -> Result<u64, Error> {
        // Noted first, or a crash could leave a gap that nothing explains.
        let now_ms = self.ages.now_ms();
        self.renew_evidence(now_ms).await?;
        self.renew_tips(now_ms).await?;
        self.coverage.note_pruning(now_ms);
        self.save_coverage().await?;
        Ok(self.store.prune(now_ms).await?)
    }
}
