//! BLS signatures on one message by many validators: receipts and beacon shares.

use crate::{Digest, ValidatorIndex, digest::hex_bytes};
pub(crate) use blst::min_sig::{PublicKey, SecretKey, Signature};
use blst::{MultiPoint, blst_fp12, blst_p1, blst_p1_affine, blst_p2_affine, p1_affines};
use std::sync::LazyLock;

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

/// With this as its key, a signature goes on the same side of the equation as its message.
static MINUS_GENERATOR: LazyLock<PublicKey> = LazyLock::new(|| {
    const SIGN_BIT: u8 = 0x20;
    let one = SecretKey::from_bytes(&std::array::from_fn::<_, 32, _>(|at| u8::from(at == 31)));
    let mut generator = one.expect("one is a scalar").sk_to_pk().compress();
    generator[0] ^= SIGN_BIT;
    PublicKey::uncompress(&generator).expect("every point has a negative")
});

#[allow(unsafe_code)]
fn hash_to_curve(message: &Digest) -> blst_p1 {
    let (mut point, message) = (blst_p1::default(), &message.0);
    // SAFETY: each pointer is to a live value, and comes with that value's length.
    unsafe {
        let (dst, none) = (DST.as_ptr(), std::ptr::null());
        blst::blst_hash_to_g1(&mut point, message.as_ptr(), message.len(), dst, DST.len(), none, 0);
    }
    point
}

/// Whether `signature` is the sum of signatures by each of `keys` on its point in `hashes`.
fn pairs_up(keys: &[PublicKey], mut hashes: Vec<blst_p1>, signature: blst_p1) -> bool {
    hashes.push(signature);
    let points = p1_affines::from(&hashes);
    let keys = keys.iter().chain([&*MINUS_GENERATOR]);
    let keys: Vec<_> = keys.map(|&key| blst_p2_affine::from(key)).collect();
    // The point at infinity, which blst writes as zeros, is nobody's key or signature.
    !keys.contains(&blst_p2_affine::default())
        && !points.as_slice().contains(&blst_p1_affine::default())
        && blst_fp12::miller_loop_n(&keys, points.as_slice()).final_exp() == blst_fp12::default()
}

pub(crate) fn verify(key: &PublicKey, message: &Digest, signature: &Signature) -> bool {
    signature.validate(true).is_ok()
        && pairs_up(&[*key], vec![hash_to_curve(message)], [*signature].add().into())
}

/// A key, and messages with its signatures on them.
pub(crate) type ByOneKey = (PublicKey, Vec<(Digest, Signature)>);

/// Checks many signatures as one weighted sum. Only each further key costs a pairing.
pub(crate) fn verify_all(groups: &[ByOneKey]) -> bool {
    match groups {
        [] => return true,
        [(key, signed)] if signed.len() == 1 => return verify(key, &signed[0].0, &signed[0].1),
        _ => {}
    }
    // The weights are a hash of everything checked, so nobody can choose signatures to suit them.
    let mut hasher = blake3::Hasher::new_derive_key("lattice-relay batch weights");
    let mut signatures = Vec::new();
    for (key, signed) in groups {
        let key = key.compress();
        for (message, signature) in signed {
            hasher.update(&key).update(&message.0).update(&signature.compress());
            signatures.push(*signature);
        }
    }
    if !signatures.iter().all(|signature| signature.validate(true).is_ok()) {
        return false;
    }
    let mut weights = vec![0; signatures.len() * WEIGHT_BITS / 8];
    hasher.finalize_xof().fill(&mut weights);
    let mut unused = &weights[..];
    let weighted_hash = |(_, signed): &ByOneKey| {
        let hashes: Vec<_> = signed.iter().map(|(message, _)| hash_to_curve(message)).collect();
        let own;
        (own, unused) = unused.split_at(signed.len() * WEIGHT_BITS / 8);
        p1_affines::from(&hashes).mult(own, WEIGHT_BITS)
    };
    let hashes = groups.iter().map(weighted_hash).collect();
    let keys: Vec<_> = groups.iter().map(|group| group.0).collect();
    pairs_up(&keys, hashes, signatures.mult(&weights, WEIGHT_BITS).into())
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

#[cfg(test)]
mod tests {
    use super::*;
    use blst::{BLST_ERROR::BLST_SUCCESS, min_sig::AggregateSignature};

    fn group(seed: u8, count: u8) -> ByOneKey {
        let key = SecretKey::key_gen(&[seed; 32], &[]).unwrap();
        let messages = (0..count).map(|index| Digest([index; 32]));
        (key.sk_to_pk(), messages.map(|m| (m, sign(&key, &m).point().unwrap())).collect())
    }

    #[test]
    fn one_signature_is_judged_as_the_library_judges_it() {
        let ((key, signed), (other, _)) = (group(1, 2), group(2, 0));
        let infinity = Signature::from(blst_p1_affine::default());
        let keys = [key, other, blst_p2_affine::default().into()];
        let mut accepted = 0;
        for key in keys {
            for signature in [signed[0].1, signed[1].1, infinity] {
                let library = signature.verify(true, &signed[0].0.0, DST, &[], &key, false);
                assert_eq!(verify(&key, &signed[0].0, &signature), library == BLST_SUCCESS);
                accepted += usize::from(library == BLST_SUCCESS);
            }
        }
        assert_eq!(accepted, 1);
    }

    #[test]
    fn no_two_errors_cancel_within_a_key_or_across_keys() {
        let good = [group(1, 3), group(2, 1), group(3, 2)];
        assert!(verify_all(&good));
        let places = [(0, 0), (0, 2), (1, 0), (2, 1)];
        for (at, &(a, i)) in places.iter().enumerate() {
            for &(b, j) in &places[at + 1..] {
                // A swap leaves the plain sum as it was.
                let mut swapped = good.clone();
                (swapped[a].1[i].1, swapped[b].1[j].1) = (good[b].1[j].1, good[a].1[i].1);
                assert!(!verify_all(&swapped));
            }
        }
    }

    #[test]
    fn a_signature_outside_the_group_is_refused() {
        let on_curve = |x| Signature::uncompress(&[[0x80].as_slice(), &[x; 47]].concat()).ok();
        let stray = (1..=u8::MAX).filter_map(on_curve).find(|p| !p.subgroup_check()).unwrap();
        // Times the group's order it has only the part that a pairing cannot see.
        let order = "01000000fffffffffe5bfeff02a4bd5305d8a10908d83933487d9d2953a7ed73";
        let unseen = [stray].mult(&hex::decode(order).unwrap(), 255);
        let mut groups = [group(1, 2)];
        let (message, signature) = &mut groups[0].1[1];
        let mut sum = AggregateSignature::from_signature(signature);
        sum.add_aggregate(&unseen);
        *signature = sum.to_signature();
        let (message, signature) = (*message, *signature);
        assert!(!verify(&groups[0].0, &message, &signature) && !verify_all(&groups));
    }
}
