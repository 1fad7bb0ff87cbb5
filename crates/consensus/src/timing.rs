//! The relay chain's timers. They decide who waits for whom, and never what is final.

use lattice_protocol::Params;

/// How far a block's time may be ahead of a voter's clock.
pub const CLOCK_SLACK_MS: u64 = 1000;

/// A relay chain with a shorter block time has several blocks under way while a beacon is made.
const SLOW_PACE_MS: u64 = 500;
/// How long after a leader hears a beacon the claims that it draws have reached it.
const CLAIMS_MS: u64 = 100;

#[derive(Clone, Copy)]
pub struct Timing {
    pub block_time_ms: u64,
    pub leader_timeout_ms: u64,
}

impl Timing {
    pub fn new(params: &Params) -> Self {
        Self {
            block_time_ms: params.block_time_ms.into(),
            leader_timeout_ms: params.leader_timeout_ms.into(),
        }
    }

    /// The time between empty blocks. It fits inside the wait for a leader, so that being idle
    /// does not make a silent leader cost more.
    pub fn heartbeat_ms(self) -> u64 {
        (self.block_time_ms + self.leader_timeout_ms / 2).min(1000).max(self.block_time_ms)
    }

    /// When to propose on a parent, made at `since_ms`, whose beacon was heard at `heard_ms`. On a
    /// slow relay chain, a block that just misses the beacon costs as much as any other, and draws
    /// nobody.
    pub fn after_beacon_ms(self, since_ms: u64, heard_ms: Option<u64>) -> u64 {
        let earliest_ms = since_ms + self.block_time_ms;
        let grace_ms =
            if self.block_time_ms < SLOW_PACE_MS { 0 } else { self.block_time_ms * 3 / 4 };
        let latest_ms = earliest_ms + grace_ms.min(self.leader_timeout_ms / 3);
        heard_ms.map_or(latest_ms, |heard_ms| (heard_ms + CLAIMS_MS).clamp(earliest_ms, latest_ms))
    }

    /// A view that lasts this long is late, even for an idle relay chain.
    pub fn late_ms(self) -> u64 {
        self.heartbeat_ms() + self.leader_timeout_ms / 8
    }

    /// A view that we give up after this long has timed out, and was not cut short.
    pub fn timed_out_ms(self) -> u64 {
        self.leader_ms() - self.leader_timeout_ms / 16
    }

    /// The shortest deadline of a view, whether or not its leader has proposed.
    pub fn leader_ms(self) -> u64 {
        self.block_time_ms + self.leader_timeout_ms
    }
}

#[cfg(test)]
#[test]
fn only_a_slow_log_waits_for_a_beacon_and_never_for_long() {
    let [fast, slow] =
        [250, 800].map(|block_time_ms| Timing::new(&Params::with_block_time(block_time_ms)));
    assert_eq!(fast.after_beacon_ms(1000, None), 1250);
    let heard = [Some(1100), Some(1900), Some(9000), None];
    assert_eq!(heard.map(|at| slow.after_beacon_ms(1000, at)), [1800, 2000, 2400, 2400]);
    let impatient = Timing { block_time_ms: 5000, leader_timeout_ms: 300 };
    assert!(impatient.after_beacon_ms(0, None) < impatient.timed_out_ms());
}
