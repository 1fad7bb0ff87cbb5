//! The consensus engine's own types. They need the feature `engine`, which a verifier can leave
//! off.

use crate::{Finalization, RelayHeader, ValidatorKeys, ValidatorSet};
use commonware_codec::{Decode, Encode};
use commonware_consensus::{
    simplex::{
        scheme::bls12381_multisig,
        types::{self, Proposal},
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    bls12381::{
        certificate::multisig::Certificate,
        primitives::{
            group::{Private, Scalar},
            ops::{aggregate::combine_signatures, sign_message},
            variant::MinSig,
        },
    },
    certificate::Signers,
    ed25519,
};
use commonware_math::algebra::Additive;
use commonware_utils::{Participant, non_empty};

/// How the engine names a relay block.
pub type EngineDigest = commonware_cryptography::blake3::Digest;
/// How the engine signs.
pub type EngineScheme = bls12381_multisig::Scheme<ed25519::PublicKey, MinSig>;
/// The engine's certificate that a relay block is final.
pub type EngineFinalization = types::Finalization<EngineScheme, EngineDigest>;

impl Finalization {
    pub fn new(finalization: &EngineFinalization) -> Self {
        Self(finalization.encode())
    }

    /// Decodes it without checking the signature.
    pub fn parsed(&self, validator_set: &ValidatorSet) -> Option<EngineFinalization> {
        EngineFinalization::decode_cfg(self.0.clone(), &validator_set.thresholds().size()).ok()
    }
}

/// Finalizes a relay header as the engine would, for a dealer who has kept the keys. `None` if
/// `signers` are not a quorum of this network.
pub fn finalize_as(
    validator_set: &ValidatorSet,
    signers: &[ValidatorKeys],
    header: &RelayHeader,
) -> Option<Finalization> {
    let round = Round::new(Epoch::zero(), View::new(header.view));
    let parent = View::new(header.view.saturating_sub(1));
    let proposal = Proposal::new(round, parent, EngineDigest::from(header.digest().0));
    let (seats, mut taken, mut key) =
        (validator_set.engine_keys()?.keys(), Vec::new(), Scalar::zero());
    for keys in signers {
        taken.push(Participant::from_usize(
            seats.position(&keys.seed.identity().public().parsed()?)?,
        ));
        keys.engine_key().expose(|own| key += own);
    }
    (taken.len() >= validator_set.thresholds().quorum()).then_some(())?;
    // The sum of the keys signs as they all would, for the cost of one.
    let namespace = [&validator_set.namespace()[..], b"_FINALIZE"].concat();
    let sum = [sign_message::<MinSig>(&Private::new(key), &namespace, &proposal.encode())];
    let certificate = Certificate {
        signers: Signers::new(seats.len() as u32, taken).ok()?,
        signature: combine_signatures::<MinSig, _>(non_empty![@&sum]).into(),
    };
    Some(Finalization::new(&EngineFinalization { proposal, certificate }))
}
