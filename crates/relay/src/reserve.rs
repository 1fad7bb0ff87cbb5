//! The reserve: tranches just above a block's first level, whose validators claim but do not check.
//!
//! A thrifty first level often draws too few. The leader then holds the reserve's claims already,
//! and puts on the relay chain just as many as are missing, in the relay block that shows the
//! shortfall.

use crate::{Pending, State, pending::Checker};
use lattice_protocol::{Claim, Level, Serial, ValidatorSet};
use std::collections::BTreeMap;

/// With this share of the expected claims, less two standard deviations, a flow counts as over.
const LANDED_PERCENT: usize = 97;

impl State {
    /// The tranches of those who have approved this block, or can be expected to.
    pub(crate) fn live_tranches(&self, block: &Pending) -> impl Iterator<Item = Level> + Clone {
        let live = |c: &&Checker| {
            let validator = c.claim.validator;
            !self.is_disabled(validator)
                && (c.approval.is_some() || !c.quiet && !self.is_quiet(validator))
        };
        block.checkers.iter().filter(live).map(|checker| checker.tranche)
    }

    /// The level that should make the block's certificate, by the claims so far. A validator with
    /// a queue leaves higher tickets for last.
    pub fn forecast(&self, validator_set: &ValidatorSet, block: &Pending) -> Level {
        self.covering_level(validator_set, self.live_tranches(block)).unwrap_or(block.level)
    }

    /// Once a claim has gone quiet, others will too. That takes a raise, which allows for them.
    pub(crate) fn wants_reserves(&self, validator_set: &ValidatorSet, block: &Pending) -> bool {
        !block.checkers.iter().any(|checker| checker.quiet)
            && self.certificate(validator_set, block).is_none()
            && self.covering_level(validator_set, self.live_tranches(block)).is_none()
    }

    /// The lowest level at which these would make a certificate, with some to spare.
    fn covering_level(
        &self,
        validator_set: &ValidatorSet,
        live: impl Iterator<Item = Level>,
    ) -> Option<Level> {
        validator_set.needs().exceeded(live, self.tuning.spare_claims)
    }

    /// Whether the claim would raise its block's level.
    pub(crate) fn is_reserve(&self, validator_set: &ValidatorSet, claim: &Claim) -> bool {
        let Some(block) = self.pending_at(claim.serial) else { return false };
        block
            .beacon
            .is_some_and(|beacon| claim.tranche(validator_set, &block.id, &beacon) > block.level)
    }

    /// A reserve's claim is counted before it goes on the relay chain, so a leader must check it
    /// first.
    pub(crate) fn is_forged(&self, validator_set: &ValidatorSet, claim: &Claim) -> bool {
        let ticket = self.ticket_for(claim.validator, claim.serial);
        ticket.is_ok_and(|(_, book)| !claim.opens(validator_set, book))
    }

    /// Whether this relay block is cutting through the flow of a block's claims, which makes every
    /// draw look short. The blocks of one beacon are judged together, as their luck evens out.
    fn claims_are_in_flight(&self, validator_set: &ValidatorSet, block: &Pending) -> bool {
        let fellows = self.pending().filter(|other| other.height == block.height);
        let turnouts =
            fellows.map(|other| self.step_turnout(other, self.answerers(validator_set, other)));
        let (claims, hundredths) = turnouts.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
        let expected = hundredths / 100;
        4 * block.claimed_at(self.now) > block.checkers.len()
            && claims + 2 * expected.isqrt() < expected * LANDED_PERCENT / 100
    }

    /// The fewest tranches of `reserves` that cover each block, or none if all of them would not.
    /// The highest of a block goes first, and opens the level for the rest.
    pub(crate) fn call_reserves<'a>(
        &self,
        validator_set: &ValidatorSet,
        reserves: impl IntoIterator<Item = &'a Claim>,
    ) -> Vec<&'a Claim> {
        let mut blocks = BTreeMap::<Serial, BTreeMap<_, _>>::new();
        for claim in reserves {
            if let Ok((_, tranche, _)) = self.vet_claim(validator_set, claim) {
                blocks.entry(claim.serial).or_default().insert((tranche, claim.validator), claim);
            }
        }
        let mut called = Vec::new();
        if validator_set.params().block_time_ms <= self.tuning.fast_pace_ms {
            blocks.retain(|serial, _| {
                !self.claims_are_in_flight(validator_set, &self.pending[serial])
            });
        }
        for (serial, claims) in blocks {
            let relied_on = claims.keys().filter(|(_, validator)| !self.is_quiet(*validator));
            let live = self.live_tranches(&self.pending[&serial]);
            let level = self.covering_level(validator_set, live.chain(relied_on.map(|key| key.0)));
            let needed = claims.into_iter().filter(|((tranche, _), _)| Some(*tranche) <= level);
            called.extend(needed.rev().map(|(_, claim)| claim));
        }
        called
    }
}
