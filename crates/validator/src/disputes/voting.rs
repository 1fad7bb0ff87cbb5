//! Voting: accuse a block that this validator found invalid, and vote in every dispute (R7).
//!
//! It works from the final state and the recorded verdicts alone, so a restarted validator takes up
//! its accusations and votes by itself.

use super::participation;
use crate::{
    context::{Context, Job},
    signer::Recorded,
};
use lattice_protocol::{Entry, MAX_VOTES, Serial, Verdict};
use lattice_relay::Pending;
use std::collections::{BTreeMap, BTreeSet};

/// Consensus sends an entry until it lands. This is for the one that its full queue dropped.
const REPEAT_MS: u64 = 5000;

#[derive(Default)]
pub struct Voter {
    /// Blocks whose verdict is being recorded because others' votes prove it.
    adopting: BTreeSet<Serial>,
    /// When the vote on each block was last submitted, and when any was.
    sent_at: BTreeMap<Serial, u64>,
    voted_at: Option<u64>,
}

impl Voter {
    /// Whether the block needs no check, as its verdict is being taken over.
    pub fn is_adopting(&self, serial: Serial) -> bool {
        self.adopting.contains(&serial)
    }

    /// Sends what is owed and known. Gives the time at which votes that must wait fall due.
    pub fn reconcile(&mut self, ctx: &mut Context) -> u64 {
        let state = ctx.state.clone();
        self.adopting.retain(|&serial| state.pending_at(serial).is_some());
        self.sent_at
            .retain(|&serial, at| state.pending_at(serial).is_some() && ctx.now < *at + REPEAT_MS);
        let (mut votes, mut due_ms) = (Vec::new(), u64::MAX);
        for pending in state.pending() {
            let is_unsent = !self.sent_at.contains_key(&pending.serial);
            match ctx.signer.recall(pending.id) {
                _ if !ctx.may_sign() => break,
                None => self.adopt(ctx, pending),
                Some(recorded) if pending.is_disputed() && !pending.has_voted(ctx.me) => {
                    if is_unsent {
                        due_ms =
                            due_ms.min(self.voted_at.map_or(0, |at| at + gap_ms(ctx, recorded)));
                    }
                    votes.push((recorded, &**pending));
                }
                Some(recorded) if is_unsent => self.accuse(ctx, recorded, pending),
                Some(_) => {}
            }
        }
        if ctx.now < due_ms {
            return due_ms;
        }
        self.vote(ctx, &votes);
        u64::MAX
    }

    fn accuse(&mut self, ctx: &mut Context, recorded: Recorded, pending: &Pending) {
        if recorded.verdict() == Verdict::Invalid
            && pending.dispute.is_none()
            && ctx.state.may_accuse(ctx.me)
        {
            self.sent_at.insert(pending.serial, ctx.now);
            ctx.meters.done("accused");
            ctx.submit(Entry::Votes(ctx.signer.votes(&[(recorded, pending)])));
        }
    }

    /// Takes over the verdict that a dispute's votes prove, if there is one.
    fn adopt(&mut self, ctx: &mut Context, pending: &Pending) {
        let open = pending.dispute.as_ref().filter(|_| pending.is_disputed());
        if let Some(verdict) = open.and_then(|one| participation::proven(ctx.thresholds(), one))
            && self.adopting.insert(pending.serial)
        {
            ctx.meters.done("adopted");
            ctx.job(Job::Record(pending.id, verdict));
        }
    }

    /// Signs every verdict that is not on the relay chain yet, new or not. Every validator verifies
    /// every signature there, and this way a leader needs only our newest.
    fn vote(&mut self, ctx: &mut Context, votes: &[(Recorded, &Pending)]) {
        self.voted_at = Some(ctx.now);
        self.sent_at.extend(votes.iter().map(|(_, pending)| (pending.serial, ctx.now)));
        for batch in votes.chunks(MAX_VOTES) {
            ctx.meters.done("voted");
            ctx.submit(Entry::Votes(ctx.signer.votes(batch)));
        }
    }
}

/// How long after our last votes this verdict may go. Only an invalid block is urgent.
fn gap_ms(ctx: &Context, recorded: Recorded) -> u64 {
    let block_times = if recorded.verdict() == Verdict::Valid { 2 } else { 1 };
    block_times * u64::from(ctx.validator_set.params().block_time_ms)
}
