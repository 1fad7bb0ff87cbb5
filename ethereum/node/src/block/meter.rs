//! Counts the further time of the work that is slower in the module than its gas says.

use revm::bytecode::opcode::MULMOD;
use revm::interpreter::interpreter_types::Jumps;
use revm::interpreter::{CallInputs, CallOutcome, Interpreter};
use revm::primitives::U256;
use revm::{Inspector, context::ContextTr, precompile::utilities::right_pad};

const MULMOD_NS: u64 = 100;
const BLAKE2_NS_PER_GAS: u64 = 6;
const BN254_ADD_NS: u64 = 1000;
const BN254_MUL_NS: u64 = 35_000;
const KZG_NS: u64 = 600_000;

/// Short numbers have up to 32 bytes.
fn modexp_ns_per_gas(is_short: bool) -> u64 {
    if is_short { 12 } else { 23 }
}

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
