//! Which letters the log has. Only the piles are in memory too.

use super::{
    Office,
    fact::{Fact, Way, letter_key},
};
use crate::record::Key;
use lattice_mail::{Letter, Spares};
use lattice_protocol::ChainName;
use std::{ops::Range, sync::Arc};

/// For the letters of the chain's senders, and as much again for all others'.
const ROOM: usize = 256 << 20;

/// Each has a room of its own, so that no stranger pushes out a partner's letter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shelf {
    Senders,
    Strangers,
    Imported,
    Sent,
}

impl Shelf {
    const INCOMING: [Self; 3] = [Self::Senders, Self::Strangers, Self::Imported];

    fn way(self) -> Way {
        match self {
            Self::Senders | Self::Strangers => Way::In,
            Self::Imported => Way::Imported,
            Self::Sent => Way::Out,
        }
    }

    /// The team decides what its chain sends and imports, and those may be the last copies.
    fn room(self) -> usize {
        if self.way() == Way::In { ROOM } else { usize::MAX }
    }
}

#[derive(Default)]
pub(super) struct Shelves([Spares; 4]);

impl std::ops::Index<Shelf> for Shelves {
    type Output = Spares;

    fn index(&self, shelf: Shelf) -> &Spares {
        &self.0[shelf as usize]
    }
}

impl std::ops::IndexMut<Shelf> for Shelves {
    fn index_mut(&mut self, shelf: Shelf) -> &mut Spares {
        &mut self.0[shelf as usize]
    }
}

impl Office {
    pub(super) fn shelf(&self, way: Way, peer: &ChainName) -> Shelf {
        match way {
            Way::In if self.senders.has(peer) => Shelf::Senders,
            Way::In => Shelf::Strangers,
            Way::Imported => Shelf::Imported,
            Way::Out => Shelf::Sent,
        }
    }

    pub(super) fn has_room(&self, way: Way, peer: &ChainName) -> bool {
        let shelf = self.shelf(way, peer);
        self.shelves[shelf].has_room(peer, shelf.room())
    }

    /// The pair's first message from number `least` on that is neither in the log nor known to be taken.
    pub(super) fn lacks(&self, way: Way, peer: &ChainName, mut least: u64) -> u64 {
        let shelves = if way == Way::Out { &[Shelf::Sent][..] } else { &Shelf::INCOMING };
        if way != Way::Out {
            least = least.max(self.mailbox.received(peer));
        }
        while let Some(held) = shelves.iter().find_map(|it| self.shelves[*it].with(peer, least)) {
            least = held.end;
        }
        least
    }

    /// Writes what is new in a letter. Returns whether its sender has had room for that.
    pub(super) fn file(&mut self, way: Way, peer: &ChainName, letter: &Letter) -> bool {
        let Range { start, end } = letter.numbers();
        let first = match way {
            // A fetched copy may be pushed out, and is not offered unless its chain is a sender.
            Way::Imported => start.max(self.mailbox.received(peer)),
            _ => self.lacks(way, peer, start),
        };
        if first >= end {
            return true;
        }
        let part = Arc::new(if first == start { letter.clone() } else { letter.only(first..end) });
        self.facts.push(Fact::Letter(way, peer.clone(), part.clone()));
        self.shelve(way, peer, &part)
    }

    /// For a letter that the log has. Those that it makes needless go.
    pub(super) fn shelve(&mut self, way: Way, peer: &ChainName, letter: &Letter) -> bool {
        let (shelf, numbers) = (self.shelf(way, peer), letter.numbers());
        let bytes = borsh::object_length(letter).expect("it is in memory");
        let needless = self.shelves[shelf].add(peer.clone(), numbers, bytes);
        self.forget(shelf, needless);
        let pushed_out = self.shelves[shelf].make_room(shelf.room());
        let has_fitted = pushed_out.iter().all(|it| it.0 != *peer);
        self.forget(shelf, pushed_out);
        has_fitted
    }

    pub(super) fn forget_received(&mut self) {
        for shelf in Shelf::INCOMING {
            let taken = self.shelves[shelf].prune(|from| self.mailbox.received(from));
            if !taken.is_empty() {
                self.readings.values_mut().for_each(|it| it.is_full = false);
            }
            self.forget(shelf, taken);
        }
    }

    pub(super) fn forget_sent(&mut self, to: &ChainName, taken: u64) {
        let taken = self.shelves[Shelf::Sent].prune(|peer| if peer == to { taken } else { 0 });
        self.forget(Shelf::Sent, taken);
    }

    fn forget(&mut self, shelf: Shelf, all: Vec<(ChainName, Range<u64>)>) {
        let spent = |(peer, numbers)| Fact::Spent(letter_key(shelf.way(), &peer, &numbers).0);
        self.facts.extend(all.into_iter().map(spent));
    }

    /// Of all letters in the log.
    pub fn kept_bytes(&self) -> usize {
        self.shelves.0.iter().map(Spares::bytes).sum()
    }

    /// The record of the first letter to `to` that has a message from number `least` on, and its numbers.
    pub fn sent(&self, to: &ChainName, least: u64) -> Option<(Key, Range<u64>)> {
        let numbers = self.shelves[Shelf::Sent].next(to, least)?;
        Some((letter_key(Way::Out, to, &numbers), numbers))
    }
}
