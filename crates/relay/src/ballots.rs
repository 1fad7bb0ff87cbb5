//! The signed votes of open disputes, kept as evidence against whichever side loses (R9).

use crate::shared::{Commit, Shared, commit_whole};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{MAX_VOTES, Serial, Signed, ValidatorIndex, Verdict, Votes};
use std::collections::BTreeMap;

/// Verdicts kept for one validator. Votes beyond this count, since a dispute must always be able
/// to end, but leave no evidence. An accusation is always kept.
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

impl Ballots {
    pub fn keep(&mut self, votes: &Signed<Votes>, accuses: bool) {
        let kept = self.0.edit().entry(votes.body.validator).or_default();
        let verdicts: usize = kept.iter().map(|ballot| ballot.body.verdicts.len()).sum();
        if accuses || verdicts < KEPT_VERDICTS {
            kept.edit().push(Shared::new(votes.clone()));
        }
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
