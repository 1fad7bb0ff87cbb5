//! Slow instructions cost more fuel, and ordinary work still fits the default limits.

use lattice_executor::{Limits, Outcome, Program, to_binary};

const DEFAULTS: Limits = Limits { fuel: 1_000_000_000, memory_bytes: 64 << 20 };
/// What a load that can hold up another costs beyond an ordinary one.
const CHASED: u64 = 44;

fn fuel_of(text: &str, bundle: Vec<u8>) -> u64 {
    let program = Program::prepare(&to_binary(text.as_bytes()).unwrap(), DEFAULTS).unwrap();
    match program.run([0; 32], bundle.into()).unwrap() {
        Outcome::Head { fuel_used, .. } => fuel_used,
        invalid => panic!("{invalid:?}"),
    }
}

fn fuel(items: &str, body: &str) -> u64 {
    let text = format!(
        r#"(module (memory (export "memory") 1) {items} (global $g (mut i32) (i32.const 0))
            (func (export "alloc") (param i32) (result i32) (i32.const 1024))
            (func (export "validate") (param i32 i32 i32) (result i32) (local $p i32)
              {body} (i32.const 0)))"#
    );
    fuel_of(&text, vec![0])
}

/// What the first load, `LOAD`, costs beyond a constant in its place and an ordinary load's price.
fn surcharge(items: &str, body: &str) -> u64 {
    let with = |value| fuel(&items.replace("LOAD", value), &body.replace("LOAD", value));
    with("(i32.load (i32.const 0))") - with("(i32.const 0)") - 4
}

#[test]
fn a_load_that_steers_another_pays_for_a_cache_miss_by_whatever_road() {
    let pass = "(func $f (param i32) (result i32) (local.get 0))";
    let table = format!("{pass} (table funcref (elem $f))");
    for (items, body) in [
        ("", "(drop (i32.load LOAD))"),
        ("", "(drop (v128.load (i32.xor LOAD (i32.const 8))))"),
        ("", "(loop (drop (i32.load (local.get $p))) (local.set $p LOAD))"),
        ("", "(drop (i32.load (local.tee $p LOAD)))"),
        ("", "(global.set $g LOAD) (drop (i32.load (global.get $g)))"),
        ("", "(drop (i32.load (block (result i32) LOAD)))"),
        ("", "(drop (i32.load (select (i32.const 0) (i32.const 8) LOAD)))"),
        ("", "(block (br_table 0 0 LOAD))"),
        ("", "(memory.copy (i32.const 0) LOAD (i32.const 4))"),
        (pass, "(drop (i32.load (call $f LOAD)))"),
        ("(func $f (result i32) LOAD)", "(drop (i32.load (call $f)))"),
        ("(func $f (result i32) (br 0 LOAD))", "(drop (i32.load (call $f)))"),
        (&table, "(drop (call_indirect (param i32) (result i32) (i32.const 0) LOAD))"),
    ] {
        assert_eq!(surcharge(items, body), CHASED, "{items} {body}");
    }
}

#[test]
fn a_load_of_mere_data_does_not() {
    let pass = "(func $f (param i32) (result i32) (local.get 0))";
    for (items, body) in [
        ("", "(i32.store (local.get $p) (i32.mul LOAD (i32.const 77)))"),
        ("", "(if LOAD (then)) (drop (i32.load (local.get $p)))"),
        (pass, "(i32.store (i32.const 0) (call $f LOAD))"),
    ] {
        assert_eq!(surcharge(items, body), 0, "{items} {body}");
    }
}

#[test]
fn a_call_pays_for_the_values_that_it_moves() {
    let call = |values: usize| {
        let arguments = "(i32.const 0)".repeat(values);
        fuel(
            &format!("(func $f (param {}))", "i32 ".repeat(values)),
            &format!("(call $f {arguments})"),
        )
    };
    assert_eq!(call(64) - call(0), 64);
}

#[test]
fn products_of_floats_are_priced_for_subnormal_numbers() {
    let with = |operator| fuel("", &format!("(drop ({operator} (f64.const 1) (f64.const 1)))"));
    assert_eq!(with("f64.mul") - with("f64.copysign"), 31);
}

#[test]
fn a_checksum_of_the_largest_bundle_byte_by_byte_takes_a_fifth_of_the_default_fuel_at_most() {
    let used = fuel_of(include_str!("../../../examples/checksum.wat"), vec![1; 5 << 20]);
    assert!(used < DEFAULTS.fuel / 5, "{used}");
}
