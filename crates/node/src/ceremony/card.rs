//! What a founder publishes about itself.

use super::Error;
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{Signer, Verifier, ed25519};
use lattice_protocol::{BlsKey, BlsSignature, Digest, Member, PublicKey, Seed, Signature, format};
use serde::{Deserialize, Serialize};
use x25519_dalek::StaticSecret;

/// Keeps the ceremony's signatures apart from those of any running network.
const NAMESPACE: &[u8] = b"lattice-ceremony";

pub(super) fn sign(seed: &Seed, message: &Digest) -> Signature {
    let signature = seed.identity().parsed().sign(NAMESPACE, &message.0);
    Signature(signature.as_ref().try_into().expect("signatures have 64 bytes"))
}

pub(super) fn verify(key: &PublicKey, message: &Digest, signature: &Signature) -> bool {
    let parsed = key.parsed().zip(ed25519::Signature::decode(Copying(&signature.0)).ok());
    parsed.is_some_and(|(key, signature)| key.verify(NAMESPACE, &message.0, &signature))
}

pub(super) fn exchange_secret(seed: &Seed) -> StaticSecret {
    blake3::derive_key("lattice-relay ceremony exchange key", &seed.0).into()
}

/// A founder's public keys and addresses, signed by its identity key.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    pub version: u8,
    pub identity: PublicKey,
    pub voting: BlsKey,
    pub possession: BlsSignature,
    /// The X25519 key to which its shares are encrypted.
    #[serde(with = "lattice_protocol::hex_text")]
    pub exchange: [u8; 32],
    pub address: String,
    pub api: String,
    pub signature: Signature,
}

impl Card {
    pub fn new(seed: &Seed, address: String, api: String) -> Self {
        let Member { identity, voting, possession, address, api, .. } =
            seed.member(BlsKey::ZERO, address, api);
        let exchange = x25519_dalek::PublicKey::from(&exchange_secret(seed)).to_bytes();
        let (version, signature) = (format::CEREMONY.version, Signature::ZERO);
        Self { version, identity, voting, possession, exchange, address, api, signature }
            .signed(seed)
    }

    /// The same card with a fresh signature.
    pub fn signed(self, seed: &Seed) -> Self {
        Self { signature: sign(seed, &self.message()), ..self }
    }

    pub fn check(&self) -> Result<(), Error> {
        format::CEREMONY.check(self.version)?;
        let is_sound = self.is_intact() && self.member(BlsKey::ZERO).holds_its_key();
        is_sound.then_some(()).ok_or(Error::BadCard)
    }

    /// Whether it is as its maker signed it.
    pub fn is_intact(&self) -> bool {
        verify(&self.identity, &self.message(), &self.signature)
    }

    pub(super) fn member(&self, beacon: BlsKey) -> Member {
        let Self { identity, voting, possession, address, api, .. } = self.clone();
        Member { identity, voting, possession, beacon, address, api }
    }

    fn message(&self) -> Digest {
        Digest::of("card", &Self { signature: Signature::ZERO, ..self.clone() })
    }
}
