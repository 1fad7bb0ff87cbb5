//! A transaction's sender. alloy's own recovery (k256 0.13) is constant-time and then verifies its
//! result, which is most of a block's cost. Nothing here is secret.

use alloy_consensus::TxEnvelope;
use alloy_primitives::Address;
use k256::elliptic_curve::ops::{LinearCombination, Reduce};
use k256::elliptic_curve::point::{AffineCoordinates, DecompressPoint};
use k256::elliptic_curve::{Group, PrimeField, scalar::IsHigh};
use k256::{AffinePoint, FieldBytes, ProjectivePoint, Scalar};

/// With the host function that the executor offers.
#[cfg(feature = "lattice")]
#[inline(never)]
pub fn recover(transaction: &TxEnvelope) -> Option<Address> {
    #[link(wasm_import_module = "lattice")]
    unsafe extern "C" {
        safe fn secp256k1_recover(hash: &[u8; 32], signature: &[u8; 65], key: &mut [u8; 64]) -> u32;
    }
    let it = Some(transaction.signature()).filter(|it| it.normalize_s().is_none())?;
    let mut key = [0; 64];
    let found = secp256k1_recover(&transaction.signature_hash().0, &it.as_rsy(), &mut key);
    (found == 1).then(|| Address::from_raw_public_key(&key))
}

/// With the one that the comparison of engines offers.
#[cfg(all(feature = "imports", not(feature = "lattice")))]
#[inline(never)]
pub fn recover(transaction: &TxEnvelope) -> Option<Address> {
    #[link(wasm_import_module = "vm_hooks")]
    unsafe extern "C" {
        /// Takes the hash, r, s and v, and writes the public key over them.
        fn recover_key(words: *mut [[u8; 32]; 4]) -> u32;
    }
    let it = Some(transaction.signature()).filter(|it| it.normalize_s().is_none())?;
    let mut words = [transaction.signature_hash().0, it.r().to_be_bytes(), it.s().to_be_bytes(), [it.v().into(); 32]];
    // SAFETY: the host touches only these bytes.
    (unsafe { recover_key(&mut words) } == 1).then(|| Address::from_raw_public_key(words[..2].as_flattened()))
}

#[cfg(not(feature = "imports"))]
#[inline(never)]
pub fn recover(transaction: &TxEnvelope) -> Option<Address> {
    let signature = transaction.signature();
    let x = FieldBytes::from(signature.r().to_be_bytes::<32>());
    let r = Scalar::from_repr(x).into_option()?;
    let s = Scalar::from_repr(signature.s().to_be_bytes::<32>().into()).into_option()?;
    if bool::from(s.is_zero() | s.is_high()) {
        return None;
    }
    let z = <Scalar as Reduce<FieldBytes>>::reduce(&transaction.signature_hash().0.into());
    let point = AffinePoint::decompress(&x, u8::from(signature.v()).into()).into_option()?;
    let over_r = r.invert_vartime().into_option()?;
    let terms = [(ProjectivePoint::GENERATOR, -(over_r * z)), (point.into(), over_r * s)];
    let key = Some(ProjectivePoint::lincomb_vartime(&terms)).filter(|key| !bool::from(key.is_identity()))?;
    let key = key.to_affine();
    Some(Address::from_raw_public_key(&[&key.x()[..], &key.y()[..]].concat()))
}
