//! Whether any rules can run here.
//!
//! A chain's rules may be able to make their own runs fail, so a failure is only the reason to try the toy.

use crate::{Rules, Sandbox};
use lattice_executor::{Fault, Limits, toy};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Default)]
pub(crate) struct Health {
    is_in_doubt: AtomicBool,
    fault: Mutex<Option<Fault>>,
}

impl Health {
    pub fn doubt(&self) {
        self.is_in_doubt.store(true, Relaxed);
    }
}

impl Rules {
    /// Rules that any sound machine runs at once on an empty bundle.
    pub fn toy() -> Self {
        let limits = Limits { fuel: toy::fuel_for(0, 0), memory_bytes: 1 << 20 };
        Self { hash: [0; 32], module: toy::module(0).into(), limits }
    }
}

impl Sandbox {
    /// Whether a worker has failed since the last [examination](Self::examine) began.
    pub fn is_in_doubt(&self) -> bool {
        self.health.is_in_doubt.load(Relaxed)
    }

    /// Runs the toy, and waits for that. One worker's death is no [fault](Self::fault) of the sandbox.
    pub fn examine(&self) {
        self.health.is_in_doubt.store(false, Relaxed);
        let run = || self.start(Rules::toy(), [0; 32], Default::default()).finish();
        let fault = run().or_else(|_| run()).err();
        *self.health.fault.lock() = fault;
    }

    /// Why no rules could run at the last [examination](Self::examine), if none could.
    pub fn fault(&self) -> Option<Fault> {
        self.health.fault.lock().clone()
    }
}
