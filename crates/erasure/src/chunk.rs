//! A chunk as it travels, and the same chunk once it has been checked against a root.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use bytes::Bytes;

use crate::{Code, Hash, leaves, merkle};

/// One validator's share of a bundle. Nothing about it is checked: see [`Code::prove`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSchema, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// Its position in the code.
    pub index: u16,
    /// Its bytes.
    pub data: Bytes,
    /// The Merkle path to the chunk root, from the leaf upwards.
    pub proof: Vec<[u8; 32]>,
}

/// A chunk that is known to stand at its index under some chunk root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenChunk {
    pub(crate) chunk: Chunk,
    pub(crate) root: Hash,
    pub(crate) leaf: Hash,
}

impl ProvenChunk {
    /// The chunk, for storing or sending on.
    pub fn into_inner(self) -> Chunk {
        self.chunk
    }
}

impl Deref for ProvenChunk {
    type Target = Chunk;

    fn deref(&self) -> &Chunk {
        &self.chunk
    }
}

/// Why a chunk was not proven. It says nothing about the block, only about the chunk's sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The code has no chunk at that index.
    #[error("the chunk's index is outside the code")]
    Index,
    /// A bundle of this length has chunks of another length.
    #[error("the chunk has the wrong length for its bundle")]
    Length,
    /// The Merkle path does not lead to the root.
    #[error("the chunk's proof does not lead to the chunk root")]
    Proof,
}

impl Code {
    /// Checks a chunk's index, length and Merkle path.
    ///
    /// # Errors
    /// Names the first of the three that is wrong.
    pub fn prove(
        &self,
        root: &[u8; 32],
        bundle_len: usize,
        chunk: Chunk,
    ) -> Result<ProvenChunk, Error> {
        let index = usize::from(chunk.index);
        if index >= self.chunks() {
            return Err(Error::Index);
        }
        if chunk.data.len() != self.chunk_len(bundle_len) {
            return Err(Error::Length);
        }
        if chunk.proof.len() != merkle::depth(self.chunks()) {
            return Err(Error::Proof);
        }
        let leaf = leaves::leaf(&chunk.data);
        if merkle::climb(leaf, index, &chunk.proof) != *root {
            return Err(Error::Proof);
        }
        Ok(ProvenChunk { chunk, root: *root, leaf })
    }
}
