//! R9: only a signature on the losing side of a dispute is punished, and anyone can check it.

use crate::{
    Event, Pending, State,
    draft::Draft,
    shared::{Shared, commit_whole},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    Approvals, Backing, BadSignature, BlockId, FirstApproval, FirstCommitment, Proof, ProofError,
    RulingKind, Serial, Signed, ValidatorIndex, ValidatorSet, Verdict, Votes,
};
use serde::{Deserialize, Serialize};

/// What the offender signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    Backing(Signed<Backing>),
    Votes(Signed<Votes>),
    /// Only the first release made this. The signed commitment commits to the approval.
    Approval {
        commitment: Box<Signed<FirstCommitment>>,
        approval: FirstApproval,
    },
    /// A sum that the offender's approval is part of.
    Approvals(Approvals),
}

/// Why a validator is disabled.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Offence {
    pub validator: ValidatorIndex,
    pub block: BlockId,
    pub serial: Serial,
    /// The relay height at which the dispute ended.
    pub height: u64,
    pub evidence: Evidence,
}

commit_whole!(Offence);

/// An entry of `/v1/offences`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProvenOffence {
    pub offence: Offence,
    /// Of the dispute's outcome.
    pub proof: Proof,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OffenceError {
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Signature(#[from] BadSignature),
    #[error("the proof is not of a dispute's outcome on this block")]
    OtherRuling,
    #[error("the evidence does not show this validator on the losing side")]
    NotOnLosingSide,
}

impl Offence {
    /// Checks it against the genesis alone. `proof` is of the end of its dispute or trial.
    pub fn verify(&self, validator_set: &ValidatorSet, proof: &Proof) -> Result<(), OffenceError> {
        if proof.anchor.is_some() {
            return Err(ProofError::NotAnchored.into());
        }
        validator_set.in_epoch_of(proof, |signers| self.verify_in(signers, proof))
    }

    fn verify_in(&self, validator_set: &ValidatorSet, proof: &Proof) -> Result<(), OffenceError> {
        let ruling = proof.verify_ruling(validator_set)?;
        if (ruling.block, ruling.serial) != (self.block, self.serial) {
            return Err(OffenceError::OtherRuling);
        }
        // A dispute ends with its ruling. The block may become final only later.
        let ruled_at = proof.finality_certificate.headers.first().map_or(0, |first| first.height);
        if self.height > ruled_at || self.height < ruled_at && ruling.kind != RulingKind::Final {
            return Err(OffenceError::OtherRuling);
        }
        // A final block is valid too, and an archive may keep only a block's last proof.
        let is_final = ruling.kind == RulingKind::Final;
        match ruling.kind.outcome().or(is_final.then_some(Verdict::Valid)) {
            Some(Verdict::Invalid) => self.shows(validator_set, Verdict::Valid),
            Some(Verdict::Valid) => self.shows(validator_set, Verdict::Invalid),
            None => Err(OffenceError::OtherRuling),
        }
    }

    /// Checks only that the validator gave this verdict on the block.
    pub fn shows(
        &self,
        validator_set: &ValidatorSet,
        verdict: Verdict,
    ) -> Result<(), OffenceError> {
        let (signer, said) = match &self.evidence {
            Evidence::Backing(backing) => {
                backing.check(validator_set)?;
                let backed = backing.body.block == self.block;
                (backing.body.validator, backed && verdict == Verdict::Valid)
            }
            Evidence::Votes(votes) => {
                votes.check(validator_set)?;
                (votes.body.validator, votes.body.verdicts.contains(&(self.serial, verdict)))
            }
            Evidence::Approval { commitment, approval } => {
                commitment.check(validator_set)?;
                let approved = approval.opens(validator_set.hash(), self.serial, &commitment.body);
                (approval.validator, approved && verdict == Verdict::Valid)
            }
            Evidence::Approvals(all) => {
                all.check(validator_set, &self.block)?;
                (self.validator, all.signers.contains(self.validator) && verdict == Verdict::Valid)
            }
        };
        (said && signer == self.validator).then_some(()).ok_or(OffenceError::NotOnLosingSide)
    }
}

impl State {
    /// Everything on the relay chain that was signed against this outcome.
    fn losers(&self, block: &Pending, outcome: Verdict) -> Vec<(ValidatorIndex, Evidence)> {
        let Some(dispute) = &block.dispute else { return Vec::new() };
        let (mut losers, serial) = (Vec::new(), block.serial);
        let (voters, lost) = match outcome {
            Verdict::Valid => (&dispute.invalid, Verdict::Invalid),
            Verdict::Invalid => (&dispute.valid, Verdict::Valid),
        };
        if outcome == Verdict::Invalid {
            let backings = block.backings.iter().flatten().cloned().map(Evidence::Backing);
            losers.extend(block.backers.into_iter().zip(backings));
            losers.extend(block.approvers().filter_map(|validator| {
                let sum = block.approvals.iter().find(|sum| sum.signers.contains(validator))?;
                Some((validator, Evidence::Approvals(sum.clone())))
            }));
        }
        losers.extend(voters.iter().filter_map(|validator| {
            let votes = self.ballots.find(validator, (serial, lost))?;
            Some((validator, Evidence::Votes(Signed::clone(votes))))
        }));
        losers
    }
}

impl Draft<'_> {
    pub fn punish(&mut self, block: &Pending, outcome: Verdict) {
        let state = &mut self.state;
        for (validator, evidence) in state.losers(block, outcome) {
            if state.disabled.insert(validator) {
                let (block, serial, height) = (block.id, block.serial, state.height());
                let offence = Offence { validator, block, serial, height, evidence };
                state.offences.edit().push(Shared::new(offence));
                state.ballots.forget(validator);
                self.events.push(Event::Disabled { validator });
            }
        }
    }
}
