//! What the kernel does to this process's control group, which no other process's measurements show.

use lattice_http::server::metrics::metric;
use std::{
    fs,
    path::{Path, PathBuf},
};

pub const KILLED: &str = "lattice_memory_kills_total";
pub const PERIODS: &str = "lattice_cpu_periods_total";
pub const THROTTLED: &str = "lattice_cpu_throttled_periods_total";

/// A line of a control group's file, and what it said at the start. The group may outlast a process.
struct Counter {
    file: PathBuf,
    key: &'static str,
    first: u64,
}

impl Counter {
    fn new(file: PathBuf, key: &'static str) -> Option<Self> {
        Some(Self { first: read(&file, key)?, file, key })
    }

    fn risen(&self) -> u64 {
        read(&self.file, self.key).unwrap_or(0).saturating_sub(self.first)
    }
}

fn read(file: &Path, key: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    text.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(' ')?.parse().ok())
}

pub struct Cgroup {
    killed: Option<Counter>,
    /// The periods and the throttled ones, of the group and of each above it. Any of them can have a quota.
    quotas: Vec<[Counter; 2]>,
}

impl Cgroup {
    pub fn own() -> Self {
        let listed = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        Self::new(Path::new("/sys/fs/cgroup"), &listed)
    }

    fn new(mount: &Path, listed: &str) -> Self {
        let killed = folders(mount, listed, "memory").into_iter().find_map(|folder| {
            let mut files = ["memory.events", "memory.oom_control"].into_iter();
            files.find_map(|name| Counter::new(folder.join(name), "oom_kill"))
        });
        let quotas = folders(mount, listed, "cpu").into_iter().filter_map(|folder| {
            let counter = |key| Counter::new(folder.join("cpu.stat"), key);
            Some([counter("nr_periods")?, counter("nr_throttled")?])
        });
        Self { killed, quotas: quotas.collect() }
    }

    pub fn metrics(&self) -> String {
        let killed = self.killed.as_ref().map_or(0, Counter::risen);
        let quotas = self.quotas.iter().map(|both| both.each_ref().map(Counter::risen));
        let [periods, throttled] = quotas.max_by_key(|it| (it[1], it[0])).unwrap_or_default();
        metric(KILLED, "Processes of its control group that were killed for lack of memory", killed)
            + &metric(PERIODS, "Periods in which its control group ran under a CPU quota", periods)
            + &metric(THROTTLED, "Those in which it used the quota up, and had to wait", throttled)
    }
}

/// The group's folder for this controller, and all above it. A container sees its own as the topmost.
fn folders(mount: &Path, listed: &str, controller: &str) -> Vec<PathBuf> {
    let group_under = |wanted: &str| {
        let mut lines = listed.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
        let (_, group) = lines.find(|(names, _)| names.split(',').any(|name| name == wanted))?;
        Some(Vec::from_iter(Path::new(group).ancestors().map(|it| mount.join(wanted).join(it))))
    };
    // Version 1 has a tree for each controller, and version 2 has one without a name.
    group_under(controller).or_else(|| group_under("")).unwrap_or_default()
}

#[cfg(test)]
#[test]
fn it_counts_its_own_kills_and_a_quota_above_it_from_its_start() {
    let layouts = [
        ("0::/pod/own\n", "pod/own/memory.events", "pod/cpu.stat"),
        (
            "4:memory:/own\n1:cpuacct,cpu:/own\n0::/\n",
            "memory/own/memory.oom_control",
            "cpu/own/cpu.stat",
        ),
        ("4:memory:/docker/own\n1:cpu:/docker/own\n", "memory/memory.oom_control", "cpu/cpu.stat"),
    ];
    for (listed, memory, cpu) in layouts {
        let mount = tempfile::tempdir().unwrap();
        let write = |name: &str, text: String| {
            let file = mount.path().join(name);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, text).unwrap();
        };
        let count = |n: u64| {
            write(memory, format!("oom_kill_disable 0\noom_kill {n}\n"));
            write(cpu, format!("nr_periods {}\nnr_throttled {}\n", 10 * n, 5 * n));
            write("pod/memory.events", format!("oom_kill {}\n", 100 * n));
        };
        count(1);
        let group = Cgroup::new(mount.path(), listed);
        count(3);
        let metrics = crate::doctor::Metrics::parse(&group.metrics());
        let found = [KILLED, PERIODS, THROTTLED].map(|name| metrics.get(name).unwrap());
        assert_eq!(found, [2.0, 20.0, 10.0], "{listed}");
    }
}
