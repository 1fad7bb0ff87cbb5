//! The chain's backers in one epoch, and what has lately been seen of them.

use super::{Config, Savings};
use lattice_protocol::{Params, ValidatorIndex};
use std::collections::BTreeMap;

/// What the edge knows of its connections.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Links {
    pub round_trip_ms: u64,
    /// The backers to which a large bundle would go at full speed.
    pub warm: Vec<ValidatorIndex>,
    /// What each byte of a bundle counts for. Only a simulator shrinks them.
    pub bundle_scale: usize,
}

impl Default for Links {
    fn default() -> Self {
        Self { round_trip_ms: 0, warm: Vec::new(), bundle_scale: 1 }
    }
}

#[derive(Default)]
pub(crate) struct Group {
    /// The group, and the last period's, which may lapse at any time.
    lists: [Vec<ValidatorIndex>; 2],
    /// A group is accepted for a period after its own, so an old one serves while the new is fetched.
    pub old_ms: u64,
    /// Until when each is asked last.
    avoided: BTreeMap<ValidatorIndex, u64>,
    pub savings: Savings,
}

impl Group {
    pub fn set(&mut self, lists: [Vec<ValidatorIndex>; 2], params: &Params, now_ms: u64) {
        let period_ms = params.period_heights.saturating_mul(params.block_time_ms.into());
        (self.lists, self.old_ms) = (lists, now_ms + period_ms / 8);
    }

    pub fn avoid(&mut self, backer: ValidatorIndex, config: &Config, now_ms: u64) {
        self.avoided.insert(backer, now_ms + config.avoid_time.as_millis() as u64);
    }

    /// It provably did its work.
    pub fn forgive(&mut self, backer: ValidatorIndex) {
        self.avoided.remove(&backer);
    }

    fn is_avoided(&self, backer: ValidatorIndex, now_ms: u64) -> bool {
        self.avoided.get(&backer).is_some_and(|&until_ms| now_ms < until_ms)
    }

    /// The group and then its spares, best records first.
    pub fn members(&self, now_ms: u64) -> Vec<ValidatorIndex> {
        let mut lists = self.lists.clone();
        lists.iter_mut().for_each(|list| list.sort_by_key(|&one| self.is_avoided(one, now_ms)));
        lists.concat()
    }

    /// The same, but those with a good record and a warm connection come first.
    pub fn ranked(&self, links: &Links, now_ms: u64) -> Vec<ValidatorIndex> {
        let mut all = self.members(now_ms);
        all.sort_by_key(|&one| !links.warm.contains(&one) || self.is_avoided(one, now_ms));
        all
    }
}
