//! The blocks above the final tip, and their speculative states.

use super::{
    UNFINALIZED_VIEWS,
    block::{Block, Outcome},
};
use crate::{Finalized, archive::Tip};

use lattice_protocol::{Digest, FinalityCertificate, Finalization};
use lattice_relay::State;
use std::{collections::BTreeMap, sync::Arc};

/// Beyond either bound, the blocks that nothing needs make room, oldest view first.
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
    pub finality_certificate: Option<FinalityCertificate>,
    /// Something has asked for it, or for a descendant, since the last [`Tree::trim`].
    pub needed: bool,
}

/// The next step towards a block's state.
pub enum ImportStep {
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
    /// The highest block that was needed and had no room, since the tip last moved.
    spilled: u64,
}

impl Tree {
    pub fn new(tip: Tip) -> Self {
        Self { tip, nodes: BTreeMap::new(), spilled: 0 }
    }

    pub fn get(&self, digest: &Digest) -> Option<&Node> {
        self.nodes.get(digest)
    }

    pub fn get_mut(&mut self, digest: &Digest) -> Option<&mut Node> {
        self.nodes.get_mut(digest)
    }

    pub fn insert(&mut self, block: Block) -> &mut Node {
        self.nodes.entry(block.digest).or_insert_with(|| Node {
            block,
            check: Check::Due,
            storage: Storage::Memory,
            finality_certificate: None,
            needed: false,
        })
    }

    fn near(&self) -> u64 {
        self.tip.height() + 2 * UNFINALIZED_VIEWS
    }

    /// Keeps the tree within its bounds. What the next finalization could need is never given up,
    /// or it would be fetched and given up in turn for ever. Voters keep that part short.
    pub fn trim(&mut self) {
        let near = self.near();
        let mut bytes: usize = self.nodes.values().map(|node| node.block.bytes.len()).sum();
        while self.nodes.len() > MAX_BLOCKS || bytes > MAX_BYTES {
            let is_spare = |node: &&Node| {
                node.block.header.height > near
                    || !(node.needed || node.finality_certificate.is_some())
            };
            let spare = self.nodes.values().filter(is_spare);
            let Some(oldest) = spare.min_by_key(|node| node.block.header.view) else { break };
            let digest = oldest.block.digest;
            if oldest.needed {
                self.spilled = self.spilled.max(oldest.block.header.height);
            }
            bytes -= oldest.block.bytes.len();
            self.nodes.remove(&digest);
        }
        self.nodes.values_mut().for_each(|node| node.needed = false);
    }

    /// Notes that a block is final, if it is here.
    pub fn add_certificate(&mut self, digest: &Digest, finalization: &Finalization) -> Option<u64> {
        let node = self.nodes.get_mut(digest)?;
        let headers = vec![node.block.header.clone()];
        node.finality_certificate =
            Some(FinalityCertificate { headers, finalization: finalization.clone() });
        Some(node.block.header.height)
    }

    fn certified(&self) -> impl Iterator<Item = &Node> {
        let above = |node: &&Node| node.block.header.height > self.tip.height();
        self.nodes.values().filter(|node| node.finality_certificate.is_some()).filter(above)
    }

    pub fn lowest_certified(&self) -> Option<Digest> {
        self.certified().min_by_key(|node| node.block.header.height).map(|node| node.block.digest)
    }

    /// The height up to which every block is here with a finality certificate of its own.
    pub fn certified_to(&self) -> u64 {
        let mut heights: Vec<_> = self.certified().map(|node| node.block.header.height).collect();
        heights.sort_unstable();
        heights.into_iter().fold(self.tip.height(), |to, next| to + u64::from(next == to + 1))
    }

    /// It looks at every ancestor down to the tip, even below one whose state is known, because
    /// `goal` cannot become the tip while any of them is missing.
    pub fn step(&mut self, goal: Digest) -> ImportStep {
        let (mut at, mut height, mut path) = (goal, None, Vec::new());
        while at != self.tip.digest {
            if height.is_some_and(|height| height <= self.tip.height()) {
                return ImportStep::Past;
            }
            let Some(node) = self.nodes.get_mut(&at) else {
                // It would only be given up again, and its disk gives it back at once.
                let has_no_room = height.is_some_and(|it| self.near() < it && it <= self.spilled);
                return if has_no_room { ImportStep::Wait } else { ImportStep::Fetch(at, height) };
            };
            if matches!(node.check, Check::Invalid) {
                return ImportStep::Invalid;
            }
            node.needed = true;
            path.push(at);
            at = node.block.header.parent;
            height = Some(node.block.header.height.saturating_sub(1));
        }
        let mut state = self.tip.state.clone();
        for digest in path.iter().rev() {
            let node = self.nodes.get_mut(digest).expect("it was found a moment ago");
            match &node.check {
                Check::Valid(outcome) => state = outcome.state.clone(),
                Check::Running => return ImportStep::Wait,
                Check::Invalid => return ImportStep::Invalid,
                Check::Due => {
                    node.check = Check::Running;
                    return ImportStep::Apply(Box::new(node.block.clone()), state);
                }
            }
        }
        ImportStep::Have(state)
    }

