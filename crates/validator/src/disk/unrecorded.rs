//! R3: the held blocks that may have been saved since their last record.
//!
//! Nothing else would tell a new disk of them. The list is not saved: a start takes every chunk whose
//! block is not final for one, and the reading of the records then strikes most of them out.

use crate::disk::{
    chunks::{Chunks, SPARE_TICKS},
    index::ChunkIndex,
};
use lattice_protocol::BlockId;
use lattice_relay::Record;
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// Each tick the list is cut to the newest so many. That is minutes of every chain's highest rate.
const MOST_BLOCKS: usize = 1 << 16;
const LISTED_AT_ONCE: usize = 4096;

/// Each with the tick in which its chain last paid for its chunk.
#[derive(Default)]
pub struct Unrecorded(Mutex<BTreeMap<BlockId, u64>>);

impl Unrecorded {
    pub fn note(&self, block: BlockId, tick: u64) {
        self.0.lock().entry(block).and_modify(|old| *old = tick.max(*old)).or_insert(tick);
    }

    pub fn strike_out(&self, records: &[Record]) {
        let mut all = self.0.lock();
        for Record { block, tick, .. } in records {
            if all.get(block).is_some_and(|saved| saved <= tick) {
                all.remove(block);
            }
        }
    }

    /// Drops those that `is_wanted` rejects, and gives the others with their ticks, newest first.
    pub fn sift(&self, is_wanted: impl Fn(&BlockId) -> bool) -> Vec<(u64, BlockId)> {
        let mut all = self.0.lock();
        all.retain(|block, _| is_wanted(block));
        let mut newest = Vec::from_iter(all.iter().map(|(block, tick)| (*tick, *block)));
        newest.sort_unstable_by(|a, b| b.cmp(a));
        for (_, block) in newest.split_off(newest.len().min(MOST_BLOCKS)) {
            all.remove(&block);
        }
        newest
    }
}

impl ChunkIndex {
    /// Each with the tick of its saving, newest first.
    pub fn unrecorded_blocks(&self) -> Vec<(u64, BlockId)> {
        self.unrecorded.sift(|block| self.is_or_was_here(block) && !self.is_final(block))
    }
}

impl Chunks {
    /// Call it once, before any record is read. It asks only the indices.
    pub async fn recall_unrecorded(&self) {
        let (mut before, mut noted) = (None, 0);
        loop {
            let (blocks, next) = self.list(before, LISTED_AT_ONCE).await;
            for block in blocks.into_iter().filter(|block| !self.index.is_final(block)) {
                let deadline = self.index.kept_until(&block).unwrap_or(0);
                self.index.unrecorded.note(block, deadline.saturating_sub(SPARE_TICKS));
                noted += 1;
            }
            if next.is_none() || noted >= MOST_BLOCKS {
                return;
            }
            before = next;
            commonware_runtime::reschedule().await;
        }
    }
}
