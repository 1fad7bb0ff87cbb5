//! The few changes that a module gets before the interpreter translates it.
//!
//! - A load that can hold up another gets a `nop` before it, which has a price and takes no time.
//! - The interpreter pauses only where it charges fuel, and it charges for a whole function, loop
//!   or arm as that begins. So a call that may reach the host is followed by an empty loop, at
//!   which the run can pause.
//! - For the same reason, what follows a call is paid for before the call. A deep recursion could
//!   pay for seconds of work on its way down, and then do it all without a pause on its way up. So
//!   a function that calls gets unused locals in proportion to its length, and the limit on the
//!   stack bounds the work that is paid for and not yet done.
//! - The start function becomes an export, so that it too can pause.

use wasm_encoder::{
    BlockType, CodeSection, Encode, ExportKind, InstructionSink, Module, RawSection, ValType,
};
use wasmparser::{BinaryReader, BinaryReaderError, FunctionBody, Operator, Parser, Payload};

pub(crate) const RESERVED_PREFIX: &str = "lattice:";
pub(crate) const START_EXPORT: &str = "lattice:start";

const BYTES_PER_UNUSED_LOCAL: usize = 64;
/// A cache miss takes as long as this many bytes of the slowest other code.
const BYTES_PER_CHASED_LOAD: usize = 16;

type Result<T> = std::result::Result<T, BinaryReaderError>;

/// Takes a valid module, and the offsets of its chased loads in ascending order. Custom sections
/// are dropped.
pub(crate) fn rewrite(wasm: &[u8], mut chased: &[usize]) -> Result<Vec<u8>> {
    let payloads = || Parser::new(0).parse_all(wasm);
    let (mut imports, mut start, mut code) = (0, None, CodeSection::new());
    for payload in payloads() {
        match payload? {
            Payload::ImportSection(section) => imports = section.count(),
            Payload::StartSection { func, .. } => start = Some(func),
            Payload::CodeSectionEntry(body) => {
                code.raw(&rewritten(wasm, &body, imports, &mut chased)?);
            }
            _ => {}
        }
    }
    let mut module = Module::new();
    for payload in payloads() {
        let payload = payload?;
        let Some((id, range)) = payload.as_section() else { continue };
        match (payload, start) {
            (Payload::StartSection { .. } | Payload::CustomSection(_), _) => &mut module,
            (Payload::CodeSectionStart { .. }, _) => module.section(&code),
            (Payload::ExportSection(_), Some(start)) => {
                let mut export = Vec::new();
                START_EXPORT.encode(&mut export);
                ExportKind::Func.encode(&mut export);
                start.encode(&mut export);
                module.section(&RawSection { id, data: &appended(&wasm[range], &export)? })
            }
            _ => module.section(&RawSection { id, data: &wasm[range] }),
        };
    }
    Ok(module.finish())
}

fn rewritten(
    wasm: &[u8],
    body: &FunctionBody<'_>,
    imports: u32,
    chased: &mut &[usize],
) -> Result<Vec<u8>> {
    let mut reader = body.get_operators_reader()?;
    let mut locals = wasm[body.range().start..reader.original_position()].to_vec();
    let (mut code, mut calls, mut chased_loads) = (Vec::new(), false, 0);
    while !reader.eof() {
        let (operator, offset) = reader.read_with_offset()?;
        if chased.first() == Some(&offset) {
            (*chased, chased_loads) = (&chased[1..], chased_loads + 1);
            InstructionSink::new(&mut code).nop();
        }
        code.extend_from_slice(&wasm[offset..reader.original_position()]);
        let may_reach_host = match operator {
            Operator::Call { function_index } => function_index < imports,
            Operator::CallIndirect { .. } => imports > 0,
            _ => continue,
        };
        calls = true;
        if may_reach_host {
            InstructionSink::new(&mut code).loop_(BlockType::Empty).end();
        }
    }
    let unused = (code.len() + chased_loads * BYTES_PER_CHASED_LOAD) / BYTES_PER_UNUSED_LOCAL;
    if calls && unused > 0 {
        let mut group = Vec::new();
        unused.encode(&mut group);
        ValType::I64.encode(&mut group);
        locals = appended(&locals, &group)?;
    }
    Ok([locals, code].concat())
}

/// An encoded vector with one more encoded item at its end.
fn appended(vector: &[u8], item: &[u8]) -> Result<Vec<u8>> {
    let (mut reader, mut count) = (BinaryReader::new(vector, 0), Vec::new());
    (reader.read_var_u32()? + 1).encode(&mut count);
    Ok([&count, &vector[reader.current_position()..], item].concat())
}
