//! A scenario file: the network, its load, its attackers, its faults and what is expected of it.
//!
//! Drills and the simulator both read it here, follow its [`plan`], and apply its [`score`].

pub mod plan;
pub mod score;
pub mod slow_start;

use lattice_adversary::Behaviour;
use lattice_protocol::{MAX_BUNDLE_BYTES, MAX_VALIDATORS};
use serde::{Deserialize, Serialize};
use std::path::Path;

const MAX_CHAINS: usize = 1000;
const MAX_COST_MS: f64 = 5000.0;
const MAX_DURATION_S: f64 = 86_400.0;

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("the scenario cannot be read: {0}")]
    Unreadable(#[from] std::io::Error),
    #[error("the scenario is malformed: {0}")]
    Malformed(#[from] toml::de::Error),
    #[error("the scenario makes no sense: {0}")]
    Senseless(&'static str),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    /// Fixes the schedule. Keys and bundles are new in every run.
    pub seed: u64,
    pub duration_s: f64,
    pub validators: usize,
    /// How long saved blocks are kept, in place of 24 hours.
    pub retention_s: Option<f64>,
    /// It offers more than its machines can carry, on purpose. See [`Self::lag_from_ms`].
    // It lets a drill judge what is owed in an overload. It is off because it counts the 60 s from
    // acceptance, which is less than the promise. Turn it on only if the load is meant to be
    // refused in part. There is no gain to measure. See `journal/changed-tests.md`.
    #[serde(default)]
    pub overloaded: bool,
    pub network: Option<Links>,
    pub strangers: Option<Strangers>,
    #[serde(default)]
    pub chains: Vec<Chains>,
    #[serde(default)]
    pub adversaries: Vec<Adversaries>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub expect: Expect,
}

/// The link that the drill puts in front of each validator and each producer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Links {
    /// A drill adds it to that of the real network.
    pub round_trip_ms: Option<f64>,
    /// Each way, for all its traffic, with the packets' headers.
    pub mbit_s: Option<f64>,
    /// Connections start slowly, and again after idleness, as with Linux's default settings.
    // It shows the largest single cost for users: after idleness 5 MiB take 895 ms and not about
    // 200, at 100 ms and 500 Mbit/s. It is off because the scenarios' limits and earlier figures
    // were set without it. Turn it on to predict machines that have neither BBR nor tuned settings.
    // See `journal/gate.md` and `journal/emulated-links.md`.
    pub slow_start: bool,
}

/// Callers with no key. The rates are for each victim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Strangers {
    /// How many of each host's honest validators they flood.
    pub victims: usize,
    pub from_s: f64,
    /// Empty connections to the mesh's port.
    pub calls_per_s: u32,
    /// Long polls, each on a connection of its own.
    pub polls_per_s: u32,
}

/// Some chains that are alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Chains {
    pub count: usize,
    pub interval_ms: u32,
    pub phase: Phase,
    /// Log-uniform for each block.
    pub bundle_bytes: [u32; 2],
    /// Uniform for each block.
    pub cost_ms: [f64; 2],
    #[serde(default)]
    pub from_s: f64,
    pub until_s: Option<f64>,
    #[serde(default)]
    pub producer: Producer,
    /// The share of its turns in which a malicious producer misbehaves. The default is all.
    pub misbehave_share: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    Aligned,
    Spread,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Producer {
    #[default]
    Honest,
    Invalid,
    Equivocate,
    Oversize,
    Flood,
    /// Its owner sends the largest chain updates that it can, as fast as it can.
    OrderFlood,
    /// Its owner stores modules that never start.
    Hoard,
    /// Its rules spend their fuel on cache misses.
    SlowFuel,
    /// The same, through all the memory that a chain may have.
    MemoryHog,
    /// Its owner keeps upgrading to modules that are slow to prepare.
    SlowCompile,
    /// Its module has a function of a shape that is costly to prepare, or once was.
    HostileModule,
    /// Its module is as large and as costly to prepare as the caps allow.
    LargestModule,
}

/// Some malicious validators. All of them collude.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Adversaries {
    pub count: usize,
    #[serde(default)]
    pub from_s: f64,
    pub behaviours: Vec<Behaviour>,
}

/// Hits `count` random honest validators that are up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub action: Action,
    pub count: usize,
    pub for_s: Option<f64>,
    pub every_s: Option<f64>,
    /// Only for [`Action::Slow`].
    pub factor: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    Kill,
    Pause,
    Isolate,
    Wipe,
    Rollback,
    Slow,
}

impl Action {
    /// Whether its victims do not run while it lasts.
    pub fn stops(self) -> bool {
        !matches!(self, Self::Isolate | Self::Slow)
    }

