//! Measures the relay chain alone, one process for each validator, on loopback (Linux only).
//!
//!     cargo run --release -p lattice-consensus --example network -- --validators 600 --freeze 150

use anyhow::{Context as _, Result, bail};
use clap::Parser;
use commonware_runtime::{Clock, Metrics, Runner as _, Supervisor, tokio as runtime};
use lattice_consensus::{Mode, Update};
use lattice_net::{Threads, mesh, now_ms};
use lattice_protocol::{Digest, Entry, Nonce, Params, Signed, ValidatorKeys, ValidatorSet, deal};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use std::{
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::Arc,
    thread::sleep,
    time::{Duration, UNIX_EPOCH},
};

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 100)]
    validators: u16,
    #[arg(long = "pace-ms", value_name = "PACE_MS", default_value_t = 1000)]
    block_time_ms: u32,
    /// The length of each phase.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Signed entries that the whole network submits each second.
    #[arg(long, default_value_t = 5)]
    entries: u64,
    /// Validators to stop with SIGSTOP for a second phase, and to wake for a third.
    #[arg(long, default_value_t = 0)]
    freeze: usize,
    #[arg(long, default_value_t = 21_000)]
    port: u16,
    /// Run as the validator that lives in this directory.
    #[arg(long, hide = true)]
    child: Option<PathBuf>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let Some(home) = args.child.clone() else { return measure(&args) };
    // It ends with its parent, however that ends.
    std::thread::spawn(|| {
        let _ = std::io::stdin().read_line(&mut String::new());
        std::process::exit(0);
    });
    let config = runtime::Config::new().with_storage_directory(home.join("data"));
    runtime::Runner::new(config.with_worker_threads(1))
        .start(|context| validate(context, home, args.entries))
}

/// Prints one line for each event: its name, the time, and a number.
async fn validate(mut context: runtime::Context, home: PathBuf, entries: u64) -> Result<()> {
    let validator_set = ValidatorSet::from_json(&fs::read(home.join("../genesis.json"))?)?;
    let keys: ValidatorKeys = serde_json::from_slice(&fs::read(home.join("keys.json"))?)?;
    let identity = keys.seed.identity();
    let me = validator_set.index_of(&identity.public()).context("not a validator")?;
    let door = mesh::listen(validator_set.genesis().validators[usize::from(me)].address.parse()?)?;
    lattice_consensus::found(context.child("found")).await?;
    let network = mesh::start(&context, door, mesh::Config::new(&validator_set, identity.clone()))?;
    let [engine_inbox, consensus_inbox, _duty, _bulk] = network.inboxes;
    let (links, workers) = (network.links, Arc::new(Threads::start(1)?));
    let config = lattice_consensus::Config {
        policy: Default::default(),
        validator_set: validator_set.clone(),
        keys,
        me,
        links,
        workers,
        engine_inbox,
        consensus_inbox,
        waits_for_reads: false,
    };
    let (consensus, mut updates) = lattice_consensus::start(context.child("log"), config).await?;

    let gap_ms = 2000 * validator_set.thresholds().size() as u64 / entries.max(1);
    let mut due_ms = now_ms(&context) + context.next_u64() % gap_ms;
    let mut submitted = None;
    loop {
        let update = tokio::select! {
            update = updates.recv() => update.context("the log has stopped")?,
            () = context.sleep_until(UNIX_EPOCH + Duration::from_millis(due_ms)) => {
                let body = Nonce { validator: me, number: due_ms, nonce: Digest::of("load", &due_ms) };
                if submitted.is_none() {
                    submitted = Some((body.nonce, now_ms(&context)));
                    consensus.submit(Entry::Nonce(Signed::new(&validator_set, &identity, body)));
                }
                due_ms = now_ms(&context) + context.next_u64() % gap_ms;
                continue;
            }
        };
        let now_ms = now_ms(&context);
        match update {
            Update::Finalized(block) => {
                consensus.archived(block.header.height);
                println!("final {now_ms} {}", now_ms.saturating_sub(block.header.time_ms));
                if let Some(it) = submitted.take_if(|it| block.state.nonce(me) == Some(it.0)) {
                    println!("entry {now_ms} {}", now_ms - it.1);
                }
                if me == 0 && block.header.height % 16 == 0 {
                    fs::write(home.join("metrics.txt"), context.encode())?;
                }
            }
            Update::Mode(Mode::Voting) => println!("voting {now_ms} 0"),
            Update::Failed(why) => bail!(why),
            Update::Mode(_) | Update::State(_) => {}
        }
    }
}

struct Validator {
    process: Child,
    events: PathBuf,
}

