//! Approvals (R6). Each is a BLS signature on the block's id, so any number of them add up to one.
//!
//! Every voting key has a proof of possession, so a sum that holds is evidence against each of its
//! signers (R9).

use crate::{
    Assignment, BadSignature, BlockId, BlsSignature, Claim, PartialSignature, Partials,
    SavedCertificate, Saving, Serial, Sifted, Signers, ValidatorIndex, ValidatorKeys, ValidatorSet,
    bls, sums,
};
use blst::MultiPoint;
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};

const KIND: &str = "approval";

/// "I checked the block, and it is valid." It carries its ticket, without which it would not count.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, BorshSchema)]
pub struct Approval {
    pub assignment: Assignment,
    pub signature: PartialSignature,
}

impl Approval {
    /// A validator does this only through its signer (R10).
    pub fn new(
        validator_set: &ValidatorSet,
        keys: &ValidatorKeys,
        block: &BlockId,
        assignment: Assignment,
    ) -> Self {
        let signature = bls::sign(&keys.seed.voting(), &validator_set.hashed(KIND, block)).into();
        Self { assignment, signature }
    }
}

/// The approvals that a collector holds for one block.
#[derive(Clone, Debug)]
pub struct LooseApprovals {
    block: BlockId,
    pub signatures: Partials,
}

impl LooseApprovals {
    pub fn new(block: BlockId) -> Self {
        Self { block, signatures: Partials::default() }
    }

    pub fn add(&mut self, signer: ValidatorIndex, approval: &Approval) {
        self.signatures.add(signer, approval.signature);
    }

    /// What [`Self::sum`] will check.
    pub fn claim(&self, validator_set: &ValidatorSet, signers: &Signers) -> Option<Claim> {
        self.signatures.claim(validator_set.message(KIND, &self.block), |one| signers.contains(one))
    }

    /// Adds up those of `signers` and checks the sum. If it does not hold, says which are good.
    pub fn sum(
        &self,
        validator_set: &ValidatorSet,
        serial: Serial,
        signers: &Signers,
    ) -> Result<Approvals, Sifted> {
        let others = validator_set.thresholds().indices().filter(|&one| !signers.contains(one));
        let wanted = (signers.len().max(1), &others.collect());
        let key = |signer| validator_set.voting_key(signer).copied();
        self.signatures.combine(&validator_set.hashed(KIND, &self.block), key, wanted, |parts| {
            let sum = Vec::from_iter(parts.iter().map(|part| part.1)).add().to_signature();
            let sum = Approvals { serial, signers: signers.clone(), signature: sum.into() };
            sum.check(validator_set, &self.block).is_ok().then_some(sum)
        })
    }
}

/// The sum of some validators' approvals of one block.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    BorshSchema,
)]
pub struct Approvals {
    pub serial: Serial,
    pub signers: Signers,
    pub signature: BlsSignature,
}

impl Approvals {
    pub fn check(&self, validator_set: &ValidatorSet, block: &BlockId) -> Result<(), BadSignature> {
        Self::check_each(validator_set, &[(*block, self)])
    }

    /// Whether it has passed lately, so that checking it again is free.
    pub fn is_known_good(&self, validator_set: &ValidatorSet, block: &BlockId) -> bool {
        self.claim(validator_set, block).is_known_good(validator_set)
    }

    fn claim(&self, validator_set: &ValidatorSet, block: &BlockId) -> Claim {
        let (signers, signature) = (self.signers.clone(), self.signature);
        Claim { message: validator_set.message(KIND, block), signers, signature }
    }

    /// Checks many at once, with weights: in a plain sum a leader could shift value from one to
    /// another, and neither would be evidence. Good ones are remembered.
    pub fn check_each(
        validator_set: &ValidatorSet,
        all: &[(BlockId, &Self)],
    ) -> Result<(), BadSignature> {
        Self::check_beside(validator_set, all, &[])
    }

    /// The same, together with the plain sum of a relay block's `saved` certificates, which is cheaper.
    /// It proves that each of their signers signed, but not that each of those would pass alone.
    pub fn check_beside(
        validator_set: &ValidatorSet,
        all: &[(BlockId, &Self)],
        saved: &[(Saving, &SavedCertificate)],
    ) -> Result<(), BadSignature> {
        let claims = Vec::from_iter(all.iter().map(|(block, one)| one.claim(validator_set, block)));
        let summed = crate::saved::claims(validator_set, saved)?;
        let bad = match (all.len(), saved.len()) {
            (0, _) => "saved certificate",
            (_, 0) => "sum of approvals",
            _ => "saved certificate or sum of approvals",
        };
        sums::verify(validator_set, summed, claims).then_some(()).ok_or(BadSignature(bad))
    }
}

/// Approvals that approve a block (R6).
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    BorshSchema,
)]
pub struct ApprovalCertificate {
    pub approvals: Approvals,
    /// The signers' secrets, in their order. A leader leaves out those that the state can derive.
    pub assignments: Vec<Assignment>,
}
