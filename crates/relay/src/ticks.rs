//! R3: time that no liar, wall clock or new disk can hasten, and the floor that follows from it.
//!
//! *Ticks* end votes. They stand still when the relay chain does, so a stall voids no certificate.
//! The *clock* ends the keeping of chunks. It counts stalls too, and moves in long steps, because each
//! loses the time that it takes to become final.

use crate::{
    Rejection, State,
    draft::Draft,
    shared::{Commit, Shared, commit_whole, write},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{Attestation, Attested, Params, VOTE_TICKS, ValidatorSet};
use std::collections::VecDeque;

/// One step of the clock, with the tick and the relay height at which it was made.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Step {
    ms: u64,
    tick: u64,
    height: u64,
}

/// What has had its day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Floor {
    /// Nothing is owed for a vote or a record of an earlier tick.
    pub tick: u64,
    /// The rulings up to this relay height are over a retention time old.
    pub height: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ticks {
    number: u64,
    /// Oldest first, and never empty. The floor is at the first.
    steps: Shared<VecDeque<Step>>,
}

commit_whole!(VecDeque<Step>);

impl Commit for Ticks {
    fn commit(&self, out: &mut Vec<u8>) {
        write(out, &self.number);
        self.steps.commit(out);
    }
}

impl Default for Ticks {
    fn default() -> Self {
        Self { number: 0, steps: Shared::new([Step::default()].into()) }
    }
}

/// A holder signs again for half an hour without a new record, and a client takes that certificate
/// for eight minutes after its ticks. So a day has 40 minutes more.
fn life_ms(params: &Params) -> u64 {
    params.retention_ms + params.retention_ms / 36
}

impl State {
    pub fn tick(&self) -> u64 {
        self.ticks.number
    }

    /// Whether the relay chain takes no more votes that name `tick`.
    pub fn has_lapsed(&self, tick: u64) -> bool {
        tick.saturating_add(VOTE_TICKS) < self.tick()
    }

    /// True time that has certainly passed in this epoch. Between two states that first show two
    /// values, at least their difference has passed.
    pub fn clock_ms(&self) -> u64 {
        self.ticks.steps.back().map_or(0, |step| step.ms)
    }

    pub fn floor(&self) -> Floor {
        let Step { tick, height, .. } = self.ticks.steps.front().copied().unwrap_or_default();
        Floor { tick: tick.saturating_sub(VOTE_TICKS), height }
    }

    /// The oldest tick whose day begins only with the clock's next step, and so after any stall that has
    /// not been counted yet.
    pub fn unaged_tick(&self) -> u64 {
        self.ticks.steps.back().map_or(0, |step| step.tick.saturating_sub(VOTE_TICKS))
    }

    /// A vote outlasts a stall, and may be for a chunk that is half an hour older than itself. So of
    /// the time in which votes that still count were cast, at most a retention time ages anything.
    fn raise_floor(&mut self, params: &Params) {
        let steps = &self.ticks.steps;
        let lapsed = steps.partition_point(|step| self.has_lapsed(step.tick + 1));
        let since_ms = steps[lapsed.saturating_sub(1)].ms;
        let now_ms = self.clock_ms().min(since_ms.saturating_add(params.retention_ms));
        let old = steps.partition_point(|step| now_ms.saturating_sub(step.ms) >= life_ms(params));
        if old > 1 {
            self.ticks.steps.edit().drain(..old - 1);
        }
    }

    /// A tick that had not ended by the relay block of `height`.
    pub fn tick_after(&self, height: u64) -> u64 {
        let steps = &self.ticks.steps;
        let later = steps.get(steps.partition_point(|step| step.height < height));
        later.map_or(self.tick(), |step| step.tick)
    }

    pub(crate) fn vet_attestation(
        &self,
        validator_set: &ValidatorSet,
        attestation: &Attestation,
    ) -> Result<(), Rejection> {
        let (found, expected) = match attestation {
            Attestation::Tick { number } => (*number, self.tick() + 1),
            Attestation::Clock { from_ms, to_ms } => {
                if to_ms.saturating_sub(*from_ms) < validator_set.params().clock_step_ms() {
                    return Err(Rejection::OutOfRange("a step of the clock"));
                }
                (*from_ms, self.clock_ms())
            }
            Attestation::Busy { slot } => return self.vet_busy(*slot),
            Attestation::Held { tick, chain, block } => {
                return self.vet_held(validator_set.params(), *tick, chain, block);
            }
        };
        match found.cmp(&expected) {
            std::cmp::Ordering::Less => Err(Rejection::Duplicate),
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => Err(Rejection::Awaits("an earlier tick")),
        }
    }

    /// Whether the relay chain will never take `attestation`, whoever signs it.
    pub fn is_spent(&self, validator_set: &ValidatorSet, attestation: &Attestation) -> bool {
        let standing = self.vet_attestation(validator_set, attestation).into();
        matches!(standing, crate::Standing::Spent(_))
    }
}

impl Draft<'_> {
    pub fn attest(&mut self, attested: &Attested) -> Result<(), Rejection> {
        let (params, state) = (self.validator_set.params(), &mut self.state);
        state.vet_attestation(self.validator_set, &attested.attestation)?;
        attested.check(self.validator_set)?;
        match attested.attestation {
            Attestation::Tick { number } => {
                state.ticks.number = number;
                state.raise_floor(params);
                state.forget_old_held(params);
            }
            Attestation::Clock { to_ms, .. } => {
                let step = Step { ms: to_ms, tick: state.tick(), height: state.height() };
                state.ticks.steps.edit().push_back(step);
                state.raise_floor(params);
                state.move_horizon(params);
            }
            Attestation::Busy { slot } => state.note_busy(slot),
            Attestation::Held { ref chain, block, .. } => state.note_held(params, chain, block),
        }
        Ok(())
    }
}
