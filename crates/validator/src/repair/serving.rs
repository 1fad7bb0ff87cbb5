//! Serving: answer what a peer's repair asks.

use crate::{
    context::Context,
    disk::denials::{hides_a_loss, may_deny},
    peers::{Budget, LEAST_PRICE_US},
    reads::serving::RecordServer,
    repair::{jobs::RepairJob, proof_batches::BATCH},
    wire::{Message, Query},
};
use lattice_net::To;
use lattice_protocol::ValidatorIndex;

const INVENTORY_PRICE_US: u64 = 20_000;
/// An honest peer asks every few seconds, and the answer names every chain.
const EXPIRED_PRICE_US: u64 = 500_000;

pub fn on_ask_inventory(
    ctx: &mut Context,
    server: &mut RecordServer,
    from: ValidatorIndex,
    before: Option<u64>,
) {
    if hides_a_loss(ctx) {
        return;
    }
    let is_paid = ctx.peers.spend(from, Budget::Repair, INVENTORY_PRICE_US, ctx.now);
    server.read(ctx, from, is_paid, RepairJob::ReadInventory(from, before));
}

pub fn on_ask_proofs(
    ctx: &mut Context,
    server: &mut RecordServer,
    from: ValidatorIndex,
    mut queries: Vec<Query>,
) {
    queries.truncate(BATCH);
    let price_us = (1 + queries.len() as u64) * LEAST_PRICE_US;
    let is_paid = ctx.peers.spend(from, Budget::Lookups, price_us, ctx.now);
    server.read(ctx, from, is_paid, RepairJob::ReadProofs(from, queries));
}

pub fn on_ask_expired(ctx: &mut Context, from: ValidatorIndex) {
    if ctx.peers.spend(from, Budget::Lookups, EXPIRED_PRICE_US, ctx.now) {
        ctx.send(To::One(from), &Message::Expired(ctx.disk.proofs.last_over()));
    } else {
        ctx.meters.dropped("peer_over_budget");
    }
}

pub fn on_ask_epoch(ctx: &mut Context, from: ValidatorIndex) {
    if ctx.peers.spend(from, Budget::Lookups, LEAST_PRICE_US, ctx.now) {
        let epoch = ctx.state.epoch();
        let whole_after = may_deny(ctx, true).then(|| ctx.state.nonce_number(ctx.me));
        ctx.send(To::One(from), &Message::Epoch { epoch, whole_after });
    } else {
        ctx.meters.dropped("peer_over_budget");
    }
}
