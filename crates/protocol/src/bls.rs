//! BLS signatures on one message by many validators: availability votes, approvals, beacon shares and votes.

use crate::{
    Digest, ValidatorIndex,
    digest::hex_bytes,
    probe::{self, Work},
};
pub(crate) use blst::min_sig::{PublicKey, SecretKey, Signature};
use blst::{
    MultiPoint, blst_fp12, blst_p1, blst_p1_affine, blst_p2_affine, blst_scalar,
    min_sig::AggregateSignature, p1_affines,
};
use std::sync::LazyLock;

/// Differs from the engine's, so that no statement of ours can pass for one of its votes.
pub(crate) const DST: &[u8] = b"LATTICE-RELAY-V1_BLS12381G1_XMD:SHA-256_SSWU_RO_";

/// The strength of the weights that stop bad signatures from cancelling each other.
const WEIGHT_BITS: usize = 128;

/// In the first byte of a compressed point.
const SIGN_BIT: u8 = 0x20;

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
hex_bytes!(
    /// One validator's BLS12-381 signature on its way to whoever combines hundreds of them. It is
    /// not compressed, because undoing that takes a square root, which would be most of the work.
    PartialSignature,
    96
);

impl BlsKey {
    pub(crate) fn point(&self) -> Option<PublicKey> {
        PublicKey::uncompress(&self.0).ok()
    }
}

impl BlsSignature {
    pub(crate) fn point(&self) -> Option<Signature> {
        probe::spend(Work::BlsParse);
        Signature::uncompress(&self.0).ok()
    }
}

impl PartialSignature {
    /// Checks that it is on the curve, but not that it is in the group.
    pub(crate) fn point(&self) -> Option<Signature> {
        Signature::deserialize(&self.0).ok()
    }

    /// The opposite point. It is a forgery that only a pairing can tell, for tests and liars.
    pub fn negated(&self) -> Option<Self> {
        let mut compressed = self.point()?.compress();
        compressed[0] ^= SIGN_BIT;
        Some(Signature::uncompress(&compressed).ok()?.into())
    }
}

impl From<Signature> for PartialSignature {
    fn from(point: Signature) -> Self {
        Self(point.serialize())
    }
}

impl From<Signature> for BlsSignature {
    fn from(point: Signature) -> Self {
        Self(point.compress())
    }
}

/// A message as a point of the curve. Getting there is a third of the work of signing it.
#[derive(Clone, Copy)]
pub(crate) struct Hashed(blst_p1);

impl Hashed {
    pub fn of(message: &Digest) -> Self {
        Self::under(DST, &message.0)
    }

    pub fn under(dst: &[u8], message: &[u8]) -> Self {
        let inputs = || Digest::of("hash to curve", &(dst, message));
        probe::once(Work::HashToCurve, inputs, || Self::compute(dst, message))
    }

    #[allow(unsafe_code)]
    fn compute(dst: &[u8], message: &[u8]) -> Self {
        let mut point = blst_p1::default();
        let (bytes, tag, none) = (message.as_ptr(), dst.as_ptr(), std::ptr::null());
        // SAFETY: each pointer is to a live value, and comes with that value's length.
        unsafe { blst::blst_hash_to_g1(&mut point, bytes, message.len(), tag, dst.len(), none, 0) };
        Self(point)
    }
}

/// What [`SecretKey::sign`] does after hashing.
#[allow(unsafe_code)]
pub(crate) fn sign(key: &SecretKey, message: &Hashed) -> Signature {
    probe::spend(Work::BlsSign);
    let (mut point, key) = (blst_p1_affine::default(), <&blst_scalar>::from(key));
    // SAFETY: the pointers are to live values, and a null one asks for no bytes to be written.
    unsafe { blst::blst_sign_pk2_in_g2(std::ptr::null_mut(), &mut point, &message.0, key) };
    point.into()
}

/// With this as its key, a signature goes on the same side of the equation as its message.
static MINUS_GENERATOR: LazyLock<PublicKey> = LazyLock::new(|| {
    let one = SecretKey::from_bytes(&std::array::from_fn::<_, 32, _>(|at| u8::from(at == 31)));
    let mut generator = one.expect("one is a scalar").sk_to_pk().compress();
    generator[0] ^= SIGN_BIT;
    PublicKey::uncompress(&generator).expect("every point has a negative")
});

/// Whether `signature` is the sum of signatures by each of `keys` on its point in `hashes`.
fn pairs_up(keys: &[PublicKey], mut hashes: Vec<blst_p1>, signature: blst_p1) -> bool {
    hashes.push(signature);
    let points = p1_affines::from(&hashes);
    let keys = keys.iter().chain([&*MINUS_GENERATOR]);
    let keys: Vec<_> = keys.map(|&key| blst_p2_affine::from(key)).collect();
    let inputs = || {
        let keys: Vec<_> = keys.iter().map(|&key| PublicKey::from(key).serialize()).collect();
        let points = points.as_slice().iter().map(|&point| Signature::from(point).serialize());
        Digest::of("pairing", &(keys, points.collect::<Vec<_>>()))
    };
    let pair =
        || blst_fp12::miller_loop_n(&keys, points.as_slice()).final_exp() == blst_fp12::default();
    // The point at infinity, which blst writes as zeros, is nobody's key or signature.
    !keys.contains(&blst_p2_affine::default())
        && !points.as_slice().contains(&blst_p1_affine::default())
        && probe::once(Work::BlsVerify { keys: keys.len() - 1 }, inputs, pair)
}

