//! The messages and the results of jobs that repair gets.

use super::{Recovery, jobs::RepairDone, serving};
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
            Message::AskExpired => serving::on_ask_expired(ctx, from),
            Message::Expired(over) => self.proofs.on_expired(from, over),
            Message::AskEpoch => serving::on_ask_epoch(ctx, from),
            Message::Epoch { epoch, whole_after } => {
                self.repair.on_epoch(ctx, from, epoch, whole_after)
            }
            Message::AskInventory { before } => {
                serving::on_ask_inventory(ctx, &mut reads.server, from, before)
            }
            Message::Inventory { before, blocks, next, length, savings } => {
                self.repair.on_savings(ctx, from, &blocks, &savings);
                self.repair.on_inventory_length(from, length);
                self.repair.on_inventory(ctx, from, before, blocks, next)
            }
            other => other.misrouted(),
        }
    }

    pub fn on_done(&mut self, ctx: &mut Context, reads: &mut Reads, done: RepairDone) {
        match done {
            RepairDone::Answer(to, answer) => reads.server.on_answer(ctx, to, &answer),
            RepairDone::Recalled(block, record) => self.on_recalled(ctx, reads, block, record),
            RepairDone::Restored(block, outcome) => self.repair.on_outcome(ctx, block, outcome),
            RepairDone::CheckedProofs => self.proofs.on_checked(),
            RepairDone::Written => {}
        }
    }
}
