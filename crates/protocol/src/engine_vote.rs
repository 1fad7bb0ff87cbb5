//! The engine's votes: the signatures of [`EngineScheme`](crate::EngineScheme), made and checked
//! for less. A `message` here is the bytes that the engine's scheme would sign.

use crate::{BlsSignature, Roster, Signers, ValidatorKeys, bls};
use blst::MultiPoint;
use commonware_cryptography::bls12381::primitives::variant::{MinSig, Variant};

impl BlsSignature {
    /// Sending this is voting. A validator does so only through the log's gate (R10).
    pub fn vote(roster: &Roster, keys: &ValidatorKeys, message: &[u8]) -> Self {
        bls::sign(&keys.seed.voting(), &roster.hashed_under(MinSig::MESSAGE, message))
    }

    /// The sum of some votes, unless there are none or one is no point of the curve.
    pub fn sum(votes: impl IntoIterator<Item = Self>) -> Option<Self> {
        let points: Vec<_> = votes.into_iter().map(|vote| vote.point()).collect::<Option<_>>()?;
        (!points.is_empty()).then(|| Self(points.add().to_signature().compress()))
    }

    /// Whether `signers` are a quorum, and this is the sum of their votes.
    pub fn is_quorums(&self, roster: &Roster, signers: &Signers, message: &[u8]) -> bool {
        let committee = roster.committee();
        signers.fits(committee)
            && signers.len() >= committee.quorum()
            && self.point().is_some_and(|sum| {
                let hashed = roster.hashed_under(MinSig::MESSAGE, message);
                bls::verify(&roster.voting_sum(signers), &hashed, &sum)
            })
    }
}
