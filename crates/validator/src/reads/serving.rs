//! Serving: answer peers who want a record. Repair's pages share these reads of the disk.

use crate::{
    context::Context,
    disk::{
        denials::{may_call_lost, may_deny, may_deny_block},
        read_places::ReadPlaces,
    },
    jobs::Job,
    peers::{Budget, LEAST_PRICE_US},
    reads::{absence::Nonce, jobs::ReadsJob},
    wire::{Found, Message, Query},
};
use lattice_net::To;
use lattice_protocol::ValidatorIndex;

/// Disk reads under way.
const MOST_READS: usize = 128;

#[derive(Default)]
pub struct RecordServer {
    reads: ReadPlaces,
}

impl RecordServer {
    pub fn count(&self) -> usize {
        self.reads.count()
    }

    pub fn on_lookup(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        nonce: Nonce,
        query: Query,
    ) {
        // "Nothing" would say that the proof has expired, when this validator is merely behind.
        if query.place().is_some_and(|(series, number)| series.tip(&ctx.finalized) < number) {
            return;
        }
        let is_paid = ctx.peers.spend(from, Budget::Lookups, LEAST_PRICE_US, ctx.now);
        let may_deny = match &query {
            Query::Block(block) => may_deny_block(ctx, block),
            _ => may_deny(ctx),
        };
        self.read(ctx, from, is_paid, ReadsJob::ReadRecord { from, nonce, query, may_deny });
    }

    pub fn read(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        is_paid: bool,
        job: impl Into<Job>,
    ) {
        if !is_paid {
            ctx.meters.dropped("peer_over_budget");
        } else if self.reads.begin(ctx, from, MOST_READS) {
            ctx.job(job);
        } else {
            ctx.meters.dropped("reads_full");
        }
    }

    pub fn on_read(&mut self, ctx: &mut Context, to: ValidatorIndex, query: &Query, found: Found) {
        let may_lack = match query {
            _ if found.released && (ctx.disk.is_intact)() => true,
            Query::Block(block) => may_call_lost(ctx, block),
            _ => !ctx.disk.chunks.may_be_out(),
        };
        if found.record.is_some() || may_lack {
            self.on_answer(ctx, to, &Message::Found(found));
        } else {
            self.reads.end(to);
        }
    }

    pub fn on_answer(&mut self, ctx: &mut Context, to: ValidatorIndex, answer: &Message) {
        self.reads.end(to);
        ctx.send(To::One(to), answer);
    }
}
