//! Starts the benchmark's processes, and reads their costs from the operating system.

use super::node::{self, Instruction, Join, Load, Tally};
use anyhow::{Context, Result, ensure};
use clap::Parser;
use std::{
    io::{BufRead, BufReader, Write},
    path::{Path, PathBuf},
    process::{Child, ChildStdout, Command, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 100)]
    nodes: usize,
    /// How long each load lasts.
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    /// The first of the ports to use.
    #[arg(long, default_value_t = 11_000)]
    port: u16,
    #[arg(long, hide = true)]
    node: Option<usize>,
    #[arg(long, hide = true)]
    dir: Option<PathBuf>,
}

struct Process {
    child: Child,
    answers: BufReader<ChildStdout>,
}

impl Process {
    fn start(args: &Args, index: usize, dir: &Path) -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .args([format!("--nodes={}", args.nodes), format!("--port={}", args.port)])
            .args([format!("--node={index}"), format!("--dir={}", dir.display())])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let answers = BufReader::new(child.stdout.take().context("no stdout")?);
        Ok(Self { child, answers })
    }

    fn read(&self, file: &str) -> Result<String> {
        Ok(std::fs::read_to_string(format!("/proc/{}/{file}", self.child.id()))?)
    }

    fn cpu_seconds(&self) -> Result<f64> {
        let mut nanos = 0.0;
        for thread in std::fs::read_dir(format!("/proc/{}/task", self.child.id()))? {
            let stat =
                std::fs::read_to_string(thread?.path().join("schedstat")).unwrap_or_default();
            nanos += stat.split(' ').next().and_then(|ns| ns.parse().ok()).unwrap_or(0.0);
        }
        Ok(nanos / 1e9)
    }

    fn resident_mb(&self) -> Result<f64> {
        let pages: f64 = self.read("statm")?.split(' ').nth(1).context("no statm")?.parse()?;
        Ok(pages * 4096.0 / 1e6)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// Gives everybody the order, and adds up the answers.
fn ask(processes: &mut [Process], order: &Instruction) -> Result<Tally> {
    let (order, mut sum) = (serde_json::to_string(order)? + "\n", Tally::default());
    for process in &mut *processes {
        process.child.stdin.as_ref().context("no stdin")?.write_all(order.as_bytes())?;
    }
    for process in processes {
        let mut line = String::new();
        process.answers.read_line(&mut line)?;
        let tally: Tally = serde_json::from_str(&line).context("a node died")?;
        sum.sent += tally.sent;
        sum.received += tally.received;
        sum.vote_delays_us.extend(tally.vote_delays_us);
    }
    Ok(sum)
}

fn cpu_seconds(processes: &[Process]) -> Result<f64> {
    processes.iter().map(Process::cpu_seconds).sum()
}

fn resident_mb(processes: &[Process]) -> Result<f64> {
    Ok(processes.iter().map(Process::resident_mb).sum::<Result<f64>>()? / processes.len() as f64)
}

fn measure(processes: &mut [Process], name: &str, load: Load, seconds: u64) -> Result<()> {
    let before = cpu_seconds(processes)?;
    let sent = ask(processes, &Instruction::Send(load, seconds))?.sent;
    sleep(Duration::from_millis(700));
    let cpu = cpu_seconds(processes)? - before;
    let Tally { received, mut vote_delays_us, .. } = ask(processes, &Instruction::Report)?;
    vote_delays_us.sort();
    let vote_ms = |percent: usize| {
        vote_delays_us
            .get(vote_delays_us.len() * percent / 100)
            .map_or(f64::NAN, |us| *us as f64 / 1e3)
    };
    let gb = (received * load.bytes as u64) as f64 / 1e9;
    println!(
        "{name:8} {received:8} of {sent:8} arrived, {:7.1} us each, {:6.2} s/GB, {:5.2} GB/s, \
         votes {:.1}/{:.1} ms, {:.0} MB",
        cpu * 1e6 / received as f64,
        cpu / gb,
        gb / seconds as f64,
        vote_ms(50),
        vote_ms(99),
        resident_mb(processes)?,
    );
    Ok(())
}

fn signal(processes: &[Process], signal: &str) -> Result<()> {
    let pids = processes.iter().map(|process| process.child.id().to_string());
    ensure!(Command::new("kill").arg(signal).args(pids).status()?.success(), "kill failed");
    Ok(())
}

/// Sent to the frozen too, so a quarter of it should not arrive.
const FROZEN_LOAD: Load = Load { every_ms: 500, peers: 1, count: 64, bytes: 26_000 };

fn loads(nodes: usize) -> Vec<(&'static str, Load)> {
    let load = |every_ms, peers, count, bytes| Load { every_ms, peers, count, bytes };
    if nodes == 2 {
        return vec![("small", load(1, 1, 200, 200)), ("saturate", load(1, 1, 128, 26_000))];
    }
    vec![
        ("small", load(100, 10, 1, 200)),
        ("small x8", load(100, 10, 8, 200)),
        ("chunks", load(100, 10, 1, 26_000)),
        ("to all", load(4000, nodes, 1, 26_000)),
        ("burst", load(1000, 1, 64, 26_000)),
        ("bundles", load(1000, 1, 1, 1 << 20)),
    ]
}

/// CPU time is both ends' together. Memory is the mean resident set of a whole process.
pub fn main(join: Join) -> Result<()> {
    let args = Args::parse();
    if let (Some(index), Some(dir)) = (args.node, &args.dir) {
        return node::run(join, index, args.nodes, args.port, dir);
    }
    rlimit::increase_nofile_limit(u64::MAX)?;
    // The runtime syncs its directory's whole file system when it starts.
    let (dir, start) = (tempfile::tempdir_in("/dev/shm")?, Instant::now());
    let started = (0..args.nodes).map(|index| Process::start(&args, index, dir.path()));
    let mut processes = started.collect::<Result<Vec<_>>>()?;
    ask(&mut processes, &Instruction::Connect)?;
    let (cpu, mb) = (cpu_seconds(&processes)?, resident_mb(&processes)?);
    println!("connected in {:.1?}, {cpu:.0} CPU s, {mb:.0} MB", start.elapsed());
    for (name, load) in loads(args.nodes) {
        measure(&mut processes, name, load, args.seconds)?;
    }

    let live = args.nodes * 3 / 4;
    signal(&processes[live..], "-STOP")?;
    measure(&mut processes[..live], "frozen", FROZEN_LOAD, 4 * args.seconds)?;
    signal(&processes[live..], "-CONT")?;
    let start = Instant::now();
    ask(&mut processes, &Instruction::Connect)?;
    println!("a frozen quarter rejoined in {:.1?}", start.elapsed());

    // Long enough for the others to have backed off.
    processes.truncate(live);
    sleep(Duration::from_secs(2 * args.seconds));
    let before = cpu_seconds(&processes)?;
    sleep(Duration::from_secs(args.seconds));
    let cores = (cpu_seconds(&processes)? - before) / args.seconds as f64;
    println!("idle with a quarter dead: {cores:.2} cores");
    let start = Instant::now();
    for index in processes.len()..args.nodes {
        processes.push(Process::start(&args, index, dir.path())?);
    }
    ask(&mut processes, &Instruction::Connect)?;
    println!("they rejoined in {:.1?}", start.elapsed());
    Ok(())
}
