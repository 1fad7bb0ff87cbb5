//! How far the gateway may rely on the chain as it was last proven. No I/O.
//!
//! A proof never shows that its height is the newest. While heights keep coming from validators that
//! are drawn at random, little can be missing, and posts go by them. After a gap, or any other sign of
//! news, the gateway is *in doubt* until it has had a current look.

use lattice_protocol::Params;
use std::time::{Duration, Instant};

/// A current look takes no longer while a third and one answer.
pub(super) const CONFIRM_TIME: Duration = Duration::from_secs(5);

pub(super) struct Freshness {
    pub height: u64,
    began: Instant,
    /// When that height was heard of.
    heard_at: Option<Instant>,
    /// Without a new height for so long, the network counts as unable to finalize.
    patience: Duration,
    /// When the newest current look began. A pause can fall inside one, so its end says nothing.
    current_at: Option<Instant>,
    doubted_at: Option<Instant>,
}

impl Freshness {
    pub fn new(params: &Params) -> Self {
        // A poll that is held to its end, another that fails, and two leaders who do.
        let patience_ms = 6000 + 2 * u64::from(params.block_time_ms + params.leader_timeout_ms);
        let patience = Duration::from_millis(patience_ms);
        let began = Instant::now();
        Self { height: 0, began, heard_at: None, patience, current_at: None, doubted_at: None }
    }

    /// Returns whether the height is new.
    pub fn rise(&mut self, height: u64, at: Instant) -> bool {
        if height <= self.height {
            return false;
        }
        // Liars can choose any height of those that were missed.
        if !self.is_moving() && self.current_at < Some(at) {
            self.doubt();
        }
        (self.height, self.heard_at) = (height, self.heard_at.max(Some(at)));
        true
    }

    pub fn silence(&self) -> Duration {
        self.heard_at.map_or(Duration::MAX, |at| at.elapsed())
    }

    /// The same, but since the gateway's start at most.
    pub fn outage(&self) -> Duration {
        self.silence().min(self.began.elapsed())
    }

    pub fn is_moving(&self) -> bool {
        self.silence() < self.patience
    }

    pub fn doubt(&mut self) {
        self.doubted_at = Some(Instant::now());
    }

    pub fn confirm(&mut self, began: Instant) {
        self.current_at = self.current_at.max(Some(began));
    }

    pub fn is_sure(&self) -> bool {
        self.current_at >= self.doubted_at
    }

    pub fn stays_in_doubt(&self) -> bool {
        !self.is_sure() && self.doubted_at.is_some_and(|at| at.elapsed() > CONFIRM_TIME)
    }

    /// Whether the gateway has all that was final then.
    pub fn is_current_for(&self, moment: Instant) -> bool {
        self.current_at >= Some(moment)
    }
}
