//! Rules that an order has replaced, for the blocks that were signed before it.
//!
//! A header names its rules, and the relay chain cannot see what a producer has queued. So an order
//! that names no block leaves the change to the producer: each block that still names outgoing rules
//! puts the start of the new ones off by one. A block that names later rules ends the earlier ones.
//!
//! Room for them is limited, so an order that needs it waits until no queue can still name them.
//! Only a block shows that.

use crate::{Chain, Registered, Rejection, starts::Start};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{ChainUpdate, Digest, FROM_NEXT, Header, Limits, queue};
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

/// So many orders can overtake one queued block. An owner cannot use up the registrar's room.
fn most_outgoing(is_registrars: bool) -> usize {
    if is_registrars { 32 } else { 16 }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Outgoing {
    pub rules: Arc<Registered>,
    /// The blocks that a gateway can have signed under them by the time of the order.
    pub first_number: u64,
    pub last_number: u64,
    /// The same for those that one order has displaced.
    pub stamp: u64,
}

impl Outgoing {
    fn numbers(&self) -> RangeInclusive<u64> {
        self.first_number..=self.last_number
    }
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
        self.spare(start, from_number == FROM_NEXT);
        // No pending block names those that it replaces: they start after `included`.
        self.upgrades.retain(|(from, _)| from.number < start);
        self.start(Start::new(start, from_number == FROM_NEXT), rules);
        self.upload = None;
        self.forget_the_past();
        self.drop_unfit_outgoing();
    }

    /// Call before an order changes the rules from `start` on. Unless it has named that block, a
    /// queued block may go on naming what it must name now.
    pub(crate) fn spare(&mut self, start: u64, is_default: bool) {
        if !is_default {
            return self.end_outgoing(start, |_| true);
        }
        let orders = self.sequence.saturating_add(self.registrar_sequence);
        let spans = Vec::from_iter(self.spans(start..=self.queue_end(), orders));
        self.outgoing.extend(spans);
    }

    /// The schedule of these blocks, as outgoing rules.
    pub(crate) fn spans(
        &self,
        numbers: RangeInclusive<u64>,
        stamp: u64,
    ) -> impl Iterator<Item = Outgoing> {
        let (first, last) = numbers.into_inner();
        let ends = self.upgrades.iter().map(move |(from, _)| last.min(from.number - 1));
        self.schedule().zip(ends.chain([last])).map(move |((from, rules), last_number)| Outgoing {
            rules: rules.clone(),
            first_number: from.max(first),
            last_number,
            stamp,
        })
    }

    /// The last block that a gateway can have signed.
    fn queue_end(&self) -> u64 {
        self.finalized.number + queue(self.shortest_interval_ms)
    }

    /// Puts off an order that would displace rules which a queued block may name.
    pub(crate) fn vet_displacing(&self, order: &ChainUpdate) -> Result<(), Rejection> {
        let (module, from_number) = match order {
            ChainUpdate::Upgrade { rules, from_number, .. } => {
                ((rules.module_hash(), rules.module.len() as u64), *from_number)
            }
            ChainUpdate::UpgradeToStored { module, from_number, .. } => {
                ((*module, self.stored_bytes(*module)?), *from_number)
            }
            // An upload counts in full, even if it is of a module that the chain keeps.
            ChainUpdate::Upload { part, .. } => {
                ((Digest::ZERO, part.module_bytes.into()), u64::MAX)
            }
            ChainUpdate::SetAllowance { allowance, from_number: None, .. }
                if allowance.limits != self.limits
                    && self.limits.capped(allowance.limits) == self.limits =>
            {
                ((Digest::ZERO, 0), FROM_NEXT)
            }
            ChainUpdate::SetAllowance { allowance, from_number: None, .. }
            | ChainUpdate::LowerAllowance { allowance, from_number: None, .. }
                if !self.limited(allowance.limits, None).is_empty() =>
            {
                ((Digest::ZERO, 0), FROM_NEXT)
            }
            _ => return Ok(()),
        };
        let spares = from_number == FROM_NEXT;
        let end = if spares { self.queue_end() + 1 } else { from_number };
        let size = |rules: &Registered| (rules.module_hash, rules.rules.module.len() as u64);
        let replaces_none = matches!(order, ChainUpdate::Upload { .. });
        let kept = self
            .schedule()
            .filter(|(from, _)| *from < end || replaces_none)
            .map(|(_, rules)| size(rules));
        let kept = Vec::from_iter(kept);
        let mut sets = if spares { kept.len() } else { 0 };
        let mut modules = BTreeMap::from_iter(kept.into_iter().chain([module]));
        if module.1 > 0 {
            self.vet_quota(modules.values().sum())?;
        }
        let is_spared = |it: &&Outgoing| it.first_number.max(self.included.number + 1) < end;
        for it in self.outgoing.iter().rev().filter(is_spared) {
            sets += 1;
            modules.extend([size(&it.rules)]);
            let fits = sets <= most_outgoing(order.is_registrars())
                && (module.1 == 0 || self.vet_quota(modules.values().sum()).is_ok());
            if !fits {
                return Err(Rejection::Awaits(
                    "a block under the newest rules, since queued blocks may name earlier ones whose \
                     room it needs; to drop those instead, upgrade to the present rules with `--from`",
                ));
            }
        }
        Ok(())
    }

    /// No block from `start` on may name the outgoing rules that `are_barred`.
    pub(crate) fn end_outgoing(&mut self, start: u64, are_barred: impl Fn(Limits) -> bool) {
        for it in self.outgoing.iter_mut().filter(|it| are_barred(it.rules.rules.limits)) {
            it.last_number = it.last_number.min(start - 1);
        }
    }

    /// Drops those that spare nothing.
    ///
    /// Rules that are back in force keep their place before later ones, which their blocks must not end.
    pub(crate) fn drop_unfit_outgoing(&mut self) {
        self.outgoing.retain(|it| it.last_number > self.included.number);
        for it in std::mem::take(&mut self.outgoing).into_iter().rev() {
            let matters = |number| {
                self.rules_at(number).hash != it.rules.hash
                    || self.outgoing.iter().any(|later| later.numbers().contains(&number))
            };
            if !it.rules.rules.module.is_empty() && it.numbers().any(matters) {
                self.outgoing.insert(0, it);
            }
        }
        let most = most_outgoing(true);
        while self.outgoing.len() > most {
            self.outgoing.remove(0);
        }
    }

    /// Makes the schedule true of a block that is being included.
    pub(crate) fn follow_rules(&mut self, header: &Header) {
        let (number, named) = (header.number, self.rules_of(header).clone());
        let passed = self.outgoing_at(number, header.rules).unwrap_or(usize::MAX);
        // Its signer knew the order that displaced the last rules which it passes over, and so every
        // earlier order. What those spared for later blocks ends too.
        let known = self.outgoing.iter().take(passed).rfind(|it| it.numbers().contains(&number));
        let ended =
            known.and_then(|known| self.outgoing.iter().rposition(|it| it.stamp == known.stamp));
        let stays = |(at, it): &(usize, Outgoing)| {
            it.last_number > number
                && (*at >= passed || it.first_number > number && Some(*at) > ended)
        };
        self.outgoing =
            self.outgoing.drain(..).enumerate().filter(stays).map(|(_, it)| it).collect();
        if named.hash == self.rules_at(number).hash {
            return;
        }
        let next = self.rules_at(number + 1).clone();
        let [own, after] =
            [number, number + 1].map(|at| self.start_at(at).unwrap_or(Start::new(at, true)));
        self.upgrades.retain(|(from, _)| !(number..=number + 1).contains(&from.number));
        for (from, rules) in [(own, named), (after, next)] {
            if self.rules_at(from.number).hash != rules.hash {
                self.start(from, rules);
            }
        }
        self.forget_the_past();
    }

    fn outgoing_at(&self, number: u64, hash: Digest) -> Option<usize> {
        self.outgoing.iter().position(|it| it.rules.hash == hash && it.numbers().contains(&number))
    }

    /// Of the modules that only outgoing rules have.
    pub(crate) fn outgoing_bytes(&self) -> u64 {
        let others = self.outgoing.iter().filter(|it| self.kept(it.rules.module_hash).is_none());
        let sizes = others.map(|it| (it.rules.module_hash, it.rules.rules.module.len() as u64));
        BTreeMap::from_iter(sizes).values().sum()
    }
}
