//! Which modules may be a chain's rules. Only static limits decide, never a clock.

use wasmparser::types::{EntityType, TypesRef};
use wasmparser::{
    BinaryReaderError, DataKind, ElementItems, ElementKind, FuncValidatorAllocations, Parser,
    Payload, ValType, ValidPayload, Validator, WasmFeatures,
};

use crate::Limits;
use crate::chase::Flows;
use crate::frame::{Frame, WORK_PER_VALUE};
use crate::growth::MAX_TABLE_ELEMENTS;
use crate::instrument::RESERVED_PREFIX;

/// The largest binary module.
pub const MAX_MODULE_BYTES: usize = 4 << 20;
const MAX_TEXT_BYTES: usize = 16 << 20;
pub(crate) const MAX_FUNCTION_COST: u64 = 300_000;
const MAX_MODULE_COST: u64 = 2_000_000;
/// Of each of types, globals, exports, data segments and element segments.
const MAX_ITEMS: u64 = 1_000;
const MAX_TABLES: u64 = 4;
const MAX_SIGNATURE_VALUES: u64 = 64;
const MAX_EXPRESSION_BYTES: u64 = 32;
const PAGE_BYTES: u64 = 65_536;

/// WebAssembly 2.0 without `externref`, plus extended constants. All of it is deterministic once
/// NaNs are canonical; threads and relaxed SIMD would not be.
pub(crate) const FEATURES: WasmFeatures =
    WasmFeatures::WASM2.difference(WasmFeatures::GC_TYPES).union(WasmFeatures::EXTENDED_CONST);

/// Why a module cannot be a chain's rules.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// It is not valid WebAssembly, or uses a feature that is not allowed.
    #[error("the module is malformed: {0}")]
    Malformed(String),
    /// It has too much of something.
    #[error("the module has too many {what}: {found}, where the limit is {limit}")]
    TooLarge {
        /// What was counted.
        what: &'static str,
        /// How many the module has.
        found: u64,
        /// How many are allowed.
        limit: u64,
    },
    /// It would keep the compiler busy for too long.
    #[error("{what} is too costly to compile: {cost} units, where the limit is {limit}")]
    TooCostly {
        /// The module, or one of its functions.
        what: String,
        /// The estimate.
        cost: u64,
        /// What is allowed.
        limit: u64,
    },
    /// It imports something, or its exports are not those of rules.
    #[error("the module {0}")]
    Interface(&'static str),
}

impl From<BinaryReaderError> for Refused {
    fn from(error: BinaryReaderError) -> Self {
        Self::Malformed(error.to_string())
    }
}

/// Turns WebAssembly text into a binary module. A binary module passes through unchanged.
///
/// # Errors
/// If the input is neither.
pub fn to_binary(wasm_or_wat: &[u8]) -> Result<Vec<u8>, Refused> {
    at_most("bytes", wasm_or_wat.len() as u64, MAX_TEXT_BYTES as u64)?;
    let binary = wat::parse_bytes(wasm_or_wat).map_err(|e| Refused::Malformed(e.to_string()))?;
    Ok(binary.into_owned())
}

/// Decides, without compiling it, whether a binary module may be a chain's rules.
///
/// # Errors
/// Gives the reason for refusing it.
pub fn admit(wasm: &[u8], limits: Limits) -> Result<(), Refused> {
    survey(wasm, limits, None).map(drop)
}

/// Admits a module, and returns the measurements of each of its functions.
pub(crate) fn survey(
    wasm: &[u8],
    limits: Limits,
    mut flows: Option<&mut Flows>,
) -> Result<Vec<Frame>, Refused> {
    at_most("bytes", wasm.len() as u64, MAX_MODULE_BYTES as u64)?;
    let mut validator = Validator::new_with_features(FEATURES);
    let mut parser = Parser::new(0);
    parser.set_features(FEATURES);
    let mut allocations = FuncValidatorAllocations::default();
    let mut frames = Vec::new();
    let mut cost = 0;
    for payload in parser.parse_all(wasm) {
        let payload = payload?;
        check_section(&payload, limits)?;
        cost += cost_beside_code(&payload)?;
        affordable(|| "the module".into(), cost, MAX_MODULE_COST)?;
        match validator.payload(&payload)? {
            ValidPayload::Func(function, body) => {
                let mut function = function.into_validator(allocations);
                let frame = Frame::measure(&mut function, &body, flows.as_deref_mut())?;
                allocations = function.into_allocations();
                cost += frame.compile_cost();
                let name = || format!("function {}", frames.len());
                affordable(name, frame.compile_cost(), MAX_FUNCTION_COST)?;
                affordable(|| "the module".into(), cost, MAX_MODULE_COST)?;
                frames.push(frame);
            }
            ValidPayload::End(types) => check_exports(types.as_ref())?,
            ValidPayload::Ok | ValidPayload::Parser(_) => {}
        }
    }
    Ok(frames)
}

