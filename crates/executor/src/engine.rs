//! The compiler's settings, and compiled rules.

use wasmparser::WasmFeatures;
use wasmtime::{Config, Engine, Module};

use crate::chase::Flows;
use crate::{Fault, Limits, admit, frame, instrument, prices};

/// Compiles rules. Clones share one engine.
#[derive(Clone)]
pub struct Executor {
    engine: Engine,
}

/// Compiled rules with their limits. Clones share the code.
#[derive(Clone)]
pub struct Program {
    pub(crate) module: Module,
    pub(crate) limits: Limits,
}

impl Executor {
    /// # Panics
    /// On a processor for which there is no compiler.
    pub fn new() -> Self {
        let mut config = Config::new();
        config
            .wasm_features(WasmFeatures::all(), false)
            .wasm_features(admit::FEATURES, true)
            .cranelift_nan_canonicalization(true)
            .consume_fuel(true)
            .operator_cost(prices::table())
            .max_wasm_stack(frame::NATIVE_STACK_BYTES)
            .async_stack_size(frame::NATIVE_STACK_BYTES + (1 << 20))
            // Whether an image can be mapped depends on the machine, and fuel must not.
            .memory_init_cow(false)
            .generate_address_map(false)
            .wasm_backtrace_max_frames(None);
        Self { engine: Engine::new(&config).expect("wasmtime supports this processor") }
    }

    /// Compiles a binary module that [`admit`](crate::admit()) accepts under the same limits.
    ///
    /// # Errors
    /// If the module would not be admitted, or this machine cannot compile it.
    pub fn compile(&self, wasm: &[u8], limits: Limits) -> Result<Program, Fault> {
        let mut flows = Flows::new();
        let frames = admit::survey(wasm, limits, Some(&mut flows)).map_err(Fault::new)?;
        let guarded = instrument::rewrite(wasm, &frames, &flows.chased_loads());
        let guarded = guarded.map_err(Fault::new)?;
        let module = Module::from_binary(&self.engine, &guarded).map_err(Fault::new)?;
        Ok(Program { module, limits })
    }
}

impl Program {
    /// The memory that its machine code and its data take.
    pub fn bytes(&self) -> usize {
        let image = self.module.image_range();
        image.end.addr() - image.start.addr()
    }
}

impl Default for Executor {
    fn default() -> Self {
        Self::new()
    }
}
