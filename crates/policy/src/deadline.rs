//! How long a view of the relay chain may last.
//!
//! A hostile leader can make its own view fail, or succeed at the last moment, so neither may
//! lengthen the deadline. Only three things do, and liars cannot bring about any alone:
//!
//! - The view goes on long after the deadline. By then every honest validator has voted to end it,
//!   so one round of small votes is slow.
//! - Far more views time out than there are likely to be liars among their leaders.
//! - Views keep timing out while this validator is short of CPU itself.
//!
//! A hostile leader can also be quick where no honest one can. So in two of the counts below every
//! view weighs the same, and the honest majority decides whether the deadline grows or falls.

use crate::Config;

/// The deadline also grows once time-outs outnumber the views that succeed by more than this.
const TOLERATED_EXCESS: u32 = 15;
/// The most views with no time to spare that are remembered. Each holds off one step of the fall.
const TIGHT_VIEWS: u32 = 8;
/// A starved validator tolerates only so many time-outs, for the first two steps of growth.
const TOLERATED_WHEN_STARVED: u32 = 1;

#[derive(Clone, Debug)]
pub struct Deadline {
    shortest_ms: u64,
    longest_ms: u64,
    tolerated_timeouts: u32,
    current_ms: u64,
    /// Rises by one with each time-out, and falls by two with each view that succeeds.
    timeouts: u32,
    /// The same, but it falls by one. A third of quick liars can cancel `timeouts`, and not this.
    excess: u32,
    /// Rises by one with each success that had no time to spare, and falls by one with any other.
    tight_views: u32,
}

impl Deadline {
    pub fn new(config: &Config, shortest_ms: u64) -> Self {
        Self {
            shortest_ms,
            // A network that is founded with a long deadline must have room to adapt too.
            longest_ms: config.longest_deadline_ms.max(4 * shortest_ms),
            tolerated_timeouts: config.tolerated_timeouts,
            current_ms: shortest_ms,
            timeouts: 0,
            excess: 0,
            tight_views: 0,
        }
    }

    pub fn ms(&self) -> u64 {
        self.current_ms
    }

    /// Like [`Self::observe`], for a validator that is short of CPU. The others probably are too, and each
    /// view that fails wastes their work on its block and makes the next block larger.
    pub fn observe_starved(&mut self, lasted_ms: u64, is_notarized: bool) {
        let before_ms = self.current_ms;
        self.observe(lasted_ms, is_notarized);
        if lasted_ms >= before_ms && self.timeouts > TOLERATED_WHEN_STARVED {
            let longer_ms = (before_ms * 3 / 2).min(self.shortest_ms * 9 / 4);
            self.current_ms = self.current_ms.max(longer_ms);
        }
    }

