//! Which bundles are fetched whole, from one of their backers, and not as chunks.
//!
//! That is two messages for hundreds, but all the bytes come from one peer. It pays for larger
//! bundles when peers are near: over a long path one connection takes many round trips to warm up.
//!
//! On a full link it does harm. A bundle that is late is asked of the second backer too, and then as
//! chunks, and all three copies come. So for a while after that, only tiny bundles are fetched whole.

use lattice_policy::Config;
use lattice_protocol::Thresholds;

/// From nearby, bundles are fetched whole up to this many times the size for those from afar.
const NEAR_FACTOR: usize = 4;
/// A small network fetches whole what one with so many data chunks does.
const LEAST_CHUNKS: usize = 32;
/// Peers are near while some whole bundles come within this time.
const NEAR_MS: u64 = 20;
/// How long a quick bundle, or one that was late, is remembered.
const MEMORY_MS: u64 = 30_000;

pub struct Whole {
    data_chunks: usize,
    chunk_bytes: usize,
    near_until: u64,
    wary_until: u64,
    crowded_until: u64,
}

impl Whole {
    pub fn new(policy: &Config, thresholds: Thresholds) -> Self {
        Self {
            data_chunks: thresholds.data_chunks(),
            chunk_bytes: policy.whole_chunk_bytes,
            near_until: 0,
            wary_until: 0,
            crowded_until: 0,
        }
    }

    fn fits(&self, bundle_bytes: usize, factor: usize) -> bool {
        bundle_bytes <= (self.data_chunks * factor).max(LEAST_CHUNKS) * self.chunk_bytes
    }

    /// Whether any peer might ask for a bundle of this size whole.
    pub fn is_served(&self, bundle_bytes: usize) -> bool {
        self.fits(bundle_bytes, NEAR_FACTOR)
    }

    /// Whether it comes from one peer in few round trips, however cold the connection.
    pub fn is_tiny(&self, bundle_bytes: usize) -> bool {
        self.fits(bundle_bytes, 0)
    }

    pub fn is_near(&self, now: u64) -> bool {
        (self.wary_until..self.near_until).contains(&now)
    }

    pub fn is_fetched(&self, bundle_bytes: usize, now: u64) -> bool {
        self.fits(bundle_bytes, if self.is_near(now) { NEAR_FACTOR } else { 1 })
    }

    pub fn came(&mut self, took_ms: u64, now: u64) {
        if took_ms <= NEAR_MS {
            self.near_until = now + MEMORY_MS;
        }
    }

    /// A bundle came after others had been asked for it. A backer that is only silent wastes nothing.
    pub fn came_too_late(&mut self, now: u64) {
        self.crowded_until = now + MEMORY_MS;
    }

    /// Whether two needless copies are likely, and would cost more than asking for the chunks does.
    pub fn is_wasteful(&self, policy: &Config, bundle_bytes: usize, now: u64) -> bool {
        now < self.crowded_until && 2 * bundle_bytes > self.data_chunks * policy.request_bytes
    }

    pub fn was_late(&mut self, bundle_bytes: usize, now: u64) {
        if !self.fits(bundle_bytes, 1) {
            self.wary_until = now + MEMORY_MS;
        }
    }
}

#[cfg(test)]
#[test]
fn a_megabyte_is_fetched_whole_only_from_near_peers_who_keep_up() {
    let (mut whole, large) = (Whole::new(&Config::default(), Thresholds::new(600)), 1 << 20);
    whole.came(100, 1000);
    assert!(whole.is_fetched(100_000, 1000) && !whole.is_fetched(large, 1000));
    whole.came(2, 2000);
    whole.was_late(100_000, 2000);
    assert!(whole.is_fetched(large, 3000) && !whole.is_fetched(5 * large, 3000));
    whole.was_late(large, 4000);
    whole.came(2, 5000);
    assert!(!whole.is_fetched(large, 6000) && whole.is_fetched(large, 4000 + MEMORY_MS));
}
