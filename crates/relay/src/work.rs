//! What blocks take of a validator, and the machines that some pending work needs.

use lattice_protocol::{Allowance, CREDIT_MS, Header, Machines, RunTime, Thresholds};
use std::iter::Sum;

/// Beside its rules, a block takes this long to start, and this long for each MiB to rebuild.
const BLOCK_MS: u64 = RunTime::USUAL_START_MS;
const MIB_MS: u64 = 4;
/// Beside its bundle, it takes these bytes for requests and proofs, and this share for spare chunks.
const BLOCK_BYTES: u64 = 84_000;
const SPARE_PERCENT: u64 = 9;
/// A queue that is fuller than this has long waits.
const BUSY_PERCENT: u128 = 80;
/// A producer hands each block to so many.
const BACKERS: usize = 3;
/// In a large network most validators begin a late block only after its grace, and then all must run
/// it for twice its time. With this much for each worker, that ends within the minute.
const LARGEST_BLOCKS_MS: u64 = 16_000;

/// What some blocks take of a validator that checks them all.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Work {
    pub ms: u64,
    pub bytes: u64,
    pub blocks: u64,
    /// Of credits: the time of one largest block of each chain.
    pub largest_ms: u64,
}

impl Work {
    pub fn block(cpu_ms: u32, bundle_bytes: u32) -> Self {
        let bundle_bytes = u64::from(bundle_bytes);
        Self {
            ms: u64::from(cpu_ms) + BLOCK_MS + (MIB_MS * bundle_bytes).div_ceil(1 << 20),
            bytes: BLOCK_BYTES + bundle_bytes * (100 + SPARE_PERCENT) / 100,
            blocks: 1,
            largest_ms: 0,
        }
    }

    /// Each further part starts anew.
    pub fn declared(header: &Header, cpu_ms: u32) -> Self {
        let whole = Self::block(cpu_ms, header.bundle_bytes);
        Self { ms: whole.ms + BLOCK_MS * u64::from(header.parts.get() - 1), ..whole }
    }

    pub fn mean(allowance: &Allowance) -> Self {
        Self::block(allowance.mean_cpu_ms(), allowance.mean_bundle_bytes())
    }

    /// The mean blocks of 30 s, or the largest block if that is more.
    pub fn credit(allowance: &Allowance) -> Self {
        let blocks = CREDIT_MS.div_ceil(allowance.interval_ms.max(1).into());
        let largest = Self::block(allowance.reservation.cpu_ms, allowance.limits.bundle_bytes);
        Self { largest_ms: largest.ms, ..Self::mean(allowance).times(blocks).or_more(largest) }
    }

    pub fn times(self, count: u64) -> Self {
        self.join(self, |one, _| one.saturating_mul(count))
    }

    pub fn is_within(self, most: Self) -> bool {
        self.ms <= most.ms
            && self.bytes <= most.bytes
            && self.blocks <= most.blocks
            && self.largest_ms <= most.largest_ms
    }

    /// The higher of each pair.
    pub fn or_more(self, other: Self) -> Self {
        self.join(other, u64::max)
    }

    fn join(self, other: Self, each: impl Fn(u64, u64) -> u64) -> Self {
        let (ms, bytes) = (each(self.ms, other.ms), each(self.bytes, other.bytes));
        let largest_ms = each(self.largest_ms, other.largest_ms);
        Self { ms, bytes, blocks: each(self.blocks, other.blocks), largest_ms }
    }

    /// The least machines that work this off in 30 s, with a third silent and every block disputed.
    /// A block then needs its backers, and `faulty` + 1 verdicts of the honest validators.
    pub fn needs(self, thresholds: Thresholds) -> Machines {
        let honest = thresholds.size() - thresholds.faulty();
        let checks = (thresholds.faulty() + 1 + BACKERS).min(honest) as u128;
        let time = BUSY_PERCENT * u128::from(CREDIT_MS) * honest as u128;
        let each_ms = |total: u64| (u128::from(total) * checks * 100).div_ceil(time);
        let count = |count: u128| count.try_into().unwrap_or(u32::MAX);
        let is_large = checks < honest as u128;
        let for_lapses = if is_large { self.largest_ms.div_ceil(LARGEST_BLOCKS_MS) } else { 0 };
        Machines {
            workers: count(each_ms(self.ms).max(for_lapses.into())),
            // A third of what a validator sends may go to liars.
            link_mbit: count((each_ms(self.bytes) * 8 * 3 / 2).div_ceil(1000)),
            blocks_per_s: count((u128::from(self.blocks) * 1000).div_ceil(CREDIT_MS.into())),
        }
    }
}

impl Sum for Work {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, one| sum.join(one, u64::saturating_add))
    }
}
