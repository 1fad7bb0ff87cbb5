//! Serving: answer what a peer's repair asks.

use crate::{
    context::Context,
    peers::{Budget, LEAST_PRICE_US},
    reads::serving::RecordServer,
    repair::{jobs::RepairJob, proof_batches::BATCH},
    wire::Query,
};
use lattice_protocol::ValidatorIndex;

/// An honest peer asks each time another, so this is far above what it needs.
const PAGES_PRICE_US: u64 = 100_000;

pub fn on_ask_pages(
    ctx: &mut Context,
    server: &mut RecordServer,
    from: ValidatorIndex,
    number: u64,
) {
    let is_paid = ctx.peers.spend(from, Budget::Repair, PAGES_PRICE_US, ctx.now);
    server.read(ctx, from, is_paid, RepairJob::ReadPages(from, number));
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
