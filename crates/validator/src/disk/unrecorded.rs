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

/// Each tick sorts only so many, and the rest wait aside. That is minutes of every chain's highest rate.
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
struct Savings {
    active: BTreeMap<BlockId, Saving>,
    /// With their ticks. None is forgotten, so the chains' rates bound them, as they do the chunks.
    aside: BTreeMap<BlockId, u64>,
}

fn raise(tick: &mut u64, to: u64) {
    *tick = to.max(*tick);
}

#[derive(Default)]
pub struct Unrecorded(Mutex<Savings>);

impl Unrecorded {
    pub fn note(&self, block: BlockId, tick: u64) {
        let Savings { active, aside } = &mut *self.0.lock();
        // Only a start notes so many between two siftings.
        if active.len() < 2 * MOST_BLOCKS {
            raise(&mut active.entry(block).or_default().tick, tick);
        } else {
            raise(aside.entry(block).or_default(), tick);
        }
    }

    pub fn set_chain(&self, block: &BlockId, chain: &ChainName) {
        if let Some(saving) = self.0.lock().active.get_mut(block) {
            saving.chain = Some(chain.clone());
        }
    }

    pub fn strike_out(&self, records: &[Record]) {
        let Savings { active, aside } = &mut *self.0.lock();
        for Record { block, tick, .. } in records {
            if active.get(block).is_some_and(|saving| saving.tick <= *tick) {
                active.remove(block);
            }
            if aside.get(block).is_some_and(|saved| saved <= tick) {
                aside.remove(block);
            }
        }
    }

    /// Forgets those that wait aside and whose day is over.
    pub fn prune(&self, floor: u64) {
        self.0.lock().aside.retain(|_, tick| tick.saturating_add(SPARE_TICKS) >= floor);
    }

    /// Drops those that `is_wanted` rejects, and gives the others with their ticks, up to `MOST_BLOCKS`.
    /// Only the first get votes, so the chains take turns, each with its newest first: a flood displaces
    /// only its own chain.
    pub fn sift(&self, is_wanted: impl Fn(&BlockId) -> bool) -> Vec<(u64, BlockId)> {
        let Savings { active, aside } = &mut *self.0.lock();
        active.retain(|block, _| is_wanted(block));
        while active.len() < MOST_BLOCKS
            && let Some((block, tick)) = aside.pop_first()
        {
            if is_wanted(&block) {
                raise(&mut active.entry(block).or_default().tick, tick);
            }
        }
        let mut by_chain = BTreeMap::<_, Vec<_>>::new();
        for (block, saving) in active.iter() {
            by_chain.entry(&saving.chain).or_default().push(Reverse((saving.tick, *block)));
        }
        let mut turns = Vec::from_iter(by_chain.into_values().flat_map(|mut blocks| {
            blocks.sort_unstable();
            blocks.into_iter().enumerate()
        }));
        turns.sort_unstable();
        let mut list = Vec::from_iter(turns.into_iter().map(|(_, Reverse(block))| block));
        for (tick, block) in list.split_off(list.len().min(MOST_BLOCKS)) {
            active.remove(&block);
            raise(aside.entry(block).or_default(), tick);
        }
        list
    }
}

impl ChunkIndex {
    /// Each with the tick of its saving, in the order of [`Unrecorded::sift`].
    pub fn unrecorded_blocks(&self) -> Vec<(u64, BlockId)> {
        self.unrecorded.sift(|block| self.is_or_was_here(block) && !self.is_final(block))
    }

    /// Notes those that are not final.
    fn recall(&self, mut blocks: Vec<BlockId>) {
        blocks.retain(|block| !self.is_final(block));
        for block in &blocks {
            let deadline = self.kept_until(block).or(self.lost_until(block)).unwrap_or(0);
            self.unrecorded.note(*block, deadline.saturating_sub(SPARE_TICKS));
        }
    }
}

impl Chunks {
    /// Call it before the records are read from the floor on. It asks only the indices.
    pub async fn recall_unrecorded(&self) {
        let (index, mut before) = (&self.index, None);
        // Damaged chunks are not listed, and one may be damaged or restored meanwhile.
        index.recall(index.lost(usize::MAX));
        loop {
            let (blocks, next) = self.list(before, LISTED_AT_ONCE).await;
            index.recall(blocks);
            if next.is_none() {
                break;
            }
            before = next;
            commonware_runtime::reschedule().await;
        }
        index.recall(index.lost(usize::MAX));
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

    /// Bug 1261. A start that has lost its proofs takes a day of final blocks for unrecorded ones.
    #[test]
    fn a_displaced_block_is_back_once_the_others_have_records() {
        let (unrecorded, last) = (Unrecorded::default(), MOST_BLOCKS + 9);
        (0..=last).for_each(|number| unrecorded.note(block(number), number as u64));
        assert_eq!(unrecorded.sift(|_| true).len(), MOST_BLOCKS);
        let record = |number| Record { block: block(number), tick: number as u64, is_ruled: true };
        unrecorded.strike_out(&Vec::from_iter((2..=last).map(record)));
        assert_eq!(unrecorded.sift(|it| *it != block(1)), [(0, block(0))]);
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
        assert_eq!(unrecorded.0.lock().active.len(), MOST_BLOCKS);
        for (floor, aside) in [(2, 10), (11, 1), (12, 0)] {
            unrecorded.prune(floor + SPARE_TICKS);
            assert_eq!(unrecorded.0.lock().aside.len(), aside);
        }
    }
}
