//! The validators as a set: their indices and the thresholds that follow from their number.

use crate::{BlockId, Digest};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A validator's place in the genesis, which lists them in order of identity key.
pub type ValidatorIndex = u16;

pub const MAX_VALIDATORS: usize = 1024;

/// The thresholds of a network of a given size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Thresholds {
    size: usize,
}

impl Thresholds {
    pub const fn new(size: usize) -> Self {
        Self { size }
    }

    pub const fn size(self) -> usize {
        self.size
    }

    /// How many may be malicious without harming safety.
    pub const fn faulty(self) -> usize {
        self.size / 3
    }

    /// Signers of a saved certificate, and votes that end a dispute.
    pub const fn two_thirds(self) -> usize {
        self.size - self.faulty()
    }

    /// Signers of the relay chain's certificates, and shares in a beacon.
    pub const fn quorum(self) -> usize {
        self.size - (self.size - 1) / 3
    }

    /// Chunks that rebuild a bundle.
    pub const fn data_chunks(self) -> usize {
        self.two_thirds() - self.faulty()
    }

    /// Whether any block that is owed has an honest holder among this many validators. All but
    /// `data_chunks` may be liars, or may never have had a chunk (R3).
    pub const fn includes_a_holder(self, validators: usize) -> bool {
        validators > self.size - self.data_chunks()
    }

    pub fn indices(self) -> std::ops::Range<ValidatorIndex> {
        0..self.size as ValidatorIndex
    }

    pub fn contains(self, validator: ValidatorIndex) -> bool {
        usize::from(validator) < self.size
    }

    /// Up to `count` different validators, drawn by `seed`.
    pub fn draw(self, seed: &Digest, count: usize) -> Vec<ValidatorIndex> {
        let mut drawn = Vec::new();
        let mut lot = *seed;
        while drawn.len() < count.min(self.size) {
            lot = Digest::of("lot", &lot);
            let validator = (lot.number() % self.size as u64) as ValidatorIndex;
            if !drawn.contains(&validator) {
                drawn.push(validator);
            }
        }
        drawn
    }

    /// The chunk of `block` that `validator` holds. It rotates with the id, to spread the reads.
    pub fn chunk_of(self, block: &BlockId, validator: ValidatorIndex) -> usize {
        (usize::from(validator) + self.rotation(block)) % self.size
    }

    /// The validator that holds this chunk of `block`.
    pub fn holder_of(self, block: &BlockId, chunk: usize) -> ValidatorIndex {
        ((chunk + self.size - self.rotation(block)) % self.size) as ValidatorIndex
    }

    fn rotation(self, block: &BlockId) -> usize {
        (Digest(block.0).number() % self.size as u64) as usize
    }
}

/// A set of validators, one bit each.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    BorshSchema,
)]
pub struct Signers(#[serde(with = "hex")] Vec<u8>);

impl Signers {
    /// Whether `validator` is new to the set.
    pub fn insert(&mut self, validator: ValidatorIndex) -> bool {
        let new = !self.contains(validator);
        let byte = usize::from(validator / 8);
        if self.0.len() <= byte {
            self.0.resize(byte + 1, 0);
        }
        self.0[byte] |= 1 << (validator % 8);
        new
    }

    pub fn remove(&mut self, validator: ValidatorIndex) {
        if let Some(byte) = self.0.get_mut(usize::from(validator / 8)) {
            *byte &= !(1 << (validator % 8));
        }
    }

    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        self.0.get(usize::from(validator / 8)).is_some_and(|byte| byte >> (validator % 8) & 1 == 1)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        let end = (self.0.len() * 8).min(MAX_VALIDATORS) as ValidatorIndex;
        (0..end).filter(|&validator| self.contains(validator))
    }

    /// Whether the set names only validators that exist, and is no longer than it need be.
    pub fn fits(&self, thresholds: Thresholds) -> bool {
        self.0.len() <= thresholds.size().div_ceil(8)
            && self.iter().all(|validator| thresholds.contains(validator))
    }
}

impl FromIterator<ValidatorIndex> for Signers {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(validators: I) -> Self {
        let mut signers = Self::default();
        for validator in validators {
            signers.insert(validator);
        }
        signers
    }
}
