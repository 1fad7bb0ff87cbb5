//! A backer's rule for machines that are slower than the genesis says.
//!
//! The surplus should wait with its producers, and what is accepted should still be final soon. So an
//! overloaded backer cuts every chain's credit by the same share:
//!
//! ```text
//! delay = blocks that await approval ÷ approvals a second
//! share = (the prompt delay ÷ delay)²
//! ```
//!
//! That delay shows a queue as soon as it forms, where the blocks' ages show it only once it has been
//! waited out. A credit below one block is kept on average: the chain *rests* between its blocks.

mod clock;
#[cfg(test)]
mod tests;

use super::limits::{Closed, Limit};
use crate::{context::Context, scheduler::put_off_ms};
use clock::Clock;
use lattice_protocol::{CREDIT_MS, ChainName, Digest, Serial};
use lattice_relay::{Chain, Pending};
use std::{collections::BTreeMap, mem::replace};

/// The credits are whole again this long after the queue has gone.
const RECOVERY_MS: u64 = 13_000;
/// It takes so many times as long on a starved machine. Backing is slow there too, so all chains would be
/// let in before the first of their blocks showed on the relay chain.
const SLOW_RECOVERY: u64 = 3;
/// A fraction whose multiples are spread as evenly as any.
const GOLDEN: f64 = 0.618_034;

/// One chain's part of it.
struct Turn {
    /// Its blocks that await approval, each with the clock at its inclusion and its weight.
    open: BTreeMap<Serial, (u64, u64)>,
    /// How long its blocks have lately taken, if any has been approved.
    took_ms: Option<u64>,
    /// The weight and the time of its last block.
    weight_ms: u64,
    cpu_ms: u32,
    /// How long its last run took here.
    run_ms: u64,
    /// How many mean rests it has before it, once none of its blocks is open.
    rest: f64,
}

impl Turn {
    fn new(chain: &Chain) -> Self {
        let weight_ms = chain.interval_ms.into();
        Self { open: BTreeMap::new(), took_ms: None, weight_ms, cpu_ms: 0, run_ms: 0, rest: 0.0 }
    }
}

/// What an overloaded backer allows one chain.
struct Credit {
    delay_ms: u64,
    /// Of the chain's reservation.
    ms: u64,
}

#[derive(Default)]
pub struct Pace {
    turns: BTreeMap<ChainName, Turn>,
    clock: Clock,
    /// The first serial that the last state did not have.
    seen: Serial,
    /// The approvals of about the last span.
    approvals: f64,
    measured_ms: u64,
    /// There has been a dispute within a span.
    is_flooded: bool,
    /// It follows a rise at once, and a fall slowly, or all waiting chains would come back together.
    delay_ms: u64,
    /// The rule itself can leave this validator idle for a while, so it outlasts the overload.
    on_until: u64,
    /// The backlog of an outage is within the credits, and ends soonest if it is all let in.
    waived_until: u64,
    /// When to choose the chains that are spared again.
    choose_at: u64,
}

/// Liars can dispute any block, so a disputed one says nothing about the machines' speed.
fn is_open(block: &Pending) -> bool {
    !block.approved && block.dispute.is_none()
}

/// From 0 to 2. Chains whose blocks end together must not come back together, all backers must agree
/// on who is next, and a chain that has had a long rest gets a short one.
fn rest_after(chain: &ChainName, number: u64) -> f64 {
    let phase = f64::from(Digest::of("rest", chain).0[0]) / 256.0;
    2.0 * (phase + (number % 1000) as f64 * GOLDEN).fract()
}

impl Pace {
    /// Liars can make approvals slow while every worker is idle. So it takes an overload that this
    /// validator has seen in itself.
    pub fn is_on(&self, ctx: &Context) -> bool {
        ctx.is_overloaded() || ctx.now < self.on_until
    }

    pub fn on_tick(&mut self, ctx: &Context) {
        if let Some(passed) = self.clock.advance(ctx) {
            if passed.is_outage && (self.delay_ms <= ctx.policy.prompt_ms || self.approvals == 0.0)
            {
                self.waived_until = ctx.now + ctx.validator_set.params().span_ms();
            }
            self.measure(ctx, passed.weighted_ms);
            // What the chains bring shows only some relay blocks later, however long those take.
            let highest_ms = self.delay_ms.min(ctx.policy.prompt_ms + RECOVERY_MS);
            let fall_ms = passed.steady_ms / if ctx.is_starved() { SLOW_RECOVERY } else { 1 };
            self.delay_ms = highest_ms.saturating_sub(fall_ms).max(self.measured_ms);
            self.rest(ctx, passed.steady_ms);
        }
        if ctx.is_overloaded() && self.delay_ms > ctx.policy.prompt_ms {
            self.on_until = ctx.now + ctx.validator_set.params().span_ms();
        }
    }

    /// It visits every chain, so it is done seldom, and only under overload.
    pub fn choose_spared(&mut self, ctx: &mut Context) {
        if ctx.is_overloaded() && ctx.now >= self.choose_at {
            self.choose_at = ctx.now + ctx.validator_set.params().span_ms();
            let (thresholds, state) = (ctx.thresholds(), ctx.state.clone());
            ctx.scheduler.choose_spared(thresholds, &state);
        }
    }

