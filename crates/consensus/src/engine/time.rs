//! The engine's clock, which can be slowed and put forward.
//!
//! The engine's time-outs are fixed. On a network that is slower than they allow, it would give up
//! on every view for ever. Slowing its clock is how they are lengthened, and a jump ends them.

use lattice_store::disk::Dial;
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::sync::Notify;

/// The engine's time. It never runs backwards, even if the machine's does.
#[derive(Clone)]
pub struct EngineTime(Arc<Mutex<Reading>>);

struct Reading {
    real: SystemTime,
    engine: SystemTime,
    stretch_percent: u32,
    jumps: Arc<Notify>,
}

impl EngineTime {
    pub fn new(now: SystemTime) -> Self {
        Self(Arc::new(Mutex::new(Reading {
            real: now,
            engine: now,
            stretch_percent: 100,
            jumps: Arc::default(),
        })))
    }

    /// From now on the engine's waits take this share of their nominal length, at least 100%.
    pub fn stretch(&self, now: SystemTime, percent: u32) {
        self.at(now);
        self.0.lock().stretch_percent = percent.max(100);
    }

    /// Ends all of the engine's waits. None may be longer than `by`.
    pub fn jump(&self, by: Duration) {
        let mut reading = self.0.lock();
        reading.engine += by;
        reading.jumps.notify_waiters();
    }
}

impl Dial for EngineTime {
    fn at(&self, now: SystemTime) -> SystemTime {
        let reading = &mut *self.0.lock();
        let passed = now.duration_since(reading.real).unwrap_or_default();
        reading.engine += passed * 100 / reading.stretch_percent;
        reading.real = now;
        reading.engine
    }

    fn real_length(&self, nominal: Duration) -> Duration {
        nominal.saturating_mul(self.0.lock().stretch_percent) / 100
    }

    fn wait(
        self,
        wait: impl Future<Output = ()> + Send + 'static,
    ) -> impl Future<Output = ()> + Send + 'static {
        let jump = self.0.lock().jumps.clone().notified_owned();
        async {
            tokio::select! {
                biased;
                () = wait => {}
                () = jump => {}
            }
        }
    }
}
