//! The options of one scripted run.

use super::{Script, departures, measure, script::ENGINE_FACTOR};
use crate::{Hardware, Hosts, Setup, Sharing};
use lattice_policy::Config;
use lattice_protocol::Params;
use lattice_scenario::score::Class;
use serde::Deserialize;
use std::{
    collections::BTreeMap, error::Error, fs, num::NonZeroU32, num::NonZeroUsize, path::PathBuf,
};

type Fallible<T> = Result<T, Box<dyn Error>>;

#[derive(clap::Args)]
#[command(next_help_heading = "One scripted run")]
pub struct Scripted {
    /// Play a drill's scenario file on simulated hardware, and print its figures.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["seeds", "large", "replay", "fuzz"])]
    pub scenario: Option<PathBuf>,
    /// Fail where a drill would: on a wait of 60 s, or a line of `[expect]` that does not hold.
    // It is off so that a run with other options can give its figures without failing. Turn it on
    // to judge a scenario. There is no gain to measure, and no journal entry covers it.
    #[arg(long, requires = "scenario")]
    expect: bool,
    /// Instead of the file's.
    #[arg(long, requires = "scenario")]
    seed: Option<u64>,
    /// Instead of the file's.
    #[arg(long, requires = "scenario")]
    validators: Option<usize>,
    /// Instead of the file's.
    #[arg(long, requires = "scenario")]
    duration_s: Option<f64>,
    /// The least time between two relay blocks.
    #[arg(long = "pace-ms", value_name = "PACE_MS", default_value_t = Params::default().block_time_ms)]
    block_time_ms: u32,
    /// Replace a value of the policy's `Config`, as in `spare_checkers=4`. It can be repeated.
    #[arg(long, value_name = "NAME=VALUE", requires = "scenario")]
    set: Vec<String>,
    /// Start as the first aligned blocks fall due, so that faults meet the bursts as in a drill.
    // `Setup::drill_clock` says what it gains, why it is off and when to turn it on.
    #[arg(long, requires = "scenario")]
    drill_clock: bool,
    /// Where the product cannot carry the scenario, play the nearest load that it can.
    // It gives figures for `full-target` today. It is off because they are not those of the load
    // that the file names. See `journal/decisions/testing/simulated-event-loop.md`.
    #[arg(long, requires = "scenario", conflicts_with = "expect")]
    nearest: bool,
    /// What a millisecond of `work_ms` takes, in milliseconds. The default is our engine's.
    #[arg(long, default_value_t = ENGINE_FACTOR, requires = "scenario", conflicts_with = "expect")]
    engine_factor: f64,
    /// Save memory and time: each byte of a bundle stands for this many. Without it, a run whose
    /// bundles have over 1 GiB in all gets `--scale 64`, and `--threads` unless it has `--cores`.
    #[arg(long, requires = "scenario")]
    scale: Option<NonZeroU32>,
    /// Save time: search no disk for what a validator signed, and rebuild each valid block once.
    // `Setup::quick` says what it gains, why it is off and when to turn it on.
    #[arg(long, requires = "scenario")]
    quick: bool,
    /// Write the stages of each final block to this file, as CSV.
    #[arg(long, value_name = "FILE", requires = "scenario")]
    blocks: Option<PathBuf>,
    /// Save time: run the validators on 16 threads. It implies --quick.
    // `Setup::is_sharded` says what it gains, why it is off and when to turn it on.
    #[arg(long, requires = "scenario", conflicts_with = "cores")]
    threads: bool,
    #[command(flatten)]
    links: LinkOptions,
    #[command(flatten)]
    machines: MachineOptions,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A scripted run's links")]
struct LinkOptions {
    /// Instead of the file's [default: 100].
    #[arg(long, requires = "scenario")]
    round_trip_ms: Option<f64>,
    /// Instead of the file's [default: 500].
    #[arg(long, requires = "scenario")]
    mbit_s: Option<f64>,
    /// Connections start slowly, and again after idleness, as with Linux's default settings.
    // `Hardware::slow_start` says what it gains, why it is off and when to turn it on.
    #[arg(long, requires = "scenario")]
    slow_start: bool,
    /// They start slowly only once, as with `tcp_slow_start_after_idle=0`.
    // `Hardware::stays_warm` says what it gains, why it is off and when to turn it on.
    #[arg(long, requires = "slow_start")]
    stay_warm: bool,
    /// The links' speeds lie evenly between so much below the stated one and as much above it.
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..100))]
    uneven_links: u64,
    /// How connections share a link.
    #[arg(long, value_enum, default_value = "fair", requires = "scenario")]
    sharing: Sharing,
    /// What a packet of up to 16 KiB takes of a link, besides the time for its bytes.
    #[arg(long, default_value_t = 0, requires = "scenario")]
    packet_us: u64,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A scripted run's machines")]
