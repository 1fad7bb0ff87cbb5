//! The scenario's clock.

use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::time::Instant;

pub fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

#[derive(Clone, Copy)]
pub struct Clock {
    /// Its zero, in milliseconds since 1970.
    pub started_ms: u64,
    zero: Instant,
}

impl Clock {
    pub fn starting_at(started_ms: u64) -> Self {
        let zero =
            Instant::now() + Duration::from_millis(started_ms) - Duration::from_millis(unix_ms());
        Self { started_ms, zero }
    }

    pub fn now_ms(&self) -> u64 {
        self.zero.elapsed().as_millis() as u64
    }

    pub fn instant(&self, at_ms: u64) -> Instant {
        self.zero + Duration::from_millis(at_ms)
    }

    pub async fn until(&self, at_ms: u64) {
        tokio::time::sleep_until(self.instant(at_ms)).await;
    }
}
