//! The founders' votes, and which of them a quorum has cast.

use super::{Body, ChoiceId, Letter, Roll};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{Digest, Signature, ValidatorIndex};
use std::collections::{BTreeMap, BTreeSet};

pub type Round = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Vote {
    /// For the proposal of this round's leader. A founder casts one in a round.
    Notarize(Round, ChoiceId),
    /// The author gives this round up, and will never vote to finalize it.
    Skip(Round),
    /// A quorum notarized this choice, and the author will never vote to skip its round.
    Finalize(Round, ChoiceId),
    /// The only genesis that the author will ever endorse under this plan.
    Endorse(Digest),
}

/// Every vote that has been seen. A cheater's count for each thing that it voted for.
pub(super) struct Votes<'a> {
    roll: &'a dyn Roll,
    signatures: BTreeMap<Vote, BTreeMap<ValidatorIndex, Signature>>,
    certified: BTreeSet<Vote>,
}

impl<'a> Votes<'a> {
    pub fn new(roll: &'a dyn Roll) -> Self {
        Self { roll, signatures: BTreeMap::new(), certified: BTreeSet::new() }
    }

    pub fn hear(&mut self, letter: &Letter) {
        match &letter.body {
            Body::Vote(vote) => self.add(*vote, letter.author, letter.signature),
            Body::Certificate(vote, signatures) => self.add_copies(*vote, signatures),
            _ => {}
        }
    }

    /// Checks only the signatures that are still needed, and none after a false one.
    fn add_copies(&mut self, vote: Vote, signatures: &[(ValidatorIndex, Signature)]) {
        for &(voter, signature) in signatures {
            let known = self.signatures.get(&vote).is_some_and(|all| all.contains_key(&voter));
            if known || self.is_certified(vote) {
                continue;
            }
            match Letter::checked(self.roll, voter, Body::Vote(vote), signature) {
                Some(_) => self.add(vote, voter, signature),
                None => return,
            }
        }
    }

    fn add(&mut self, vote: Vote, voter: ValidatorIndex, signature: Signature) {
        self.signatures.entry(vote).or_default().insert(voter, signature);
        if self.count(vote) >= self.roll.thresholds().quorum() {
            self.certified.insert(vote);
        }
    }

    pub fn count(&self, vote: Vote) -> usize {
        self.signatures.get(&vote).map_or(0, BTreeMap::len)
    }

    pub fn is_certified(&self, vote: Vote) -> bool {
        self.certified.contains(&vote)
    }

    /// The votes that a quorum has cast.
    pub fn certified(&self) -> impl Iterator<Item = Vote> {
        self.certified.iter().copied()
    }

    /// The proof of one of [`Self::certified`].
    pub fn certificate(&self, vote: Vote) -> Body {
        let signatures = self.signatures[&vote].iter().map(|(voter, sign)| (*voter, *sign));
        Body::Certificate(vote, signatures.take(self.roll.thresholds().quorum()).collect())
    }

    pub fn notarized(&self, round: Round) -> Option<ChoiceId> {
        self.certified().find_map(|vote| match vote {
            Vote::Notarize(at, choice) if at == round => Some(choice),
            _ => None,
        })
    }

    /// The choice that has won. Every round that is finalized has the same.
    pub fn decided(&self) -> Option<ChoiceId> {
        self.certified().find_map(|vote| match vote {
            Vote::Finalize(_, choice) => Some(choice),
            _ => None,
        })
    }
}
