//! What validators tell the relay chain of their clocks and disks, so that nobody has to ask them (R3).

use crate::{
    BadSignature, BlockId, BlsSignature, ChainName, Params, PartialSignature, Partials, Sifted,
    Signers, Thresholds, ValidatorIndex, ValidatorKeys, ValidatorSet, bls,
};
use blst::MultiPoint;
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The relay chain takes a vote about a disk until this many ticks after the one that it names.
pub const VOTE_TICKS: u64 = 4;

/// A validator says at most once in this long that it is busy.
pub const BUSY_SLOT_MS: u64 = 4000;

impl Params {
    /// The least that a tick lasts. Votes then last about as long as a short period.
    pub fn tick_ms(&self) -> u64 {
        let period_ms = self.period_heights.saturating_mul(self.block_time_ms.into());
        (period_ms / VOTE_TICKS).clamp(100, 6000)
    }

    /// The least by which the relay chain's clock moves: 8 minutes, if chunks are kept for a day.
    pub fn clock_step_ms(&self) -> u64 {
        (self.retention_ms / 180).max(self.tick_ms())
    }

    /// For how long proofs are kept at least. The margin is far more than a quartz clock gains.
    pub fn proof_life_ms(&self) -> u64 {
        2 * self.retention_ms + self.retention_ms / 96
    }
}

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    BorshSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Attestation {
    /// "I have seen the tick before this one final for [`Params::tick_ms`] of my monotonic clock."
    Tick { number: u64 },
    /// "I have seen the relay chain's clock at `from_ms` for as long as it takes to reach `to_ms`."
    Clock { from_ms: u64, to_ms: u64 },
    /// "In this tick I hold my chunk of this block, and know of no record that makes it owed."
    Held { tick: u64, chain: ChainName, block: BlockId },
    /// "In this [`BUSY_SLOT_MS`] of relay time blocks are late, and so are my own checks."
    Busy { slot: u64 },
}

impl Attestation {
    /// The liars and one wrong clock must not hasten time. One honest holder shows that a block is
    /// no invention. The liars and a few slow machines must not stop the chains' floors.
    pub fn signers_needed(&self, thresholds: Thresholds) -> usize {
        match self {
            Self::Tick { .. } | Self::Clock { .. } => thresholds.quorum(),
            Self::Held { .. } => thresholds.faulty() + 1,
            Self::Busy { .. } => thresholds.size() / 2 + 1,
        }
    }

    fn message(&self, validator_set: &ValidatorSet) -> bls::Hashed {
        validator_set.hashed("attestation", self)
    }

    pub fn vote(self, validator_set: &ValidatorSet, keys: &ValidatorKeys) -> AttestationVote {
        let signature = bls::sign(&keys.seed.voting(), &self.message(validator_set)).into();
        AttestationVote { attestation: self, signature }
    }
}

/// The sender of the message is its signer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSchema, BorshSerialize, BorshDeserialize)]
pub struct AttestationVote {
    pub attestation: Attestation,
    pub signature: PartialSignature,
}

/// The votes for one attestation.
#[derive(Clone, Debug)]
pub struct AttestationVotes {
    pub attestation: Attestation,
    pub signatures: Partials,
}

impl AttestationVotes {
    pub fn new(attestation: Attestation) -> Self {
        Self { attestation, signatures: Partials::default() }
    }

    pub fn add(&mut self, signer: ValidatorIndex, signature: PartialSignature) {
        self.signatures.add(signer, signature);
    }

    /// Sums the votes and checks the sum. If it is no certificate, says which are good.
    pub fn certify(&self, validator_set: &ValidatorSet) -> Result<Attested, Sifted> {
        let needed = self.attestation.signers_needed(validator_set.thresholds());
        let message = self.attestation.message(validator_set);
        let key = |signer| validator_set.voting_key(signer).copied();
        self.signatures.combine(&message, key, (needed, &Signers::default()), |parts| {
            let sum = Vec::from_iter(parts.iter().map(|part| part.1)).add();
            let attested = Attested {
                attestation: self.attestation.clone(),
                signers: parts.iter().map(|part| part.0).collect(),
                signature: BlsSignature(sum.to_signature().compress()),
            };
            attested.check(validator_set).is_ok().then_some(attested)
        })
    }
}

/// An attestation with enough signers.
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
pub struct Attested {
    pub attestation: Attestation,
    pub signers: Signers,
    pub signature: BlsSignature,
}

impl Attested {
    pub fn check(&self, validator_set: &ValidatorSet) -> Result<(), BadSignature> {
        let Self { attestation, signers, signature } = self;
        let thresholds = validator_set.thresholds();
        let verify = || {
            signature.point().is_some_and(|signature| {
                let key = validator_set.voting_sum(signers);
                bls::verify(key, &attestation.message(validator_set), &signature)
            })
        };
        let holds = signers.fits(thresholds)
            && signers.len() >= attestation.signers_needed(thresholds)
            && validator_set.remembering(&validator_set.message("attested", self), verify);
        holds.then_some(()).ok_or(BadSignature("attestation"))
    }
}
