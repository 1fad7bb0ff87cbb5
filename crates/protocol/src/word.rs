//! A validator's signature on an answer over HTTP.
//!
//! Some answers have no proof, so clients count the validators who give them. Without a signature,
//! whoever is on the path could be counted for all.

use crate::{Digest, Signature, SigningKey, ValidatorIndex, ValidatorSet, keys};
use borsh::BorshSerialize;

/// What a validator has answered to one request.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct Word {
    /// The hash of the request, with the asker's nonce.
    pub question: Digest,
    pub status: u16,
    /// The BLAKE3 hash of the answer's body.
    pub body: Digest,
}

impl Word {
    const KIND: &str = "word";

    pub fn sign(&self, validator_set: &ValidatorSet, identity: &SigningKey) -> Signature {
        identity.sign(&validator_set.message(Self::KIND, self))
    }

    /// No word is met twice, so the validator set is not made to remember it.
    pub fn is_by(
        &self,
        validator_set: &ValidatorSet,
        validator: ValidatorIndex,
        signature: &Signature,
    ) -> bool {
        let member = validator_set.member(validator);
        let parts =
            member.and_then(|it| validator_set.parsed(&it.identity)).zip(signature.parsed());
        let message = validator_set.message(Self::KIND, self);
        parts.is_some_and(|(key, signature)| keys::verify(&(key, message, signature)))
    }
}

impl ValidatorSet {
    /// Whether its validators sign their words. The programs of earlier versions do not.
    pub fn signs_words(&self) -> bool {
        !self.is_old()
    }
}
