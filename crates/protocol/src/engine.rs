//! The consensus engine's own types. They need the feature `engine`, which a verifier can leave
//! off.

use crate::{Finalization, RelayHeader, ValidatorKeys, ValidatorSet};
use commonware_codec::{Decode, Encode};
use commonware_consensus::{
    simplex::{
        scheme::bls12381_multisig,
        types::{self, Finalize, Proposal},
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{bls12381::primitives::variant::MinSig, ed25519};
use commonware_parallel::Sequential;
use commonware_utils::non_empty;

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
    let scheme = |keys: &ValidatorKeys| {
        EngineScheme::signer(
            &validator_set.namespace(),
            validator_set.engine_keys()?.clone(),
            keys.engine_key(),
        )
    };
    let vote = |keys| Finalize::sign(&scheme(keys)?, proposal.clone());
    let votes = signers.iter().map(vote).collect::<Option<Vec<_>>>()?;
    let scheme = scheme(signers.first()?)?;
    let finalization =
        EngineFinalization::from_finalizes(&scheme, non_empty![@&votes], &Sequential);
    Some(Finalization::new(&finalization.ok()?))
}
