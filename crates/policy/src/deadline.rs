//! How long a view of the relay chain may last.
//!
//! A hostile leader can make its own view fail, or succeed at the last moment, so neither may
//! lengthen the deadline. Only two things do, and liars cannot bring about either alone:
//!
//! - The view goes on long after the deadline. By then every honest validator has voted to end it,
//!   so one round of small votes is slow.
//! - Far more views time out than there are likely to be liars among their leaders.

use crate::Config;

#[derive(Clone, Debug)]
pub struct Deadline {
    shortest_ms: u64,
    longest_ms: u64,
    tolerated_timeouts: u32,
    current_ms: u64,
    /// Rises by one with each time-out, and falls by two with each view that succeeds.
    timeouts: u32,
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
        }
    }

    pub fn ms(&self) -> u64 {
        self.current_ms
    }

    /// Learns from a view that has ended. Returns whether the deadline became longer.
    pub fn observe(&mut self, lasted_ms: u64, is_notarized: bool) -> bool {
        let before_ms = self.current_ms;
        if lasted_ms >= before_ms {
            self.timeouts = self.timeouts.min(self.tolerated_timeouts).saturating_add(1);
            let longer_ms = before_ms * 3 / 2;
            if lasted_ms > longer_ms || self.timeouts > self.tolerated_timeouts {
                self.current_ms = longer_ms.min(self.longest_ms);
            }
        } else if is_notarized {
            self.timeouts = self.timeouts.saturating_sub(2);
            // It falls gradually, and never below what views really take, with half to spare.
            let spare_ms = before_ms.saturating_sub(lasted_ms * 3 / 2);
            self.current_ms = (before_ms - spare_ms / 8).max(self.shortest_ms);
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

    /// Honest blocks just miss the deadline, and every third leader lies and is quick.
    #[test]
    #[should_panic(expected = "no honest view has fitted")] // Open bug 46.
    fn quick_liars_do_not_put_off_its_growth() {
        let mut deadline = deadline();
        let mut fits = |view| play(&mut deadline, if view % 3 == 0 { 100 } else { 1900 }, 100);
        // These views take about a minute.
        assert!((0..48).any(|view| fits(view) && view % 3 != 0), "no honest view has fitted");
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
