//! How well fuel and the compile estimate track time, for ordinary and for hostile modules:
//! `cargo run --release -p lattice-executor --example costs`.

use std::time::Instant;

use bytes::Bytes;
use lattice_executor::{Executor, Invalid, Limits, Outcome, admit, toy};

const LIMITS: Limits = Limits { fuel: 200_000_000, memory_bytes: 64 << 20 };

fn ms<T>(work: impl FnOnce() -> T) -> f64 {
    let start = Instant::now();
    std::hint::black_box(work());
    start.elapsed().as_secs_f64() * 1e3
}

fn rules(items: &str, body: &str) -> Vec<u8> {
    let text = format!(
        r#"(module (memory (export "memory") 1024) (table 64 funcref) {items}
            (func (export "alloc") (param i32) (result i32) (i32.const 0))
            (func (export "validate") (param i32 i32 i32) (result i32) {body} (i32.const 0)))"#
    );
    wat::parse_str(text).unwrap()
}

fn time_the_toy(executor: &Executor) {
    let wasm = toy::module(0);
    println!("toy: compiles in {:.2} ms", ms(|| executor.compile(&wasm, LIMITS)));
    println!("toy: {} rounds a ms", toy::rounds_per_ms(executor));
    let program = executor.compile(&wasm, LIMITS).unwrap();
    for len in [4, 100_000, 1_000_000, 5 << 20] {
        let mut bundle = vec![1; len];
        toy::set_cost(&mut bundle, 0);
        let bundle = Bytes::from(bundle);
        let mut times = [(); 41].map(|()| ms(|| program.run([0; 32], bundle.clone())));
        times.sort_by(f64::total_cmp);
        println!("toy: {len} bytes in {:.3} ms", times[20]);
    }
}

fn burn_fuel(executor: &Executor) {
    let scatter = "(local.set 0 (i32.const 0)) (loop
        (i32.store (local.get 0) (i32.and (i32.const 0x3ffffc0)
          (i32.add (i32.mul (local.get 0) (i32.const 1664525)) (i32.const 0x1234540))))
        (br_if 0 (i32.lt_u (local.tee 0 (i32.add (local.get 0) (i32.const 64)))
                           (i32.const 0x4000000))))
        (local.set 0 (i32.const 0))";
    let chase = format!("local.get 0 {} local.set 0", "i32.load ".repeat(16));
    let mix = "(local.set 0 (i32.xor (i32.mul (local.get 0) (i32.const 77)) (local.get 2)))";
    let copy = "(memory.copy (i32.const 0) (i32.const 0x2000000) (i32.const 0x2000000))";
    for (name, first, repeated) in [
        ("arithmetic", "", mix),
        ("division", "", "(local.set 0 (i32.div_u (local.get 0) (local.get 2)))"),
        ("calls", "", "(call $f)"),
        ("short memory.fill", "", "(memory.fill (i32.const 0) (local.get 0) (local.get 2))"),
        ("long memory.copy", "", copy),
        ("memory.grow", "", "(drop (memory.grow (i32.const 0)))"),
        ("pointer chase", scatter, &chase),
    ] {
        let wasm = rules("(func $f)", &format!("{first} (loop {repeated} (br 0))"));
        let program = executor.compile(&wasm, LIMITS).unwrap();
        let out_of_fuel = Ok(Outcome::Invalid(Invalid::OutOfFuel));
        let time = ms(|| assert_eq!(program.run([0; 32], "x".into()), out_of_fuel));
        println!("{name:>20}: {:6.2} million fuel a ms", LIMITS.fuel as f64 / time / 1e6);
    }
}

/// The largest `n` that is admitted, to within a few percent.
fn largest(module: impl Fn(usize) -> Vec<u8>) -> usize {
    let mut n = 1;
    for divisor in [1, 8, 64] {
        while admit(&module(n + 1 + n / divisor), LIMITS).is_ok() {
            n += 1 + n / divisor;
        }
    }
    n
}

