//! The blocks above the final tip, and their speculative states.

use super::block::{Block, Outcome};
use crate::{Finalized, archive::Tip};
use bytes::Bytes;
use lattice_protocol::{Digest, Finalization, Seal};
use lattice_relay::State;
use std::{collections::BTreeMap, sync::Arc};

/// Beyond this many bytes of blocks, the unsealed of the oldest views make room.
const MAX_BYTES: usize = 64 << 20;
const MAX_BLOCKS: usize = 1024;

pub enum Check {
    Due,
    Running,
    Valid(Outcome),
    Invalid,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Storage {
    Memory,
    Writing,
    Synced,
}

pub struct Node {
    pub block: Block,
    pub check: Check,
    pub storage: Storage,
    /// Checked already.
    pub seal: Option<Seal>,
}

/// The next step towards a block's state.
pub enum Step {
    Have(Arc<State>),
    /// This block, the one asked for or an ancestor, is missing. Its child tells its height.
    Fetch(Digest, Option<u64>),
    /// This block is to be applied to this state. It now counts as under way.
    Apply(Box<Block>, Arc<State>),
    Wait,
    Invalid,
    /// It does not descend from the tip: it is final already, or never will be.
    Past,
}

pub struct Tree {
    pub tip: Tip,
    nodes: BTreeMap<Digest, Node>,
}

impl Tree {
    pub fn new(tip: Tip) -> Self {
        Self { tip, nodes: BTreeMap::new() }
    }

    pub fn get(&self, digest: &Digest) -> Option<&Node> {
        self.nodes.get(digest)
    }

    pub fn get_mut(&mut self, digest: &Digest) -> Option<&mut Node> {
        self.nodes.get_mut(digest)
    }

    pub fn insert(&mut self, block: Block) -> &mut Node {
        if !self.nodes.contains_key(&block.digest) {
            self.make_room();
        }
        let new = |block| Node { block, check: Check::Due, storage: Storage::Memory, seal: None };
        self.nodes.entry(block.digest).or_insert_with(|| new(block))
    }

    fn bytes(&self) -> usize {
        self.nodes.values().map(|node| node.block.bytes.len()).sum()
    }

    fn make_room(&mut self) {
        while self.nodes.len() >= MAX_BLOCKS || self.bytes() > MAX_BYTES {
            // Those just above the tip are needed first, and the newest are being voted on.
            let sealed_to = self.sealed_to();
            let spare = self.nodes.values().min_by_key(|node| {
                let needed = node.seal.is_some() && node.block.header.height <= sealed_to;
                (needed || matches!(node.check, Check::Valid(_)), node.block.header.view)
            });
            let Some(digest) = spare.map(|node| node.block.digest) else { return };
            self.nodes.remove(&digest);
        }
    }

    /// Notes that a block is final, if it is here.
    pub fn seal(&mut self, digest: &Digest, finalization: &Finalization) -> Option<u64> {
        let node = self.nodes.get_mut(digest)?;
        let headers = vec![node.block.header.clone()];
        node.seal = Some(Seal { headers, finalization: finalization.clone() });
        Some(node.block.header.height)
    }

    fn sealed(&self) -> impl Iterator<Item = &Node> {
        let above = |node: &&Node| node.block.header.height > self.tip.height();
        self.nodes.values().filter(|node| node.seal.is_some()).filter(above)
    }

    pub fn lowest_sealed(&self) -> Option<Digest> {
        self.sealed().min_by_key(|node| node.block.header.height).map(|node| node.block.digest)
    }

    /// The height up to which every block is here with a seal of its own.
    pub fn sealed_to(&self) -> u64 {
        let mut heights: Vec<_> = self.sealed().map(|node| node.block.header.height).collect();
        heights.sort_unstable();
        heights.into_iter().fold(self.tip.height(), |to, next| to + u64::from(next == to + 1))
    }

    pub fn step(&mut self, goal: Digest) -> Step {
        let (mut at, mut child) = (goal, None::<&Node>);
        let state = loop {
            if at == self.tip.digest {
                break self.tip.state.clone();
            }
            let height = child.map(|child| child.block.header.height.saturating_sub(1));
            if height.is_some_and(|height| height <= self.tip.height()) {
                return Step::Past;
            }
            let Some(node) = self.nodes.get(&at) else { return Step::Fetch(at, height) };
            match &node.check {
                Check::Valid(outcome) => break outcome.state.clone(),
                Check::Running => return Step::Wait,
                Check::Invalid => return Step::Invalid,
                Check::Due => (at, child) = (node.block.header.parent, Some(node)),
            }
        };
        let child = child.map(|child| child.block.digest);
        let Some(node) = child.and_then(|child| self.nodes.get_mut(&child)) else {
            return Step::Have(state);
        };
        node.check = Check::Running;
        Step::Apply(Box::new(node.block.clone()), state)
    }

    /// Moves the tip up by one, if the next block is known to be final and has been applied.
    pub fn finalize_next(&mut self) -> Option<(Finalized, Bytes)> {
        let sealed = &self.nodes[&self.lowest_sealed()?];
        let (mut first, mut ancestors) = (sealed, Vec::new());
        while first.block.header.parent != self.tip.digest {
            first = self.nodes.get(&first.block.header.parent)?;
            ancestors.push(&first.block.header);
        }
        if !matches!(first.check, Check::Valid(_)) {
            return None;
        }
        let mut seal = sealed.seal.clone()?;
        seal.headers.splice(..0, ancestors.into_iter().rev().cloned());
        let digest = first.block.digest;
        let Node { block, check: Check::Valid(outcome), .. } = self.nodes.remove(&digest)? else {
            unreachable!("it was valid a moment ago");
        };
        let Outcome { state, events, ruled } = outcome;
        self.move_to(Tip { state: state.clone(), digest, seal: Some(seal.clone()) });
        Some((Finalized { header: block.header, state, events, ruled, seal }, block.bytes))
    }

    pub fn move_to(&mut self, tip: Tip) {
        // Views rise along the chain, so this also clears blocks that lie about their height.
        self.nodes.retain(|_, node| {
            node.block.header.height > tip.height() && node.block.header.view > tip.view()
        });
        self.tip = tip;
    }
}
