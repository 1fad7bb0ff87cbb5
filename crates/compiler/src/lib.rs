//! Compiles a chain's rules with Wasmtime's Cranelift, and runs the result.
//!
//! The module counts its own fuel and stack, so the verdicts are the interpreter's. Nothing else is
//! bounded: an admitted module can take minutes and gigabytes to compile, overflow the native stack,
//! or run far slower than its fuel says. So use this only through `lattice-sandbox`, which contains
//! all of that. Wasmtime is slow to build, and only the programs' own crate depends on this one.

#![warn(missing_docs)]

mod instance;

use instance::Native;
use lattice_executor::{
    Fault, Limits,
    engine::{self, Compiler, Prepared},
};
use std::sync::LazyLock;
use wasmtime::{Config, Engine, Module, WasmFeatures};

/// The compiler.
pub const CRANELIFT: Compiler = Compiler { prepare, compile, load };

/// What host functions and Wasmtime itself may take of the thread's stack.
const HOST_STACK_BYTES: usize = 2 << 20;

fn prepare() {
    _ = engine();
    Engine::tls_eager_initialize();
}

fn engine() -> Result<&'static Engine, Fault> {
    static ENGINE: LazyLock<Result<Engine, Fault>> = LazyLock::new(new_engine);
    ENGINE.as_ref().map_err(Fault::clone)
}

fn new_engine() -> Result<Engine, Fault> {
    let mut config = Config::new();
    config
        .wasm_features(WasmFeatures::all(), false)
        .wasm_features(engine::FEATURES, true)
        .cranelift_nan_canonicalization(true)
        .max_wasm_stack(Compiler::STACK_BYTES - HOST_STACK_BYTES)
        .async_stack_size(Compiler::STACK_BYTES)
        // It would need a file, which a worker cannot make.
        .memory_init_cow(false)
        .generate_address_map(false)
        .wasm_backtrace_max_frames(None)
        .native_unwind_info(false);
    Engine::new(&config).map_err(Fault::new)
}

fn compile(module: &[u8]) -> Result<Vec<u8>, Fault> {
    engine()?.precompile_module(&engine::rewrite(module).map_err(Fault::new)?).map_err(Fault::new)
}

#[allow(unsafe_code)]
unsafe fn load(code: &[u8], limits: Limits) -> Result<Prepared, Fault> {
    // SAFETY: the caller answers for the code.
    let module = unsafe { Module::deserialize(engine()?, code) }.map_err(Fault::new)?;
    let linked = instance::link(&module).map_err(Fault::new)?;
    Ok(Box::new(move |block| engine::run(|share| Native::new(&linked, share), limits, block)))
}
