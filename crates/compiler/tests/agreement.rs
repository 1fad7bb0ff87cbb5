//! Compiled rules give the interpreter's verdict, with the same head, fuel and reason (R1).

#[path = "../../executor/tests/generated/modules.rs"]
mod modules;

#[path = "agreement/mail.rs"]
mod mail;

use lattice_compiler::CRANELIFT;
use lattice_executor::{
    Fault, Invalid, Limits, Outcome, Part, Parts, Program, Slices,
    engine::{Block, Compiler},
};
use std::{ops::Range, thread};

const LIMITS: Limits = Limits { fuel: 1_000_000, memory_bytes: 1 << 18 };

/// `None` if the module is not admitted.
fn agreed(wasm: &[u8], name: &str) -> Option<Outcome> {
    agreed_in_parts(wasm, name, 1)
}

fn agreed_in_parts(wasm: &[u8], name: &str, parts: u8) -> Option<Outcome> {
    let program = Program::prepare(wasm, LIMITS).ok()?;
    let interpreted = program.start_parts([1; 32], &"bundle".into(), parts).finish(1);
    let compiled = Parts::new(parts, |part| Compiled(wasm, part, None)).finish(parts.into());
    assert_eq!(compiled, interpreted, "{name}");
    Some(compiled.expect(name))
}

struct Compiled<'a>(&'a [u8], Part, Option<&'a lattice_executor::Mail>);

impl Slices for Compiled<'_> {
    #[allow(unsafe_code)]
    fn step(&mut self) -> Option<Result<Outcome, Fault>> {
        let Self(wasm, part, mail) = *self;
        let run = || {
            // SAFETY: the code comes straight from the compiler.
            let program = unsafe { (CRANELIFT.load)(&(CRANELIFT.compile)(wasm)?, LIMITS) }?;
            program(Block {
                parent_head: [1; 32],
                bundle: &mut &b"bundle"[..],
                bundle_bytes: 6,
                part,
                mail: mail.cloned(),
            })
        };
        let thread = thread::Builder::new().stack_size(Compiler::STACK_BYTES);
        thread::scope(|scope| Some(thread.spawn_scoped(scope, run).unwrap().join().unwrap()))
    }
}

fn run(items: &str, body: &str) -> Outcome {
    let text = format!(
        r#"(module (import "lattice" "reject" (func $reject (param i32 i32)))
            (import "lattice" "blake3" (func $blake3 (param i32 i32 i32)))
            (memory (export "memory") 1) {items}
            (func (export "alloc") (param i32) (result i32) (i32.const 60000))
            (func (export "validate") (param i32 i32 i32) (result i32) {body} (i32.const 0)))"#
    );
    agreed(&wat::parse_str(text).unwrap(), &format!("{body:.200}")).unwrap()
}

fn compare_generated(seeds: Range<u64>) {
    let outcome = |seed| agreed(&modules::generate(seed)?, &format!("seed {seed}"));
    let heads = seeds.clone().filter(|&seed| matches!(outcome(seed), Some(Outcome::Head { .. })));
    assert!(heads.count() > seeds.count() / 25, "too few modules run to their end");
}

#[test]
fn on_generated_modules() {
    compare_generated(0..600);
}

#[test]
#[ignore = "long"]
fn on_many_more_generated_modules() {
    thread::scope(|scope| {
        for part in 1..=8 {
            scope.spawn(move || compare_generated(part * 10_000..(part + 1) * 10_000));
        }
    });
}

#[test]
fn at_every_limit() {
    let down = "(func $down (param i32)
        (if (local.get 0) (then (call $down (i32.sub (local.get 0) (i32.const 1))))))";
    let wide = format!("(func $f (local {}) (call $f))", "v128 ".repeat(5_000));
    let grow = |pages| format!("(drop (memory.grow (i32.const {pages}))) unreachable");
    for (items, body, why) in [
        (down, "(call $down (i32.const 16383))", Invalid::Stack),
        (&wide, "(call $f)", Invalid::Stack),
        ("(func $s (loop (br 0))) (start $s)", "", Invalid::OutOfFuel),
        ("", "(call $blake3 (i32.const 0) (i32.const 2000000) (i32.const 0))", Invalid::OutOfFuel),
        ("", &grow(4), Invalid::Memory),
        ("", &grow(70_000), Invalid::Trap(lattice_executor::Trap::Unreachable)),
        ("", "(call $reject (local.get 1) (local.get 2))", Invalid::Rejected("bundle".into())),
    ] {
        assert_eq!(run(items, body), Outcome::Invalid(why), "{body}");
    }
    assert!(matches!(run(down, "(call $down (i32.const 16382))"), Outcome::Head { .. }));
}

