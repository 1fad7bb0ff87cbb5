//! What each chain may use. The registrar decides within the genesis's caps, and an owner can only
//! ask for less.

use crate::{Chain, Rejection, State, starts::Start};
use lattice_protocol::{Allowance, ChainName, Limits, MAX_CPU_MS, ValidatorSet};
use std::sync::Arc;

pub const MAX_BURST: u32 = 256;

pub(crate) const CAPS: [&str; 3] =
    ["the network's cap on fuel", "the network's cap on memory", "the network's cap on a bundle"];

pub(crate) const ALLOWED: [&str; 3] =
    ["the chain's limit on fuel", "the chain's limit on memory", "the chain's limit on a bundle"];

pub(crate) fn vet_limits(
    limits: Limits,
    most: Limits,
    [fuel, memory, bundle]: [&'static str; 3],
) -> Result<(), Rejection> {
    Rejection::at_most(fuel, limits.fuel, most.fuel)?;
    Rejection::at_most(memory, limits.memory_bytes, most.memory_bytes)?;
    Rejection::at_most(bundle, limits.bundle_bytes, most.bundle_bytes)?;
    Rejection::at_least("a bundle's least size", limits.bundle_bytes, 1)
}

impl State {
    /// Quotas never add up to more than the network stores, so a chain's room is its own whatever
    /// the others do.
    pub(crate) fn vet_allowance(
        &self,
        validator_set: &ValidatorSet,
        name: &ChainName,
        new: &Allowance,
    ) -> Result<(), Rejection> {
        let params = validator_set.params();
        vet_limits(new.limits, params.caps_in_force(), CAPS)?;
        Rejection::at_least("the least interval", new.interval_ms, 1)?;
        Rejection::at_least("the least burst", new.burst, 1)?;
        Rejection::at_most("the largest burst", new.burst, MAX_BURST)?;
        Rejection::at_least("the least time for a block", new.reservation.cpu_ms, 1)?;
        Rejection::at_most("the most time for a block", new.reservation.cpu_ms, MAX_CPU_MS)?;
        self.vet_reservation(validator_set, name, new)?;
        // A chain whose quota was cut still holds the modules that it had.
        let promised = |chain: &Chain| {
            (chain.module_bytes() + chain.outgoing_bytes()).max(chain.module_quota.into())
        };
        let others: u64 = self.chains().filter(|chain| chain.name != *name).map(promised).sum();
        let all = others + u64::from(new.module_quota);
        Rejection::at_most(
            "the network's room for all module quotas",
            all,
            params.total_module_bytes,
        )
    }
}

impl Chain {
    pub fn allowance(&self) -> Allowance {
        let Self { limits, reservation, interval_ms, burst, module_quota, .. } = *self;
        Allowance { limits, reservation, interval_ms, burst, module_quota }
    }

    pub(crate) fn vet_lowering(&self, new: &Allowance) -> Result<(), Rejection> {
        vet_limits(new.limits, self.limits, ALLOWED)?;
        let old = self.allowance();
        let (cpu_ms, old_cpu_ms) = (new.reservation.cpu_ms, old.reservation.cpu_ms);
        Rejection::at_most("the chain's time for a block", cpu_ms, old_cpu_ms)?;
        Rejection::at_most("the chain's mean time", new.mean_cpu_ms(), old.mean_cpu_ms())?;
        let (bytes, old_bytes) = (new.mean_bundle_bytes(), old.mean_bundle_bytes());
        Rejection::at_most("the chain's mean bundle", bytes, old_bytes)?;
        Rejection::at_least("the chain's interval", new.interval_ms, self.interval_ms)?;
        Rejection::at_most("the chain's burst", new.burst, self.burst)?;
        self.vet_quota(new.module_quota.into())
    }

    /// Honest backers take no block beyond the window, so none after this one has been saved.
    pub(crate) fn last_saved(&self) -> u64 {
        self.finalized.number + self.window()
    }

    /// The first block under new limits.
    pub(crate) fn limits_from(&self, asked: Option<u64>) -> u64 {
        asked.unwrap_or(self.last_saved() + 1)
    }

    /// The upgrades that put the rules of all blocks from the `asked` one on under new limits. A limit
    /// that the owner has kept below the allowance is not raised. An order that names no block does not
    /// bring forward an earlier cut of a limit that it leaves as it is.
    pub(crate) fn limited(
        &self,
        new: Limits,
        asked: Option<u64>,
    ) -> Vec<(u64, Arc<crate::Registered>)> {
        fn follow<T: Ord>(now: T, allowed: T, new: T, asked: Option<u64>) -> T {
            if now == allowed {
                new
            } else if new == allowed && asked.is_none() {
                now
            } else {
                now.min(new)
            }
        }
        let from = self.limits_from(asked);
        let later = self.schedule().filter(|(start, _)| *start > from);
        let affected = [(from, self.rules_at(from))].into_iter().chain(later);
        let changed = affected.filter_map(|(start, kept)| {
            let (now, old) = (kept.rules.limits, self.limits);
            let limits = Limits {
                fuel: follow(now.fuel, old.fuel, new.fuel, asked),
                memory_bytes: follow(now.memory_bytes, old.memory_bytes, new.memory_bytes, asked),
                bundle_bytes: follow(now.bundle_bytes, old.bundle_bytes, new.bundle_bytes, asked),
            };
            (limits != now).then(|| (start, Arc::new(kept.with_limits(limits))))
        });
        changed.collect()
    }

    /// `asked` is the first block under the new limits, if the order names one.
    pub(crate) fn allow(&mut self, new: Allowance, asked: Option<u64>) {
        let from = self.limits_from(asked);
        self.spare(from, asked.is_none());
        for (number, rules) in self.limited(new.limits, asked) {
            let own = Start::new(number, asked.is_none());
            self.start(self.start_at(number).unwrap_or(own), rules);
        }
        self.forget_the_past();
        Allowance {
            limits: self.limits,
            reservation: self.reservation,
            interval_ms: self.interval_ms,
            burst: self.burst,
            module_quota: self.module_quota,
        } = new;
        self.largest_bundle_bytes = self.largest_bundle_bytes.max(self.limits.bundle_bytes);
        self.shortest_interval_ms = self.shortest_interval_ms.min(self.interval_ms);
        self.largest_burst = self.largest_burst.max(self.burst);
        if self.vet_quota(self.module_bytes()).is_err() {
            self.upload = None;
        }
        self.drop_unfit_outgoing();
    }

    pub fn is_suspended(&self) -> bool {
        self.suspended_after.is_some()
    }

    /// A suspension lets in the blocks that may have been saved before it, and no others.
    pub fn may_include(&self, number: u64) -> bool {
        self.suspended_after.is_none_or(|last| number <= last)
    }

    pub(crate) fn suspend(&mut self, suspended: bool) {
        let last = self.suspended_after.unwrap_or(self.last_saved());
        self.suspended_after = suspended.then_some(last);
    }
}
