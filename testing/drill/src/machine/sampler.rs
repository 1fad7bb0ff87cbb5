//! Watches the whole machine for a [`Timeline`]. It needs Linux's `/proc`.

use crate::{
    play::unix_ms,
    timeline::{SAMPLE_MS, ThreadTime, Timeline},
};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    thread::sleep,
    time::Duration,
};

const KINDS_OF_THREAD: usize = 16;

/// It blocks from `started_ms` on, for `duration_ms`.
pub fn watch(started_ms: u64, duration_ms: u64) -> Timeline {
    let until = |at_ms: u64| sleep(Duration::from_millis(at_ms.saturating_sub(unix_ms())));
    until(started_ms.saturating_sub(SAMPLE_MS));
    let (first_threads, first_counters, mut timeline) =
        (threads(), counters(), Timeline::default());
    until(started_ms);
    let mut last = totals();
    for sample in 1..=duration_ms / SAMPLE_MS {
        until(started_ms + sample * SAMPLE_MS);
        let (now, it) = (totals(), &mut timeline.samples);
        let columns = [
            &mut it.user,
            &mut it.kernel,
            &mut it.stolen,
            &mut it.disk,
            &mut it.kb_out,
            &mut it.kb_in,
        ];
        for (nth, column) in columns.into_iter().enumerate() {
            column.push(now[nth].saturating_sub(last[nth]) as u32);
        }
        last = now;
    }
    let grown = |(name, now): (String, u64)| {
        let before = first_counters.get(&name).copied().unwrap_or(0);
        (name, now.saturating_sub(before))
    };
    timeline.kernel = counters().into_iter().map(grown).collect();
    let mut kinds = BTreeMap::<_, [u64; 4]>::new();
    for (path, (kind, now)) in threads() {
        let before = first_threads.get(&path).map_or([0; 4], |first| first.1);
        let sums = kinds.entry(kind).or_default();
        (0..4).for_each(|nth| sums[nth] += now[nth].saturating_sub(before[nth]));
    }
    let mut kinds = Vec::from_iter(kinds);
    kinds.sort_by_key(|(_, [user_ms, kernel_ms, ..])| std::cmp::Reverse(user_ms + kernel_ms));
    for (kind, [user_ms, kernel_ms, queued_ms, wakings]) in kinds.into_iter().take(KINDS_OF_THREAD)
    {
        timeline.threads.insert(kind, ThreadTime { user_ms, kernel_ms, queued_ms, wakings });
    }
    timeline
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

/// The `nth` word of `text`, from 0, as a number.
fn word(text: &str, nth: usize) -> u64 {
    text.split_whitespace().nth(nth).and_then(|word| word.parse().ok()).unwrap_or(0)
}

fn ms(ticks: u64) -> u64 {
    ticks * 1000 / rustix::param::clock_ticks_per_second()
}

/// In the order of [`Samples`](crate::timeline::Samples). A tunnel's bytes pass two interfaces, so
/// only the busiest counts.
fn totals() -> [u64; 6] {
    let (stat, interfaces) = (read("/proc/stat"), read("/proc/net/dev"));
    let cpu = |columns: &[usize]| ms(columns.iter().map(|&nth| word(&stat, nth)).sum());
    let kb = |nth| {
        let rows = interfaces.lines().filter_map(|line| line.split_once(':'));
        let outer = rows.filter(|(name, _)| name.trim() != "lo");
        outer.map(|(_, row)| word(row, nth) / 1000).max().unwrap_or(0)
    };
    [cpu(&[1, 2]), cpu(&[3, 6, 7]), cpu(&[8]), cpu(&[5]), kb(8), kb(0)]
}

fn counters() -> BTreeMap<String, u64> {
    let snmp = read("/proc/net/snmp");
    let tcp = snmp.lines().rfind(|line| line.starts_with("Tcp:")).unwrap_or_default();
    let disks = read("/proc/diskstats");
    let busiest_disk = |nth| disks.lines().map(|line| word(line, nth)).max().unwrap_or(0);
    let counters = [
        ("segments sent", word(tcp, 11)),
        ("segments sent again", word(tcp, 12)),
        ("disk busy ms", busiest_disk(12)),
        ("disk flushes", busiest_disk(18)),
    ];
    counters.into_iter().map(|(name, count)| (name.into(), count)).collect()
}

/// Each thread's kind, and its figures in the order of [`ThreadTime`].
fn threads() -> BTreeMap<PathBuf, (String, [u64; 4])> {
    let entries = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten();
    let (mut threads, own) = (BTreeMap::new(), std::process::id());
    for process in entries("/proc".into()) {
        let Ok(pid) = process.file_name().to_string_lossy().parse::<u32>() else { continue };
        let program = if pid == own { "drill".into() } else { read(process.path().join("comm")) };
        for thread in entries(process.path().join("task")).map(|thread| thread.path()) {
            let (stat, queue) = (read(thread.join("stat")), read(thread.join("schedstat")));
            let named = stat.split_once(" (").and_then(|(_, rest)| rest.rsplit_once(") "));
            let Some((name, fields)) = named else { continue };
            let [user_ms, kernel_ms] = [11, 12].map(|nth| ms(word(fields, nth)));
            let figures = [user_ms, kernel_ms, word(&queue, 1) / 1_000_000, word(&queue, 2)];
            // The kernel numbers its own threads.
            let stem = |name: &str| name.trim().split('/').next().unwrap_or_default().to_owned();
            threads.insert(thread, (format!("{}: {}", stem(&program), stem(name)), figures));
        }
    }
    threads
}
