//! How a reader knows that a proof is current, with no clock and no quorum's word.
//!
//! A final relay block that holds its nonce was made after it chose that. So no block was final then
//! which is not among this one's ancestors.

use crate::{Digest, ValidatorIndex, merkle::climb};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The Merkle root of the nonces of all who wait at one validator. It needs no signature, since a
/// false one proves nothing to anybody.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    BorshSchema,
)]
pub struct Readers {
    pub validator: ValidatorIndex,
    pub root: Digest,
}

impl Readers {
    /// A nonce's leaf under `root`.
    pub fn nonce_leaf(nonce: Digest) -> Digest {
        Digest::of("reader", &nonce)
    }

    /// Its own leaf under [`StateWitness::readers`](crate::StateWitness::readers).
    pub fn leaf(&self) -> Digest {
        Digest::of("readers", self)
    }
}

/// A leaf's place in a Merkle tree, and its path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Branch {
    pub index: u32,
    pub path: Vec<Digest>,
}

/// The way from a nonce to [`StateWitness::readers`](crate::StateWitness::readers).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReaderWitness {
    pub among_readers: Branch,
    pub validator: ValidatorIndex,
    pub among_validators: Branch,
}

impl ReaderWitness {
    pub fn root(&self, nonce: Digest) -> Option<Digest> {
        let up = |leaf, Branch { index, path }: &Branch| climb(leaf, *index as usize, path);
        let root = up(Readers::nonce_leaf(nonce), &self.among_readers)?;
        up(Readers { validator: self.validator, root }.leaf(), &self.among_validators)
    }
}
