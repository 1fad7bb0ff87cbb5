//! Ask some peers, wait, and ask more.
//!
//! No fixed time-out suits both a kilobyte from next door and megabytes over a thin link. So each
//! task learns its time-out from its own first answers.

use crate::Config;
use lattice_protocol::ValidatorIndex;
use std::collections::BTreeMap;

/// How long a task waits for each of its answers.
///
/// If `k` of `needed` answers came within `t`, then at that pace all come within `t * needed / k`.
/// The time-out is the lowest such forecast, so peers cannot stretch it by answering slowly.
#[derive(Clone, Debug)]
pub struct Timeout {
    needed: u64,
    /// Forecasts count from this many answers on, so that a few near peers do not set the pace.
    sample: u64,
    answers: u64,
    slowest_ms: u64,
    first_ms: u64,
    forecast_ms: Option<u64>,
}

impl Timeout {
    /// It is `first_ms` until `sample` answers have come.
    pub fn new(needed: usize, sample: usize, first_ms: u64) -> Self {
        let (needed, sample) = (needed as u64, sample as u64);
        Self { needed, sample, answers: 0, slowest_ms: 0, first_ms, forecast_ms: None }
    }

    pub fn on_answer(&mut self, took_ms: u64) {
        self.answers += 1;
        self.slowest_ms = self.slowest_ms.max(took_ms);
        if (self.sample..=self.needed).contains(&self.answers) {
            let forecast_ms = self.slowest_ms * self.needed / self.answers;
            self.forecast_ms = Some(forecast_ms.min(self.forecast_ms.unwrap_or(u64::MAX)));
        }
    }

    /// Whether enough answers have come to show the pace.
    pub fn is_measured(&self) -> bool {
        self.forecast_ms.is_some()
    }

    pub fn ms(&self, config: &Config) -> u64 {
        let with_slack = |ms: u64| ms * (100 + config.timeout_slack_percent) / 100;
        self.forecast_ms.map_or(self.first_ms, with_slack).max(config.least_timeout_ms)
    }
}

/// The requests of one task, which needs a number of answers from any peers.
#[derive(Clone, Debug)]
pub struct Hedge {
    timeout: Timeout,
    /// When each peer that is still counted on was asked.
    awaited: BTreeMap<ValidatorIndex, u64>,
    failures: usize,
    answered_at: u64,
}

impl Hedge {
    pub fn new(needed: usize, first_timeout_ms: u64) -> Self {
        Self {
            timeout: Timeout::new(needed, needed.div_ceil(2), first_timeout_ms),
            awaited: BTreeMap::new(),
            failures: 0,
            answered_at: 0,
        }
    }

    /// How many requests are counted on.
    pub fn awaited(&self) -> usize {
        self.awaited.len()
    }

    /// How many more peers to ask. Once some have failed, some of their replacements will too.
    pub fn wanted(&self, config: &Config) -> usize {
        let missing = self.timeout.needed.saturating_sub(self.timeout.answers) as usize;
        let spare = (self.failures * config.spare_percent).div_ceil(100).min(missing);
        (missing + spare).saturating_sub(self.awaited.len())
    }

    pub fn on_asked(&mut self, peer: ValidatorIndex, now: u64) {
        self.awaited.insert(peer, now);
    }

    /// A good answer. A late one counts too.
    pub fn on_answer(&mut self, peer: ValidatorIndex, took_ms: u64, now: u64) {
        self.awaited.remove(&peer);
        self.answered_at = now;
        self.timeout.on_answer(took_ms);
    }

    /// A refusal, or a false answer.
    pub fn on_failure(&mut self, peer: ValidatorIndex) {
        self.failures += usize::from(self.awaited.remove(&peer).is_some());
    }

    /// Stops counting on the peers that are late, and says how many they are.
    pub fn expire(&mut self, config: &Config, now: u64) -> usize {
        // While the first answers are still coming, the rest are probably queued behind them, and
        // asking more would lengthen that queue.
        if !self.timeout.is_measured() && now < self.answered_at + config.least_timeout_ms {
            return 0;
        }
        let (before, timeout_ms) = (self.awaited.len(), self.timeout.ms(config));
        self.awaited.retain(|_, asked_at| now < *asked_at + timeout_ms);
        let late = before - self.awaited.len();
        self.failures += late;
        late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn asked(needed: u16) -> Hedge {
        let mut hedge = Hedge::new(needed.into(), 1000);
        (0..needed).for_each(|peer| hedge.on_asked(peer, 0));
        hedge
    }

    #[test]
    fn silent_peers_are_replaced_soon_after_the_others_have_answered() {
        let (config, mut hedge) = (Config::default(), asked(100));
        (0..90).for_each(|peer| hedge.on_answer(peer, 200, 200));
        assert_eq!((hedge.expire(&config, 220), hedge.wanted(&config)), (0, 0));
        assert_eq!((hedge.expire(&config, 300), hedge.wanted(&config)), (10, 15));
    }

    #[test]
    fn answers_that_queue_on_a_thin_link_are_never_late() {
        let (config, mut hedge) = (Config::default(), asked(100));
        for peer in 0..100 {
            let now = 100 + 50 * u64::from(peer);
            assert_eq!(hedge.expire(&config, now), 0, "at {now} ms");
            hedge.on_answer(peer, now, now);
        }
    }

    #[test]
    fn a_slow_third_cannot_stretch_the_time_out() {
        let (config, mut timeout) = (Config::default(), Timeout::new(90, 45, 1000));
        (0..60).for_each(|_| timeout.on_answer(200));
        let honest_ms = timeout.ms(&config);
        (0..29).for_each(|_| timeout.on_answer(timeout.ms(&config) - 1));
        assert!(timeout.ms(&config) <= honest_ms && honest_ms < 400);
    }

    #[test]
    fn a_quick_third_cannot_shorten_it() {
        let (config, mut timeout) = (Config::default(), Timeout::new(90, 45, 1000));
        (0..30).for_each(|_| timeout.on_answer(0));
        assert_eq!(timeout.ms(&config), 1000);
    }
}
