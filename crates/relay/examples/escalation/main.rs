//! Drives the real state machine and pool, at 600 validators, with modelled checkers and delays.
//!
//!     cargo run --release -p lattice-relay --example escalation [-- compare]
//!
//! Every entry is real and is verified. The waits are a model's, and run from a block's inclusion
//! to its approval. `compare` also tries the neighbours of each constant in `Tuning`.

mod material;
mod run;

use lattice_relay::Tuning;
use material::{Material, in_parallel};
use run::{Log, World};

const CALM: World =
    World { name: "healthy", chains: 60, aligned: false, down: 0, no_shows: 0, slow: false };

const WORLDS: [World; 7] = [
    CALM,
    World { name: "healthy, aligned", aligned: true, ..CALM },
    World { name: "150 down", down: 150, ..CALM },
    World { name: "150 down, aligned", down: 150, aligned: true, ..CALM },
    World { name: "199 no-shows", no_shows: 199, ..CALM },
    World { name: "slow spell", chains: 8, slow: true, ..CALM },
    World { name: "199 no-shows, slow spell", chains: 8, no_shows: 199, slow: true, ..CALM },
];

const LOGS: [Log; 4] = [
    Log {
        name: "250 ms",
        block_time_ms: 250,
        commit_ms: 300.0,
        hop_ms: 55.0,
        spread: 0.3,
        censors: 0.0,
    },
    Log {
        name: "1 s",
        block_time_ms: 1000,
        commit_ms: 400.0,
        hop_ms: 80.0,
        spread: 0.4,
        censors: 0.0,
    },
    Log {
        name: "1 s, congested",
        block_time_ms: 1000,
        commit_ms: 900.0,
        hop_ms: 250.0,
        spread: 0.6,
        censors: 0.0,
    },
    Log {
        name: "250 ms, censors",
        block_time_ms: 250,
        commit_ms: 300.0,
        hop_ms: 55.0,
        spread: 0.3,
        censors: 0.33,
    },
];

fn tunings(compare: bool) -> Vec<(&'static str, Tuning)> {
    let chosen = Tuning::default;
    let mut tunings = vec![
        ("chosen", chosen()),
        ("no reserve", Tuning { reserve_margin: 0, ..chosen() }),
        ("no spare", Tuning { spare_claims: 0, ..chosen() }),
        ("narrow reserve", Tuning { reserve_margin: 28, ..chosen() }),
        ("never waits", Tuning { fast_pace_ms: 0, ..chosen() }),
        ("always waits", Tuning { fast_pace_ms: 1000, ..chosen() }),
        ("3 spare", Tuning { spare_claims: 3, ..chosen() }),
        ("no doubt", Tuning { doubt_margin: 0, ..chosen() }),
        ("first level 8", Tuning { cheap_checks: 48, ..chosen() }),
        ("first level 10", Tuning { cheap_checks: 60, ..chosen() }),
        ("first margin 1.5", Tuning { first_margin: 15, ..chosen() }),
        ("first margin 3", Tuning { first_margin: 30, ..chosen() }),
        ("raise margin 1", Tuning { raise_margin: 10, ..chosen() }),
        ("raise margin 3.5", Tuning { raise_margin: 35, ..chosen() }),
        ("settle 0", Tuning { settle_ms: 0, ..chosen() }),
        ("settle 2 s", Tuning { settle_ms: 2000, ..chosen() }),
        ("raise margin 2.3", Tuning { raise_margin: 23, ..chosen() }),
        ("no optimism", Tuning { optimism_percent: 0, ..chosen() }),
        ("unguarded", Tuning { guarded: false, ..chosen() }),
    ];
    tunings.truncate(if compare { usize::MAX } else { 1 });
    tunings
}

fn main() {
    let tunings = tunings(std::env::args().any(|argument| argument == "compare"));
    let material = Material::new();
    let mut jobs = Vec::new();
    for world in &WORLDS {
        for log in &LOGS {
            jobs.extend(tunings.iter().map(|tuning| (world, log, tuning)));
        }
    }
    let rows = in_parallel(&jobs, |&(world, log, (name, tuning))| {
        let report = run::run(&material, world, log, tuning.clone());
        format!("| {} | {} | {name} | {report} |", world.name, log.name)
    });
    println!(
        "| world | log | tuning | relay blocks p50 | p99 | worst | raised % | twice % \
         | checks a block | most | honest noted |\n|{}",
        "---|".repeat(11)
    );
    rows.iter().for_each(|row| println!("{row}"));
}
