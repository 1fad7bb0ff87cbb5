//! The engine's votes: the signatures of [`EngineScheme`](crate::EngineScheme), made and checked
//! for less. A `message` here is the bytes that the engine's scheme would sign.

use crate::{BlsSignature, Signers, ValidatorKeys, ValidatorSet, bls};
use blst::MultiPoint;
use commonware_cryptography::bls12381::primitives::variant::{MinSig, Variant};

impl BlsSignature {
    /// Sending this is voting. A validator does so only through the relay chain's signer (R10).
    pub fn vote(validator_set: &ValidatorSet, keys: &ValidatorKeys, message: &[u8]) -> Self {
        bls::sign(&keys.seed.voting(), &validator_set.hashed_under(MinSig::MESSAGE, message))
    }

    /// The sum of some votes, unless there are none or one is no point of the curve.
    pub fn sum(votes: impl IntoIterator<Item = Self>) -> Option<Self> {
        let points: Vec<_> = votes.into_iter().map(|vote| vote.point()).collect::<Option<_>>()?;
        (!points.is_empty()).then(|| Self(points.add().to_signature().compress()))
    }

    /// Whether `signers` are a quorum, and this is the sum of their votes.
    pub fn is_quorums(
        &self,
        validator_set: &ValidatorSet,
        signers: &Signers,
        message: &[u8],
    ) -> bool {
        let thresholds = validator_set.thresholds();
        signers.fits(thresholds)
            && signers.len() >= thresholds.quorum()
            && self.point().is_some_and(|sum| {
                let hashed = validator_set.hashed_under(MinSig::MESSAGE, message);
                bls::verify(&validator_set.voting_sum(signers), &hashed, &sum)
            })
    }
}
