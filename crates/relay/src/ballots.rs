//! The signed votes of open disputes, kept as evidence against whichever side loses (R9).

use crate::{
    Rejection, State,
    shared::{Commit, Shared, commit_whole},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{MAX_VOTES, Serial, Signed, ValidatorIndex, Verdict, Votes};
use std::collections::{BTreeMap, BTreeSet};

/// Verdicts kept for one validator, whatever they are about. A dispute must always be able to end, so
/// beyond this it may still vote in each chain's first.
const KEPT_VERDICTS: usize = 8 * MAX_VOTES;

type Ballot = Shared<Signed<Votes>>;

commit_whole!(Signed<Votes>);

/// One signature covers many disputes, so they are kept by validator and not by dispute.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ballots(
    #[borsh(deserialize_with = "crate::lists::read_limited")]
    Shared<BTreeMap<ValidatorIndex, Shared<Vec<Ballot>>>>,
);

impl Commit for Ballots {
    fn commit(&self, out: &mut Vec<u8>) {
        self.0.commit(out);
    }
}

impl State {
    /// The only disputes and trials in which this validator may vote now, unless it may in all.
    pub fn votable(&self, validator: ValidatorIndex) -> Option<BTreeSet<Serial>> {
        self.ballots.are_full(validator).then(|| {
            let tried = self.chains().filter_map(|chain| Some(chain.lapses.on_trial.first()?.0));
            tried.chain(self.dispute_queue()).collect()
        })
    }

    /// Beyond the limit every verdict must count, so that the ballot is small and soon let go.
    pub(crate) fn vet_room(&self, votes: &Votes) -> Result<(), Rejection> {
        let Some(votable) = self.votable(votes.validator) else { return Ok(()) };
        let mut seen = BTreeSet::new();
        let fits = votes.verdicts.iter().all(|&vote @ (serial, _)| {
            let accuses = self.pending_at(serial).is_some_and(|block| block.dispute.is_none());
            (accuses || votable.contains(&serial))
                && self.vet_verdict(votes.validator, vote).is_ok()
                && seen.insert(serial)
        });
        fits.then_some(())
            .ok_or(Rejection::OutOfRange("for a validator with so many open votes, a verdict"))
    }
}

impl Ballots {
    fn are_full(&self, validator: ValidatorIndex) -> bool {
        let kept = self.0.get(&validator).into_iter().flat_map(|kept| kept.iter());
        kept.map(|ballot| ballot.body.verdicts.len()).sum::<usize>() >= KEPT_VERDICTS
    }

    pub fn keep(&mut self, votes: &Signed<Votes>) {
        let kept = self.0.edit().entry(votes.body.validator).or_default();
        kept.edit().push(Shared::new(votes.clone()));
    }

    pub fn find(&self, validator: ValidatorIndex, vote: (Serial, Verdict)) -> Option<&Ballot> {
        self.0.get(&validator)?.iter().find(|ballot| ballot.body.verdicts.contains(&vote))
    }

    /// Keeps the ballots that still have a say in an open dispute.
    pub fn retain(&mut self, is_open: impl Fn(Serial) -> bool) {
        let needed = |ballot: &Ballot| ballot.body.verdicts.iter().any(|vote| is_open(vote.0));
        self.0.edit().retain(|_, kept| {
            if !kept.iter().all(needed) {
                kept.edit().retain(needed);
            }
            !kept.is_empty()
        });
    }

    pub fn forget(&mut self, validator: ValidatorIndex) {
        self.0.edit().remove(&validator);
    }
}
