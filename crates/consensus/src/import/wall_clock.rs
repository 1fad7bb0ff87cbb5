//! The wall clock as the relay chain believes it.
//!
//! Relay time never falls, so following a clock that is wrongly ahead does lasting harm, while
//! following one that is behind does none. So a jump forward is believed only once it has lasted.

use crate::timing::CLOCK_SLACK_MS;

/// If the jump was a correction, validators refuse hand-ins for this long, as the relay chain seems
/// stale.
const DOUBT_MS: u64 = 60_000;

/// Offsets are the wall clock less the monotonic clock.
#[derive(Default)]
pub struct WallClock {
    believed: Option<i64>,
    /// The offset after a jump forward, and when it was first seen.
    doubted: Option<(i64, u64)>,
}

impl WallClock {
    pub fn read(&mut self, wall_ms: u64, monotonic_ms: u64) -> u64 {
        let offset = wall_ms as i64 - monotonic_ms as i64;
        let jumped_from = |before: i64| offset > before + CLOCK_SLACK_MS as i64;
        if let Some(believed) = self.believed.filter(|&believed| jumped_from(believed)) {
            self.doubted.take_if(|(doubted, _)| jumped_from(*doubted));
            let (_, since_ms) = *self.doubted.get_or_insert_with(|| {
                let by_ms = offset - believed;
                tracing::warn!(
                    by_ms,
                    "the clock has jumped ahead; log time waits to see if it lasts"
                );
                (offset, monotonic_ms)
            });
            if monotonic_ms < since_ms + DOUBT_MS {
                return monotonic_ms.saturating_add_signed(believed);
            }
        }
        (self.believed, self.doubted) = (Some(offset), None);
        wall_ms
    }
}
