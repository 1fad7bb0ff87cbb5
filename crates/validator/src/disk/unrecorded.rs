//! R3: the held blocks that may have been saved since their last record.
//!
//! Nothing else would tell a new disk of them. The list is not saved: a start takes every chunk whose
//! block is not final for one, and the reading of the records then strikes most of them out.

use crate::disk::{
    chunks::{Chunks, SPARE_TICKS},
    index::ChunkIndex,
};
use lattice_protocol::{BlockId, ChainName};
use lattice_relay::Record;
use parking_lot::Mutex;
use std::{cmp::Reverse, collections::BTreeMap};

/// Each tick the list is cut to the first so many. That is minutes of every chain's highest rate.
const MOST_BLOCKS: usize = 1 << 16;
const LISTED_AT_ONCE: usize = 4096;

#[derive(Default)]
struct Saving {
    /// In which its chain last paid for its chunk.
    tick: u64,
    /// Unknown for a chunk of an earlier run or from repair, until it is read for a vote.
    chain: Option<ChainName>,
}

#[derive(Default)]
pub struct Unrecorded(Mutex<BTreeMap<BlockId, Saving>>);

impl Unrecorded {
    pub fn note(&self, block: BlockId, tick: u64) {
        let mut all = self.0.lock();
        let saving = all.entry(block).or_default();
        saving.tick = saving.tick.max(tick);
    }

    pub fn set_chain(&self, block: &BlockId, chain: &ChainName) {
        if let Some(saving) = self.0.lock().get_mut(block) {
            saving.chain = Some(chain.clone());
        }
    }

    pub fn strike_out(&self, records: &[Record]) {
        let mut all = self.0.lock();
        for Record { block, tick, .. } in records {
            if all.get(block).is_some_and(|saving| saving.tick <= *tick) {
                all.remove(block);
            }
        }
    }

    /// Drops those that `is_wanted` rejects, and gives the others with their ticks. Every caller cuts
    /// the list, so the chains take turns, each with its newest first: a flood displaces only its own chain.
    pub fn sift(&self, is_wanted: impl Fn(&BlockId) -> bool) -> Vec<(u64, BlockId)> {
        let mut all = self.0.lock();
        all.retain(|block, _| is_wanted(block));
        let mut by_chain = BTreeMap::<_, Vec<_>>::new();
        for (block, saving) in all.iter() {
            by_chain.entry(&saving.chain).or_default().push(Reverse((saving.tick, *block)));
        }
        let mut turns = Vec::from_iter(by_chain.into_values().flat_map(|mut blocks| {
            blocks.sort_unstable();
            blocks.into_iter().enumerate()
        }));
        turns.sort_unstable();
        let mut list = Vec::from_iter(turns.into_iter().map(|(_, Reverse(block))| block));
        for (_, block) in list.split_off(list.len().min(MOST_BLOCKS)) {
            all.remove(&block);
        }
        list
    }
}

impl ChunkIndex {
    /// Each with the tick of its saving, in the order of [`Unrecorded::sift`].
    pub fn unrecorded_blocks(&self) -> Vec<(u64, BlockId)> {
        self.unrecorded.sift(|block| self.is_or_was_here(block) && !self.is_final(block))
    }

    /// Notes those that are not final, and counts them.
    fn recall(&self, mut blocks: Vec<BlockId>) -> usize {
        blocks.retain(|block| !self.is_final(block));
        for block in &blocks {
            let deadline = self.kept_until(block).or(self.lost_until(block)).unwrap_or(0);
            self.unrecorded.note(*block, deadline.saturating_sub(SPARE_TICKS));
        }
        blocks.len()
    }
}

impl Chunks {
    /// Call it before the records are read from the floor on. It asks only the indices.
    pub async fn recall_unrecorded(&self) {
        let (index, mut before, mut noted) = (&self.index, None, 0);
        // Damaged chunks are not listed, and one may be damaged or restored meanwhile.
        index.recall(index.lost(MOST_BLOCKS));
        loop {
            let (blocks, next) = self.list(before, LISTED_AT_ONCE).await;
            noted += index.recall(blocks);
            if next.is_none() || noted >= MOST_BLOCKS {
                break;
            }
            before = next;
            commonware_runtime::reschedule().await;
        }
        index.recall(index.lost(MOST_BLOCKS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(number: usize) -> BlockId {
        let mut id = [0; 32];
        id[..8].copy_from_slice(&(number as u64).to_be_bytes());
        BlockId(id)
    }

    /// Bug 746.
    #[test]
    fn a_flood_displaces_only_its_own_chains_oldest_blocks() {
        let unrecorded = Unrecorded::default();
        let [quiet, flooding] = ["quiet", "flooding"].map(|name| name.parse().unwrap());
        // Block 0 is of an earlier run, and block 1 the quiet chain's. All of the flood is newer.
        unrecorded.note(block(0), 0);
        let last = MOST_BLOCKS + 9;
        for number in 1..=last {
            unrecorded.note(block(number), number as u64);
            unrecorded.set_chain(&block(number), if number == 1 { &quiet } else { &flooding });
        }
        let expected = [last, 1, 0].into_iter().chain((12..last).rev());
        let expected = Vec::from_iter(expected.map(|number| (number as u64, block(number))));
        assert!(unrecorded.sift(|_| true) == expected);
        assert_eq!(unrecorded.0.lock().len(), MOST_BLOCKS);
    }
}
