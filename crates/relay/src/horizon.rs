//! Which rulings have had their life.
//!
//! Liars can serve proofs back to genesis, and a new disk has no clock by which to tell the old ones.
//! So the state notes how far the rulings had come at a step of the [clock](crate::ticks), once in an hour.
//! The *horizon* is the newest such milestone that the clock has left a proof's life behind.

use crate::{
    State,
    shared::{Shared, commit_whole},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{ChainName, Params};
use std::collections::BTreeMap;

const MILESTONES_IN_A_RETENTION: u64 = 24;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Milestone {
    clock_ms: u64,
    /// The rulings of the relay blocks before this one are behind it.
    pub height: u64,
    /// How many of them dropped a block.
    pub dropped: u64,
    finals: BTreeMap<ChainName, u64>,
}

commit_whole!(Milestone);

impl Milestone {
    /// The number of a chain's final tip.
    pub fn finalized(&self, chain: &ChainName) -> u64 {
        self.finals.get(chain).copied().unwrap_or(0)
    }
}

impl State {
    /// No proof of a ruling behind it is kept, but for tips and evidence.
    pub fn horizon(&self) -> &Milestone {
        &self.milestones[0]
    }

    /// Call it when the clock has moved, which is before its relay block's rulings.
    pub(crate) fn move_horizon(&mut self, params: &Params) {
        let (clock_ms, gap_ms) = (self.clock_ms(), params.retention_ms / MILESTONES_IN_A_RETENTION);
        if self.milestones.last().is_some_and(|last| clock_ms - last.clock_ms >= gap_ms) {
            let finals = self.chains().map(|it| (it.name.clone(), it.finalized.number)).collect();
            let now = Milestone { clock_ms, height: self.height(), dropped: self.dropped, finals };
            self.milestones.edit().push(Shared::new(now));
        }
        let is_old = |it: &Shared<Milestone>| clock_ms - it.clock_ms >= params.proof_life_ms();
        let old = self.milestones.partition_point(is_old);
        self.milestones.edit().drain(..old.saturating_sub(1));
    }
}