pub(crate) fn verify(key: &PublicKey, message: &Hashed, signature: &Signature) -> bool {
    verify_sum(&[(*key, vec![(*message, *signature)])])
}

/// A key, and messages with its signatures on them.
pub(crate) type ByOneKey = (PublicKey, Vec<(Hashed, Signature)>);

fn signatures(groups: &[ByOneKey]) -> Vec<Signature> {
    groups.iter().flat_map(|(_, signed)| signed).map(|signed| signed.1).collect()
}

/// Checks the signatures' sum as one aggregate signature. That proves that each key signed each of
/// its messages, though not that the signatures are good one by one.
pub(crate) fn verify_sum(groups: &[ByOneKey]) -> bool {
    if groups.is_empty() {
        return true;
    }
    let sum = signatures(groups).add();
    let (keys, hashes): (Vec<_>, _) = groups.iter().map(|one| (one.0, points(one).add())).unzip();
    sum.to_signature().validate(true).is_ok() && pairs_up(&keys, hashes, sum.into())
}

fn points((_, signed): &ByOneKey) -> p1_affines {
    p1_affines::from(&signed.iter().map(|(message, _)| message.0).collect::<Vec<_>>())
}

/// Checks that every signature is good by itself, as one weighted sum.
pub(crate) fn verify_each(groups: &[ByOneKey]) -> bool {
    verify_both(&[], groups)
}

/// [`verify_sum`] for `summed` and [`verify_each`] for `groups`, for the price of one final pairing.
pub(crate) fn verify_both(summed: &[ByOneKey], groups: &[ByOneKey]) -> bool {
    let (unweighted, signatures) = (signatures(summed), signatures(groups));
    if signatures.is_empty() {
        return verify_sum(summed);
    }
    if signatures.len() == 1 && unweighted.is_empty() {
        return verify_sum(groups);
    }
    let sum = (!unweighted.is_empty()).then(|| unweighted.add().to_signature());
    if !signatures.iter().chain(&sum).all(|signature| signature.validate(true).is_ok()) {
        return false;
    }
    probe::spend(Work::BlsWeigh { points: 2 * signatures.len() });
    // The weights are a hash of everything checked, so nobody can choose signatures to suit them.
    let mut hasher = blake3::Hasher::new_derive_key("lattice-relay batch weights");
    let mut hashes = Vec::from_iter(summed.iter().map(|one| points(one).add()));
    hasher.update(&(summed.len() as u64).to_le_bytes());
    for ((key, _), &message) in summed.iter().zip(&hashes) {
        let message = AggregateSignature::from(message).to_signature();
        hasher.update(&key.compress()).update(&message.compress());
    }
    sum.iter().for_each(|sum| _ = hasher.update(&sum.compress()));
    let messages: Vec<_> = groups.iter().map(points).collect();
    for ((key, signed), messages) in groups.iter().zip(&messages) {
        let key = key.compress();
        for (&message, (_, signature)) in messages.as_slice().iter().zip(signed) {
            let message = Signature::from(message).compress();
            hasher.update(&key).update(&message).update(&signature.compress());
        }
    }
    let mut weights = vec![0; signatures.len() * WEIGHT_BITS / 8];
    hasher.finalize_xof().fill(&mut weights);
    let mut unused = &weights[..];
    let weighted = |messages: &p1_affines| {
        let own;
        (own, unused) = unused.split_at(messages.as_slice().len() * WEIGHT_BITS / 8);
        messages.mult(own, WEIGHT_BITS)
    };
    hashes.extend(messages.iter().map(weighted));
    let keys: Vec<_> = summed.iter().chain(groups).map(|group| group.0).collect();
    let mut total = signatures.mult(&weights, WEIGHT_BITS);
    sum.iter().for_each(|sum| total.add_aggregate(&AggregateSignature::from_signature(sum)));
    pairs_up(&keys, hashes, total.into())
}

/// One validator's key, and its signature on a message that many sign.
pub(crate) type Part = (ValidatorIndex, PublicKey, Signature);

/// The signers of those `parts` that are not signatures on `message`, found by halving.
pub(crate) fn culprits(message: &Hashed, parts: &[Part]) -> Vec<ValidatorIndex> {
    search(parts, &|parts| weighted_sum_holds(message, parts))
}

/// The signers of those `parts` without which the plain sum is a signature on `message`.
pub(crate) fn spoilers(message: &Hashed, parts: &[Part]) -> Vec<ValidatorIndex> {
    search(parts, &|parts| {
        let keys: Vec<_> = parts.iter().map(|part| part.1).collect();
        let signatures: Vec<_> = parts.iter().map(|part| part.2).collect();
        verify(&keys.add().to_public_key(), message, &signatures.add().to_signature())
    })
}