    /// Moves the tip up by one, if the next block is known to be final and has been applied.
    pub fn finalize_next(&mut self) -> Option<(Finalized, Block)> {
        let certified = &self.nodes[&self.lowest_certified()?];
        let (mut first, mut ancestors) = (certified, Vec::new());
        while first.block.header.parent != self.tip.digest {
            first = self.nodes.get(&first.block.header.parent)?;
            ancestors.push(&first.block.header);
        }
        if !matches!(first.check, Check::Valid(_)) {
            return None;
        }
        let mut finality_certificate = certified.finality_certificate.clone()?;
        finality_certificate.headers.splice(..0, ancestors.into_iter().rev().cloned());
        let digest = first.block.digest;
        let Node { block, check: Check::Valid(outcome), .. } = self.nodes.remove(&digest)? else {
            unreachable!("it was valid a moment ago");
        };
        let Outcome { state, events, ruled } = outcome;
        self.move_to(Tip {
            state: state.clone(),
            digest,
            finality_certificate: Some(finality_certificate.clone()),
        });
        Some((
            Finalized { header: block.header.clone(), state, events, ruled, finality_certificate },
            block,
        ))
    }

    pub fn move_to(&mut self, tip: Tip) {
        self.spilled = 0;
        // Views rise along the chain, so this also clears blocks that lie about their height.
        self.nodes.retain(|_, node| {
            node.block.header.height > tip.height() && node.block.header.view > tip.view()
        });
        self.tip = tip;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_relay::{Pool, testing::Net};

    /// Adds a valid, empty block.
    fn grow(tree: &mut Tree, pool: &Pool, parent: Digest, view: u64) -> Digest {
        let ImportStep::Have(state) = tree.step(parent) else { panic!("the parent has no state") };
        let (block, outcome) = Block::build(pool, (parent, &state), view, 0);
        let digest = block.digest;
        tree.insert(block).check = Check::Valid(outcome);
        digest
    }

    /// Bug 1965.
    #[test]
    fn an_ancestor_that_had_no_room_is_not_fetched_again_until_the_tip_moves() {
        let net = Net::new(4, 1);
        let (pool, mut state) = (Pool::new(net.validator_set.clone()), Arc::new(net.state.clone()));
        let first = state.clone();
        let tip = || Tip { state: first.clone(), digest: Digest::ZERO, finality_certificate: None };
        let (mut tree, mut head) = (Tree::new(tip()), Digest::ZERO);
        for view in 1..=MAX_BLOCKS as u64 + 1 {
            let (block, outcome) = Block::build(&pool, (head, &state), view, 0);
            (head, state) = (block.digest, outcome.state);
            tree.insert(block);
        }
        tree.step(head);
        tree.trim();
        assert!(matches!(tree.step(head), ImportStep::Wait));
        tree.move_to(tip());
        assert!(matches!(tree.step(head), ImportStep::Fetch(..)));
    }

    #[test]
    fn later_forks_never_push_out_the_ancestors_of_a_block_in_use() {
        let net = Net::new(4, 1);
        let pool = Pool::new(net.validator_set.clone());
        let state = Arc::new(net.state.clone());
        let mut tree = Tree::new(Tip { state, digest: Digest::ZERO, finality_certificate: None });
        let first = grow(&mut tree, &pool, Digest::ZERO, 1);
        let second = grow(&mut tree, &pool, first, 2);
        for view in 3..MAX_BLOCKS as u64 + 10 {
            grow(&mut tree, &pool, Digest::ZERO, view);
            assert!(matches!(tree.step(second), ImportStep::Have(_)));
            tree.trim();
        }
        assert_eq!(tree.nodes.len(), MAX_BLOCKS);

        // An ancestor that was given up while nothing needed it is asked for again.
        grow(&mut tree, &pool, Digest::ZERO, 2000);
        tree.trim();
        assert!(matches!(tree.step(second), ImportStep::Fetch(missing, _) if missing == first));
    }
}
