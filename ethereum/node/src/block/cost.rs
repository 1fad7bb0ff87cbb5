//! What a transaction costs the validators. Gas bounds neither their time nor the witness's bytes.
//!
//! Times are the most that the module was measured to take:
//! `journal/decisions/rules/ethereum-node.md`.

use ethrex_common::types::Transaction;
use ethrex_crypto::{Crypto, CryptoError, NativeCrypto};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const TRANSFER_GAS: u64 = 21_000;
const TRANSFER_NS: u64 = 100_000;
const NS_PER_BYTE: u64 = 8;
/// For any opcode, and any precompile that [`Metered`] does not charge for.
const NS_PER_GAS: u64 = 20;
const FUEL_PER_NS: u64 = 40;
/// P-256, and the gas that it also pays.
const WORST_NS_PER_GAS: u64 = 340;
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

/// Counts the time of the precompiles that are far slower in the module than their gas says.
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

    fn charge(&self, microseconds: usize) -> Result<(), CryptoError> {
        self.spent_ns.fetch_add(microseconds as u64 * 1000, Relaxed);
        let fits = self.spent_ns() <= self.limit_ns.load(Relaxed);
        fits.then_some(()).ok_or(CryptoError::VerificationFailed)
    }
}

type Word = [u8; 32];
type Field = [u8; 48];
type G1 = (Field, Field);
type G2 = (Field, Field, Field, Field);

macro_rules! metered {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty = $microseconds:expr;)*) => {$(
        fn $name(&self, $($argument: $kind),*) -> Result<$result, CryptoError> {
            self.charge($microseconds)?;
            NativeCrypto.$name($($argument),*)
        }
    )*};
}

impl Crypto for Metered {
    fn secp256r1_verify(&self, hash: &Word, signature: &[u8; 64], key: &[u8; 64]) -> bool {
        self.charge(1500).is_ok() && NativeCrypto.secp256r1_verify(hash, signature, key)
    }

    metered! {
        bn254_g1_add(a: &[u8], b: &[u8]) -> [u8; 64] = 15;
        bn254_g1_mul(point: &[u8], scalar: &[u8]) -> [u8; 64] = 200;
        bn254_pairing_check(pairs: &[(&[u8], &[u8])]) -> bool = 900 + 700 * pairs.len();
        verify_kzg_proof(z: &Word, y: &Word, commitment: &Field, proof: &Field) -> () = 3500;
        bls12_381_g1_add(a: G1, b: G1) -> [u8; 96] = 40;
        bls12_381_g2_add(a: G2, b: G2) -> [u8; 192] = 60;
        bls12_381_g1_msm(pairs: &[(G1, Word)]) -> [u8; 96] = 800 * pairs.len();
        bls12_381_g2_msm(pairs: &[(G2, Word)]) -> [u8; 192] = 1500 * pairs.len();
        bls12_381_pairing_check(pairs: &[(G1, G2)]) -> bool = 2500 + 2200 * pairs.len();
        bls12_381_fp_to_g1(element: &Field) -> [u8; 96] = 400;
        bls12_381_fp2_to_g2(element: G1) -> [u8; 192] = 1600;
    }
}
