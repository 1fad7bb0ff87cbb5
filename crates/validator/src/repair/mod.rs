//! Repair: getting back from peers the chunks and proofs that this disk should have.
//!
//! It takes each block that repair wants through four steps: look in the archive, look it up among
//! peers if it is not there, rebuild it, and store this validator's chunk. If many are missing, peers
//! [`help`] with most of them.

mod bulk_jobs;
pub mod chunks;
pub mod closing;
mod help;
pub mod inventories;
pub mod jobs;
pub mod loss_notice;
mod proof_batches;
pub mod proofs;
mod routes;
pub mod serving;
pub mod unruled;
pub mod witnesses;

use crate::{
    BlockRecord, Known, Progress, Stage,
    context::Context,
    reads::{
        Reads,
        absence::{Failure, Nonce, Retention},
        lookups, rebuilds,
    },
    repair::{
        chunks::{Outcome, Repair},
        help::{Asking, sweeper::Sweeper},
        jobs::RepairJob,
        loss_notice::LossNotice,
        proofs::Proofs,
        unruled::Allowances,
        witnesses::Witnesses,
    },
    wire::Query,
};
use bytes::Bytes;
use lattice_protocol::{BlockId, SignedHeader};
use std::collections::BTreeMap;

/// How far repair has come in showing that this disk is whole. Other rooms' answers depend on it.
#[derive(Default)]
pub struct Standing {
    /// Whose word counts for repair.
    pub witnesses: Witnesses,
    /// It has been shown since the start that no saved block is missing.
    pub is_start_proven: bool,
    /// The disk is not whole, and a final nonce has said so.
    pub is_loss_announced: bool,
}

pub struct Recovery {
    pub repair: Repair,
    proofs: Proofs,
    asking: Asking,
    sweeper: Sweeper,
    /// The blocks that are being rebuilt for repair.
    rebuilding: BTreeMap<BlockId, Known>,
    allowances: Allowances,
    loss_notice: LossNotice,
}

fn retention<'a>(ctx: &'a Context, known: &'a Known) -> Retention<'a> {
    Retention {
        known,
        params: ctx.validator_set.params(),
        ages: &ctx.disk.ages,
        relay_ms: ctx.state.time_ms(),
    }
}

impl Recovery {
    /// `nonce` must be random, so that no answer to an earlier run of this validator fits.
    pub fn new(nonce: Nonce) -> Self {
        Self {
            repair: Repair::default(),
            proofs: Proofs::default(),
            asking: Asking::default(),
            sweeper: Sweeper::default(),
            rebuilding: BTreeMap::new(),
            allowances: Allowances::default(),
            loss_notice: LossNotice::new(nonce),
        }
    }

    pub fn on_tick(&mut self, ctx: &mut Context, reads: &mut Reads) {
        self.advance(ctx, reads);
        // Nobody signs for a chunk before the first relay block, so no earlier run has done so.
        ctx.standing.is_start_proven |= (ctx.started_at_genesis)();
        self.loss_notice.on_tick(ctx);
        self.repair.on_tick(ctx);
        self.asking.on_tick(ctx, self.repair.wanted_from_helpers(ctx));
        for header in self.sweeper.on_tick(ctx) {
            let nonce = reads.next_nonce();
            reads.rebuilds.start(ctx, nonce, header, rebuilds::Waiter::Help);
        }
        for query in self.proofs.on_tick(ctx) {
            let (nonce, waiter) = (reads.next_nonce(), lookups::Waiter::ProofRepair(query.clone()));
            reads.lookups.start(ctx, nonce, query, None, waiter);
        }
    }

    pub fn progress(&self, ctx: &Context) -> Progress {
        let chunks = self.repair.progress(ctx);
        let missing = chunks.missing + self.proofs.missing(ctx);
        // What was written off or restored in an outage is not back until the disk reads.
        Progress { missing: missing.max(ctx.disk.chunks.may_be_out().into()), ..chunks }
    }

    /// `record` is what the disk has on a block that repair wants.
    pub fn on_recalled(
        &mut self,
        ctx: &mut Context,
        reads: &mut Reads,
        block: BlockId,
        record: Option<Box<BlockRecord>>,
    ) {
        if let Some(record) = record.as_ref().filter(|_| ctx.disk.chunks.contains(&block)) {
            return self.renew(ctx, block, &record.header);
        }
        let pending = || ctx.state.pending_block(&block).cloned().map(Known::pending);
        // A block that was dropped may have been saved again since, which only its holders know.
        let record = record.filter(|record| record.is_final());
        if let Some(known) = record.map(|record| record.known(None)).or_else(pending) {
            return self.on_known(ctx, reads, block, known);
        }
        let (nonce, hint) = (reads.next_nonce(), self.repair.next_lister(&block));
        reads.lookups.start(ctx, nonce, Query::Block(block), hint, lookups::Waiter::Repair(block));
    }

