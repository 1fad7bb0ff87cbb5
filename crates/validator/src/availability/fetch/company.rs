//! Fetches that ask a holder at the same moment, so that their requests share a packet, and its answers too.
//!
//! A packet costs far more CPU than the chunk in it. But fetches that share the link all end late, so
//! only a validator that is behind does this. See `journal/measurements/full-load-fifth-round.md`.

use super::Fetch;
use crate::context::Context;
use lattice_protocol::ValidatorIndex;

/// Whether this validator's checks fetch in company now.
pub fn is_on(ctx: &Context) -> bool {
    ctx.is_overloaded() && ctx.is_large_network()
}

impl Fetch {
    /// What it adds to a holder's answer, if it has holders to ask now.
    pub fn company_bytes(&self, ctx: &Context) -> Option<usize> {
        let asks_holders = self.source.is_none() && self.depots.are_all_asked();
        (asks_holders && self.hedge.wanted(&ctx.policy) > 0).then_some(self.chunk_bytes)
    }

    /// Whether it loses little by waiting for others, since it would wait for a worker anyway.
    pub fn may_await_company(&self, ctx: &Context) -> bool {
        self.asked.is_empty()
            && ctx.now < self.asked_at + ctx.policy.company_ms
            && ctx.scheduler.has_a_queue()
    }

    /// The holders that its last [`Self::ask`] went to.
    pub fn just_asked(&self) -> &[ValidatorIndex] {
        &self.just_asked
    }

    /// Asks those of another fetch's holders that it has use for. Gives the bytes used.
    pub fn join(&mut self, ctx: &mut Context, holders: &[ValidatorIndex]) -> usize {
        let fresh = holders.iter().copied().filter(|&holder| self.is_fresh(holder));
        let chosen = fresh.take(self.hedge.wanted(&ctx.policy)).collect();
        self.count_on(ctx, chosen) * self.chunk_bytes
    }
}
