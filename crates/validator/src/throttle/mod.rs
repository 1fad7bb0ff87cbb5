//! The throttle: under overload, backers take only as many blocks as the network gets through.
//!
//! Every validator is sent a chunk of every block, so each can count the blocks *under way*, from
//! their chunks to their finality, and all come to much the same count. The *allowance* is how many
//! the network has lately finished in a *span*. With that many under way, each takes about a span.
//!
//! The throttle is off until there is a jam. It decides only when a producer is served.

#[cfg(test)]
mod tests;

use lattice_protocol::{ChainName, Header, Params, WINDOW};
use lattice_relay::State;
use std::collections::{BTreeMap, VecDeque};

/// The span, in seconds or in block times, whichever is longer.
const SPAN: u64 = 12;
/// So that a network which has finished nothing lately can start again.
const LEAST_ALLOWANCE: u64 = 8;
/// A block that the relay chain has passed over this often is not waiting for the relay chain. It
/// may be invalid.
const UNINCLUDED_HEIGHTS: u64 = 8;
/// It takes timers that have been this late to turn the throttle on, and this late to keep it on.
const LOOP_LAG_MS: u64 = 600;
const STRAINED_MS: u64 = 100;
/// The allowance may open at any moment, so nobody is sent away for long.
const RETRY_MS: [u64; 2] = [500, 2000];

struct Seen {
    at: u64,
    height: u64,
    included: bool,
}

/// One chain's recent blocks.
#[derive(Default)]
struct Flow {
    /// By number, so at most [`WINDOW`].
    under_way: BTreeMap<u64, Seen>,
    /// When each of the last span's blocks became final, and how long it had taken.
    finished: VecDeque<(u64, u64)>,
    served_at: u64,
    /// The relay chain has left one of its blocks out, and none has become final since.
    in_vain: bool,
}

impl Flow {
    /// How far beyond its final block the chain may go in a jam.
    fn reach(&self) -> u64 {
        1 + self.finished.len() as u64
    }

    /// Liars can go on spreading blocks that are never included, whatever honest backers refuse.
    fn counted(&self) -> impl Iterator<Item = &Seen> {
        self.under_way.values().filter(|seen| seen.included || !self.in_vain)
    }

    /// A chain that gets nothing finished must not fill the allowance for the others.
    fn load(&self) -> u64 {
        (self.counted().count() as u64).min(self.reach() + 1)
    }
}

pub struct Throttle {
    span_ms: u64,
    /// The local clock. Unlike the stages' timers, it counts the time in which they were starved.
    now: u64,
    /// The chains that are at work.
    flows: BTreeMap<ChainName, Flow>,
    /// While it is on: when it was last needed.
    needed_at: Option<u64>,
}

impl Throttle {
    pub fn new(params: &Params, now: u64) -> Self {
        Self {
            span_ms: SPAN * u64::from(params.block_time_ms).max(1000),
            now,
            flows: BTreeMap::new(),
            needed_at: None,
        }
    }

    pub fn is_on(&self) -> bool {
        self.needed_at.is_some()
    }

    pub fn under_way(&self) -> u64 {
        self.flows.values().map(Flow::load).sum()
    }

    /// Blocks often end together, however long they took. So a slow one counts for less than one,
    /// and a quick one for up to two, which also opens the allowance fast when the CPU is back.
    fn allowance(&self) -> u64 {
        let finished = self.flows.values().flat_map(|flow| &flow.finished);
        let percent = |(_, took_ms): &(u64, u64)| (100 * self.span_ms / took_ms.max(&1)).min(200);
        (finished.map(percent).sum::<u64>() / 100).max(LEAST_ALLOWANCE)
    }

    /// A block's chunk has come, under its producer's signature.
    pub fn on_block(&mut self, state: &State, header: &Header) {
        let Some(chain) = state.chain(&header.chain) else { return };
        if (1..=WINDOW).contains(&header.number.saturating_sub(chain.finalized.number)) {
            let flow = self.flows.entry(header.chain.clone()).or_default();
            flow.under_way.entry(header.number).or_insert_with(|| {
                flow.served_at = self.now;
                Seen { at: self.now, height: state.height(), included: false }
            });
        }
    }

