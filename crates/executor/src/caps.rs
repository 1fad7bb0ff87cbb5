//! The plain caps on a module. Within them, preparing it takes time and memory in proportion to
//! its size. They decide what is admitted, so they are part of the protocol.

use wasmparser::{ConstExpr, DataKind, ElementItems, ElementKind, Payload};

use crate::Refused;

/// The largest binary module.
pub const MAX_MODULE_BYTES: usize = 4 << 20;
/// The most bytes in all of a module's functions together.
pub const MAX_CODE_BYTES: usize = 2 << 20;
/// The most bytes in one function.
pub const MAX_FUNCTION_BYTES: usize = 128 << 10;

/// What is counted, and how many are allowed.
#[derive(Clone, Copy)]
pub(crate) struct Cap(pub &'static str, pub u64);

pub(crate) const TEXT_BYTES: Cap = Cap("bytes of text", 16 << 20);
pub(crate) const MODULE_BYTES: Cap = Cap("bytes", MAX_MODULE_BYTES as u64);
const CODE_BYTES: Cap = Cap("bytes of code", MAX_CODE_BYTES as u64);
const FUNCTION_BYTES: Cap = Cap("bytes in a function", MAX_FUNCTION_BYTES as u64);
const FUNCTIONS: Cap = Cap("functions", 10_000);
/// A few bytes can declare thousands of locals, so the caps on bytes do not bound them.
pub(crate) const FUNCTION_LOCALS: Cap = Cap("locals in a function", 10_000);
pub(crate) const ALL_LOCALS: Cap = Cap("locals in all functions", 200_000);
/// The interpreter may look through all of the operands wherever a block begins.
pub(crate) const OPERANDS: Cap = Cap("operands on a function's stack", 1_000);
const PARAMETERS: Cap = Cap("parameters of a function", 64);
/// With these two, a branch or a call moves only values that other instructions have paid for.
/// Unreachable code is the exception, and [`operands_taken`] is for that.
const RESULTS: Cap = Cap("results of a function or a block", 1);
pub(crate) const BLOCK_PARAMETERS: Cap = Cap("parameters of a block", 0);
const TABLES: Cap = Cap("tables", 4);
pub(crate) const TABLE_ELEMENTS: Cap = Cap("table elements", 4_096);
const EXPRESSION_BYTES: Cap = Cap("bytes in a constant expression", 32);
const ITEMS: u64 = 1_000;

/// Each operand that reachable code takes was made by an instruction of a byte or more, so only
/// unreachable code can come near this.
pub(crate) fn operands_taken(function_bytes: usize) -> Cap {
    Cap("operands taken in a function", 2 * function_bytes as u64 + PARAMETERS.1)
}

impl Cap {
    pub fn check(self, found: impl TryInto<u64>) -> Result<(), Refused> {
        let (Self(what, limit), found) = (self, found.try_into().unwrap_or(u64::MAX));
        if found > limit { Err(Refused::TooLarge { what, found, limit }) } else { Ok(()) }
    }
}

/// The caps that can be checked before a section or a function is validated.
pub(crate) fn check_section(payload: &Payload<'_>) -> Result<(), Refused> {
    match payload {
        Payload::TypeSection(types) => {
            Cap("types", ITEMS).check(types.count())?;
            for signature in types.clone().into_iter_err_on_gc_types() {
                let signature = signature?;
                PARAMETERS.check(signature.params().len())?;
                RESULTS.check(signature.results().len())?;
            }
        }
        Payload::ImportSection(imports) => Cap("imports", ITEMS).check(imports.count())?,
        Payload::FunctionSection(functions) => FUNCTIONS.check(functions.count())?,
        Payload::TableSection(tables) => {
            TABLES.check(tables.count())?;
            for table in tables.clone() {
                TABLE_ELEMENTS.check(table?.ty.initial)?;
            }
        }
        Payload::GlobalSection(globals) => {
            Cap("globals", ITEMS).check(globals.count())?;
            for global in globals.clone() {
                check_expression(&global?.init_expr)?;
            }
        }
        Payload::ExportSection(exports) => Cap("exports", ITEMS).check(exports.count())?,
        Payload::ElementSection(segments) => {
            Cap("element segments", ITEMS).check(segments.count())?;
            let mut elements = 0;
            for segment in segments.clone() {
                let segment = segment?;
                if let ElementKind::Active { offset_expr, .. } = &segment.kind {
                    check_expression(offset_expr)?;
                }
                elements += u64::from(match segment.items {
                    ElementItems::Functions(items) => items.count(),
                    ElementItems::Expressions(_, items) => items.count(),
                });
            }
            TABLE_ELEMENTS.check(elements)?;
        }
        Payload::CodeSectionStart { size, .. } => CODE_BYTES.check(*size)?,
        Payload::CodeSectionEntry(body) => FUNCTION_BYTES.check(body.as_bytes().len())?,
        Payload::DataSection(segments) => {
            Cap("data segments", ITEMS).check(segments.count())?;
            for segment in segments.clone() {
                if let DataKind::Active { offset_expr, .. } = &segment?.kind {
                    check_expression(offset_expr)?;
                }
            }
        }
        _ => {}
    }
    Ok(())
}

fn check_expression(expression: &ConstExpr<'_>) -> Result<(), Refused> {
    EXPRESSION_BYTES.check(expression.get_binary_reader().bytes_remaining())
}
