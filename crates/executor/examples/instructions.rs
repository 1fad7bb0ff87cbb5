//! How well fuel tracks time in a loop of each numeric instruction, with the slowest first:
//! `cargo run --release -p lattice-executor --example instructions`.

use lattice_executor::{Invalid, Limits, Outcome, Program, toy::thread_cpu_time};

/// Every instruction, by the name that the parser gives it.
macro_rules! names {
    ($(@$proposal:ident $op:ident $({ $($arg:ident: $ty:ty),* })? => $visit:ident $arity:tt)*) => {
        [$(stringify!($visit)),*]
    };
}

const FUEL: u64 = 5_000_000;
const REPEATS: usize = 100;
/// Locals 3 to 7 have these types.
const TYPES: [&str; 5] = ["i32", "i64", "f32", "f64", "v128"];

/// Runs `step` for ever, on locals that are filled with the bits of `operand`.
fn rules(step: &str, operand: u64, repeats: usize) -> Option<Vec<u8>> {
    let fill = |(at, kind)| format!("(local.set {} ({kind}.load (i32.const 64)))", at + 3);
    let (fills, types): (String, _) =
        (TYPES.into_iter().enumerate().map(fill).collect(), TYPES.join(" "));
    let text = format!(
        r#"(module (memory (export "memory") 1)
            (func (export "alloc") (param i32) (result i32) (i32.const 0))
            (func (export "validate") (param i32 i32 i32) (result i32) (local {types})
              (v128.store (i32.const 64) (v128.const i64x2 {operand} {operand})) {fills}
              (loop {} (br 0)) (i32.const 0)))"#,
        step.repeat(repeats)
    );
    wat::parse_str(text).ok()
}

/// Nanoseconds for each unit of fuel. `None` if it traps.
fn slowness(step: &str, operand: u64) -> Option<f64> {
    let limits = Limits { fuel: FUEL, memory_bytes: 1 << 16 };
    let program = Program::prepare(&rules(step, operand, REPEATS)?, limits).ok()?;
    let began = thread_cpu_time();
    let outcome = program.run([0; 32], "".into());
    let ns = (thread_cpu_time() - began).as_nanos() as f64;
    (outcome == Ok(Outcome::Invalid(Invalid::OutOfFuel))).then_some(ns / FUEL as f64)
}

fn main() {
    let mut times = Vec::new();
    for name in wasmparser::for_each_operator!(names) {
        let name = name.trim_start_matches("visit_").replacen('_', ".", 1);
        let lanes = match name.as_str() {
            "i8x16.shuffle" => "9 30 2 17 5 5 28 1 0 22 13 31 8 19 4 26",
            _ if name.ends_with("lane") || name.contains("lane_") => "1",
            _ => "",
        };
        let mut worst = None::<f64>;
        for (first, second) in (3..8).flat_map(|first| (3..8).map(move |second| (first, second))) {
            let gets = [first, second, second].map(|local| format!("local.get {local} "));
            for count in if first == second { 1..4 } else { 2..3 } {
                let step = format!("{} {name} {lanes} drop ", gets[..count].concat());
                let limits = Limits { fuel: 0, memory_bytes: 1 << 16 };
                let exact = format!("(block {step})");
                if rules(&exact, 0, 1).is_none_or(|it| Program::prepare(&it, limits).is_err()) {
                    continue;
                }
                // Subnormal floats, ordinary ones, and NaNs.
                for operand in [0x0000_0123_0000_4567, 0x4012_3456_4089_abcd, u64::MAX - 77] {
                    let ns = slowness(&step, operand);
                    worst = worst.into_iter().chain(ns).reduce(f64::max);
                }
            }
        }
        times.extend(worst.map(|ns| (ns, name)));
    }
    times.sort_by(|a, b| b.0.total_cmp(&a.0));
    for (ns, name) in times {
        println!("{name:>32}: {ns:6.2} s for 10⁹ fuel");
    }
}
