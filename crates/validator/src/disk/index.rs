//! What the stages may know of the disk. It is all in memory, and they cannot change it.

use crate::disk::{ages::Ages, archive::has_final_proof, held::HeldHeaders, savings::Savings};
use lattice_protocol::{BlockId, Digest, Header};
use lattice_store::{Key, SegmentStore};
use std::sync::Arc;

/// Which records of a store are synced.
pub trait Index: Send + Sync {
    fn kept_until(&self, key: Key) -> Option<u64>;

    fn count(&self) -> usize;

    /// Up to `most` of the records that damage has taken, and how many there are. A segment
    /// whose damage may take more counts as one.
    fn lost(&self, _most: usize) -> (Vec<Key>, usize) {
        (Vec::new(), 0)
    }

    /// A number that rises with each record that damage takes.
    fn losses(&self) -> u64 {
        0
    }

    /// Whether the record may be among what the disk cannot read just now.
    fn may_come_back(&self, _key: Key) -> bool {
        false
    }

    /// Whether the disk may be reading nothing at all.
    fn may_be_out(&self) -> bool {
        false
    }
}

impl Index for SegmentStore {
    fn kept_until(&self, key: Key) -> Option<u64> {
        self.kept_until(key)
    }

    fn count(&self) -> usize {
        self.len()
    }

    fn lost(&self, most: usize) -> (Vec<Key>, usize) {
        let (keys, count) = self.lost(most);
        (keys, count + self.suspect_segments())
    }

    fn losses(&self) -> u64 {
        self.losses()
    }

    fn may_come_back(&self, key: Key) -> bool {
        self.may_come_back(key)
    }

    fn may_be_out(&self) -> bool {
        self.may_be_out()
    }
}

/// The key of the archive's note that a block's chunk had its whole life on this disk.
pub fn released_key(block: &BlockId) -> Key {
    Digest::of("released", block).0
}

/// Which chunks this validator holds, and until when.
#[derive(Clone)]
pub struct ChunkIndex {
    index: Arc<dyn Index>,
    archive: Arc<dyn Index>,
    ages: Ages,
    pub(crate) headers: Arc<HeldHeaders>,
    pub(crate) savings: Arc<Savings>,
}

impl ChunkIndex {
    pub fn new(index: Arc<dyn Index>, archive: Arc<dyn Index>, ages: Ages) -> Self {
        Self { index, archive, ages, headers: Arc::default(), savings: Arc::default() }
    }

    pub fn contains(&self, block: &BlockId) -> bool {
        self.index.kept_until(block.0).is_some()
    }

    /// Whether its chunk may be on the disk, which cannot read it just now.
    pub fn may_come_back(&self, block: &BlockId) -> bool {
        self.index.may_come_back(block.0)
    }

    /// Whether the disk of the chunks or of the proofs may be reading nothing at all.
    pub fn may_be_out(&self) -> bool {
        self.index.may_be_out() || self.archive.may_be_out()
    }

    /// Whether a chunk of this block is here, or one of a block that cannot be final without it.
    pub fn holds_it_or_a_child(&self, header: &Header) -> bool {
        self.contains(&header.id()) || self.headers.has_child_of(header)
    }

    pub fn count(&self) -> usize {
        self.index.count()
    }

    /// Up to `most` of the blocks whose chunks were found damaged and are not back yet.
    pub fn lost(&self, most: usize) -> Vec<BlockId> {
        self.index.lost(most).0.into_iter().map(BlockId).collect()
    }

    pub fn lost_count(&self) -> usize {
        self.index.lost(0).1
    }

    /// A number that rises with each chunk that is found damaged.
    pub fn losses(&self) -> u64 {
        self.index.losses()
    }

    /// Whether a chunk is here, and will be for the retention time from now.
    pub fn lasts(&self, block: &BlockId) -> bool {
        self.index.kept_until(block.0).is_some_and(|ms| ms >= self.ages.promised_until_ms())
    }

    /// Whether a chunk is here, and will be for as long as a saving in `period` needs it.
    pub fn outlasts(&self, block: &BlockId, period: u64) -> bool {
        self.index.kept_until(block.0).is_some_and(|ms| self.ages.outlasts(ms, period))
    }

    /// Whether the disk may not know of a held block's saving in `period`, which is not over.
    pub fn may_have_missed(&self, block: &BlockId, period: u64) -> bool {
        let is_known = self.savings.period(block) >= Some(period) && self.outlasts(block, period);
        !is_known && !self.ages.is_period_over(period) && !has_final_proof(&*self.archive, block)
    }

    /// Whether the chunk of a block that is not final was pruned here, and has not been sent again.
    pub fn was_released(&self, block: &BlockId) -> bool {
        self.archive.kept_until(released_key(block)).is_some_and(|ms| ms > self.ages.now_ms())
    }
}
