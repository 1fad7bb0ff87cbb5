//! Which runs are sure of their memory, so that every check ends.
//!
//! A run reserves the most that it could use, and keeps that while it is paused. If long runs could
//! hold all the memory, quick checks would wait for minutes. If quick checks could always evict
//! them, they would never end. So the memory is divided into pools, by how long a run takes.
//!
//! A run with a place in its pool is never evicted, and waits only for runs of about its own length.
//! One that turns out longer loses the place, and queues for a later pool. Meanwhile it may use
//! memory that nobody needs. If it is evicted from that, its block begins again only with a place.
//! The last pool has no limit, so a block loses at most one run for each pool before that.

use super::{LEAD_MS, Owner, Scheduler, Slot};
use std::{cmp::Reverse, collections::BTreeMap};

/// How long the runs of each pool may be. Only a slow or busy machine needs the last.
pub(super) const POOLS_MS: [u64; 4] = [LEAD_MS, 5 * LEAD_MS, 25 * LEAD_MS, u64::MAX];
pub(super) const QUICK: usize = 0;

/// The last place that a chain was given in a pool.
#[derive(Clone, Copy, Default)]
pub(super) struct Turn {
    /// By the time that the workers have worked.
    given_at: u64,
    pub ran_ms: u64,
}

/// Why a check cannot begin now.
pub(super) enum Wait {
    /// For a place in a slow pool. That can take long, so it holds up nobody.
    Place,
    /// For quick runs, some of which are its own chain's.
    OwnRuns,
    /// For other chains' quick runs.
    QuickRuns,
    /// For a worker to bring back a run that can then be evicted.
    Slice,
}

impl Slot {
    pub(super) fn has_slow_place(&self) -> bool {
        self.place.is_some_and(|pool| pool != QUICK)
    }
}

impl Scheduler {
    /// It goes by the chain's latest check, unless this block is known to take longer.
    fn pool(&self, Slot { task, least_pool, .. }: &Slot) -> usize {
        let cost_ms = self.account(task.share, &task.chain).cost_ms;
        pool_of(cost_ms).max(*least_pool)
    }

    fn runs_bytes(&self, counts: impl Fn(&Slot) -> bool) -> u64 {
        self.slots.values().filter(|slot| counts(slot)).map(|slot| slot.task.footprint.run).sum()
    }

    /// Takes their places from the runs that have outgrown them, and gives out the slow pools'.
    pub(super) fn assign_places(&mut self) {
        let mut queues = POOLS_MS.map(|_| Vec::new());
        let pools = Vec::from_iter(self.slots.values().map(|slot| self.pool(slot)));
        for ((&owner, slot), pool) in self.slots.iter_mut().zip(pools) {
            if slot.started {
                slot.least_pool = pool;
            }
            slot.place.take_if(|place| *place < pool);
            if slot.place.is_none() && !slot.cancelled {
                queues[pool].push(owner);
            }
        }
        for (pool, queue) in queues.into_iter().enumerate().skip(QUICK + 1) {
            self.fill(pool, queue);
        }
    }

    /// Chains take turns, and a turn comes the sooner the shorter the chain's last run here was, so
    /// they get equal time. A chain gets a further place only when every other has as many.
    /// Nobody passes the first in the queue, or small runs could keep a large one out for ever.
    fn fill(&mut self, pool: usize, mut queue: Vec<Owner>) {
        queue.sort_by_cached_key(|owner| {
            let Slot { task, started, .. } = &self.slots[owner];
            let Turn { given_at, ran_ms } = self.account(task.share, &task.chain).turns[pool];
            let waited_ms = self.worked_ms - given_at;
            (Reverse(waited_ms / ran_ms.max(POOLS_MS[pool - 1])), !started, task.rank)
        });
        let is_here = |slot: &Slot| slot.place == Some(pool);
        let mut held_bytes = self.runs_bytes(is_here);
        let mut places = BTreeMap::<_, usize>::new();
        let mut count = |Slot { task, .. }: &Slot| {
            let count = places.entry((task.share, task.chain.clone())).or_default();
            *count += 1;
            *count
        };
        self.slots.values().filter(|slot| is_here(slot)).for_each(|slot| _ = count(slot));
        let mut queue = Vec::from_iter(queue.into_iter().map(|it| (count(&self.slots[&it]), it)));
        queue.sort_by_key(|(count, _)| *count);
        for (_, owner) in queue {
            let Some(slot) = self.slots.get_mut(&owner) else { continue };
            held_bytes += slot.task.footprint.run;
            if held_bytes > self.budget.pools_bytes[pool] {
                return;
            }
            slot.place = Some(pool);
            let accounts = &mut self.shares[slot.task.share as usize].chains;
            accounts.entry(slot.task.chain.clone()).or_default().turns[pool] =
                Turn { given_at: self.worked_ms, ran_ms: 0 };
        }
    }

    /// Reserves the memory for a check's run.
    pub(super) fn reserve(&mut self, owner: Owner) -> Result<(), Wait> {
        let slot = &self.slots[&owner];
        let (pool, own_bytes) = (self.pool(slot), slot.task.footprint.run);
        let place = slot.place.or((pool == QUICK).then_some(QUICK));
        let is_quick = |slot: &Slot| slot.place == Some(QUICK);
        if place == Some(QUICK)
            && self.runs_bytes(is_quick) + own_bytes > self.budget.pools_bytes[QUICK]
        {
            let mut quick = self.slots.values().filter(|other| is_quick(other));
            let is_own = quick.any(|other| other.task.chain == slot.task.chain);
            return Err(if is_own { Wait::OwnRuns } else { Wait::QuickRuns });
        }
        if place.is_none() {
            let is_slow =
                |other: &Slot| other.has_slow_place() || other.started && !is_quick(other);
            let has_lost = self.lost.contains(&slot.task.block);
            if has_lost || self.runs_bytes(is_slow) + own_bytes > self.budget.slow_bytes() {
                return Err(Wait::Place);
            }
        }
        // The places fit the budget, so it is enough to evict runs that have none.
        while self.runs_bytes(|slot| slot.started) + own_bytes > self.budget.runs_bytes() {
            let unplaced = self.slots.iter().filter(|(_, it)| it.started && it.place.is_none());
            let paused = unplaced.filter(|(_, slot)| slot.check.is_some());
            let (&victim, _) = paused.min_by_key(|(_, slot)| slot.ran_ms).ok_or(Wait::Slice)?;
            self.evict(victim);
        }
        if let Some(slot) = self.slots.get_mut(&owner) {
            (slot.started, slot.place, slot.least_pool) = (true, place, pool);
        }
        Ok(())
    }

    pub(super) fn evict(&mut self, owner: Owner) {
        if let Some(slot) = self.slots.remove(&owner).filter(|slot| slot.started) {
            self.lost.insert(slot.task.block, self.pool(&slot), 1);
        }
        self.evicted.push(owner);
    }
}

/// The pool for a run of this length.
pub(super) fn pool_of(ran_ms: u64) -> usize {
    POOLS_MS.partition_point(|&most_ms| most_ms < ran_ms)
}
