//! Repair of proofs: every validator keeps the proof of every block's end, for longer than its chunk.
//!
//! The state says which numbers of each series are kept, and the lacking ones are looked up, newest
//! first. It also names the disputes that have disabled somebody, whose outcomes are kept for good.

#[cfg(test)]
mod tests;

use crate::{
    BlockRecord,
    bucket::Bucket,
    context::Context,
    repair::{jobs::RepairJob, may_restore, proof_batches::ProofBatches},
    wire::{Query, Series},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

/// A hundred proofs a second, since the event loop verifies each.
const PRICE_MS: u64 = 10;
/// A lookup that fails has asked everybody.
const FAILURE_PRICE_MS: u64 = 100;
const BURST_MS: u64 = 200;
const MOST_OPEN: usize = 32;
/// Looks into the index, for all series together in one tick.
const MOST_STEPS: u64 = 2048;
/// A look passes over all chains, so it is rare while nothing is missing.
const IDLE_MS: u64 = 1000;

/// One pass down a series' unchecked numbers.
struct Walk {
    next: u64,
    open: BTreeSet<u64>,
    failed: u64,
    moved_at: u64,
}

#[derive(Default)]
pub struct Proofs {
    pub(super) batches: ProofBatches,
    /// The walks look nothing up meanwhile.
    is_batching: bool,
    walks: BTreeMap<Series, Walk>,
    /// The outcomes that were lately asked for, and when to ask again.
    lasting: BTreeMap<Query, u64>,
    open: usize,
    budget: Bucket,
    is_checking: bool,
    look_at: u64,
}

impl Proofs {
    /// Numbers that a walk has yet to reach count as missing.
    pub fn missing(&self, ctx: &Context) -> u64 {
        let of_series = |(series, numbers): (Series, RangeInclusive<u64>)| {
            let walk = self.walks.get(&series);
            let (next, behind) = walk.map_or((*numbers.end(), 0), |walk| {
                (walk.next, walk.open.len() as u64 + walk.failed)
            });
            ((next + 1).saturating_sub(*numbers.start()) + behind).max(1)
        };
        let missing: u64 = ctx.disk.proofs.unchecked().into_iter().map(of_series).sum();
        let missing = missing + ctx.disk.proofs.lacking_evidence().len() as u64;
        missing.max(ctx.disk.proofs.is_damaged().into())
    }

    /// Gives the lookups to begin.
    pub fn on_tick(&mut self, ctx: &mut Context) -> Vec<Query> {
        let is_idle = self.walks.is_empty() && self.lasting.is_empty();
        if is_idle && may_restore(ctx) && ctx.now < self.look_at {
            return Vec::new();
        }
        self.look_at = if may_restore(ctx) { ctx.now + IDLE_MS } else { 0 };
        let mut queries = self.want_lasting(ctx);
        queries.extend(self.want_series(ctx));
        queries
    }

    fn want_lasting(&mut self, ctx: &Context) -> Vec<Query> {
        self.lasting.retain(|_, again_at| ctx.now < *again_at);
        let mut queries = Vec::new();
        for query in ctx.disk.proofs.lacking_evidence() {
            if may_restore(ctx) && !self.lasting.contains_key(&query) && self.take_place(ctx) {
                self.lasting.insert(query.clone(), ctx.now + ctx.policy.silence_ms);
                queries.push(query);
            }
        }
        queries
    }

    /// Whether one more lookup may begin.
    fn take_place(&mut self, ctx: &Context) -> bool {
        let may = self.open < MOST_OPEN && self.budget.take(ctx.now, PRICE_MS, BURST_MS);
        self.open += usize::from(may);
        may
    }

    fn want_series(&mut self, ctx: &mut Context) -> Vec<Query> {
        let unchecked = ctx.disk.proofs.unchecked();
        self.walks.retain(|series, _| unchecked.contains_key(series));
        let is_wanting = !unchecked.is_empty() || ctx.disk.proofs.is_damaged();
        if is_wanting && !std::mem::replace(&mut self.is_checking, true) {
            ctx.job(RepairJob::CheckProofs);
        }
        self.is_batching = may_restore(ctx) && self.batches.on_tick(ctx, &unchecked);
        if !may_restore(ctx) || !is_wanting {
            return Vec::new();
        }
        let steps = MOST_STEPS.div_ceil(unchecked.len().max(1) as u64);
        let mut all = Vec::from_iter(unchecked);
        // The series take turns, so that a long one holds no other up.
        all.sort_by_key(|(series, _)| self.walks.get(series).map(|walk| walk.moved_at));
        all.iter().flat_map(|(series, numbers)| self.walk(ctx, series, numbers, steps)).collect()
    }

    fn walk(
        &mut self,
        ctx: &Context,
        series: &Series,
        numbers: &RangeInclusive<u64>,
        steps: u64,
    ) -> Vec<Query> {
        let new = || Walk { next: *numbers.end(), open: BTreeSet::new(), failed: 0, moved_at: 0 };
        let walk = self.walks.entry(series.clone()).or_insert_with(new);
        let is_rested = walk.open.is_empty() && ctx.now >= walk.moved_at + ctx.policy.answer_ms;
        if walk.next < *numbers.start() && is_rested {
            *walk = new();
        }
        let mut queries = Vec::new();
        for number in (*numbers.start()..=walk.next).rev().take(steps as usize) {
            if !ctx.disk.proofs.has(&series.query(number)) {
                if self.is_batching
                    || self.open >= MOST_OPEN
                    || !self.budget.take(ctx.now, PRICE_MS, BURST_MS)
                {
                    break;
                }
                self.open += 1;
                walk.open.insert(number);
                queries.push(series.query(number));
            }
            (walk.next, walk.moved_at) = (number - 1, ctx.now);
        }
        queries
    }

    pub fn on_found(&mut self, ctx: &mut Context, query: Query, record: Option<BlockRecord>) {
        self.open -= 1;
        if let Some((series, number)) = query.place()
            && let Some(walk) = self.walks.get_mut(&series)
        {
            walk.open.remove(&number);
            walk.failed += u64::from(record.is_none());
        }
        match record {
            Some(record) => ctx.job(RepairJob::FileProof(Box::new(record))),
            None => self.budget.charge(ctx.now, FAILURE_PRICE_MS),
        }
    }

    pub fn on_checked(&mut self) {
        self.is_checking = false;
    }
}
