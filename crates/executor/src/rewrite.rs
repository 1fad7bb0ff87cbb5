//! The module that every engine gets: its functions are [metered](crate::meter), and it exports
//! their two counters. Its start function becomes an export too, to be called once there is fuel.

use wasm_encoder::{
    CodeSection, ConstExpr, Encode, ExportKind, GlobalType, Module, RawSection, SectionId, ValType,
};
use wasmparser::{BinaryReader, Parser, Payload};

use crate::engine::{FUEL, STACK, START};
use crate::meter::{Counters, EMPTY_STACK, metered};
use crate::{Refused, admit};

/// Checks a binary module against the caps, and rewrites it for an engine.
///
/// # Errors
/// Gives the reason why the module cannot be a chain's rules.
pub fn rewrite(wasm: &[u8]) -> Result<Vec<u8>, Refused> {
    let survey = admit::survey(wasm)?;
    let counters = Counters { fuel: survey.globals, stack: survey.globals + 1 };
    let chased = survey.flows.chased_loads();
    let payloads = || Parser::new(0).parse_all(wasm);
    let mut exports = vec![
        (FUEL, ExportKind::Global, counters.fuel),
        (STACK, ExportKind::Global, counters.stack),
    ];
    let (mut globals, mut code) = (&[0][..], CodeSection::new());
    for payload in payloads() {
        match payload? {
            Payload::GlobalSection(section) => globals = &wasm[section.range()],
            Payload::StartSection { func, .. } => exports.push((START, ExportKind::Func, func)),
            Payload::CodeSectionEntry(body) => {
                let before = |offset| chased.partition_point(|&load| load < offset);
                let chased = &chased[before(body.range().start)..before(body.range().end)];
                code.raw(&metered(&body, &survey.frames[code.len() as usize], chased, counters)?);
            }
            _ => {}
        }
    }
    let mut module = Module::new();
    for payload in payloads() {
        let payload = payload?;
        let Some((id, range)) = payload.as_section() else { continue };
        match payload {
            Payload::StartSection { .. }
            | Payload::CustomSection(_)
            | Payload::GlobalSection(_) => {}
            Payload::CodeSectionStart { .. } => _ = module.section(&code),
            // Rules may lack globals, but not exports, which come right after those.
            Payload::ExportSection(_) => {
                let (globals, exports) =
                    (with_counters(globals)?, with_exports(&wasm[range], &exports)?);
                module.section(&RawSection { id: SectionId::Global.into(), data: &globals });
                module.section(&RawSection { id, data: &exports });
            }
            _ => _ = module.section(&RawSection { id, data: &wasm[range] }),
        }
    }
    Ok(module.finish())
}

fn with_counters(globals: &[u8]) -> wasmparser::Result<Vec<u8>> {
    let mut more = Vec::new();
    for value in [0, EMPTY_STACK] {
        GlobalType { val_type: ValType::I64, mutable: true, shared: false }.encode(&mut more);
        ConstExpr::i64_const(value).encode(&mut more);
    }
    appended(globals, 2, &more)
}

fn with_exports(exports: &[u8], new: &[(&str, ExportKind, u32)]) -> wasmparser::Result<Vec<u8>> {
    let mut more = Vec::new();
    for (name, kind, index) in new {
        name.encode(&mut more);
        kind.encode(&mut more);
        index.encode(&mut more);
    }
    appended(exports, new.len() as u32, &more)
}

/// An encoded vector with so many more encoded items at its end.
pub(crate) fn appended(vector: &[u8], more: u32, items: &[u8]) -> wasmparser::Result<Vec<u8>> {
    let (mut reader, mut count) = (BinaryReader::new(vector, 0), Vec::new());
    (reader.read_var_u32()? + more).encode(&mut count);
    Ok([&count, &vector[reader.current_position()..], items].concat())
}