fn check_section(payload: &Payload<'_>, limits: Limits) -> Result<(), Refused> {
    match payload {
        Payload::ImportSection(imports) if imports.count() > 0 => {
            return Err(Refused::Interface("must have no imports"));
        }
        Payload::TypeSection(types) => {
            at_most("types", types.count().into(), MAX_ITEMS)?;
            for signature in types.clone().into_iter_err_on_gc_types() {
                let signature = signature?;
                let values = signature.params().len() + signature.results().len();
                at_most("values in a signature", values as u64, MAX_SIGNATURE_VALUES)?;
            }
        }
        Payload::TableSection(tables) => {
            at_most("tables", tables.count().into(), MAX_TABLES)?;
            for table in tables.clone() {
                at_most("elements in a table", table?.ty.initial, MAX_TABLE_ELEMENTS)?;
            }
        }
        Payload::MemorySection(memories) => {
            for memory in memories.clone() {
                let bytes = memory?.initial.saturating_mul(PAGE_BYTES);
                at_most("bytes of initial memory", bytes, limits.memory_bytes)?;
            }
        }
        Payload::ElementSection(segments) => {
            at_most("element segments", segments.count().into(), MAX_ITEMS)?;
            let mut elements = 0;
            for segment in segments.clone() {
                elements += u64::from(match segment?.items {
                    ElementItems::Functions(items) => items.count(),
                    ElementItems::Expressions(_, items) => items.count(),
                });
            }
            at_most("table elements", elements, MAX_TABLE_ELEMENTS)?;
        }
        Payload::GlobalSection(globals) => at_most("globals", globals.count().into(), MAX_ITEMS)?,
        Payload::ExportSection(exports) => at_most("exports", exports.count().into(), MAX_ITEMS)?,
        Payload::DataSection(data) => at_most("data segments", data.count().into(), MAX_ITEMS)?,
        _ => {}
    }
    Ok(())
}

/// The compiler makes a trampoline for each signature, and turns the initial values of globals,
/// tables and memory into one more function.
fn cost_beside_code(payload: &Payload<'_>) -> Result<u64, Refused> {
    let mut expressions = Vec::new();
    match payload {
        Payload::TypeSection(types) => {
            let bytes = types.range().len() as u64;
            return Ok(64 * u64::from(types.count()) + 2 * WORK_PER_VALUE * bytes);
        }
        Payload::GlobalSection(globals) => {
            for global in globals.clone() {
                expressions.push(global?.init_expr);
            }
        }
        Payload::DataSection(segments) => {
            for segment in segments.clone() {
                if let DataKind::Active { offset_expr, .. } = segment?.kind {
                    expressions.push(offset_expr);
                }
            }
        }
        Payload::ElementSection(segments) => {
            for segment in segments.clone() {
                if let ElementKind::Active { offset_expr, .. } = segment?.kind {
                    expressions.push(offset_expr);
                }
            }
        }
        _ => {}
    }
    for expression in &expressions {
        let bytes = expression.get_binary_reader().bytes_remaining() as u64;
        at_most("bytes in a constant expression", bytes, MAX_EXPRESSION_BYTES)?;
    }
    Ok(128 * expressions.len() as u64)
}

fn check_exports(types: TypesRef<'_>) -> Result<(), Refused> {
    let exports = || types.core_exports().into_iter().flatten();
    let export = |wanted| exports().find(|&(name, _)| name == wanted).map(|(_, entity)| entity);
    let takes = |name, params: usize| match export(name) {
        Some(EntityType::Func(id)) => {
            let signature = types[id].unwrap_func();
            signature.params() == vec![ValType::I32; params]
                && signature.results() == [ValType::I32]
        }
        _ => false,
    };
    let complaint = if !matches!(export("memory"), Some(EntityType::Memory(_))) {
        "must export its memory as `memory`"
    } else if !takes("alloc", 1) {
        "must export `alloc(i32) -> i32`"
    } else if !takes("validate", 3) {
        "must export `validate(i32, i32, i32) -> i32`"
    } else if exports().any(|(name, _)| name.starts_with(RESERVED_PREFIX)) {
        "must export no name that starts with `lattice:`"
    } else {
        return Ok(());
    };
    Err(Refused::Interface(complaint))
}

fn at_most(what: &'static str, found: u64, limit: u64) -> Result<(), Refused> {
    if found > limit { Err(Refused::TooLarge { what, found, limit }) } else { Ok(()) }
}

fn affordable(what: impl FnOnce() -> String, cost: u64, limit: u64) -> Result<(), Refused> {
    if cost > limit { Err(Refused::TooCostly { what: what(), cost, limit }) } else { Ok(()) }
}
