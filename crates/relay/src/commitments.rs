//! Each validator's commitments to its tickets, made before it can know the draw (R5), and the
//! secrets that it has revealed since.

use crate::{
    Pending, Rejection, State,
    draft::Draft,
    shared::{Commit, Shared, commit_whole, write},
    state::known,
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    Assignment, COMMITMENT_DRAWS, Signed, TicketCommitment, TicketSecret, ValidatorIndex,
    ValidatorSet,
};
use std::collections::BTreeMap;

/// How many commitments beyond the one in use are accepted.
const AHEAD: u64 = 2;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Filed {
    /// Earlier draws were closed before the commitment came, so it has no tickets for them.
    first_draw: u64,
    /// The first draw whose secret is not on the relay chain, and what comes before that secret.
    unrevealed: u64,
    newest: TicketSecret,
}

commit_whole!(Filed);

/// Everyone's commitments of one number.
type Edition = BTreeMap<ValidatorIndex, Filed>;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Commitments {
    validators: u64,
    /// How many heights have seated blocks. Nothing that a validator reveals or withholds moves it.
    pub next_draw: u64,
    #[borsh(deserialize_with = "crate::lists::read_limited")]
    editions: BTreeMap<u64, Shared<Edition>>,
}

impl Commit for Commitments {
    fn commit(&self, out: &mut Vec<u8>) {
        write(out, &(self.validators, self.next_draw));
        self.editions.commit(out);
    }
}

impl Commitments {
    pub fn new(validator_set: &ValidatorSet) -> Self {
        let validators = validator_set.thresholds().size() as u64;
        Self { validators, next_draw: 0, editions: BTreeMap::new() }
    }

    /// The number of the commitments in use.
    pub fn current(&self) -> u64 {
        TicketCommitment::covering(self.next_draw)
    }

    fn filed(&self, validator: ValidatorIndex, number: u64) -> Option<&Filed> {
        self.editions.get(&number)?.get(&validator)
    }

    fn ticket(&self, validator: ValidatorIndex, draw: u64) -> Option<&Filed> {
        self.filed(validator, TicketCommitment::covering(draw)).filter(|it| it.first_draw <= draw)
    }

    /// How many validators have a ticket for the next draw.
    pub fn count(&self) -> usize {
        self.editions.get(&self.current()).map_or(0, |edition| edition.len())
    }

    /// Whether this validator's secret for `draw`, or a later one, is on the relay chain.
    pub fn knows(&self, validator: ValidatorIndex, draw: u64) -> bool {
        self.ticket(validator, draw).is_some_and(|filed| draw < filed.unrevealed)
    }

    /// The secret, if it [`Self::knows`] it.
    pub fn derive(
        &self,
        validator_set: &ValidatorSet,
        validator: ValidatorIndex,
        draw: u64,
    ) -> Option<Assignment> {
        let filed = self.ticket(validator, draw).filter(|filed| draw < filed.unrevealed)?;
        let secret = filed.newest.before(validator_set, validator, draw + 1..filed.unrevealed);
        Some(Assignment { validator, secret })
    }

    /// Whether this is the one secret that its owner committed to for `draw`.
    pub fn opens(&self, validator_set: &ValidatorSet, draw: u64, assignment: &Assignment) -> bool {
        let Assignment { validator, secret } = *assignment;
        match self.derive(validator_set, validator, draw) {
            Some(known) => known == *assignment,
            None => self.ticket(validator, draw).is_some_and(|filed| {
                secret.before(validator_set, validator, filed.unrevealed..draw + 1) == filed.newest
            }),
        }
    }

    /// Only for a secret that [`Self::opens`].
    pub fn reveal(&mut self, draw: u64, &Assignment { validator, secret }: &Assignment) {
        if !self.knows(validator, draw)
            && let Some(edition) = self.editions.get_mut(&TicketCommitment::covering(draw))
            && let Some(filed) = edition.edit().get_mut(&validator)
        {
            (filed.unrevealed, filed.newest) = (draw + 1, secret);
        }
    }
}

impl State {
    pub fn has_ticket(&self, validator: ValidatorIndex, block: &Pending) -> bool {
        self.commitments.ticket(validator, block.seat.draw).is_some()
    }

    /// Whether this validator would have a ticket for a block that is included now.
    pub fn has_filed(&self, validator: ValidatorIndex) -> bool {
        self.commitments.filed(validator, self.commitments.current()).is_some()
    }

    /// The numbers of the commitments that this validator should send now. A late commitment is a
    /// lost ticket, so they are filed two ahead. The farthest falls due in order of index, so that
    /// they do not all come at once.
    pub fn commitments_due(&self, validator: ValidatorIndex) -> Vec<u64> {
        let all = &self.commitments;
        let turn = u64::from(validator) * COMMITMENT_DRAWS / all.validators;
        let last = all.current() + AHEAD - u64::from(all.next_draw % COMMITMENT_DRAWS <= turn);
        (all.current()..=last).filter(|&number| all.filed(validator, number).is_none()).collect()
    }

    pub(crate) fn vet_commitment(
        &self,
        validator_set: &ValidatorSet,
        commitment: &TicketCommitment,
    ) -> Result<(), Rejection> {
        known(validator_set, commitment.validator)?;
        let current = self.commitments.current();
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
        let old = self.commitments.editions.range(..self.commitments.current());
        let is_used = |number: u64| {
            let mut blocks = self.pending.values().map(Shared::arc).chain(self.seated_ahead(0));
            blocks.any(|block| TicketCommitment::covering(block.seat.draw) == number)
        };
        for number in Vec::from_iter(old.map(|(&number, _)| number).filter(|&it| !is_used(it))) {
            self.commitments.editions.remove(&number);
        }
    }
}

impl Draft<'_> {
    /// It counts for this height's own draw too, whose beacon cannot exist yet.
    pub fn commitment(&mut self, commitment: &Signed<TicketCommitment>) -> Result<(), Rejection> {
        self.state.vet_commitment(self.validator_set, &commitment.body)?;
        commitment.check(self.validator_set)?;
        let (TicketCommitment { validator, number, end }, all) =
            (commitment.body.clone(), &mut self.state.commitments);
        let unrevealed = TicketCommitment::draws(number).start;
        let filed = Filed { first_draw: all.next_draw, unrevealed, newest: end };
        all.editions.entry(number).or_default().edit().insert(validator, filed);
        Ok(())
    }
}
