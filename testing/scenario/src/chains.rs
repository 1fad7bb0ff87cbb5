//! The `[[chains]]` of a scenario: its load.

use crate::{ScenarioError, is_time, require};
use lattice_protocol::{MAX_BUNDLE_BYTES, MAX_PARTS, PartCount};
use serde::{Deserialize, Serialize};

const MAX_RUN_MS: f64 = 5000.0;
const MAX_ASKED_PARTS: u32 = 64;

/// Some chains that are alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Chains {
    /// Each class is scored by itself. Several groups may share one.
    pub class: Option<String>,
    /// The limit of its class.
    pub p99_s: Option<f64>,
    pub count: usize,
    pub interval_ms: u32,
    pub phase: Phase,
    /// From `peak_s[0]` to `peak_s[1]` its blocks come this often. It reserves only `interval_ms`.
    pub peak_interval_ms: Option<u32>,
    pub peak_s: Option<[f64; 2]>,
    /// Log-uniform for each block.
    pub bundle_bytes: [u32; 2],
    /// That long on this machine under our engine, so a faster engine gains nothing by it.
    pub cost_ms: Option<[f64; 2]>,
    /// In place of `cost_ms`: the steps that take that long on the reference core, compiled.
    pub work_ms: Option<[f64; 2]>,
    /// The producer may split each block into so many parts.
    pub parts: Option<u32>,
    #[serde(default)]
    pub from_s: f64,
    pub until_s: Option<f64>,
    #[serde(default)]
    pub producer: Producer,
    /// The share of its turns in which a malicious producer misbehaves. The default is all.
    pub misbehave_share: Option<f64>,
}

/// A time in which a chain's blocks come faster than it has reserved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peak {
    pub interval_ms: u32,
    pub during_ms: [u64; 2],
}

impl Peak {
    /// The pause after a block that is due at this time, if that is in the peak.
    pub fn pause_ms(self, due_ms: u64) -> Option<u64> {
        (self.during_ms[0]..self.during_ms[1]).contains(&due_ms).then_some(self.interval_ms.into())
    }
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
    /// Hands in each block when it is due, on its own newest block, and retries.
    #[default]
    Honest,
    /// Takes a wrong head or a bad encoding to colluding backers, and builds on it.
    Invalid,
    /// Hands two blocks on one parent to different backers.
    Equivocate,
    /// Exceeds its limit on size or on fuel.
    Oversize,
    /// Hands in blocks as fast as it can, and ignores being told to wait.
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

impl Producer {
    fn has_own_rules(self) -> bool {
        use Producer::*;
        matches!(self, SlowFuel | MemoryHog | SlowCompile | HostileModule | LargestModule)
    }
}

impl Chains {
    /// Its `cost_ms` or its `work_ms`. Each block's is uniform between the two ends.
    pub fn run_ms(&self) -> [f64; 2] {
        self.cost_ms.or(self.work_ms).unwrap_or_default()
    }

    pub fn peak(&self) -> Option<Peak> {
        let during_ms = self.peak_s?.map(|s| (s * 1000.0) as u64);
        Some(Peak { interval_ms: self.peak_interval_ms?, during_ms })
    }

    /// Honest producers take as many parts as the scenario and the protocol allow, and others one.
    pub fn part_count(&self) -> PartCount {
        let allowed = self.parts.filter(|_| self.producer == Producer::Honest).unwrap_or(1);
        PartCount::try_from(allowed.min(MAX_PARTS.into()) as u8).unwrap_or_default()
    }

    /// What each part takes of a block of `block_ms`.
    pub fn part_ms(&self, block_ms: f64) -> f64 {
        block_ms / f64::from(self.part_count().get())
    }

    pub(crate) fn check(&self, all: &[Self]) -> Result<(), ScenarioError> {
        let ([least, most], [cheapest, dearest]) = (self.bundle_bytes, self.run_ms());
        let sizes = 1 <= least && least <= most && most <= MAX_BUNDLE_BYTES;
        require(sizes, "bundle_bytes must be [least, most], from 1 to 10485760")?;
        let one = self.cost_ms.is_some() != self.work_ms.is_some();
        require(one, "chains need either cost_ms or work_ms")?;
        let costs = 0.0 <= cheapest && cheapest <= dearest && dearest <= MAX_RUN_MS;
        require(costs, "cost_ms and work_ms must be [least, most], from 0 to 5000")?;
        require(self.work_ms.is_none() || least >= 4, "work_ms needs bundle_bytes of at least 4")?;
        let is_plain = self.work_ms.is_none() || !self.producer.has_own_rules();
        require(is_plain, "this producer has rules of its own, so it takes cost_ms")?;
        let parts = self.parts.is_none_or(|parts| (1..=MAX_ASKED_PARTS).contains(&parts));
        require(parts, "parts must be 1 to 64")?;
        require(self.class.as_deref() != Some(""), "a class needs a name")?;
        require(self.p99_s.is_none() || self.class.is_some(), "a chain's p99_s needs a class")?;
        require(self.p99_s.is_none_or(is_time), "p99_s must be a time in seconds")?;
        let mut limits = all.iter().filter(|it| it.class == self.class).filter_map(|it| it.p99_s);
        let agreed = limits.all(|limit| self.p99_s.is_none_or(|own| own == limit));
        require(agreed, "a class can have only one p99_s")?;
        require(self.interval_ms > 0, "interval_ms must be above 0")?;
        let both = self.peak_interval_ms.is_some() == self.peak_s.is_some();
        require(both, "peak_interval_ms and peak_s go together")?;
        require(self.peak_interval_ms != Some(0), "peak_interval_ms must be above 0")?;
        let is_span = |[from, until]: [f64; 2]| is_time(from) && is_time(until) && from <= until;
        require(self.peak_s.is_none_or(is_span), "peak_s must be [from, until], in seconds")?;
        require(is_time(self.from_s), "from_s must be a time in seconds")?;
        let ordered = self.until_s.is_none_or(|until| is_time(until) && until >= self.from_s);
        require(ordered, "until_s must not come before from_s")?;
        let share = self.misbehave_share.is_none_or(|share| (0.0..=1.0).contains(&share));
        require(share, "misbehave_share must be 0 to 1")
    }
}
