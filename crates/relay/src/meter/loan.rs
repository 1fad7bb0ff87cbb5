//! One chain's account with the meter.

use super::shortage::Ration;
use crate::{Chain, REFILL_SPEED, work::Work};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{CREDIT_MS, Header};

/// The default. Whoever has given a chain a smaller burst wants it held to its rate.
pub const BORROWING_BURST: u32 = 16;
/// Bytes stay on the disks for a day, so a chain's may run only this far ahead of its own
/// rate. Disks and repair then get no more in a day than the rates allow, and a 24th.
pub const SAVINGS_MS: u64 = 3_600_000;
/// A block that lapses can take twice what it was lent, and an invalid one is checked by everybody.
const DISTRUST_MS: u64 = 3_600_000;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Loan {
    /// What it may bring whatever its floor allows. It is never more than its credit, so a chain that
    /// leaves it unused keeps nothing from others.
    pub grant: Work,
    /// How much it has been granted, as a time of its reservation. The lowest is served next.
    pub(super) turn_ms: u64,
    /// The price of all its blocks that the floor has not paid for.
    borrowed_ms: u64,
    /// When its rate has paid for the bytes of all its blocks.
    bytes_paid_ms: u64,
    distrusted_until_ms: u64,
    pub(super) ration: Option<Ration>,
}

impl Loan {
    /// All but its ration, and that.
    pub fn parts(&self) -> ((Work, [u64; 4]), Option<Ration>) {
        let Self { grant, turn_ms, borrowed_ms, bytes_paid_ms, distrusted_until_ms, ration } =
            *self;
        ((grant, [turn_ms, borrowed_ms, bytes_paid_ms, distrusted_until_ms]), ration)
    }
}

impl Chain {
    pub fn may_borrow(&self) -> bool {
        self.burst >= BORROWING_BURST
    }

    pub fn has_grant(&self) -> bool {
        self.loan.grant.blocks > 0
    }

    /// Its grant, as the time in which it reserves as much.
    pub fn granted_ms(&self) -> u64 {
        let (grant, mean) = (self.loan.grant, Work::mean(&self.reserved()));
        let of = |has: u64, each: u64| has.saturating_mul(self.interval_ms.into()) / each;
        of(grant.ms, mean.ms).min(of(grant.bytes, mean.bytes)).min(of(grant.blocks, 1))
    }

    /// The [price](Self::price_ms) of all the blocks that it has borrowed for in this epoch.
    pub fn borrowed_ms(&self) -> u64 {
        self.loan.borrowed_ms
    }

    /// Whether its grant pays for this block, and as much again for each ancestor that is not included.
    pub fn is_granted(&self, header: &Header) -> bool {
        self.work_ahead(header).is_within(self.loan.grant)
    }

    /// Whether it may be granted more, as far as its own past goes.
    pub(super) fn is_solvent(&self, time_ms: u64) -> bool {
        self.loan.bytes_paid_ms <= time_ms.saturating_add(SAVINGS_MS)
            && self.loan.distrusted_until_ms <= time_ms
    }

    /// Whether it has used over half of its burst.
    pub(super) fn is_low_on_tokens(&self, time_ms: u64) -> bool {
        2 * self.full_ms.saturating_sub(time_ms) > u64::from(self.burst) * self.token_ms()
    }

    /// The most that its grant can be.
    pub(super) fn largest_grant(&self) -> Work {
        Work { blocks: self.window(), largest_ms: 0, ..Work::credit(&self.reserved()) }
    }

    /// A block within the floor uses the grant up too, or the two together could exceed the pool.
    pub(super) fn spend(&mut self, header: &Header, time_ms: u64, is_lent: bool) {
        self.spend_turn(header);
        self.loan.grant = self.loan.grant.less(self.work_of(header));
        let price_ms = self.bytes_price_ms(header).div_ceil(REFILL_SPEED.into());
        self.loan.bytes_paid_ms = self.loan.bytes_paid_ms.max(time_ms).saturating_add(price_ms);
        if is_lent {
            self.loan.borrowed_ms = self.loan.borrowed_ms.saturating_add(self.price_ms(header));
        } else {
            self.spend_token(header, time_ms);
        }
    }

    /// Call it when one of its blocks has lapsed, or was found invalid.
    pub(crate) fn distrust(&mut self, time_ms: u64) {
        self.loan.grant = Work::default();
        self.loan.distrusted_until_ms = time_ms.saturating_add(DISTRUST_MS);
    }

    /// Call it after a change of its allowance. A debt from a slower rate must not last for hours.
    pub(crate) fn refit_loan(&mut self, time_ms: u64) {
        let most = if self.may_borrow() { self.largest_grant() } else { Work::default() };
        self.loan.grant = self.loan.grant.or_less(most);
        let latest_ms = SAVINGS_MS + CREDIT_MS + self.most_weight_ms();
        self.loan.bytes_paid_ms = self.loan.bytes_paid_ms.min(time_ms.saturating_add(latest_ms));
    }
}
