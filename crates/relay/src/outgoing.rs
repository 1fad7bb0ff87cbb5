//! Rules that an order has replaced, for the blocks that were signed before it.
//!
//! A header names its rules, and the relay chain cannot see what a producer has queued. So an order
//! that names no block leaves the change to the producer: each block that still names outgoing rules
//! puts the start of the new ones off by one. A block that names later rules ends the earlier ones.

use crate::{Chain, Registered};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{Digest, FROM_NEXT, Header, QUEUE};
use std::{collections::BTreeMap, sync::Arc};

/// So many orders can overtake one queued block.
const MOST_OUTGOING: usize = 4;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Outgoing {
    pub rules: Arc<Registered>,
    /// No block after this one can have been in a gateway's queue at the time of the order.
    pub last_number: u64,
}

impl Chain {
    /// The rules of block `number` if it names `hash`. If they have another hash, it may not.
    pub fn rules_named(&self, number: u64, hash: Digest) -> &Arc<Registered> {
        self.outgoing_at(number, hash).map_or(self.rules_at(number), |at| &self.outgoing[at].rules)
    }

    pub fn rules_of(&self, header: &Header) -> &Arc<Registered> {
        self.rules_named(header.number, header.rules)
    }

    /// The first block under the rules of an upgrade that asks for `from_number`.
    pub(crate) fn upgrade_start(&self, from_number: u64) -> u64 {
        if from_number == FROM_NEXT { self.included.number + 1 } else { from_number }
    }

    /// Puts `rules` in place of all that start at `from_number` or later.
    pub(crate) fn upgrade(&mut self, rules: Arc<Registered>, from_number: u64) {
        let start = self.upgrade_start(from_number);
        if from_number == FROM_NEXT {
            let later = self.schedule().filter(|(from, _)| *from > start).map(|(_, rules)| rules);
            let replaced = Vec::from_iter([self.rules_at(start)].into_iter().chain(later).cloned());
            replaced.into_iter().for_each(|rules| self.spare(rules));
        } else {
            self.outgoing.clear();
        }
        // No pending block names those that it replaces: they start after `included`.
        self.upgrades.retain(|(from, _)| *from < start);
        self.upgrades.push((start, rules));
        self.upload = None;
        self.forget_the_past();
        self.drop_unfit_outgoing();
    }

    pub(crate) fn spare(&mut self, rules: Arc<Registered>) {
        self.outgoing.push(Outgoing { rules, last_number: self.finalized.number + QUEUE });
    }

    /// Outgoing rules never exceed the allowance, and give way to whatever else needs the quota.
    pub(crate) fn drop_unfit_outgoing(&mut self) {
        self.outgoing.retain(|it| {
            let rules = &it.rules.rules;
            !rules.module.is_empty() && rules.limits.capped(self.limits) == rules.limits
        });
        while self.outgoing.len() > MOST_OUTGOING || self.outgoing_exceeds_quota() {
            self.outgoing.remove(0);
        }
    }

    /// Makes the schedule true of a block that is being included.
    pub(crate) fn follow_rules(&mut self, header: &Header) {
        let number = header.number;
        if number < self.newest_start() {
            return;
        }
        let Some(at) = self.outgoing_at(number, header.rules) else { return self.outgoing.clear() };
        let (named, newest) = (self.outgoing[at].rules.clone(), self.rules_at(number).clone());
        self.outgoing.drain(..at);
        self.outgoing.retain(|it| it.last_number > number);
        self.upgrades.retain(|(from, _)| *from < number);
        for (from, rules) in [(number, named), (number + 1, newest)] {
            if self.rules_at(from).hash != rules.hash {
                self.upgrades.push((from, rules));
            }
        }
        self.forget_the_past();
    }

    fn outgoing_at(&self, number: u64, hash: Digest) -> Option<usize> {
        self.outgoing.iter().position(|it| {
            it.rules.hash == hash && (self.newest_start()..=it.last_number).contains(&number)
        })
    }

    fn outgoing_exceeds_quota(&self) -> bool {
        let others = self.outgoing.iter().filter(|it| self.kept(it.rules.module_hash).is_none());
        let sizes = others.map(|it| (it.rules.module_hash, it.rules.rules.module.len() as u64));
        let bytes: u64 = BTreeMap::from_iter(sizes).values().sum();
        bytes > 0 && self.vet_quota(self.module_bytes() + bytes).is_err()
    }

    fn newest_start(&self) -> u64 {
        self.upgrades.last().map_or(self.finalized.number + 1, |(from, _)| *from)
    }
}