#[test]
fn on_blocks_in_parts() {
    let run = |pages: u8, export: &str, body: &str, parts| {
        let text = format!(
            r#"(module (memory (export "memory") {pages})
                (func (export "alloc") (param i32) (result i32) (i32.const 60000))
                (func (export "validate") (param i32 i32 i32) (result i32) (i32.const 0))
                (func (export "{export}") (param i32 i32 i32 i32 i32) (result i32) {body} (i32.const 0))
                {})"#,
            if export == "mistyped" { r#"(func (export "validate_part"))"# } else { "" }
        );
        agreed_in_parts(&wat::parse_str(text).unwrap(), body, parts).unwrap()
    };
    let part = |body: &str, parts| run(1, "validate_part", body, parts);
    let invalid = Outcome::Invalid;
    let place = "(i32.store8 (i32.const 0) (local.get 3)) (i32.store8 (i32.const 1) (local.get 4))";
    assert!(matches!(part(place, 4), Outcome::Head { head: [3, 4, ..], .. }));
    assert!(matches!(part("unreachable", 1), Outcome::Head { .. }));
    for index in 0..4 {
        let trap = format!("(if (i32.eq (local.get 3) (i32.const {index})) (then unreachable))");
        assert_eq!(part(&trap, 4), invalid(Invalid::Trap(lattice_executor::Trap::Unreachable)));
    }
    assert_eq!(run(1, "other", "", 2), invalid(Invalid::NoParts));
    assert_eq!(run(1, "mistyped", "", 2), invalid(Invalid::NoParts));

    // The block has four pages, and each part its share of them.
    let grow = "(i32.store (i32.mul (memory.grow (i32.const 1)) (i32.const 65536)) (i32.const 0))";
    assert!(matches!(part(grow, 2), Outcome::Head { .. }));
    assert_eq!(part(grow, 3), invalid(Invalid::Memory));
    assert!(matches!(run(2, "validate_part", "", 2), Outcome::Head { .. }));
    assert_eq!(run(2, "validate_part", "", 3), invalid(Invalid::Memory));

    // So with fuel, although only the first part needs any.
    let spin = |rounds: u64| {
        format!(
            "(if (i32.eqz (local.get 3)) (then (loop (br_if 0 (i32.lt_u
            (local.tee 3 (i32.add (local.get 3) (i32.const 1))) (i32.const {rounds}))))))"
        )
    };
    let Outcome::Head { fuel_used, .. } = part(&spin(1000), 2) else { panic!() };
    let most_of_a_half = spin(900 * LIMITS.fuel / fuel_used);
    assert!(matches!(part(&most_of_a_half, 2), Outcome::Head { .. }));
    assert_eq!(part(&most_of_a_half, 3), invalid(Invalid::OutOfFuel));
}

/// Random modules seldom let a NaN's bits reach their head, and those are what processors differ on.
#[test]
fn on_every_operation_that_can_give_a_nan() {
    let values =
        ["nan:0x1", "-nan", "-nan:0x7fffff", "inf", "-inf", "0", "-0", "-1.5", "1", "0x1p-140"];
    let unary = ["sqrt", "ceil", "floor", "trunc", "nearest", "abs", "neg"];
    let binary = ["add", "sub", "mul", "div", "min", "max"];
    let mut operations = vec![
        ("f32", "demote_f64", "f64", 1),
        ("f64", "promote_f32", "f32", 1),
        ("f32x4", "demote_f64x2_zero", "f64x2", 1),
        ("f64x2", "promote_low_f32x4", "f32x4", 1),
    ];
    for kind in ["f32", "f64", "f32x4", "f64x2"] {
        let own: &[&str] = if kind.contains('x') { &["pmin", "pmax"] } else { &["copysign"] };
        operations.extend(unary.map(|name| (kind, name, kind, 1)));
        operations.extend(binary.iter().chain(own).map(|&name| (kind, name, kind, 2)));
    }
    let stored = |kind: &'static str| if kind.contains('x') { "v128" } else { kind };
    for (kind, name, from, arity) in operations {
        let constant = |value: &str| match from.split_once('x') {
            Some((_, lanes)) => format!(
                "(v128.const {from} {})",
                format!("{value} ").repeat(lanes.parse().unwrap())
            ),
            None => format!("({from}.const {value})"),
        };
        // Engines fold constants by other code than they run, so each value also goes through a call.
        let operands = values.map(constant).map(|it| [format!("(call $same {it})"), it]).concat();
        let seconds = if arity == 2 { operands.clone() } else { vec![String::new()] };
        let pairs = operands.iter().flat_map(|a| seconds.iter().map(move |b| format!("{a} {b}")));
        let store = |(at, pair)| {
            format!("({}.store (i32.const {}) ({kind}.{name} {pair}))", stored(kind), at * 16)
        };
        let body = String::from_iter(pairs.enumerate().map(store))
            + "(call $blake3 (i32.const 0) (i32.const 8000) (i32.const 0))";
        let same = format!("(func $same (param {0}) (result {0}) (local.get 0))", stored(from));
        assert!(matches!(run(&same, &body), Outcome::Head { .. }));
    }
}
