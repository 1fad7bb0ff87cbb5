//! Whatever a module does, the run ends in the same verdict on every machine (R1).

use lattice_executor::{Invalid, Limits, Outcome, Program, Run, to_binary};

const LIMITS: Limits = Limits { fuel: 20_000_000, memory_bytes: 4 << 16 };

/// Rules whose `validate` runs `body`, and then answers with the first 32 bytes of memory.
fn rules(items: &str, body: &str) -> String {
    format!(
        r#"(module (memory (export "memory") 1) {items}
            (func (export "alloc") (param i32) (result i32) (i32.const 1024))
            (func (export "validate") (param i32) (param $bundle i32) (param i32) (result i32)
              (local $i i32) {body} (i32.const 0)))"#
    )
}

fn prepare(text: &str, limits: Limits) -> Program {
    Program::prepare(&to_binary(text.as_bytes()).unwrap(), limits).unwrap()
}

fn start(program: &Program, number: u32, slice: u64) -> Run {
    program.start_sliced([0; 32], number.to_le_bytes().to_vec().into(), slice)
}

/// Runs in slices of several sizes, which must all agree.
fn run_with(program: &Program, number: u32) -> Outcome {
    let outcomes =
        [u64::MAX, 1_000_003, 997, 1].map(|slice| start(program, number, slice).finish());
    assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]), "{outcomes:?}");
    outcomes[0].clone().unwrap()
}

fn run(items: &str, body: &str) -> Outcome {
    run_with(&prepare(&rules(items, body), LIMITS), 0)
}

fn first_word(outcome: Outcome) -> u32 {
    let Outcome::Head { head, .. } = outcome else { panic!("{outcome:?}") };
    u32::from_le_bytes(head[..4].try_into().unwrap())
}

fn fuel(outcome: Outcome) -> u64 {
    let Outcome::Head { fuel_used, .. } = outcome else { panic!("{outcome:?}") };
    fuel_used
}

fn value(items: &str, expression: &str) -> u32 {
    first_word(run(items, &format!("(i32.store (i32.const 0) {expression})")))
}

#[test]
fn a_trap_is_invalid() {
    for (items, body) in [
        ("", "unreachable"),
        ("", "(drop (i32.div_u (i32.const 1) (local.get $i)))"),
        ("", "(drop (i32.load (i32.const 65533)))"),
        ("", "(memory.fill (i32.const 65000) (i32.const 0) (i32.const 1000))"),
        ("(table 1 funcref)", "(call_indirect (i32.const 0))"),
        ("(func $s unreachable) (start $s)", ""),
        (r#"(data (i32.const 65535) "too far")"#, ""),
        ("(table 1 funcref) (func $f) (elem (i32.const 1) $f)", ""),
    ] {
        let outcome = run(items, body);
        assert!(matches!(outcome, Outcome::Invalid(Invalid::Trap(_))), "{body}: {outcome:?}");
    }
}

#[test]
fn an_endless_loop_runs_out_of_fuel() {
    let fill = "(loop (memory.fill (i32.const 0) (i32.const 1) (i32.const 65536)) (br 0))";
    for (items, body) in [("", "(loop (br 0))"), ("", fill), ("(func (loop (br 0))) (start 0)", "")]
    {
        assert_eq!(run(items, body), Outcome::Invalid(Invalid::OutOfFuel), "{items}{body}");
    }
}

#[test]
fn the_fuel_limit_is_exact() {
    let text = rules(
        "",
        "(loop (br_if 0 (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1)))
                                  (i32.const 1000))))
         (i32.store (i32.const 0) (i32.const 7))",
    );
    let with = |fuel| run_with(&prepare(&text, Limits { fuel, ..LIMITS }), 0);
    let needed = fuel(with(u64::MAX));
    assert_eq!(needed, 8 * 1_000 + 13, "a change to the prices changes verdicts");
    assert_eq!(fuel(with(needed)), needed);
    for short in [needed - 1, needed - 2, 0] {
        assert_eq!(with(short), Outcome::Invalid(Invalid::OutOfFuel));
    }
}

#[test]
fn what_a_branch_skips_is_not_paid_for() {
    let skipping =
        |code: &str| fuel(run("", &format!("(block (br_if 0 (local.get $bundle)) {code})")));
    assert_eq!(skipping(&"(local.set $i (i32.const 1))".repeat(100)), skipping(""));
}

/// No loop checks the fuel here, and without any check it would take hours.
#[test]
fn calls_alone_run_out_of_fuel() {
    let level = |at: usize| format!("(func {})", format!("(call {})", at + 1).repeat(100));
    let items = String::from_iter((0..7).map(level)) + "(func)";
    assert_eq!(run(&items, "(call 0)"), Outcome::Invalid(Invalid::OutOfFuel));
}

#[test]
fn bulk_memory_costs_by_its_length() {
    let copy = "(memory.copy (i32.const 0) (i32.const 9) (i32.load (local.get $bundle)))";
    let program = prepare(&rules("", copy), LIMITS);
    assert_eq!(fuel(run_with(&program, 50_000)) - fuel(run_with(&program, 0)), 50_000 / 8);
}

#[test]
fn endless_recursion_overflows_the_counted_stack() {
    let wide = format!("(func $f (local {}) (call $f))", "v128 ".repeat(5_000));
    let tall = |locals, operands| {
        let (locals, operands) =
            ("i64 ".repeat(locals), "(v128.load (i32.const 0))".repeat(operands));
        format!("(func $f (local {locals}) {operands} (call $f) return)")
    };
    for (items, body) in [
        (&*tall(16, 8), "(call $f)"),
        (&tall(0, 999), "(call $f)"),
        ("(func $f (call $f))", "(call $f)"),
        ("(func $f (call $g)) (func $g (call $f)) (start $f)", ""),
        ("(table funcref (elem $f)) (func $f (call_indirect (i32.const 0)))", "(call $f)"),
        (&wide, "(call $f)"),
    ] {
        assert_eq!(run(items, body), Outcome::Invalid(Invalid::Stack));
    }
}

