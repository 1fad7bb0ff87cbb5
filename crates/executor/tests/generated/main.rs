//! A generated module is refused with a cap, or else it is prepared and gets a verdict (R1).
//!
//! For a million of them, with the slowest preparation and the process's peak memory:
//! `cargo test --release -p lattice-executor --test generated -- --ignored --nocapture`.

mod modules;

use std::collections::BTreeMap;
use std::time::Duration;

use lattice_executor::{Invalid, Limits, Outcome, Program, Refused, toy::thread_cpu_time};
use modules::generate;

const LIMITS: Limits = Limits { fuel: 100_000, memory_bytes: 1 << 18 };
const THREADS: u64 = 4;

/// How it ended, and how long preparing took. `None` for a module that is no WebAssembly of ours.
fn judge(seed: u64) -> Option<(&'static str, Duration)> {
    let (wasm, began) = (generate(seed)?, thread_cpu_time());
    let (prepared, took) = (Program::prepare(&wasm, LIMITS), thread_cpu_time() - began);
    let program = match prepared {
        Ok(program) => program,
        Err(Refused::TooLarge { what, .. }) => return Some((what, took)),
        // The generator cannot be told to use `funcref` without `externref`.
        Err(Refused::Malformed(why)) if why.contains("gc types are disallowed") => return None,
        Err(why) => panic!("seed {seed}: {why}"),
    };
    let [whole, sliced] =
        [u64::MAX, 1].map(|slice| program.start_sliced([1; 32], "bundle".into(), slice).finish());
    assert_eq!(whole, sliced, "seed {seed}");
    let ending = match whole.unwrap_or_else(|fault| panic!("seed {seed}: {fault}")) {
        Outcome::Head { .. } => "verdict: a head",
        Outcome::Invalid(Invalid::OutOfFuel) => "verdict: out of fuel",
        Outcome::Invalid(Invalid::Stack) => "verdict: out of stack",
        Outcome::Invalid(_) => "verdict: a trap or a bad pointer",
    };
    Some((ending, took))
}

fn judge_many(count: u64) {
    let judged: Vec<_> = std::thread::scope(|scope| {
        let share = |first| {
            let seeds = (first..).step_by(THREADS as usize);
            Vec::from_iter(seeds.filter_map(judge).take((count / THREADS) as usize))
        };
        let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || share(first))));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let mut endings = BTreeMap::<_, u64>::new();
    judged.iter().for_each(|(ending, _)| *endings.entry(*ending).or_default() += 1);
    let slowest = judged.iter().map(|(_, took)| took).max();
    println!("{endings:#?}\nthe slowest was prepared in {slowest:?}");
    assert!(endings["verdict: a head"] > count / 20, "too few modules run to their end");
}

#[test]
fn thousands_of_generated_modules_are_refused_with_a_cap_or_judged() {
    judge_many(4_000);
}

#[test]
#[ignore = "takes minutes"]
fn so_are_a_million() {
    judge_many(1_000_000);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|peak| println!("{peak}"));
}
