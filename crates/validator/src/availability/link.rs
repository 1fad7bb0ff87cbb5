//! What the fetches have shown of this validator's link. Checks and rebuilds share it.

use super::whole::Whole;
use lattice_policy::{Config, Latency, window::Window};
use lattice_protocol::Thresholds;

const FIRST_SHUN_MS: u64 = 1000;
const LONGEST_SHUN_MS: u64 = 30_000;

pub struct Link {
    pub window: Window,
    pub whole: Whole,
    pub chunk_latency: Latency,
    /// Apart from the chunks', since a chain's backers alone decide it.
    pub bundle_latency: Latency,
    /// Checks are fetching, here or for a block that is late, so rebuilds must leave them the links.
    pub is_needed_by_checks: bool,
    pub shuns_depots_until: u64,
    /// For how long depots were last shunned, unless they have since completed a fetch.
    pub shun_ms: u64,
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
            shun_ms: 0,
        }
    }

    /// Each block has other depots, so a network with many silent validators would cost every check a
    /// time-out. Holders are asked in one order, which soon leaves those out. But a network that is short
    /// of CPU has a late depot now and then, and needs parcels most. So the pause begins short.
    pub fn shun_depots(&mut self, now: u64) {
        if self.trusts_depots(now) {
            self.shun_ms = (4 * self.shun_ms).clamp(FIRST_SHUN_MS, LONGEST_SHUN_MS);
            self.shuns_depots_until = now + self.shun_ms;
        }
    }

    pub fn trusts_depots(&self, now: u64) -> bool {
        now >= self.shuns_depots_until
    }
}
