//! Measures a segment store on a real disk.
//!
//!     store_bench DIR fill --records 864000    # a day's chunks at full load: 23 GB
//!     store_bench DIR open                     # time and memory to open them
//!     store_bench DIR sync --bytes 100         # the cost of one synced put

use anyhow::{Context, ensure};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use commonware_runtime::{Runner, tokio};
use futures::{StreamExt, TryStreamExt, stream};
use lattice_store::{Config, Key, SegmentStore};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{path::PathBuf, time::Instant};

#[derive(Clone, Copy, ValueEnum)]
enum Mode {
    Fill,
    Open,
    Sync,
}

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    mode: Mode,
    #[arg(long, default_value_t = 1000)]
    records: u64,
    #[arg(long, default_value_t = 26_600)]
    bytes: usize,
}

fn key(n: u64) -> Key {
    ChaCha8Rng::seed_from_u64(n).random()
}

fn resident_mb() -> anyhow::Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).context("no VmRSS")?;
    Ok(line.trim_end_matches("kB").trim().parse::<u64>()? / 1000)
}

fn report(what: &str, mut micros: Vec<u128>) {
    micros.sort();
    let at = |percent: usize| micros[micros.len() * percent / 100];
    println!("{what}: p50 {} us, p99 {} us", at(50), at(99));
}

async fn measure(context: tokio::Context, args: Args) -> anyhow::Result<()> {
    let config = Config {
        name: "chunks".into(),
        version: 1,
        segment_bytes: 64 << 20,
        segment_ms: 3_600_000,
    };
    let (before_mb, start) = (resident_mb()?, Instant::now());
    let store = SegmentStore::open(context, config).await?;
    let (held, grown_mb) = (store.len() as u64, resident_mb()? - before_mb);
    let gb = store.bytes() as f64 / 1e9;
    println!("opened {held} records, {gb:.1} GB, in {:.2?} and {grown_mb} MB", start.elapsed());

    let mut value = vec![0; args.bytes];
    ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut value);
    let value = Bytes::from(value);
    let put = |n: u64| store.put(key(n), value.clone(), n * 100);
    let (start, mut micros) = (Instant::now(), Vec::new());
    match args.mode {
        Mode::Fill => {
            let puts = stream::iter(held..args.records).map(put).buffer_unordered(512);
            puts.try_collect::<()>().await?;
            println!("filled to {} records in {:.1?}", store.len(), start.elapsed());
        }
        Mode::Open => {
            ensure!(held > 0, "fill the shelf first");
            for n in 0..args.records {
                let start = Instant::now();
                ensure!(store.get(key(n * held / args.records)).await?.is_some(), "a lost record");
                micros.push(start.elapsed().as_micros());
            }
            report("get", micros);
        }
        Mode::Sync => {
            for n in held..held + args.records {
                let start = Instant::now();
                put(n).await?;
                micros.push(start.elapsed().as_micros());
            }
            report("put", micros);
        }
    }
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let runtime = tokio::Config::new().with_worker_threads(1).with_storage_directory(&args.dir);
    tokio::Runner::new(runtime).start(|context| measure(context, args))
}
