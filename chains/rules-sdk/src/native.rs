//! What the host functions compute. A module imports them from `lattice` under these names.
//! Validators run this code, so it decides verdicts.

use ed25519_dalek::{Signature, VerifyingKey};
use secp256k1::Message;
use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};
use sha2::Digest;

/// BLAKE3, unkeyed.
pub fn blake3(input: &[u8]) -> [u8; 32] {
    blake3::hash(input).into()
}

/// SHA-256.
pub fn sha256(input: &[u8]) -> [u8; 32] {
    sha2::Sha256::digest(input).into()
}

/// Keccak-256 with Ethereum's padding, which is not that of SHA-3.
pub fn keccak256(input: &[u8]) -> [u8; 32] {
    sha3::Keccak256::digest(input).into()
}

/// Whether a signature is valid by the strict rule: the equation holds without the cofactor, `R`
/// and `s` are canonical, and neither `R` nor the key has a small order.
pub fn ed25519_verify(key: &[u8; 32], signature: &[u8; 64], message: &[u8]) -> bool {
    let signature = Signature::from_bytes(signature);
    VerifyingKey::from_bytes(key).and_then(|key| key.verify_strict(message, &signature)).is_ok()
}

/// The key that made an ECDSA signature of `hash`, as `x` and `y`. The signature is `r`, `s` and a
/// recovery id from 0 to 3. Numbers are big-endian. A high `s` is accepted, as by Ethereum's
/// `ecrecover`.
pub fn secp256k1_recover(hash: &[u8; 32], signature: &[u8; 65]) -> Option<[u8; 64]> {
    let id = RecoveryId::try_from(i32::from(signature[64])).ok()?;
    let signature = RecoverableSignature::from_compact(&signature[..64], id).ok()?;
    let key = signature.recover_ecdsa(Message::from_digest(*hash)).ok()?;
    key.serialize_uncompressed().last_chunk().copied()
}
