//! The engine's certificate that a relay block is final, checked without the engine.
//!
//! The engine's crate brings a whole runtime with it, which a verifier of proofs has no use for.
//! The signature is checked by the same library code as the engine uses. Only what the engine
//! signs is restated here, and `tests/finalizations.rs` checks that the two agree.

use crate::{Digest, ValidatorSet, chain::hex_blob};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{Decode, Encode, ReadExt, varint::UInt};
use commonware_cryptography::{
    blake3,
    bls12381::{certificate::multisig::Certificate, primitives::variant::MinSig},
    certificate::{Subject, Verifier},
};
use commonware_parallel::Sequential;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The engine's certificate that a relay block is final, in the engine's own encoding.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSchema,
)]
#[schema(value_type = String)]
pub struct Finalization(#[serde(with = "hex_blob")] pub Bytes);

impl Finalization {
    /// Whether a quorum finalized the relay header with this digest.
    pub fn finalizes(&self, validator_set: &ValidatorSet, digest: &Digest) -> bool {
        let subject = self.subject(validator_set, digest);
        validator_set.remembering(&subject, || self.is_signed(validator_set, digest))
    }

    /// The same, for one that a letter brings.
    pub(crate) fn finalizes_in_letter(
        &self,
        validator_set: &ValidatorSet,
        digest: &Digest,
    ) -> bool {
        let (subject, good) = (self.subject(validator_set, digest), &validator_set.good_in_letters);
        let is_known = good.get(&subject).is_some() || validator_set.recalls(&subject);
        is_known
            || self.is_signed(validator_set, digest).then(|| good.insert(subject, ())).is_some()
    }

    fn subject(&self, validator_set: &ValidatorSet, digest: &Digest) -> Digest {
        validator_set.message("finalization", &(digest, self))
    }

    fn is_signed(&self, validator_set: &ValidatorSet, digest: &Digest) -> bool {
        let parts = self.split(validator_set).zip(validator_set.engine_keys());
        let Some(((proposal, certificate), keys)) = parts else { return false };
        let namespace = [&validator_set.namespace()[..], b"_FINALIZE"].concat();
        let scheme = multisig::Scheme::verifier(&namespace, keys.clone());
        // Checking one multi-signature draws no random numbers.
        let mut unused = ChaCha20Rng::from_seed(digest.0);
        proposal.payload == digest.0
            && scheme.verify_certificate::<_, blake3::Digest>(
                &mut unused,
                proposal,
                &certificate,
                &Sequential,
            )
    }

    fn split(&self, validator_set: &ValidatorSet) -> Option<(Proposal, Certificate<MinSig>)> {
        let mut rest = self.0.clone();
        let proposal = Proposal {
            epoch: UInt::read(&mut rest).ok()?,
            view: UInt::read(&mut rest).ok()?,
            parent_view: UInt::read(&mut rest).ok()?,
            payload: <[u8; 32]>::read(&mut rest).ok()?,
        };
        let certificate = Certificate::decode_cfg(rest, &validator_set.thresholds().size());
        Some((proposal, certificate.ok()?))
    }
}

/// What a vote to finalize signs.
#[derive(Clone, Debug)]
pub struct Proposal {
    epoch: UInt<u64>,
    view: UInt<u64>,
    parent_view: UInt<u64>,
    payload: [u8; 32],
}

impl Subject for Proposal {
    type Namespace = Vec<u8>;

    fn namespace<'a>(&self, derived: &'a Vec<u8>) -> &'a [u8] {
        derived
    }

    fn message(&self) -> Bytes {
        let Self { epoch, view, parent_view, payload } = self.clone();
        (epoch, view, parent_view, payload).encode()
    }
}

// The library's macro also makes a signer, and names a feature of the library's own tests.
#[allow(dead_code, unexpected_cfgs)]
mod multisig {
    commonware_cryptography::impl_certificate_bls12381_multisig!(
        super::Proposal,
        Vec<u8>,
        commonware_utils::N3f1
    );
}
