//! The figures of a run, and whether it passed.

mod classes;
mod page;
mod plot;
mod score;
mod summary;
mod times;
mod traffic;

pub use classes::Class;
pub use page::page;
pub use plot::plot;
pub use times::Times;
pub use traffic::{Flow, Traffic};

use crate::record::Settings;
use serde::{Serialize, Serializer};
use std::collections::BTreeMap;

/// What JSON shows for a wait that never ended, since it has no infinity.
pub const FOR_EVER_S: f64 = 1e9;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub name: String,
    pub passed: bool,
    pub violations: Vec<String>,
    /// Why the drill could not play its scenario. The run then fails, but its waits prove nothing.
    pub unplayed: Vec<String>,
    /// What this run could not check, though it may have passed.
    pub unchecked: Vec<String>,
    /// Of the first host.
    pub settings: Settings,
    pub validators: usize,
    /// Percentiles cover the blocks due from this time on.
    pub scored_from_s: Figure,
    pub blocks: Blocks,
    /// From when a block was due until its honest producer had verified its proof. Making the bundle
    /// and its head comes before that, but encoding and signing do not.
    pub wait_s: Waits,
    pub classes: BTreeMap<String, Class>,
    /// From a block's acceptance by a backer until its proof. It starts when the producer hears of
    /// that, so it can be too short: see `journal/reviews/changed-tests.md`.
    pub accepted_s: Tail,
    pub service: Service,
    /// When each shortage began and ended.
    pub shortages_s: Vec<[Figure; 2]>,
    /// The wait, from one stage to the next.
    pub stages_s: Vec<Stage>,
    /// By the validators' own clocks, if they logged their steps.
    pub times: Option<Times>,
    /// The longest recovery from a fault that was undone.
    pub recover_s: Option<Figure>,
    pub fetch_s: Percentiles,
    pub checks_per_block: Distribution,
    /// The honest checks whose approvals are in the certificate.
    pub approvals_per_block: Distribution,
    pub disputes: Disputes,
    pub punished: Punished,
    pub witnessed: Witnessed,
    /// Of the final relay blocks that were proposed during the scenario's duration.
    pub relay_block_bytes: Sizes,
    /// From one final relay block's proposal to the next one's, during the scenario's duration.
    pub relay_gap_s: Gaps,
    /// The share of its time in which an honest validator's event loop was not waiting.
    pub event_loop_busy: Distribution,
    /// Changes of the validator set that took effect.
    pub epochs: usize,
    pub traffic: Traffic,
    /// Each honest validator's average while it ran. This and the next two need Linux.
    pub cores: Distribution,
    /// Its `max` is the highest reading of any.
    pub rss_mb: Distribution,
    /// TCP's payload.
    pub mbit_s_out: Distribution,
    /// Over all hosts, on average: the honest validators together, and the drill itself.
    pub total_cores: Figure,
    pub drill_cores: Figure,
}

/// A measurement. JSON gets it rounded, and finite.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Figure(pub f64);

impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_f64((self.0.min(FOR_EVER_S) * 1e4).round() / 1e4)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Blocks {
    pub due: usize,
    pub r#final: usize,
    /// Of those, the ones whose wait ended with a quick proof.
    pub quick: usize,
    pub invalid_included: usize,
    pub invalid_final: usize,
    /// Saved blocks of any producer that came back byte for byte.
    pub rebuilt: usize,
    /// Saved blocks that a validator called expired or unknown. Within the retention that fails.
    pub gone: usize,
    pub executed_again: usize,
    pub included: usize,
    pub orphaned: usize,
    pub lapsed: usize,
    /// Of those and their descendants, how many a trial has judged.
    pub tried: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct Waits {
    pub p50: Figure,
    pub p99: Figure,
    /// Of every block, also those due before the first fault.
    pub max: Figure,
    pub worst_chain_p99: Figure,
}

#[derive(Clone, Debug, Serialize)]
pub struct Stage {
    pub until: &'static str,
    #[serde(flatten)]
    pub took: Percentiles,
    /// The mean over the slowest 1% of the final blocks. Unlike percentiles, these add up.
    pub slowest: Figure,
}

#[derive(Clone, Debug, Serialize)]
pub struct Tail {
    pub p99: Figure,
    pub max: Figure,
}

/// The blocks of an honest chain that were final when the scenario's duration ended.
#[derive(Clone, Debug, Serialize)]
pub struct Service {
    pub least: Figure,
    pub mean: Figure,
    /// The worst chain's service, as a share of the mean or of all that it asked for, if that is
    /// less.
    pub fairness: Figure,
    /// Of all chains, in the last two thirds of the duration. By then the first blocks are through.
    pub blocks_per_s: Figure,
}

#[derive(Clone, Debug, Serialize)]
pub struct Sizes {
    pub p50: u64,
    pub max: u64,
    pub count: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct Gaps {
    pub p50: Figure,
    pub p99: Figure,
    pub max: Figure,
}

#[derive(Clone, Debug, Serialize)]
pub struct Percentiles {
    pub p50: Figure,
    pub p99: Figure,
    pub count: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct Distribution {
    pub mean: Figure,
    pub max: Figure,
}

#[derive(Clone, Debug, Serialize)]
pub struct Disputes {
    pub opened: usize,
    pub valid: usize,
    pub invalid: usize,
    pub moot: usize,
    pub unfinished: usize,
    pub invalid_max_s: Figure,
}

#[derive(Clone, Debug, Serialize)]
pub struct Punished {
    pub malicious: usize,
    pub honest: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct Witnessed {
    pub statements: u64,
    /// Malicious validators that were seen to contradict themselves.
    pub two_faced: usize,
}
