//! Relay time as the pace counts it: an outage says nothing about the machines' speed, and a relay
//! chain that stays slow says much.

use crate::context::Context;
use std::mem::replace;

#[derive(Default)]
pub(super) struct Clock {
    /// The sum of all weighted times.
    pub now_ms: u64,
    height: u64,
    time_ms: u64,
    /// The relay time that it has stood still for, in all.
    stalled_ms: u64,
    /// The last gaps between relay blocks.
    gaps_ms: [u64; 3],
}

pub(super) struct Passed {
    /// No gap counts as much longer than an idle relay chain's.
    pub steady_ms: u64,
    /// One long gap is an outage, and two may be hostile leaders. The third in a row counts as many
    /// times as it is too long, since a slow relay chain delays every block several times over.
    pub weighted_ms: u64,
    /// A relay chain that was not slow has stood still for a span.
    pub is_outage: bool,
}

impl Clock {
    /// The time since the last state, if there is a new one.
    pub fn advance(&mut self, ctx: &Context) -> Option<Passed> {
        let (state, span_ms) = (&ctx.state, ctx.validator_set.params().span_ms());
        let heights = state.height().checked_sub(self.height).filter(|&heights| heights > 0)?;
        let is_first = replace(&mut self.height, state.height()) == 0;
        let before_ms = replace(&mut self.stalled_ms, state.time_ms() - state.steady_ms());
        let passed_ms = state.time_ms() - replace(&mut self.time_ms, state.time_ms());
        let was_prompt = self.gaps_ms.iter().sum::<u64>() < span_ms / 2;
        let is_outage = !is_first && was_prompt && self.stalled_ms >= before_ms + span_ms;
        let gap_ms = if is_first { 0 } else { passed_ms / heights };
        self.gaps_ms = [gap_ms, self.gaps_ms[0], self.gaps_ms[1]];
        let (idle_ms, lasting_ms) =
            (span_ms / 10, self.gaps_ms.into_iter().fold(span_ms, u64::min));
        let steady_ms = passed_ms.min(heights * idle_ms * 5 / 4);
        let weighted_ms = steady_ms.max(heights * lasting_ms * lasting_ms / idle_ms);
        self.now_ms += weighted_ms;
        Some(Passed { steady_ms, weighted_ms, is_outage })
    }
}
