//! A validator with the target's day on its disk: six million chunks, and twice as many proofs.
//!
//!     cargo test --release -p lattice-cli --test day -- --ignored --nocapture
//!
//! It needs 5 GB of disk. `LATTICE_DAY_BLOCKS` gives the day another size, such as 0 for a comparison.
//! Times are printed, and only memory and the disk have limits.

#![cfg(target_os = "linux")]

#[path = "../common/mod.rs"]
mod common;
mod history;

use common::{Network, Running, eventually};
use lattice_client::{Client, Draft};
use lattice_executor::toy;
use lattice_protocol::{Head, Params};
use lattice_relay::testing::{Net, chain};
use std::{
    fs,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

/// A day passes in half an hour, so pruning goes at 48 times its usual rate.
const RETENTION_MS: u64 = 1_800_000;
const LOAD: Duration = Duration::from_secs(100);
const INTERVAL: Duration = Duration::from_millis(200);

/// In MB, at its peak.
fn memory(process: &Running) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", process.0.id())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() * 1024 / 1_000_000
}

fn files(data: &Path, folder: &str) -> Vec<fs::DirEntry> {
    fs::read_dir(data.join(folder)).into_iter().flatten().flatten().collect()
}

/// In MB.
fn disk(data: &Path) -> [u64; 4] {
    let size = |file: fs::DirEntry| file.metadata().map_or(0, |it| it.len());
    history::FOLDERS
        .map(|folder| files(data, folder).into_iter().map(size).sum::<u64>() / 1_000_000)
}

fn leave_the_page_cache(data: &Path) {
    let command = "-type f -exec dd if={} iflag=nocache count=0 status=none ;";
    assert!(Command::new("find").arg(data).args(command.split(' ')).status().unwrap().success());
}

/// From when each block was due until validator 0 has given its proof, shortest first.
async fn waits(net: &Net) -> Vec<Duration> {
    let (client, began) = (Client::new(net.validator_set.clone()), Instant::now());
    let own = net.state.chain(&chain(0)).unwrap().info();
    let (mut tip, mut all) = (own.included, tokio::task::JoinSet::new());
    for nth in 0..(LOAD.as_millis() / INTERVAL.as_millis()) as u32 {
        let (bundle, due) = ([[0; 4], [0; 4], nth.to_le_bytes()].concat(), began + INTERVAL * nth);
        tokio::time::sleep_until(due.into()).await;
        let head = Head(toy::head(0, tip.head.0, &bundle));
        let draft = Draft::new(
            &net.validator_set,
            &net.producer,
            chain(0),
            tip,
            own.rules,
            head,
            bundle.into(),
        );
        let client = client.clone();
        tip = draft.tip();
        all.spawn(async move {
            client.deliver(&draft, |_| {}).await.unwrap();
            client.ruling_at(0, draft.id(), Duration::from_secs(30)).await.unwrap();
            due.elapsed()
        });
    }
    let mut waits = all.join_all().await;
    waits.sort_unstable();
    waits
}

#[test]
#[ignore = "long"]
fn a_validator_with_a_full_day_stays_under_a_gigabyte_and_frees_what_expires() {
    let blocks = std::env::var("LATTICE_DAY_BLOCKS").map_or(6_000_000, |it| it.parse().unwrap());
    let (network, mut net) =
        history::found(Params { retention_ms: RETENTION_MS, ..Params::default() });
    history::write(&network, &mut net, blocks);
    let (data, _peers) = (&network.configs[0].data, [1, 2, 3].map(|n| network.start(n)));
    (1..4).for_each(|n| network.wait_until_synced(n));
    let before = disk(data);

    let start = |network: &Network, what: &str| {
        let (began, running) = (Instant::now(), network.start(0));
        eventually("it answers", || network.status(0));
        let opened = began.elapsed();
        network.wait_until_synced(0);
        println!("{what}: it answers after {opened:.1?}, and votes after {:.1?}", began.elapsed());
        (running, began)
    };
    leave_the_page_cache(data);
    start(&network, "a start from the device").0.0.kill().unwrap();
    let (running, began) = start(&network, "a restart after a kill");
    let waits = std::thread::scope(|threads| {
        let waits = threads.spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(waits(&net)));
        eventually("it misses nothing", || {
            network.status(0).filter(|it| it["validator"]["chunks_missing"] == 0)
        });
        println!("chunks_missing is 0 after {:.1?}, with {} MB", began.elapsed(), memory(&running));
        waits.join().unwrap()
    });
    let [p50, p99, longest] = [50, 99, 100].map(|part| waits[(waits.len() - 1) * part / 100]);
    let (after, memory) = (disk(data), memory(&running));
    println!(
        "{} waits from then on: p50 {p50:.2?}, p99 {p99:.2?}, longest {longest:.2?}",
        waits.len()
    );
    println!(
        "memory at most {memory} MB; {:?} had {before:?} MB, and have {after:?}",
        history::FOLDERS
    );
    assert!(memory < 1000);
    assert_eq!(
        network.status(0).unwrap()["validator"]["chunks_restored"].as_u64().map(|it| it < 100),
        Some(true)
    );
    assert!(blocks < 3_000_000 || (0..4).all(|nth| after[nth] < before[nth]));
}