fn search(parts: &[Part], holds: &impl Fn(&[Part]) -> bool) -> Vec<ValidatorIndex> {
    if parts.is_empty() || holds(parts) {
        return Vec::new();
    }
    search_spoiled(parts, holds)
}

fn search_spoiled(parts: &[Part], holds: &impl Fn(&[Part]) -> bool) -> Vec<ValidatorIndex> {
    if let [(signer, ..)] = parts {
        return vec![*signer];
    }
    let (left, right) = parts.split_at(parts.len() / 2);
    let found = search(left, holds);
    if found.is_empty() {
        return search_spoiled(right, holds);
    }
    [found, search(right, holds)].concat()
}

fn weighted_sum_holds(message: &Hashed, parts: &[Part]) -> bool {
    let keys: Vec<_> = parts.iter().map(|part| part.1).collect();
    let signatures: Vec<_> = parts.iter().map(|part| part.2).collect();
    if !signatures.iter().all(Signature::subgroup_check) {
        return false;
    }
    let mut hasher = blake3::Hasher::new_derive_key("lattice-relay culprit weights");
    for signature in &signatures {
        hasher.update(&signature.compress());
    }
    probe::spend(Work::BlsWeigh { points: 2 * parts.len() });
    // A miss here costs one validator one aggregate, never a wrong answer, so short weights do.
    let mut weights = vec![0; parts.len() * 8];
    hasher.finalize_xof().fill(&mut weights);
    let key = keys.mult(&weights, 64).to_public_key();
    verify(&key, message, &signatures.mult(&weights, 64).to_signature())
}

#[cfg(test)]
mod tests {
    use super::*;
    use blst::BLST_ERROR::BLST_SUCCESS;

    fn group(seed: u8, count: u8) -> ByOneKey {
        let key = SecretKey::key_gen(&[seed; 32], &[]).unwrap();
        let messages = (0..count).map(|index| Hashed::of(&Digest([index; 32])));
        (key.sk_to_pk(), messages.map(|m| (m, sign(&key, &m))).collect())
    }

    #[test]
    fn one_signature_is_judged_as_the_library_judges_it() {
        let ((key, signed), (other, _)) = (group(1, 2), group(2, 0));
        let infinity = Signature::from(blst_p1_affine::default());
        let keys = [key, other, blst_p2_affine::default().into()];
        let mut accepted = 0;
        for key in keys {
            for signature in [signed[0].1, signed[1].1, infinity] {
                let library = signature.verify(true, &[0; 32], DST, &[], &key, false);
                assert_eq!(verify(&key, &signed[0].0, &signature), library == BLST_SUCCESS);
                accepted += usize::from(library == BLST_SUCCESS);
            }
        }
        assert_eq!(accepted, 1);
    }

    #[test]
    fn no_two_errors_cancel_within_a_key_or_across_keys() {
        let good = [group(1, 3), group(2, 1), group(3, 2)];
        assert!(verify_each(&good) && verify_sum(&good));
        let places = [(0, 0), (0, 2), (1, 0), (2, 1)];
        for (at, &(a, i)) in places.iter().enumerate() {
            for &(b, j) in &places[at + 1..] {
                // A swap leaves the plain sum as it was.
                let mut swapped = good.clone();
                (swapped[a].1[i].1, swapped[b].1[j].1) = (good[b].1[j].1, good[a].1[i].1);
                assert!(!verify_each(&swapped));
            }
        }
    }

    #[test]
    fn no_error_in_the_plain_sum_cancels_one_among_the_weighted() {
        let (summed, each) = ([group(1, 2), group(2, 1)], [group(3, 1), group(4, 1)]);
        for count in [1, 2] {
            let (mut summed, mut each) = (summed.clone(), each[..count].to_vec());
            assert!(verify_both(&summed, &each));
            let (good_sum, good_each) = (summed.clone(), each.clone());
            std::mem::swap(&mut summed[0].1[0].1, &mut each[0].1[0].1);
            assert!(verify_sum(&[&summed[..], &each].concat()), "without weights it would pass");
            assert!(!verify_both(&summed, &each));
            assert!(!verify_both(&good_sum, &each) && !verify_both(&summed, &good_each));
        }
    }

    #[test]
    fn a_sum_holds_only_if_every_key_signed_every_message() {
        let good = [group(1, 3), group(2, 1), group(3, 2)];
        for (at, place) in [(0, 0), (0, 2), (1, 0), (2, 1)] {
            let mut other_signer = good.clone();
            other_signer[at].1[place].1 = group(4, 3).1[place].1;
            let mut other_message = good.clone();
            other_message[at].1[place].0 = Hashed::of(&Digest([9; 32]));
            let mut unsigned = good.clone();
            unsigned[at].1[place].1 = blst_p1_affine::default().into();
            assert!(![other_signer, other_message, unsigned].iter().any(|bad| verify_sum(bad)));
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
        assert!(!verify(&groups[0].0, &message, &signature) && !verify_each(&groups));
        assert!(!verify_sum(&groups));
    }
}
