//! Fetching many proofs at once, ahead of the [lookups](super::proofs) that mop up what is left.
//!
//! Nearly all the cost of a proof is its relay block's certificate. So a batch takes the same part of
//! every series, which makes it the rulings of a few relay blocks, and each certificate is verified once.

use crate::{
    BlockRecord,
    context::Context,
    reads::lookups::USUAL_HEADERS,
    repair::jobs::RepairJob,
    wire::{Message, Query, Series},
};
use lattice_net::To;
use lattice_protocol::{ValidatorIndex, ValidatorSet};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// One is asked for in each tick, which makes 2,560 proofs a second.
pub const BATCH: usize = 256;
/// Fewer are looked up in under a second.
const LEAST_MISSING: u64 = 64;
const MOST_OPEN: usize = 16;
/// The peers that are asked for a proof, before it is left to the lookups.
const TRIES: u8 = 4;

struct Batch {
    queries: Vec<Query>,
    tries: u8,
    /// `None` while the answer is being filed.
    awaited_until: Option<u64>,
}

#[derive(Default)]
pub struct ProofBatches {
    /// The next number of each series in this pass. A pass is made once, until few proofs are missing.
    next: Option<BTreeMap<Series, u64>>,
    /// A peer has one at a time.
    open: BTreeMap<ValidatorIndex, Batch>,
    again: Vec<Batch>,
    turn: usize,
}

impl ProofBatches {
    /// Says whether the pass is still going on.
    pub fn on_tick(
        &mut self,
        ctx: &mut Context,
        unchecked: &BTreeMap<Series, RangeInclusive<u64>>,
    ) -> bool {
        let is_late = |_: &_, it: &mut Batch| it.awaited_until.is_some_and(|at| ctx.now >= at);
        self.again.extend(self.open.extract_if(.., is_late).map(|(_, batch)| batch));
        self.again.retain(|batch| batch.tries < TRIES && !batch.queries.is_empty());
        let missing: u64 = unchecked.values().map(|it| it.end() + 1 - it.start()).sum();
        if missing < LEAST_MISSING {
            (self.next, self.again) = (None, Vec::new());
            return false;
        }
        let ends = || unchecked.iter().map(|(series, it)| (series.clone(), *it.end())).collect();
        let next = self.next.get_or_insert_with(ends);
        next.retain(|series, next| unchecked.get(series).is_some_and(|it| it.contains(next)));
        let is_going = !next.is_empty() || !self.open.is_empty() || !self.again.is_empty();
        if !is_going || self.open.len() >= MOST_OPEN {
            return is_going;
        }
        let mut peers = ctx.peers.holders();
        peers.retain(|peer| *peer != ctx.me && !self.open.contains_key(peer));
        let Some(&peer) = peers.get(self.turn % peers.len().max(1)) else { return true };
        let (queries, tries) = match self.again.pop() {
            Some(batch) => (batch.queries, batch.tries + 1),
            None => (take_batch(ctx, next, unchecked), 1),
        };
        if !queries.is_empty() {
            self.turn += 1;
            ctx.send(To::One(peer), &Message::AskProofs(queries.clone()));
            let awaited_until = Some(ctx.now + ctx.policy.resend_ms);
            self.open.insert(peer, Batch { queries, tries, awaited_until });
        }
        true
    }

    pub fn on_proofs(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        records: Vec<BlockRecord>,
    ) {
        let Some(batch) = self.open.get_mut(&from) else { return };
        if records.len() <= batch.queries.len() && batch.awaited_until.take().is_some() {
            ctx.job(RepairJob::FileProofs(from, std::mem::take(&mut batch.queries), records));
        }
    }

    pub fn on_filed(&mut self, from: ValidatorIndex, queries: Vec<Query>) {
        self.again.extend(self.open.remove(&from).map(|batch| Batch { queries, ..batch }));
    }
}

/// Moves down each series in proportion to what is left of it, and gives the proofs that are not here.
fn take_batch(
    ctx: &Context,
    next: &mut BTreeMap<Series, u64>,
    unchecked: &BTreeMap<Series, RangeInclusive<u64>>,
) -> Vec<Query> {
    let left = |series: &Series, next: u64| next + 1 - unchecked[series].start();
    let all_left: u64 = next.iter().map(|(series, next)| left(series, *next)).sum();
    // A slow series is due less than one, so the rounding begins elsewhere each time.
    let (mut due, mut queries) = (ctx.now.wrapping_mul(0x9e37_79b9) % all_left.max(1), Vec::new());
    for (series, next) in next {
        due += all_left.min(BATCH as u64) * left(series, *next);
        let count = due / all_left;
        due %= all_left;
        let all = (*next + 1 - count..=*next).map(|number| series.query(number));
        queries.extend(all.filter(|query| !ctx.disk.proofs.has(query)));
        *next -= count;
    }
    queries
}

/// Gives the genuine answers, and takes their queries out. It stops at the first forgery.
pub fn sift(
    queries: &mut Vec<Query>,
    records: Vec<BlockRecord>,
    validator_set: &ValidatorSet,
) -> Vec<BlockRecord> {
    let mut genuine = Vec::<BlockRecord>::new();
    for record in records {
        let Some(proof) = record.proof.as_ref().filter(|it| is_short(it)) else { continue };
        let query = Series::place_of(proof).map(|(series, number)| series.query(number));
        let Some(place) = queries.iter().position(|it| Some(it) == query.as_ref()) else {
            continue;
        };
        let mut earlier = genuine.iter().flat_map(|record| &record.proof);
        let is_certified = earlier.any(|it| it.finality_certificate == proof.finality_certificate);
        if !record.answers_given(&queries[place], validator_set, is_certified) {
            break;
        }
        queries.swap_remove(place);
        genuine.push(record);
    }
    genuine
}

/// A liar can pad a genuine proof with later relay headers. Only a lookup compares several.
pub fn is_short(proof: &lattice_protocol::Proof) -> bool {
    proof.finality_certificate.headers.len() <= USUAL_HEADERS
}
