//! How far the relay chain had come at some running times of the last two retention times.
//!
//! Each milestone is a lower bound on an age, so losing any of them only keeps data longer.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Milestone {
    pub at_ms: u64,
    pub height: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Milestones {
    /// The last of each step of running time, oldest first.
    passed: Vec<Milestone>,
}

impl Milestones {
    /// True if a step has begun.
    pub fn note(&mut self, at_ms: u64, step_ms: u64, height: u64) -> bool {
        let last = self.passed.last().copied().unwrap_or_default();
        // A restart replays a few relay blocks.
        if height <= last.height {
            return false;
        }
        let is_new_step =
            self.passed.pop_if(|last| last.at_ms / step_ms == at_ms / step_ms).is_none();
        self.passed.push(Milestone { at_ms, height });
        is_new_step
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

    /// Steps of 100 ms.
    fn passing(times_and_heights: &[(u64, u64)]) -> Milestones {
        let mut milestones = Milestones::default();
        for &(at_ms, height) in times_and_heights {
            milestones.note(at_ms, 100, height);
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
}
