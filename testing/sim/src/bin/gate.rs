//! Fails if a change makes the simulated wait or work worse than `gate/figures.toml` records.
//!
//! Any change to the validator makes each seed another run, so it compares means over some seeds.

use clap::Parser;
use lattice_protocol::Params;
use lattice_sim::measure::{Figures, Script, measure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, error::Error, fs, num::NonZeroUsize, process::ExitCode, thread};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/gate");
const SEEDS: [u64; 4] = [1, 2, 3, 4];
/// What a validator on the reference machine of eight cores has.
const CHECKERS: usize = 7;
/// Each run needs over a gigabyte.
const MOST_JOBS: usize = 4;

/// Messages and kilobytes are what one validator sends for each block.
const FIGURES: [&str; 5] = ["mean_ms", "p99_ms", "checks", "messages", "kilobytes"];
/// By how many percent each figure may rise. `journal/decisions/testing/gate.md` has the noise that this allows for.
const SLACK: [(&str, [f64; 5]); 2] =
    [("healthy", [2.0, 5.0, 3.0, 4.0, 4.0]), ("quarter-down", [6.0, 15.0, 6.0, 6.0, 6.0])];

type Fallible<T> = Result<T, Box<dyn Error + Send + Sync>>;
/// By scenario, and then by figure.
type Table = BTreeMap<String, BTreeMap<String, f64>>;

/// Fails if the simulated wait, checks, messages or bytes are worse than the recorded ones.
#[derive(Parser)]
struct Args {
    /// Record the new figures instead of failing, together with the reason why they changed.
    // It is off because the gate then fails on nothing. Turn it on after a change whose cost is meant.
    // There is no gain to measure. See `journal/decisions/testing/gate.md`.
    #[arg(long, value_name = "WHY", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    record: Option<String>,
    /// How many runs to play at once [default: one for each core, and at most 4].
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    why: String,
    figures: Table,
}

fn main() -> Fallible<ExitCode> {
    let args = Args::parse();
    let file = format!("{FOLDER}/figures.toml");
    let before: Record = toml::from_str(&fs::read_to_string(&file)?)?;
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let figures = play_all(args.jobs.map_or(cores.min(MOST_JOBS), usize::from))?;
    let holds = compare(&before.figures, &figures);
    if let Some(why) = args.record {
        fs::write(&file, toml::to_string(&Record { why, figures })?)?;
    } else if !holds {
        println!("If that is the price of something better, run this again with --record WHY.");
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

fn play_all(jobs: usize) -> Fallible<Table> {
    let runs = SLACK.iter().flat_map(|&(scenario, _)| SEEDS.map(|seed| (scenario, seed)));
    let runs = Mutex::new(runs);
    let next = || runs.lock().next();
    let results = Mutex::new(BTreeMap::new());
    let work = || {
        while let Some((scenario, seed)) = next() {
            let result = play(scenario, seed);
            results.lock().insert((scenario, seed), result);
        }
    };
    thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    let mut table = Table::new();
    for ((scenario, seed), result) in results.into_inner() {
        let values = result.map_err(|error| format!("{scenario}, seed {seed}: {error}"))?;
        let row = table.entry(scenario.into()).or_default();
        for (name, value) in FIGURES.into_iter().zip(values) {
            *row.entry(name.into()).or_default() += value / SEEDS.len() as f64;
        }
    }
    for mean in table.values_mut().flat_map(BTreeMap::values_mut) {
        *mean = (*mean * 10.0).round() / 10.0;
    }
    Ok(table)
}

fn play(scenario: &str, seed: u64) -> Fallible<[f64; 5]> {
    let mut script = Script::parse(&fs::read_to_string(format!("{FOLDER}/{scenario}.toml"))?)?;
    script.scenario.seed = seed;
    let plan = script.plan(Params::default().block_time_ms, CHECKERS)?;
    let figures = measure(&plan).map_err(|failure| format!("{failure:?}"))?;
    summarize(&figures, plan.setup.validators.into())
}

/// In the order of [`FIGURES`].
fn summarize(figures: &Figures, validators: f64) -> Fallible<[f64; 5]> {
    let waits_ms = figures.waits_ms();
    let (finals, made) = (waits_ms.len(), figures.journeys.len());
    if finals < made.max(1) {
        return Err(format!("only {finals} of {made} blocks are final").into());
    }
    let each_block = |total: u64| total as f64 / made as f64;
    let flows = figures.traffic.flows.values();
    Ok([
        each_block(waits_ms.iter().sum()),
        waits_ms[(made * 99).div_ceil(100) - 1] as f64,
        each_block(figures.counts.get("checks_begun")),
        each_block(flows.clone().map(|flow| flow.messages).sum()) / validators,
        each_block(flows.map(|flow| flow.bytes).sum()) / validators / 1000.0,
    ])
}

/// Prints both, and says whether every figure is within its slack.
fn compare(before: &Table, now: &Table) -> bool {
    let mut holds = true;
    println!("{:24}{:>10}{:>10}", "", "recorded", "now");
    for (scenario, slacks) in SLACK {
        for (name, slack) in FIGURES.into_iter().zip(slacks) {
            let read = |table: &Table| table.get(scenario)?.get(name).copied();
            let [before, now] = [before, now].map(|table| read(table).unwrap_or(f64::NAN));
            let percent = 100.0 * (now / before - 1.0);
            // A figure that is missing is not a number, and so fails.
            let is_within = percent <= slack;
            let verdict = match percent {
                _ if !is_within => "WORSE",
                _ if percent < -slack => "better: record it, so that it stays",
                _ => "",
            };
            println!("{scenario:14}{name:10}{before:10.1}{now:10.1}{percent:+7.1}% {verdict}");
            holds &= is_within;
        }
    }
    holds
}

#[test]
fn only_a_figure_that_is_worse_by_more_than_its_slack_or_is_missing_fails() {
    let table = |checks: f64| -> Table {
        let value = |name| if name == "checks" { checks } else { 100.0 };
        let row = FIGURES.map(|name| (name.to_string(), value(name)));
        SLACK.iter().map(|(scenario, _)| (scenario.to_string(), row.clone().into())).collect()
    };
    assert!(compare(&table(100.0), &table(102.0)));
    assert!(compare(&table(100.0), &table(50.0)));
    assert!(!compare(&table(100.0), &table(104.0)));
    assert!(!compare(&Table::new(), &table(100.0)));
}
