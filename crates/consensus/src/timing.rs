//! The log's timers. They decide who waits for whom, and never what is final.

use lattice_protocol::Params;

/// How far a block's time may be ahead of a voter's clock.
pub const CLOCK_SLACK_MS: u64 = 1000;

/// A log with a shorter pace has several blocks under way while a beacon is made.
const SLOW_PACE_MS: u64 = 500;
/// How long after a leader hears a beacon the claims that it draws have reached it.
const CLAIMS_MS: u64 = 100;

#[derive(Clone, Copy)]
pub struct Timing {
    pub pace_ms: u64,
    pub patience_ms: u64,
}

impl Timing {
    pub fn new(params: &Params) -> Self {
        Self { pace_ms: params.pace_ms.into(), patience_ms: params.patience_ms.into() }
    }

    /// The time between empty blocks. It fits inside the wait for a leader, so that being idle
    /// does not make a silent leader cost more.
    pub fn heartbeat_ms(self) -> u64 {
        (self.pace_ms + self.patience_ms / 2).min(1000).max(self.pace_ms)
    }

    /// When to propose on a parent, made at `since_ms`, whose beacon was heard at `heard_ms`. On a
    /// slow log, a block that just misses the beacon costs as much as any other, and draws nobody.
    pub fn after_beacon_ms(self, since_ms: u64, heard_ms: Option<u64>) -> u64 {
        let paced_ms = since_ms + self.pace_ms;
        let grace_ms = if self.pace_ms < SLOW_PACE_MS { 0 } else { self.pace_ms * 3 / 4 };
        let latest_ms = paced_ms + grace_ms.min(self.patience_ms / 3);
        heard_ms.map_or(latest_ms, |heard_ms| (heard_ms + CLAIMS_MS).clamp(paced_ms, latest_ms))
    }

    /// A view that lasts this long is late, even for an idle log.
    pub fn late_ms(self) -> u64 {
        self.heartbeat_ms() + self.patience_ms / 8
    }

    /// A view that we give up after this long has timed out, and was not cut short.
    pub fn timed_out_ms(self) -> u64 {
        self.leader_ms() - self.patience_ms / 16
    }

    pub fn leader_ms(self) -> u64 {
        self.pace_ms + self.patience_ms
    }

    pub fn certification_ms(self) -> u64 {
        self.pace_ms + 2 * self.patience_ms
    }
}

/// How long something has lately taken, so that a slow network is not also flooded with retries.
#[derive(Clone, Copy, Default)]
pub struct Usual {
    ms: u64,
}

impl Usual {
    pub fn observe(&mut self, ms: u64) {
        self.ms = (self.ms * 7 + ms.min(60_000)).div_ceil(8);
    }

    /// When to stop expecting it.
    pub fn overdue_ms(self, least_ms: u64, most_ms: u64) -> u64 {
        (self.ms * 5 / 2).min(most_ms).max(least_ms)
    }
}

#[cfg(test)]
#[test]
fn only_a_slow_log_waits_for_a_beacon_and_never_for_long() {
    let [fast, slow] = [250, 800].map(|pace_ms| Timing::new(&Params::paced(pace_ms)));
    assert_eq!(fast.after_beacon_ms(1000, None), 1250);
    let heard = [Some(1100), Some(1900), Some(9000), None];
    assert_eq!(heard.map(|at| slow.after_beacon_ms(1000, at)), [1800, 2000, 2400, 2400]);
    let impatient = Timing { pace_ms: 5000, patience_ms: 300 };
    assert!(impatient.after_beacon_ms(0, None) < impatient.timed_out_ms());
}
