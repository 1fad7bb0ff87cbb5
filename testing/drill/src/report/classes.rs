//! Each class of chains, scored by itself.

use super::{Figure, Stage, score::stages};
use crate::audit::{Evidence, Wait};
use serde::Serialize;
use std::collections::BTreeMap;

/// Waits are in seconds. The percentiles cover the `scored` blocks, and the rest all.
#[derive(Clone, Debug, Serialize)]
pub struct Class {
    pub p50: Figure,
    pub p99: Figure,
    pub max: Figure,
    pub due: usize,
    pub r#final: usize,
    pub scored: usize,
    pub stages_s: Vec<Stage>,
    /// How it missed its `p99_s`.
    #[serde(skip)]
    pub miss: Option<String>,
}

pub fn classes(evidence: &Evidence, all: &[Wait], scored: &[Wait]) -> BTreeMap<String, Class> {
    let chains = &evidence.plan.chains;
    let places: BTreeMap<_, _> = chains.iter().map(|chain| &chain.name).zip(0..).collect();
    let times: Vec<_> = all.iter().map(|it| (places[it.chain], it.due_ms, it.final_ms())).collect();
    let report = |(name, class): (String, lattice_scenario::score::Class)| {
        let is_own = |wait: &Wait| chains[places[wait.chain]].kind.class.as_ref() == Some(&name);
        let own: Vec<_> = scored.iter().copied().filter(is_own).collect();
        let class = Class {
            p50: Figure(class.p50),
            p99: Figure(class.p99),
            max: Figure(class.max),
            due: class.due,
            r#final: class.r#final,
            scored: class.scored,
            stages_s: stages(evidence, &own),
            miss: class.miss(&name),
        };
        (name, class)
    };
    evidence.plan.classes(&times).into_iter().map(report).collect()
}
