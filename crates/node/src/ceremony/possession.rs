//! A dealer's proof that it knows the constant term of the polynomial that it commits to (R5).
//!
//! The library counts on a quorum of checked shares to pin each polynomial, but when three divides
//! the number of founders, the honest ones are one short of a quorum. A dealer could spend the free
//! coefficient on cancelling everybody else's secret. The constant term is the missing point.

use super::Plan;
use bytes::Bytes;
use commonware_codec::{Copying, DecodeExt, Encode, Read, ReadExt};
use commonware_cryptography::bls12381::primitives::{
    group::{G1, G2, Private},
    ops,
    variant::MinSig,
};
use lattice_protocol::{Digest, ValidatorIndex};

const NAMESPACE: &[u8] = b"lattice-ceremony-possession";

/// It names the dealer, or one could negate another's commitment and its proof along with it.
fn message(plan: &Plan, dealer: ValidatorIndex, commitment: &[u8]) -> Digest {
    Digest::of("dealing", &(plan.fingerprint(), dealer, commitment))
}

/// Signs `commitment` with the secret behind its constant term.
pub fn prove(plan: &Plan, dealer: ValidatorIndex, commitment: &[u8], secret: &Private) -> Vec<u8> {
    let message = message(plan, dealer, commitment);
    ops::sign_message::<MinSig>(secret, NAMESPACE, &message.0).encode().into()
}

pub fn holds(plan: &Plan, dealer: ValidatorIndex, commitment: &[u8], proof: &[u8]) -> bool {
    let message = message(plan, dealer, commitment);
    constant_term(commitment).zip(G1::decode(Copying(proof)).ok()).is_some_and(|(key, proof)| {
        ops::verify_message::<MinSig>(&key, NAMESPACE, &message.0, &proof).is_ok()
    })
}

/// A commitment is a count and then its coefficients. Parsing all of them twice would be costly.
fn constant_term(commitment: &[u8]) -> Option<G2> {
    let mut rest = Bytes::copy_from_slice(commitment);
    usize::read_cfg(&mut rest, &(1..).into()).ok()?;
    G2::read(&mut rest).ok()
}
