//! What a transaction costs the validators. Gas bounds neither their time nor the witness's bytes.
//!
//! Times are the most that the module was measured to take, by `ethereum/tests/costs.mjs`.

use ethrex_common::types::Transaction;
use ethrex_crypto::{Crypto, CryptoError, NativeCrypto};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const TRANSFER_GAS: u64 = 21_000;
const TRANSFER_NS: u64 = 100_000;
const NS_PER_BYTE: u64 = 8;
/// For all work. [`Metered`] adds to it.
const NS_PER_GAS: u64 = 12;
const FUEL_PER_NS: u64 = 40;
/// That of `MODEXP`.
const WORST_NS_PER_GAS: u64 = 35;
/// The size of the largest contract, with its path, for 2,600 gas.
const WORST_BYTES_PER_GAS: u64 = 11;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    pub ns: u64,
    pub bytes: u64,
}

impl Cost {
    pub const UNBOUNDED: Self = Self { ns: u64::MAX / 2, bytes: u64::MAX / 2 };

    /// What a block may spend under a chain's terms. The rest of the bundle is for its envelope,
    /// and for the nodes that only the new root needs.
    pub fn budget(cpu_ms: u32, fuel: u64, bundle_bytes: u32) -> Self {
        let ns = (u64::from(cpu_ms) * 1_000_000).min(fuel / FUEL_PER_NS);
        Self { ns, bytes: u64::from(bundle_bytes) * 9 / 10 }
    }

    /// The most that one transaction may take of this budget.
    pub fn share(self) -> Self {
        Self { ns: self.ns / 2, bytes: self.bytes / 2 }
    }

    /// The time to declare for a block. Validators plan by it, so the chain's most would be a waste.
    /// It has room for the block's own work, and for a validator that is slower than ours was.
    pub fn declared_ms(self, budget: Self) -> u64 {
        (100_000_000 + 2 * self.ns).min(budget.ns) / 1_000_000
    }

    pub fn of(gas: u64, precompiles_ns: u64, bytes: u64) -> Self {
        let running = gas.saturating_sub(TRANSFER_GAS) * NS_PER_GAS + precompiles_ns;
        Self { ns: TRANSFER_NS + running + bytes * NS_PER_BYTE, bytes }
    }

    /// The most that a transaction could cost, by its gas limit.
    pub fn worst(tx: &Transaction) -> Self {
        let gas = tx.gas_limit();
        Self {
            ns: gas.saturating_mul(WORST_NS_PER_GAS),
            bytes: gas.saturating_mul(WORST_BYTES_PER_GAS),
        }
    }

    pub fn within(self, limit: Self) -> bool {
        self.ns <= limit.ns && self.bytes <= limit.bytes
    }

    pub fn capped(self, limit: Self) -> Self {
        Self { ns: self.ns.min(limit.ns), bytes: self.bytes.min(limit.bytes) }
    }

    pub fn plus(self, other: Self) -> Self {
        Self { ns: self.ns + other.ns, bytes: self.bytes + other.bytes }
    }
}

/// Counts the further time of the work that is slower in the module than its gas says.
/// Beyond its limit it does no more work, and its results are wrong.
#[derive(Debug, Default)]
pub struct Metered {
    spent_ns: AtomicU64,
    limit_ns: AtomicU64,
}

impl Metered {
    pub fn restart(&self, limit_ns: u64) {
        self.spent_ns.store(0, Relaxed);
        self.limit_ns.store(limit_ns, Relaxed);
    }

    pub fn spent_ns(&self) -> u64 {
        self.spent_ns.load(Relaxed)
    }

    fn charge(&self, ns: u64) -> Result<(), CryptoError> {
        self.spent_ns.fetch_add(ns, Relaxed);
        let fits = self.spent_ns() <= self.limit_ns.load(Relaxed);
        fits.then_some(()).ok_or(CryptoError::VerificationFailed)
    }
}

type Word = [u8; 32];
type Field = [u8; 48];

impl Crypto for Metered {
    fn mulmod256(&self, a: &Word, b: &Word, modulus: &Word) -> Word {
        _ = self.charge(100);
        NativeCrypto.mulmod256(a, b, modulus)
    }

    fn blake2_compress(
        &self,
        rounds: u32,
        h: &mut [u64; 8],
        m: [u64; 16],
        t: [u64; 2],
        last: bool,
    ) {
        _ = self.charge(6 * u64::from(rounds));
        NativeCrypto.blake2_compress(rounds, h, m, t, last);
    }

    /// The work grows as its gas does (EIP-7883).
    fn modexp(&self, base: &[u8], exponent: &[u8], modulus: &[u8]) -> Result<Vec<u8>, CryptoError> {
        let words = base.len().max(modulus.len()).div_ceil(8) as u64;
        let digits = &exponent[exponent.iter().take_while(|&&byte| byte == 0).count()..];
        let steps =
            digits.first().map_or(0, |top| 8 * (digits.len() as u64 - 1) + u64::from(top.ilog2()));
        self.charge(if words <= 4 { 12 * 16 } else { 23 * 2 * words * words } * steps.max(1))?;
        NativeCrypto.modexp(base, exponent, modulus)
    }

    fn bn254_g1_add(&self, a: &[u8], b: &[u8]) -> Result<[u8; 64], CryptoError> {
        self.charge(1000)?;
        NativeCrypto.bn254_g1_add(a, b)
    }

    fn bn254_g1_mul(&self, point: &[u8], scalar: &[u8]) -> Result<[u8; 64], CryptoError> {
        self.charge(35_000)?;
        NativeCrypto.bn254_g1_mul(point, scalar)
    }

    fn verify_kzg_proof(
        &self,
        z: &Word,
        y: &Word,
        commitment: &Field,
        proof: &Field,
    ) -> Result<(), CryptoError> {
        self.charge(600_000)?;
        NativeCrypto.verify_kzg_proof(z, y, commitment, proof)
    }

    fn secp256r1_verify(&self, hash: &Word, signature: &[u8; 64], key: &[u8; 64]) -> bool {
        NativeCrypto.secp256r1_verify(hash, signature, key)
    }
}
