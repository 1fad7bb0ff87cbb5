//! A module is refused with its reason, or else it compiles and runs to a verdict.

use lattice_executor::{Executor, Limits, Refused, admit, to_binary, toy};

const LIMITS: Limits = Limits { fuel: 100_000, memory_bytes: 1 << 20 };
const MEMORY: &str = r#"(memory (export "memory") 1)"#;
const ALLOC: &str = r#"(func (export "alloc") (param i32) (result i32) (i32.const 0))"#;
const VALIDATE: &str = r#"(func (export "validate") (param i32 i32 i32) (result i32) i32.const 0)"#;

fn judge(items: &[&str]) -> Result<(), Refused> {
    admit(&to_binary(format!("(module {})", items.concat()).as_bytes())?, LIMITS)
}

fn with(items: &str) -> Result<(), Refused> {
    judge(&[items, MEMORY, ALLOC, VALIDATE])
}

#[test]
fn malformed_modules_and_forbidden_features_are_refused() {
    let toy = toy::module(0);
    for bytes in [&b""[..], b"\0asm", b"\0asm\x0d\0\x01\0", &toy[..toy.len() / 2]] {
        assert!(matches!(admit(bytes, LIMITS), Err(Refused::Malformed(_))));
    }
    for items in [
        "(func",
        "(func (result i32))",
        "(func (drop (global.get 0)))",
        "(func (local.set 0 (i32.const 0)) (call 0))",
        "(func (drop (i32.atomic.load (i32.const 0))))",
        "(func (param v128) (drop (i32x4.relaxed_trunc_f32x4_s (local.get 0))))",
        "(func (return_call 0))",
        "(func (param externref))",
        "(type (struct))",
        "(memory 1)",
    ] {
        assert!(matches!(with(items), Err(Refused::Malformed(_))), "{items}");
    }
}

#[test]
fn the_interface_is_checked() {
    assert_eq!(with(""), Ok(()));
    for refused in [
        with(r#"(import "env" "now" (func))"#),
        with(r#"(func (export "lattice:start"))"#),
        judge(&["(memory 1)", ALLOC, VALIDATE]),
        judge(&[MEMORY, VALIDATE]),
        judge(&[MEMORY, ALLOC]),
        judge(&[MEMORY, &ALLOC.replace("param i32", "param i64"), VALIDATE]),
    ] {
        assert!(matches!(refused, Err(Refused::Interface(_))), "{refused:?}");
    }
}

#[test]
fn oversized_modules_are_refused() {
    for refused in [
        with(&format!(r#"(data "{}")"#, "x".repeat(lattice_executor::MAX_MODULE_BYTES))),
        with("(table 4097 funcref)"),
        with(&"(global i32 (i32.const 0))".repeat(1_001)),
        with(&format!("(func (param {}))", "i32 ".repeat(65))),
        judge(&[&MEMORY.replace('1', "17"), ALLOC, VALIDATE]),
    ] {
        assert!(matches!(refused, Err(Refused::TooLarge { .. })), "{refused:?}");
    }
}

#[test]
fn small_modules_that_are_costly_to_compile_are_refused() {
    let (locals, loops) = ("i64 ".repeat(5_000), "(loop)".repeat(1_000));
    for items in [
        format!("(func (local {locals}) {loops})"),
        format!("(func {})", "(loop)".repeat(50_000)),
        format!("(func {}{})", "loop ".repeat(1_000), "end ".repeat(1_000)),
        format!("(func (br_table {} (i32.const 0)))", "0 ".repeat(70_000)),
        "(func)".repeat(100_000),
    ] {
        let refused = with(&items).unwrap_err();
        assert!(refused.to_string().contains("too costly to compile"), "{refused}");
    }
}

#[test]
fn whatever_is_admitted_compiles_and_runs_to_a_verdict() {
    let text = r#"(module (memory (export "memory") 1) (table 2 funcref) (elem (i32.const 0) $f $g)
        (global $n (mut i32) (i32.const 3)) (data (i32.const 9) "abc") (start $s)
        (func $s (global.set $n (call $g (i32.const 2))))
        (func $f (export "alloc") (param i32) (result i32) (drop (memory.grow (i32.const 1)))
          (call_indirect (param i32) (result i32) (local.get 0) (i32.const 1)))
        (func $g (param i32) (result i32) (i32.mul (local.get 0) (global.get $n)))
        (func (export "validate") (param i32 i32 i32) (result i32) (local i64)
          (memory.copy (local.get 0) (local.get 1) (local.get 2))
          (block (loop (br_table 1 0 (i32.load8_u (local.get 1))))) (call $f (local.get 2))))"#;
    let (original, executor) = (to_binary(text.as_bytes()).unwrap(), Executor::new());
    let mut admitted = 0;
    for (at, bit) in (0..original.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
        let mut wasm = original.clone();
        wasm[at] ^= 1 << bit;
        // Flips in the names at the end would all be admitted, and show nothing new.
        if at < original.len() - 40 && admit(&wasm, LIMITS).is_ok() {
            admitted += 1;
            let run = executor.compile(&wasm, LIMITS).and_then(|p| p.run([1; 32], "\0b".into()));
            assert!(run.is_ok(), "byte {at}, bit {bit}: {run:?}");
        }
    }
    assert!(admitted > 100, "only {admitted} mutants were admitted");
}

/// Each of these took many seconds to compile when a call or a branch had one price.
#[test]
fn values_that_calls_and_branches_carry_count_as_work_for_the_compiler() {
    let all = "v128 ".repeat(64);
    let ends = format!("(func $give (result {all}) unreachable) (func $take (param {all}))");
    let calls = format!("(func {})", "call $give call $take ".repeat(60));
    let branches = "i32.const 0 i32.load br_if 0 ".repeat(1_000);
    let branches = format!("(func (result {all}) call $give {branches})");
    for functions in [calls.repeat(770), branches.repeat(50)] {
        let refused = with(&format!("{ends} {functions}")).unwrap_err().to_string();
        assert!(refused.contains("too costly to compile") && refused.contains("the limit is"));
    }
}

#[test]
fn long_constant_expressions_are_refused() {
    let global = format!("(global i32 i32.const 0 {})", "i32.const 1 i32.add ".repeat(100_000));
    assert!(matches!(with(&global), Err(Refused::TooLarge { .. })));
}

/// Every validator admits a module on the relay chain's path, so the work must stop at the limit.
/// Had it gone on, it would have found the `i32.add` without operands.
#[test]
fn admission_stops_reading_a_function_that_is_too_costly_already() {
    let refused = with(&format!("(func {} i32.add)", "nop ".repeat(1_000_000)));
    assert!(matches!(refused, Err(Refused::TooCostly { .. })), "{refused:?}");
}
