//! The archive's keys. A ruling is asked for by its block or by its number, and has one half of a key for each.
//!
//! The halves are short, since the index has twelve million of each. They are salted with a secret, so that
//! nobody can choose two that are alike. If chance does, a read tells them apart.

use crate::wire::{Query, Series};
use lattice_protocol::{BlockId, Digest, Seed, Serial};
use lattice_store::{Half, Key, pair};

#[derive(Clone, Copy)]
pub struct ArchiveKeys(Digest);

impl ArchiveKeys {
    pub fn new(seed: &Seed) -> Self {
        Self(Digest::of("archive salt", &seed.0))
    }

    fn name(&self, query: &Query) -> Half {
        Digest::of("archive key", &(self.0, query)).number().to_le_bytes()
    }

    /// The half of each number in a series. Those of final blocks are odd.
    pub(super) fn numbers(&self, series: &Series) -> impl Fn(u64) -> Half + use<> {
        let first = Digest::of("archive series", &(self.0, series)).number();
        let is_final = *series != Series::Dropped;
        move |number| (first.wrapping_add(number) << 1 | u64::from(is_final)).to_le_bytes()
    }

    pub(super) fn is_final(key: &Key) -> bool {
        key[size_of::<Half>()] % 2 == 1
    }

    pub fn ruling(&self, block: BlockId, series: &Series, number: u64) -> Key {
        pair([self.name(&Query::Block(block)), self.numbers(series)(number)])
    }

    pub(super) fn evidence(&self, serial: Serial) -> Key {
        pair([self.name(&Query::Dispute(serial)); 2])
    }

    /// The side and the half that the key of an answer has.
    pub(super) fn half(&self, query: &Query) -> (usize, Half) {
        query.place().map_or_else(
            || (0, self.name(query)),
            |(series, number)| (1, self.numbers(&series)(number)),
        )
    }
}
