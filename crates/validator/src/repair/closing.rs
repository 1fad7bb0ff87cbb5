//! The last step of making good a loss: see every nonce that could undo the evidence.
//!
//! A peer that has lost data answers only once its nonce is final, but this validator's state may
//! trail the peer's. So what cannot be taken back waits until the state has reached a height that a
//! quorum named *after* the evidence came.

use crate::{
    context::{Context, HeightAnswer},
    reads::absence::includes_a_holder,
    repair::jobs::RepairJob,
};
use lattice_protocol::{BlockId, ValidatorIndex};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Closing {
    /// The peers whose lists were settled at the question, and still count.
    lists: Option<(Vec<ValidatorIndex>, HeightAnswer)>,
    is_confirmed: bool,
    /// Damaged chunks that peers' denials say are not owed.
    write_offs: BTreeMap<BlockId, HeightAnswer>,
}

impl Closing {
    /// Whether enough lists have held against a state that is newer than they are.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Nothing that these peers have listed so far proves anything.
    pub fn unsettle(&mut self, peers: &[ValidatorIndex]) {
        if let Some((lists, _)) = &mut self.lists {
            lists.retain(|peer| !peers.contains(peer));
        }
    }

    pub fn write_off(&mut self, ctx: &Context, block: BlockId) {
        self.write_offs.entry(block).or_insert_with(|| (ctx.ask_height)());
    }

    /// Call it only when the nonces of the present state have been followed.
    pub fn on_tick(&mut self, ctx: &mut Context, settled: Vec<ValidatorIndex>) {
        // This validator counts as one.
        let suffice = |lists: &[_]| includes_a_holder(ctx.thresholds(), lists.len() + 1);
        self.lists.take_if(|(lists, _)| !suffice(lists));
        if self.lists.is_none() && suffice(&settled) {
            self.lists = Some((settled, (ctx.ask_height)()));
        }
        self.is_confirmed = self.lists.as_ref().is_some_and(|(_, answer)| ctx.has_reached(answer));
        self.write_offs.retain(|&block, answer| {
            let is_due = ctx.has_reached(answer);
            if is_due {
                ctx.job(RepairJob::WriteOff(block));
            }
            !is_due
        });
    }
}
