//! Repair of proofs: every validator keeps the proof of every block's end, for longer than its chunk.
//!
//! The relay chain says how many rulings each series has. The lacking
//! numbers are looked up, newest first, down to those that have had their life. A new disk cannot
//! tell those by any clock, and liars can serve proofs back to genesis. So it takes the word of
//! `faulty` + 1 peers, of whom one is honest and has kept them for long enough.
//!
//! The state also names the disputes that have disabled somebody. Their outcomes are never over, and
//! nor is the proof of a chain's final tip.

#[cfg(test)]
mod tests;

use crate::{
    BlockRecord,
    bucket::Bucket,
    context::Context,
    repair::{jobs::RepairJob, proof_batches::ProofBatches},
    wire::{Message, Query, Series},
};
use lattice_net::To;
use lattice_protocol::{Signers, ValidatorIndex};
use lattice_relay::MAX_CHAINS;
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
    /// The outcomes and tips that were lately asked for, and when to ask again.
    lasting: BTreeMap<Query, u64>,
    open: usize,
    budget: Bucket,
    is_checking: bool,
    look_at: u64,
    ask_at: u64,
    /// The peers that have yet to say which proofs are over, and what the others have said.
    awaited: Signers,
    said_over: BTreeMap<Series, Vec<u64>>,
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
        let missing = missing + ctx.disk.proofs.lacking_for_good().len() as u64;
        missing.max(ctx.disk.proofs.is_damaged().into())
    }

    /// Gives the lookups to begin.
    pub fn on_tick(&mut self, ctx: &mut Context) -> Vec<Query> {
        let is_idle =
            self.walks.is_empty() && self.lasting.is_empty() && !ctx.disk.proofs.is_unsaved();
        if is_idle && ctx.synced() && ctx.now < self.look_at {
            return Vec::new();
        }
        self.look_at = if ctx.synced() { ctx.now + IDLE_MS } else { 0 };
        let mut queries = self.want_lasting(ctx);
        queries.extend(self.want_series(ctx));
        queries
    }

    fn want_lasting(&mut self, ctx: &Context) -> Vec<Query> {
        self.lasting.retain(|_, again_at| ctx.now < *again_at);
        let mut queries = Vec::new();
        for query in ctx.disk.proofs.lacking_for_good() {
            if ctx.synced() && !self.lasting.contains_key(&query) && self.take_place(ctx) {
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
        self.believe_peers(ctx);
        let unchecked = ctx.disk.proofs.unchecked();
        self.walks.retain(|series, _| unchecked.contains_key(series));
        let is_wanting = !unchecked.is_empty() || ctx.disk.proofs.is_damaged();
        let wants_a_check = ctx.synced() && is_wanting || ctx.disk.proofs.is_unsaved();
        if wants_a_check && !std::mem::replace(&mut self.is_checking, true) {
            ctx.job(RepairJob::CheckProofs);
        }
        self.is_batching = ctx.synced() && self.batches.on_tick(ctx, &unchecked);
        if !ctx.synced() || !is_wanting {
            return Vec::new();
        }
        if ctx.now >= self.ask_at {
            self.ask_at = ctx.now + ctx.policy.silence_ms;
            self.awaited = ctx.thresholds().indices().collect();
            self.said_over = unchecked.keys().map(|series| (series.clone(), Vec::new())).collect();
            ctx.send(To::Others, &Message::AskExpired);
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
            // The check stops at the first, also if only a part of its record is lost.
            if number == *numbers.start() || !ctx.disk.proofs.seems_here(series, number) {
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
            Some(record) if matches!(query, Query::Dispute(_)) => {
                ctx.job(RepairJob::FileEvidence(Box::new(record)))
            }
            Some(record) => ctx.job(RepairJob::FileProof(Box::new(record))),
            None => self.budget.charge(ctx.now, FAILURE_PRICE_MS),
        }
    }

    pub fn on_checked(&mut self) {
        self.is_checking = false;
    }

    /// It needs no nonce, since a proof that has had its life stays over.
    pub fn on_expired(&mut self, from: ValidatorIndex, over: Vec<(Series, u64)>) {
        if !self.awaited.contains(from) {
            return;
        }
        self.awaited.remove(from);
        for (series, number) in BTreeMap::from_iter(over.into_iter().take(MAX_CHAINS + 1)) {
            self.said_over.entry(series).and_modify(|numbers| numbers.push(number));
        }
    }

    fn believe_peers(&mut self, ctx: &Context) {
        let faulty = ctx.thresholds().faulty();
        for (series, numbers) in self.said_over.iter_mut().filter(|(_, all)| all.len() > faulty) {
            let (_, &mut number, _) = numbers.select_nth_unstable_by(faulty, |a, b| b.cmp(a));
            // Only the highest can matter again.
            numbers.truncate(faulty);
            let tip = series.tip(&ctx.state);
            if number.min(tip) > 0 {
                ctx.disk.proofs.note_over(series, number.min(tip));
            }
        }
    }
}
