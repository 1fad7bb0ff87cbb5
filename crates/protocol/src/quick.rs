//! R24: a quorum's word that an approved block is final, given before the relay chain rules on it.

use crate::{
    ApprovalCertificate, Beacon, BlockId, BlsSignature, Claim, Digest, Header, Link,
    PartialSignature, Partials, Proof, ProofError, Sifted, Signers, ValidatorIndex, ValidatorKeys,
    ValidatorSet, bls, format,
};
use blst::MultiPoint;
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const KIND: &str = "quick vote";

/// "This block is final, and I will never vote against it or call it late." It is no verdict. The
/// sender of the message is its signer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSchema, BorshSerialize, BorshDeserialize)]
pub struct QuickVote {
    pub block: BlockId,
    pub signature: PartialSignature,
}

impl QuickVote {
    /// A validator does this only through its signer (R10).
    pub fn new(validator_set: &ValidatorSet, keys: &ValidatorKeys, block: BlockId) -> Self {
        let message = validator_set.hashed(KIND, &block);
        Self { block, signature: bls::sign(&keys.seed.voting(), &message).into() }
    }

    /// The key of its record on the signer's disk.
    pub fn key(block: &BlockId) -> [u8; 32] {
        Digest::of(KIND, block).0
    }
}

/// What shows a pending block approved, whatever has reached the relay chain. A quick vote's record
/// holds it, so that a revival can keep the block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSchema, BorshSerialize, BorshDeserialize)]
pub struct Certified {
    pub beacon: Beacon,
    pub certificate: ApprovalCertificate,
}

/// The quick votes that a backer holds for one block.
#[derive(Clone, Debug)]
pub struct QuickVotes {
    header: Header,
    pub signatures: Partials,
}

impl QuickVotes {
    pub fn new(header: Header) -> Self {
        Self { header, signatures: Partials::default() }
    }

    pub fn block(&self) -> BlockId {
        self.header.id()
    }

    pub fn add(&mut self, signer: ValidatorIndex, vote: &QuickVote) {
        self.signatures.add(signer, vote.signature);
    }

    /// What [`Self::prove`] will check.
    pub fn claim(&self, validator_set: &ValidatorSet) -> Option<Claim> {
        self.signatures.claim(validator_set.message(KIND, &self.block()), |_| true)
    }

    /// Sums the votes and checks the sum. If it is no proof, says which are good.
    pub fn prove(&self, validator_set: &ValidatorSet) -> Result<QuickProof, Sifted> {
        let message = validator_set.hashed(KIND, &self.block());
        let key = |signer| validator_set.voting_key(signer).copied();
        let wanted = (validator_set.thresholds().quorum(), &Signers::default());
        self.signatures.combine(&message, key, wanted, |parts| {
            let proof = QuickProof {
                version: format::QUICK_PROOF.version,
                genesis: validator_set.hash(),
                header: self.header.clone(),
                signers: parts.iter().map(|part| part.0).collect(),
                signature: Vec::from_iter(parts.iter().map(|part| part.1))
                    .add()
                    .to_signature()
                    .into(),
                links: Vec::new(),
            };
            proof.is_signed_by(validator_set).then_some(proof)
        })
    }
}

/// A finality proof that is the sum of a quorum's quick votes. The block's [`Proof`] follows it, and
/// only that can be anchored in a later epoch, or carry messages.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct QuickProof {
    /// It differs from every version of a [`Proof`].
    pub version: u8,
    pub genesis: Digest,
    pub header: Header,
    /// As hex. Validator `i` is bit `i % 8` of byte `i / 8`, and the last byte is not zero.
    #[schema(value_type = String)]
    pub signers: Signers,
    #[schema(value_type = String)]
    pub signature: BlsSignature,
    /// As in a [`Proof`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<Link>,
}

impl QuickProof {
    fn is_signed_by(&self, validator_set: &ValidatorSet) -> bool {
        let (signers, signature) = (self.signers.clone(), self.signature);
        let message = validator_set.message(KIND, &self.header.id());
        signers == signers.iter().collect()
            && signers.len() >= validator_set.thresholds().quorum()
            && Claim { message, signers, signature }.holds(validator_set)
    }

    /// The block that it proves final, on the word of this epoch or a later one.
    pub fn verify(&self, validator_set: &ValidatorSet) -> Result<BlockId, ProofError> {
        self.verify_from(validator_set, validator_set.epoch())
    }

    /// The same, for a caller that trusts the keys of every epoch from the `oldest` on.
    pub fn verify_from(
        &self,
        validator_set: &ValidatorSet,
        oldest: u32,
    ) -> Result<BlockId, ProofError> {
        format::QUICK_PROOF.check(self.version)?;
        validator_set.in_epoch(self.genesis, &self.links, |signers| match signers.epoch() {
            _ if self.header.is_old() => Err(ProofError::WrongFormat),
            _ if !self.is_signed_by(signers) => Err(ProofError::NotFinalized),
            epoch if epoch < oldest => Err(ProofError::Retired(epoch)),
            _ => Ok(self.header.id()),
        })
    }
}

/// Either kind of finality proof, in the JSON of its kind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
#[allow(clippy::large_enum_variant, reason = "both are mostly their header")]
pub enum AnyProof {
    Ruled(Proof),
    Quick(QuickProof),
}

#[derive(Debug, thiserror::Error)]
pub enum UnreadableProof {
    #[error(transparent)]
    Version(#[from] format::UnknownVersion),
    #[error("{0}")]
    Json(String),
}

impl AnyProof {
    /// Its version tells its kind. It must be spelt as [`parse_exactly`](crate::parse_exactly) demands.
    pub fn from_json(json: &[u8]) -> Result<Self, UnreadableProof> {
        format::ANY_PROOF.check_json(json)?;
        Ok(match format::PROOF.check_json(json) {
            Ok(()) => Self::Ruled(crate::parse_exactly(json).map_err(UnreadableProof::Json)?),
            Err(_) => Self::Quick(crate::parse_exactly(json).map_err(UnreadableProof::Json)?),
        })
    }

    pub fn header(&self) -> &Header {
        match self {
            Self::Ruled(Proof { header, .. }) | Self::Quick(QuickProof { header, .. }) => header,
        }
    }

    /// The block that it proves final, on the word of this epoch or a later one.
    pub fn verify(&self, validator_set: &ValidatorSet) -> Result<BlockId, ProofError> {
        self.verify_from(validator_set, validator_set.epoch())
    }

    /// The same, for a caller that trusts the keys of every epoch from the `oldest` on.
    pub fn verify_from(
        &self,
        validator_set: &ValidatorSet,
        oldest: u32,
    ) -> Result<BlockId, ProofError> {
        match self {
            Self::Ruled(proof) => proof.verify_from(validator_set, oldest),
            Self::Quick(proof) => proof.verify_from(validator_set, oldest),
        }
    }
}
