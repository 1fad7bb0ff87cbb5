//! One budget of memory for all checks: their bundles, and their runs.
//!
//! A run reserves the most that it could use before it starts, and keeps that while it is paused.
//! Slow runs could so hold the budget for minutes. A check that finds no room therefore evicts
//! another chain's run that has already had its time, and that check must begin again.

use super::{LEAD_MS, Owner, Scheduler, Share, Slot};
use lattice_executor::RUN_OVERHEAD_BYTES;
use lattice_protocol::Limits;
use std::collections::BTreeMap;

/// More than backing, approvals and disputes together admit for chains that are not slow.
const BUNDLES_BYTES: u64 = 192 << 20;
/// Coding a bundle takes its chunks, which are three times its size, and one more copy.
const CODING_COPIES: u64 = 4;

/// The most memory that one check takes.
#[derive(Clone, Copy, Debug)]
pub struct Footprint {
    /// From when it is queued.
    pub bundle: u64,
    /// In addition, from its first slice.
    pub run: u64,
}

impl Footprint {
    pub fn new(limits: &Limits, bundle_bytes: u32) -> Self {
        let bundle = u64::from(bundle_bytes);
        let beside_the_module = RUN_OVERHEAD_BYTES + CODING_COPIES * bundle;
        Self { bundle, run: limits.memory_bytes.saturating_add(beside_the_module) }
    }
}

/// The memory for all checks, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Budget(pub u64);

impl Budget {
    /// The longest run is never evicted, so beside it there must be room for another of the
    /// largest size. The other workers get room for a run with the default limits.
    pub fn new(caps: &Limits, workers: usize) -> Self {
        let run = |limits: &Limits| Footprint::new(limits, limits.bundle_bytes).run;
        let ordinary = run(&Limits::default()) * (workers as u64).saturating_sub(1);
        Self(run(caps).saturating_mul(2).saturating_add(ordinary + BUNDLES_BYTES))
    }
}

impl Scheduler {
    pub fn budget(&self) -> Budget {
        self.budget
    }

    pub fn reserved_bytes(&self) -> u64 {
        let held = |slot: &Slot| {
            slot.task.footprint.bundle + if slot.started { slot.task.footprint.run } else { 0 }
        };
        self.slots.values().map(held).sum()
    }

    /// Whether a further bundle would evict nothing.
    pub fn has_room_for(&self, bundle_bytes: u32) -> bool {
        self.bundles_bytes() + u64::from(bundle_bytes) <= BUNDLES_BYTES
    }

    fn bundles_bytes(&self) -> u64 {
        self.slots.values().map(|slot| slot.task.footprint.bundle).sum()
    }

    /// While there are too many bundles, drops the least urgent of the chain that holds most.
    /// Slow chains lose theirs first.
    pub(super) fn shed_bundles(&mut self) {
        while !self.has_room_for(0) {
            let mut held = BTreeMap::<_, u64>::new();
            for Slot { task, .. } in self.slots.values() {
                *held.entry(&task.chain).or_default() += task.footprint.bundle;
            }
            let paused = self.slots.iter().filter(|(_, slot)| slot.check.is_some());
            let victim = paused.max_by_key(|(_, Slot { task, started, .. })| {
                (self.is_slow(task.share, &task.chain), !started, held[&task.chain], task.rank)
            });
            let Some((&victim, _)) = victim else { return };
            self.evict(victim);
        }
    }

    /// Reserves the memory for a check's run, if it has none yet. False if it has to wait.
    pub(super) fn reserve(&mut self, owner: Owner) -> bool {
        while !self.slots[&owner].started {
            let runs = self.slots.iter().filter(|(other, slot)| slot.started || **other == owner);
            let runs_bytes: u64 = runs.map(|(_, slot)| slot.task.footprint.run).sum();
            if runs_bytes + BUNDLES_BYTES <= self.budget.0 {
                self.slots.entry(owner).and_modify(|slot| slot.started = true);
            } else if let Some(victim) = self.victim_for(&self.slots[&owner]) {
                self.evict(victim);
            } else {
                return false;
            }
        }
        true
    }

    /// A quick chain may evict any slow one.
    /// Two rules make sure that slow checks still end. The run that has come furthest is spared.
    /// And a chain that lost a run evicts only runs of twice that length, so that chains which
    /// evict each other get further each time. That does not hold for backing, where an evicted
    /// block is declined and the next one begins from nothing. But a backer limits the time of a
    /// run, so a slow chain can wait for it to end.
    fn victim_for(&self, waiting: &Slot) -> Option<Owner> {
        let runs = || self.slots.iter().filter(|(_, slot)| slot.started);
        let (furthest, _) = runs().max_by_key(|(_, slot)| slot.ran_ms)?;
        let account = self.accounts.get(&waiting.payer());
        let has_had_its_time = |slot: &Slot| {
            if account.is_slow() {
                let may_wait =
                    slot.task.share == Share::Backing && waiting.task.share != Share::Dispute;
                !may_wait && slot.ran_ms > LEAD_MS.max(2 * account.lost_ms)
            } else {
                self.accounts.get(&slot.payer()).is_slow()
            }
        };
        let victims = runs().filter(|(owner, slot)| {
            *owner != furthest
                && slot.check.is_some()
                && has_had_its_time(slot)
                && slot.task.chain != waiting.task.chain
        });
        victims.max_by_key(|(_, slot)| slot.task.footprint.run).map(|(&owner, _)| owner)
    }

    fn evict(&mut self, owner: Owner) {
        if let Some(slot) = self.slots.remove(&owner) {
            self.accounts.evicted(slot.payer(), slot.ran_ms);
            self.evicted.push(owner);
        }
    }
}
