//! Secret keys, and the Ed25519 signatures that most statements carry.

use crate::{
    BlsKey, Digest, Member, bls,
    digest::hex_bytes,
    probe::{self, Work},
};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{
    BatchEntry, BatchVerifier, Signer, Verifier, bls12381::primitives::group::Private, ed25519,
};
use commonware_parallel::Sequential;
use rand_chacha::ChaCha20Rng;
use rand_core::{CryptoRng, SeedableRng};
use serde::{Deserialize, Serialize};
use std::fmt;
use zeroize::Zeroize;

const NAMESPACE: &[u8] = b"lattice-relay";

hex_bytes!(
    /// An Ed25519 public key: a validator's identity, a producer, an owner or the registrar.
    PublicKey,
    32
);
hex_bytes!(
    /// An Ed25519 signature.
    Signature,
    64
);

impl PublicKey {
    /// The same key as the mesh and the engine know it, if it is a point of the curve.
    pub fn parsed(&self) -> Option<ed25519::PublicKey> {
        ed25519::PublicKey::decode(Copying(&self.0)).ok()
    }
}

/// A key, a message and what should be the signature of the one on the other.
pub(crate) type Sample = (ed25519::PublicKey, Digest, ed25519::Signature);

impl Signature {
    pub(crate) fn parsed(&self) -> Option<ed25519::Signature> {
        ed25519::Signature::decode(Copying(&self.0)).ok()
    }
}

pub(crate) fn verify((key, message, signature): &Sample) -> bool {
    let verify = || key.verify(NAMESPACE, &message.0, signature);
    let inputs = || Digest::of("ed25519", &(&key[..], message, &signature[..]));
    probe::once(Work::Ed25519Verify { signatures: 1 }, inputs, verify)
}

/// True exactly if [`verify`] holds for each (ZIP 215). `seed` is a hash of them all, so nobody can
/// choose signatures to suit the weights.
pub(crate) fn verify_all(samples: &[Sample], seed: Digest) -> bool {
    fn entry(_: usize, sample: &Sample) -> BatchEntry<'_, ed25519::PublicKey> {
        let (public_key, message, signature) = sample;
        BatchEntry { namespace: NAMESPACE, message: &message.0, public_key, signature }
    }
    let weights = &mut ChaCha20Rng::from_seed(seed.0);
    let verify = || ed25519::PublicKey::verify_batch(weights, samples, entry, &Sequential);
    probe::once(Work::Ed25519Verify { signatures: samples.len() }, || seed, verify)
}

/// 32 secret bytes. They are never printed, so they cannot reach a log.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed(#[serde(with = "hex")] pub [u8; 32]);

impl Seed {
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut bytes = [0; 32];
        rng.fill_bytes(&mut bytes);
        Self(bytes)
    }

    pub(crate) fn derive(&self, purpose: &str) -> Self {
        Self(blake3::derive_key(purpose, &self.0))
    }

    /// The identity key of the validator with this seed.
    pub fn identity(&self) -> SigningKey {
        SigningKey::new(&self.derive("lattice-relay identity key"))
    }

    pub(crate) fn voting(&self) -> bls::SecretKey {
        let material = self.derive("lattice-relay voting key");
        bls::SecretKey::key_gen(&material.0, &[]).expect("32 bytes are enough")
    }

    /// What the genesis lists for the validator with this seed.
    pub fn member(&self, beacon: BlsKey, address: String, api: String) -> Member {
        let (identity, secret) = (self.identity().public(), self.voting());
        let voting = BlsKey(secret.sk_to_pk().compress());
        let possession = bls::sign(&secret, &Member::possession(&identity, &voting)).into();
        Member { identity, voting, possession, beacon, address, api }
    }
}

/// So that freed memory, which may reach a core dump or swap, keeps no key. Copies that a move
/// leaves on the stack are beyond this.
impl Drop for Seed {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl fmt::Debug for Seed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Seed(secret)")
    }
}

/// An Ed25519 secret key.
#[derive(Clone)]
pub struct SigningKey(ed25519::PrivateKey);

impl SigningKey {
    pub fn new(seed: &Seed) -> Self {
        Self(ed25519::PrivateKey::decode(Copying(&seed.0)).expect("any 32 bytes are a key"))
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("keys have 32 bytes"))
    }

    /// The same key as the mesh knows it.
    pub fn parsed(&self) -> ed25519::PrivateKey {
        self.0.clone()
    }

    pub(crate) fn sign(&self, message: &Digest) -> Signature {
        probe::spend(Work::Ed25519Sign);
        let signature = self.0.sign(NAMESPACE, &message.0);
        Signature(signature.as_ref().try_into().expect("signatures have 64 bytes"))
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SigningKey(secret)")
    }
}

/// All of a validator's secrets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValidatorKeys {
    /// Its identity key, its voting key and its tickets derive from this.
    pub seed: Seed,
    /// Its share of the beacon's key: a big-endian scalar.
    pub share: Seed,
}

impl ValidatorKeys {
    /// The voting key as the engine knows it.
    pub fn engine_key(&self) -> Private {
        Private::decode(Copying(&self.seed.voting().to_bytes())).expect("a valid scalar")
    }

    /// The public half of `share`, unless that is no scalar.
    pub fn beacon_key(&self) -> Option<BlsKey> {
        Some(BlsKey(bls::SecretKey::from_bytes(&self.share.0).ok()?.sk_to_pk().compress()))
    }
}
