//! What a small run costs in a new worker, and in one that is kept. Give it the path of `lattice`.

use lattice_executor::{Limits, toy};
use lattice_sandbox::{Rules, Sandbox};
use std::time::Instant;

const RUNS: u32 = 2000;

fn main() {
    let sandbox = Sandbox::new(std::env::args().nth(1).expect("the path of `lattice`").into());
    let limits = Limits { fuel: 1 << 30, memory_bytes: 64 << 20 };
    let rules = Rules { hash: [0; 32], module: toy::module(0).into(), limits };
    sandbox.prepare();
    sandbox.compile(&rules).expect("the toy compiles");
    for (name, chains) in [("new", RUNS), ("kept", 1)] {
        let began = Instant::now();
        for run in 0..RUNS {
            let chain = sandbox.serving(&(run % chains).to_string());
            chain.start(rules.clone(), [0; 32], vec![0; 11_000].into()).finish().expect("it runs");
        }
        println!("{name}: {:.2?} a run", began.elapsed() / RUNS);
    }
}
