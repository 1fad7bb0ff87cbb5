//! Turns real messages into hostile ones that get as deep into a validator as they can.
//!
//! Borsh is flat, so changing bytes changes fields. Mutants that no longer decode are mostly tried
//! again, and those that do are often signed afresh, so that the checks behind the signature are
//! reached too.

use crate::double::Forger;
use bytes::Bytes;
use lattice_consensus::wire::{self, ConsensusMessage, EngineMessage};
use lattice_net::Lane;
use lattice_protocol::{
    ByValidator, Entry, RelayBlock, Signed, SigningKey, ValidatorIndex, ValidatorKeys,
    ValidatorSet, decode, encode,
};
use lattice_validator::wire::Message;
use rand::{Rng, RngExt, seq::IndexedRandom};
use std::sync::Arc;

const EDGES: [u64; 12] =
    [0, 1, 2, 0x7f, 0x80, 255, 1024, 0xffff, 0xffff_ffff, 1 << 63, u64::MAX - 1, u64::MAX];

/// Mutates messages, and signs them with one validator's keys.
pub struct Mutator {
    validator_set: Arc<ValidatorSet>,
    identity: SigningKey,
    me: ValidatorIndex,
    forger: Option<Forger>,
}

impl Mutator {
    pub fn new(validator_set: Arc<ValidatorSet>, keys: &ValidatorKeys) -> Self {
        let identity = keys.seed.identity();
        let me = validator_set.index_of(&identity.public()).unwrap_or_default();
        Self { forger: Forger::new(&validator_set, keys), validator_set, identity, me }
    }

    /// Whether a message gets past its lane's decoder.
    pub fn decodes(lane: Lane, message: &[u8]) -> bool {
        match lane {
            Lane::Engine => EngineMessage::decode(message).is_some(),
            Lane::Log => ConsensusMessage::decode(message).is_some(),
            Lane::Duty | Lane::Bulk => decode::<Message>(message).is_ok(),
        }
    }

    /// A mutant of `real`. Pieces of `others` may be grafted in.
    pub fn mutate(&self, rng: &mut impl Rng, lane: Lane, real: &Bytes, others: &[Bytes]) -> Bytes {
        let mut tries = if rng.random_ratio(1, 8) { 1 } else { 8 };
        loop {
            let mutant = Self::scramble(rng, real, others);
            tries -= 1;
            if tries == 0 || Self::decodes(lane, &mutant) {
                let signed = rng.random_bool(0.5).then(|| self.sign_afresh(lane, &mutant));
                return signed.flatten().unwrap_or(mutant.into());
            }
        }
    }

    /// One to three changes to any bytes.
    pub fn scramble(rng: &mut impl Rng, real: &[u8], others: &[Bytes]) -> Vec<u8> {
        let mut bytes = real.to_vec();
        for _ in 0..rng.random_range(1..=3) {
            let other = others.choose(rng).map_or(real, |other| other);
            change(rng, &mut bytes, other);
        }
        bytes
    }

    fn sign_afresh(&self, lane: Lane, message: &[u8]) -> Option<Bytes> {
        Some(match lane {
            Lane::Engine => match EngineMessage::decode(message)? {
                EngineMessage::Vote { vote, again } => {
                    let vote = self.forger.as_ref()?.sign(wire::vote(&vote)?)?;
                    EngineMessage::Vote { vote, again }.encode()
                }
                _ => return None,
            },
            Lane::Log => match ConsensusMessage::decode(message)? {
                ConsensusMessage::Entries(mut entries) => {
                    entries.iter_mut().for_each(|entry| self.sign_entry(entry));
                    ConsensusMessage::Entries(entries).encode()
                }
                ConsensusMessage::Block(block) => {
                    let mut block: RelayBlock = decode(&block).ok()?;
                    block.header.entries = RelayBlock::entries_hash(&block.entries);
                    ConsensusMessage::Block(encode(&block).into()).encode()
                }
                _ => return None,
            },
            Lane::Duty | Lane::Bulk => {
                let Ok(Message::Backing(mut backing)) = decode(message) else { return None };
                backing.body.validator = self.me;
                self.sign(&mut backing);
                encode(&Message::Backing(backing)).into()
            }
        })
    }

    fn sign_entry(&self, entry: &mut Entry) {
        match entry {
            Entry::Commitment(commitment) => {
                commitment.body.validator = self.me;
                self.sign(commitment);
            }
            Entry::Votes(votes) => {
                votes.body.validator = self.me;
                self.sign(votes);
            }
            Entry::Readers(readers) => readers.validator = self.me,
            Entry::Late(late) => {
                late.body.validator = self.me;
                self.sign(late);
            }
            Entry::Nonce(nonce) => {
                nonce.body.validator = self.me;
                self.sign(nonce);
            }
            _ => {}
        }
    }

    fn sign<T: ByValidator + Clone>(&self, signed: &mut Signed<T>) {
        *signed = Signed::new(&self.validator_set, &self.identity, signed.body.clone());
    }
}

fn change(rng: &mut impl Rng, bytes: &mut Vec<u8>, other: &[u8]) {
    if bytes.is_empty() || other.is_empty() {
        return bytes.push(rng.random());
    }
    let (at, width) = (place(rng, bytes), 1 << rng.random_range(0..4));
    let end = bytes.len().min(at + width);
    match rng.random_range(0..12) {
        0 => bytes[at] ^= 1 << rng.random_range(0..8),
        1..=3 => bytes[at] = bytes[at].wrapping_add_signed(rng.random_range(-3..=3)),
        4..=7 => {
            let edge = EDGES[rng.random_range(0..EDGES.len())];
            bytes[at..end].copy_from_slice(&edge.to_le_bytes()[..end - at]);
        }
        // The same field of another message: a real id, height or signature in the wrong place.
        8 | 9 => {
            let end = (at + rng.random_range(1..100)).min(bytes.len()).min(other.len()).max(at);
            bytes[at..end].copy_from_slice(other.get(at..end).unwrap_or_default());
        }
        10 => drop(bytes.splice(at.., other[place(rng, other)..].iter().copied())),
        _ => empty_a_list(bytes, at),
    }
}

/// Half the time a place where a number seems to start, since hashes and signatures are most of a
/// message and the least worth changing. A small number is a byte followed by a zero.
fn place(rng: &mut impl Rng, bytes: &[u8]) -> usize {
    let at = rng.random_range(0..bytes.len());
    let starts = |&i: &usize| bytes.get(i + 1) == Some(&0) && (i < 2 || bytes[i - 1] != 0);
    let numbers = rng.random_bool(0.6).then(|| (0..bytes.len()).filter(starts).collect::<Vec<_>>());
    numbers.and_then(|numbers| numbers.choose(rng).copied()).unwrap_or(at)
}

/// Reads the four bytes at `at` as a list's length, and removes the list.
fn empty_a_list(bytes: &mut Vec<u8>, at: usize) {
    let Some(count) = bytes[at..].first_chunk().map(|count| u32::from_le_bytes(*count)) else {
        return bytes.truncate(at);
    };
    let item_bytes = [1, 2, 32][at % 3];
    let end = bytes.len().min(at + 4 + count as usize * item_bytes);
    bytes.splice(at..end, [0; 4]);
}
