//! BLS signatures on one message by many validators: receipts and beacon shares.

use crate::{Digest, ValidatorIndex, digest::hex_bytes};
pub(crate) use blst::min_sig::{PublicKey, SecretKey, Signature};
use blst::{BLST_ERROR, MultiPoint, blst_scalar};

/// Differs from the engine's, so that no statement of ours can pass for one of its votes.
const DST: &[u8] = b"LATTICE-RELAY-V1_BLS12381G1_XMD:SHA-256_SSWU_RO_";

/// The strength of the weights that stop bad signatures from cancelling each other.
const WEIGHT_BITS: usize = 128;

hex_bytes!(
    /// A compressed BLS12-381 public key.
    BlsKey,
    96
);
hex_bytes!(
    /// A compressed BLS12-381 signature, or a sum of them.
    BlsSignature,
    48
);

impl BlsKey {
    pub(crate) fn point(&self) -> Option<PublicKey> {
        PublicKey::uncompress(&self.0).ok()
    }
}

impl BlsSignature {
    pub(crate) fn point(&self) -> Option<Signature> {
        Signature::uncompress(&self.0).ok()
    }
}

pub(crate) fn sign(key: &SecretKey, message: &Digest) -> BlsSignature {
    BlsSignature(key.sign(&message.0, DST, &[]).compress())
}

pub(crate) fn verify(key: &PublicKey, message: &Digest, signature: &Signature) -> bool {
    signature.verify(true, &message.0, DST, &[], key, false) == BLST_ERROR::BLST_SUCCESS
}

/// Checks signatures on different messages at about half the price of checking each.
pub(crate) fn verify_all(claims: &[(PublicKey, Digest, Signature)]) -> bool {
    match claims {
        [] => return true,
        [(key, message, signature)] => return verify(key, message, signature),
        _ => {}
    }
    // The weights are a hash of everything checked, so nobody can choose signatures to suit them.
    let mut hasher = blake3::Hasher::new_derive_key("lattice-relay batch weights");
    for (key, message, signature) in claims {
        hasher.update(&key.compress()).update(&message.0).update(&signature.compress());
    }
    let mut stream = hasher.finalize_xof();
    let weight = |_| {
        let mut weight = blst_scalar::default();
        stream.fill(&mut weight.b[..WEIGHT_BITS / 8]);
        weight
    };
    let weights: Vec<_> = claims.iter().map(weight).collect();
    let keys: Vec<_> = claims.iter().map(|claim| &claim.0).collect();
    let messages: Vec<_> = claims.iter().map(|claim| &claim.1.0[..]).collect();
    let signatures: Vec<_> = claims.iter().map(|claim| &claim.2).collect();
    Signature::verify_multiple_aggregate_signatures(
        &messages,
        DST,
        &keys,
        false,
        &signatures,
        true,
        &weights,
        WEIGHT_BITS,
    ) == BLST_ERROR::BLST_SUCCESS
}

/// One validator's key, and its signature on a message that many sign.
pub(crate) type Part = (ValidatorIndex, PublicKey, Signature);

/// The signers of those `parts` that are not signatures on `message`, found by halving.
pub(crate) fn culprits(message: &Digest, parts: &[Part]) -> Vec<ValidatorIndex> {
    if parts.is_empty() || weighted_sum_holds(message, parts) {
        return Vec::new();
    }
    if let [(signer, ..)] = parts {
        return vec![*signer];
    }
    let (left, right) = parts.split_at(parts.len() / 2);
    [culprits(message, left), culprits(message, right)].concat()
}

fn weighted_sum_holds(message: &Digest, parts: &[Part]) -> bool {
    let keys: Vec<_> = parts.iter().map(|part| part.1).collect();
    let signatures: Vec<_> = parts.iter().map(|part| part.2).collect();
    if !signatures.iter().all(Signature::subgroup_check) {
        return false;
    }
    let mut hasher = blake3::Hasher::new_derive_key("lattice-relay culprit weights");
    for signature in &signatures {
        hasher.update(&signature.compress());
    }
    // A miss here costs one more attempt, never a wrong answer, so short weights do.
    let mut weights = vec![0; parts.len() * 8];
    hasher.finalize_xof().fill(&mut weights);
    let key = keys.mult(&weights, 64).to_public_key();
    verify(&key, message, &signatures.mult(&weights, 64).to_signature())
}
