//! How far the workers are behind, so that fetches need not run further ahead of them.

use super::{Lane, QUICK_MS, Scheduler, Share, Slot, put_off_ms};

impl Scheduler {
    /// Whether some check waits for a worker.
    pub fn has_a_queue(&self) -> bool {
        self.slots.len() > self.workers
    }

    /// A check whose due time, with its [`put_off_ms`], is later than this would wait over `wait_ms`
    /// for a worker.
    pub fn horizon_ms(&self, wait_ms: u64) -> u64 {
        let waits = |Slot { task, started, .. }: &&Slot| {
            !started && task.lane == Lane::OnTime && task.share != Share::Backing
        };
        let mut queue = Vec::from_iter(self.slots.values().filter(waits).map(|slot| {
            let (terms, chain) = (slot.task.terms, &slot.task.chain);
            let declared_ms = terms.time.ms.saturating_sub(terms.slack_ms).min(QUICK_MS);
            let due_ms = slot.task.due_ms + put_off_ms(terms.time.ms) + self.delay_ms(slot);
            (due_ms, self.measured_cost_ms(chain).unwrap_or(declared_ms))
        }));
        queue.sort_unstable();
        let mut left_ms = self.speed.work_ms(wait_ms) * self.workers as u64;
        let last = queue.into_iter().find(|&(_, cost_ms)| {
            left_ms = left_ms.saturating_sub(cost_ms);
            left_ms == 0
        });
        last.map_or(u64::MAX, |(due_ms, _)| due_ms)
    }
}
