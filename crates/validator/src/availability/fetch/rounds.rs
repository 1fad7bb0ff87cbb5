//! Which of a fetch's requests are silent, long before any time-out.
//!
//! Holders that were asked together answer together. Once most of them have, and then none for a while,
//! the rest are not in a queue on our link. Their requests would only fill the window.

use std::collections::BTreeMap;

#[derive(Default)]
struct Round {
    asked: usize,
    answered: usize,
    answered_at: u64,
}

/// By when they were asked.
#[derive(Default)]
pub struct Rounds(BTreeMap<u64, Round>);

impl Rounds {
    pub fn on_asked(&mut self, count: usize, now: u64) {
        if count > 0 {
            self.0.entry(now).or_default().asked += count;
        }
    }

    pub fn on_answer(&mut self, asked_at: u64, now: u64) {
        if let Some(round) = self.0.get_mut(&asked_at) {
            (round.answered, round.answered_at) = (round.answered + 1, now);
        }
    }

    /// The latest time up to which half of the requests are answered, and none for `quiet_ms`. Those
    /// rounds are forgotten, so that their answers vouch for no later one.
    pub fn take_over(&mut self, quiet_ms: u64, now: u64) -> Option<u64> {
        let (mut all, mut over) = (Round::default(), None);
        for (&asked_at, round) in &self.0 {
            all.asked += round.asked;
            all.answered += round.answered;
            all.answered_at = all.answered_at.max(round.answered_at);
            if round.answered > 0
                && 2 * all.answered >= all.asked
                && now >= all.answered_at + quiet_ms
            {
                over = Some(asked_at);
            }
        }
        over.inspect(|asked_at| self.0 = self.0.split_off(&(asked_at + 1)))
    }
}

#[cfg(test)]
#[test]
fn a_round_is_over_once_half_have_answered_and_then_none() {
    let mut rounds = Rounds::default();
    [0, 50].into_iter().for_each(|at| rounds.on_asked(4, at));
    rounds.on_answer(0, 100);
    assert_eq!(rounds.take_over(100, 900), None);
    rounds.on_answer(0, 900);
    assert_eq!(rounds.take_over(100, 999), None);
    assert_eq!(rounds.take_over(100, 1000), Some(0));
    rounds.on_answer(0, 1000);
    rounds.on_answer(50, 1000);
    assert_eq!(rounds.take_over(100, 2000), None);
}
