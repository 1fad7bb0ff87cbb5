//! A strategy, as its file holds it. Nothing in it depends on the size of the network.

use crate::{Conduct, Hardware, Load, Setup};
use lattice_adversary::{
    Behaviour,
    reflect::{Lies, Rule, is_default},
};
use lattice_protocol::{Params, Thresholds, ValidatorIndex};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use std::{error::Error, fmt};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Strategy {
    pub seed: u64,
    /// As many of them lie as can without being needed for a quorum.
    pub validators: ValidatorIndex,
    /// For how long honest chains make blocks, once the fault is over.
    pub duration_s: u64,
    /// A short period brings new backers and a new order of leaders into a short run.
    #[serde(default, skip_serializing_if = "is_default")]
    pub period_heights: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub seats: Seats,
    /// The liars' validators sign nothing but accusations, so every honest one is needed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub abstain: bool,
    /// They abstain only once they have followed the rules for this long.
    #[serde(default, skip_serializing_if = "is_default")]
    pub abstain_after_ms: u64,
    /// Lies about blocks, which no edit of a message can tell.
    #[serde(default, skip_serializing_if = "is_default")]
    pub behaviours: Vec<Behaviour>,
    /// They take turns, so often, to accuse the oldest block that nobody has accused.
    #[serde(default, skip_serializing_if = "is_default")]
    pub accuse_every_ms: Option<u64>,
    pub honest: Chains,
    #[serde(default, skip_serializing_if = "is_default")]
    pub hostile: Option<Hostile>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub fault: Option<Fault>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub rules: Vec<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Seats {
    #[default]
    Random,
    Lowest,
    Highest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Chains {
    pub count: u32,
    pub interval_ms: u32,
    pub bundle_bytes: u32,
    pub cost_ms: u32,
}

/// Chains whose producers work with the liars.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hostile {
    pub conduct: Conduct,
    /// With this, the conduct only chooses the chains' rules. Each producer makes so many valid
    /// blocks at once, and hands them in one by one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub batch: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub gap_ms: u64,
    /// The first of a batch is handed in after all its descendants.
    #[serde(default, skip_serializing_if = "is_default")]
    pub first_last: bool,
    /// Batches go to lying backers, and not to honest ones, where a group has two of those.
    #[serde(default, skip_serializing_if = "is_default")]
    pub to_liars: bool,
    /// How often in a second the producers together repeat their newest hand-ins.
    #[serde(default, skip_serializing_if = "is_default")]
    pub repeats: u64,
    pub chains: Chains,
}

/// An ordinary fault, at the start of the run. Waits count from its end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub trouble: Trouble,
    pub for_s: u64,
    /// It strikes as many honest validators as there are liars, and not just one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub many: bool,
    /// The liars begin this long before its end.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lead_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Trouble {
    /// Cut off from all others.
    Absence,
    /// Off, after a power cut.
    Restart,
    ThinLink,
}

impl Chains {
    fn loads(self) -> impl Iterator<Item = Load> {
        (0..self.count).map(move |chain| Load {
            interval_ms: self.interval_ms,
            phase_ms: Some(chain * self.interval_ms / self.count),
            bundle_bytes: [self.bundle_bytes; 2],
            cost_ms: [self.cost_ms.into(); 2],
            ..Load::TINY
        })
    }
}

impl Strategy {
    /// Liars who tell no lie.
    pub fn new(seed: u64, validators: ValidatorIndex, duration_s: u64, honest: Chains) -> Self {
        Self {
            seed,
            validators,
            duration_s,
            period_heights: None,
            seats: Seats::Random,
            abstain: false,
            behaviours: Vec::new(),
            accuse_every_ms: None,
            abstain_after_ms: 0,
            honest,
            hostile: None,
            fault: None,
            rules: Vec::new(),
        }
    }

    pub fn parse(text: &str) -> Result<Self, Box<dyn Error>> {
        let strategy: Self = toml::from_str(text)?;
        strategy.rules.iter().try_for_each(Rule::check)?;
        Ok(strategy)
    }

    /// The same network and honest load, with silent liars and no other trouble.
    pub fn control(&self) -> Self {
        let quiet = Self::new(self.seed, self.validators, self.duration_s, self.honest);
        Self { behaviours: vec![Behaviour::Silent], ..quiet }
    }

    pub(super) fn lies(&self) -> Lies {
        let abstain_from_ms = self.abstain.then_some(self.abstain_after_ms);
        Lies { seed: self.seed, abstain_from_ms, rules: self.rules.clone() }
    }

    /// The default genesis on the reference hardware.
    pub(super) fn setup(&self) -> Setup {
        let thresholds = Thresholds::new(self.validators.into());
        let mut seats: Vec<_> = thresholds.indices().collect();
        match self.seats {
            Seats::Random => seats.shuffle(&mut ChaCha8Rng::seed_from_u64(self.seed)),
            Seats::Lowest => {}
            Seats::Highest => seats.reverse(),
        }
        seats.truncate(thresholds.size() - thresholds.quorum());
        let mut chains = vec![Conduct::Honest; self.honest.count as usize];
        let mut loads: Vec<_> = self.honest.loads().collect();
        if let Some(hostile) = self.hostile {
            // A producer of batches does nothing by itself.
            let from_ms = if hostile.batch.is_some() { u64::MAX } else { 0 };
            let active_ms = [from_ms, u64::MAX];
            loads.extend(hostile.chains.loads().map(|load| Load { active_ms, ..load }));
            chains.resize(loads.len(), hostile.conduct);
        }
        let params = Params::default();
        Setup {
            liars: seats.into_iter().map(|liar| (liar, self.behaviours.clone())).collect(),
            chains,
            loads,
            block_time_ms: params.block_time_ms,
            period_heights: self.period_heights.unwrap_or(params.period_heights),
            hardware: Some(Hardware::REFERENCE),
            ..Setup::new(self.seed, self.validators)
        }
    }
}

impl fmt::Display for Strategy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&toml::to_string(self).map_err(|_| fmt::Error)?)
    }
}
