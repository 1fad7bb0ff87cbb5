//! Entries between validators: ours going out, and others' coming in while our turn to lead is near.
//!
//! Only a coming leader has any use for entries, so all others refuse them unread. A sender pays for
//! each entry, and pays more for those that turn out to be of no use.

use super::{Done, Importer, offers::Offers, tree::Check};
use crate::{
    budget::Budgets,
    wire::{ConsensusMessage, Offer},
};
use lattice_net::{Runtime, To};
use lattice_protocol::{Digest, Entry, ValidatorIndex};
use lattice_relay::{Load, Name, Standing, State, Trial};
use std::sync::Arc;

/// Senders split what is longer. The largest entry is a chain update with a part of a module.
pub const MAX_MESSAGE_BYTES: usize = 256 << 10;
/// A sender may be this many turns ahead of us, or expect other leaders to be passed over.
const SPARE_TURNS: usize = 4;
/// What all senders together may cost in a second, and the least that one may.
const BYTES_PER_SECOND: u64 = 32 << 20;
const LEAST_BYTES_PER_SECOND: u64 = 512 << 10;
/// What a message and an entry cost beyond their bytes. Useless entries cost several times this.
const MESSAGE_BYTES: u64 = 2 << 10;
const ENTRY_BYTES: u64 = 512;
/// Names that arrive together are looked at together.
const GATHER_MS: u64 = 5;

/// A coming leader's side of the exchange.
pub struct Intake {
    budgets: Budgets,
    offers: Offers,
    /// When the next trial of the pool is due, and since when one has been running.
    trial_ms: Option<u64>,
    trying: Option<u64>,
    /// A trial is followed by a rest as long, so that names cannot keep a worker busy.
    rested_ms: u64,
}

impl Intake {
    pub fn new(size: usize) -> Self {
        let rate = (BYTES_PER_SECOND / size as u64).max(LEAST_BYTES_PER_SECOND);
        let budgets = Budgets::new(size, rate);
        Self { budgets, offers: Offers::default(), trial_ms: None, trying: None, rested_ms: 0 }
    }
}

impl<E: Runtime> Importer<E> {
    /// The newest state that the next block is likely to build on.
    fn head_state(&self) -> Arc<State> {
        match self.tree.get(&self.head).map(|node| &node.check) {
            Some(Check::Valid(outcome)) => outcome.state.clone(),
            _ => self.tree.tip.state.clone(),
        }
    }

    fn leads_soon(&self) -> bool {
        let turns = self.shared.policy.entry_leaders + SPARE_TURNS;
        let turns = self.shared.schedule.lock().open_turns(turns);
        turns.iter().any(|&(_, leader)| leader == self.shared.me)
    }

    /// Whether a message of entries or names is worth decoding.
    pub(super) fn takes_entries(&mut self, from: ValidatorIndex, bytes: usize) -> bool {
        let (cost, now_ms) = (MESSAGE_BYTES + bytes as u64, self.now_ms());
        let takes = bytes <= MAX_MESSAGE_BYTES
            && self.leads_soon()
            && self.intake.budgets.allow(from, cost, now_ms);
        self.shared.counters.unread_entries.inc_by(u64::from(!takes));
        takes
    }

    pub(super) fn on_entries(&mut self, from: ValidatorIndex, entries: Vec<Entry>) {
        let now_ms = self.now_ms();
        for entry in entries {
            if self.intake.budgets.wait_ms(from, now_ms) > 0 {
                self.shared.counters.unread_entries.inc();
                return;
            }
            let weight = match self.add_to_pool(from, entry) {
                Some(Standing::Ready) => 1,
                Some(Standing::Early) => 4,
                Some(Standing::Spent(_)) | None => 16,
            };
            self.intake.budgets.charge(from, weight * ENTRY_BYTES);
        }
    }

    pub(super) fn add_to_pool(&mut self, from: ValidatorIndex, entry: Entry) -> Option<Standing> {
        let before = self.pool.dropped();
        let standing = self.pool.receive(&self.tree.tip.state, from, entry);
        self.shared.counters.dropped.inc_by(self.pool.dropped() - before);
        standing
    }

    pub(super) fn on_offers(&mut self, from: ValidatorIndex, height: u64, offers: Vec<Offer>) {
        self.intake.budgets.charge(from, offers.len() as u64 * ENTRY_BYTES / 4);
        self.intake.offers.add(from, height, offers);
        let due_ms = self.now_ms() + GATHER_MS;
        self.intake.trial_ms = Some(self.intake.trial_ms.map_or(due_ms, |ms| ms.min(due_ms)));
    }

