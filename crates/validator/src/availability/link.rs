//! What the fetches have shown of this validator's link. Checks and rebuilds share it.

use super::whole::Whole;
use lattice_policy::{Config, Latency, window::Window};
use lattice_protocol::Thresholds;

pub struct Link {
    pub window: Window,
    pub whole: Whole,
    pub chunk_latency: Latency,
    /// Apart from the chunks', since a chain's backers alone decide it.
    pub bundle_latency: Latency,
    /// Checks are fetching, here or for a block that is late, so rebuilds must leave them the links.
    pub is_needed_by_checks: bool,
    pub shuns_depots_until: u64,
}

impl Link {
    pub fn new(policy: &Config, thresholds: Thresholds) -> Self {
        Self {
            window: Window::new(policy),
            whole: Whole::new(policy, thresholds),
            chunk_latency: Latency::new(thresholds.data_chunks().max(policy.sample_peers)),
            bundle_latency: Latency::new(policy.sample_peers),
            is_needed_by_checks: false,
            shuns_depots_until: 0,
        }
    }

    pub fn trusts_depots(&self, now: u64) -> bool {
        now >= self.shuns_depots_until
    }
}