    /// One peer's word must do, since only one honest holder is sure to be among those who are heard.
    /// So a liar can keep a chunk here, but it takes the room of a block that it could have invented.
    fn renew(&mut self, ctx: &mut Context, block: BlockId, header: &SignedHeader) {
        let saving = self.repair.saving_of(&block);
        let Some(period) = saving.filter(|&period| ctx.disk.chunks.may_have_missed(&block, period))
        else {
            return self.repair.on_outcome(ctx, block, Outcome::Held);
        };
        if !self.may_store(ctx, block, header) {
            return self.repair.on_outcome(ctx, block, Outcome::Failed(Failure::Scarce));
        }
        self.charge(ctx, &block, header);
        ctx.job(RepairJob::Renew(block, period));
    }

    /// Holders forget their count at each restart, so more can be saved than a chain has room for.
    fn may_store(&mut self, ctx: &Context, block: BlockId, header: &SignedHeader) -> bool {
        if self.allowances.has_room(ctx, header, !ctx.is_whole()) {
            return true;
        }
        self.repair.note_over_rate(block);
        let is_widely_held = self.repair.is_widely_held(ctx, &block);
        if !is_widely_held {
            ctx.meters.dropped("repair_over_rate");
        }
        is_widely_held
    }

    fn charge(&mut self, ctx: &Context, block: &BlockId, header: &SignedHeader) {
        if !self.repair.is_widely_held(ctx, block) {
            self.allowances.charge(ctx, header);
        }
    }

    /// Takes on to its next step each of repair's blocks whose lookup or rebuild has ended.
    pub fn advance(&mut self, ctx: &mut Context, reads: &mut Reads) {
        for (block, result) in std::mem::take(&mut reads.lookups.for_repair) {
            match result {
                Ok(record) => self.on_known(ctx, reads, block, record.known(None)),
                Err(Failure::NotOwed) => self.repair.on_outcome(ctx, block, Outcome::Invented),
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

    /// Whether only peers' lists say that the block was saved.
    fn is_hearsay(&self, block: &BlockId, known: &Known) -> bool {
        known.stage < Stage::Included && !self.repair.is_own(block)
    }

    fn on_known(&mut self, ctx: &mut Context, reads: &mut Reads, block: BlockId, mut known: Known) {
        // A new disk takes every ruling for new, and liars may have kept every block since genesis.
        let is_outlived =
            known.proof.as_ref().is_some_and(|proof| ctx.disk.proofs.has_outlived(proof));
        let is_over = is_outlived && known.stage == Stage::Final;
        if is_outlived && !is_over {
            // A block that was dropped can be saved again, so its old ruling says nothing either way.
            known = Known::unruled(known.header, Stage::Received);
        }
        let is_saved_again = self
            .repair
            .saving_of(&block)
            .is_some_and(|period| !ctx.disk.ages.is_period_over(period));
        let may_have_forgotten = is_saved_again || !(ctx.disk.is_intact)();
        if is_over
            || !retention(ctx, &known).is_worth_restoring(&ctx.disk.chunks, may_have_forgotten)
        {
            return self.repair.on_outcome(ctx, block, Outcome::TooOld);
        }
        if self.is_hearsay(&block, &known) && !self.may_store(ctx, block, &known.header) {
            // It may have been saved all the same, so it stays in doubt.
            return self.repair.on_outcome(ctx, block, Outcome::Failed(Failure::Scarce));
        }
        let nonce = reads.next_nonce();
        reads.rebuilds.start(ctx, nonce, known.header.body.clone(), rebuilds::Waiter::Repair);
        self.rebuilding.insert(block, known);
    }

    fn on_rebuilt(&mut self, ctx: &mut Context, block: BlockId, result: Result<Bytes, Failure>) {
        let Some(known) = self.rebuilding.remove(&block) else { return };
        let failure = match result {
            Ok(bundle) => {
                if self.is_hearsay(&block, &known) {
                    self.charge(ctx, &block, &known.header);
                }
                let period = self.repair.saving_of(&block).unwrap_or(0);
                return ctx.job(RepairJob::Restore(Box::new(known), bundle, period));
            }
            // A dropped block may be badly encoded. New disks then get no chunk of it, until too few
            // are left to show that.
            Err(Failure::NotOwed) if known.stage > Stage::Final => Failure::NotOwed,
            Err(Failure::NotOwed | Failure::Scarce)
                if retention(ctx, &known).is_certainly_owed() =>
            {
                Failure::Silence
            }
            Err(failure) => failure,
        };
        self.repair.on_outcome(ctx, block, Outcome::Failed(failure));
    }
}
