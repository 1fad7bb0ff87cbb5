//! A clock for timers. The runtime's own is the wall clock, which can be set at any moment.

use commonware_runtime::{deterministic, tokio};
use lattice_store::{WithRoom, disk::WithDisk};
use std::{
    sync::LazyLock,
    time::{Instant, SystemTime, UNIX_EPOCH},
};

pub trait Monotonic {
    /// Milliseconds on a clock that nobody sets. Only differences within one process have meaning.
    fn monotonic_ms(&self) -> u64;

    /// The same on a clock that nobody speeds up either. A time daemon can slew the other by 8%.
    fn unslewed_ms(&self) -> u64 {
        self.monotonic_ms()
    }
}

impl Monotonic for tokio::Context {
    fn monotonic_ms(&self) -> u64 {
        // It starts far from zero, as the simulator's does, so that zero means "long ago".
        static START: LazyLock<(SystemTime, Instant)> =
            LazyLock::new(|| (SystemTime::now(), Instant::now()));
        let (wall, instant) = *START;
        (wall.duration_since(UNIX_EPOCH).unwrap_or_default() + instant.elapsed()).as_millis() as u64
    }

    #[cfg(target_os = "linux")]
    fn unslewed_ms(&self) -> u64 {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::MonotonicRaw);
        now.tv_sec as u64 * 1000 + now.tv_nsec as u64 / 1_000_000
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

    fn unslewed_ms(&self) -> u64 {
        self.inner().unslewed_ms()
    }
}

impl<E: Monotonic> Monotonic for WithRoom<E> {
    fn monotonic_ms(&self) -> u64 {
        self.inner().monotonic_ms()
    }

    fn unslewed_ms(&self) -> u64 {
        self.inner().unslewed_ms()
    }
}
