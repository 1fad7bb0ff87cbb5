//! R14 to R17: an epoch founds a successor, and hands its chains over one by one.
//!
//! `adoption` and `closing` are the old epoch's part, and `arrival` is the new one's. `record` says
//! what of a chain crosses. `docs/protocol/epochs.md` has the reasons.
//!
//! `turn` is where a change begins that nobody arranges (R26, R27), with `roll`, `next` and `attempt`.

mod adoption;
mod arrival;
mod attempt;
mod closing;
mod locations;
mod next;
mod old_record;
mod record;
mod revival;
mod roll;
#[cfg(feature = "testing")]
mod testing;
mod turn;
mod version_4;

use crate::{
    Refusal, Rejection, State,
    draft::Draft,
    shared::{Commit, Shared, write},
};
use adoption::{Adoption, Filed};
use arrival::Arrivals;
use borsh::{BorshDeserialize, BorshSerialize};
use closing::Closed;
use lattice_protocol::{
    ChainName, ChainUpdate, Change, ChangeInfo, Digest, Location, Params, PhaseInfo, Signed,
    ValidatorIndex, ValidatorSet,
};
use std::collections::BTreeMap;

const DAY_MS: u64 = 24 * 3600 * 1000;
/// Arrivals and cards, each of which costs every validator a pairing.
const COSTLY_IN_A_BLOCK: usize = 16;

/// A wait that shrinks with the retention, so that a test network can change in minutes.
fn scaled_ms(params: &Params, usual_ms: u64, least_ms: u64) -> u64 {
    (usual_ms * params.retention_ms.min(DAY_MS) / DAY_MS).max(least_ms)
}

/// True time since an event, by the attested clock, which neither leaders nor a jump of the clocks
/// can hurry. The step in which the event falls does not count.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Stopwatch {
    Set(u64),
    Running(u64),
}

impl Stopwatch {
    /// What it becomes at a height with this clock, if that changes it.
    fn started(self, clock_ms: u64) -> Option<Self> {
        matches!(self, Self::Set(ms) if ms != clock_ms).then_some(Self::Running(clock_ms))
    }

