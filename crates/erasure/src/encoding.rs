//! All the chunks under one root.

use std::ops::Range;

use bytes::Bytes;

use crate::merkle::Tree;
use crate::{Chunk, ChunkRun, Code, Hash, leaves};

/// Every chunk of a bundle, and the Merkle tree over them.
#[derive(Clone, Debug)]
pub struct Encoding {
    shards: Vec<Bytes>,
    tree: Tree,
}

impl Encoding {
    pub(crate) fn new(shards: Vec<Bytes>, leaves: Vec<Hash>) -> Self {
        Self { shards, tree: Tree::new(leaves) }
    }

    /// Commits to any shards at all. They need not be a codeword, nor equally long.
    ///
    /// # Panics
    /// If there are none, or more than [`Code::MAX_CHUNKS`].
    pub fn from_shards(shards: Vec<Bytes>) -> Self {
        assert!(shards.len() <= Code::MAX_CHUNKS, "too many shards");
        let leaves = shards.iter().map(|shard| leaves::leaf(shard)).collect();
        Self::new(shards, leaves)
    }

    /// The chunk root.
    pub fn root(&self) -> [u8; 32] {
        self.tree.root()
    }

    /// One chunk with its proof. Its bytes are shared, not copied.
    ///
    /// # Panics
    /// If there is no chunk at `index`.
    pub fn chunk(&self, index: usize) -> Chunk {
        let data = self.shards[index].clone();
        Chunk { index: index as u16, data, proof: self.tree.path(index) }
    }

    /// The chunks at `indices`, with one proof.
    ///
    /// # Panics
    /// If there is no chunk at one of them.
    pub fn run(&self, indices: Range<usize>) -> ChunkRun {
        let data = self.shards[indices.clone()].concat().into();
        ChunkRun { first: indices.start as u16, data, proof: self.tree.border(indices) }
    }

    /// The chunks' bytes, without proofs.
    pub fn shards(&self) -> &[Bytes] {
        &self.shards
    }
}
