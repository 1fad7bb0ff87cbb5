//! How long a block's rules may run on the reference core. No verdict depends on it.

use crate::PartCount;

/// What a block is given beside its declared time: to start a worker and load the code, the same for
/// each further part, and for each part to take in a MiB of the bundle.
const START_MS: u64 = 25;
const PART_MS: u64 = 6;
const MIB_MS: u64 = 2;
/// A longer run could not end within the promised minute, under whichever engine.
const LONGEST_RUN_MS: u64 = 40_000;

/// A block's time, for all its parts together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunTime {
    pub ms: u64,
}

impl RunTime {
    /// The registrar counts this much to start a block or a part, which is what it usually takes.
    pub const USUAL_START_MS: u64 = PART_MS;
    /// The rest of a block's time to start is for noise, so no chain may use it up in every block.
    pub const SLACK_MS: u64 = START_MS - Self::USUAL_START_MS;

    pub fn new(declared_ms: u32, bundle_bytes: u32, parts: PartCount) -> Self {
        let (parts, mib) = (u64::from(parts.get()), u64::from(bundle_bytes >> 20));
        Self {
            ms: u64::from(declared_ms) + START_MS + (parts - 1) * PART_MS + parts * mib * MIB_MS,
        }
    }

    /// Beyond this, a validator calls an included block late (R19).
    pub fn limit_ms(self) -> u64 {
        2 * self.ms
    }

    /// What counts against the block of a run that has taken `all_ms`, and would have taken
    /// `compiled_ms` as compiled code.
    pub fn counted_ms(self, all_ms: u64, compiled_ms: u64) -> u64 {
        compiled_ms.max(all_ms.saturating_mul(self.limit_ms()) / LONGEST_RUN_MS)
    }

    /// Beyond this, a backer declines it. It is the lower limit, so that what honest backers pass
    /// does not lapse by chance.
    pub fn backing_limit_ms(self) -> u64 {
        3 * self.ms / 2
    }
}
