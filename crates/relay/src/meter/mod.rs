//! The meter lends chains the capacity that nobody is using.
//!
//! A chain's *floor* is its rate and its credit, which depend on nobody else. Beyond that it needs a
//! *grant*. After each relay block, the chains that are short of their floor get grants in turns, until
//! all that can become pending is what the machines clear in time under the worst attack.
//! Nothing that another chain or a validator does takes a grant back.
//!
//! In a [`shortage`] the floors need grants too.

mod loan;
mod shortage;
mod turns;

pub(crate) use loan::Loan;
pub use loan::{BORROWING_BURST, SAVINGS_MS};

use crate::{Chain, State, work::Work};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{ChainName, Header, ValidatorSet, window};
pub(crate) use shortage::Shortage;
use std::collections::BTreeSet;

/// Every block may run for twice what it declares, so the pool has only the time that the registrar sells.
const POOL_OF_TIME_MS: u64 = 24_000;
/// Bytes cannot overrun. The rest of a block's minute goes to its other steps.
const POOL_OF_BYTES_MS: u64 = 36_000;
/// The blocks that are granted may run so far ahead of the genesis's blocks a second.
const BLOCKS_AHEAD_US: u64 = 2_000_000;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Meter {
    /// The chains that were short of their floor at the last relay block. No other costs it anything.
    borrowers: BTreeSet<ChainName>,
    /// The last turn that was served. A chain that comes later begins here, so idleness saves up none.
    turn_ms: u64,
    /// When the genesis's blocks a second have paid for all that were granted, or included without that.
    blocks_paid_us: u64,
    shortage: Shortage,
}

/// What is left to lend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FreeRoom {
    pub cpu_ms: u64,
    pub bytes: u64,
}

impl Meter {
    fn has_blocks(&self, time_ms: u64) -> bool {
        self.blocks_paid_us < time_ms.saturating_mul(1000).saturating_add(BLOCKS_AHEAD_US)
    }

    fn charge_blocks(&mut self, validator_set: &ValidatorSet, time_ms: u64, count: u64) {
        let each_second = u64::from(validator_set.params().machines.blocks_per_s).max(1);
        let (now_us, price_us) =
            (time_ms.saturating_mul(1000), |count: u64| count * 1_000_000 / each_second);
        // Floors can exceed that rate for long after an outage, and that is no reason not to lend
        // afterwards. No turn has as many blocks as the widest window.
        let latest_us = now_us.saturating_add(BLOCKS_AHEAD_US + price_us(window(1)));
        self.blocks_paid_us =
            self.blocks_paid_us.max(now_us).saturating_add(price_us(count)).min(latest_us);
    }
}

fn pool(validator_set: &ValidatorSet) -> Work {
    let (thresholds, machines) = (validator_set.thresholds(), validator_set.params().machines);
    let cleared = |ms| Work::cleared(thresholds, machines, ms);
    Work { ms: cleared(POOL_OF_TIME_MS).ms, ..cleared(POOL_OF_BYTES_MS) }
}

impl State {
    /// The most that can be pending on this chain until it is granted more.
    fn committed(&self, chain: &Chain) -> Work {
        Work::credit(&chain.reserved()).or_more(self.pending_work(chain).plus(chain.loan.grant))
    }

    fn free(&self, validator_set: &ValidatorSet) -> Work {
        // Chains that are yet to arrive keep their room.
        let all = self.with_away_chains();
        pool(validator_set).less(all.chains().map(|chain| all.committed(chain)).sum())
    }

    pub fn free_room(&self, validator_set: &ValidatorSet) -> FreeRoom {
        let free = if self.is_in_shortage() { Work::default() } else { self.free(validator_set) };
        let Work { ms: cpu_ms, bytes, .. } = free;
        FreeRoom { cpu_ms, bytes }
    }

    /// How many chains want more than their floor.
    pub fn borrowers(&self) -> usize {
        self.meter.borrowers.len()
    }

    /// Whether the chain's floor has room for this block now. If not, it needs a grant.
    pub(crate) fn is_within_floor(&self, chain: &Chain, header: &Header) -> bool {
        chain.next_token_ms() <= self.time_ms
            && self.vet_own_credit(chain, header).is_ok()
            && !chain.awaits_turn(header.number)
    }

    /// Pays for a block that has just become pending.
    pub(crate) fn spend(&mut self, validator_set: &ValidatorSet, header: &Header, is_lent: bool) {
        let (time_ms, name) = (self.time_ms, &header.chain);
        if self.chains[name].loan.grant.blocks == 0 {
            self.meter.charge_blocks(validator_set, time_ms, 1);
        }
        self.edit_chain(name).spend(header, time_ms, is_lent);
        if self.chains[name].may_borrow() {
            self.meter.borrowers.insert(name.clone());
        }
    }
}
