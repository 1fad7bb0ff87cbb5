//! Following the chain's senders, and having their next messages ready under proofs that count.

use super::{
    About, Ask, Office,
    fact::{Way, letter_key},
    shelves::Shelf,
};
use lattice_mail::{Cursor, Letter, Pile};
use lattice_protocol::ChainName;
use std::sync::Arc;

/// All piles together. Each has an equal share, and the rest of its letters wait in the log.
const PILE_BYTES: usize = 256 << 20;
const MOST_SHARE_BYTES: usize = 32 << 20;
/// Senders that are read at once.
const READERS: usize = 32;

#[derive(Default)]
pub(super) struct Reading {
    cursor: Cursor,
    /// How many messages its letters have proven to be sent.
    pub sent: u64,
    /// Its last letter was pushed out again, as the next would be until some are taken.
    pub is_full: bool,
    /// When its last answer came. Whoever has waited longest is next.
    served_ms: u64,
}

impl Office {
    pub(super) fn follow_senders(&mut self) {
        let is_due = |(from, tip): &(&ChainName, &u64)| {
            let is_read = |it: &Reading| it.is_full || it.cursor.block >= Some(**tip);
            self.senders.has(from)
                && !self.readings.get(*from).is_some_and(is_read)
                && !self.being_read.contains(*from)
                && self.has_room(Way::In, from)
        };
        let mut due = Vec::from_iter(self.tips.0.iter().filter(is_due).map(|it| it.0.clone()));
        due.sort_by_key(|from| self.readings.get(from).map(|it| it.served_ms));
        for from in due.into_iter().take(READERS.saturating_sub(self.being_read.len())) {
            self.asks.want(About::Sender(from));
        }
    }

    pub(super) fn next_letters(&mut self, from: &ChainName) -> Ask {
        let cursor = self.readings.get(from).map(|it| it.cursor).unwrap_or_default();
        self.being_read.insert(from.clone());
        self.letters(Way::In, from, self.tips.0[from], cursor)
    }

    /// The question for a pair's next letters. It passes over what the log has.
    pub(super) fn letters(&self, way: Way, peer: &ChainName, tip: u64, cursor: Cursor) -> Ask {
        let message = self.lacks(way, peer, cursor.message);
        let cursor = Cursor { block: cursor.block.filter(|_| message == cursor.message), message };
        let (own, peer) = (self.chain.clone(), peer.clone());
        let (from, to) = if way == Way::Out { (own, peer) } else { (peer, own) };
        Ask::Letters { from, to, tip, cursor }
    }

    pub(super) fn note_letters(&mut self, from: &ChainName, letters: &[Letter], cursor: Cursor) {
        let mut has_fitted = true;
        for letter in letters {
            has_fitted = has_fitted && self.file(Way::In, from, letter);
            // Any other is read from the log when its turn comes.
            let first = self.mailbox.received(from);
            if letter.numbers().start <= self.piles.get(from).map_or(first, |it| it.lacks(first)) {
                self.pile_up(letter, self.share());
            }
        }
        let reading = self.readings.entry(from.clone()).or_default();
        reading.cursor = if has_fitted { cursor } else { Cursor::default() };
        reading.is_full = !has_fitted;
        reading.sent = letters.iter().map(|it| it.source.sent()).fold(reading.sent, u64::max);
    }

    /// It has had its turn, with or without an answer.
    pub(super) fn put_last(&mut self, from: &ChainName) {
        self.being_read.remove(from);
        if self.tips.0.contains_key(from) {
            self.readings.entry(from.clone()).or_default().served_ms = self.now_ms;
        }
    }

    pub(super) fn share(&self) -> usize {
        MOST_SHARE_BYTES.min(PILE_BYTES / self.piles.len().max(1))
    }

    pub(super) fn pile_up(&mut self, letter: &Letter, most_bytes: usize) {
        let (first, epochs) = (self.mailbox.received(letter.sender()), self.epochs());
        if letter.source.sent() <= first {
            return;
        }
        let pile = self.piles.entry(letter.sender().clone()).or_default();
        pile.file(letter, first, most_bytes, &epochs);
    }

    /// Reads the log for the piles that have room, and renews the proofs that no longer count.
    pub(super) fn tend_piles(&mut self) {
        let (share, empty, epochs) = (self.share(), Pile::default(), &self.epochs());
        for from in self.shelves[Shelf::Senders].peers() {
            let (pile, first) =
                (self.piles.get(from).unwrap_or(&empty), self.mailbox.received(from));
            let next = pile.lacks(first);
            if pile.bytes() < share && self.shelves[Shelf::Senders].with(from, next).is_some() {
                self.asks.want(About::Read(from.clone(), next));
            }
        }
        // If the next message is lost, an anchor still lets the rules skip it.
        for (from, Reading { sent, .. }) in &self.readings {
            let first = self.mailbox.received(from);
            if *sent > first && self.lacks(Way::In, from, first) == first {
                self.piles.entry(from.clone()).or_default();
            }
        }
        for (from, pile) in &self.piles {
            if !pile.is_fit(self.mailbox.received(from), epochs) {
                self.asks.want(About::Anchor(from.clone()));
            }
        }
    }

    pub(super) fn read(&self, from: &ChainName, message: u64) -> Ask {
        let numbers = self.shelves[Shelf::Senders].with(from, message).expect("it was just seen");
        Ask::Read(letter_key(Way::In, from, &numbers))
    }

    /// The log has lost that letter, so it is fetched again.
    pub(super) fn lose(&mut self, from: &ChainName, message: u64) {
        if let Some(numbers) = self.shelves[Shelf::Senders].with(from, message) {
            self.shelves[Shelf::Senders].remove(from, numbers.start);
            self.read_again(from);
        }
    }

    pub(super) fn read_again(&mut self, from: &ChainName) {
        self.readings.get_mut(from).into_iter().for_each(|it| it.cursor = Cursor::default());
    }

    pub(super) fn anchor(&self, from: &ChainName) -> Ask {
        let pile = self.piles.get(from).cloned().unwrap_or_default();
        Ask::Anchor(from.clone(), pile, self.mailbox.received(from))
    }

    /// Returns whether the pile needs no other.
    pub(super) fn note_anchor(&mut self, from: &ChainName, anchor: Arc<Letter>) -> bool {
        let (first, epochs) = (self.mailbox.received(from), self.epochs());
        self.piles.get_mut(from).is_none_or(|pile| {
            pile.renew(anchor, first, &epochs);
            pile.is_fit(first, &epochs)
        })
    }
}
