//! What founders say to each other. Byte strings are in commonware's encoding.

use super::{ChoiceId, Plan, Roll, Round, Vote, card};
use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, aead::Aead};
use lattice_protocol::{
    BlsSignature, Digest, Seed, Signature, Signers, ValidatorIndex, decode, encode,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// A commitment to the author's polynomial, a proof that it knows the constant term, and each
    /// founder's share of it, encrypted.
    Dealing {
        commitment: Vec<u8>,
        possession: Vec<u8>,
        shares: Vec<Vec<u8>>,
    },
    /// For each of these dealers: its share for the author matched its commitment.
    Acks(Vec<(ValidatorIndex, Vec<u8>)>),
    /// The author's dealing, with each founder's ack or else its share in the clear.
    Log(Vec<u8>),
    /// The choice of logs for which this round's leader asks the others to vote.
    Proposal(Round, ChoiceId),
    Vote(Vote),
    /// The signatures of a quorum's letters with this vote.
    Certificate(Vote, Vec<(ValidatorIndex, Signature)>),
    /// In a revival: the author has stopped, and has handed in what it knows.
    Report(Vec<u8>),
    /// In a revival: the sum of these validators' signatures on the closing header with this digest.
    Closing(Digest, Signers, BlsSignature),
}

/// A body that a founder of the plan has signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Letter {
    pub(super) author: ValidatorIndex,
    pub(super) body: Body,
    pub(super) signature: Signature,
}

impl Letter {
    /// Others will ignore it unless `seed` is `author`'s.
    pub fn new(plan: &dyn Roll, seed: &Seed, author: ValidatorIndex, body: Body) -> Self {
        Self { signature: card::sign(seed, &message(plan, author, &body)), author, body }
    }

    pub fn author(&self) -> ValidatorIndex {
        self.author
    }

    pub fn body(&self) -> &Body {
        &self.body
    }

    pub(super) fn verified(plan: &dyn Roll, bytes: &[u8]) -> Option<Self> {
        let (author, body, signature): (ValidatorIndex, Body, Signature) = decode(bytes).ok()?;
        Self::checked(plan, author, body, signature)
    }

    pub(super) fn checked(
        plan: &dyn Roll,
        author: ValidatorIndex,
        body: Body,
        signature: Signature,
    ) -> Option<Self> {
        let key = &plan.identity(author)?;
        let holds = card::verify(key, &message(plan, author, &body), &signature);
        holds.then_some(Self { author, body, signature })
    }
}

fn message(plan: &dyn Roll, author: ValidatorIndex, body: &Body) -> Digest {
    Digest::of("letter", &(plan.fingerprint(), author, body))
}

/// The cipher that only `seed`'s owner and `other` have, under this plan.
fn cipher(plan: &Plan, seed: &Seed, other: ValidatorIndex) -> XChaCha20Poly1305 {
    let theirs = plan.cards()[usize::from(other)].exchange;
    let agreed = card::exchange_secret(seed).diffie_hellman(&theirs.into()).to_bytes();
    // With both identities in the key, copying another's exchange key gains nothing.
    let mut pair = [seed.identity().public(), plan.cards()[usize::from(other)].identity];
    pair.sort();
    XChaCha20Poly1305::new(&Digest::of("share key", &(plan.fingerprint(), pair, agreed)).0.into())
}

pub(super) fn encrypt(plan: &Plan, seed: &Seed, to: ValidatorIndex, share: &[u8]) -> Vec<u8> {
    let nonce: [u8; 24] = rand::random();
    let ciphertext = cipher(plan, seed, to).encrypt(&nonce.into(), share);
    encode(&(nonce, ciphertext.expect("a share is far below the cipher's limit")))
}

pub(super) fn decrypt(
    plan: &Plan,
    seed: &Seed,
    from: ValidatorIndex,
    sealed: &[u8],
) -> Option<Vec<u8>> {
    let (nonce, ciphertext): ([u8; 24], Vec<u8>) = decode(sealed).ok()?;
    cipher(plan, seed, from).decrypt(&nonce.into(), &*ciphertext).ok()
}
