//! A clock for timers. The runtime's own is the wall clock, which can be set at any moment.

use commonware_runtime::{deterministic, tokio};
use lattice_store::disk::WithDisk;
use std::{
    sync::LazyLock,
    time::{Instant, SystemTime, UNIX_EPOCH},
};

pub trait Monotonic {
    /// Milliseconds on a clock that nobody sets. Only differences within one process have meaning.
    fn monotonic_ms(&self) -> u64;
}

impl Monotonic for tokio::Context {
    fn monotonic_ms(&self) -> u64 {
        // It starts far from zero, as the simulator's does, so that zero means "long ago".
        static START: LazyLock<(SystemTime, Instant)> =
            LazyLock::new(|| (SystemTime::now(), Instant::now()));
        let (wall, instant) = *START;
        (wall.duration_since(UNIX_EPOCH).unwrap_or_default() + instant.elapsed()).as_millis() as u64
    }
}

impl Monotonic for deterministic::Context {
    fn monotonic_ms(&self) -> u64 {
        crate::now_ms(self)
    }
}

/// A simulated machine's skew moves only its wall clock.
impl<E: Monotonic, D> Monotonic for WithDisk<E, D> {
    fn monotonic_ms(&self) -> u64 {
        self.inner().monotonic_ms()
    }
}
