//! What a validator keeps of an epoch that has stopped for good: its proofs, and this validator's chunks.
//!
//! Nobody serves that epoch any more, so its successor does, until all that has had its life.
//! `lattice migrate` writes the folder, and the validator adds what it gets back from its peers.
//!
//! | file | holds |
//! |---|---|
//! | `records` | each record's length, its checksum, and the record |
//! | `index` | a checksum, each key with its record's offset, and how much of `records` that covers |
//! | `held/CHAIN` | a checksum, and the signed headers of this disk's chunks above the chain's last final block |
//! | `bequeathed` | nothing. It tells `lattice migrate` that the old disk has been copied |

mod files;
pub mod held;
mod index;
#[cfg(test)]
pub(crate) mod tests;

pub use files::{Reader, Writer};
pub(crate) use index::{Index, List, Summary};

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_erasure::Chunk;
use lattice_protocol::{BlockId, ChainName, Digest, Header, Proof, RulingKind};

pub const FOLDER: &str = "estate";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// One that ends its block.
    Ruling(Box<Proof>),
    Chunk(Box<Header>, Chunk),
}

/// One byte for its kind, and a hash. Millions are in memory, so it is no whole digest.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Key([u8; 16]);

const CHUNK: u8 = 2;

impl Key {
    fn new(kind: u8, name: &impl BorshSerialize) -> Self {
        let mut key = Self::from(Digest::of("estate's key", name));
        key.0[0] = kind;
        key
    }

    pub(crate) fn is_a_chunks(self) -> bool {
        self.0[0] == CHUNK
    }
}

impl From<Digest> for Key {
    fn from(digest: Digest) -> Self {
        Self(std::array::from_fn(|at| digest.0[at]))
    }
}

impl From<Key> for Digest {
    fn from(key: Key) -> Self {
        Self(std::array::from_fn(|at| key.0.get(at).copied().unwrap_or(0)))
    }
}

pub fn ruling_key(block: BlockId) -> Key {
    Key::new(0, &block)
}

pub fn final_key(chain: &ChainName, number: u64) -> Key {
    Key::new(1, &(chain, number))
}

pub fn chunk_key(block: BlockId) -> Key {
    Key::new(CHUNK, &block)
}

impl Record {
    pub fn header(&self) -> &Header {
        match self {
            Self::Chunk(header, _) => header,
            Self::Ruling(proof) => &proof.header,
        }
    }

    pub fn keys(&self) -> Vec<Key> {
        match self {
            Self::Chunk(header, _) => vec![chunk_key(header.id())],
            Self::Ruling(proof) => {
                let is_final = proof.ruling.kind == RulingKind::Final;
                let numbered =
                    is_final.then(|| final_key(&proof.header.chain, proof.header.number));
                [ruling_key(proof.ruling.block)].into_iter().chain(numbered).collect()
            }
        }
    }
}
