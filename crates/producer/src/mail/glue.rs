//! The office's place in the core: when it gets a pass, and how its facts reach the log.

use super::{Action, Ask, Event, Fact, Office};
use crate::{Producer, Record, log::Written};
use lattice_mail::Senders;
use lattice_protocol::{ChainName, Header};
use std::collections::VecDeque;

pub(crate) struct Desk {
    office: Office,
    wake_ms: u64,
    /// The epoch and the final number at its last pass.
    seen: (u32, u64),
    /// Its newest fact.
    written: Written,
    /// What must wait until the facts before it are on disk.
    held: VecDeque<(Written, Action)>,
}

impl Desk {
    pub fn new(chain: ChainName, senders: Senders) -> Self {
        let office = Office::new(chain, senders);
        Self {
            office,
            wake_ms: 0,
            seen: (0, 0),
            written: Written::default(),
            held: VecDeque::new(),
        }
    }

    pub fn recall(&mut self, fact: Fact) {
        self.office.recall(fact);
    }

    /// Of a block that is signed here.
    pub fn note_header(&mut self, header: &Header) {
        self.office.has_mail |= header.mail.is_some();
    }
}

impl Producer {
    pub fn office(&self) -> &Office {
        &self.mail.office
    }

    pub(crate) fn note_mail(&mut self, event: Event) {
        (self.mail.office.now_ms, self.mail.wake_ms) = (self.now.ms(), 0);
        match event {
            Event::Answer(topic, answer) => self.mail.office.note_answer(topic.0, answer),
            Event::Import(ticket, letter) => {
                self.mail.office.import(&letter);
                self.write_mail();
                self.mail.held.push_back((self.mail.written, Action::Imported(ticket)));
            }
        }
    }

    /// The office has taken its facts in already.
    fn write_mail(&mut self) {
        for fact in self.mail.office.facts.drain(..) {
            self.mail.written = self.log.append(Record::Mail(fact));
        }
    }

    pub(crate) fn tend_mail(&mut self) {
        let mut asks = Vec::new();
        if let Some(proven) = self.view.proven() {
            let (mail, seen) =
                (&mut self.mail, (proven.epoch(), self.view.final_tip(proven).number));
            if std::mem::replace(&mut mail.seen, seen) != seen || mail.wake_ms <= self.now.ms() {
                mail.office.now_ms = self.now.ms();
                (asks, mail.wake_ms) = mail.office.advance(proven, seen.1);
            }
            self.wake_ms = self.wake_ms.min(mail.wake_ms);
        }
        self.write_mail();
        for (topic, ask) in asks {
            match ask {
                Ask::Read(_) => {
                    self.mail.held.push_back((self.mail.written, Action::Ask(topic, ask)))
                }
                _ => self.actions.push_back(crate::Action::Mail(Action::Ask(topic, ask))),
            }
        }
        while let Some((_, action)) =
            self.mail.held.pop_front_if(|it| self.log.durable(it.0).is_some())
        {
            self.actions.push_back(crate::Action::Mail(action));
        }
    }
}
