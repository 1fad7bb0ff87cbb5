//! The untaken messages from one chain to another, as a validator keeps them.
//!
//! The first ones are kept whole. Of those that find no room it keeps the hashes, since the proof of any
//! message needs those of all later ones. So whoever has a run can prove it, whatever else is lost.

use crate::{Letter, MAX_IN_A_LETTER, Source, known::Known, log::leaf};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::{collections::BTreeMap, ops::Range};

/// What a hash takes of the disk, with its place.
pub(crate) const HASH_BYTES: usize = 40;

/// What a message takes of the room, with its number, its length and its hash.
pub(crate) const fn weight(payload_bytes: usize) -> usize {
    payload_bytes + 12 + HASH_BYTES
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Backlog {
    /// The sender's newest block that was seen.
    pub(crate) source: Source,
    pub(crate) taken: u64,
    /// The messages before this number were sought everywhere.
    pub(crate) sought: u64,
    messages: BTreeMap<u64, Bytes>,
    known: Known,
}

impl Backlog {
    pub(crate) fn new(source: Source) -> Self {
        Self { source, taken: 0, sought: 0, messages: BTreeMap::new(), known: Known::default() }
    }

    pub fn untaken(&self) -> Range<u64> {
        self.taken..self.source.sent()
    }

    /// How many of those it has whole.
    pub fn kept(&self) -> u64 {
        self.messages.range(self.taken..).count() as u64
    }

    /// The number and weight of each untaken message that it has whole.
    pub(crate) fn weights(&self) -> impl Iterator<Item = (u64, usize)> {
        self.messages.range(self.taken..).map(|(number, it)| (*number, weight(it.len())))
    }

    /// Beside those of its messages.
    pub(crate) fn hashes(&self) -> usize {
        self.known.len().saturating_sub(self.messages.len())
    }

    /// The letter must be true.
    pub(crate) fn add(&mut self, letter: &Letter) {
        self.known.extend(letter.edges());
        for (number, payload) in letter.numbers().zip(&letter.messages) {
            self.known.extend([(number..number + 1, leaf(payload))]);
            self.messages.insert(number, payload.clone());
        }
    }

    /// Adds whatever its own source proves of a stranger's copy.
    pub(crate) fn adopt(&mut self, copy: Self) {
        self.known.adopt(copy.known, &self.source.row.sent);
        for (number, payload) in copy.messages {
            if self.untaken().contains(&number)
                && self.known.stated(&(number..number + 1)) == Some(leaf(&payload))
            {
                self.messages.insert(number, payload);
            }
        }
    }

    /// The others keep their hashes.
    pub(crate) fn keep_only(&mut self, is_kept: impl Fn(u64) -> bool) {
        self.messages.retain(|number, _| *number >= self.taken && is_kept(*number));
    }

    /// If it has more, it keeps one hash for each two messages, or four, and so on. A run can then be
    /// proven if it ends at a multiple of that.
    pub(crate) fn keep_hashes(&mut self, most: usize) {
        for level in 0..=self.source.sent().max(1).ilog2() {
            self.known.fold(|subtree| {
                let has_a_message = || self.messages.range(subtree.clone()).next().is_some();
                subtree.end > self.taken
                    && (subtree.end - subtree.start > 1 << level || has_a_message())
            });
            if self.hashes() <= most {
                return;
            }
        }
    }

    /// The first messages that it can prove from number `least` on, and at least one.
    pub fn letter(&self, least: u64, most_bytes: usize) -> Option<Letter> {
        let first = *self.messages.range(least..).next()?.0;
        let (mut end, mut bytes) = (first, 0);
        for (number, payload) in self.messages.range(first..).take(MAX_IN_A_LETTER) {
            bytes += payload.len();
            if *number != end || end > first && bytes > most_bytes {
                break;
            }
            end += 1;
        }
        // A shorter run may end before a larger subtree whose root is known.
        let ends = std::iter::successors(Some(end), |end| Some(end & end.checked_sub(1)?));
        ends.take_while(|end| *end > first).find_map(|end| self.run(first..end))
    }

    /// An empty letter, with the hashes that lead from a run which ends at this number to the source.
    pub fn anchor(&self, end: u64) -> Option<Letter> {
        self.run(end..end)
    }

    fn run(&self, numbers: Range<u64>) -> Option<Letter> {
        let messages = self.messages.range(numbers.clone()).map(|(_, it)| Ok(it.clone()));
        let is_sent = numbers.end <= self.source.sent();
        is_sent.then(|| Letter::around(&self.known, &self.source, numbers, messages).ok())?
    }
}
