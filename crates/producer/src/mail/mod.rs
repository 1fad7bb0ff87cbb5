//! The chain's messages: those that wait for it, and a copy of all that it or any other has yet to take.
//!
//! The [`Office`] works like the rest of the core, but has a pass of its own, so that posts pay nothing for
//! a thousand senders. `inbox` follows those, `rounds` fills every gap in the log, and `shelves` knows what
//! is there. An envelope is made from its [`piles`](Office::piles), off the event loop.

mod ask;
mod fact;
mod glue;
mod inbox;
mod rounds;
mod shelves;
#[cfg(test)]
mod tests;

pub use ask::{Answer, Ask, Topic};
pub use fact::{Fact, Way};
pub(crate) use glue::Desk;

use crate::{Proven, Ticket, wants::Wants};
use ask::About;
use lattice_http::{Code, Problem, wire::Mailboxes};
use lattice_mail::{Letter, Mailbox, Pile, Senders};
use lattice_protocol::ChainName;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

/// Own blocks whose letters are filed one by one. A round finds those of any before them.
const OWN_BLOCKS: u64 = 16;
/// Between two polls. After failures it doubles, up to the second.
const PAUSE_MS: [u64; 2] = [100, 30_000];

/// What becomes of a topic once it is answered.
enum Next {
    /// Whoever wants it again means a new question.
    Forget,
    Remember,
    Poll,
    Retry,
}

#[derive(Debug)]
pub enum Event {
    Answer(Topic, Result<Answer, Problem>),
    /// A letter to the chain that its team has brought, verified under a proof of this epoch.
    Import(Ticket, Arc<Letter>),
}

#[derive(Debug)]
pub enum Action {
    /// Each ends in one [`Event::Answer`], within a time limit of the edge's.
    Ask(Topic, Ask),
    /// That letter outlasts a power cut.
    Imported(Ticket),
}

pub struct Office {
    chain: ChainName,
    senders: Senders,
    now_ms: u64,
    epoch: u32,
    /// Until then it asks nothing about the chain's own blocks, but for those that a start finds.
    has_mail: bool,
    /// It has a recent mailbox, if there is any. Without that it would fetch what was taken long ago.
    has_begun: bool,
    /// Some of its own blocks are left to a round.
    has_skipped: bool,
    /// The chain's newest final block whose mailbox is known, and that mailbox.
    number: u64,
    mailbox: Arc<Mailbox>,
    /// Its own blocks up to this one are filed, or left to a round.
    filed: u64,
    /// A validator's word on each mailing chain's newest block. A liar can only delay a letter with it.
    tips: Mailboxes,
    readings: BTreeMap<ChainName, inbox::Reading>,
    being_read: BTreeSet<ChainName>,
    piles: BTreeMap<ChainName, Pile>,
    shelves: shelves::Shelves,
    rounds: rounds::Rounds,
    asks: Wants<About, ()>,
    /// To be written, in this order.
    facts: Vec<Fact>,
}

impl Office {
    fn new(chain: ChainName, senders: Senders) -> Self {
        Self {
            chain,
            senders,
            now_ms: 0,
            epoch: 0,
            has_mail: false,
            has_begun: false,
            has_skipped: false,
            number: 0,
            mailbox: Arc::default(),
            filed: 0,
            tips: Mailboxes::default(),
            readings: BTreeMap::new(),
            being_read: BTreeSet::new(),
            piles: BTreeMap::new(),
            shelves: Default::default(),
            rounds: Default::default(),
            asks: Wants::default(),
            facts: Vec::new(),
        }
    }

    /// The messages that a block may take, by their senders.
    pub fn piles(&self) -> &BTreeMap<ChainName, Pile> {
        &self.piles
    }

    /// That of the chain's newest final block that it has seen, with its number.
    pub fn mailbox(&self) -> (u64, &Arc<Mailbox>) {
        (self.number, &self.mailbox)
    }

    /// The epochs whose proofs go into new blocks. The last one's count for a day more, but a block that has
    /// one could outlive it in the queue.
    pub fn epochs(&self) -> RangeInclusive<u32> {
        self.epoch..=self.epoch
    }

    /// A fact that a start has read.
    fn recall(&mut self, fact: Fact) {
        match fact {
            Fact::Mailbox(number, mailbox) => {
                self.filed = self.filed.max(number);
                self.note_mailbox(number, mailbox);
            }
            Fact::Letter(way, peer, letter) => {
                self.shelve(way, &peer, &letter);
                if way == Way::Imported {
                    self.pile_up(&letter, usize::MAX);
                }
            }
            Fact::Spent(_) => {}
        }
    }

    fn import(&mut self, letter: &Letter) {
        self.file(Way::Imported, letter.sender(), letter);
        self.pile_up(letter, usize::MAX);
    }

