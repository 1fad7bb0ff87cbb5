//! Signed statements. Every signature covers the genesis hash and the statement's kind.

use crate::{Digest, Entry, PublicKey, Signature, SigningKey, ValidatorIndex, ValidatorSet, keys};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Something that can be signed.
pub trait Statement: BorshSerialize {
    const KIND: &'static str;
}

/// A statement that names the validator who signs it.
pub trait ByValidator: Statement {
    fn validator(&self) -> ValidatorIndex;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the signature on a {0} is not valid for this network")]
pub struct BadSignature(pub &'static str);

/// A validator's statement with its signature.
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
pub struct Signed<T> {
    pub body: T,
    pub signature: Signature,
}

impl<T: ByValidator> Signed<T> {
    pub fn new(validator_set: &ValidatorSet, identity: &SigningKey, body: T) -> Self {
        Self { signature: identity.sign(&validator_set.message(T::KIND, &body)), body }
    }

    pub fn check(&self, validator_set: &ValidatorSet) -> Result<(), BadSignature> {
        let member = validator_set.member(self.body.validator()).ok_or(BadSignature(T::KIND))?;
        check(validator_set, &member.identity, &self.body, &self.signature)
    }
}

/// A statement by a producer, an owner or the registrar. Whether `key` may make it is for the
/// relay's state to say.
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
pub struct KeySigned<T> {
    pub body: T,
    pub key: PublicKey,
    pub signature: Signature,
}

impl<T: Statement> KeySigned<T> {
    pub fn new(validator_set: &ValidatorSet, key: &SigningKey, body: T) -> Self {
        Self {
            signature: key.sign(&validator_set.message(T::KIND, &body)),
            key: key.public(),
            body,
        }
    }

    pub fn check(&self, validator_set: &ValidatorSet) -> Result<(), BadSignature> {
        check(validator_set, &self.key, &self.body, &self.signature)
    }
}

fn check<T: Statement>(
    validator_set: &ValidatorSet,
    key: &PublicKey,
    body: &T,
    signature: &Signature,
) -> Result<(), BadSignature> {
    let subject = (validator_set.message(T::KIND, body), *key, *signature);
    let verify = || sample(validator_set, &subject).is_some_and(|sample| keys::verify(&sample));
    validator_set.remembering(&subject, verify).then_some(()).ok_or(BadSignature(T::KIND))
}

/// A signature as the validator set remembers it.
type Subject = (Digest, PublicKey, Signature);

fn sample(
    validator_set: &ValidatorSet,
    (message, key, signature): &Subject,
) -> Option<keys::Sample> {
    Some((validator_set.parsed(key)?, *message, signature.parsed()?))
}

impl<T: ByValidator> Signed<T> {
    fn subject(&self, validator_set: &ValidatorSet) -> Option<Subject> {
        let key = validator_set.member(self.body.validator())?.identity;
        Some((validator_set.message(T::KIND, &self.body), key, self.signature))
    }
}

impl Entry {
    /// Checks the validators' signatures in `entries` together, at under half the price, and
    /// remembers them if all are good. It decides nothing: each must still pass its own `check`.
    pub fn check_ahead<'a>(
        validator_set: &ValidatorSet,
        entries: impl IntoIterator<Item = &'a Self>,
    ) {
        let mut subjects = Vec::new();
        for entry in entries {
            match entry {
                Self::Commitment(commitment) => subjects.extend(commitment.subject(validator_set)),
                Self::Late(late) => subjects.extend(late.subject(validator_set)),
                Self::Votes(votes) => subjects.extend(votes.subject(validator_set)),
                Self::Candidate(candidate) => {
                    subjects
                        .extend(candidate.backings.iter().filter_map(|b| b.subject(validator_set)));
                }
                _ => {}
            }
        }
        subjects.retain(|subject| !validator_set.recalls(subject));
        let samples: Option<Vec<_>> =
            subjects.iter().map(|one| sample(validator_set, one)).collect();
        if let Some(samples) = samples.filter(|samples| samples.len() > 1)
            && keys::verify_all(&samples, Digest::of("batch weights", &subjects))
        {
            subjects.iter().for_each(|subject| validator_set.remember(subject));
        }
    }
}
