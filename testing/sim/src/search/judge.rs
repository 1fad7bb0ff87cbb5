//! Scores strategies.

use super::{
    Strategy,
    play::{Patience, longest_wait_ms},
};
use crate::Failure;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    fmt,
    sync::{Arc, OnceLock},
};

/// An honest block's longest wait, with a strategy and with silent liars.
#[derive(Clone, Debug)]
pub struct Score {
    /// An error if another promise was broken, which outweighs any wait.
    pub wait_ms: Result<u64, Failure>,
    pub control_ms: u64,
}

impl Score {
    /// Many stalls last for a lap of leaders, which is short in a small network. The ratio shows
    /// them long before the wait nears the promised limit.
    pub fn ratio(&self) -> f64 {
        let ratio = |&wait_ms: &u64| wait_ms as f64 / self.control_ms.max(1) as f64;
        self.wait_ms.as_ref().map_or(f64::INFINITY, ratio)
    }

    pub fn reaches(&self, limit_ms: u64) -> bool {
        !self.wait_ms.as_ref().is_ok_and(|&wait_ms| wait_ms < limit_ms)
    }
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = |ms: u64| ms as f64 / 1000.0;
        match &self.wait_ms {
            Ok(wait_ms) => write!(
                f,
                "a block waited {:.1} s, which is {:.1} times the {:.1} s with silent liars",
                seconds(*wait_ms),
                self.ratio(),
                seconds(self.control_ms),
            ),
            Err(failure) => write!(f, "{failure:?}"),
        }
    }
}

/// A control's longest wait, once some thread has played it.
type Control = Arc<OnceLock<Result<u64, Failure>>>;

/// Plays strategies, and each of their controls once.
pub struct Judge {
    patience: Patience,
    controls: Mutex<BTreeMap<String, Control>>,
}

impl Judge {
    /// A run ends early once a block has waited `wait_ms`, or so many packets have been sent.
    pub fn new(wait_ms: u64, packets: u64) -> Self {
        Self { patience: Patience { wait_ms, packets }, controls: Mutex::default() }
    }

    pub fn score(&self, strategy: &Strategy) -> Score {
        let control = strategy.control();
        let slot = self.controls.lock().entry(control.to_string()).or_default().clone();
        match slot.get_or_init(|| longest_wait_ms(&control, self.patience)).clone() {
            Ok(control_ms) => {
                Score { wait_ms: longest_wait_ms(strategy, self.patience), control_ms }
            }
            failure => Score { wait_ms: failure, control_ms: 0 },
        }
    }
}
