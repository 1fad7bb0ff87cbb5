//! Runs as many seeds as one likes.

use clap::Parser;
use lattice_sim::{Failure, Plan, Summary, Tally, fuzz, play};
use parking_lot::Mutex;
use std::{collections::BTreeMap, num::NonZeroUsize, process::ExitCode, thread, time::Instant};
use tracing_subscriber::EnvFilter;

/// Plays the random plan of each seed on a simulated network, and checks every promise.
#[derive(Parser)]
struct Args {
    /// How many seeds to run.
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many to run at once [default: one for each core].
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Run only this seed, and print its plan and its logs. RUST_LOG sets their level.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "from", "jobs"])]
    replay: Option<u64>,
    /// Instead of a storm, send this many mutated messages to each seed's validators.
    #[arg(long, value_name = "INPUTS")]
    fuzz: Option<u64>,
    /// With --fuzz: send mutated HTTP requests over loopback instead.
    #[arg(long, requires = "fuzz")]
    http: bool,
}

fn main() -> ExitCode {
    let mut args = Args::parse();
    if let Some(seed) = args.replay {
        let filter = EnvFilter::try_from_default_env().unwrap_or("warn,lattice=info".into());
        tracing_subscriber::fmt().with_env_filter(filter).with_timer(lattice_sim::Stamp).init();
        if args.fuzz.is_none() {
            let Plan { setup, episodes, storm_ms, lies_from_ms, .. } = Plan::new(seed);
            println!("{setup:?}\nlies from {lies_from_ms} ms, storm until {storm_ms} ms");
            episodes.iter().for_each(|episode| println!("{episode:?}"));
        }
        (args.from, args.seeds) = (seed, 1);
    }
    let started = Instant::now();
    let results = run_all(&args);
    let (mut tally, mut simulated_ms) = (Tally::default(), 0);
    let mut inputs = BTreeMap::<_, u64>::new();
    for summary in results.iter().flatten() {
        tally += summary.tally;
        simulated_ms += summary.simulated_ms;
        summary.inputs.iter().for_each(|(&kind, count)| *inputs.entry(kind).or_default() += count);
    }
    let failures = results.iter().filter_map(|result| result.as_ref().err());
    let mut failed: Vec<_> = failures.map(|failure| failure.seed).collect();
    failed.sort_unstable();
    inputs.iter().for_each(|(kind, count)| println!("{count:>12} {kind}"));
    println!("{tally:?}");
    println!(
        "{} seeds from {}, {} simulated s in {:.1} s, {} failed {failed:?}",
        results.len(),
        args.from,
        simulated_ms / 1000,
        started.elapsed().as_secs_f64(),
        failed.len(),
    );
    if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_all(args: &Args) -> Vec<Result<Summary, Failure>> {
    let seeds = Mutex::new(args.from..args.from.saturating_add(args.seeds));
    let next = || seeds.lock().next();
    let results = Mutex::new(Vec::new());
    let work = || {
        while let Some(seed) = next() {
            let (result, option) = match args.fuzz {
                Some(inputs) if args.http => {
                    (fuzz::over_http(seed, inputs), format!(" --fuzz {inputs} --http"))
                }
                Some(inputs) => (fuzz::run(seed, inputs), format!(" --fuzz {inputs}")),
                None => (play(&Plan::new(seed)), String::new()),
            };
            if let Err(failure) = &result {
                println!("{failure:?}\n  again: lattice-sim --replay {seed}{option}");
            }
            results.lock().push(result);
        }
    };
    let jobs = args.jobs.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    results.into_inner()
}
