//! Which views are hurried, and how long a validator then waits for a block before it complains.
//!
//! A network whose views are all in time is never hurried, so a burst of load costs it no view.
//!
//! A hostile turn still costs a whole deadline in the first two views, and after six hostile turns
//! in eight. A leader that stays just short of late, which is 1.1 s by default, sets off no hurry.

use crate::Config;
use std::{collections::VecDeque, ops::Range};

/// With a hostile third, most of so many blocks are honest leaders' 97 times in 100.
const ARRIVALS: usize = 31;
/// Once so many of the last so many views were cut short, older blocks are forgotten. Liars have as
/// many of those turns once in 50 times.
const CUT_OF_RECENT: (usize, usize) = (6, 8);
/// The next view may have begun by the time that this one is judged.
const NOTICE_VIEWS: u64 = 2;
/// Each liar can make an honest leader check one forged entry, at the last moment.
const FORGERY_MS: u64 = 1;

#[derive(Clone, Debug)]
pub struct Hurry {
    length: u64,
    faulty: u64,
    views: Range<u64>,
    /// How long the last blocks took to come.
    arrivals_ms: VecDeque<u64>,
}

impl Hurry {
    pub fn new(config: &Config, faulty: usize) -> Self {
        let (length, faulty) = (config.hurried_views, faulty as u64);
        Self { length, faulty, views: 0..0, arrivals_ms: VecDeque::new() }
    }

    pub fn covers(&self, view: u64) -> bool {
        self.views.contains(&view)
    }

    pub fn note_late(&mut self, view: u64) {
        let first = view + NOTICE_VIEWS;
        let start = if self.views.end < first { first } else { self.views.start };
        self.views = start..first + self.length;
    }

    /// The deadline has grown, so the network is slower than all that was measured.
    pub fn note_slow_network(&mut self, view: u64) {
        self.views.end = self.views.end.min(view + NOTICE_VIEWS);
        self.arrivals_ms.clear();
    }

    pub fn note_arrival(&mut self, took_ms: u64) {
        // The first stands for all before it, or two stalling leaders would be a majority.
        let kept = if self.arrivals_ms.is_empty() { ARRIVALS } else { self.arrivals_ms.len() + 1 };
        self.arrivals_ms.push_front(took_ms);
        self.arrivals_ms.resize(kept.min(ARRIVALS), took_ms);
    }

    /// Its block may only have been slow. If that did not count, only quick liars would be measured.
    pub fn note_cut_short(&mut self) {
        self.note_arrival(u64::MAX);
        let (most, recent) = CUT_OF_RECENT;
        if self.arrivals_ms.iter().take(recent).filter(|&&ms| ms == u64::MAX).count() >= most {
            self.arrivals_ms.truncate(recent);
        }
    }

    /// No block comes before `block_time_ms`, however quick the last ones were.
    pub fn patience_ms(&self, block_time_ms: u64, deadline_ms: u64) -> u64 {
        let mut arrivals_ms =
            Vec::from_iter(self.arrivals_ms.iter().map(|&ms| ms.min(deadline_ms)));
        arrivals_ms.sort_unstable();
        let usual_ms = *arrivals_ms.get(arrivals_ms.len() / 2).unwrap_or(&deadline_ms);
        let spare_ms = deadline_ms / 8 + self.faulty * FORGERY_MS;
        deadline_ms.min(usual_ms.max(block_time_ms) * 3 / 2 + spare_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn covered(hurry: &Hurry) -> Vec<u64> {
        (0..200).filter(|&view| hurry.covers(view)).collect()
    }

    #[test]
    fn only_the_views_after_a_late_one_are_hurried_and_none_that_may_have_begun() {
        let mut hurry = Hurry::new(&Config::default(), 199);
        assert!(covered(&hurry).is_empty());
        hurry.note_late(10);
        hurry.note_late(20);
        assert_eq!(covered(&hurry), Vec::from_iter(12..54));
        hurry.note_slow_network(30);
        assert_eq!(covered(&hurry), Vec::from_iter(12..32));
    }

    /// Bug 741.
    #[test]
    fn quick_liars_do_not_hide_that_honest_blocks_have_become_slower() {
        let mut hurry = Hurry::new(&Config::default(), 199);
        (0..40).for_each(|_| hurry.note_arrival(200));
        let is_cut_short = |view: &u64| {
            let needed_ms = if view.is_multiple_of(3) { 50 } else { 1400 };
            let fits = needed_ms < hurry.patience_ms(100, 1700);
            if fits {
                hurry.note_arrival(needed_ms)
            } else {
                hurry.note_cut_short()
            }
            !fits
        };
        assert_eq!((0..200).filter(is_cut_short).count(), 6);
    }

    #[test]
    fn a_third_of_quick_or_slow_leaders_do_not_move_the_patience() {
        for liars_ms in [0, 200, 1600] {
            let mut hurry = Hurry::new(&Config::default(), 199);
            assert_eq!(hurry.patience_ms(100, 1700), 1700);
            (0..60).for_each(|view| hurry.note_arrival(if view % 3 == 0 { liars_ms } else { 200 }));
            assert_eq!(hurry.patience_ms(100, 1700), 300 + 212 + 199);
            hurry.note_slow_network(60);
            assert_eq!(hurry.patience_ms(100, 1700), 1700);
        }
    }
}
