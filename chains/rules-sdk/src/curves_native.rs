//! What the host function `curve` computes. Validators run this code, so it decides verdicts.

use super::Operation;
use alloc::vec::Vec;
use revm_precompile::bls12_381::{G1Point, G2Point};
use revm_precompile::{Crypto, DefaultCrypto as Library};

pub fn compute(operation: Operation, input: &[u8]) -> Option<Vec<u8>> {
    use Operation::*;
    let it = &mut Reader(input);
    let output = match operation {
        P256Verify => {
            let (hash, signature, key) = (it.take()?, it.take()?, it.take()?);
            Library.secp256r1_verify_signature(hash, signature, key).then(Vec::new)?
        }
        Bn254Add => Library.bn254_g1_add(it.take::<64>()?, it.take::<64>()?).ok()?.into(),
        Bn254Mul => Library.bn254_g1_mul(it.take::<64>()?, it.take::<32>()?).ok()?.into(),
        Bn254Pairing => {
            let pairs = it.all(|it| Some((&it.take::<64>()?[..], &it.take::<128>()?[..])))?;
            [Library.bn254_pairing_check(&pairs).ok()?.into()].into()
        }
        BlsG1Add => Library.bls12_381_g1_add(it.g1()?, it.g1()?).ok()?.into(),
        BlsG2Add => Library.bls12_381_g2_add(it.g2()?, it.g2()?).ok()?.into(),
        BlsG1Sum => {
            let terms = it.all(|it| Some(Ok((it.g1()?, *it.take()?))))?;
            Library.bls12_381_g1_msm(&mut terms.into_iter()).ok()?.into()
        }
        BlsG2Sum => {
            let terms = it.all(|it| Some(Ok((it.g2()?, *it.take()?))))?;
            Library.bls12_381_g2_msm(&mut terms.into_iter()).ok()?.into()
        }
        BlsPairing => {
            let pairs = it.all(|it| Some((it.g1()?, it.g2()?)))?;
            [Library.bls12_381_pairing_check(&pairs).ok()?.into()].into()
        }
        BlsMapToG1 => Library.bls12_381_fp_to_g1(it.take()?).ok()?.into(),
        BlsMapToG2 => Library.bls12_381_fp2_to_g2((*it.take()?, *it.take()?)).ok()?.into(),
        KzgVerify => {
            let (z, y, commitment, proof) = (it.take()?, it.take()?, it.take()?, it.take()?);
            Library.verify_kzg_proof(z, y, commitment, proof).ok().map(|()| Vec::new())?
        }
    };
    it.0.is_empty().then_some(output)
}

/// What is left of the input.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take<const N: usize>(&mut self) -> Option<&'a [u8; N]> {
        let taken;
        (taken, self.0) = self.0.split_first_chunk()?;
        Some(taken)
    }

    fn g1(&mut self) -> Option<G1Point> {
        Some((*self.take()?, *self.take()?))
    }

    fn g2(&mut self) -> Option<G2Point> {
        Some((*self.take()?, *self.take()?, *self.take()?, *self.take()?))
    }

    fn all<T>(&mut self, item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        core::iter::from_fn(|| (!self.0.is_empty()).then(|| item(self))).collect()
    }
}
