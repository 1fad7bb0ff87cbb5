//! Shares the workers between checks, one slice at a time.
//!
//! Backing, approvals and disputes each get an equal share when all have work, so that none can
//! starve another. Within a share the lowest rank goes first, and a check that has already run
//! long gives way, so that a slow chain holds up only itself.

use crate::Check;
use lattice_protocol::Serial;
use std::collections::BTreeMap;

/// Time beyond this counts against a check's rank, several times over.
const FREE_RUN_MS: u64 = 500;
const LONG_RUN_PENALTY: u64 = 8;

/// Whose check it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    HandIn(u64),
    /// An included block, and which of this validator's attempts at it.
    Block(Serial, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    Backing,
    Approval,
    Dispute,
}

struct Slot {
    share: Share,
    rank: u64,
    ran_ms: u64,
    /// `None` while a worker has it.
    check: Option<Box<dyn Check>>,
}

/// Its callers bound how many checks they add.
pub struct Scheduler {
    slots: BTreeMap<Owner, Slot>,
    idle_workers: usize,
    used_ms: [u64; 3],
}

impl Scheduler {
    pub fn new(workers: usize) -> Self {
        Self { slots: BTreeMap::new(), idle_workers: workers, used_ms: [0; 3] }
    }

    pub fn count(&self) -> usize {
        self.slots.len()
    }

    pub fn add(&mut self, owner: Owner, share: Share, rank: u64, check: Box<dyn Check>) {
        self.slots.insert(owner, Slot { share, rank, ran_ms: 0, check: Some(check) });
    }

    pub fn rerank(&mut self, owner: Owner, share: Share, rank: u64) {
        if let Some(slot) = self.slots.get_mut(&owner) {
            (slot.share, slot.rank) = (share, rank);
        }
    }

    pub fn remove(&mut self, owner: Owner) {
        self.slots.remove(&owner);
    }

    pub fn runs_long(&self, owner: Owner) -> bool {
        self.slots.get(&owner).is_some_and(|slot| slot.ran_ms > FREE_RUN_MS)
    }

    /// The check whose slice is next, if a worker is idle.
    pub fn next_slice(&mut self) -> Option<(Owner, Box<dyn Check>)> {
        if self.idle_workers == 0 {
            return None;
        }
        let waiting = self.slots.iter_mut().filter(|(_, slot)| slot.check.is_some());
        let (&owner, slot) = waiting.min_by_key(|(_, slot)| {
            let penalty = slot.ran_ms.saturating_sub(FREE_RUN_MS) * LONG_RUN_PENALTY;
            (self.used_ms[slot.share as usize], slot.share as usize, slot.rank + penalty)
        })?;
        // A share that had nothing to do saves up no credit.
        let floor = self.used_ms[slot.share as usize];
        self.used_ms = self.used_ms.map(|used| used.max(floor));
        self.idle_workers -= 1;
        Some((owner, slot.check.take()?))
    }

    /// Takes a check back after a slice. Gives its total running time, unless it was removed.
    pub fn sliced(&mut self, owner: Owner, check: Box<dyn Check>, took_ms: u64) -> Option<u64> {
        self.idle_workers += 1;
        let slot = self.slots.get_mut(&owner)?;
        self.used_ms[slot.share as usize] += took_ms.max(1);
        slot.ran_ms += took_ms;
        slot.check = Some(check);
        Some(slot.ran_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Step;

    struct Endless;

    impl Check for Endless {
        fn step(&mut self) -> Step {
            Step::Working
        }
    }

    fn turns(scheduler: &mut Scheduler, count: usize) -> Vec<Owner> {
        let turn = |_| {
            let (owner, check) = scheduler.next_slice().unwrap();
            assert!(scheduler.next_slice().is_none());
            scheduler.sliced(owner, check, 100);
            owner
        };
        (0..count).map(turn).collect()
    }

    #[test]
    fn a_dispute_gets_half_however_long_approvals_had_the_worker() {
        let mut scheduler = Scheduler::new(1);
        scheduler.add(Owner::Block(1, 0), Share::Approval, 0, Box::new(Endless));
        turns(&mut scheduler, 50);
        scheduler.add(Owner::Block(2, 0), Share::Dispute, 0, Box::new(Endless));
        let disputes = turns(&mut scheduler, 20).into_iter().filter(|&o| o == Owner::Block(2, 0));
        assert!((9..=11).contains(&disputes.count()));
    }

    #[test]
    fn a_long_check_gives_way_to_a_later_one() {
        let mut scheduler = Scheduler::new(1);
        scheduler.add(Owner::Block(1, 0), Share::Approval, 0, Box::new(Endless));
        turns(&mut scheduler, 20);
        scheduler.add(Owner::Block(2, 0), Share::Approval, 2000, Box::new(Endless));
        assert_eq!(turns(&mut scheduler, 3), [Owner::Block(2, 0); 3]);
    }
}
