//! Every vote and every availability vote waits for a sync (R3, R10), and chunks stay for a day.

use super::{Finding, Grade, median, millis};
use lattice_http::wire::ChainInfo;
use lattice_protocol::ValidatorSet;
use lattice_validator::Space;
use std::{
    fs,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

const SYNCS: usize = 30;
const PATIENCE: Duration = Duration::from_secs(15);
const MEASURED_FOR: Duration = Duration::from_secs(3);
/// About one chunk of the largest bundle, at 600 validators.
const RECORD_BYTES: usize = 32 << 10;
/// Syncs that a relay block waits for, one after another.
const SYNCS_PER_BLOCK: f64 = 4.0;
/// Chunks that are owed for 24 hours are deleted after about 26.
const KEPT_RETENTIONS: f64 = 1.125;

/// The data directory, or where it will be.
fn place(data: &Path) -> &Path {
    data.ancestors().find(|folder| folder.is_dir()).unwrap_or(Path::new("."))
}

/// A call to a stalled disk may never return, so the measuring has a thread that can be left behind.
pub fn examine(
    data: &Path,
    validator_set: &Arc<ValidatorSet>,
    chains: Option<Vec<ChainInfo>>,
) -> Vec<Finding> {
    let ((found, results), own, set) = (mpsc::channel(), data.to_owned(), validator_set.clone());
    thread::spawn(move || {
        _ = found.send(sync_time(&own, &set));
        _ = found.send(space(&own, &set, chains));
    });
    let mut findings = Vec::new();
    loop {
        match results.recv_timeout(PATIENCE) {
            Ok(finding) => findings.push(finding),
            Err(mpsc::RecvTimeoutError::Disconnected) => return findings,
            Err(mpsc::RecvTimeoutError::Timeout) => break,
        }
    }
    let found = format!("{} has not answered for {PATIENCE:?}", data.display());
    findings.push(Finding::new("disk", Grade::Fail, found, "check the disk and the kernel's log"));
    findings
}

fn sync_time(data: &Path, validator_set: &ValidatorSet) -> Finding {
    let advice = "keep `data` on a local SSD that nothing else keeps busy";
    let times = match time_syncs(place(data)) {
        Ok(times) => times,
        Err(error) => {
            let found = format!("cannot write in {} and read that back: {error}", data.display());
            return Finding::new("disk", Grade::Fail, found, "check the disk and its permissions");
        }
    };
    let worst = millis(times.iter().copied().max().unwrap_or_default());
    let usual = millis(median(times).unwrap_or_default());
    let (block_time, leader_timeout) = (
        validator_set.params().block_time_ms.into(),
        validator_set.params().leader_timeout_ms.into(),
    );
    let block = usual * SYNCS_PER_BLOCK;
    let found = format!("a sync takes {usual:.1} ms, and at worst {worst:.1} ms");
    Finding::new(
        "disk",
        Grade::of(block > block_time || worst > leader_timeout, block > leader_timeout),
        found,
        advice,
    )
}

fn time_syncs(folder: &Path) -> io::Result<Vec<Duration>> {
    let mut file = tempfile::tempfile_in(folder)?;
    let record: Vec<u8> = rand::random_iter().take(RECORD_BYTES).collect();
    let (began, mut times) = (Instant::now(), Vec::new());
    while times.len() < SYNCS && began.elapsed() < MEASURED_FOR {
        let start = Instant::now();
        file.write_all(&record)?;
        file.sync_data()?;
        times.push(start.elapsed());
    }
    // The cache would hide a disk that takes writes and fails reads.
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    let mut read = vec![0; RECORD_BYTES];
    file.read_exact_at(&mut read, 0)?;
    if read == record { Ok(times) } else { Err(io::Error::other("it gives other bytes")) }
}

/// `chains` is what the validator says is registered. Without it, the genesis's are counted.
fn space(data: &Path, validator_set: &ValidatorSet, chains: Option<Vec<ChainInfo>>) -> Finding {
    let advice = "add room; a validator whose disk is nearly full refuses new chunks";
    let space = match crate::data::space(place(data)) {
        Ok(space) => space,
        Err(error) => return Finding::new("space", Grade::Warn, error.to_string(), advice),
    };
    let founding = validator_set.genesis().chains.iter().map(|c| (c.rules.limits, c.interval_ms));
    let inherited = validator_set.opening().into_iter().flat_map(|opening| &opening.chains);
    let inherited = inherited.map(|it| (it.allowance.limits, it.allowance.interval_ms));
    let loads: Vec<_> = match chains {
        Some(chains) => chains.iter().map(|chain| (chain.limits, chain.interval_ms)).collect(),
        None => founding.chain(inherited).collect(),
    };
    let (retention_ms, parts) =
        (validator_set.params().retention_ms, validator_set.thresholds().data_chunks());
    let kept = loads.iter().map(|(limits, interval_ms)| {
        bundles_kept(limits.bundle_bytes, *interval_ms, retention_ms) / parts as f64
    });
    let (most, used) = (kept.fold(0.0, |sum, bytes| sum + bytes), size_of_tree(data) as f64);
    let found = format!(
        "{:.1} GB are free and {:.1} GB in use; {} chains at their limits would need {:.1} GB",
        space.free_bytes as f64 / 1e9,
        used / 1e9,
        loads.len(),
        most / 1e9
    );
    Finding::new("space", grade(space, most - used), found, advice)
}

/// The bytes that a chain at its limits makes before its first chunks are deleted.
fn bundles_kept(bundle_bytes: u32, interval_ms: u32, retention_ms: u64) -> f64 {
    let blocks = KEPT_RETENTIONS * retention_ms as f64 / f64::from(interval_ms).max(1.0);
    blocks * f64::from(bundle_bytes)
}

/// The validator leaves a reserve free, and refuses chunks rather than touch it.
fn grade(space: Space, still_needed: f64) -> Grade {
    let room = space.free_bytes as f64 - space.reserve_bytes() as f64;
    Grade::of(room < still_needed, room < 0.0)
}

fn size_of_tree(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let size = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { size_of_tree(&entry.path()) } else { metadata.len() })
    };
    entries.filter_map(size).sum()
}

#[cfg(test)]
#[test]
fn a_disk_that_refuses_chunks_fails_and_the_reserve_is_no_room() {
    let with = |gib: f64| Space { free_bytes: (gib * 2f64.powi(30)) as u64, total_bytes: 1 << 40 };
    assert_eq!(grade(with(1.3), 0.0), Grade::Fail);
    assert_eq!(grade(with(3.0), 2e9), Grade::Warn);
    assert_eq!(grade(with(5.0), 2e9), Grade::Ok);
}

/// Bug 790.
#[cfg(test)]
#[test]
fn the_room_asked_for_lasts_until_chunks_are_deleted() {
    const HOUR_MS: u32 = 3_600_000;
    assert!(bundles_kept(1, HOUR_MS, 24 * u64::from(HOUR_MS)) >= 26.0);
}
