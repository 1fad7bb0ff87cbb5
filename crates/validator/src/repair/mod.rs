//! Recovery: getting blocks back from peers, for clients and for repair.
//!
//! It takes each block that repair wants through four steps: look in the archive, look it up among
//! peers if it is not there, rebuild it, and store this validator's chunk.

pub mod chunks;
pub mod closing;
pub mod inventories;
pub mod loss_notice;
pub mod proofs;
pub mod unruled;
pub mod witnesses;

use crate::{
    BlockRecord, Known, Progress, Stage,
    context::{Context, Job},
    reads::{
        absence::{Failure, Nonce, Retention},
        lookups::{self, Lookups},
        rebuilds::{self, Rebuilds},
    },
    repair::{
        chunks::{Outcome, Repair},
        loss_notice::LossNotice,
        proofs::Proofs,
        unruled::Allowances,
    },
    wire::Query,
};
use bytes::Bytes;
use lattice_protocol::{BlockId, Header, SignedHeader};
use std::{collections::BTreeMap, net::IpAddr};

pub struct Recovery {
    pub lookups: Lookups,
    pub rebuilds: Rebuilds,
    pub repair: Repair,
    pub proofs: Proofs,
    /// The blocks that are being rebuilt for repair.
    rebuilding: BTreeMap<BlockId, Known>,
    allowances: Allowances,
    loss_notice: LossNotice,
    nonce: Nonce,
}

fn retention<'a>(ctx: &'a Context, known: &'a Known) -> Retention<'a> {
    Retention {
        known,
        params: ctx.validator_set.params(),
        ages: &ctx.ages,
        relay_ms: ctx.state.time_ms(),
    }
}

impl Recovery {
    /// `nonce` must be random, so that no answer to an earlier run of this validator fits.
    pub fn new(nonce: Nonce) -> Self {
        Self {
            lookups: Lookups::default(),
            rebuilds: Rebuilds::default(),
            repair: Repair::default(),
            proofs: Proofs::default(),
            rebuilding: BTreeMap::new(),
            allowances: Allowances::default(),
            loss_notice: LossNotice::new(nonce),
            nonce,
        }
    }

    fn next_nonce(&mut self) -> Nonce {
        self.nonce = self.nonce.wrapping_add(1);
        self.nonce
    }

    pub fn look_up(&mut self, ctx: &mut Context, query: Query, reply: lookups::Reply) {
        let nonce = self.next_nonce();
        self.lookups.start(ctx, nonce, query, None, lookups::Waiter::Client(reply));
    }

    pub fn rebuild(
        &mut self,
        ctx: &mut Context,
        header: Header,
        by: IpAddr,
        reply: rebuilds::Reply,
    ) {
        let nonce = self.next_nonce();
        self.rebuilds.start(ctx, nonce, header, rebuilds::Waiter::Client(by, reply));
    }

    pub fn on_tick(&mut self, ctx: &mut Context) {
        self.lookups.on_tick(ctx);
        self.rebuilds.on_tick(ctx);
        self.advance(ctx);
        // Nobody signs for a chunk before the first relay block, so no earlier run has done so.
        ctx.is_start_proven |= (ctx.started_at_genesis)();
        self.loss_notice.on_tick(ctx);
        self.repair.on_tick(ctx);
        for query in self.proofs.on_tick(ctx) {
            let (nonce, waiter) = (self.next_nonce(), lookups::Waiter::ProofRepair(query.clone()));
            self.lookups.start(ctx, nonce, query, None, waiter);
        }
    }

    pub fn progress(&self, ctx: &Context) -> Progress {
        let chunks = self.repair.progress(ctx);
        let missing = chunks.missing + self.proofs.missing(ctx);
        // What was written off or restored in an outage is not back until the disk reads.
        Progress { missing: missing.max(ctx.chunks.may_be_out().into()), ..chunks }
    }

