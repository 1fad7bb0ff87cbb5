//! Availability (R3): every validator gets its chunk of a block, keeps it, and serves it.

pub mod distribution;
pub mod fetch;
pub mod holding;
pub mod jobs;
pub mod link;
pub mod parcels;
pub mod serving;
pub mod whole;

use crate::{backing::Backer, context::Context, wire::Message};
use holding::Holder;
use jobs::AvailabilityDone;
use lattice_protocol::{BlockId, ValidatorIndex};
use serving::ChunkServer;

#[derive(Default)]
pub struct Availability {
    pub holder: Holder,
    pub server: ChunkServer,
}

impl Availability {
    pub fn on_message(&mut self, ctx: &mut Context, from: ValidatorIndex, message: Message) {
        match message {
            Message::ChunkDelivery(delivery) => {
                if let Some((block, chunk)) = self.holder.on_delivery(ctx, from, *delivery) {
                    self.server.cache(block, chunk.into_inner());
                }
            }
            Message::AskAvailabilityVote { saving, tick } => {
                self.holder.on_ask(ctx, from, saving, tick)
            }
            Message::Want { block, purpose, whole } => {
                self.forget_if_pruned(ctx, block);
                self.server.on_want(ctx, from, block, purpose, whole);
            }
            Message::WantParcel { block, purpose, .. } => {
                self.server.on_want_parcel(ctx, from, block, purpose)
            }
            Message::Stock { header, run, .. } => {
                // Its own chunk shows that the block's chain has paid for it.
                let block = header.id();
                if self.holds(ctx, block) && !self.server.has_parcel(block) {
                    match parcels::accept(ctx, from, &header, run) {
                        Some(parcel) => self.server.stock(block, &parcel),
                        None => ctx.meters.dropped("bad_parcel"),
                    }
                }
            }
            other => other.misrouted(),
        }
    }

    fn holds(&self, ctx: &Context, block: BlockId) -> bool {
        ctx.disk.chunks.contains(&block) || self.holder.is_writing(block)
    }

    /// In an idle network, nothing else would push out a chunk that has been pruned.
    fn forget_if_pruned(&mut self, ctx: &Context, block: BlockId) {
        if !self.holds(ctx, block) {
            self.server.uncache(&block);
        }
    }

    /// A distribution belongs to the `backer` of its block.
    pub fn on_done(&mut self, ctx: &mut Context, backer: &mut Backer, done: AvailabilityDone) {
        match done {
            AvailabilityDone::Held { saving, tick, held } => {
                self.holder.on_held(ctx, tick, saving, held)
            }
            AvailabilityDone::Certified(saving, result) => backer.on_certified(ctx, saving, result),
            AvailabilityDone::ChunkRead(block, chunk) => self.server.on_read(ctx, block, chunk),
        }
    }
}
