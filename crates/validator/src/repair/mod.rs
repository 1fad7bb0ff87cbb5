//! Repair: getting back from peers the chunks and proofs that this disk should have.
//!
//! It takes each block that repair wants through four steps: look in the archive, look it up among
//! peers if it is not there, rebuild it, and store this validator's chunk. If many are missing, peers
//! [`help`] with most of them.

mod bulk_jobs;
pub mod chunks;
mod help;
pub mod jobs;
mod ledger;
mod proof_batches;
pub mod proofs;
mod readiness;
mod routes;
pub mod serving;

use crate::{
    BlockRecord, Known, Progress, Stage,
    context::Context,
    reads::{Reads, absence::Failure, lookups, rebuilds, salvage::is_over},
    repair::{
        chunks::{Outcome, Repair},
        help::{Asking, sweeper::Sweeper},
        jobs::RepairJob,
        proofs::Proofs,
        readiness::Readiness,
    },
    wire::Query,
};
use bytes::Bytes;
use lattice_protocol::BlockId;
use std::collections::BTreeMap;

/// Restoring signs nothing, and needs only to know what is owed. An epoch that is over knows that without a
/// quorum, which it may never have again (bug 2849). Only with one does repair call itself done.
fn may_restore(ctx: &Context) -> bool {
    ctx.synced() || is_over(&ctx.finalized)
}

#[derive(Default)]
pub struct Recovery {
    pub repair: Repair,
    proofs: Proofs,
    readiness: Readiness,
    asking: Asking,
    sweeper: Sweeper,
    /// The blocks that are being rebuilt for repair.
    rebuilding: BTreeMap<BlockId, Known>,
}

impl Recovery {
    pub fn on_tick(&mut self, ctx: &mut Context, reads: &mut Reads) {
        self.advance(ctx, reads);
        self.repair.on_tick(ctx);
        self.asking.on_tick(ctx, self.repair.wanted_from_helpers(ctx));
        for header in self.sweeper.on_tick(ctx) {
            let nonce = reads.next_nonce();
            reads.rebuilds.start(ctx, nonce, header, rebuilds::Waiter::Help);
        }
        for query in self.proofs.on_tick(ctx) {
            let (nonce, waiter) = (reads.next_nonce(), lookups::Waiter::ProofRepair(query.clone()));
            reads.lookups.start(ctx, nonce, query, waiter);
        }
        self.readiness.on_tick(ctx);
        if !self.readiness.is_restored
            && ctx.synced()
            && let Some(mut owed) = self.repair.owed(ctx)
        {
            owed.sure += self.proofs.missing(ctx);
            self.readiness.follow(ctx, owed, self.repair.knows_all_owed());
        }
    }

    pub fn progress(&self, ctx: &Context) -> Progress {
        let chunks = self.repair.progress(ctx);
        let missing = chunks.missing + self.proofs.missing(ctx);
        let disk = self.readiness.faults(ctx);
        // What was written off or restored in an outage is not back until the disk reads.
        let missing = missing.max(disk.is_out.into());
        let Readiness { is_restored, had_lost_data, .. } = self.readiness;
        Progress { missing, is_restored, had_lost_data, disk, ..chunks }
    }

    /// `record` is what the disk has on a block that repair wants.
    pub fn on_recalled(
        &mut self,
        ctx: &mut Context,
        reads: &mut Reads,
        block: BlockId,
        record: Option<Box<BlockRecord>>,
    ) {
        let pending = || ctx.finalized.pending_block(&block).cloned().map(Known::pending);
        if let Some(known) = pending().or(record.map(|record| record.known(None))) {
            return self.on_known(ctx, reads, block, known);
        }
        let nonce = reads.next_nonce();
        reads.lookups.start(ctx, nonce, Query::Block(block), lookups::Waiter::Repair(block));
    }

    /// Takes on to its next step each of repair's blocks whose lookup or rebuild has ended.
    pub fn advance(&mut self, ctx: &mut Context, reads: &mut Reads) {
        for (block, result) in std::mem::take(&mut reads.lookups.for_repair) {
            match result {
                Ok(record) => self.on_known(ctx, reads, block, record.known(None)),
                Err(failure) => self.repair.on_outcome(ctx, block, Outcome::Failed(failure)),
            }
        }
        for (query, record) in std::mem::take(&mut reads.lookups.for_proof_repair) {
            self.proofs.on_found(ctx, query, record);
        }
        for (block, result) in std::mem::take(&mut reads.rebuilds.for_repair) {
            self.on_rebuilt(ctx, block, result);
        }
        for (block, result) in std::mem::take(&mut reads.rebuilds.for_help) {
            self.sweeper.on_rebuilt(ctx, block, result);
        }
    }

    fn on_known(&mut self, ctx: &mut Context, reads: &mut Reads, block: BlockId, known: Known) {
        let nonce = reads.next_nonce();
        reads.rebuilds.start(ctx, nonce, known.header.body.clone(), rebuilds::Waiter::Repair);
        self.rebuilding.insert(block, known);
    }

    fn on_rebuilt(&mut self, ctx: &mut Context, block: BlockId, result: Result<Bytes, Failure>) {
        let known = self.rebuilding.remove(&block);
        let Some((known, tick)) = known.zip(self.repair.tick_of(&block)) else { return };
        let is_judged = || !chunks::is_unjudged(ctx, &block);
        let outcome = match result {
            Ok(bundle) => return ctx.job(RepairJob::Restore(Box::new(known), bundle, tick)),
            Err(Failure::NotOwed) if known.stage > Stage::Final && is_judged() => Outcome::Gone,
            // Its saved certificate shows that enough holders will answer in the end.
            Err(Failure::NotOwed) if known.stage >= Stage::Included => {
                Outcome::Failed(Failure::Scarce)
            }
            Err(failure) => Outcome::Failed(failure),
        };
        self.repair.on_outcome(ctx, block, outcome);
    }
}
