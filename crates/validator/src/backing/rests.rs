//! Which chains a backer that is short of CPU takes no new block from.
//!
//! An admission window is at least one block. A network that is short of CPU can need minutes for one
//! block of each chain, and it then has to admit fewer. So a chain whose block was approved late
//! *rests* for some multiple of that delay. The chains come back one by one, in the order in which
//! they were served.
//!
//! Liars can make approvals late, but they cannot starve the workers of a machine that has a core for
//! each. Only a starved backer begins a rest, and each rest has an end, so no chain is shut out.

use crate::context::Context;
use lattice_protocol::ChainName;
use lattice_relay::{Pending, State};
use std::collections::BTreeMap;

/// A rest is this many times what the block was late by.
const FACTOR: u64 = 4;
const MOST_SPANS: u64 = 6;
/// While no block is late, rests pass this many times as fast, since the CPU may be back.
const HASTE: u64 = 4;

/// A block's age leaves out the wait for its beacon and the relay chain's gaps. Where even the relay
/// chain is starved those are most of the wait, and the admission clock counts them.
fn late_ms(state: &State, block: &Pending, span_ms: u64) -> u64 {
    let since_the_draw_ms = state.age_ms(block).saturating_sub(span_ms / 2);
    since_the_draw_ms.max(state.admitted_for_ms(block).saturating_sub(span_ms))
}

/// A flood of disputes delays all approvals, and then ends by itself, since each costs a liar its
/// standing. A rest for that delay would last far longer than the flood.
fn has_disputes_within(state: &State, last_ms: u64) -> bool {
    let newest = state.recent_disputes().next_back();
    newest.is_some_and(|it| state.time_ms() < it.ended_ms + last_ms)
        || state.pending().any(|block| block.is_disputed())
}

#[derive(Default)]
pub struct Rests {
    left_ms: BTreeMap<ChainName, u64>,
    ticked_at: u64,
}

impl Rests {
    pub fn is_empty(&self) -> bool {
        self.left_ms.is_empty()
    }

    pub fn left_ms(&self, chain: &ChainName) -> Option<u64> {
        self.left_ms.get(chain).copied()
    }

    pub fn on_tick(&mut self, ctx: &Context) {
        let passed_ms = ctx.now - std::mem::replace(&mut self.ticked_at, ctx.now);
        let is_starved = ctx.scheduler.speed.is_starved();
        if self.is_empty() && !is_starved {
            return;
        }
        let span_ms = u64::from(ctx.validator_set.params().approval_span_ms);
        // Liars can dispute any block, so a disputed one says nothing about the network's capacity.
        let open = ctx.state.pending().filter(|block| !block.approved && !block.is_disputed());
        let excused_ms = if has_disputes_within(&ctx.state, span_ms) { span_ms } else { 0 };
        let late = open
            .map(|block| (block, late_ms(&ctx.state, block, span_ms).saturating_sub(excused_ms)));
        let late = Vec::from_iter(late.filter(|&(_, late_ms)| late_ms > 0));
        let passed_ms = if late.is_empty() { HASTE * passed_ms } else { passed_ms };
        self.left_ms.retain(|_, left_ms| {
            *left_ms = left_ms.saturating_sub(passed_ms);
            *left_ms > 0
        });
        for (block, late_ms) in late.into_iter().filter(|_| is_starved) {
            let left_ms = self.left_ms.entry(block.header.body.chain.clone()).or_default();
            *left_ms = (FACTOR * late_ms).min(MOST_SPANS * span_ms).max(*left_ms);
        }
    }
}
