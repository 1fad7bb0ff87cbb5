//! What time it is by the peers' clocks, for a validator whose own may be holding up a quorum.
//!
//! One that starts during a stall has seen no block in time, so it cannot tell its slow clock from
//! a leader's fast one. But a time that a third and one have reached, an honest clock has reached.
//! Each peer tells only its own clock, so a lead cannot be handed round and grow.

use lattice_protocol::{Signers, Thresholds, ValidatorIndex};
use std::collections::BTreeMap;

/// A hostile leader can make everybody ask everybody, so this is seldom. Answers count this long.
const ASK_AGAIN_MS: u64 = 10_000;

#[derive(Default)]
pub struct PeersClocks {
    /// The leaders whose blocks were ahead of our clock since it last asked.
    early: Signers,
    /// When that was, by the monotonic clock.
    asked_ms: Option<u64>,
    /// Each peer's time, and when it came. A late answer only makes a clock seem slow.
    told: BTreeMap<ValidatorIndex, (u64, u64)>,
}

impl PeersClocks {
    /// Notes a block that is ahead of our clock. Says whether its leaders are too many to be liars.
    /// Blocks from other slow clocks may be final meanwhile, so that there is no stall.
    pub fn note_early(&mut self, thresholds: Thresholds, leader: ValidatorIndex) -> bool {
        self.early.insert(leader);
        self.early.len() > thresholds.faulty()
    }

    fn has_asked(&self, now_ms: u64) -> bool {
        self.asked_ms.is_some_and(|asked_ms| now_ms < asked_ms + ASK_AGAIN_MS)
    }

    /// Whether to ask now.
    pub fn ask(&mut self, now_ms: u64) -> bool {
        let is_due = !self.has_asked(now_ms);
        if is_due {
            *self = Self { asked_ms: Some(now_ms), ..Self::default() };
        }
        is_due
    }

    pub fn note(&mut self, peer: ValidatorIndex, time_ms: u64, now_ms: u64) {
        if self.has_asked(now_ms) {
            self.told.insert(peer, (time_ms, now_ms));
        }
    }

    /// The latest time that a third and one have reached, or zero.
    pub fn read(&self, thresholds: Thresholds, now_ms: u64) -> u64 {
        if !self.has_asked(now_ms) {
            return 0;
        }
        let now = |&(time_ms, came_ms): &(u64, u64)| time_ms.saturating_add(now_ms - came_ms);
        let mut times: Vec<_> = self.told.values().map(now).collect();
        times.sort_unstable();
        times.into_iter().nth_back(thresholds.faulty()).unwrap_or(0)
    }
}

#[cfg(test)]
#[test]
fn a_third_cannot_move_the_time_either_way() {
    let thresholds = lattice_relay::testing::Net::new(7, 0).validator_set.thresholds();
    for lie_ms in [0, u64::MAX] {
        let mut clocks = PeersClocks::default();
        assert_eq!([0, 9999].map(|now_ms| clocks.ask(now_ms)), [true, false]);
        [0, 1, 0, 1].into_iter().for_each(|liar| clocks.note(liar, lie_ms, 0));
        assert_eq!(clocks.read(thresholds, 0), 0);
        (2..5).for_each(|honest| clocks.note(honest, 5000, 0));
        assert_eq!(clocks.read(thresholds, 70), 5070);
        assert_eq!(clocks.read(thresholds, ASK_AGAIN_MS), 0);
    }
}
