//! The workloads. In the made-up ones the bundle is a list of little-endian numbers.

type Head = [u8; 32];

fn number(bundle: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(bundle[4 * at..][..4].try_into().unwrap())
}

fn head(words: [u64; 4]) -> Head {
    words.map(u64::to_le_bytes).as_flattened().try_into().unwrap()
}

const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

fn mix(x: u64) -> u64 {
    let x = (x ^ x >> 32).wrapping_mul(ODD);
    x ^ x >> 29
}

#[cfg(feature = "payments")]
pub fn validate(parent: &Head, bundle: &[u8]) -> Head {
    payments_rules::validate(parent, bundle).ok().unwrap()
}

#[cfg(feature = "evm")]
pub fn validate(parent: &Head, bundle: &[u8]) -> Head {
    evm_rules::validate(parent, bundle).ok().unwrap()
}

/// The toy's inner loop.
#[cfg(feature = "toy")]
pub fn validate(_: &Head, bundle: &[u8]) -> Head {
    let mut lanes = [1, 2, 3, bundle.len() as u64];
    for _ in 0..number(bundle, 0) {
        for i in 0..4 {
            lanes[i] = (lanes[i] ^ lanes[(i + 3) % 4]).wrapping_mul(ODD).rotate_left(29);
        }
    }
    head(lanes)
}

/// BLS12-381 pairings, with no host function.
#[cfg(feature = "pairing")]
pub fn validate(_: &Head, bundle: &[u8]) -> Head {
    use bls12_381::*;
    let (mut p, mut q, mut equal) = (G1Projective::generator(), G2Projective::generator(), 0);
    for _ in 0..number(bundle, 0) / 2 {
        (p, q) = (p.double(), q.double());
        let left = pairing(&p.into(), &G2Affine::generator());
        equal += u64::from(left == pairing(&G1Affine::generator(), &q.into()));
    }
    head([equal, 0, 0, 0])
}

/// BLAKE2b of 1 KiB at a time, with no host function.
#[cfg(feature = "hashing")]
pub fn validate(_: &Head, bundle: &[u8]) -> Head {
    use blake2::{Blake2b512, Digest};
    let mut bytes = [1; 1024];
    for _ in 0..number(bundle, 0) {
        let hash = Blake2b512::digest(bytes);
        bytes[..64].copy_from_slice(&hash);
    }
    bytes[..32].try_into().unwrap()
}

/// An order book in a B-tree, and balances in a hash map. The second number bounds both.
#[cfg(feature = "maps")]
pub fn validate(_: &Head, bundle: &[u8]) -> Head {
    #[derive(Default)]
    struct Mixer(u64);
    impl core::hash::Hasher for Mixer {
        fn write(&mut self, _: &[u8]) {}
        fn write_u64(&mut self, x: u64) {
            self.0 = mix(x);
        }
        fn finish(&self) -> u64 {
            self.0
        }
    }
    let mut balances = hashbrown::HashMap::<u64, [u64; 4], core::hash::BuildHasherDefault<Mixer>>::default();
    let (mut book, mut x, mut sum) = (alloc::collections::BTreeMap::new(), 1, 0u64);
    let size = u64::from(number(bundle, 1));
    for order in 0..u64::from(number(bundle, 0)) {
        x = mix(x ^ order);
        let (who, price) = (x >> 8 & (size - 1), x >> 32);
        balances.entry(who).or_default()[0] += price;
        book.insert((price, order), (who, x & 255));
        if book.len() as u64 > size
            && let Some((&key, _)) = book.range((mix(x) >> 32, 0)..).next()
        {
            let (seller, amount) = book.remove(&key).unwrap();
            balances.entry(seller).or_default()[1] += amount;
            sum = sum.wrapping_add(key.0 * amount);
        }
    }
    head([sum, balances.values().map(|it| it[0] ^ it[1]).sum(), 0, 0])
}
