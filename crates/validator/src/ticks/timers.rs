//! Votes for the next tick, for the next step of the relay chain's clock, and that this validator is busy.
//!
//! The first two go by the running time since this run first saw the present value, which was final by then.

use super::collectors;
use crate::{context::Context, wire::Message};
use lattice_protocol::{Attestation, VOTE_TICKS};
use std::collections::BTreeSet;

/// The clock moves by multiples of this part of its least step, so that validators vote alike.
pub(super) const GRAINS: u64 = 32;
/// A step covers only the votes that have lapsed by then. So after a stall it waits until those
/// from before it have made their records and lapsed, or they would be kept for a stall longer.
const SETTLING_TICKS: u64 = 2 * VOTE_TICKS + 1;

/// Slow ticks must not put off every step of a short retention.
const LEAST_STALL_MS: u64 = 30_000;
/// Under attack, few blocks await their approval for this long on machines that have room.
const VERY_LATE_MS: u64 = 9000;

#[derive(Default)]
struct Timer {
    /// `None` until the first state.
    value: Option<u64>,
    seen_ms: u64,
    sends: usize,
    /// No vote is sent again before this time and this height. In a stall none would be of use.
    next: (u64, u64),
    /// The tick from which it votes.
    from_tick: Option<u64>,
}

impl Timer {
    /// For how long `value` has been seen.
    fn follow(&mut self, ctx: &Context, value: u64) -> u64 {
        let now_ms = (ctx.running_ms)();
        if self.value != Some(value) {
            *self = Self { value: Some(value), seen_ms: now_ms, ..Self::default() };
        }
        now_ms - self.seen_ms
    }

    /// Each send goes to the collectors of the last one and to some more, so validators who began at
    /// different times still meet at an honest one.
    fn send(&mut self, ctx: &mut Context, topic: &str, all: impl Iterator<Item = Attestation>) {
        if !ctx.synced() || ctx.now < self.next.0 || ctx.finalized.height() < self.next.1 {
            return;
        }
        self.sends += 1;
        self.next = (ctx.now + ctx.policy.resend_ms, ctx.finalized.height() + 1);
        let votes = all.map(|attestation| ctx.signer.attest(attestation)).collect();
        ctx.send(collectors(ctx, &(topic, self.value), self.sends), &Message::Attest(votes));
    }
}

/// The steps to vote for after `grains`, longest first. Validators that restarted have seen less, so
/// it rounds down ever more coarsely, and a quorum agrees on the longest that it can.
pub(super) fn steps(grains: u64) -> impl Iterator<Item = u64> {
    let rounded = (0..=grains.ilog2()).flat_map(|bit| {
        let multiple = grains >> bit;
        [multiple << bit, (multiple - 1) << bit]
    });
    BTreeSet::from_iter(rounded.map(|step| step.max(GRAINS))).into_iter().rev()
}

/// Whether this validator's overload is no reason to begin a shortage. Its own checks are not all that can be
/// short, so it is one once a quarter of the pending blocks are very late.
fn will_pass(ctx: &Context) -> bool {
    let state = &ctx.finalized;
    ctx.overload.has_room
        && !state.is_in_shortage()
        && 4 * state.unapproved_for(VERY_LATE_MS).count() < state.pending_count()
}

#[derive(Default)]
pub struct Timers {
    tick: Timer,
    clock: Timer,
    busy: Timer,
    judged_height: u64,
}

impl Timers {
    /// A busy validator whose network keeps up says nothing, so calm times cost no signature.
    fn say_if_busy(&mut self, ctx: &mut Context) {
        let state = ctx.finalized.clone();
        let busy = Attestation::Busy { slot: state.busy_slot() };
        if ctx.is_overloaded()
            && ctx.validation.heeds_overload()
            && std::mem::replace(&mut self.judged_height, state.height()) != state.height()
            && !state.is_spent(&ctx.validator_set, &busy)
            && state.may_be_short()
            && !will_pass(ctx)
        {
            self.busy.follow(ctx, state.busy_slot());
            if self.busy.sends == 0 {
                ctx.meters.done("said_busy");
            }
            self.busy.send(ctx, "busy", [busy].into_iter());
        }
    }

    pub fn advance(&mut self, ctx: &mut Context) {
        self.say_if_busy(ctx);
        let (params, tick, from_ms) =
            (ctx.validator_set.params(), ctx.finalized.tick(), ctx.finalized.clock_ms());
        let (tick_ms, grain_ms) = (params.tick_ms(), params.clock_step_ms().div_ceil(GRAINS));
        let stood_ms = self.tick.follow(ctx, tick);
        if stood_ms >= tick_ms {
            self.tick.send(ctx, "tick", [Attestation::Tick { number: tick + 1 }].into_iter());
        }
        let grains = self.clock.follow(ctx, from_ms) / grain_ms;
        if stood_ms > (GRAINS * grain_ms).max(LEAST_STALL_MS) {
            self.clock.from_tick = Some(tick + SETTLING_TICKS);
        }
        if grains < GRAINS {
            return;
        }
        let was_stalled = (grains - GRAINS) * grain_ms > VOTE_TICKS * tick_ms;
        let wait = if was_stalled { SETTLING_TICKS } else { 0 };
        if tick >= *self.clock.from_tick.get_or_insert(tick + wait) {
            let step = |grains| Attestation::Clock { from_ms, to_ms: from_ms + grains * grain_ms };
            self.clock.send(ctx, "clock", steps(grains).map(step));
        }
    }
}
