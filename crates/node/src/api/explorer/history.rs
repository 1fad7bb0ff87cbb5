//! What the relay's state forgets and the explorer still shows: ended blocks, and their waits.

use super::view::{Block, ExplorerStep};
use lattice_protocol::{ChainName, RulingKind};
use lattice_relay::Ruled;
use serde::Serialize;
use std::collections::{BTreeMap, VecDeque};

const BLOCKS_PER_CHAIN: usize = 12;
/// Waits are summed up over slices of relay time, for ten minutes.
const SLICE_MS: u64 = 2000;
const SPAN_MS: u64 = 600_000;

/// The blocks that became final in one slice.
#[derive(Clone, Copy, Serialize)]
pub struct Waits {
    at_ms: u64,
    blocks: usize,
    median_ms: u64,
    max_ms: u64,
    approvals: u64,
}

#[derive(Default)]
pub struct History {
    /// Newest first.
    ended: BTreeMap<ChainName, VecDeque<Block>>,
    slices: VecDeque<Waits>,
    /// The last slice's waits, in order of length.
    latest: Vec<u64>,
}

impl History {
    pub fn record(&mut self, rulings: &[Ruled]) {
        for Ruled { ruling, header, timeline, .. } in rulings {
            let stage = match ruling.kind {
                RulingKind::Final => ExplorerStep::Final,
                RulingKind::Invalid => ExplorerStep::Invalid,
                RulingKind::Orphaned | RulingKind::Lapsed => ExplorerStep::Orphaned,
                RulingKind::Upheld | RulingKind::Cleared | RulingKind::Convicted => continue,
            };
            let ended_ms = timeline.ended_ms.unwrap_or(timeline.included_ms);
            let wait_ms = ended_ms.saturating_sub(timeline.included_ms);
            let (id, number) = (header.body.id(), header.body.number);
            let blocks = self.ended.entry(header.body.chain.clone()).or_default();
            blocks.retain(|block| block.id != id);
            blocks.push_front(Block { id, number, stage, wait_ms: Some(wait_ms) });
            blocks.truncate(BLOCKS_PER_CHAIN);
            if stage == ExplorerStep::Final {
                self.count(ended_ms / SLICE_MS * SLICE_MS, wait_ms, timeline.approvals.into());
            }
        }
    }

    fn count(&mut self, at_ms: u64, wait_ms: u64, approvals: u64) {
        let same = self.slices.pop_back_if(|slice| slice.at_ms == at_ms);
        if same.is_none() {
            self.latest.clear();
            self.slices.retain(|slice| slice.at_ms + SPAN_MS > at_ms);
        }
        self.latest.insert(self.latest.partition_point(|&other| other < wait_ms), wait_ms);
        let blocks = self.latest.len();
        self.slices.push_back(Waits {
            at_ms,
            blocks,
            median_ms: self.latest[blocks / 2],
            max_ms: self.latest[blocks - 1],
            approvals: approvals + same.map_or(0, |slice| slice.approvals),
        });
    }

    pub fn ended(&self, chain: &ChainName) -> impl Iterator<Item = Block> {
        self.ended.get(chain).into_iter().flatten().copied()
    }

    pub fn waits(&self) -> Vec<Waits> {
        self.slices.iter().copied().collect()
    }
}