    pub(super) fn on_want_entries(&mut self, leader: ValidatorIndex, names: &[Name]) {
        let entries =
            self.outbox.answer(&self.shared.validator_set, &self.head_state(), leader, names);
        self.shared.counters.fetched_entries.inc_by(entries.len() as u64);
        self.send_entries(leader, entries);
    }

    pub(super) fn set_head(&mut self, block: Digest) {
        self.head = block;
        self.outbox.look_again(self.now_ms());
        self.intake.offers.forget_before(self.head_state().height());
    }

    pub(super) fn on_new_view(&mut self) {
        self.outbox.note_new_turns(self.now_ms());
        if !self.leads_soon() {
            self.pool.keep_only(self.shared.me);
            self.intake.offers = Offers::default();
        }
    }

    /// Sends and fetches the entries that are due.
    pub(super) fn move_entries(&mut self) {
        let now_ms = self.now_ms();
        match self.outbox.due_ms() {
            Some(due_ms) if due_ms <= now_ms => self.flush_outbox(),
            due_ms => self.wake_at(due_ms.unwrap_or(u64::MAX)),
        }
        let trial_ms = self.intake.trial_ms.filter(|_| self.intake.trying.is_none());
        match trial_ms.map(|due_ms| due_ms.max(self.intake.rested_ms)) {
            Some(due_ms) if due_ms <= now_ms => self.start_trial(),
            due_ms => self.wake_at(due_ms.unwrap_or(u64::MAX)),
        }
    }

    fn flush_outbox(&mut self) {
        let (head, shared) = (self.head_state(), self.shared.clone());
        let turns = shared.schedule.lock().open_turns(shared.policy.entry_leaders);
        for parcel in self.outbox.flush(&shared.validator_set, &head, &turns) {
            self.send_entries(parcel.leader, parcel.entries);
            if parcel.leader == shared.me {
                let names: Vec<_> = parcel.offers.iter().map(|offer| offer.name).collect();
                let entries = self.outbox.answer(&shared.validator_set, &head, shared.me, &names);
                self.send_entries(shared.me, entries);
            } else if !parcel.offers.is_empty() {
                let message =
                    ConsensusMessage::Offers { height: head.height(), offers: parcel.offers };
                shared.send_consensus(To::One(parcel.leader), &message);
            }
        }
    }

    fn send_entries(&mut self, leader: ValidatorIndex, entries: Vec<Entry>) {
        if leader == self.shared.me {
            for entry in entries {
                self.add_to_pool(leader, entry);
                self.wake_at(0);
            }
            return;
        }
        let (mut entries, mut batch, mut bytes) = (entries.into_iter().peekable(), Vec::new(), 0);
        while let Some(entry) = entries.next() {
            bytes += lattice_relay::entry_bytes(&entry);
            batch.push(entry);
            if bytes > MAX_MESSAGE_BYTES / 2 || entries.peek().is_none() {
                let message = ConsensusMessage::Entries(std::mem::take(&mut batch));
                self.shared.send_consensus(To::One(leader), &message);
                bytes = 0;
            }
        }
    }

    /// The leader before us will take a block's worth of what we fetch, so we prepare for two.
    fn fetch_limit(&self) -> Load {
        self.size_limit.load() + self.size_limit.load()
    }

    fn start_trial(&mut self) {
        self.intake.trial_ms = None;
        if !self.intake.offers.is_empty() {
            self.intake.trying = Some(self.now_ms());
            let (pool, head, limit) = (self.pool.clone(), self.head_state(), self.fetch_limit());
            let time_ms = self.wall_ms();
            self.work(move || Done::Tried(Box::new(pool.try_out(&head, time_ms, limit))));
        }
    }

    pub(super) fn on_tried(&mut self, trial: &Trial) {
        let (now_ms, pull_ms) = (self.now_ms(), self.shared.policy.pull_ms);
        let (limit, state) = (self.fetch_limit(), &self.tree.tip.state);
        let lacks = |from, name| self.pool.lacks(state, from, name);
        let wants =
            self.intake.offers.choose((trial, limit), lacks, (now_ms, now_ms + 2 * pull_ms));
        for (sender, names) in wants {
            self.shared.send_consensus(To::One(sender), &ConsensusMessage::WantEntries(names));
        }
        self.intake.rested_ms = 2 * now_ms - self.intake.trying.take().unwrap_or(now_ms);
        self.intake.trial_ms.get_or_insert(now_ms + pull_ms);
    }
}
