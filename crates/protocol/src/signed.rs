//! Signed statements. Every signature covers the genesis hash and the statement's kind.

use crate::{Digest, Entry, PublicKey, Roster, Signature, SigningKey, ValidatorIndex, keys};
use borsh::{BorshDeserialize, BorshSerialize};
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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signed<T> {
    pub body: T,
    pub signature: Signature,
}

impl<T: ByValidator> Signed<T> {
    pub fn new(roster: &Roster, identity: &SigningKey, body: T) -> Self {
        Self { signature: identity.sign(&roster.message(T::KIND, &body)), body }
    }

    pub fn check(&self, roster: &Roster) -> Result<(), BadSignature> {
        let member = roster.member(self.body.validator()).ok_or(BadSignature(T::KIND))?;
        check(roster, &member.identity, &self.body, &self.signature)
    }
}

/// A statement by a producer, an owner or the registrar. Whether `key` may make it is for the
/// relay's state to say.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct KeySigned<T> {
    pub body: T,
    pub key: PublicKey,
    pub signature: Signature,
}

impl<T: Statement> KeySigned<T> {
    pub fn new(roster: &Roster, key: &SigningKey, body: T) -> Self {
        Self { signature: key.sign(&roster.message(T::KIND, &body)), key: key.public(), body }
    }

    pub fn check(&self, roster: &Roster) -> Result<(), BadSignature> {
        check(roster, &self.key, &self.body, &self.signature)
    }
}

fn check<T: Statement>(
    roster: &Roster,
    key: &PublicKey,
    body: &T,
    signature: &Signature,
) -> Result<(), BadSignature> {
    let subject = (roster.message(T::KIND, body), *key, *signature);
    let verify = || sample(roster, &subject).is_some_and(|sample| keys::verify(&sample));
    roster.remembering(&subject, verify).then_some(()).ok_or(BadSignature(T::KIND))
}

/// A signature as the roster remembers it.
type Subject = (Digest, PublicKey, Signature);

fn sample(roster: &Roster, (message, key, signature): &Subject) -> Option<keys::Sample> {
    Some((roster.parsed(key)?, *message, signature.parsed()?))
}

impl<T: ByValidator> Signed<T> {
    fn subject(&self, roster: &Roster) -> Option<Subject> {
        let key = roster.member(self.body.validator())?.identity;
        Some((roster.message(T::KIND, &self.body), key, self.signature))
    }
}

impl Entry {
    /// Checks the validators' signatures in `entries` together, at under half the price, and
    /// remembers them if all are good. It decides nothing: each must still pass its own `check`.
    pub fn check_ahead<'a>(roster: &Roster, entries: impl IntoIterator<Item = &'a Self>) {
        let mut subjects = Vec::new();
        for entry in entries {
            match entry {
                Self::Book(book) => subjects.extend(book.subject(roster)),
                Self::Votes(votes) => subjects.extend(votes.subject(roster)),
                Self::Candidate(candidate) => {
                    subjects.extend(candidate.backings.iter().filter_map(|b| b.subject(roster)));
                }
                _ => {}
            }
        }
        subjects.retain(|subject| !roster.recalls(subject));
        let samples: Option<Vec<_>> = subjects.iter().map(|one| sample(roster, one)).collect();
        if let Some(samples) = samples.filter(|samples| samples.len() > 1)
            && keys::verify_all(&samples, Digest::of("batch weights", &subjects))
        {
            subjects.iter().for_each(|subject| roster.remember(subject));
        }
    }
}
