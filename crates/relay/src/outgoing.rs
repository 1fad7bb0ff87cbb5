//! Rules that an order has replaced, for the blocks that were signed before it.
//!
//! A header names its rules, and the relay chain cannot see what a producer has queued. So an order
//! that names no block leaves the change to the producer: each block that still names outgoing rules
//! puts the start of the new ones off by one. A block that names later rules ends the earlier ones.
//!
//! Room for them is limited, so an order that needs it waits until no queue can still name them.
//! Only a block shows that. Version 2 also takes a quiet minute for it, and spares nothing from a cut.

use crate::{Chain, Registered, Rejection, starts::Start};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{ChainUpdate, Digest, FROM_NEXT, Header, Limits, ValidatorSet, queue};
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

/// In version 2, a chain that includes no block for this much longer than an interval has none queued.
const QUIET_MS: u64 = 60_000;

/// Stamps from here on are version 3's, and count in the state's root. Version 2 leaves its own out.
pub(crate) const FIRM_STAMP: u64 = 1 << 62;

/// Whether only an order that names a block can take a queued block's rules away.
pub(crate) fn keeps_queues(validator_set: &ValidatorSet) -> bool {
    validator_set.has_version(3)
}

/// So many orders can overtake one queued block. An owner cannot use up the registrar's room.
fn most_outgoing(validator_set: &ValidatorSet, is_registrars: bool) -> usize {
    match (keeps_queues(validator_set), is_registrars) {
        (false, _) => 4,
        (true, false) => 16,
        (true, true) => 32,
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Outgoing {
    pub rules: Arc<Registered>,
    /// The blocks that a gateway can have signed under them by the time of the order.
    pub first_number: u64,
    pub last_number: u64,
    /// The same for those that one order has displaced. In version 2 it is the steady time of that
    /// order, or of the last inclusion since.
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
    pub(crate) fn upgrade(
        &mut self,
        validator_set: &ValidatorSet,
        rules: Arc<Registered>,
        from_number: u64,
        steady_ms: u64,
    ) {
        let start = self.upgrade_start(from_number);
        self.spare(validator_set, start, from_number == FROM_NEXT, steady_ms);
        // No pending block names those that it replaces: they start after `included`.
        self.upgrades.retain(|(from, _)| from.number < start);
        self.start(Start::new(validator_set, start, from_number == FROM_NEXT), rules);
        self.upload = None;
        self.forget_the_past();
        self.drop_unfit_outgoing(validator_set);
    }

    /// Call before an order changes the rules from `start` on. Unless it has named that block, a
    /// queued block may go on naming what it must name now.
    pub(crate) fn spare(
        &mut self,
        validator_set: &ValidatorSet,
        start: u64,
        is_default: bool,
        steady_ms: u64,
    ) {
        if !is_default {
            return self.end_outgoing(start, |_| true);
        }
        let orders = self.sequence.saturating_add(self.registrar_sequence);
        let stamp = if keeps_queues(validator_set) { FIRM_STAMP | orders } else { steady_ms };
        let spans = Vec::from_iter(self.spans(start..=self.queue_end(), stamp));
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
    pub(crate) fn vet_displacing(
        &self,
        validator_set: &ValidatorSet,
        order: &ChainUpdate,
        steady_ms: u64,
    ) -> Result<(), Rejection> {
        let keeps = keeps_queues(validator_set);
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
                if keeps && !self.limited(allowance.limits, None).is_empty() =>
            {
                ((Digest::ZERO, 0), FROM_NEXT)
            }
            _ => return Ok(()),
        };
        let spares = from_number == FROM_NEXT;
        let end = if spares { self.queue_end() + 1 } else { from_number };
        let size = |rules: &Registered| (rules.module_hash, rules.rules.module.len() as u64);
        let replaces_none = keeps && matches!(order, ChainUpdate::Upload { .. });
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
            let quiet_ms = it.stamp.saturating_add(QUIET_MS + u64::from(self.interval_ms));
            let fits = sets <= most_outgoing(validator_set, order.is_registrars())
                && (module.1 == 0 || self.vet_quota(modules.values().sum()).is_ok());
            if !fits && keeps {
                return Err(Rejection::Awaits(
                    "a block under the newest rules, since queued blocks may name earlier ones whose \
                     room it needs; to drop those instead, upgrade to the present rules with `--from`",
                ));
            } else if !fits && quiet_ms > steady_ms {
                return Err(Rejection::QueueInTheWay { wait_ms: quiet_ms - steady_ms });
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

    /// Drops those that spare nothing. In version 2 the rest give way to whatever else needs the quota.
    ///
    /// Rules that are back in force keep their place before later ones, which their blocks must not end.
    pub(crate) fn drop_unfit_outgoing(&mut self, validator_set: &ValidatorSet) {
        let keeps = keeps_queues(validator_set);
        self.outgoing.retain(|it| !keeps || it.last_number > self.included.number);
        for it in std::mem::take(&mut self.outgoing).into_iter().rev() {
            let matters = |number| {
                self.rules_at(number).hash != it.rules.hash
                    || self.outgoing.iter().any(|later| later.numbers().contains(&number))
            };
            if !it.rules.rules.module.is_empty() && it.numbers().any(matters) {
                self.outgoing.insert(0, it);
            }
        }
        let most = most_outgoing(validator_set, true);
        while self.outgoing.len() > most || !keeps && self.outgoing_exceeds_quota() {
            self.outgoing.remove(0);
        }
    }

    /// Makes the schedule true of a block that is being included.
    pub(crate) fn follow_rules(
        &mut self,
        validator_set: &ValidatorSet,
        header: &Header,
        steady_ms: u64,
    ) {
        let (number, named) = (header.number, self.rules_of(header).clone());
        let passed = self.outgoing_at(number, header.rules).unwrap_or(usize::MAX);
        // Its signer knew the order that displaced the last rules which it passes over, and so every
        // earlier order. What those spared for later blocks ends too.
        let keeps = keeps_queues(validator_set);
        let known =
            self.outgoing.iter().take(passed).rfind(|it| keeps && it.numbers().contains(&number));
        let ended =
            known.and_then(|known| self.outgoing.iter().rposition(|it| it.stamp == known.stamp));
        let stays = |(at, it): &(usize, Outgoing)| {
            it.last_number > number
                && (*at >= passed || it.first_number > number && Some(*at) > ended)
        };
        self.outgoing = self
            .outgoing
            .drain(..)
            .enumerate()
            .filter(stays)
            .map(|(_, it)| if keeps { it } else { Outgoing { stamp: steady_ms, ..it } })
            .collect();
        if named.hash == self.rules_at(number).hash {
            return;
        }
        let next = self.rules_at(number + 1).clone();
        let [own, after] = [number, number + 1]
            .map(|at| self.start_at(at).unwrap_or(Start::new(validator_set, at, true)));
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

    fn outgoing_exceeds_quota(&self) -> bool {
        let bytes = self.outgoing_bytes();
        bytes > 0 && self.vet_quota(self.module_bytes() + bytes).is_err()
    }
}

/// Bug 1722.
#[cfg(test)]
mod tests {
    use crate::{
        Chain,
        shared::Commit,
        testing::{Net, chain},
    };

    #[test]
    fn a_stamp_counts_in_the_root_under_version_3() {
        let net = Net::of_version(3, 4, 1);
        let mut chain = Chain::clone(net.state.chain(&chain(0)).unwrap());
        chain.spare(&net.validator_set, 1, true, 1000);
        let (digest, stamp) = (chain.digest(), chain.outgoing[0].stamp);
        for forged in [stamp + 1, 7] {
            chain.outgoing[0].stamp = forged;
            assert_ne!(chain.digest(), digest, "a liar can change it");
        }
    }
}
