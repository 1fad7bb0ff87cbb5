//! How long a chain's blocks have lately taken to be saved, and what they have cost.

use super::Config;
use lattice_policy::one_run::RecentCost;
use lattice_protocol::{Candidate, Thresholds};
use std::{collections::VecDeque, time::Duration};

const SAMPLES: usize = 32;
/// Saving a bundle of this size is expected to take twice as long as saving a tiny one.
const DOUBLING_BYTES: f64 = 3e6;

/// The newest measurements of something.
#[derive(Clone, Debug, Default)]
pub struct Recent(VecDeque<Duration>);

impl Recent {
    pub fn add(&mut self, sample: Duration) {
        self.0.push_front(sample);
        self.0.truncate(SAMPLES);
    }

    pub fn least(&self) -> Option<Duration> {
        self.0.iter().min().copied()
    }

    /// The median, which a slow third cannot move.
    pub fn typical(&self) -> Option<Duration> {
        let mut sorted: Vec<_> = self.0.iter().copied().collect();
        sorted.sort_unstable();
        sorted.get(sorted.len() / 2).copied()
    }
}

#[derive(Default)]
pub struct Savings {
    /// From a backer's agreement until the certificate, divided by the block's weight.
    times: Recent,
    cost: RecentCost,
}

fn weight(bundle_bytes: usize) -> f64 {
    1.0 + bundle_bytes as f64 / DOUBLING_BYTES
}

impl Savings {
    pub fn note(&mut self, candidate: &Candidate, bundle_bytes: usize, took: Duration) {
        self.times.add(took.div_f64(weight(bundle_bytes)));
        self.cost.note(candidate);
    }

    /// How long such a block should take to be saved. The `first` stands in for measurements.
    pub fn time(&self, bundle_bytes: usize, first: Duration) -> Duration {
        self.times.typical().unwrap_or(first).mul_f64(weight(bundle_bytes))
    }

    /// See [`Config::upload_ms`].
    pub fn upload_ms(&self, config: &Config, bundle_bytes: usize, interval_ms: u32) -> u64 {
        let quickest = self.times.least().unwrap_or_default().mul_f64(weight(bundle_bytes));
        config.upload_ms(bundle_bytes, quickest.as_millis() as u64, interval_ms.into())
    }

    /// How many backers the next block is handed to.
    pub fn backers(&self, config: &Config, thresholds: Thresholds) -> usize {
        self.cost.backers(thresholds, config.backers_at_work)
    }
}
