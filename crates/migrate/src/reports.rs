//! What each validator says of itself in a revival.
//!
//! A letter can be copied, and shown again at any time. So nobody relies on a report that its author could
//! still take back. Such a report only tells the others that it is worth giving their own word for good.

use crate::{evidence::Offender, exchange::Exchange};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_node::ceremony::{Body, Letter};
use lattice_protocol::{Digest, ValidatorIndex, decode};
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// It has gone back to its epoch.
    Withdrawn,
    /// It has stopped, and may still go back.
    Present,
    /// It never votes in its epoch again.
    Bound,
}

/// "All that I know is in these items."
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// A later one replaces it.
    pub number: u64,
    pub stage: Stage,
    pub items: Vec<Digest>,
    /// The offenders of earlier epochs that are on its own disk.
    pub inherited: Vec<Offender>,
    /// Its disk has nothing of this epoch. The reports of version 4 end before this.
    #[borsh(deserialize_with = "false_unless_there")]
    pub is_empty: bool,
}

fn false_unless_there(rest: &mut impl std::io::Read) -> std::io::Result<bool> {
    Ok(bool::deserialize_reader(rest).unwrap_or(false))
}

#[derive(Default)]
pub struct Reports(BTreeMap<ValidatorIndex, Report>);

impl Reports {
    pub fn hear(&mut self, letter: &Letter) {
        if let Body::Report(bytes) = letter.body()
            && let Ok(report) = decode::<Report>(bytes)
            && self.0.get(&letter.author()).is_none_or(|held| held.number < report.number)
        {
            self.0.insert(letter.author(), report);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn next_number(&self, author: ValidatorIndex) -> u64 {
        self.0.get(&author).map_or(0, |last| last.number + 1)
    }

    pub fn is_bound(&self, author: ValidatorIndex) -> bool {
        self.0.get(&author).is_some_and(|it| it.stage == Stage::Bound)
    }

    /// The validators who have not reported this `stage`, or some of whose items have not been seen.
    pub fn missing(&self, stage: Stage, exchange: &Exchange) -> Vec<ValidatorIndex> {
        let counts = |it: &Report| {
            it.stage >= stage && it.items.iter().all(|name| exchange.seen.contains(name))
        };
        let all = exchange.evidence.old.thresholds().indices();
        all.filter(|validator| !self.0.get(validator).is_some_and(counts)).collect()
    }

    /// Whether an honest validator is bound, so that the revival can no longer be called off.
    pub fn has_begun(&self, exchange: &Exchange) -> bool {
        let thresholds = exchange.evidence.old.thresholds();
        self.missing(Stage::Bound, exchange).len() < thresholds.size() - thresholds.faulty()
    }

    /// Whether every quorum of voters has one who is here with a disk.
    pub fn have_enough_disks(&self, exchange: &Exchange) -> bool {
        let thresholds = exchange.evidence.old.thresholds();
        let whole = self.0.values().filter(|it| it.stage > Stage::Withdrawn && !it.is_empty);
        whole.count() > thresholds.size() - thresholds.quorum()
    }

    /// The validators that the others are waiting for.
    pub fn awaited(&self, exchange: &Exchange) -> Vec<ValidatorIndex> {
        self.missing(if self.has_begun(exchange) { Stage::Bound } else { Stage::Present }, exchange)
    }

    /// How many have this offender on their own disks.
    pub fn witnesses(&self, offender: &Offender) -> usize {
        self.0.values().filter(|it| it.inherited.binary_search(offender).is_ok()).count()
    }
}