    pub fn on_consensus(&mut self, state: &State) {
        state.pending().for_each(|pending| self.on_block(state, &pending.header.body));
        for (name, flow) in &mut self.flows {
            let Some(chain) = state.chain(name) else { continue };
            let later = flow.under_way.split_off(&(chain.finalized.number + 1));
            let finished = std::mem::replace(&mut flow.under_way, later);
            flow.finished.extend(finished.values().map(|seen| (self.now, self.now - seen.at)));
            flow.in_vain &= finished.is_empty();
            flow.under_way.retain(|&number, seen| {
                seen.included = number <= chain.included.number;
                let awaited = seen.included || state.height() < seen.height + UNINCLUDED_HEIGHTS;
                flow.in_vain |= !awaited;
                awaited
            });
        }
        // Liars can make a chain wait for a dispute, so that is no sign of overload.
        for disputed in state.pending().filter(|pending| pending.is_disputed()) {
            if let Some(flow) = self.flows.get_mut(&disputed.header.body.chain) {
                flow.under_way.clear();
            }
        }
    }

    /// `loop_lag_ms` is how late this machine's own timers have been firing.
    pub fn on_tick(&mut self, state: &State, now: u64, loop_lag_ms: u64) {
        if now < std::mem::replace(&mut self.now, now) {
            // The clock was set back, so the times that we hold mean nothing.
            (self.flows, self.needed_at) = Default::default();
        }
        let (span_ms, is_on) = (self.span_ms, self.is_on());
        self.flows.retain(|_, flow| {
            while flow.finished.pop_front_if(|(at, _)| now >= *at + span_ms).is_some() {}
            // In a jam, a chain may be waiting for its turn.
            let kept_ms = if is_on { 4 * span_ms } else { span_ms };
            !flow.under_way.is_empty() || now < flow.served_at + kept_ms
        });
        let lags = now > state.time_ms() + span_ms * 2 / 5;
        // A few chains can be late by themselves.
        let is_late = |seen: &Seen| now >= seen.at + span_ms;
        let working = || self.flows.values().filter(|flow| !flow.in_vain);
        let late = working().filter(|flow| flow.counted().any(is_late));
        // Outages, disputes and slow checks make blocks late too. But then the relay chain has the
        // CPU that it needs, and its own bound on the backlog is fairer and lets chains catch up
        // sooner.
        let jammed = loop_lag_ms > LOOP_LAG_MS && (lags || late.count() * 2 > working().count());
        if (jammed || is_on && loop_lag_ms > STRAINED_MS) && self.under_way() * 2 > self.allowance()
        {
            self.needed_at = Some(now);
        }
        self.needed_at.take_if(|at| now >= *at + span_ms);
    }

    /// When to ask again, if this block must wait.
    pub fn refuses(&self, state: &State, header: &Header) -> Option<u64> {
        self.needed_at?;
        let (idle, finalized) = (Flow::default(), state.chain(&header.chain)?.finalized.number);
        let known = self.flows.get(&header.chain);
        let flow = known.unwrap_or(&idle);
        // What others have begun to spread is paid for, and so is all that it waits for.
        if flow.under_way.range(header.number..).next().is_some() {
            return None;
        }
        if header.number > finalized + flow.reach() {
            return Some(RETRY_MS[1]);
        }
        // Chains take turns. Up to half the allowance there is no wait. At the whole of it a chain
        // waits for as long as it takes to serve them all. From one and a half nobody is served.
        let allowance = self.allowance();
        let excess = (2 * self.under_way()).saturating_sub(allowance);
        if excess >= 2 * allowance {
            return Some(RETRY_MS[1]);
        }
        let round_ms = self.span_ms * self.flows.len() as u64 / allowance;
        // A chain that has been idle goes first.
        let turn_at = known?.served_at + round_ms * excess / allowance;
        (turn_at > self.now).then(|| (turn_at - self.now).clamp(RETRY_MS[0], RETRY_MS[1]))
    }
}
