//! Each validator's commitments to its tickets, made before it can know the draw (R5).

use crate::{
    Rejection, State,
    draft::Draft,
    shared::{Commit, Shared, commit_whole, write},
    state::known,
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    COMMITMENT_TICKETS, Serial, Signed, TicketCommitment, ValidatorIndex, ValidatorSet,
};
use std::collections::BTreeMap;

/// How many commitments beyond the one in use are accepted.
const AHEAD: u64 = 2;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Filed {
    /// With its signature, as evidence for R9.
    commitment: Signed<TicketCommitment>,
    /// Blocks before this one were included before the commitment came, so it has no tickets for
    /// them.
    first_serial: Serial,
}

commit_whole!(Filed);

/// Everyone's commitments of one number.
type Edition = BTreeMap<ValidatorIndex, Shared<Filed>>;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Commitments {
    validators: u64,
    #[borsh(deserialize_with = "crate::lists::read_limited")]
    editions: BTreeMap<u64, Shared<Edition>>,
}

impl Commit for Commitments {
    fn commit(&self, out: &mut Vec<u8>) {
        write(out, &self.validators);
        self.editions.commit(out);
    }
}

impl Commitments {
    pub fn new(validator_set: &ValidatorSet) -> Self {
        Self { validators: validator_set.thresholds().size() as u64, editions: BTreeMap::new() }
    }

    fn filed(&self, validator: ValidatorIndex, number: u64) -> Option<&Shared<Filed>> {
        self.editions.get(&number)?.get(&validator)
    }

    /// The commitment that holds this validator's ticket for `serial`.
    pub fn ticket(
        &self,
        validator: ValidatorIndex,
        serial: Serial,
    ) -> Option<&Signed<TicketCommitment>> {
        let filed = self.filed(validator, TicketCommitment::covering(serial))?;
        (filed.first_serial <= serial).then_some(&filed.commitment)
    }

    /// How many validators would have a ticket for a block that is included now, as `serial`.
    pub fn count(&self, serial: Serial) -> usize {
        self.editions.get(&TicketCommitment::covering(serial)).map_or(0, |edition| edition.len())
    }
}

impl State {
    pub fn has_ticket(&self, validator: ValidatorIndex, serial: Serial) -> bool {
        self.commitments.ticket(validator, serial).is_some()
    }

    /// The numbers of the commitments that this validator should send now. A late commitment is a
    /// lost ticket, so they are filed two ahead. The farthest falls due in order of index, so that
    /// they do not all come at once.
    pub fn commitments_due(&self, validator: ValidatorIndex) -> Vec<u64> {
        let current = TicketCommitment::covering(self.next_serial);
        let turn = u64::from(validator) * COMMITMENT_TICKETS / self.commitments.validators;
        let last = current + AHEAD - u64::from(self.next_serial % COMMITMENT_TICKETS <= turn);
        (current..=last)
            .filter(|&number| self.commitments.filed(validator, number).is_none())
            .collect()
    }

    pub(crate) fn vet_commitment(
        &self,
        validator_set: &ValidatorSet,
        commitment: &TicketCommitment,
    ) -> Result<(), Rejection> {
        known(validator_set, commitment.validator)?;
        let current = TicketCommitment::covering(self.next_serial);
        if self.commitments.filed(commitment.validator, commitment.number).is_some() {
            Err(Rejection::Duplicate)
        } else if commitment.number < current {
            Err(Rejection::Obsolete)
        } else if commitment.number > current + AHEAD {
            Err(Rejection::Awaits("more blocks to be included"))
        } else {
            Ok(())
        }
    }

    pub(crate) fn forget_old_commitments(&mut self) {
        let (current, pending) = (TicketCommitment::covering(self.next_serial), &self.pending);
        self.commitments.editions.retain(|&number, _| {
            let serials = number * COMMITMENT_TICKETS..(number + 1) * COMMITMENT_TICKETS;
            number >= current || pending.range(serials).next().is_some()
        });
    }
}

impl Draft<'_> {
    pub fn commitment(&mut self, commitment: &Signed<TicketCommitment>) -> Result<(), Rejection> {
        self.state.vet_commitment(self.validator_set, &commitment.body)?;
        commitment.check(self.validator_set)?;
        let filed = Filed { commitment: commitment.clone(), first_serial: self.state.next_serial };
        let edition = self.state.commitments.editions.entry(commitment.body.number).or_default();
        edition.edit().insert(commitment.body.validator, Shared::new(filed));
        Ok(())
    }
}
