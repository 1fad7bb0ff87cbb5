//! A binary Merkle tree. Every path has the same length; an odd node out is paired with zeros.

use std::ops::Range;

use crate::{Hash, leaves::hash_pairs};

/// Leaves are hashed under another key, so that no node can pass for one.
const NODE_KEY: &[u8; 32] = b"lattice relay chunk tree node v1";
const NOBODY: Hash = [0; 32];

#[derive(Clone, Debug)]
pub(crate) struct Tree {
    /// From the leaves up to the root.
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        assert!(!leaves.is_empty(), "a tree needs a leaf");
        let mut levels = Vec::new();
        let mut level = leaves;
        while level.len() > 1 {
            level.resize(level.len().next_multiple_of(2), NOBODY);
            let parents = hash_pairs(NODE_KEY, &level);
            levels.push(std::mem::replace(&mut level, parents));
        }
        levels.push(level);
        Self { levels }
    }

    pub fn root(&self) -> Hash {
        self.levels[self.levels.len() - 1][0]
    }

    pub fn path(&self, index: usize) -> Vec<Hash> {
        let below_root = &self.levels[..self.levels.len() - 1];
        below_root.iter().enumerate().map(|(height, level)| level[(index >> height) ^ 1]).collect()
    }

    /// What a [`Span`] needs besides these leaves.
    pub fn border(&self, Range { mut start, mut end }: Range<usize>) -> Vec<Hash> {
        let mut border = Vec::new();
        for level in &self.levels[..self.levels.len() - 1] {
            border.extend((start % 2 == 1).then(|| level[start - 1]));
            border.extend((end % 2 == 1).then(|| level[end]));
            (start, end) = (start / 2, end.div_ceil(2));
        }
        border
    }
}

/// The part of a tree that stands on some neighbouring leaves.
pub(crate) struct Span {
    /// From the leaves upwards, each with the index of its first node.
    levels: Vec<(usize, Vec<Hash>)>,
    root: Hash,
}

impl Span {
    /// `nodes` are leaves from `start` on, among `leaves` in all. `None` if `border` has the wrong length.
    pub fn climb(
        leaves: usize,
        mut start: usize,
        mut nodes: Vec<Hash>,
        border: &[Hash],
    ) -> Option<Self> {
        let (mut border, mut levels) = (border.iter().copied(), Vec::new());
        for _ in 0..depth(leaves) {
            if start % 2 == 1 {
                nodes.insert(0, border.next()?);
            }
            if nodes.len() % 2 == 1 {
                nodes.push(border.next()?);
            }
            let parents = hash_pairs(NODE_KEY, &nodes);
            start /= 2;
            levels.push((2 * start, std::mem::replace(&mut nodes, parents)));
        }
        let [root] = nodes[..] else { return None };
        border.next().is_none().then_some(Self { levels, root })
    }

    pub fn root(&self) -> Hash {
        self.root
    }

    pub fn path(&self, index: usize) -> Vec<Hash> {
        let sibling = |(height, (start, nodes)): (usize, &(usize, Vec<Hash>))| {
            nodes[((index >> height) ^ 1) - start]
        };
        self.levels.iter().enumerate().map(sibling).collect()
    }
}

pub(crate) fn depth(leaves: usize) -> usize {
    leaves.next_power_of_two().ilog2() as usize
}

/// The root to which `path` leads from a leaf at `index`.
pub(crate) fn climb(leaf: Hash, index: usize, path: &[Hash]) -> Hash {
    path.iter().enumerate().fold(leaf, |node, (height, &sibling)| {
        let pair = if (index >> height) & 1 == 0 { [node, sibling] } else { [sibling, node] };
        blake3::keyed_hash(NODE_KEY, pair.as_flattened()).into()
    })
}
