//! The limits on honest blocks' waits, which a drill and the simulator apply alike.
//!
//! Times are milliseconds from the start of the scenario's clock.

use crate::{
    Expect, Scenario,
    plan::{NEVER, Plan, ms},
};

use std::{collections::BTreeMap, ops::Range};

/// With a quorum honest and connected, no block waits this long.
pub const MAX_LAG_MS: u64 = 60_000;

/// What a run measured, in seconds, for each line of [`Expect`].
#[derive(Clone, Copy, Debug)]
pub struct Measured {
    pub p99_s: f64,
    pub max_lag_s: f64,
    pub accepted_max_s: f64,
    pub recover_s: f64,
}

/// The waits of one class, in seconds. A block that never became final waited for ever.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Class {
    /// The percentiles cover the `scored` blocks, which were due from the first trouble on.
    pub p50: f64,
    pub p99: f64,
    pub scored: usize,
    pub max: f64,
    pub due: usize,
    pub r#final: usize,
    /// Its `p99_s`.
    pub limit: Option<f64>,
}

impl Class {
    pub fn miss(&self, name: &str) -> Option<String> {
        let limit = self.limit.filter(|&limit| self.p99 > limit)?;
        Some(format!("expected p99_s = {limit} of class {name}, measured {:.2}", self.p99))
    }
}

impl Plan {
    /// Scores each class by itself. `waits` has each honest block's chain, as its place in the
    /// plan, when it was due, and when it became final.
    pub fn classes(&self, waits: &[(usize, u64, Option<u64>)]) -> BTreeMap<String, Class> {
        let from_ms = self.first_trouble_ms();
        let mut limits = BTreeMap::new();
        for kind in self.chains.iter().map(|chain| &chain.kind) {
            let Some(name) = &kind.class else { continue };
            let limit: &mut Option<f64> = limits.entry(name).or_default();
            *limit = limit.or(kind.p99_s);
        }
        let score = |(name, limit): (&String, _)| {
            let (mut class, mut scored) = (Class { limit, ..Class::default() }, Vec::new());
            let own = waits.iter().filter(|it| self.chains[it.0].kind.class.as_ref() == Some(name));
            for &(_, due_ms, final_ms) in own {
                let took = |final_ms: u64| final_ms.saturating_sub(due_ms) as f64 / 1000.0;
                let wait_s = final_ms.map_or(f64::INFINITY, took);
                class.due += 1;
                class.r#final += usize::from(final_ms.is_some());
                class.max = class.max.max(wait_s);
                scored.extend((due_ms >= from_ms).then_some(wait_s));
            }
            let [p50, p99] = percentiles(&mut scored, [50, 99]);
            (name.clone(), Class { p50, p99, scored: scored.len(), ..class })
        };
        limits.into_iter().map(score).collect()
    }
}

/// By nearest rank, so that each is a value that occurred. They are 0 if there is none.
pub fn percentiles<const N: usize>(values: &mut [f64], percents: [usize; N]) -> [f64; N] {
    values.sort_by(f64::total_cmp);
    percents.map(|percent| {
        let rank = (values.len() * percent).div_ceil(100);
        rank.checked_sub(1).map_or(0.0, |index| values[index])
    })
}

impl Expect {
    /// The lines that did not hold.
    pub fn misses(&self, measured: Measured) -> Vec<String> {
        let lines = [
            ("p99_s", self.p99_s, measured.p99_s),
            ("max_lag_s", self.max_lag_s, measured.max_lag_s),
            ("accepted_max_s", self.accepted_max_s, measured.accepted_max_s),
            ("recover_within_s", self.recover_within_s, measured.recover_s),
        ];
        let miss = |(line, limit, measured): (&str, Option<f64>, f64)| {
            let limit = limit.filter(|&limit| measured > limit)?;
            Some(format!("expected {line} = {limit}, measured {measured:.2}"))
        };
        lines.into_iter().filter_map(miss).collect()
    }
}

impl Scenario {
    /// From when a block's 60 s count, if they do. No rule can bound the wait of a block that is
    /// refused for as long as an overload lasts.
    pub fn lag_from_ms(&self, due_ms: u64, accepted_ms: Option<u64>) -> Option<u64> {
        if self.overloaded { accepted_ms } else { Some(due_ms) }
    }

    /// In an overload every honest chain is owed half the mean service. `served` has each one's
    /// number of blocks that became final while the load lasted.
    pub fn is_starved(&self, chain_served: usize, served: &[usize]) -> bool {
        self.overloaded && 2 * chain_served * served.len() < served.iter().sum()
    }

    /// From the undoing of a fault, once a quorum is there to stay, until all that was due is
    /// final. `waits` has when each honest block was due, and when it became final.
    pub fn recovery_s(&self, plan: &Plan, waits: &[(u64, Option<u64>)]) -> Option<f64> {
        let stay_ms = self.expect.recover_within_s.map_or(MAX_LAG_MS, ms);
        let quorate = plan.quorate();
        let after = |undone_ms: u64| {
            quorate.iter().filter(|span| span.end > undone_ms).find_map(|span| {
                let from_ms = span.start.max(undone_ms);
                let due = waits.iter().filter(|&&(due_ms, _)| due_ms <= from_ms);
                let ends = due.map(|&(_, final_ms)| final_ms.unwrap_or(NEVER));
                let done_ms = ends.fold(from_ms, u64::max);
                let stayed = done_ms <= span.end || span.end - from_ms >= stay_ms;
                stayed.then(|| match done_ms {
                    NEVER => f64::INFINITY,
                    _ => (done_ms - from_ms) as f64 / 1000.0,
                })
            })
        };
        let undone = plan.strikes.iter().map(|strike| strike.during.end);
        undone.filter(|&at_ms| at_ms != NEVER).filter_map(after).reduce(f64::max)
    }
}

/// The longest unbroken part of `span` that lies in one of the spans of [`Plan::quorate`].
pub fn quorate_ms(quorate: &[Range<u64>], span: Range<u64>) -> u64 {
    let shared = |one: &Range<u64>| one.end.min(span.end).saturating_sub(one.start.max(span.start));
    quorate.iter().map(shared).max().unwrap_or(0)
}
