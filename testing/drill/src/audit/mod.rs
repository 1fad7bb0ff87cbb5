//! Checks every promise against what was recorded, and takes no validator's word for anything.
//!
//! Nothing here does I/O. A [`Ledger`] and a [`Witness`] turn relay blocks and overheard messages
//! into the facts of a [`HostRecord`]; [`Evidence`] joins the records of all hosts and judges them.

mod certificate;
mod ledger;
mod promises;
mod witness;

pub use lattice_scenario::score::MAX_LAG_MS;
pub use ledger::Ledger;
pub use witness::Witness;

use crate::{
    plan::Plan,
    record::{HostRecord, Included, Rebuild, Sent},
};
use lattice_protocol::{BlockId, ChainName, RulingKind, ValidatorIndex};
use promises::{LIVENESS, Promise, SAFETY};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// How many breaches of one promise are spelt out.
const EXAMPLES: usize = 5;

/// The records of one run, joined.
pub struct Evidence<'a> {
    pub records: &'a [HostRecord],
    pub plan: Plan,
    pub sent: BTreeMap<BlockId, &'a Sent>,
    pub rebuilds: BTreeMap<BlockId, &'a Rebuild>,
    /// See [`Plan::quorate`].
    pub quorate: Vec<Range<u64>>,
}

/// An honest producer's block that fell due, whether or not it was ever handed in.
#[derive(Clone, Copy)]
pub struct Wait<'a> {
    pub chain: &'a ChainName,
    pub due_ms: u64,
    pub sent: Option<&'a Sent>,
}

impl Wait<'_> {
    pub fn final_ms(&self) -> Option<u64> {
        self.sent?.final_ms
    }

    /// A final block whose acceptance its producer missed counts from when it was ready to hand in.
    pub fn accepted_ms(&self) -> Option<u64> {
        let sent = self.sent?;
        sent.accepted_ms.or(sent.final_ms.and(Some(sent.ready_ms)))
    }

    /// Whether it became final while the load lasted.
    pub fn is_served(&self, plan: &Plan) -> bool {
        self.final_ms().is_some_and(|at_ms| at_ms <= plan.duration_ms)
    }

    /// Infinite for a block that never became final.
    pub fn seconds(&self) -> f64 {
        self.final_ms().map_or(f64::INFINITY, |at| at.saturating_sub(self.due_ms) as f64 / 1000.0)
    }
}

impl<'a> Evidence<'a> {
    /// `None` without records.
    pub fn new(records: &'a [HostRecord]) -> Option<Self> {
        let plan = Plan::new(&records.first()?.scenario);
        let sent = records.iter().flat_map(|record| &record.sent);
        let rebuilds = records.iter().flat_map(|record| &record.rebuilds);
        Some(Self {
            records,
            quorate: plan.quorate(),
            plan,
            sent: sent.map(|sent| (sent.id, sent)).collect(),
            rebuilds: rebuilds.map(|rebuild| (rebuild.id, rebuild)).collect(),
        })
    }

    /// Each broken promise, with examples.
    pub fn violations(&self) -> Vec<String> {
        [self.safety_violations(), self.liveness_violations()].concat()
    }

    /// Only the promises that nothing wrong happens.
    pub fn safety_violations(&self) -> Vec<String> {
        self.breaches(&SAFETY)
    }

    /// Only the promises that something happens in time.
    pub fn liveness_violations(&self) -> Vec<String> {
        self.breaches(&LIVENESS)
    }

    fn breaches(&self, promises: &[Promise]) -> Vec<String> {
        let mut violations = Vec::new();
        for (promise, check) in promises {
            let mut breaches = check(self);
            breaches.dedup();
            let more = breaches.len().saturating_sub(EXAMPLES);
            breaches.truncate(EXAMPLES);
            breaches.extend((more > 0).then(|| format!("and {more} more")));
            violations.extend(breaches.into_iter().map(|breach| format!("{promise}: {breach}")));
        }
        violations
    }

    pub fn first(&self) -> &'a HostRecord {
        &self.records[0]
    }

    pub fn blocks(&self) -> impl Iterator<Item = &'a Included> + use<'a> {
        self.records.iter().flat_map(|record| &record.log.blocks)
    }

    pub fn validators_of(&self, block: &Included) -> usize {
        if block.validators > 0 { block.validators } else { self.plan.thresholds.size() }
    }

    pub fn finals(&self) -> impl Iterator<Item = BlockId> + use<'a> {
        let finals = self.blocks().filter(|block| block.ended_as(RulingKind::Final));
        finals.map(|block| block.header.id())
    }

    pub fn disabled(&self) -> BTreeSet<ValidatorIndex> {
        self.records.iter().flat_map(|record| &record.log.disabled).copied().collect()
    }

    /// Whether its producer made it so, or the audit's own run of it failed.
    pub fn is_invalid(&self, id: &BlockId) -> bool {
        self.sent.get(id).is_some_and(|sent| sent.flaw.is_some())
            || self.rebuilds.get(id).is_some_and(|rebuild| rebuild.valid == Some(false))
    }

    pub fn waits(&self) -> Vec<Wait<'_>> {
        let sent: BTreeMap<_, _> = self.sent.values().map(|&s| ((&s.chain, s.due_ms), s)).collect();
        let honest = self.plan.chains.iter().filter(|chain| chain.is_honest());
        let due =
            honest.flat_map(|chain| chain.turns.iter().map(|turn| (&chain.name, turn.due_ms)));
        due.map(|key| Wait { chain: key.0, due_ms: key.1, sent: sent.get(&key).copied() }).collect()
    }

    pub fn ended_ms(&self) -> u64 {
        self.records.iter().map(|record| record.ended_ms).max().unwrap_or(0)
    }

    /// A relay time on the scenario's clock.
    pub fn on_clock(&self, relay_ms: u64) -> u64 {
        relay_ms.saturating_sub(self.first().started_ms)
    }

    /// The longest unbroken part of `span` in which a quorum was honest and connected.
    pub fn quorate_ms(&self, span: Range<u64>) -> u64 {
        lattice_scenario::score::quorate_ms(&self.quorate, span)
    }
}
