//! A module is refused with its reason, or else it runs to a verdict.

use lattice_executor::{Limits, Program, Refused, admit, fits, to_binary, toy};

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
        with(r#"(import "env" "sha256" (func (param i32 i32 i32)))"#),
        with(r#"(import "lattice" "sha256" (func (param i32 i32 i64)))"#),
        with(r#"(import "lattice" "sha256" (global i32))"#),
        with(r#"(func (export "lattice:start"))"#),
        judge(&["(memory 1)", ALLOC, VALIDATE]),
        judge(&[MEMORY, VALIDATE]),
        judge(&[MEMORY, ALLOC]),
        judge(&[MEMORY, &ALLOC.replace("param i32", "param i64"), VALIDATE]),
    ] {
        assert!(matches!(refused, Err(Refused::Interface(_))), "{refused:?}");
    }
}

/// `with_so_many` is admitted with `limit` of something, and refused by name with one more.
fn cap(what: &'static str, limit: usize, with_so_many: impl Fn(usize) -> String) {
    assert_eq!(with(&with_so_many(limit)), Ok(()), "{what}");
    let (found, limit) = (limit as u64 + 1, limit as u64);
    let refused = with(&with_so_many(found as usize)).unwrap_err();
    assert_eq!(refused, Refused::TooLarge { what, found, limit });
    assert!(refused.to_string().ends_with(&format!("{what}: {found}, where the limit is {limit}")));
}

#[test]
fn each_cap_is_exact_and_its_refusal_names_it() {
    let numbers = |count| "i32 ".repeat(count);
    let locals = |count| format!("(func (local {}))", numbers(count));
    cap("bytes in a function", 128 << 10, |n| format!("(func {})", "nop ".repeat(n - 2)));
    cap("functions", 10_000, |n| "(func)".repeat(n - 2));
    cap("locals in a function", 10_000, locals);
    cap("locals in all functions", 200_000, |n| locals(10_000).repeat(19) + &locals(n - 190_004));
    cap("operands on a function's stack", 1_000, |n| {
        format!("(func {} return)", "i32.const 0 ".repeat(n))
    });
    cap("parameters of a function", 64, |n| format!("(func (param {}))", numbers(n)));
    cap("results of a function or a block", 1, |n| {
        format!("(func (result {}) unreachable)", numbers(n))
    });
    for block in ["block", "loop", "if"] {
        cap("parameters of a block", 0, |n| {
            format!("(type (func (param {}))) (func unreachable {block} (type 0) end)", numbers(n))
        });
    }
    cap("tables", 4, |n| "(table 1 funcref)".repeat(n));
    cap("table elements", 4_096, |n| format!("(table {n} funcref)"));
    cap("globals", 1_000, |n| "(global i32 (i32.const 0))".repeat(n));
}

#[test]
fn oversized_modules_are_refused() {
    let data = format!(r#"(data "{}")"#, "x".repeat(lattice_executor::MAX_MODULE_BYTES));
    let long = format!("(func {})", "v128.const i64x2 0 0 drop ".repeat(6_000));
    let global = format!("(global i32 i32.const 0 {})", "i32.const 1 i32.add ".repeat(100_000));
    for (refused, cap) in [
        (with(&data), "bytes"),
        (with(&long.repeat(19)), "bytes of code"),
        (with(&global), "bytes in a constant expression"),
        (judge(&[&MEMORY.replace('1', "17"), ALLOC, VALIDATE]), "bytes of initial memory"),
    ] {
        assert!(matches!(refused, Err(Refused::TooLarge { what, .. }) if what == cap), "{cap}");
    }
}

#[test]
fn an_admitted_module_fits_the_limits_that_would_admit_it() {
    for memory_bytes in [0, 65_535, 65_536] {
        let (toy, limits) = (toy::module(0), Limits { memory_bytes, ..LIMITS });
        assert_eq!(fits(&toy, limits), admit(&toy, limits));
        assert_eq!(fits(&toy, limits).is_ok(), memory_bytes == 65_536);
    }
}

#[test]
fn whatever_is_admitted_runs_to_a_verdict() {
    let text = r#"(module (memory (export "memory") 1) (table 2 funcref) (elem (i32.const 0) $f $g)
        (global $n (mut i32) (i32.const 3)) (data (i32.const 9) "abc") (start $s)
        (func $s (global.set $n (call $g (i32.const 2))))
        (func $f (export "alloc") (param i32) (result i32) (drop (memory.grow (i32.const 1)))
          (call_indirect (param i32) (result i32) (local.get 0) (i32.const 1)))
        (func $g (param i32) (result i32) (i32.mul (local.get 0) (global.get $n)))
        (func (export "validate") (param i32 i32 i32) (result i32) (local i64)
          (memory.copy (local.get 0) (local.get 1) (local.get 2))
          (block (loop (br_table 1 0 (i32.load8_u (local.get 1))))) (call $f (local.get 2))))"#;
    let original = to_binary(text.as_bytes()).unwrap();
    let mut admitted = 0;
    for (at, bit) in (0..original.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
        let mut wasm = original.clone();
        wasm[at] ^= 1 << bit;
        // Flips in the names at the end would all be admitted, and show nothing new.
        if at < original.len() - 40 && admit(&wasm, LIMITS).is_ok() {
            admitted += 1;
            let run = Program::prepare(&wasm, LIMITS).unwrap().run([1; 32], "\0b".into());
            assert!(run.is_ok(), "byte {at}, bit {bit}: {run:?}");
        }
    }
    assert!(admitted > 100, "only {admitted} mutants were admitted");
}
