//! R14: a quorum's endorsements adopt a successor, which lapses unless it works in time.

use super::{Phase, scaled_ms};
use crate::{
    Event, Rejection, State,
    draft::Draft,
    shared::{Shared, commit_whole},
    state::known,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{
    Awaited, Digest, Endorsement, Link, Opening, Params, PhaseInfo, Proposal, Signed, ValidatorSet,
    encode,
};
use std::collections::BTreeMap;

/// How long an adoption lasts, and how long chain updates then have before the next.
fn adoption_ms(params: &Params) -> u64 {
    scaled_ms(params, 15 * 60_000, 60_000)
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Filed {
    pub endorsement: Endorsement,
    height: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Adoption {
    pub proposal: Proposal,
    pub successor: Digest,
    absences: u16,
    lapses_ms: u64,
    /// See [`lattice_protocol::Genesis::opened`].
    frozen: Bytes,
}

commit_whole!(Filed, Adoption);

impl Adoption {
    pub fn info(&self, now_ms: u64) -> PhaseInfo {
        let Self { proposal: Proposal { charter, .. }, successor, absences, lapses_ms, .. } = *self;
        let lapses_in_ms = lapses_ms.saturating_sub(now_ms);
        PhaseInfo::Adopted { charter, successor, absences, lapses_in_ms }
    }
}

impl State {
    /// What makes the adopted charter a genesis. It is kept until the epoch closes.
    pub fn frozen_opening(&self) -> Option<&Bytes> {
        let Phase::Adopted(adoption) = &self.changes.phase else { return None };
        Some(&adoption.frozen)
    }

    pub(super) fn vet_endorsement(
        &self,
        validator_set: &ValidatorSet,
        new: &Endorsement,
    ) -> Result<(), Rejection> {
        known(validator_set, new.validator)?;
        let filed = self.changes.endorsements.get(&new.validator);
        if matches!(self.changes.phase, Phase::Closed(_)) {
            Err(Rejection::Obsolete)
        } else if filed.is_some_and(|filed| new.number <= filed.endorsement.number) {
            Err(Rejection::Duplicate)
        } else {
            Ok(())
        }
    }

    /// What a quorum endorses, and the most absences that a quorum allows it.
    fn endorsed(&self, validator_set: &ValidatorSet) -> Option<(Proposal, u16)> {
        let mut tally = BTreeMap::<_, Vec<_>>::new();
        for Filed { endorsement, .. } in self.changes.endorsements.values() {
            if let Some(proposal) = &endorsement.proposal {
                tally.entry(proposal).or_default().push(endorsement.absences);
            }
        }
        tally.into_iter().find_map(|(proposal, mut absences)| {
            let place = absences.len().checked_sub(validator_set.thresholds().quorum())?;
            Some((*proposal, *absences.select_nth_unstable(place).1))
        })
    }

    fn adoption(
        &self,
        validator_set: &ValidatorSet,
        (proposal, absences): (Proposal, u16),
    ) -> Adoption {
        let (awaited, records) = self.bequest(validator_set);
        let awaited = Awaited { absences, ..awaited };
        let (height, time_ms, awaited) = (self.height(), self.time_ms, Some(awaited));
        let opening = Opening { height, time_ms, awaited, ..Opening::default() };
        Adoption {
            proposal,
            successor: Link::genesis_hash(proposal.charter, opening.digest()),
            absences,
            lapses_ms: self.now.steady_ms + adoption_ms(validator_set.params()),
            frozen: encode(&(opening, records)).into(),
        }
    }
}

impl Draft<'_> {
    /// A disabled validator's counts too, since the relay chain's own quorum counts it.
    pub(super) fn endorse(&mut self, signed: &Signed<Endorsement>) -> Result<(), Rejection> {
        let (state, endorsement) = (&mut self.state, signed.body.clone());
        state.vet_endorsement(self.validator_set, &endorsement)?;
        let (validator, height) = (endorsement.validator, state.height());
        if state.changes.endorsements.get(&validator).is_some_and(|last| last.height == height) {
            return Err(Rejection::Awaits("the next relay block"));
        }
        signed.check(self.validator_set)?;
        state.changes.endorsements.edit().insert(validator, Filed { endorsement, height });
        Ok(())
    }

    pub(super) fn advance_adoption(&mut self) {
        let (state, now_ms) = (&self.state, self.state.now.steady_ms);
        self.state.changes.phase = match &state.changes.phase {
            Phase::Adopted(adoption) if now_ms >= adoption.lapses_ms => {
                self.events.push(Event::AdoptionLapsed { successor: adoption.successor });
                Phase::Open(now_ms + adoption_ms(self.validator_set.params()))
            }
            Phase::Open(from_ms) if now_ms >= *from_ms && state.is_settled() => {
                let Some(endorsed) = state.endorsed(self.validator_set) else { return };
                let adoption = state.adoption(self.validator_set, endorsed);
                self.events.push(Event::Adopted { successor: adoption.successor });
                Phase::Adopted(Shared::new(adoption))
            }
            _ => return,
        };
    }
}
