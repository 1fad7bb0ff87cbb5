//! The messages and the results of jobs that repair gets.

use super::{Recovery, chunks::Outcome, jobs::RepairDone, serving};
use crate::{context::Context, reads::Reads, wire::Message};
use lattice_protocol::ValidatorIndex;

impl Recovery {
    pub fn on_message(
        &mut self,
        ctx: &mut Context,
        reads: &mut Reads,
        from: ValidatorIndex,
        message: Message,
    ) {
        match message {
            Message::AskPages { number } => {
                serving::on_ask_pages(ctx, &mut reads.server, from, number)
            }
            Message::Pages(pages) => self.repair.ledger.on_pages(ctx, from, pages),
            Message::AskUnrecorded { tick } => self.repair.on_ask_unrecorded(ctx, from, tick),
            Message::Unrecorded { tick, height, blocks } => {
                self.repair.on_unrecorded(from, (tick, height), &blocks)
            }
            Message::AskProofs(queries) => {
                serving::on_ask_proofs(ctx, &mut reads.server, from, queries)
            }
            Message::Proofs(records) => self.proofs.batches.on_proofs(ctx, from, records),
            Message::AskHelp => self.sweeper.on_ask(ctx, from),
            Message::Offer(blocks) => self.asking.on_offer(ctx, from, blocks),
            Message::Wishes(blocks) => self.sweeper.on_wishes(ctx, from, &blocks),
            Message::Rebuilt { record, chunk } => self.asking.on_rebuilt(ctx, from, record, chunk),
            other => other.misrouted(),
        }
    }

    pub fn on_done(&mut self, ctx: &mut Context, reads: &mut Reads, done: RepairDone) {
        match done {
            RepairDone::Answer(to, answer) => reads.server.on_answer(ctx, to, &answer),
            RepairDone::Reviewed(reviewed) => self.repair.ledger.on_reviewed(ctx, reviewed),
            RepairDone::Opened(end, lacking) => self.repair.on_opened(ctx, end, lacking),
            RepairDone::Recalled(block, record) => self.on_recalled(ctx, reads, block, record),
            RepairDone::Restored(block, outcome) => self.repair.on_outcome(ctx, block, outcome),
            RepairDone::CheckedProofs => self.proofs.on_checked(),
            RepairDone::FiledProofs(from, left) => self.proofs.batches.on_filed(from, left),
            RepairDone::ShareRead { headers, over } => self.sweeper.on_read(ctx, headers, &over),
            RepairDone::ChunksCut(messages) => self.sweeper.on_cut(ctx, messages),
            RepairDone::ChunkTaken(from, block, outcome) => {
                self.asking.on_taken(from, outcome.is_none());
                if let Some(Outcome::Restored(bytes)) = outcome {
                    self.repair.on_helped(ctx, block, bytes);
                }
            }
            RepairDone::Written => {}
        }
    }
}