    /// `record` is what the disk has on a block that repair wants.
    pub fn on_recalled(
        &mut self,
        ctx: &mut Context,
        block: BlockId,
        record: Option<Box<BlockRecord>>,
    ) {
        if let Some(record) = record.as_ref().filter(|_| ctx.chunks.contains(&block)) {
            return self.renew(ctx, block, &record.header);
        }
        let pending = || ctx.state.pending_block(&block).cloned().map(Known::pending);
        // A block that was dropped may have been saved again since, which only its holders know.
        let record = record.filter(|record| record.is_final());
        if let Some(known) = record.map(|record| record.known(None)).or_else(pending) {
            return self.on_known(ctx, block, known);
        }
        let (nonce, hint) = (self.next_nonce(), self.repair.next_lister(&block));
        self.lookups.start(ctx, nonce, Query::Block(block), hint, lookups::Waiter::Repair(block));
    }

    /// One peer's word must do, since only one honest holder is sure to be among those who are heard.
    /// So a liar can keep a chunk here, but it takes the room of a block that it could have invented.
    fn renew(&mut self, ctx: &mut Context, block: BlockId, header: &SignedHeader) {
        let saving = self.repair.saving_of(&block);
        let Some(period) = saving.filter(|&period| ctx.chunks.may_have_missed(&block, period))
        else {
            return self.repair.on_outcome(ctx, block, Outcome::Held);
        };
        if !self.may_store(ctx, block, header) {
            return self.repair.on_outcome(ctx, block, Outcome::Failed(Failure::Scarce));
        }
        self.charge(ctx, &block, header);
        ctx.job(Job::Renew(block, period));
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
    pub fn advance(&mut self, ctx: &mut Context) {
        for (block, result) in std::mem::take(&mut self.lookups.for_repair) {
            match result {
                Ok(record) => self.on_known(ctx, block, record.known(None)),
                Err(Failure::NotOwed) => self.repair.on_outcome(ctx, block, Outcome::Invented),
                Err(failure) => self.repair.on_outcome(ctx, block, Outcome::Failed(failure)),
            }
        }
        for (query, record) in std::mem::take(&mut self.lookups.for_proof_repair) {
            self.proofs.on_found(ctx, query, record);
        }
        for (block, result) in std::mem::take(&mut self.rebuilds.for_repair) {
            self.on_rebuilt(ctx, block, result);
        }
    }

    /// Whether only peers' lists say that the block was saved.
    fn is_hearsay(&self, block: &BlockId, known: &Known) -> bool {
        known.stage < Stage::Included && !self.repair.is_own(block)
    }

    fn on_known(&mut self, ctx: &mut Context, block: BlockId, mut known: Known) {
        // A new disk takes every ruling for new, and liars may have kept every block since genesis.
        let is_outlived = known.proof.as_ref().is_some_and(|proof| ctx.proofs.has_outlived(proof));
        let is_over = is_outlived && known.stage == Stage::Final;
        if is_outlived && !is_over {
            // A block that was dropped can be saved again, so its old ruling says nothing either way.
            known = Known::unruled(known.header, Stage::Received);
        }
        let is_saved_again =
            self.repair.saving_of(&block).is_some_and(|period| !ctx.ages.is_period_over(period));
        let may_have_forgotten = is_saved_again || !(ctx.is_disk_intact)();
        if is_over || !retention(ctx, &known).is_worth_restoring(&ctx.chunks, may_have_forgotten) {
            return self.repair.on_outcome(ctx, block, Outcome::TooOld);
        }
        if self.is_hearsay(&block, &known) && !self.may_store(ctx, block, &known.header) {
            // It may have been saved all the same, so it stays in doubt.
            return self.repair.on_outcome(ctx, block, Outcome::Failed(Failure::Scarce));
        }
        let nonce = self.next_nonce();
        self.rebuilds.start(ctx, nonce, known.header.body.clone(), rebuilds::Waiter::Repair);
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
                return ctx.job(Job::Restore(Box::new(known), bundle, period));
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