    fn age_ms(self, state: &State) -> u64 {
        if let Self::Running(ms) = self { state.clock_ms() - ms } else { 0 }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Phase {
    /// It may adopt a successor from this steady time on.
    Open(u64),
    Adopted(Shared<Adoption>),
    Closed(Closed),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Changes {
    endorsements: Shared<BTreeMap<ValidatorIndex, Filed>>,
    phase: Phase,
    /// Only in an epoch to which chains are handed over.
    arrivals: Option<Arrivals>,
    locations: Shared<BTreeMap<ValidatorIndex, Signed<Location>>>,
    turns: turn::Turns,
}

impl Changes {
    pub fn new(validator_set: &ValidatorSet) -> Self {
        let ((endorsements, locations), turns) =
            (Default::default(), turn::Turns::new(validator_set));
        Self { endorsements, phase: Phase::Open(0), arrivals: None, locations, turns }
    }
}

impl Commit for Changes {
    fn commit(&self, out: &mut Vec<u8>) {
        self.turns.commit(out);
        self.commit_without_turns(out);
    }
}

impl Changes {
    fn commit_without_turns(&self, out: &mut Vec<u8>) {
        let Self { endorsements, phase, arrivals, locations, turns: _ } = self;
        endorsements.commit(out);
        locations.commit(out);
        match phase {
            Phase::Open(from_ms) => write(out, &(0_u8, from_ms)),
            Phase::Adopted(adoption) => write(out, &(1_u8, adoption.hash())),
            Phase::Closed(closed) => write(out, &(2_u8, closed.digest())),
        }
        write(out, &arrivals.as_ref().map(Commit::digest));
    }
}

/// Orders a pool: signals first, then arrivals, then what liars can make many of.
pub(crate) fn key(change: &Change) -> u64 {
    match change {
        Change::Signal(signal) => signal.beacon.height.min(1),
        Change::Arrival(arrival) => {
            let first = arrival.leaves.first().map(|leaf| &leaf.chain);
            2 + (Digest::of("name", &first).number() >> 2)
        }
        Change::Endorsement(signed) => 1 << 63 | u64::from(signed.body.validator),
        Change::Move(signed) => 3 << 62 | u64::from(signed.body.validator),
        Change::Turn(step) => 1 << 63 | turn::key(step),
    }
}

impl State {
    /// Whether it has neither adopted a successor nor closed.
    pub(crate) fn is_open(&self) -> bool {
        matches!(self.changes.phase, Phase::Open(_))
    }

    pub(crate) fn vet_change(
        &self,
        validator_set: &ValidatorSet,
        change: &Change,
    ) -> Result<(), Rejection> {
        match change {
            Change::Endorsement(signed) => self.vet_endorsement(validator_set, &signed.body),
            Change::Signal(signal) => self.vet_signal(signal).map(drop),
            Change::Arrival(arrival) => self.vet_arrival(arrival),
            Change::Move(signed) => self.vet_move(validator_set, &signed.body),
            Change::Turn(step) => self.vet_step(validator_set, step),
        }
    }

    /// The whole check of a change, for answering whoever sent it.
    pub fn check_change(
        &self,
        validator_set: &ValidatorSet,
        change: &Change,
    ) -> Result<(), Rejection> {
        Draft::new(validator_set, self, self.time_ms, crate::Load::MAX).change(change)
    }

    /// Only one relay chain at a time includes a chain's blocks.
    pub fn vet_serves(&self, chain: &ChainName) -> Result<(), Refusal> {
        match self.changes.phase {
            Phase::Closed(_) => Err(Refusal::Closed),
            _ if self.is_away(chain) => Err(Refusal::Away),
            _ => Ok(()),
        }
    }

    /// An opening must stay true of the modules and the allowances. A successor that may yet lapse
    /// registers nothing.
    pub(crate) fn vet_update_in_change(&self, update: &ChainUpdate) -> Result<(), Rejection> {
        use ChainUpdate::{RegisterUntil, SetAllowance, SetProducers, SetSuspended};
        self.vet_serves(update.chain())?;
        let waits = match update {
            SetProducers { .. } | SetSuspended { .. } => false,
            RegisterUntil { .. } if !self.is_settled() => self.closing().is_none(),
            SetAllowance { .. } if !self.is_settled() => false,
            _ => matches!(self.changes.phase, Phase::Adopted(_)),
        };
        if waits { Err(Rejection::Awaits("the end of the change of validators")) } else { Ok(()) }
    }

    pub fn change_info(&self, validator_set: &ValidatorSet) -> ChangeInfo {
        let now_ms = self.now.steady_ms;
        let endorsements = self.changes.endorsements.values();
        ChangeInfo {
            epoch: validator_set.epoch(),
            height: self.height(),
            endorsements: endorsements.map(|filed| filed.endorsement.clone()).collect(),
            phase: match &self.changes.phase {
                Phase::Open(ms) => PhaseInfo::Open { adopts_in_ms: ms.saturating_sub(now_ms) },
                Phase::Adopted(adoption) => adoption.info(now_ms),
                Phase::Closed(closed) => closed.info(self),
            },
            arrivals: self.arrivals_info(validator_set),
        }
    }
}

impl Draft<'_> {
    pub fn change(&mut self, change: &Change) -> Result<(), Rejection> {
        match change {
            Change::Endorsement(signed) => self.endorse(signed),
            Change::Signal(signal) => self.signal(signal),
            Change::Arrival(arrival) => self.arrive(arrival),
            Change::Move(location) => self.move_to(location),
            Change::Turn(step) => self.turn(step),
        }
    }

    /// Runs last at each height, once its blocks have ended and their signers are punished.
    pub fn advance_change(&mut self) {
        self.advance_roll();
        self.advance_arrivals();
        self.advance_adoption();
        self.hand_over();
    }
}
