//! Peers rebuild for a new disk.
//!
//! To get one chunk back by itself, a validator downloads the whole bundle. So one that lacks many asks
//! all peers for help. Each [sweeps](sweeper) its [share](share) of the final blocks, rebuilds those that
//! anybody wishes for, and sends each asker its chunk with the block's proof. So no helper is trusted.
//!
//! Help only saves work. What is missing, and when repair is done, is decided as without it.

mod share;
pub mod sweeper;
#[cfg(test)]
mod tests;

use crate::{
    BlockRecord,
    context::Context,
    disk::{archive::is_below_the_floor, read_places::ReadPlaces},
    repair::jobs::RepairJob,
    wire::Message,
};
use lattice_erasure::Chunk;
use lattice_net::To;
use lattice_protocol::{BlockId, Signers, ValidatorIndex};

/// With fewer chunks missing, a validator is soon done by itself.
const LEAST_MISSING: u64 = 64;
const ASK_EVERY_MS: u64 = 5000;
/// The blocks in one offer.
const OFFERED: usize = 16;
/// Chunks that are being verified and written. More are dropped, and offered again by another helper.
const MOST_TAKING: usize = 512;

/// The asker's side.
#[derive(Default)]
pub struct Asking {
    is_on: bool,
    ask_at: u64,
    taking: ReadPlaces,
    /// Each forgery costs a pairing, so nothing more is taken from these.
    forgers: Signers,
}

impl Asking {
    pub fn on_tick(&mut self, ctx: &mut Context, missing: u64) {
        // Where a chunk is half of its bundle, there is little to save.
        let is_worth_it = missing >= LEAST_MISSING && ctx.thresholds().data_chunks() > 2;
        self.is_on = (is_worth_it || self.is_on && missing > 0) && ctx.synced();
        if self.is_on && is_worth_it && ctx.now >= self.ask_at {
            self.ask_at = ctx.now + ASK_EVERY_MS;
            ctx.send(To::Others, &Message::AskHelp);
        }
    }

    fn wants(&self, ctx: &Context, from: ValidatorIndex, block: &BlockId) -> bool {
        self.is_on && !self.forgers.contains(from) && !ctx.disk.chunks.contains(block)
    }

    /// An empty answer spares the helper its wait.
    pub fn on_offer(&self, ctx: &mut Context, from: ValidatorIndex, mut blocks: Vec<BlockId>) {
        blocks.truncate(OFFERED);
        blocks.retain(|block| self.wants(ctx, from, block));
        ctx.send(To::One(from), &Message::Wishes(blocks));
    }

    pub fn on_rebuilt(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        record: Box<BlockRecord>,
        chunk: Chunk,
    ) {
        // Liars may have kept every block since genesis. The job verifies the proof that this goes by.
        let is_owed = record.is_final()
            && record
                .proof
                .as_ref()
                .is_some_and(|proof| !is_below_the_floor(proof, &ctx.finalized));
        if is_owed
            && self.wants(ctx, from, &record.header.body.id())
            && self.taking.begin(ctx, from, MOST_TAKING)
        {
            ctx.job(RepairJob::TakeChunk(from, record, chunk));
        } else {
            ctx.meters.dropped("help_unwanted");
        }
    }

    pub fn on_taken(&mut self, from: ValidatorIndex, is_forged: bool) {
        self.taking.end(from);
        if is_forged {
            self.forgers.insert(from);
        }
    }
}
