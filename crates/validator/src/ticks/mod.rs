//! Ticks (R3): tell the relay chain what this validator's clock and disk show, and sum such votes.

mod collecting;
mod held;
#[cfg(test)]
mod tests;
mod timers;

use collecting::collectors;

use crate::{context::Context, wire::Message};
use collecting::Collector;
use held::HeldVotes;
use lattice_protocol::ValidatorIndex;
use timers::Timers;

#[derive(Default)]
pub struct Ticker {
    timers: Timers,
    pub held: HeldVotes,
    pub collector: Collector,
}

impl Ticker {
    /// Call it with each new state too, since the timers begin then.
    pub fn on_tick(&mut self, ctx: &mut Context) {
        self.timers.advance(ctx);
        self.collector.forget_spent(ctx);
    }

    pub fn on_message(&mut self, ctx: &mut Context, from: ValidatorIndex, message: Message) {
        match message {
            Message::Attest(votes) => self.collector.on_votes(ctx, from, votes),
            other => other.misrouted(),
        }
    }
}
