//! Finds an entry by its key, or by a half of that.

use super::{Segments, Slot};
use crate::Key;
use hashbrown::HashTable;
use std::{
    hash::{BuildHasher, Hasher, RandomState},
    ops::Range,
};

/// A table stands still while it grows, which for a day's records would take seconds.
const SHARDS: usize = 256;

pub type Half = [u8; 8];

/// What a store's keys are like.
#[derive(Clone, Copy, Debug, Default)]
pub enum Keys {
    #[default]
    Whole,
    /// Each is a [`pair`], and is [found by either half](crate::SegmentStore::keys_with).
    Pairs,
}

pub fn pair(halves: [Half; 2]) -> Key {
    let mut key = Key::default();
    key[..size_of_val(&halves)].copy_from_slice(halves.as_flattened());
    key
}

impl Keys {
    pub(super) fn bytes(self) -> usize {
        match self {
            Self::Whole => size_of::<Key>(),
            Self::Pairs => 2 * size_of::<Half>(),
        }
    }

    /// With room for so many records.
    pub(super) fn tables(self, records: usize) -> Vec<Table> {
        let width = if matches!(self, Self::Whole) { self.bytes() } else { size_of::<Half>() };
        let table = |start| Table {
            part: start..start + width,
            shards: (0..SHARDS).map(|_| HashTable::with_capacity(records / SHARDS)).collect(),
            hasher: RandomState::new(),
        };
        (0..self.bytes()).step_by(width).map(table).collect()
    }
}

pub(super) struct Table {
    /// Of each key.
    part: Range<usize>,
    shards: Vec<HashTable<Slot>>,
    /// No order follows from its random seed, which guards against chosen keys.
    hasher: RandomState,
}

impl Table {
    /// With its shard, which goes by bits that a table does not use. Parts that differ only in their lowest
    /// four bits lie together, so that numbers in a row wait for memory once.
    fn hash(&self, part: &[u8]) -> (u64, usize) {
        let (first, rest) = part.split_first_chunk().expect("a half at least");
        let (first, mut hasher) = (u64::from_le_bytes(*first), self.hasher.build_hasher());
        hasher.write_u64(first >> 4);
        hasher.write(rest);
        let hash = hasher.finish() ^ first << 60;
        (hash, (hash >> 40) as usize % SHARDS)
    }

    /// Brings these keys' places into the cache. Their waits for memory overlap, as those of inserts would not.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        for (hash, shard) in Vec::from_iter(keys.map(|key| self.hash(self.part(key)))) {
            std::hint::black_box(self.shards[shard].iter_hash(hash));
        }
    }

    pub fn part<'a>(&self, key: &'a [u8]) -> &'a [u8] {
        &key[self.part.clone()]
    }

    pub fn find(&self, segments: &Segments, part: &[u8]) -> impl Iterator<Item = Slot> {
        let (hash, shard) = self.hash(part);
        self.shards[shard]
            .iter_hash(hash)
            .copied()
            .filter(move |&slot| self.part(segments.key(slot)) == part)
    }

    pub fn insert(&mut self, segments: &Segments, slot: Slot) {
        let (hash, number) = self.hash(self.part(segments.key(slot)));
        let mut shard = std::mem::take(&mut self.shards[number]);
        let rehash = |&slot: &Slot| self.hash(self.part(segments.key(slot))).0;
        // Left to itself it would double once removals have used up its room, although it is no fuller.
        if shard.len() == shard.capacity() {
            let fresh = HashTable::with_capacity(shard.len() + shard.len() / 8 + 1);
            for slot in std::mem::replace(&mut shard, fresh) {
                shard.insert_unique(rehash(&slot), slot, rehash);
            }
        }
        shard.insert_unique(hash, slot, rehash);
        self.shards[number] = shard;
    }

    pub fn remove(&mut self, segments: &Segments, slot: Slot) {
        let (hash, shard) = self.hash(self.part(segments.key(slot)));
        _ = self.shards[shard].find_entry(hash, |other| *other == slot).map(|found| found.remove());
    }
}
