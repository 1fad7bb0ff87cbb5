//! Voting: what this validator owes the relay chain for each pending block, and saying it.
//!
//! It works from the final state and the signer's record alone, so a restarted validator takes up
//! its claims, approvals, accusations and dispute votes by itself.

use crate::{
    approval::{
        draw::Draw,
        priority::{Owed, Turns},
    },
    context::{Context, Job},
    disputes::participation,
    signer::Recorded,
};
use lattice_protocol::{BlockId, Claim, Entry, Level, MAX_VOTES, Serial, Verdict};
use lattice_relay::Pending;
use std::collections::{BTreeMap, BTreeSet};

/// The relay chain sends an entry until it lands. This is for the one that its full queue dropped.
const REPEAT_MS: u64 = 5000;
/// Nearly everything that is owed comes from an event. This is for repeats and long checks.
const LOOK_MS: u64 = 1000;

/// This validator's part in one pending block. The times say when each was last submitted.
#[derive(Default)]
struct Part {
    ticket: Option<(Level, Claim)>,
    recorded: Option<Recorded>,
    /// It is recording a verdict that others' votes prove.
    adopting: bool,
    /// It has offered its claim from the reserve.
    reserved: bool,
    claimed_at: Option<u64>,
    approved_at: Option<u64>,
    voted_at: Option<u64>,
}

/// Whether it is time to send something, noting that it was.
fn due(sent_at: &mut Option<u64>, now: u64) -> bool {
    let due = sent_at.is_none_or(|at| now >= at + REPEAT_MS);
    if due {
        *sent_at = Some(now);
    }
    due
}

#[derive(Default)]
pub struct Voter {
    parts: BTreeMap<BlockId, Part>,
    voted_at: Option<u64>,
    next_look_at: u64,
}

impl Voter {
    pub fn on_recorded(&mut self, recorded: Recorded) {
        if let Some(part) = self.parts.get_mut(&recorded.block()) {
            part.recorded = Some(recorded);
        }
    }

    /// Whether time alone may have made something due since the last [`Self::reconcile`].
    pub fn is_due(&self, now: u64) -> bool {
        now >= self.next_look_at
    }

    /// Sends what is owed and known, and lists the blocks whose verdict is not known yet.
    pub fn reconcile(&mut self, ctx: &mut Context, draw: &Draw) -> Vec<Owed> {
        let state = ctx.state.clone();
        self.parts.retain(|block, _| state.pending_block(block).is_some());
        self.next_look_at = ctx.now + LOOK_MS;
        if !ctx.may_sign() {
            return Vec::new();
        }
        let queue: BTreeMap<Serial, u64> = state.dispute_queue().into_iter().zip(0..).collect();
        let (mut owed, mut votes, mut votes_due) = (Vec::new(), Vec::new(), false);
        // Chains with a disputed block that may yet be found invalid, and make later ones moot.
        let mut doubted = BTreeSet::new();
        for pending in state.pending() {
            let new = || Part { recorded: ctx.signer.recall(pending.id), ..Part::default() };
            let part = self.parts.entry(pending.id).or_insert_with(new);
            let tranche = part.claim(ctx, pending, draw);
            let upheld = part.recorded.is_some_and(|own| own.verdict() == Verdict::Valid);
            let first_doubt =
                pending.is_disputed() && !upheld && doubted.insert(&pending.header.body.chain);
            let Some(recorded) = part.recorded else {
                // Once we have upheld all before it, it need not wait for the relay chain to do the
                // same.
                let last_place = first_doubt.then_some(queue.len() as u64);
                let place = queue.get(&pending.serial).copied().or(last_place);
                if !part.adopt(ctx, pending) {
                    let turns = Turns {
                        policy: &ctx.policy,
                        validator_set: &ctx.validator_set,
                        state: &state,
                        me: ctx.me,
                    };
                    owed.extend(turns.owed(pending, tranche, place));
                }
                continue;
            };
            if tranche.is_some() {
                part.approve(ctx, pending, &recorded);
            }
            if pending.is_disputed() {
                if !pending.has_voted(ctx.me) {
                    if part.voted_at.is_none_or(|at| ctx.now >= at + REPEAT_MS) {
                        let at = self.voted_at.map_or(0, |at| at + gap_ms(ctx, recorded));
                        votes_due |= ctx.now >= at;
                        self.next_look_at = self.next_look_at.min(at.max(ctx.now));
                    }
                    votes.push((recorded, &**pending));
                }
            } else if recorded.verdict() == Verdict::Invalid
                && pending.dispute.is_none()
                && state.may_accuse(ctx.me)
                && due(&mut part.voted_at, ctx.now)
            {
                ctx.meters.done("accused");
                ctx.submit(Entry::Votes(ctx.signer.votes(&[(recorded, pending)])));
            }
        }
        if votes_due {
            self.vote(ctx, &votes);
        }
        owed
    }

    /// Signs every verdict that is not on the relay chain yet, new or not. Every validator verifies
    /// every signature there, and this way a leader needs only our newest.
    fn vote(&mut self, ctx: &mut Context, votes: &[(Recorded, &Pending)]) {
        self.voted_at = Some(ctx.now);
        for (_, pending) in votes {
            self.parts.entry(pending.id).and_modify(|part| part.voted_at = self.voted_at);
        }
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

impl Part {
    /// Takes over the verdict that a dispute's votes prove. Whether there is one.
    fn adopt(&mut self, ctx: &mut Context, pending: &Pending) -> bool {
        let open = pending.dispute.as_ref().filter(|_| pending.is_disputed() && !self.adopting);
        if let Some(verdict) =
            open.and_then(|dispute| participation::proven(ctx.thresholds(), dispute))
        {
            ctx.meters.done("adopted");
            ctx.job(Job::Record(pending.id, verdict));
            self.adopting = true;
        }
        self.adopting
    }

    /// Claims the block if it still needs approvals and this validator's tranche is open.
    fn claim(&mut self, ctx: &mut Context, pending: &Pending, draw: &Draw) -> Option<Level> {
        if pending.approved || ctx.state.is_disabled(ctx.me) {
            return None;
        }
        if self.ticket.is_none() && ctx.state.has_ticket(ctx.me, pending.serial) {
            let beacon = pending.beacon.or_else(|| draw.beacon(pending.height))?;
            let claim = ctx.signer.claim(pending.serial);
            self.ticket = Some((claim.tranche(&ctx.validator_set, &pending.id, &beacon), claim));
        }
        let (tranche, claim) = self.ticket.as_ref()?;
        if *tranche > pending.level {
            if *tranche <= pending.reserve && ctx.synced() && !self.reserved {
                self.reserved = true;
                ctx.meters.done("reserved");
                ctx.submit(Entry::Claim(Box::new(claim.clone())));
            }
            return None;
        }
        if ctx.synced() && !pending.has_claimed(ctx.me) && due(&mut self.claimed_at, ctx.now) {
            ctx.meters.done("claimed");
            ctx.submit(Entry::Claim(Box::new(claim.clone())));
        }
        Some(*tranche)
    }

    fn approve(&mut self, ctx: &mut Context, pending: &Pending, recorded: &Recorded) {
        if !pending.has_approved(ctx.me)
            && due(&mut self.approved_at, ctx.now)
            && let Some(approval) = ctx.signer.approval(recorded, pending)
        {
            ctx.meters.done("approved");
            ctx.submit(Entry::Approval(approval));
        }
    }
}
