//! The engine's votes: the signatures of [`EngineScheme`](crate::EngineScheme), made and checked
//! for less. A `message` here is the bytes that the engine's scheme would sign.

use crate::{BlsSignature, Signers, ValidatorIndex, ValidatorKeys, ValidatorSet, bls};
use blst::MultiPoint;
use commonware_cryptography::bls12381::primitives::variant::{MinSig, Variant};

impl BlsSignature {
    /// Sending this is voting. A validator does so only through the relay chain's signer (R10).
    pub fn vote(validator_set: &ValidatorSet, keys: &ValidatorKeys, message: &[u8]) -> Self {
        bls::sign(&keys.seed.voting(), &validator_set.hashed_under(MinSig::MESSAGE, message)).into()
    }

    /// The sum of some votes, unless there are none or one is no point of the curve.
    pub fn sum(votes: impl IntoIterator<Item = Self>) -> Option<Self> {
        let points: Vec<_> = votes.into_iter().map(|vote| vote.point()).collect::<Option<_>>()?;
        (!points.is_empty()).then(|| Self(points.add().to_signature().compress()))
    }

    /// The signers whose `votes` must be left out for the sum of the others to hold.
    ///
    /// The others are not proven one by one, since forgeries can cancel each other. But a
    /// certificate claims only its sum, and sums need neither weights nor a check of each vote.
    pub fn spoilers(
        validator_set: &ValidatorSet,
        message: &[u8],
        votes: impl IntoIterator<Item = (ValidatorIndex, Self)>,
    ) -> Vec<ValidatorIndex> {
        let (mut parts, mut spoilers) = (Vec::new(), Vec::new());
        for (signer, vote) in votes {
            match validator_set.voting_key(signer).copied().zip(vote.point()) {
                Some((key, point)) => parts.push((signer, key, point)),
                None => spoilers.push(signer),
            }
        }
        spoilers
            .extend(bls::spoilers(&validator_set.hashed_under(MinSig::MESSAGE, message), &parts));
        spoilers
    }

    /// Whether `signers` are a quorum, and this is the sum of their votes.
    pub fn is_quorums(
        &self,
        validator_set: &ValidatorSet,
        signers: &Signers,
        message: &[u8],
    ) -> bool {
        signers.len() >= validator_set.thresholds().quorum()
            && self.is_sum_of(validator_set, signers, message)
    }

    /// Whether this is the sum of the votes of `signers`, who must be at least one.
    pub fn is_sum_of(
        &self,
        validator_set: &ValidatorSet,
        signers: &Signers,
        message: &[u8],
    ) -> bool {
        signers.fits(validator_set.thresholds())
            && !signers.is_empty()
            && self.point().is_some_and(|sum| {
                let hashed = validator_set.hashed_under(MinSig::MESSAGE, message);
                bls::verify(validator_set.voting_sum(signers), &hashed, &sum)
            })
    }
}
