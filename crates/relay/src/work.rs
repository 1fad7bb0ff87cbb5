//! What blocks take of a validator, and the machines that some pending work needs.

use borsh::{BorshDeserialize, BorshSerialize};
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
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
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

    pub fn largest(allowance: &Allowance) -> Self {
        Self::block(allowance.reservation.cpu_ms, allowance.limits.bundle_bytes)
    }

    /// The mean blocks of 30 s, or the largest block if that is more.
    pub fn credit(allowance: &Allowance) -> Self {
        let blocks = CREDIT_MS.div_ceil(allowance.interval_ms.max(1).into());
        let largest = Self::largest(allowance);
        Self { largest_ms: largest.ms, ..Self::mean(allowance).times(blocks).or_more(largest) }
    }

    pub fn times(self, count: u64) -> Self {
        self.join(self, |one, _| one.saturating_mul(count))
    }

    /// Rounded up.
    pub fn part(self, parts: u64) -> Self {
        self.join(self, |one, _| one.div_ceil(parts))
    }

    pub fn plus(self, other: Self) -> Self {
        self.join(other, u64::saturating_add)
    }

    /// What it has more of than `other`.
    pub fn less(self, other: Self) -> Self {
        self.join(other, u64::saturating_sub)
    }

    pub fn is_none(self) -> bool {
        self.is_within(Self::default())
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

    pub fn or_less(self, other: Self) -> Self {
        self.join(other, u64::min)
    }

    fn join(self, other: Self, each: impl Fn(u64, u64) -> u64) -> Self {
        let (ms, bytes) = (each(self.ms, other.ms), each(self.bytes, other.bytes));
        let largest_ms = each(self.largest_ms, other.largest_ms);
        Self { ms, bytes, blocks: each(self.blocks, other.blocks), largest_ms }
    }

    /// The time and the bytes that these machines work off in `ms` [at the worst](worst_case).
    pub fn cleared(thresholds: Thresholds, machines: Machines, ms: u64) -> Self {
        let (checks, honest) = worst_case(thresholds);
        let all = |each_ms: u128| u64::try_from(each_ms * u128::from(ms) * honest / checks);
        Self {
            ms: all(machines.workers.into()).unwrap_or(u64::MAX),
            bytes: all(u128::from(machines.link_mbit) * 1000 * 2 / (8 * 3)).unwrap_or(u64::MAX),
            ..Self::default()
        }
    }

    /// The least machines that work this off in 30 s [at the worst](worst_case).
    pub fn needs(self, thresholds: Thresholds) -> Machines {
        let (checks, honest) = worst_case(thresholds);
        let time = BUSY_PERCENT * u128::from(CREDIT_MS) * honest;
        let each_ms = |total: u64| (u128::from(total) * checks * 100).div_ceil(time);
        let count = |count: u128| count.try_into().unwrap_or(u32::MAX);
        let is_large = checks < honest;
        let for_lapses = if is_large { self.largest_ms.div_ceil(LARGEST_BLOCKS_MS) } else { 0 };
        Machines {
            workers: count(each_ms(self.ms).max(for_lapses.into())),
            // A third of what a validator sends may go to liars.
            link_mbit: count((each_ms(self.bytes) * 8 * 3 / 2).div_ceil(1000)),
            blocks_per_s: count((u128::from(self.blocks) * 1000).div_ceil(CREDIT_MS.into())),
        }
    }
}

/// With a third silent and every block disputed, a block needs its backers and `faulty` + 1 verdicts.
/// Gives those checks, and the honest validators who share them.
fn worst_case(thresholds: Thresholds) -> (u128, u128) {
    let honest = thresholds.size() - thresholds.faulty();
    ((thresholds.faulty() + 1 + BACKERS).min(honest) as u128, honest as u128)
}

impl Sum for Work {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), Self::plus)
    }
}
