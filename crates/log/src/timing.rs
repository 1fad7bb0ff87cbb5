//! The log's timers. They decide who waits for whom, and never what is final.

use lattice_protocol::Params;

/// How far a block's time may be ahead of a voter's clock.
pub const CLOCK_SLACK_MS: u64 = 1000;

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