fn each(n: usize, item: &dyn Fn(usize) -> String) -> String {
    (0..n).map(item).collect()
}

fn bump(local: usize) -> String {
    format!("(local.set {local} (i32.load (local.get {local})))")
}

/// Keeps `n` locals alive across `body`.
fn many(n: usize, body: &str) -> String {
    format!("(local {}) {} {body} {}", "i32 ".repeat(n), each(n, &bump), each(n, &bump))
}

fn compile_the_worst(executor: &Executor) {
    let shapes: [(&str, &dyn Fn(usize) -> String); 19] = [
        ("small functions", &|_| String::new()),
        ("arithmetic", &|n| "(local.set 0 (i32.mul (local.get 0) (local.get 0)))".repeat(n)),
        ("loads", &|n| format!("local.get 0 {} drop", "i32.load ".repeat(n))),
        ("floats", &|n| {
            let roots = "f32.sqrt ".repeat(n);
            format!("local.get 0 local.get 0 f32.load {roots} f32.store")
        }),
        ("calls", &|n| "(call 0 (local.get 0))".repeat(n)),
        ("indirect calls", &|n| "(call_indirect (local.get 0))".repeat(n)),
        ("copies", &|n| "(memory.copy (local.get 0) (local.get 0) (local.get 0))".repeat(n)),
        ("table copies", &|n| "(table.copy (local.get 0) (local.get 0) (local.get 0))".repeat(n)),
        ("ifs", &|n| format!("(if (local.get 0) (then {}))", bump(0)).repeat(n)),
        ("nested loops", &|n| "loop ".repeat(n) + &"(br_if 0 (local.get 0)) end ".repeat(n)),
        ("nested blocks", &|n| "block ".repeat(n) + &"(br_if 0 (local.get 0)) end ".repeat(n)),
        ("nested ifs", &|n| "local.get 0 if ".repeat(n) + &format!("{} end ", bump(0)).repeat(n)),
        ("deep loop's body", &|n| {
            "loop ".repeat(8) + &bump(0).repeat(n) + &"(br_if 0 (local.get 0)) end ".repeat(8)
        }),
        ("branch table", &|n| {
            format!("(loop (block (br_table {} (local.get 0))) {})", "0 1 ".repeat(n), bump(0))
        }),
        ("rewrites", &|n| {
            let step =
                |i| format!("i32.const {i} i32.add local.get 0 i32.xor i32.const 3 i32.shl ");
            format!("local.get 0 {} i32.load drop", each(n, &step))
        }),
        ("conversions", &|n| {
            format!("local.get 0 {} i32.load drop", "f32.convert_i32_u i32.trunc_f32_u ".repeat(n))
        }),
        ("locals over ifs", &|n| {
            many(n, &each(n, &|i| format!("(if (local.get 0) (then {}))", bump(i))))
        }),
        ("locals over loops", &|n| many(n, &"(loop (br_if 0 (local.get 0)))".repeat(n))),
        ("locals over calls", &|n| many(n, &"(call 0 (local.get 0))".repeat(n))),
    ];
    for (name, body) in shapes {
        let function = |n| format!("(func (param i32) {})", body(n));
        let small = name == "small functions";
        let n = if small { 1 } else { largest(|n| rules(&function(n), "")) };
        let module = |copies| rules(&function(n).repeat(copies), "");
        let copies = largest(module);
        let wasm = module(copies);
        let admitting = ms(|| admit(&wasm, LIMITS));
        let compiling = ms(|| executor.compile(&wasm, LIMITS).unwrap());
        println!(
            "{name:>20}: {copies:5} functions of {n:6}, {:7} bytes: admitted in {admitting:5.1} \
             ms, compiled in {compiling:6.0} ms",
            wasm.len()
        );
    }
}

fn main() {
    let executor = Executor::new();
    time_the_toy(&executor);
    burn_fuel(&executor);
    compile_the_worst(&executor);
}