/// What follows a call is done without a look at the fuel.
#[test]
fn the_stack_holds_only_a_few_long_functions() {
    let down = format!(
        "(func $down (param i32)
           (if (local.get 0) (then (call $down (i32.sub (local.get 0) (i32.const 1)))))
           {})",
        "(drop (i32.const 0))".repeat(40_000)
    );
    let program = prepare(&rules(&down, "(call $down (i32.load (local.get $bundle)))"), LIMITS);
    assert!(matches!(run_with(&program, 130), Outcome::Head { .. }));
    assert_eq!(run_with(&program, 150), Outcome::Invalid(Invalid::Stack));
}

#[test]
fn the_stack_overflows_at_an_exact_depth_and_is_freed_on_return() {
    let down = "(func $down (param i32)
        (if (i32.eqz (local.get 0)) (then (return)))
        (call $down (i32.sub (local.get 0) (i32.const 1))))";
    let twice = "(call $down (i32.load (local.get $bundle)))".repeat(2);
    let program = prepare(&rules(down, &twice), LIMITS);
    // `validate` is one call, and the `down` of zero another.
    let deepest = 16_384 - 2;
    assert!(matches!(run_with(&program, deepest), Outcome::Head { .. }));
    assert_eq!(run_with(&program, deepest + 1), Outcome::Invalid(Invalid::Stack));
}

#[test]
fn memory_and_tables_grow_to_their_limits_and_no_further() {
    assert_eq!(value("", "(memory.grow (i32.const 3))"), 1);
    assert_eq!(value("", "(memory.grow (i32.const 4))"), u32::MAX);
    assert_eq!(value("", "(memory.grow (i32.const 70000))"), u32::MAX);
    let grow = |by| format!("(table.grow (ref.null func) (i32.const {by}))");
    assert_eq!(value("(table 1 funcref)", &grow(4_095)), 1);
    assert_eq!(value("(table 1 funcref)", &grow(4_096)), u32::MAX);
    assert_eq!(value("(table 1 2 funcref)", &grow(2)), u32::MAX);

    // With the smallest slices, these pause for their fuel and then try again.
    let twice = format!("(drop {}) (drop (memory.grow (i32.const 1)))", grow(100)).repeat(2);
    let sizes = format!("{twice} (i32.add (table.size) (memory.size))");
    assert_eq!(value("(table 1 funcref)", &sizes), 201 + 3);

    let insist = "(if (i32.lt_s (memory.grow (i32.const 2)) (i32.const 0)) (then unreachable))";
    assert_eq!(run("", &insist.repeat(2)), Outcome::Invalid(Invalid::Memory));
    let own_maximum = rules("", insist).replace(r#""memory") 1"#, r#""memory") 1 2"#);
    let outcome = run_with(&prepare(&own_maximum, LIMITS), 0);
    assert!(matches!(outcome, Outcome::Invalid(Invalid::Trap(_))), "{outcome:?}");
}

#[test]
fn a_pointer_outside_memory_is_invalid() {
    assert_eq!(first_word(run("", "(return (i32.const 65504))")), 0);
    for at in [65_505, -1] {
        let pointer = format!("(i32.const {at})");
        assert_eq!(run("", &format!("(return {pointer})")), Outcome::Invalid(Invalid::BadPointer));
        let bad_alloc = prepare(&rules("", "").replace("(i32.const 1024)", &pointer), LIMITS);
        assert_eq!(run_with(&bad_alloc, 0), Outcome::Invalid(Invalid::BadPointer));
    }
}

#[test]
fn a_nan_has_the_same_bits_on_every_processor() {
    // Left alone, x86 sets the sign bit here and ARM does not.
    let zero = "(f32.load (i32.const 64))";
    assert_eq!(value("", &format!("(i32.reinterpret_f32 (f32.div {zero} {zero}))")), 0x7fc0_0000);
    let zeros = "(v128.load (i32.const 64))";
    let lane = format!("(i32x4.extract_lane 2 (f32x4.div {zeros} {zeros}))");
    assert_eq!(value("", &lane), 0x7fc0_0000);
}

#[test]
fn every_block_gets_a_fresh_instance_and_its_start_function_runs_once() {
    let items = "(global $n (mut i32) (i32.const 40)) (start $count)
        (func $count (global.set $n (i32.add (global.get $n) (i32.const 1))))";
    assert_eq!(value(items, "(i32.add (global.get $n) (i32.load (i32.const 0)))"), 41);
}

#[test]
fn a_run_moves_between_threads_and_can_be_dropped_half_way() {
    let program = prepare(&rules("", &format!("(loop {} (br 0))", "nop ".repeat(100))), LIMITS);
    let mut abandoned = start(&program, 0, 1_000);
    assert_eq!(abandoned.step(), None);
    drop(abandoned);

    let (mut run, mut steps) = (start(&program, 0, LIMITS.fuel * 2 / 19), 0);
    let ending = loop {
        steps += 1;
        if let Some(ending) = std::thread::scope(|s| s.spawn(|| run.step()).join().unwrap()) {
            break ending;
        }
    };
    assert_eq!((steps, &ending), (10, &Ok(Outcome::Invalid(Invalid::OutOfFuel))));
    assert_eq!(run.step(), Some(ending));
}
