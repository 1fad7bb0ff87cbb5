//! Counts the further time of the work that is slower in the module than its gas says.

use ethrex_crypto::{Crypto, CryptoError, NativeCrypto};
use revm::bytecode::opcode::MULMOD;
use revm::interpreter::interpreter_types::Jumps;
use revm::interpreter::{CallInputs, CallOutcome, Interpreter};
use revm::primitives::U256;
use revm::{Inspector, context::ContextTr, precompile::utilities::right_pad};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const MULMOD_NS: u64 = 100;
const BLAKE2_NS_PER_GAS: u64 = 6;
const BN254_ADD_NS: u64 = 1000;
const BN254_MUL_NS: u64 = 35_000;
const KZG_NS: u64 = 600_000;

/// Short numbers have up to 32 bytes.
fn modexp_ns_per_gas(is_short: bool) -> u64 {
    if is_short { 12 } else { 23 }
}

/// For a block's transactions, which the rules run.
#[derive(Default)]
pub struct Meter {
    pub spent_ns: u64,
}

impl<C: ContextTr> Inspector<C> for Meter {
    #[inline]
    fn step(&mut self, interpreter: &mut Interpreter, _: &mut C) {
        if interpreter.bytecode.opcode() == MULMOD {
            self.spent_ns += MULMOD_NS;
        }
    }

    fn call_end(&mut self, context: &mut C, call: &CallInputs, outcome: &mut CallOutcome) {
        let ([zeros @ .., number], result) =
            (call.bytecode_address.into_array(), outcome.result.result);
        if !outcome.was_precompile_called || zeros != [0; 19] {
            return;
        }
        // One that fails takes all its gas. Of the first two, such a one has done no work.
        let gas = if result.is_ok() { outcome.gas().total_gas_spent() } else { 0 };
        self.spent_ns += match number {
            5 => {
                let lengths = *right_pad::<96>(&call.input.as_bytes(context));
                let is_short =
                    |at: usize| U256::from_be_slice(&lengths[at..at + 32]) <= U256::from(32);
                gas * modexp_ns_per_gas(is_short(0) && is_short(64))
            }
            9 => gas * BLAKE2_NS_PER_GAS,
            _ if result == revm::interpreter::InstructionResult::PrecompileOOG => 0,
            6 => BN254_ADD_NS,
            7 => BN254_MUL_NS,
            10 => KZG_NS,
            _ => 0,
        };
    }
}

/// For calls, which ethrex's EVM runs. Beyond its limit it does no more work, and its results are wrong.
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
        _ = self.charge(MULMOD_NS);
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
        _ = self.charge(BLAKE2_NS_PER_GAS * u64::from(rounds));
        NativeCrypto.blake2_compress(rounds, h, m, t, last);
    }

    /// The work grows as its gas does (EIP-7883).
    fn modexp(&self, base: &[u8], exponent: &[u8], modulus: &[u8]) -> Result<Vec<u8>, CryptoError> {
        let words = base.len().max(modulus.len()).div_ceil(8) as u64;
        let digits = &exponent[exponent.iter().take_while(|&&byte| byte == 0).count()..];
        let steps =
            digits.first().map_or(0, |top| 8 * (digits.len() as u64 - 1) + u64::from(top.ilog2()));
        let gas = if words <= 4 { 16 } else { 2 * words * words } * steps.max(1);
        self.charge(modexp_ns_per_gas(words <= 4) * gas)?;
        NativeCrypto.modexp(base, exponent, modulus)
    }

    fn bn254_g1_add(&self, a: &[u8], b: &[u8]) -> Result<[u8; 64], CryptoError> {
        self.charge(BN254_ADD_NS)?;
        NativeCrypto.bn254_g1_add(a, b)
    }

    fn bn254_g1_mul(&self, point: &[u8], scalar: &[u8]) -> Result<[u8; 64], CryptoError> {
        self.charge(BN254_MUL_NS)?;
        NativeCrypto.bn254_g1_mul(point, scalar)
    }

    fn verify_kzg_proof(
        &self,
        z: &Word,
        y: &Word,
        commitment: &Field,
        proof: &Field,
    ) -> Result<(), CryptoError> {
        self.charge(KZG_NS)?;
        NativeCrypto.verify_kzg_proof(z, y, commitment, proof)
    }

    fn secp256r1_verify(&self, hash: &Word, signature: &[u8; 64], key: &[u8; 64]) -> bool {
        NativeCrypto.secp256r1_verify(hash, signature, key)
    }
}
