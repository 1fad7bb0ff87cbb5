//! A scenario file: the network, its load, its attackers, its faults and what is expected of it.
//!
//! Drills and the simulator both read it here, follow its [`plan`], and apply its [`score`].

mod chains;
mod changes;
mod draws;
mod features;
pub mod plan;
mod regions;
pub mod score;
mod seating;
pub mod slow_start;

pub use chains::{Chains, Peak, Phase, Producer};
pub use changes::{Operator, Turnover};
pub use draws::Draws;
pub use features::Feature;
pub use regions::Region;
pub use seating::Seating;

use lattice_adversary::Behaviour;
use lattice_protocol::{MAX_CPU_MS, MAX_VALIDATORS, Machines, Reservation};
use serde::{Deserialize, Serialize};
use std::path::Path;

const MAX_CHAINS: usize = 1000;
const MAX_CORES: usize = 1024;
const MAX_DURATION_S: f64 = 86_400.0;

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("the scenario cannot be read: {0}")]
    Unreadable(#[from] std::io::Error),
    #[error("the scenario is malformed: {0}")]
    Malformed(#[from] toml::de::Error),
    #[error("the scenario makes no sense: {0}")]
    Senseless(&'static str),
    #[error("the scenario needs {}, which cannot be played yet", features::list(.0))]
    Lacks(Vec<Feature>),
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
    // refused in part. There is no gain to measure. See `journal/reviews/changed-tests.md`.
    #[serde(default)]
    pub overloaded: bool,
    /// Without it, producers hand their blocks to the backers themselves.
    pub through: Option<Through>,
    /// Without it, the genesis is fitted to the load.
    pub hardware: Option<Hardware>,
    pub network: Option<Links>,
    pub strangers: Option<Strangers>,
    #[serde(default)]
    pub chains: Vec<Chains>,
    #[serde(default)]
    pub adversaries: Vec<Adversaries>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub changes: Vec<Change>,
    #[serde(default)]
    pub expect: Expect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Through {
    /// Honest producers post to gateways over HTTP, and verify the proofs that they get there.
    Gateway,
}

/// The validators' machines. The genesis is made for them, and nothing is fitted to the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hardware {
    pub cores: usize,
}

/// A change of the validators, which the owners agree on at `at_s`. It falls on honest ones.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    pub at_s: f64,
    #[serde(default)]
    pub leave: usize,
    #[serde(default)]
    pub join: usize,
    #[serde(default)]
    pub new_keys: usize,
}

/// The link that the drill puts in front of each validator and each producer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Links {
    /// A drill adds it to that of the real network.
    pub round_trip_ms: Option<f64>,
    /// In place of `round_trip_ms`: each machine is in a [`Region`].
    // It shows what the farthest members of a quorum cost. It is off because the scenarios' limits
    // were set for one round trip. Turn it on to predict a network that spans the world. See
    // `journal/decisions/testing/honest-drills.md`.
    pub regions: bool,
    /// Each way, for all its traffic, with the packets' headers.
    pub mbit_s: Option<f64>,
    /// Connections start slowly, and again after idleness, as with Linux's default settings.
    // It shows the largest single cost for users: after idleness 5 MiB take 895 ms and not about
    // 200, at 100 ms and 500 Mbit/s. It is off because the scenarios' limits and earlier figures
    // were set without it. Turn it on to predict machines that have neither BBR nor tuned settings.
    // See `journal/decisions/testing/gate.md` and `journal/decisions/testing/emulated-links.md`.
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
    /// It hits only validators there, and all of them if `count` is as many.
    pub region: Option<Region>,
    /// It is undone after this long.
    pub for_s: Option<f64>,
    /// It comes again so often, with victims that are drawn anew.
    pub every_s: Option<f64>,
    /// Only for [`Action::Slow`].
    pub factor: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    /// SIGKILL.
    Kill,
    /// SIGSTOP.
    Pause,
    /// Messages between its victims and the other validators vanish, and no connection closes.
    Isolate,
    /// Kills, and then restarts with an empty disk.
    Wipe,
    /// Kills, and then restarts with a copy of the disk that is up to 20 s old.
    Rollback,
    /// Each step of a check holds its worker `factor` times as long.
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
        lattice_files::read_text(path)?.parse()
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
        let cores = self.hardware.is_none_or(|it| (1..=MAX_CORES).contains(&it.cores));
        require(cores, "cores must be 1 to 1024")?;
        require(self.changes.iter().all(|it| is_time(it.at_s)), "at_s must be a time in seconds")?;
        let mut size = self.validators;
        for change in &self.changes {
            let stayers = (size - liars).checked_sub(change.leave.saturating_add(change.new_keys));
            require(
                stayers.is_some(),
                "leave and new_keys must fall on different honest validators",
            )?;
            size = (size - change.leave).saturating_add(change.join);
            let fits = (4..=MAX_VALIDATORS).contains(&size) && liars <= size / 3;
            require(
                fits,
                "a change must leave 4 to 1024 validators, of whom at most a third attack",
            )?;
        }
        let is_in_order = self.changes.is_sorted_by(|one, next| one.at_s <= next.at_s);
        let in_time =
            self.changes.iter().all(|it| it.at_s < self.duration_s) && self.changes.len() <= 32;
        require(is_in_order && in_time, "there may be 32 changes, in order and within duration_s")?;
        let is_regional = self.faults.iter().any(|fault| fault.region.is_some());
        let has_regions = !is_regional || self.needs(Feature::Regions);
        require(has_regions, "a fault's region needs regions = true under [network]")?;
        self.chains.iter().try_for_each(|group| group.check(&self.chains))?;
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

impl Hardware {
    /// The threads for checks that a validator has there by default.
    pub fn checkers(self) -> usize {
        lattice_policy::default_checkers(self.cores)
    }

    /// What a ceremony states for them, with these links.
    pub fn machines(self, links: Option<Links>) -> Machines {
        let stated = links.and_then(|links| links.mbit_s).map(|rate| rate as u32);
        Machines::new(self.cores as u32, stated.unwrap_or(Machines::default().link_mbit).max(1))
    }
}

/// What a chain reserves whose blocks run for up to this long. A producer must leave a margin.
/// One with a peak leaves little, so that what it borrows is real work, which is the worst for the pool.
pub fn reservation_for(most_ms: f64, peak: Option<Peak>) -> Reservation {
    let margin = if peak.is_some() { 1.0 } else { 1.15 };
    Reservation::full(((most_ms * margin) as u32 + 10).min(MAX_CPU_MS))
}

impl Links {
    pub const MAX_MBIT_S: f64 = 1e6;

    fn check(&self) -> Result<(), ScenarioError> {
        let delay = self.round_trip_ms.is_none_or(|ms| (0.0..=10_000.0).contains(&ms));
        require(delay, "round_trip_ms must be 0 to 10000")?;
        let one = !self.regions || self.round_trip_ms.is_none();
        require(one, "regions have their own round trips, and take no round_trip_ms")?;
        let rate = self.mbit_s.is_none_or(|rate| (0.1..=Self::MAX_MBIT_S).contains(&rate));
        require(rate, "mbit_s must be 0.1 to a million")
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
