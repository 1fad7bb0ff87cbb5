//! R26 and R27: when a turn is due, and where its steps go.

use super::{Phase, attempt::Attempt};
use crate::{
    Rejection, State,
    draft::Draft,
    shared::{Commit, Shared, commit_whole, write},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    ValidatorSet,
    turn::{Roll, Step, TurnInfo},
};

/// After so many retentions a turn is due even if nothing changes, so that shares which were stolen
/// or revealed lose their worth.
const RENEWAL: u64 = 7;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Turns {
    pub roll: Shared<Roll>,
    /// The roll's time when this epoch began.
    pub began_ms: u64,
    /// For how long this epoch's roll has been open, and the steady time at which that was counted.
    pub open_ms: u64,
    counted_ms: u64,
    /// The newest, even if it has run out of time.
    pub attempt: Option<Shared<Attempt>>,
}

commit_whole!(Roll);

impl Turns {
    pub fn new(validator_set: &ValidatorSet) -> Self {
        let roll = Roll { least: super::roll::usual_least(validator_set), ..Roll::default() };
        Self { roll: Shared::new(roll), began_ms: 0, open_ms: 0, counted_ms: 0, attempt: None }
    }
}

impl Commit for Turns {
    fn commit(&self, out: &mut Vec<u8>) {
        let Self { roll, began_ms, open_ms, counted_ms, attempt } = self;
        write(
            out,
            &(roll.hash(), began_ms, open_ms, counted_ms, attempt.as_ref().map(Shared::hash)),
        );
    }
}

/// Orders a pool: first what ends an attempt, and last what can wait for hours.
pub(super) fn key(step: &Step) -> u64 {
    let (order, sender) = match step {
        Step::Call(number) => (1, *number),
        Step::Reveal(signed) => (2, signed.body.dealer.into()),
        Step::Acks(signed) => (3, signed.body.player.into()),
        Step::Dealing(signed) => (4, signed.body.dealer.into()),
        Step::Decree(signed) => (5, signed.body.number as u32),
        Step::Request(signed) => (6, signed.body.validator.into()),
    };
    order << 32 | u64::from(sender)
}

impl State {
    /// What is filed between an adoption and the receipt could be lost, so nothing is.
    pub(super) fn vet_roll_is_here(&self) -> Result<(), Rejection> {
        match self.changes.phase {
            Phase::Closed(_) => Err(Rejection::Obsolete),
            Phase::Open(_) if self.is_settled() => Ok(()),
            _ => Err(Rejection::Awaits("the end of the change of validators")),
        }
    }

    /// Since a closed epoch runs for two retentions, at most three do at a time.
    fn due_attempt(&self, validator_set: &ValidatorSet) -> Option<u32> {
        let retentions = self.changes.turns.open_ms / validator_set.params().retention_ms;
        let may_begin = (retentions > 0 || validator_set.seats().is_none())
            && self.vet_roll_is_here().is_ok()
            && self.live_attempt().is_none()
            && !self.is_held(validator_set);
        let number = self.next_attempt();
        let differs = || {
            let (next, _) = self.next(validator_set, number);
            !next.left.is_empty() || !next.cards.is_empty() || next.terms.is_some()
        };
        (may_begin && (retentions >= RENEWAL || differs())).then_some(number)
    }

    fn next_attempt(&self) -> u32 {
        self.changes.turns.attempt.as_ref().map_or(1, |last| last.number.saturating_add(1))
    }

    pub(super) fn vet_step(
        &self,
        validator_set: &ValidatorSet,
        step: &Step,
    ) -> Result<(), Rejection> {
        self.vet_roll_is_here()?;
        match step {
            Step::Request(signed) => self.vet_request(validator_set, &signed.body),
            Step::Decree(signed) => self.vet_decree(validator_set, signed),
            Step::Call(number) if self.due_attempt(validator_set) == Some(*number) => Ok(()),
            Step::Call(_) => Err(Rejection::Obsolete),
            Step::Dealing(signed) => self.vet_dealing(validator_set, &signed.body),
            Step::Acks(signed) => self.vet_acks(validator_set, signed),
            Step::Reveal(signed) => self.vet_reveal(&signed.body),
        }
    }

    pub fn turn_info(&self, validator_set: &ValidatorSet) -> TurnInfo {
        TurnInfo {
            roll: Roll::clone(&self.changes.turns.roll),
            now_ms: self.roll_ms(),
            is_open: self.vet_roll_is_here().is_ok(),
            is_held: self.is_held(validator_set),
            lacks_room: self.next(validator_set, 0).1,
            due: self.due_attempt(validator_set),
            attempt: self.attempt_info(validator_set),
        }
    }
}

impl Draft<'_> {
    /// The roll's time stands still while nobody can answer a dismissal, or hold an admission up.
    pub(super) fn advance_roll(&mut self) {
        let (is_open, now_ms) = (self.state.vet_roll_is_here().is_ok(), self.state.now.steady_ms);
        let turns = &mut self.state.changes.turns;
        let passed_ms = now_ms - std::mem::replace(&mut turns.counted_ms, now_ms);
        turns.open_ms += if is_open { passed_ms } else { 0 };
    }

    pub(super) fn turn(&mut self, step: &Step) -> Result<(), Rejection> {
        self.state.vet_step(self.validator_set, step)?;
        match step {
            Step::Request(signed) => self.request(signed),
            Step::Decree(signed) => self.decree(signed),
            Step::Call(number) => {
                self.state.begin_attempt(self.validator_set, *number);
                Ok(())
            }
            Step::Dealing(signed) => self.deal(signed),
            Step::Acks(signed) => self.ack(signed),
            Step::Reveal(signed) => self.reveal(signed),
        }
    }
}
