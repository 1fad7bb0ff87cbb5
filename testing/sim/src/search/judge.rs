//! Scores strategies.

use super::{
    Strategy,
    play::{Patience, Wait, longest_wait},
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
    pub wait: Result<Wait, Failure>,
    pub control_ms: u64,
}

impl Score {
    /// Many stalls last for a lap of leaders, which is short in a small network. The ratio shows
    /// them long before the wait nears the promised limit.
    pub fn ratio(&self) -> f64 {
        let ratio = |wait: &Wait| wait.ms as f64 / self.control_ms.max(1) as f64;
        self.wait.as_ref().map_or(f64::INFINITY, ratio)
    }

    pub fn reaches(&self, limit_ms: u64) -> bool {
        !self.wait.as_ref().is_ok_and(|wait| wait.ms < limit_ms)
    }

    pub fn is_cut_short(&self) -> bool {
        self.wait.as_ref().is_ok_and(|wait| wait.is_cut_short)
    }
}

impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = |ms: u64| ms as f64 / 1000.0;
        match &self.wait {
            Ok(wait) => write!(
                f,
                "a block waited {:.1} s{}, which is {:.1} times the {:.1} s with silent liars",
                seconds(wait.ms),
                if wait.is_cut_short { " before the run was cut short" } else { "" },
                self.ratio(),
                seconds(self.control_ms),
            ),
            Err(failure) => write!(f, "{failure:?}"),
        }
    }
}

/// A block that has waited this many times as long as any in the control may be in a stall.
const STALL_RATIO: u64 = 2;

/// A control's longest wait, once some thread has played it.
type Control = Arc<OnceLock<Result<Wait, Failure>>>;

/// Plays strategies, and each of their controls once.
pub struct Judge {
    patience: Patience,
    controls: Mutex<BTreeMap<String, Control>>,
}

impl Judge {
    /// A run ends early once a block has waited `wait_ms`, or it has taken so many steps to simulate.
    pub fn new(wait_ms: u64, steps: u64) -> Self {
        Self {
            patience: Patience { wait_ms, steps, stall_ms: u64::MAX },
            controls: Mutex::default(),
        }
    }

    pub fn score(&self, strategy: &Strategy) -> Score {
        self.score_within(strategy, self.patience)
    }

    /// For a strategy that has shown promise, and whose stall may have been cut short.
    pub fn score_patiently(&self, strategy: &Strategy) -> Score {
        let steps = self.patience.steps.saturating_mul(4);
        self.score_within(strategy, Patience { steps, ..self.patience })
    }

    fn score_within(&self, strategy: &Strategy, patience: Patience) -> Score {
        let control = strategy.control();
        let slot = self.controls.lock().entry(control.to_string()).or_default().clone();
        match slot.get_or_init(|| longest_wait(&control, self.patience)).clone() {
            Ok(Wait { ms: control_ms, .. }) => {
                let patience = Patience { stall_ms: STALL_RATIO * control_ms, ..patience };
                Score { wait: longest_wait(strategy, patience), control_ms }
            }
            failure => Score { wait: failure, control_ms: 0 },
        }
    }
}
