//! How long a block's rules may run on the reference core. No verdict depends on it.

use crate::PartCount;

/// What a block is given beside its declared time: to start a worker and load the code, the same for
/// each further part, and for each part to take in a MiB of the bundle.
const START_MS: u64 = 25;
const PART_MS: u64 = 6;
const MIB_MS: u64 = 2;

/// A block's time, for all its parts together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunTime {
    pub ms: u64,
}

impl RunTime {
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

    /// Beyond this, a backer declines it. It is the lower limit, so that what honest backers pass
    /// does not lapse by chance.
    pub fn backing_limit_ms(self) -> u64 {
        3 * self.ms / 2
    }
}
