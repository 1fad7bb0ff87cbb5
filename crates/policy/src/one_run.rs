//! In a very small network, a costly block's backers are all the checkers that it needs.
//!
//! `faulty` + 1 verdicts make a certificate whatever the draw (R6), and a backer's verdict counts. If
//! that many back a block, it is run once before it is final, and not twice in a row by everybody.

use crate::Config;
use lattice_protocol::{Candidate, Thresholds};

/// Each further backer costs the producer an upload.
const MOST_BACKERS: usize = 5;
/// A shorter check is over before a collector could call for it.
const COSTLY_MS: u32 = 50;

/// How many backers make a certificate, if they are few enough.
pub fn size(thresholds: Thresholds) -> Option<usize> {
    Some(thresholds.faulty() + 1).filter(|&count| count <= MOST_BACKERS)
}

/// Whether the others check a block only when they are called, if its backers say that it costs this.
pub fn awaits_calls(thresholds: Thresholds, cost_ms: u32) -> bool {
    size(thresholds).is_some() && cost_ms >= COSTLY_MS
}

/// How long the slower backers are waited for before others are called. Those would need `cost_ms` too,
/// and on busy machines their runs would make the next block's backers later still. Backers may lie
/// about the cost, so the block's `declared_ms` caps it.
pub fn grace_ms(config: &Config, thresholds: Thresholds, cost_ms: u32, declared_ms: u32) -> u64 {
    let most_ms = 2 * config.team_ms.min(declared_ms.into());
    if awaits_calls(thresholds, cost_ms) { most_ms.min(cost_ms.into()) } else { 0 }
}

/// What a producer's blocks have lately cost their backers.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecentCost(Option<u32>);

impl RecentCost {
    pub fn note(&mut self, candidate: &Candidate) {
        let [first, second] = candidate.backings.each_ref().map(|backing| backing.body.cost_ms);
        self.add(first.max(second));
    }

    /// It fades slowly, since each change of mind has connections warmed anew.
    fn add(&mut self, cost_ms: u32) {
        self.0 = Some(cost_ms.min(4 * COSTLY_MS).max(self.0.unwrap_or(0) / 2));
    }

    /// How many backers the next block gets. Too few cost more time than too many, so the producer
    /// goes by half of what validators do, and takes its first block to be costly.
    pub fn backers(self, thresholds: Thresholds, usual: usize) -> usize {
        let is_costly = self.0.is_none_or(|cost_ms| cost_ms >= COSTLY_MS / 2);
        size(thresholds).filter(|_| is_costly).map_or(usual, |count| count.max(usual))
    }
}

#[cfg(test)]
#[test]
fn only_costly_blocks_in_very_small_networks_get_more_backers() {
    let backers = |cost: RecentCost| [7, 10, 14, 15].map(|n| cost.backers(Thresholds::new(n), 3));
    let mut cost = RecentCost::default();
    assert_eq!(backers(cost), [3, 4, 5, 3]);
    let counts = [1, u32::MAX, 1, 1, 1, 1].map(|cost_ms| {
        cost.add(cost_ms);
        backers(cost)[2]
    });
    assert_eq!(counts, [3, 5, 5, 5, 5, 3]);
}