    /// Learns from a view that has ended. Returns whether the deadline became longer.
    pub fn observe(&mut self, lasted_ms: u64, is_notarized: bool) -> bool {
        let before_ms = self.current_ms;
        if lasted_ms >= before_ms {
            self.timeouts = self.timeouts.min(self.tolerated_timeouts).saturating_add(1);
            self.excess = self.excess.min(TOLERATED_EXCESS) + 1;
            let too_many =
                self.timeouts > self.tolerated_timeouts || self.excess > TOLERATED_EXCESS;
            let longer_ms = before_ms * 3 / 2;
            if lasted_ms > longer_ms || too_many {
                self.current_ms = longer_ms.min(self.longest_ms);
            }
        } else if is_notarized {
            self.timeouts = self.timeouts.saturating_sub(2);
            self.excess = self.excess.saturating_sub(1);
            // It falls gradually, and never below what views really take, with half to spare.
            let spare_ms = before_ms.saturating_sub(lasted_ms * 3 / 2);
            if spare_ms == 0 {
                self.tight_views = TIGHT_VIEWS.min(self.tight_views + 1);
            } else if self.tight_views > 0 {
                self.tight_views -= 1;
            } else {
                self.current_ms = (before_ms - spare_ms / 8).max(self.shortest_ms);
            }
        }
        self.current_ms > before_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORTEST_MS: u64 = 1700;

    fn deadline() -> Deadline {
        Deadline::new(&Config::default(), SHORTEST_MS)
    }

    /// Plays one view that needs `needed_ms`, where a round of votes takes `round_ms`. Returns
    /// whether it succeeded.
    fn play(deadline: &mut Deadline, needed_ms: u64, round_ms: u64) -> bool {
        let fits = needed_ms < deadline.ms();
        deadline.observe(if fits { needed_ms } else { deadline.ms() + round_ms }, fits);
        fits
    }

    #[test]
    fn leaders_that_withhold_or_dawdle_do_not_lengthen_it() {
        let mut deadline = deadline();
        for _ in 0..10 {
            (0..12).for_each(|_| _ = play(&mut deadline, u64::MAX, 700));
            (0..20).for_each(|_| _ = play(&mut deadline, SHORTEST_MS - 1, 0));
            assert_eq!(deadline.ms(), SHORTEST_MS);
        }
    }

    #[test]
    fn it_grows_until_views_fit_and_then_stays() {
        // Slow votes show at once. Slow blocks show only when too many views have failed.
        for (needed_ms, round_ms, failures) in [(3000, 2000, 2), (1900, 100, 13)] {
            let mut deadline = deadline();
            let fits: Vec<_> = (0..500).map(|_| play(&mut deadline, needed_ms, round_ms)).collect();
            assert_eq!(fits.iter().filter(|fits| !**fits).count(), failures);
        }
    }

    /// Bug 560.
    #[test]
    fn short_of_cpu_it_grows_at_the_second_time_out_and_only_so_far() {
        let mut deadline = deadline();
        let after_each = [(); 6].map(|()| {
            deadline.observe_starved(deadline.ms() + 500, false);
            deadline.ms()
        });
        assert_eq!(after_each, [SHORTEST_MS, 2550, 3825, 3825, 3825, 3825]);
    }

    /// A starved validator cannot tell a view that its leader stalls from a slow one.
    #[test]
    #[should_panic(expected = "liars lengthened it")] // Open bug 745.
    fn leaders_that_withhold_do_not_lengthen_it_on_a_starved_host_either() {
        let mut deadline = deadline();
        (0..20).for_each(|_| deadline.observe_starved(300, true));
        (0..3).for_each(|_| deadline.observe_starved(deadline.ms() + 300, false));
        assert_eq!(deadline.ms(), SHORTEST_MS, "liars lengthened it");
    }

    /// Honest blocks just miss the deadline, and every third leader lies and is quick.
    #[test]
    fn quick_liars_do_not_put_off_its_growth() {
        let mut deadline = deadline();
        let mut fits = |view| play(&mut deadline, if view % 3 == 0 { 100 } else { 1900 }, 100);
        // These views take about a minute.
        assert!((0..48).any(|view| fits(view) && view % 3 != 0), "no honest view has fitted");
    }

    /// Whether the leader of `view` lies. One in three does, by lot.
    fn lies(seed: u64, view: u64) -> bool {
        lattice_protocol::Digest::of("liar", &(seed, view)).number().is_multiple_of(3)
    }

    #[test]
    fn quick_liars_do_not_take_its_growth_back() {
        for seed in 0..20 {
            let mut deadline = deadline();
            let needs = (0..3000).map(|view| if lies(seed, view) { 100 } else { 1900 });
            let failures = needs.filter(|&ms| !play(&mut deadline, ms, 100)).count();
            assert!(failures < 200, "seed {seed}: {failures} of about 2,000 honest views failed");
        }
    }

    #[test]
    fn liars_that_succeed_at_the_last_moment_do_not_keep_it_long() {
        for seed in 0..20 {
            let mut deadline = deadline();
            (0..1000).for_each(|_| _ = play(&mut deadline, u64::MAX, 100));
            (0..1000).for_each(|_| _ = play(&mut deadline, 9000, 100));
            for view in 0..200 {
                let needed_ms = if lies(seed, view) { deadline.ms() - 1 } else { 200 };
                play(&mut deadline, needed_ms, 100);
            }
            assert_eq!(deadline.ms(), SHORTEST_MS, "seed {seed}");
        }
    }

    #[test]
    fn it_is_bounded_and_decays_gradually() {
        let mut deadline = deadline();
        (0..1000).for_each(|_| _ = play(&mut deadline, u64::MAX, 100));
        assert_eq!(deadline.ms(), 10_000);
        play(&mut deadline, 200, 100);
        assert!((8000..9000).contains(&deadline.ms()));
        (0..15).for_each(|_| _ = play(&mut deadline, 200, 100));
        assert_eq!(deadline.ms(), SHORTEST_MS);
    }
}
