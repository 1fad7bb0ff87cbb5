//! Rewrites a module so that it overflows its stack at the same call on every machine (R1).
//!
//! A new global holds the slots that the callers use. A function that calls others adds its own
//! frame to that on entry, traps if the sum is over the limit, and keeps the sum in a new local.
//! Before each call it puts the sum back in the global. So nothing has to be undone on the way
//! out, and a function that calls nothing is left as it is: the native stack has room for one more
//! frame. The module was validated before the global and the local existed, so it cannot name them.
//!
//! It also puts `nop`s before the instructions that cost more than their kind usually does. A `nop`
//! has a price and compiles to nothing, so a surcharge slows no run down.

use std::collections::BTreeSet;

use wasm_encoder::{
    BlockType, CodeSection, ConstExpr, Encode, ExportKind, GlobalType, InstructionSink, Module,
    RawSection, SectionId, ValType,
};
use wasmparser::{BinaryReader, BinaryReaderError, FunctionBody, Operator, Parser, Payload};

use crate::frame::{Frame, STACK_SLOTS};
use crate::prices::CHASE_SURCHARGES;

pub(crate) const RESERVED_PREFIX: &str = "lattice:";
/// The global, exported so that an overflow can be told from other traps.
pub(crate) const STACK_EXPORT: &str = "lattice:stack";
/// The start function becomes an export, so that there is an instance to ask when it traps.
pub(crate) const START_EXPORT: &str = "lattice:start";

type Result<T> = std::result::Result<T, BinaryReaderError>;

/// Takes an admitted module with its frames and the offsets of its chased loads. Custom sections
/// are dropped.
pub(crate) fn rewrite(wasm: &[u8], frames: &[Frame], chased: &BTreeSet<usize>) -> Result<Vec<u8>> {
    let payloads = Parser::new(0).parse_all(wasm).collect::<Result<Vec<_>>>()?;
    let (mut stack, mut globals, mut start) = (0, &[0][..], None);
    let mut bodies = Vec::new();
    for payload in &payloads {
        match payload {
            Payload::GlobalSection(section) => {
                (stack, globals) = (section.count(), &wasm[section.range()]);
            }
            Payload::StartSection { func, .. } => start = Some(*func),
            Payload::CodeSectionEntry(body) => bodies.push(body),
            _ => {}
        }
    }
    let mut module = Module::new();
    for payload in &payloads {
        match payload {
            Payload::GlobalSection(_) | Payload::StartSection { .. } => {}
            Payload::CustomSection(_) => {}
            // There always are exports, and globals come just before them.
            Payload::ExportSection(section) => {
                let data = &appended(globals, &[stack_global()])?;
                module.section(&RawSection { id: SectionId::Global.into(), data });
                let mut added = vec![export(STACK_EXPORT, ExportKind::Global, stack)];
                added.extend(start.map(|func| export(START_EXPORT, ExportKind::Func, func)));
                let data = &appended(&wasm[section.range()], &added)?;
                module.section(&RawSection { id: SectionId::Export.into(), data });
            }
            Payload::CodeSectionStart { .. } => {
                let mut code = CodeSection::new();
                for (body, frame) in bodies.iter().zip(frames) {
                    code.raw(&rewritten(wasm, body, frame, stack, chased)?);
                }
                module.section(&code);
            }
            other => {
                if let Some((id, range)) = other.as_section() {
                    module.section(&RawSection { id, data: &wasm[range] });
                }
            }
        }
    }
    Ok(module.finish())
}

fn rewritten(
    wasm: &[u8],
    body: &FunctionBody<'_>,
    frame: &Frame,
    stack: u32,
    chased: &BTreeSet<usize>,
) -> Result<Vec<u8>> {
    let mut reader = body.get_operators_reader()?;
    let mut copied = reader.original_position();
    let mut out = wasm[body.range().start..copied].to_vec();
    if frame.calls {
        let mut one_local = vec![1];
        ValType::I32.encode(&mut one_local);
        out = appended(&out, &[one_local])?;
        count_frame(&mut out, frame, stack);
    }
    let mut wide = frame.wide.iter().peekable();
    while !reader.eof() {
        let (operator, offset) = reader.read_with_offset()?;
        out.extend_from_slice(&wasm[copied..offset]);
        copied = offset;
        let mut code = InstructionSink::new(&mut out);
        let surcharges = match wide.next_if(|(at, _)| *at == offset) {
            Some(&(_, surcharges)) => surcharges,
            None if chased.contains(&offset) => CHASE_SURCHARGES,
            None => 0,
        };
        for _ in 0..surcharges {
            code.nop();
        }
        if matches!(operator, Operator::Call { .. } | Operator::CallIndirect { .. }) {
            code.local_get(frame.locals).global_set(stack);
        }
    }
    out.extend_from_slice(&wasm[copied..body.range().end]);
    Ok(out)
}

/// Adds a function's frame to its callers', and traps if that is over the limit.
fn count_frame(out: &mut Vec<u8>, frame: &Frame, stack: u32) {
    let sum = frame.locals;
    // Admission bounds a frame far below 2³¹ slots, so the sum cannot wrap.
    InstructionSink::new(out)
        .global_get(stack)
        .i32_const(frame.slots() as i32)
        .i32_add()
        .local_tee(sum)
        .i32_const(STACK_SLOTS as i32)
        .i32_gt_u()
        .if_(BlockType::Empty)
        .local_get(sum)
        .global_set(stack)
        .unreachable()
        .end();
}

/// An encoded vector with more encoded items at its end.
fn appended(vector: &[u8], items: &[Vec<u8>]) -> Result<Vec<u8>> {
    let mut reader = BinaryReader::new(vector, 0);
    let mut out = Vec::new();
    (reader.read_var_u32()? + items.len() as u32).encode(&mut out);
    out.extend_from_slice(&vector[reader.current_position()..]);
    out.extend(items.concat());
    Ok(out)
}

fn stack_global() -> Vec<u8> {
    let mut out = Vec::new();
    GlobalType { val_type: ValType::I32, mutable: true, shared: false }.encode(&mut out);
    ConstExpr::i32_const(0).encode(&mut out);
    out
}

fn export(name: &str, kind: ExportKind, index: u32) -> Vec<u8> {
    let mut out = Vec::new();
    name.encode(&mut out);
    kind.encode(&mut out);
    index.encode(&mut out);
    out
}