    fn rest(&mut self, ctx: &Context, passed_ms: u64) {
        let (is_on, mut turns) = (self.is_on(ctx), std::mem::take(&mut self.turns));
        for turn in turns.values_mut().filter(|turn| turn.open.is_empty() && turn.rest > 0.0) {
            // One block for the delay, and then none for this long, is the credit on average.
            let Credit { delay_ms, ms } = self.credit(ctx, turn);
            let rest_ms = delay_ms * turn.weight_ms.min(CREDIT_MS).saturating_sub(ms) / ms.max(1);
            turn.rest = match rest_ms.min(ctx.policy.longest_rest_ms) {
                rest_ms @ 1.. if is_on => turn.rest - passed_ms as f64 / rest_ms as f64,
                _ => 0.0,
            };
        }
        self.turns = turns;
    }

    fn measure(&mut self, ctx: &Context, passed_ms: u64) {
        let (state, span_ms) = (&ctx.state, ctx.validator_set.params().span_ms());
        let serial = replace(&mut self.seen, state.next_serial());
        self.approvals *= span_ms as f64 / (span_ms + passed_ms) as f64;
        for block in state.pending_from(serial) {
            let header = &block.header.body;
            let chain = state.chain(&header.chain).filter(|it| !ctx.scheduler.is_spared(&it.name));
            let Some(chain) = chain else { continue };
            let turn = self.turns.entry(header.chain.clone()).or_insert_with(|| Turn::new(chain));
            (turn.weight_ms, turn.cpu_ms) = (chain.weight_ms(header), block.cpu_ms);
            turn.rest = rest_after(&header.chain, header.number);
            turn.open.insert(block.serial, (self.clock.now_ms, turn.weight_ms));
        }
        let mut open = 0;
        for (name, turn) in &mut self.turns {
            // On a starved machine, the rest of a run's time is a queue for the cores.
            let work_ms = ctx.scheduler.measured_cost_ms(name).unwrap_or(0);
            let real_ms = ctx.scheduler.speed.real_ms(work_ms);
            turn.run_ms = if ctx.is_starved() { work_ms } else { real_ms };
            let has_left =
                |serial: &_, _: &mut _| !state.pending_at(*serial).is_some_and(|it| is_open(it));
            for (_, (since_ms, _)) in turn.open.extract_if(.., has_left) {
                // One quick block, while the others rest, shows little.
                let before_ms = turn.took_ms.unwrap_or(0) / 2;
                turn.took_ms = Some((self.clock.now_ms - since_ms).max(before_ms));
                self.approvals += 1.0;
            }
            open += turn.open.len() as u64;
        }
        self.measured_ms = ((open * span_ms) as f64 / self.approvals.max(1.0)) as u64;
        let newest = state.recent_disputes().next_back();
        self.is_flooded = newest.is_some_and(|it| state.time_ms() < it.ended_ms + span_ms)
            || state.disputed().next().is_some();
    }

    /// Other chains' blocks can be late for their own reasons, so no chain's delay counts as more than
    /// twice what its own blocks take.
    fn credit(&self, ctx: &Context, turn: &Turn) -> Credit {
        let age_ms =
            turn.open.values().next().map_or(0, |(since_ms, _)| self.clock.now_ms - since_ms);
        let own_ms = match turn.took_ms.map(|took_ms| took_ms.max(age_ms)) {
            None => u64::MAX,
            // A flood of disputes ends by itself, since each costs a liar its standing.
            Some(ms) if self.is_flooded => ms.saturating_sub(ctx.validator_set.params().span_ms()),
            Some(ms) => 2 * ms,
        };
        let prompt_ms = ctx.policy.prompt_ms;
        // Short blocks go before long ones, whose chains need more credit for the same rate. A slow
        // machine's own run is no queue either, and would keep the credit cut beside idle workers.
        let length_ms = put_off_ms(u64::from(turn.cpu_ms).max(turn.run_ms / 2));
        let delay_ms = self.delay_ms.min(own_ms).saturating_sub(length_ms);
        let delay_ms = delay_ms.max(prompt_ms);
        // Until one of its blocks has been approved, nothing shows that there is room for two.
        let most_ms = if turn.took_ms.is_some() { CREDIT_MS } else { turn.weight_ms };
        Credit {
            delay_ms,
            ms: most_ms.min(CREDIT_MS * prompt_ms.pow(2) / delay_ms.saturating_pow(2)),
        }
    }

    /// The first of the chain's blocks that is beyond its credit here, if that is cut.
    pub fn closed(&self, ctx: &Context, chain: &Chain) -> Option<Closed> {
        if !self.is_on(ctx) || ctx.now < self.waived_until || ctx.scheduler.is_spared(&chain.name) {
            return None;
        }
        let unused = Turn::new(chain);
        let turn = self.turns.get(&chain.name).unwrap_or(&unused);
        let Credit { delay_ms, ms } = self.credit(ctx, turn);
        let open_ms = turn.open.values().map(|(_, weight_ms)| weight_ms).sum();
        let is_due = turn.open.is_empty() && turn.rest <= 0.0;
        let room = (ms.saturating_sub(open_ms) / turn.weight_ms).max(is_due.into());
        let limit = Limit::Pace { delay_s: delay_ms / 1000, percent: 100 * ms / CREDIT_MS };
        (ms < CREDIT_MS).then_some(Closed { from_number: chain.included.number + room + 1, limit })
    }
}
