//! How far the relay chain had come at some running times of the last two retention times.
//!
//! Each milestone is a lower bound on an age, so losing any of them only keeps data longer.

use borsh::{BorshDeserialize, BorshSerialize};

/// An availability vote may be for the next period, and its certificate is good for one more. So a
/// chunk may be needed until this many periods after it was signed for.
pub const CERTIFICATE_PERIODS: u64 = 3;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Milestone {
    pub at_ms: u64,
    pub height: u64,
    /// No availability vote from before this running time could still be used.
    pub settled_ms: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Milestones {
    /// The last of each step of running time, oldest first.
    passed: Vec<Milestone>,
    /// The periods that are not settled, with the running time at which each was first seen.
    periods: Vec<(u64, u64)>,
}

impl Milestones {
    /// True if a period or a step has begun.
    pub fn note(&mut self, at_ms: u64, step_ms: u64, height: u64, period: u64) -> bool {
        let last = self.passed.last().copied().unwrap_or_default();
        // A restart replays a few relay blocks.
        if height <= last.height {
            return false;
        }
        let is_new_period = self.periods.last().is_none_or(|&(newest, _)| newest < period);
        if is_new_period {
            self.periods.push((period, at_ms));
        }
        let settled = self.periods.partition_point(|(old, _)| old + CERTIFICATE_PERIODS <= period);
        let settled_ms = self.periods.drain(..settled).next_back();
        let settled_ms = settled_ms.map_or(last.settled_ms, |(_, began_ms)| began_ms);
        let is_new_step =
            self.passed.pop_if(|last| last.at_ms / step_ms == at_ms / step_ms).is_none();
        self.passed.push(Milestone { at_ms, height, settled_ms });
        is_new_period || is_new_step
    }

    /// Keeps one milestone from before `ms`, which stands for all older ones.
    pub fn forget_before(&mut self, ms: u64) {
        let old = self.passed.partition_point(|one| one.at_ms < ms);
        self.passed.drain(..old.saturating_sub(1));
    }

    /// The last milestone that had been passed at `ms`.
    pub fn as_of(&self, ms: u64) -> Option<Milestone> {
        self.passed[..self.passed.partition_point(|one| one.at_ms <= ms)].last().copied()
    }

    /// A running time by which the relay block of `height` was final.
    pub fn reached_by_ms(&self, height: u64) -> Option<u64> {
        let first = self.passed.partition_point(|one| one.height < height);
        self.passed.get(first).map(|one| one.at_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Steps of 100 ms, and one period for each height.
    fn passing(times_and_heights: &[(u64, u64)]) -> Milestones {
        let mut milestones = Milestones::default();
        for &(at_ms, height) in times_and_heights {
            milestones.note(at_ms, 100, height, height);
        }
        milestones
    }

    #[test]
    fn a_height_is_never_taken_for_older_than_it_is() {
        let mut milestones = passing(&[(10, 1), (20, 2), (150, 3), (160, 2), (900, 7)]);
        let reached = |all: &Milestones| [1, 2, 3, 4, 7, 8].map(|one| all.reached_by_ms(one));
        assert_eq!(
            reached(&milestones),
            [Some(20), Some(20), Some(150), Some(900), Some(900), None]
        );
        milestones.forget_before(800);
        assert_eq!(reached(&milestones)[..4], [Some(150), Some(150), Some(150), Some(900)]);
    }

    #[test]
    fn votes_are_settled_only_once_three_periods_have_been_seen_to_end() {
        let milestones = passing(&[(100, 1), (200, 2), (300, 3), (400, 4), (9000, 50), (9100, 53)]);
        let settled =
            [399, 400, 8999, 9000, 9100].map(|ms| milestones.as_of(ms).unwrap().settled_ms);
        assert_eq!(settled, [0, 100, 100, 400, 9000]);
    }
}
