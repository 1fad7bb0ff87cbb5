//! How well the compile estimate tracks time and memory, for ordinary and for hostile modules:
//! `cargo run --release -p lattice-executor --example costs`.

use std::time::Instant;

use bytes::Bytes;
use lattice_executor::{Executor, Limits, admit, toy};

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
        report(executor, name, |copies| rules(&function(n).repeat(copies), ""));
    }
}

/// Shapes that move many values with few instructions.
fn compile_the_widest(executor: &Executor) {
    let (half, all) = ("v128 ".repeat(32), "v128 ".repeat(64));
    let items = format!(
        "(type $p (func (param {half}) (result {half}))) (func $pass (type $p) unreachable)
         (func $give (result {all}) unreachable) (func $take (param {all}))"
    );
    let get = each(32, &|i| format!("local.get {i} "));
    let test = "i32.const 0 i32.load";
    let shapes: [(&str, &dyn Fn(usize) -> String); 6] = [
        ("wide calls", &|n| "call $give call $take ".repeat(n)),
        ("wide indirect calls", &|n| format!("{test} call_indirect (type $p) ").repeat(n)),
        ("wide branches", &|n| format!("{test} br_if 0 ").repeat(n)),
        ("wide ifs", &|n| format!("{test} if (type $p) call $pass end ").repeat(n)),
        ("wide loops", &|n| format!("loop (type $p) call $pass {test} br_if 0 end ").repeat(n)),
        ("wide branch table", &|n| {
            let targets = each(n, &|i| format!("{i} "));
            let (open, close) = ("block (type $p) ".repeat(n), "end ".repeat(n));
            format!("{open} {test} br_table {targets} {close}")
        }),
    ];
    for (name, body) in shapes {
        let function = |n| format!("(func (type $p) {get} {})", body(n));
        let module = |n, copies| rules(&(items.clone() + &function(n).repeat(copies)), "");
        let n = largest(|n| module(n, 1));
        report(executor, name, |copies| module(n, copies));
        report(executor, "the same, short", |copies| module(n / 16 + 1, copies));
    }
}

/// Shapes whose cost is not in their instructions.
fn compile_the_rest(executor: &Executor) {
    let mixed = |i: usize| each(64, &|bit| ["v128 ", "i64 "][i >> (bit % 16) & 1].into());
    let sum = "i32.const 1 i32.add ".repeat(8);
    let shapes: [(&str, &dyn Fn(usize) -> String); 8] = [
        ("unused locals", &|_| format!("(func (local {}))", "i32 ".repeat(49_000))),
        ("signatures", &|i| format!("(type (func (param {})))", mixed(i))),
        ("functions in tables", &|i| {
            let four = each(4, &|j| format!("(func $f{i}_{j} (param {}))", mixed(0)));
            format!("{four} (elem func {})", each(4, &|j| format!("$f{i}_{j} ")))
        }),
        ("results in tables", &|i| {
            let one = |j| format!("(func $f{i}_{j} (result {}) unreachable)", mixed(0));
            format!("{} (elem func {})", each(4, &one), each(4, &|j| format!("$f{i}_{j} ")))
        }),
        ("globals", &|_| format!("(global (mut i32) i32.const 0 {sum})")),
        ("data segments", &|_| format!(r#"(data (offset i32.const 0 {sum}) "x")"#)),
        ("element segments", &|_| format!("(elem (offset i32.const 0 {sum}) func 0 1 0 1)")),
        ("all segments", &|_| {
            let elements = format!("(elem (offset i32.const 0 {sum}) func 0 1 0 1)");
            format!(r#"{elements} (data (offset i32.const 0 {sum}) "x")"#)
        }),
    ];
    for (name, item) in shapes {
        report(executor, name, |n| rules(&each(n, item), ""));
    }
}

/// The whole process's highest resident memory. Only Linux has it.
fn peak_mib() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib: u64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kib >> 10)
}

/// Compiles the largest module of one shape that is admitted.
fn report(executor: &Executor, name: &str, module: impl Fn(usize) -> Vec<u8>) {
    let copies = largest(&module);
    let wasm = module(copies);
    let admitting = ms(|| admit(&wasm, LIMITS));
    let mut code_bytes = 0;
    // This resets the process's peak.
    let _ = std::fs::write("/proc/self/clear_refs", "5");
    let compiling = ms(|| code_bytes = executor.compile(&wasm, LIMITS).unwrap().bytes());
    println!(
        "{name:>20}: {copies:5} copies, {:7} bytes: admitted in {admitting:5.1} ms, compiled in \
         {compiling:6.0} ms to {code_bytes:8} bytes, with a peak of {:4} MiB",
        wasm.len(),
        peak_mib().unwrap_or(0)
    );
}

fn main() {
    let executor = Executor::new();
    time_the_toy(&executor);
    compile_the_worst(&executor);
    compile_the_widest(&executor);
    compile_the_rest(&executor);
}