    /// For one that is in the log.
    fn note_mailbox(&mut self, mut number: u64, mailbox: Arc<Mailbox>) {
        if number > self.number {
            (number, self.mailbox) = (std::mem::replace(&mut self.number, number), mailbox);
            self.piles.retain(|from, pile| {
                pile.prune(self.mailbox.received(from));
                pile.letters().next().is_some()
            });
            self.forget_received();
        }
        if ![0, self.number].contains(&number) {
            self.facts.push(Fact::Spent(fact::mailbox_key(number).0));
        }
    }

    fn note_own(&mut self, number: u64, mailbox: Arc<Mailbox>, sent: &[(ChainName, Letter)]) {
        sent.iter().for_each(|(to, letter)| _ = self.file(Way::Out, to, letter));
        if number > self.number && *mailbox != Mailbox::default() {
            self.facts.push(Fact::Mailbox(number, mailbox.clone()));
            self.note_mailbox(number, mailbox);
        }
    }

    fn note_answer(&mut self, about: About, answer: Result<Answer, Problem>) {
        let (now_ms, [least_ms, most_ms]) = (self.now_ms, PAUSE_MS);
        let later = || Err(Code::Unavailable.because("it is asked again"));
        match self.next_after(&about, answer) {
            Next::Forget => self.asks.close(&about),
            Next::Remember => self.asks.answer(&about, Ok(()), |_| None),
            Next::Poll => self.asks.answer(&about, later(), |_| Some(now_ms + least_ms)),
            Next::Retry => self.asks.answer(&about, later(), |failures| {
                Some(now_ms + most_ms.min(least_ms << failures.min(16)))
            }),
        }
    }

    /// Puts what an answer brings into the state.
    fn next_after(&mut self, about: &About, answer: Result<Answer, Problem>) -> Next {
        if let About::Sender(from) = about {
            self.put_last(from);
        }
        match (about, answer) {
            (About::Senders, answer) => {
                if let Ok(Answer::Senders(tips)) = answer {
                    self.tips = tips;
                }
                return Next::Poll;
            }
            (About::Own(number), Ok(Answer::Own(mailbox, sent))) => {
                self.note_own(*number, mailbox, &sent);
                return Next::Remember;
            }
            (About::Own(_), Err(why)) if why.code == Code::Expired => {
                self.has_skipped = true;
                return Next::Remember;
            }
            (About::Anchor(from), Ok(Answer::Letter(anchor))) => {
                return if self.note_anchor(from, anchor) { Next::Forget } else { Next::Retry };
            }
            (About::Chore(chore), answer) => self.note_chore(chore.clone(), answer.ok()),
            (About::Sender(from), Ok(Answer::Letters(letters, cursor))) => {
                self.note_letters(from, &letters, cursor)
            }
            (About::Read(..), Ok(Answer::Letter(letter))) => self.pile_up(&letter, self.share()),
            (About::Read(from, message), Err(why)) if !why.code.is_passing() => {
                self.lose(from, *message)
            }
            _ => return Next::Retry,
        }
        Next::Forget
    }

    /// Files the chain's own final blocks, up to the one with number `last`.
    fn follow_own(&mut self, last: u64) {
        self.has_mail |= self.number > 0 || self.tips.0.contains_key(&self.chain);
        if self.has_begun && !self.has_mail {
            return;
        }
        self.has_skipped |= self.filed + OWN_BLOCKS < last;
        self.filed = self.filed.max(last.saturating_sub(OWN_BLOCKS));
        for number in self.filed + 1..=last {
            let is_filed = matches!(self.asks.want(About::Own(number)), Some(Ok(())));
            self.filed += u64::from(is_filed && number == self.filed + 1);
        }
        if self.filed >= last || self.number + OWN_BLOCKS > last && self.number > 0 {
            self.has_begun = true;
            if std::mem::take(&mut self.has_skipped) {
                self.rounds.due_ms = 0;
            }
        }
    }

    /// One pass. Gives its questions, and when the next is due.
    fn advance(&mut self, proven: &Proven, final_number: u64) -> (Vec<(Topic, Ask)>, u64) {
        self.epoch = proven.epoch();
        self.follow_own(final_number);
        let mut wake_ms = u64::MAX;
        if self.has_begun {
            if self.senders != Senders::default() {
                self.asks.want(About::Senders);
                self.follow_senders();
            }
            self.tend_piles();
            wake_ms = self.go_round(proven.validator_set.params().retention_ms);
        }
        let (due, ask_ms) = self.asks.sweep(self.now_ms);
        let asks = due.into_iter().map(|about| (Topic(about.clone()), self.question(&about)));
        (asks.collect(), wake_ms.min(ask_ms))
    }

    /// For a topic that this very pass has wanted.
    fn question(&mut self, about: &About) -> Ask {
        match about {
            About::Senders => Ask::Senders(Some(self.tips.digest())),
            About::Own(number) => Ask::Own(*number),
            About::Sender(from) => self.next_letters(from),
            About::Anchor(from) => self.anchor(from),
            About::Read(from, message) => self.read(from, *message),
            About::Chore(chore) => self.chore(chore),
        }
    }
}
