//! Times one case under the project's executor, as the best of nine runs: `runner MODULE CASE`.

use lattice_executor::{Limits, Outcome, Program, toy::thread_cpu_time};

fn timed<T>(work: impl FnOnce() -> T) -> (std::time::Duration, T) {
    let (began, result) = (thread_cpu_time(), work());
    (thread_cpu_time() - began, result)
}

fn main() {
    let [module, case] = [1, 2].map(|at| std::fs::read(std::env::args().nth(at).unwrap()).unwrap());
    let limits = Limits { fuel: 20_000_000_000, memory_bytes: 64 << 20 };
    let (preparing, program) = timed(|| Program::prepare(&module, limits).unwrap());
    let (parent, expected) = (case[32..64].try_into().unwrap(), &case[64..96]);
    let bundle = &case[96 + usize::from(case[0])..];
    let runs = (0..9).map(|_| timed(|| program.run(parent, bundle.to_vec().into()).unwrap()));
    let (running, outcome) = runs.min_by_key(|run| run.0).unwrap();
    let Outcome::Head { head, fuel_used } = outcome else { panic!("{outcome:?}") };
    assert_eq!(head, expected);
    println!("prepared in {preparing:.1?}, and ran in {running:.1?} with {fuel_used} fuel");
}