struct MachineOptions {
    /// Each validator's workers for checks, unless the file has `[hardware]`.
    #[arg(long, default_value_t = Hardware::REFERENCE.checkers)]
    checkers: usize,
    /// The validators share hosts with this many cores each, and messages cost CPU time.
    // `Setup::hosts` says what it gains, why it is off and when to turn it on.
    #[arg(long, requires = "scenario")]
    cores: Option<f64>,
    /// How many such hosts there are.
    #[arg(long, default_value = "1", requires = "cores")]
    hosts: NonZeroUsize,
    /// The CPU time of one message at each end. `journal/decisions/network/mesh.md` has about 70 for both.
    #[arg(long, default_value_t = 35, requires = "cores")]
    message_us: u64,
    /// How many of the hosts are slow.
    // `Setup::hosts` says what it gains, why it is off and when to turn it on.
    #[arg(long, default_value_t = 0, requires = "cores")]
    slow_hosts: usize,
    /// How many times as long their work takes.
    #[arg(long, default_value_t = 2.0, requires = "slow_hosts")]
    slowdown: f64,
    /// Each validator has a rented machine of two cores, with default TCP. It sets all of the above.
    // It comes within a tenth of real machines, where the default is a third too fast. It is off since it
    // runs on one thread, and the target's machines are larger. Turn it on to foretell a drill on such
    // machines. See `journal/measurements/what-the-simulator-flatters.md`.
    #[arg(long, requires = "scenario", conflicts_with_all = ["cores", "checkers", "threads"])]
    rented: bool,
}

impl MachineOptions {
    fn checkers(&self) -> usize {
        if self.rented { 2 } else { self.checkers }
    }
}

impl Scripted {
    /// Plays the scenario, if there is one, and prints its figures.
    pub fn run(&self, print_counts: bool) -> Fallible<()> {
        let Some(file) = &self.scenario else { return Ok(()) };
        let script = self.amend(Script::parse(&fs::read_to_string(file)?)?);
        let mut notes = script.omissions();
        let (block_time_ms, checkers) = (self.block_time_ms, self.machines.checkers());
        let mut plan = if self.nearest {
            let (plan, refusal) = script.plan_at_any_rate(block_time_ms, checkers)?;
            notes.extend(refusal);
            plan
        } else {
            script.plan(block_time_ms, checkers)?
        };
        self.equip(&script, &mut plan.setup)?;
        notes.extend(departures::of_setup(&plan.setup));
        let (name, size) = (&script.scenario.name, plan.setup.validators);
        let hardware = plan.setup.hardware.unwrap_or(Hardware::REFERENCE);
        println!("{name}: {size} validators, a pace of {} ms, {hardware:?}", self.block_time_ms);
        notes.iter().for_each(|note| println!("note: {note}"));
        let figures = measure(&plan).map_err(|failure| format!("{failure:?}"))?;
        print_classes(&figures.classes(&script.scenario));
        print!("{figures}");
        if let Some(file) = &self.blocks {
            fs::write(file, figures.blocks_csv())?;
        }
        if print_counts {
            figures.counts.0.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
        }
        let misses = figures.misses(&script.scenario);
        if self.expect && !misses.is_empty() {
            return Err(misses.join("\n").into());
        }
        Ok(())
    }

