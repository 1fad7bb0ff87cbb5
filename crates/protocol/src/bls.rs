//! BLS signatures on one message by many validators: availability votes, approvals, beacon shares and votes.

use crate::{
    Digest, ValidatorIndex,
    digest::hex_bytes,
    pairing::{Key, pairs_up},
    probe::{self, Work},
};
pub(crate) use blst::min_sig::{PublicKey, SecretKey, Signature};
use blst::{MultiPoint, blst_p1, blst_p1_affine, blst_scalar, min_sig::AggregateSignature};

/// Differs from the engine's, so that no statement of ours can pass for one of its votes.
pub(crate) const DST: &[u8] = b"LATTICE-RELAY-V1_BLS12381G1_XMD:SHA-256_SSWU_RO_";

/// The strength of the weights that stop bad signatures from cancelling each other.
const WEIGHT_BITS: usize = 128;

/// In the first byte of a compressed point.
pub(crate) const SIGN_BIT: u8 = 0x20;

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
pub(crate) struct Hashed(blst_p1_affine);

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
        Self(AggregateSignature::from(point).to_signature().into())
    }
}

/// What [`SecretKey::sign`] does after hashing.
#[allow(unsafe_code)]
pub(crate) fn sign(key: &SecretKey, message: &Hashed) -> Signature {
    probe::spend(Work::BlsSign);
    let (mut point, key) = (blst_p1_affine::default(), <&blst_scalar>::from(key));
    let message = projective(message.0.into());
    // SAFETY: the pointers are to live values, and a null one asks for no bytes to be written.
    unsafe { blst::blst_sign_pk2_in_g2(std::ptr::null_mut(), &mut point, &message, key) };
    point.into()
}

pub(crate) fn verify(key: Key, message: &Hashed, signature: &Signature) -> bool {
    signature.validate(true).is_ok()
        && pairs_up(vec![(key, projective(message.0.into()))], projective(*signature))
}

/// Messages with one key's signatures on them.
pub(crate) type Group = Vec<(Hashed, Signature)>;

/// Checks that every signature is good by itself, as one weighted sum.
pub(crate) fn verify_each(all: &[(PublicKey, Hashed, Signature)]) -> bool {
    let whose = Digest::of("keys", &Vec::from_iter(all.iter().map(|it| it.0.compress())));
    let groups = Vec::from_iter(all.iter().map(|it| vec![(it.1, it.2)]));
    let holds = |Folded { messages, signature }| {
        pairs_up(all.iter().map(|it| Key::Once(it.0)).zip(messages).collect(), signature)
    };
    all.is_empty() || fold(whose, &[], &groups).is_some_and(holds)
}

/// One point for each key, and what should be the sum of those keys' signatures on them.
pub(crate) struct Folded {
    pub messages: Vec<blst_p1>,
    pub signature: blst_p1,
}

/// Makes one equation of at least one group. `whose` names their keys, in order.
///
/// Those of `each` get weights, so it holds only if each of their signatures is good by itself. Those of
/// `summed` are one aggregate signature. That proves that each key signed each of its messages, though
/// not that the signatures are good one by one. `None` if a signature is outside the group.
pub(crate) fn fold(whose: Digest, summed: &[Group], each: &[Group]) -> Option<Folded> {
    let signatures = |groups: &[Group]| Vec::from_iter(groups.iter().flatten().map(|it| it.1));
    let points = |group: &Group| Vec::from_iter(group.iter().map(|it| it.0.0));
    let (unweighted, weighted) = (signatures(summed), signatures(each));
    let sum = (!unweighted.is_empty()).then(|| unweighted.add().to_signature());
    if !weighted.iter().chain(&sum).all(|signature| signature.validate(true).is_ok()) {
        return None;
    }
    let mut messages = Vec::from_iter(summed.iter().map(|group| points(group).add()));
    if let (&[], Some(only)) | (&[only], None) = (&weighted[..], sum) {
        messages.extend(each.iter().map(|group| points(group).add()));
        return Some(Folded { messages, signature: projective(only) });
    }
    probe::spend(Work::BlsWeigh { points: 2 * weighted.len() });
    // The weights are a hash of everything checked, so nobody can choose signatures to suit them.
    let mut hasher = blake3::Hasher::new_derive_key("lattice-relay batch weights");
    hasher.update(&whose.0).update(&(summed.len() as u64).to_le_bytes());
    for group in summed.iter().chain(each) {
        hasher.update(&(group.len() as u64).to_le_bytes());
        for (message, signature) in group {
            hasher.update(&Signature::from(message.0).compress()).update(&signature.compress());
        }
    }
    let mut weights = vec![0; weighted.len() * WEIGHT_BITS / 8];
    hasher.finalize_xof().fill(&mut weights);
    let mut unused = &weights[..];
    messages.extend(each.iter().map(|group| {
        let own;
        (own, unused) = unused.split_at(group.len() * WEIGHT_BITS / 8);
        points(group).mult(own, WEIGHT_BITS)
    }));
    let mut total = weighted.mult(&weights, WEIGHT_BITS);
    sum.iter().for_each(|sum| total.add_aggregate(&AggregateSignature::from_signature(sum)));
    Some(Folded { messages, signature: total.into() })
}

fn projective(point: Signature) -> blst_p1 {
    AggregateSignature::from_signature(&point).into()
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
        verify(Key::Once(keys.add().to_public_key()), message, &signatures.add().to_signature())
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
    verify(Key::Once(key), message, &signatures.mult(&weights, 64).to_signature())
}

#[cfg(test)]
#[test]
fn one_signature_is_judged_as_the_library_judges_it() {
    let [key, other] = [1, 2].map(|seed| SecretKey::key_gen(&[seed; 32], &[]).unwrap());
    let messages = [0, 1].map(|index| Hashed::of(&Digest([index; 32])));
    let ([good, bad], infinity) = (messages.map(|it| sign(&key, &it)), blst_p1_affine::default());
    let mut accepted = 0;
    for key in [key.sk_to_pk(), other.sk_to_pk(), blst::blst_p2_affine::default().into()] {
        for signature in [good, bad, infinity.into()] {
            let library = signature.verify(true, &[0; 32], DST, &[], &key, false);
            let is_good = library == blst::BLST_ERROR::BLST_SUCCESS;
            assert_eq!(verify(Key::Once(key), &messages[0], &signature), is_good);
            assert_eq!(verify_each(&[(key, messages[0], signature); 2]), is_good);
            accepted += usize::from(is_good);
        }
    }
    assert_eq!(accepted, 1);
}
