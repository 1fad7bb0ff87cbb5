//! A validator's part in lapses and trials (R19): it says which blocks were late here, and runs those
//! that others call late.
//!
//! Nothing of this is on its disk. After a restart the others' statements make it run a block again.

use crate::{approval::priority::Owed, context::Context, scheduler::Share};
use lattice_protocol::{Entry, MAX_LATE, Serial};
use lattice_relay::Pending;
use std::{collections::BTreeSet, sync::Arc};

/// One liar can call any old block late, so those checks come after all that are due in time.
pub const INQUIRY_DUE_MS: u64 = 36_000;
/// The same for the fetch of a trial's bundle.
const TRIAL_DUE_MS: u64 = 60_000;
/// A split block waits this long for absent validators, and still ends within the minute.
const SPLIT_MS: u64 = 40_000;

#[derive(Default)]
pub struct Timekeeper {
    /// The blocks in the last statement, and when that was submitted.
    sent: Vec<Serial>,
    sent_at: u64,
}

impl Timekeeper {
    pub fn reconcile(&mut self, ctx: &mut Context) {
        let state = ctx.state.clone();
        ctx.found_late.retain(|&serial| state.pending_at(serial).is_some());
        let split = state.called_late().filter(|block| is_split(ctx, block));
        let split = BTreeSet::from_iter(split.map(|block| block.serial));
        let blocks = ctx.found_late.union(&split).filter_map(|&serial| state.pending_at(serial));
        let owed = blocks.filter(|block| state.may_lapse(block) && !block.late.contains(ctx.me));
        let owed = owed.filter(|block| ctx.locks.allow_calling_late(block));
        let serials = Vec::from_iter(owed.map(|block| block.serial).take(MAX_LATE));
        // As with votes, a leader keeps only our newest statement.
        let has_news = serials.iter().any(|serial| !self.sent.contains(serial));
        let block_time_ms = ctx.validator_set.params().block_time_ms.into();
        let due_ms = self.sent_at + if has_news { block_time_ms } else { ctx.policy.silence_ms };
        if !serials.is_empty() && ctx.now >= due_ms && ctx.may_sign() {
            ctx.meters.done("called_late");
            ctx.submit(Entry::Late(ctx.signer.late(serials.clone())));
            (self.sent, self.sent_at) = (serials, ctx.now);
        }
    }
}

/// Whether this validator has finished the block in time, but too few are left who could do the same.
/// It then gives way and calls the block late too, or neither side would ever be enough. While the liars
/// and the absent are a third together, as many honest validators have found it late as any lapse needs.
fn is_split(ctx: &Context, block: &Pending) -> bool {
    let thresholds = ctx.thresholds();
    let is_absent = |&one: &_| !block.late.contains(one) && !ctx.peers.is_present(one);
    let absent = || thresholds.indices().filter(|&one| one != ctx.me).filter(is_absent).count();
    ctx.state.age_ms(block) >= SPLIT_MS
        && block.late.len() > thresholds.faulty()
        && ctx.signer.recall(block.id).is_some()
        && !ctx.is_overloaded()
        && block.late.len() + absent().min(thresholds.faulty()) >= thresholds.two_thirds()
}

/// The check of a block that somebody has called late. It lapses only once two thirds have run it.
pub fn inquiry(pending: &Arc<Pending>) -> Option<Owed> {
    let due_ms = pending.timeline().included_ms + INQUIRY_DUE_MS;
    (pending.awaits_verdicts() && !pending.late.is_empty()).then(|| unasked(pending, due_ms))
}

/// Of each chain on trial, the first block that lacks this validator's verdict. All validators take
/// them in the same order.
pub fn trials(ctx: &Context, is_adopting: impl Fn(Serial) -> bool) -> Vec<Owed> {
    let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
    for block in ctx.state.trials().filter(|_| ctx.may_sign()) {
        let name = &block.header.body.chain;
        let Some(chain) = ctx.state.chain(name).filter(|_| !seen.contains(name)) else { continue };
        match ctx.signer.recall(block.id).map(|recorded| recorded.verdict()) {
            Some(lattice_protocol::Verdict::Valid) => continue,
            None if !is_adopting(block.serial) => {
                all.push(unasked(block, chain.trial_turn_ms() + TRIAL_DUE_MS));
            }
            // Its descendants' trials may be moot.
            _ => {}
        }
        seen.insert(name);
    }
    all
}

/// It takes the approvals' part of the link, in which it comes last.
fn unasked(pending: &Arc<Pending>, rank: u64) -> Owed {
    Owed { pending: pending.clone(), share: Share::Approval, rank, drawn: false, called: true }
}
