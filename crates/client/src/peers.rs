//! What a client has lately seen of each validator. It decides only whom to ask first.

use lattice_producer::deliver::Recent;
use lattice_protocol::{Thresholds, ValidatorIndex};
use rand::seq::SliceRandom;
use std::time::Duration;
use tokio::time::Instant;

pub(crate) struct Peers {
    /// When each last gave no answer, a false one, or did not do its work.
    failed: Vec<Option<Instant>>,
    avoid_time: Duration,
    /// How long an answer that needs no work takes.
    pub round_trips: Recent,
}

impl Peers {
    pub fn new(thresholds: Thresholds, avoid_time: Duration) -> Self {
        Self { failed: vec![None; thresholds.size()], avoid_time, round_trips: Recent::default() }
    }

    pub fn avoid(&mut self, validator: ValidatorIndex) {
        if let Some(failed) = self.failed.get_mut(usize::from(validator)) {
            *failed = Some(Instant::now());
        }
    }

    /// It provably did its work.
    pub fn forgive(&mut self, validator: ValidatorIndex) {
        self.failed.get_mut(usize::from(validator)).and_then(Option::take);
    }

    pub fn is_avoided(&self, validator: ValidatorIndex) -> bool {
        let failed = self.failed.get(usize::from(validator)).copied().flatten();
        failed.is_some_and(|at| at.elapsed() < self.avoid_time)
    }

    /// Everyone, at random, and mostly with those who are avoided last. Not always, since after an
    /// outage only the liars may have clean records.
    pub fn order(&self) -> Vec<ValidatorIndex> {
        let mut all: Vec<_> = (0..self.failed.len() as ValidatorIndex).collect();
        all.shuffle(&mut rand::rng());
        if rand::random_ratio(2, 3) {
            all.sort_by_cached_key(|&validator| self.is_avoided(validator));
        }
        all
    }
}

#[cfg(test)]
#[test]
fn those_who_are_avoided_still_come_first_now_and_then() {
    let net = lattice_relay::testing::Net::new(4, 0);
    let mut peers = Peers::new(net.validator_set.thresholds(), Duration::MAX);
    (1..4).for_each(|honest| peers.avoid(honest));
    let honest_first = (0..1000).filter(|_| peers.order()[0] != 0).count();
    assert!((100..400).contains(&honest_first), "{honest_first}");
}
