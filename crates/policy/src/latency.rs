//! How long answers take now, and so how long to wait for the next.
//!
//! With a fixed time-out a slow network makes every request late, and each late request is replaced
//! by more, which keeps the network slow. But liars answer too, so the time-out has a fixed cap.

use crate::Config;
use std::collections::VecDeque;

/// The newest delays.
#[derive(Debug)]
pub struct Latency {
    delays_ms: VecDeque<u64>,
    most: usize,
}

/// The delay within which a third of the answers came. Liars who give half of the answers still
/// cannot make it longer than an honest one.
pub(crate) fn usual(mut delays_ms: Vec<u64>) -> Option<u64> {
    let third = delays_ms.len().checked_sub(1)? / 3;
    Some(*delays_ms.select_nth_unstable(third).1)
}

impl Latency {
    /// It remembers `most` answers. Liars can always be the last of a task's, so that should be at
    /// least as many as one task needs.
    pub fn new(most: usize) -> Self {
        Self { delays_ms: VecDeque::new(), most }
    }

    pub fn add(&mut self, delay_ms: u64) {
        self.delays_ms.push_front(delay_ms);
        self.delays_ms.truncate(self.most);
    }

    /// How long a request is counted on.
    pub fn timeout_ms(&self, config: &Config) -> u64 {
        self.bounded(config, |usual_ms| usual_ms * config.timeout_factor)
    }

    /// The same for one of many requests, whose answer takes `extra_ms` longer than those that were
    /// added. If nearly all answers come about as quickly, the missing ones are not in a queue, and are
    /// given up in as little as half the time. Liars who answer slowly only win the other half back.
    pub fn longer_timeout_ms(&self, config: &Config, extra_ms: u64) -> u64 {
        let mut delays_ms = Vec::from(self.delays_ms.clone());
        let Some(last) = delays_ms.len().checked_sub(1) else { return self.timeout_ms(config) };
        let slow_ms = *delays_ms.select_nth_unstable(last - last / 10).1 + extra_ms;
        self.bounded(config, |usual_ms| {
            let most_ms = (usual_ms + extra_ms) * config.timeout_factor;
            (slow_ms * config.straggler_percent / 100).clamp(most_ms / 2, most_ms)
        })
    }

    fn bounded(&self, config: &Config, of_usual: impl Fn(u64) -> u64) -> u64 {
        let timeout_ms =
            usual(self.delays_ms.iter().copied().collect()).map_or(config.answer_ms, of_usual);
        timeout_ms.clamp(config.least_timeout_ms, config.longest_timeout_ms)
    }
}

#[cfg(test)]
#[test]
fn the_time_out_follows_a_slow_network_up_to_its_cap_and_not_a_slow_half() {
    let (config, mut latency) = (Config::default(), Latency::new(16));
    let mut timeout_after = |delays_ms: [u64; 2]| {
        delays_ms.repeat(8).into_iter().for_each(|ms| latency.add(ms));
        latency.timeout_ms(&config)
    };
    assert_eq!(timeout_after([200, 7000]), 800);
    assert_eq!(timeout_after([700, 900]), 2800);
    assert_eq!(timeout_after([7000, 9000]), config.longest_timeout_ms);
}

#[cfg(test)]
#[test]
fn the_silent_are_given_up_sooner_if_all_others_answer_alike() {
    let (config, mut latency) = (Config::default(), Latency::new(16));
    let mut timeout_after = |delays_ms: [u64; 2]| {
        delays_ms.repeat(8).into_iter().for_each(|ms| latency.add(ms));
        latency.longer_timeout_ms(&config, 100)
    };
    assert_eq!([[200, 220], [200, 7000]].map(&mut timeout_after), [640, 1200]);
}
