//! What the stages may know of the disk. It is all in memory, and they cannot change it.

use lattice_protocol::{BlockId, Params};
use lattice_relay::State;
use lattice_store::{Key, SegmentStore};
use std::sync::Arc;

/// Which records of a store are synced.
pub trait Index: Send + Sync {
    fn kept_until(&self, key: Key) -> Option<u64>;

    fn count(&self) -> usize;

    /// Up to `most` of the records that damage has taken, and how many there are.
    fn lost(&self, _most: usize) -> (Vec<Key>, usize) {
        (Vec::new(), 0)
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
        self.lost(most)
    }
}

/// Which chunks this validator holds, and until when.
#[derive(Clone)]
pub struct ChunkIndex {
    index: Arc<dyn Index>,
    retention_ms: u64,
}

impl ChunkIndex {
    pub fn new(index: Arc<dyn Index>, params: &Params) -> Self {
        Self { index, retention_ms: params.retention_ms }
    }

    pub fn contains(&self, block: &BlockId) -> bool {
        self.kept_until(block).is_some()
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

    pub fn kept_until(&self, block: &BlockId) -> Option<u64> {
        self.index.kept_until(block.0)
    }

    /// Whether a chunk is here, and will be for the retention time from `from_ms`.
    pub fn lasts(&self, block: &BlockId, from_ms: u64) -> bool {
        self.kept_until(block).is_some_and(|ms| ms >= from_ms + self.retention_ms)
    }

    /// Whether a chunk is here past its deadline. It goes by relay time, which no one clock can
    /// move.
    pub fn has_lapsed(&self, block: &BlockId, state: &State) -> bool {
        self.kept_until(block).is_some_and(|ms| ms < state.time_ms())
            && state.pending_block(block).is_none()
    }
}
