//! What can wait, and is done a few times within a bundle's life.
//!
//! A round gives a copy to every untaken letter that the log lacks, whether a stranger has sent it or the
//! chain itself. So a lost, old or damaged disk needs no code of its own.

use super::{About, Answer, Ask, Office, fact::Way};
use lattice_mail::Cursor;
use lattice_protocol::ChainName;
use std::collections::BTreeMap;

/// The least number of rounds within the retention.
const ROUNDS: u64 = 8;
/// A round that has failed is not put off for longer.
const RETRY_MS: u64 = 600_000;
const AT_ONCE: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Chore {
    /// It comes first, since it brings the others.
    List,
    /// Both with the number of the sender's newest block.
    Stranger(ChainName, u64),
    Receiver(ChainName, u64),
    /// A new anchor for a pile, while the bundles with its hashes are there.
    Pile(ChainName),
}

#[derive(Default)]
pub(super) struct Rounds {
    /// With how far its letters have been read, once some are known to wait.
    chores: BTreeMap<Chore, Option<Cursor>>,
    pub due_ms: u64,
}

impl Office {
    /// Gives the time of the next.
    pub(super) fn go_round(&mut self, retention_ms: u64) -> u64 {
        if self.rounds.chores.is_empty() && self.now_ms >= self.rounds.due_ms {
            self.rounds.due_ms = self.now_ms + (retention_ms / ROUNDS).max(1000);
            self.rounds.chores.insert(Chore::List, None);
        }
        for chore in self.rounds.chores.keys().take(AT_ONCE) {
            self.asks.want(About::Chore(chore.clone()));
        }
        if self.rounds.chores.is_empty() { self.rounds.due_ms } else { u64::MAX }
    }

    pub(super) fn chore(&self, chore: &Chore) -> Ask {
        match (chore, self.rounds.chores[chore]) {
            (Chore::List, _) => Ask::Senders(None),
            (Chore::Stranger(from, _), None) => Ask::Waiting(from.clone()),
            (Chore::Stranger(from, tip), Some(cursor)) => self.letters(Way::In, from, *tip, cursor),
            (Chore::Receiver(to, _), None) => Ask::Taken(to.clone()),
            (Chore::Receiver(to, tip), Some(cursor)) => self.letters(Way::Out, to, *tip, cursor),
            (Chore::Pile(from), _) => self.anchor(from),
        }
    }

    /// Without an answer, the chore waits for the next round.
    pub(super) fn note_chore(&mut self, chore: Chore, answer: Option<Answer>) {
        let next = match (&chore, answer) {
            (Chore::List, Some(Answer::Senders(tips))) => {
                self.tips = tips;
                self.list_chores();
                None
            }
            (Chore::Stranger(..), Some(Answer::Waiting(waits))) => waits.then(Cursor::default),
            (Chore::Receiver(to, _), Some(Answer::Taken(message))) => {
                self.forget_sent(to, message);
                let lacks = self.lacks(Way::Out, to, message) < self.mailbox.sent(to);
                lacks.then_some(Cursor { block: None, message })
            }
            (Chore::Stranger(from, tip), Some(Answer::Letters(letters, cursor))) => {
                let have_fitted = letters.iter().all(|it| self.file(Way::In, from, it));
                (have_fitted && cursor.block < Some(*tip)).then_some(cursor)
            }
            (Chore::Receiver(to, tip), Some(Answer::Letters(letters, cursor))) => {
                letters.iter().for_each(|letter| _ = self.file(Way::Out, to, letter));
                (cursor.block < Some(*tip)).then_some(cursor)
            }
            (Chore::Pile(from), Some(Answer::Letter(anchor))) => {
                self.note_anchor(from, anchor);
                None
            }
            _ => {
                self.rounds.due_ms = self.rounds.due_ms.min(self.now_ms + RETRY_MS);
                None
            }
        };
        match next {
            Some(cursor) => self.rounds.chores.insert(chore, Some(cursor)),
            None => self.rounds.chores.remove(&chore),
        };
    }

    fn list_chores(&mut self) {
        let is_stranger = |it: &ChainName| !self.senders.has(it) && self.has_room(Way::In, it);
        let strangers = self.tips.0.iter().filter(|(from, _)| is_stranger(from));
        let receivers = self.mailbox.rows.keys().filter(|to| self.mailbox.sent(to) > 0);
        let mut all = Vec::from_iter(self.piles.keys().cloned().map(Chore::Pile));
        all.extend(strangers.map(|(from, tip)| Chore::Stranger(from.clone(), *tip)));
        all.extend(receivers.map(|to| Chore::Receiver(to.clone(), self.number)));
        self.rounds.chores.extend(all.into_iter().map(|chore| (chore, None)));
        // Keepers that were silent may now have what a sender's letters have passed over.
        let has_a_gap =
            |from: &&ChainName| self.lacks(Way::In, from, 0) < self.readings[*from].sent;
        for from in Vec::from_iter(self.readings.keys().filter(has_a_gap).cloned()) {
            self.read_again(&from);
        }
        // A liar can name any number of chains.
        self.readings.retain(|from, _| self.tips.0.contains_key(from));
    }
}
