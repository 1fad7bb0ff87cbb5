//! Votes for held records: "I hold a chunk of this block, and the relay chain does not know of it."
//!
//! A block that two thirds have stored lasts its day, even if it loses to a sibling or its backers
//! crash. Its holders see to the record by themselves, so that every new disk restores it.

use super::collectors;
use crate::{
    context::Context,
    jobs::{Done, Job, JobRunner},
    wire::Message,
};
use lattice_protocol::{Attestation, BlockId, ChainName, Digest, VOTE_TICKS};

/// Most blocks are included before a whole tick has passed.
const FIRST_AGE: u64 = 2;
/// In one tick. Each takes a read and a signature.
const MOST_VOTES: usize = 2048;
/// The event loop signs so many in a row.
const READ_AT_ONCE: usize = 8;

/// Whether to vote in `tick` for a block that was stored `age` ticks ago. Liars can leave a block with
/// too few holders, so the votes grow rare. They still fall into ticks in which younger holders vote.
pub(super) fn is_due(block: &BlockId, tick: u64, age: u64) -> bool {
    let pause = (age / (2 * VOTE_TICKS) + 1).next_power_of_two();
    age >= FIRST_AGE && tick.wrapping_add(Digest(block.0).number()).is_multiple_of(pause)
}

#[derive(Default)]
pub struct HeldVotes {
    /// The last in which it voted.
    tick: u64,
    is_signing: bool,
}

impl HeldVotes {
    /// Call it only while the records so far have been struck out of the unrecorded blocks.
    pub fn advance(&mut self, ctx: &mut Context) {
        let (tick, chunks) = (ctx.finalized.tick(), &ctx.disk.chunks);
        if !ctx.synced() || self.is_signing || std::mem::replace(&mut self.tick, tick) == tick {
            return;
        }
        let due = chunks.unrecorded_blocks().into_iter().filter(|(saved, block)| {
            is_due(block, tick, tick.saturating_sub(*saved))
                && ctx.finalized.pending_block(block).is_none()
        });
        let due = Vec::from_iter(due.map(|(_, block)| block).take(MOST_VOTES));
        if !due.is_empty() {
            self.is_signing = true;
            ctx.job(Job::ReadHeld(due));
        }
    }

    /// `held` are those whose chunks have read back, and `rest` those that are yet to be read.
    pub fn on_read(
        &mut self,
        ctx: &mut Context,
        held: Vec<(ChainName, BlockId)>,
        rest: Vec<BlockId>,
    ) {
        for (chain, block) in held {
            let attestation = Attestation::Held { tick: self.tick, chain, block };
            let to = collectors(ctx, &attestation, 1);
            ctx.send(to, &Message::Attest(vec![ctx.signer.attest(attestation)]));
        }
        self.is_signing = !rest.is_empty();
        if self.is_signing {
            ctx.job(Job::ReadHeld(rest));
        }
    }
}

impl JobRunner {
    pub async fn read_held(&self, mut blocks: Vec<BlockId>) -> Done {
        let (rest, mut held) = (blocks.split_off(blocks.len().min(READ_AT_ONCE)), Vec::new());
        let chunks = &self.handle.0.chunks;
        for block in blocks {
            if let Some(stored) = chunks.read(&block).await {
                chunks.index.unrecorded.set_chain(&block, &stored.header.body.chain);
                held.push((stored.header.body.chain, block));
            }
        }
        Done::HeldRead(held, rest)
    }
}
