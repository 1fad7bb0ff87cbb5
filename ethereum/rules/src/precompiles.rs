//! The precompiles that the validator's host functions compute. revm still parses and charges for them.

use crate::signer;
use alloc::vec::Vec;
use lattice_rules_sdk::crypto;
use lattice_rules_sdk::curves::{Operation, Operation::*, compute};
use revm::precompile::bls12_381::{G1Point, G1PointScalar, G2Point, G2PointScalar};
use revm::precompile::{Crypto, PrecompileHalt};

type Halting<T> = Result<T, PrecompileHalt>;

/// Every halt spends all of the call's gas, so its reason changes nothing.
fn on_curve<const N: usize>(operation: Operation, input: &[u8]) -> Halting<[u8; N]> {
    let output = compute(operation, input).and_then(|output| output.try_into().ok());
    output.ok_or(PrecompileHalt::Other("the input is invalid".into()))
}

fn g1((x, y): G1Point) -> impl Iterator<Item = u8> {
    [x, y].into_iter().flatten()
}

fn g2((x0, x1, y0, y1): G2Point) -> impl Iterator<Item = u8> {
    [x0, x1, y0, y1].into_iter().flatten()
}

fn terms<P, I: Iterator<Item = u8>>(
    terms: &mut dyn Iterator<Item = Halting<(P, [u8; 32])>>,
    spell: fn(P) -> I,
) -> Halting<Vec<u8>> {
    let mut input = Vec::new();
    for term in terms {
        let (point, scalar) = term?;
        input.extend(spell(point).chain(scalar));
    }
    Ok(input)
}

#[derive(Debug)]
pub struct Host;

impl Crypto for Host {
    fn sha256(&self, input: &[u8]) -> [u8; 32] {
        crypto::sha256(input)
    }

    fn secp256k1_ecrecover(
        &self,
        r_and_s: &[u8; 64],
        id: u8,
        hash: &[u8; 32],
    ) -> Halting<[u8; 32]> {
        let found = signer::recover(hash, r_and_s, id);
        Ok(found.ok_or(PrecompileHalt::Secp256k1RecoverFailed)?.into_word().0)
    }

    fn secp256r1_verify_signature(
        &self,
        hash: &[u8; 32],
        r_and_s: &[u8; 64],
        key: &[u8; 64],
    ) -> bool {
        compute(P256Verify, &[&hash[..], r_and_s, key].concat()).is_some()
    }

    fn bn254_g1_add(&self, a: &[u8], b: &[u8]) -> Halting<[u8; 64]> {
        on_curve(Bn254Add, &[a, b].concat())
    }

    fn bn254_g1_mul(&self, point: &[u8], scalar: &[u8]) -> Halting<[u8; 64]> {
        on_curve(Bn254Mul, &[point, scalar].concat())
    }

    fn bn254_pairing_check(&self, pairs: &[(&[u8], &[u8])]) -> Halting<bool> {
        let points = Vec::from_iter(pairs.iter().flat_map(|&(a, b)| [a, b]));
        Ok(on_curve(Bn254Pairing, &points.concat())? == [1])
    }

    fn verify_kzg_proof(
        &self,
        z: &[u8; 32],
        y: &[u8; 32],
        commitment: &[u8; 48],
        proof: &[u8; 48],
    ) -> Halting<()> {
        on_curve(KzgVerify, &[&z[..], y, commitment, proof].concat()).map(|[]| ())
    }

    fn bls12_381_g1_add(&self, a: G1Point, b: G1Point) -> Halting<[u8; 96]> {
        on_curve(BlsG1Add, [a.0, a.1, b.0, b.1].as_flattened())
    }

    fn bls12_381_g2_add(&self, a: G2Point, b: G2Point) -> Halting<[u8; 192]> {
        on_curve(BlsG2Add, [a.0, a.1, a.2, a.3, b.0, b.1, b.2, b.3].as_flattened())
    }

    fn bls12_381_g1_msm(
        &self,
        pairs: &mut dyn Iterator<Item = Halting<G1PointScalar>>,
    ) -> Halting<[u8; 96]> {
        on_curve(BlsG1Sum, &terms(pairs, g1)?)
    }

    fn bls12_381_g2_msm(
        &self,
        pairs: &mut dyn Iterator<Item = Halting<G2PointScalar>>,
    ) -> Halting<[u8; 192]> {
        on_curve(BlsG2Sum, &terms(pairs, g2)?)
    }

    fn bls12_381_pairing_check(&self, pairs: &[(G1Point, G2Point)]) -> Halting<bool> {
        let input = Vec::from_iter(pairs.iter().flat_map(|&(a, b)| g1(a).chain(g2(b))));
        Ok(on_curve(BlsPairing, &input)? == [1])
    }

    fn bls12_381_fp_to_g1(&self, element: &[u8; 48]) -> Halting<[u8; 96]> {
        on_curve(BlsMapToG1, element)
    }

    fn bls12_381_fp2_to_g2(&self, (c0, c1): ([u8; 48], [u8; 48])) -> Halting<[u8; 192]> {
        on_curve(BlsMapToG2, [c0, c1].as_flattened())
    }
}