    pub fn loses_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expect {
    pub p99_s: Option<f64>,
    pub max_lag_s: Option<f64>,
    /// The longest time from a block's acceptance by a backer until its proof.
    pub accepted_max_s: Option<f64>,
    pub recover_within_s: Option<f64>,
}

impl Scenario {
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        std::fs::read_to_string(path)?.parse()
    }

    /// Parsing does this too. It is for those who change a scenario afterwards.
    pub fn check(&self) -> Result<(), ScenarioError> {
        let chains = self.chains.iter().map(|group| group.count).fold(0, usize::saturating_add);
        let liars = self.adversaries.iter().map(|group| group.count).fold(0, usize::saturating_add);
        let Expect { p99_s, max_lag_s, accepted_max_s, recover_within_s } = self.expect;
        require((4..=MAX_VALIDATORS).contains(&self.validators), "validators must be 4 to 1024")?;
        require(is_span(self.duration_s), "duration_s must be above 0 and at most a day")?;
        require((1..=MAX_CHAINS).contains(&chains), "there must be 1 to 1000 chains")?;
        require(liars <= self.validators / 3, "at most a third of the validators may attack")?;
        let limits = [p99_s, max_lag_s, accepted_max_s, recover_within_s];
        require(limits.into_iter().flatten().all(is_time), "[expect] takes times in seconds")?;
        let retention = self.retention_s.is_none_or(|kept| is_time(kept) && kept >= 1.0);
        require(retention, "retention_s must be from 1 to a day")?;
        self.network.iter().try_for_each(Links::check)?;
        let floods = self.strangers.is_none_or(|them| them.victims > 0 && is_time(them.from_s));
        require(floods, "strangers need victims, and from_s must be a time in seconds")?;
        for group in &self.adversaries {
            require(is_time(group.from_s), "from_s must be a time in seconds")?;
            require(!group.behaviours.is_empty(), "adversaries need a behaviour")?;
        }
        self.chains.iter().try_for_each(Chains::check)?;
        self.faults.iter().try_for_each(|fault| fault.check(self.validators - liars))
    }
}

impl std::str::FromStr for Scenario {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self = toml::from_str(text)?;
        scenario.check().map(|()| scenario)
    }
}

impl Links {
    pub const MAX_MBIT_S: f64 = 1e6;

    fn check(&self) -> Result<(), ScenarioError> {
        let delay = self.round_trip_ms.is_none_or(|ms| (0.0..=10_000.0).contains(&ms));
        require(delay, "round_trip_ms must be 0 to 10000")?;
        let rate = self.mbit_s.is_none_or(|rate| (0.1..=Self::MAX_MBIT_S).contains(&rate));
        require(rate, "mbit_s must be 0.1 to a million")
    }
}

impl Chains {
    fn check(&self) -> Result<(), ScenarioError> {
        let ([least, most], [cheapest, dearest]) = (self.bundle_bytes, self.cost_ms);
        let sizes = 1 <= least && least <= most && most <= MAX_BUNDLE_BYTES;
        require(sizes, "bundle_bytes must be [least, most], from 1 to 5242880")?;
        let costs = 0.0 <= cheapest && cheapest <= dearest && dearest <= MAX_COST_MS;
        require(costs, "cost_ms must be [least, most], from 0 to 5000")?;
        require(self.interval_ms > 0, "interval_ms must be above 0")?;
        require(is_time(self.from_s), "from_s must be a time in seconds")?;
        let ordered = self.until_s.is_none_or(|until| is_time(until) && until >= self.from_s);
        require(ordered, "until_s must not come before from_s")?;
        let share = self.misbehave_share.is_none_or(|share| (0.0..=1.0).contains(&share));
        require(share, "misbehave_share must be 0 to 1")
    }
}

impl Fault {
    fn check(&self, honest: usize) -> Result<(), ScenarioError> {
        require(is_time(self.at_s), "at_s must be a time in seconds")?;
        require(self.count <= honest, "a fault hits more validators than are honest")?;
        require(self.for_s.is_none_or(is_time), "for_s must be a time in seconds")?;
        let repeats = self.every_s.is_none_or(|every| is_time(every) && every >= 0.1);
        require(repeats, "every_s must be at least 0.1")?;
        match (self.action, self.factor) {
            (Action::Slow, Some(factor)) => {
                require((1.0..=1e6).contains(&factor), "factor must be 1 to a million")
            }
            (Action::Slow, None) => require(false, "a slow fault needs a factor"),
            (_, factor) => require(factor.is_none(), "only a slow fault takes a factor"),
        }
    }
}

fn is_time(seconds: f64) -> bool {
    (0.0..=MAX_DURATION_S).contains(&seconds)
}

fn is_span(seconds: f64) -> bool {
    is_time(seconds) && seconds > 0.0
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), ScenarioError> {
    holds.then_some(()).ok_or(ScenarioError::Senseless(otherwise))
}
