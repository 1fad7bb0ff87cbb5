//! What a new hand-in would find in the queue.
//!
//! Every tick asks this of every chain. So the queue is summed up once, and no answer passes over it.

use super::{Lane, QUICK_MS, Scheduler, Share, Slot, accounts::Account};
use lattice_protocol::ChainName;
use std::collections::{BTreeMap, BTreeSet};

/// A chain that may declare no more than this is known to be cheap before it is measured.
const CHEAP_MS: u32 = 50;

pub struct HandIns<'a> {
    scheduler: &'a Scheduler,
    /// What a check of a quick chain costs.
    mean_ms: u64,
    /// The chains that have a hand-in here, in any lane.
    present: BTreeSet<&'a ChainName>,
    /// What each chain's hand-ins that are on time will cost.
    queued_ms: BTreeMap<&'a ChainName, u64>,
    /// Those of the quick chains, in rising order, each with the sum up to and with it.
    quick_ms: Vec<(u64, u64)>,
    /// Some chain waits whose cost is not known yet.
    is_measuring: bool,
}

impl Scheduler {
    pub fn hand_ins(&self) -> HandIns<'_> {
        let quick =
            || self.accounts.values().filter(|one| one.has_finished && one.cost_ms <= QUICK_MS);
        let mean_ms = quick().map(|one| one.cost_ms).sum::<u64>() / quick().count().max(1) as u64;
        let (mut present, mut queued_ms) = (BTreeSet::new(), BTreeMap::new());
        let mut is_measuring = false;
        for Slot { task, .. } in self.slots.values().filter(|it| it.task.share == Share::Backing) {
            present.insert(&task.chain);
            if task.lane == Lane::OnTime {
                let account = self.account(&task.chain);
                *queued_ms.entry(&task.chain).or_default() += account.likely_ms(mean_ms);
                is_measuring |= !account.has_finished && account.cost_ms <= QUICK_MS;
            }
        }
        let quick =
            queued_ms.iter().filter(|(it, _)| self.account(it).likely_ms(mean_ms) <= QUICK_MS);
        let mut quick_ms = Vec::from_iter(quick.map(|(_, &ms)| (ms, ms)));
        quick_ms.sort_unstable();
        (1..quick_ms.len()).for_each(|at| quick_ms[at].1 += quick_ms[at - 1].1);
        HandIns { scheduler: self, mean_ms, present, queued_ms, quick_ms, is_measuring }
    }
}

impl Account {
    fn likely_ms(self, mean_ms: u64) -> u64 {
        if self.has_finished { self.cost_ms } else { self.cost_ms.max(mean_ms) }
    }
}

impl HandIns<'_> {
    /// Whether a chain whose cost is known has nothing to be backed here, and is within its
    /// reservation.
    pub fn is_owed_a_backing(&self, chain: &ChainName, most_cpu_ms: u32) -> bool {
        let Account { backed_until_ms, cost_ms, has_finished, .. } = self.scheduler.account(chain);
        backed_until_ms <= self.scheduler.now_ms
            && (has_finished || cost_ms > QUICK_MS || most_cpu_ms <= CHEAP_MS)
            && !self.present.contains(chain)
    }

    /// How long a new hand-in of a chain would wait, behind at least so many blocks of its own.
    /// Every chain that waits here may bring as much as those, and a quick one's block goes first.
    pub fn wait_ms(&self, chain: &ChainName, ancestors: u64) -> u64 {
        let (account, queued_ms) = (self.scheduler.account(chain), self.queued_ms.get(chain));
        let cost_ms = account.likely_ms(self.mean_ms);
        let own_ms = queued_ms.map_or(0, |&ms| ms).max(ancestors * cost_ms);
        // A chain that is refused is never measured, so one such at a time is taken to be cheap.
        let new_ms = if self.is_measuring { cost_ms } else { account.cost_ms };
        let chains = self.queued_ms.len() + usize::from(queued_ms.is_none());
        let own_part_ms = queued_ms.filter(|_| cost_ms <= QUICK_MS).map_or(0, |&ms| ms.min(new_ms));
        let work_ms = own_ms * chains as u64 + self.quick_up_to(new_ms) - own_part_ms;
        self.scheduler.speed.real_ms(work_ms) / self.scheduler.workers as u64
    }

    /// The quick chains' work, if none counts for more than `most_ms`.
    fn quick_up_to(&self, most_ms: u64) -> u64 {
        let (less, more) =
            self.quick_ms.split_at(self.quick_ms.partition_point(|&(ms, _)| ms < most_ms));
        less.last().map_or(0, |&(_, sum_ms)| sum_ms) + more.len() as u64 * most_ms
    }
}