impl Drop for Validator {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Validator {
    fn start(home: &Path, keys: &ValidatorKeys, entries: u64) -> Result<Self> {
        fs::create_dir(home)?;
        fs::write(home.join("keys.json"), serde_json::to_vec(keys)?)?;
        let events = home.join("events.txt");
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("--child").arg(home).args(["--entries", &entries.to_string()]);
        let process = command.stdin(Stdio::piped()).stdout(fs::File::create(&events)?).spawn()?;
        Ok(Self { process, events })
    }

    /// The times and numbers of its events of one kind.
    fn events(&self, kind: &str, since_ms: u64) -> Vec<(u64, u64)> {
        let parse = |line: &str| {
            let (at_ms, number) = line.strip_prefix(kind)?.trim().split_once(' ')?;
            Some((at_ms.parse().ok().filter(|&at_ms| at_ms >= since_ms)?, number.parse().ok()?))
        };
        fs::read_to_string(&self.events).unwrap_or_default().lines().filter_map(parse).collect()
    }

    /// Milliseconds of user and system time, and resident KiB.
    fn usage(&self) -> [u64; 3] {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.process.id()));
        let stat = stat.unwrap_or_default();
        let field = |index| stat.split(' ').nth(index).and_then(|it| it.parse().ok()).unwrap_or(0);
        [field(13) * 10, field(14) * 10, field(23) * 4]
    }
}

fn clock_ms() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

fn spread(values: impl Iterator<Item = u64>) -> String {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    let at = |percent: usize| values.get(values.len().saturating_sub(1) * percent / 100);
    [50, 99, 100].map(|percent| at(percent).map_or("-".into(), u64::to_string)).join("/")
}

fn phase(name: &str, running: &[Validator], seconds: u64) {
    let total = |index: usize| running.iter().map(|it| it.usage()[index]).sum::<u64>() as f64;
    let (began_ms, before) = (clock_ms(), [total(0), total(1)]);
    sleep(Duration::from_secs(seconds));
    let all = |kind| running.iter().flat_map(move |it| it.events(kind, began_ms));
    let first = running[0].events("final", began_ms);
    let shares = (running.len() * first.len().max(1)) as f64;
    println!("{name}: {} blocks in {seconds} s; p50/p99/max in ms:", first.len());
    println!("  proposal to final {}", spread(all("final").map(|it| it.1)));
    println!("  entry to final    {}", spread(all("entry").map(|it| it.1)));
    println!("  between blocks    {}", spread(first.windows(2).map(|it| it[1].0 - it[0].0)));
    println!("  back to voting    {}", spread(all("voting").map(|it| it.0 - began_ms)));
    let (user, system) = ((total(0) - before[0]) / shares, (total(1) - before[1]) / shares);
    let megabytes = total(2) / 1024.0 / running.len() as f64;
    println!("  each validator: {user:.1} + {system:.1} ms of CPU a block, {megabytes:.0} MB");
}

fn signal(name: &str, validators: &[Validator]) -> Result<()> {
    let ids = validators.iter().map(|it| it.process.id().to_string());
    Command::new("sh").args(["-c", "kill \"$@\"", "kill", name]).args(ids).status()?;
    Ok(())
}

fn measure(args: &Args) -> Result<()> {
    let place = |index| (format!("127.0.0.1:{}", args.port + index), String::new());
    let (mut rng, params) =
        (ChaCha20Rng::seed_from_u64(clock_ms()), Params::with_block_time(args.block_time_ms));
    let founded = deal(&mut rng, args.validators, params, Vec::new(), place);
    let root = tempfile::tempdir()?;
    fs::write(root.path().join("genesis.json"), founded.genesis.to_json())?;
    let start = |(index, keys): (usize, _)| {
        Validator::start(&root.path().join(index.to_string()), keys, args.entries)
    };
    let began_ms = clock_ms();
    let all = founded.validators.iter().enumerate().map(start).collect::<Result<Vec<_>>>()?;
    while !all.iter().all(|validator| validator.events("final", 0).len() > 8) {
        anyhow::ensure!(clock_ms() < began_ms + 120_000, "the network did not start");
        sleep(Duration::from_millis(250));
    }
    println!("all had nine blocks after {} ms, in {:?}", clock_ms() - began_ms, root.path());
    phase("healthy", &all, args.seconds);
    if args.freeze > 0 {
        let (running, frozen) = all.split_at(all.len() - args.freeze);
        signal("-STOP", frozen)?;
        phase("frozen", running, args.seconds);
        signal("-CONT", frozen)?;
        phase("woken", &all, args.seconds / 2);
    }
    let metrics = fs::read_to_string(root.path().join("0/metrics.txt")).unwrap_or_default();
    let ours = |line: &&str| line.starts_with("log_") && line.matches('_').count() == 2;
    println!("validator 0: {}", Vec::from_iter(metrics.lines().filter(ours)).join(", "));
    Ok(())
}
