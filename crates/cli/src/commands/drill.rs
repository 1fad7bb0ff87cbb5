use super::audit::{Outputs, write};
use anyhow::{Context, bail, ensure};
use lattice_drill::{HostRecord, Hosts, Run, Scenario, Tuning};
use std::path::{Path, PathBuf};

/// Play a scenario with one process for each validator, and audit what happened
#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "SCENARIO.toml")]
    scenario: PathBuf,
    #[command(flatten)]
    outputs: Outputs,
    /// Write what this host saw, for `lattice audit`
    #[arg(long, value_name = "FILE.json")]
    record: Option<PathBuf>,
    /// Where to make the folder for the validators' disks [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Keep that folder, with the validators' logs
    // It is off because the folder holds every validator's disk, whose size was not recorded. Turn
    // it on to read the logs of a drill that fails. No journal entry covers it.
    #[arg(long)]
    keep: bool,
    /// Give the scenario's `[network]` TCP's slow start, as `slow_start = true` there would
    // `Links::slow_start` says what it shows, why it is off and when to use it. See
    // `journal/decisions/testing/emulated-links.md`.
    #[arg(long)]
    slow_start: bool,
    /// Report when each step was taken, and how busy the machine was. Many machines always do
    // It shows where a wait goes. It is off on one machine, where the log lines of hundreds of
    // validators would lengthen that wait. See `journal/measurements/where-the-time-goes.md`.
    #[arg(long)]
    timeline: bool,
    #[command(flatten)]
    fit: Fit,
    #[command(flatten)]
    machines: Machines,
}

#[derive(clap::Args)]
#[command(next_help_heading = "In place of what fits this machine")]
pub struct Fit {
    /// The least time between two relay blocks
    #[arg(long = "pace-ms", value_name = "PACE_MS", env = "LATTICE_PACE_MS", value_parser = clap::value_parser!(u32).range(1..=60_000))]
    block_time_ms: Option<u32>,
    /// How long a view may last beyond the block time
    #[arg(long = "patience-ms", value_name = "PATIENCE_MS", env = "LATTICE_PATIENCE_MS", value_parser = clap::value_parser!(u32).range(1..=60_000))]
    leader_timeout_ms: Option<u32>,
    /// How long saved blocks are kept [default: 24 hours]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1000..1 << 48))]
    retention_ms: Option<u64>,
    /// Each validator's threads for checks
    #[arg(long, env = "LATTICE_CHECKERS")]
    checkers: Option<usize>,
    /// Each validator's threads for the network, the relay chain and the API
    #[arg(long, env = "LATTICE_THREADS")]
    threads: Option<usize>,
}

impl From<Fit> for Tuning {
    fn from(
        Fit { block_time_ms, leader_timeout_ms, retention_ms, checkers, threads }: Fit,
    ) -> Self {
        Self {
            block_time_ms,
            leader_timeout_ms,
            retention_ms,
            checkers,
            threads,
            logs_steps: false,
        }
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "On many machines: give each the same, but for --place")]
struct Machines {
    /// Their names, as they know each other
    #[arg(long, value_delimiter = ',', requires_all = ["place", "start_at", "record"])]
    hosts: Vec<String>,
    /// This machine's place in that list, from 0
    #[arg(long, requires = "hosts")]
    place: Option<usize>,
    /// Seconds since 1970. The scenario starts then, or as soon after as the network is ready
    #[arg(long, requires = "hosts", value_name = "UNIX")]
    start_at: Option<u32>,
    /// Every key derives from this and the start, so whoever knows both can forge anything
    #[arg(long, env = "LATTICE_DRILL_SECRET", default_value = "", hide_env_values = true)]
    secret: String,
    /// The first of the ports to use: two for each validator, and one for each machine
    #[arg(long, default_value_t = 7000)]
    first_port: u16,
}

impl Machines {
    fn hosts(self) -> Option<Hosts> {
        let (place, start_at_ms) = (self.place?, u64::from(self.start_at?) * 1000);
        let Self { hosts: names, secret, first_port, .. } = self;
        Some(Hosts { names, place, start_at_ms, secret, first_port })
    }
}

pub fn load(path: &Path) -> anyhow::Result<Scenario> {
    Scenario::load(path).with_context(|| path.display().to_string())
}

pub fn run(args: Args) -> anyhow::Result<()> {
    lattice_node::logs::init();
    let (mut scenario, hosts) = (load(&args.scenario)?, args.machines.hosts());
    if args.slow_start {
        scenario.network.get_or_insert_default().slow_start = true;
    }
    let alone = hosts.as_ref().is_none_or(|hosts| hosts.names.len() == 1);
    ensure!(alone || args.outputs.is_empty(), "of several hosts, only `lattice audit` can report");
    let parent = args.dir.unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&parent)?;
    let mut dir = tempfile::Builder::new();
    let dir = dir.prefix("lattice-drill-").disable_cleanup(args.keep).tempdir_in(parent)?;
    let play = async {
        let tuning = Tuning { logs_steps: args.timeline, ..args.fit.into() };
        let mut run = Run::start(scenario, dir.path(), hosts, tuning).await?;
        let record = run.play().await.and_then(|record| {
            write(args.record.as_deref(), serde_json::to_string(&record)?)?;
            Ok(record)
        });
        // Also after a failure, since the others' records need this host's validators.
        run.leave().await;
        record
    };
    let record: HostRecord = tokio::runtime::Runtime::new()?.block_on(async {
        let stop = lattice_node::stop_signal()?;
        tokio::select! {
            record = play => record,
            () = stop => bail!("the drill was interrupted"),
        }
    })?;
    if args.keep {
        eprintln!("The validators' disks and logs are in {}", dir.path().display());
    }
    if alone {
        return args.outputs.judge(&[record]);
    }
    println!("This host has played its part. `lattice audit` takes the records of all.");
    Ok(())
}