    fn amend(&self, mut script: Script) -> Script {
        script.engine_factor = self.engine_factor;
        let scenario = &mut script.scenario;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.validators = self.validators.unwrap_or(scenario.validators);
        scenario.duration_s = self.duration_s.unwrap_or(scenario.duration_s);
        let network = scenario.network.get_or_insert_default();
        network.round_trip_ms = self.links.round_trip_ms.or(network.round_trip_ms);
        network.mbit_s = self.links.mbit_s.or(network.mbit_s);
        network.slow_start |= self.links.slow_start || self.machines.rented;
        script
    }

    fn equip(&self, script: &Script, setup: &mut Setup) -> Fallible<()> {
        let MachineOptions { cores, hosts, message_us, slow_hosts, slowdown, .. } = self.machines;
        if cores.is_some_and(|cores| !(0.01..=1e6).contains(&cores)) {
            return Err("--cores must be 0.01 to a million".into());
        }
        if slow_hosts > hosts.get() || !(1.0..=1000.0).contains(&slowdown) {
            return Err("--slow-hosts must be at most --hosts, and --slowdown 1 to 1000".into());
        }
        let is_large = self.scale.is_none() && script.is_large();
        setup.is_sharded = self.threads || is_large && cores.is_none() && !self.machines.rented;
        setup.quick = self.quick || setup.is_sharded;
        setup.hosts = cores.map(|cores| Hosts {
            count: hosts.get(),
            cores,
            message_us,
            slow: slow_hosts,
            slowdown,
        });
        if self.machines.rented {
            setup.hosts = Some(Hosts::rented(setup.validators.into()));
        }
        setup.drill_clock = self.drill_clock;
        if let Some(hardware) = &mut setup.hardware {
            hardware.stays_warm = self.links.stay_warm;
            hardware.sharing = self.links.sharing;
            hardware.uneven_percent = self.links.uneven_links;
            hardware.packet_us = self.links.packet_us;
        }
        for assignment in &self.set {
            set(&mut setup.policy, assignment).map_err(|why| format!("{assignment}: {why}"))?;
        }
        let unasked = if is_large { departures::LARGE_RUNS_SCALE } else { 1 };
        let scale = self.scale.map_or(unasked, NonZeroU32::get);
        setup.scale_bundles(scale);
        // Tests keep the impatient collectors with which their limits were set.
        let bytes_per_ms = &mut setup.policy.check_bytes_per_ms;
        *bytes_per_ms = bytes_per_ms.div_ceil(scale.into());
        Ok(())
    }
}

fn print_classes(classes: &BTreeMap<String, Class>) {
    if classes.is_empty() {
        return;
    }
    let titles = ["due", "final", "p50", "p99", "max", "limit"].map(|title| format!("{title:>8}"));
    println!("\n{:24}{}", "the wait by class, s", titles.concat());
    for (name, Class { due, r#final: finals, p50, p99, max, limit, .. }) in classes {
        let limit = limit.map_or(String::new(), |limit| format!("{limit:8.2}"));
        println!("  {name:22}{due:8}{finals:8}{p50:8.2}{p99:8.2}{max:8.2}{limit}");
    }
    println!();
}

/// The value is written as in TOML.
fn set(policy: &mut Config, assignment: &str) -> Fallible<()> {
    let (name, value) = assignment.split_once('=').ok_or("it must be NAME=VALUE")?;
    let value = toml::de::ValueDeserializer::parse(value)?;
    macro_rules! fields {
        ($($field:ident),*) => {
            match name {
                $(stringify!($field) => policy.$field = Deserialize::deserialize(value)?,)*
                _ => return Err("the policy has no such value".into()),
            }
        };
    }
    include!(concat!(env!("OUT_DIR"), "/fields.rs"));
    Ok(())
}

#[test]
fn a_value_of_the_policy_is_set_by_its_name() {
    let mut policy = Config::default();
    set(&mut policy, "spare_checkers=41").unwrap();
    assert_eq!(policy.spare_checkers, 41);
    for wrong in ["spare_checkers=many", "spare_checkers=-1", "unheard_of=1", "spare_checkers"] {
        assert!(set(&mut policy, wrong).is_err(), "{wrong}");
    }
}
