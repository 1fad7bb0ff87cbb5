//! A binary Merkle tree. Every path has the same length; an odd node out is paired with zeros.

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
