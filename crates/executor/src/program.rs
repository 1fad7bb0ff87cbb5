//! Prepared rules, and the interpreter's settings.

use std::alloc::{Layout, handle_alloc_error};

use wasmi::{CompilationMode, Config, Engine, Module};

use crate::{Limits, Refused, admit, guarded, prices, rewrite};

/// The interpreter counts its own stack, which is on the heap, so it overflows at the same call on
/// every machine. A local or an operand takes 8 bytes, and a vector 16.
const STACK_BYTES: usize = 2 << 20;
const MAX_CALL_DEPTH: usize = 16_384;

/// The interpreter does not export this error's type. Its version is pinned, and so is this text.
const OUT_OF_MEMORY: &str = "ran out of system memory during translation";

/// Prepared rules with their limits. Clones share the code.
#[derive(Clone)]
pub struct Program {
    pub(crate) module: Module,
    pub(crate) limits: Limits,
}

impl Program {
    /// Checks a binary module against the caps, and translates all of it for the interpreter.
    ///
    /// A machine that has no memory for this aborts, as it does when any other allocation fails.
    /// To refuse the module would be to disagree with the other machines.
    ///
    /// # Errors
    /// Gives the reason why the module cannot be a chain's rules.
    pub fn prepare(wasm: &[u8], limits: Limits) -> Result<Self, Refused> {
        let prepared = guarded(|| Self::translate(wasm, limits));
        prepared.unwrap_or_else(|| Err(Refused::Interpreter("preparing it panics".into())))
    }

    fn translate(wasm: &[u8], limits: Limits) -> Result<Self, Refused> {
        let chased = admit::survey(wasm)?;
        admit::fits(wasm, limits)?;
        let wasm = rewrite::rewrite(wasm, &chased)?;
        match Module::new(&engine(), &wasm).map_err(|error| error.to_string()) {
            Ok(module) => Ok(Self { module, limits }),
            Err(why) if why == OUT_OF_MEMORY => handle_alloc_error(Layout::for_value(&*wasm)),
            Err(why) => Err(Refused::Interpreter(why)),
        }
    }
}

/// An engine never frees code, so each program has its own.
fn engine() -> Engine {
    let mut config = Config::default();
    config
        .compilation_mode(CompilationMode::Eager)
        .consume_fuel(true)
        .operator_cost(prices::instructions())
        .fuel_cost(prices::BULK)
        .set_max_stack_height(STACK_BYTES)
        .set_max_recursion_depth(MAX_CALL_DEPTH)
        .set_max_cached_stacks(0);
    Engine::new(&config)
}
