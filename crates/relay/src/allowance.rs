//! What each chain may use. The registrar decides within the genesis's caps, and an owner can only
//! ask for less.

use crate::{Chain, Rejection, State};
use lattice_protocol::{Allowance, ChainName, Limits, MAX_CPU_MS, ValidatorSet};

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
    /// `after` is the chain as the order would leave it, unless it is new.
    pub(crate) fn vet_allowance(
        &self,
        validator_set: &ValidatorSet,
        (name, after): (&ChainName, Option<&Chain>),
        new: &Allowance,
    ) -> Result<(), Rejection> {
        let params = validator_set.params();
        vet_limits(new.limits, params.caps_in_force(), CAPS)?;
        Rejection::at_least("the least interval", new.interval_ms, 1)?;
        Rejection::at_least("the least burst", new.burst, 1)?;
        Rejection::at_most("the largest burst", new.burst, MAX_BURST)?;
        Rejection::at_least("the least time for a block", new.reservation.cpu_ms, 1)?;
        Rejection::at_most("the most time for a block", new.reservation.cpu_ms, MAX_CPU_MS)?;
        self.vet_reservation(validator_set, (name, after), new)?;
        self.vet_module_room(validator_set, name, new.module_quota.into())
    }

    /// Quotas never add up to more than the network stores, so a chain's room is its own whatever
    /// the others do.
    pub(crate) fn vet_module_room(
        &self,
        validator_set: &ValidatorSet,
        name: &ChainName,
        bytes: u64,
    ) -> Result<(), Rejection> {
        // A chain whose quota was cut still holds the modules that it had.
        let promised = |chain: &Chain| chain.held_bytes().max(chain.module_quota.into());
        let others: u64 = self.chains().filter(|chain| chain.name != *name).map(promised).sum();
        let most = validator_set.params().total_module_bytes;
        Rejection::at_most("the network's room for all module quotas", others + bytes, most)
    }
}

impl Chain {
    pub fn allowance(&self) -> Allowance {
        let Self { limits, reservation, interval_ms, burst, module_quota, .. } = *self;
        Allowance { limits, reservation, interval_ms, burst, module_quota }
    }

    /// What its rate and its credit go by. A cut that waits for a named block does not count yet.
    pub fn reserved(&self) -> Allowance {
        self.covered(self.allowance())
    }

    pub(crate) fn covered(&self, allowance: Allowance) -> Allowance {
        allowance.covering(
            self.schedule.due(self.finalized.number.saturating_add(1)).map(|kept| kept.terms()),
        )
    }

    pub(crate) fn vet_lowering(&self, new: &Allowance) -> Result<(), Rejection> {
        vet_limits(new.limits, self.limits, ALLOWED)?;
        let (cpu_ms, old_cpu_ms) = (new.reservation.cpu_ms, self.reservation.cpu_ms);
        Rejection::at_most("the chain's time for a block", cpu_ms, old_cpu_ms)?;
        // Neither now, nor once the earlier terms have ended.
        for (new, old) in [(*new, self.allowance()), (self.covered(*new), self.reserved())] {
            Rejection::at_most("the chain's mean time", new.mean_cpu_ms(), old.mean_cpu_ms())?;
            let (bytes, old_bytes) = (new.mean_bundle_bytes(), old.mean_bundle_bytes());
            Rejection::at_most("the chain's mean bundle", bytes, old_bytes)?;
        }
        Rejection::at_least("the chain's interval", new.interval_ms, self.interval_ms)?;
        Rejection::at_most("the chain's burst", new.burst, self.burst)?;
        self.vet_quota(new.module_quota.into())
    }

    /// Its terms are changed apart from this.
    pub(crate) fn allow(&mut self, new: Allowance) {
        let is_quota_cut = new.module_quota < self.module_quota;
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
        if is_quota_cut && self.vet_quota(self.module_bytes()).is_err() {
            self.upload = None;
        }
    }

    pub fn is_suspended(&self) -> bool {
        self.suspended_after.is_some()
    }

    /// A suspension lets in the blocks that may have been saved before it, and no others.
    pub fn may_include(&self, number: u64) -> bool {
        self.suspended_after.is_none_or(|last| number <= last)
    }

    pub(crate) fn suspend(&mut self, suspended: bool) {
        // Honest backers take no block beyond the window, so none after it has been saved.
        let last = self.suspended_after.unwrap_or(self.finalized.number + self.window());
        self.suspended_after = suspended.then_some(last);
    }
}
