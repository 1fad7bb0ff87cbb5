//! Lookups: ask peers about a block whose ruling this validator missed, or that it never saw.
//!
//! One proof ends a search, so it starts with a few peers. Showing that there is no such block
//! takes over two thirds of all validators, so the last wave asks everybody, and has a budget of
//! its own.

#[cfg(test)]
mod tests;

use crate::{
    BlockRecord,
    context::Context,
    reads::{
        absence::{Denials, Failure, Nonce},
        commons::Commons,
    },
    wire::{Found, Message, Query},
};
use lattice_net::To;
use lattice_protocol::{BlockId, Digest, SignedHeader, Signers, ValidatorIndex};
use lattice_relay::State;
use std::{collections::BTreeMap, net::IpAddr};
use tokio::sync::oneshot;

/// Clients may start 500 lookups a second. That is half of what a peer will answer, and so leaves
/// room for repair's. It also bounds how many are open, as each ends after three waves.
const LOOKUP_PRICE_US: u64 = 2000;
/// Their last waves may take 5,000 messages a second.
const MESSAGE_PRICE_US: u64 = 200;
/// How long a peer's records are ignored after a forged one, since the event loop verifies each.
const FORGERY_MS: u64 = 30_000;
/// A liar can lead a genuine proof through any number of later relay headers, and it would be stored.
/// So one with more than this does not end a search before a sample of peers has been heard.
pub const USUAL_HEADERS: usize = 16;

pub type Reply = oneshot::Sender<Result<BlockRecord, Failure>>;

pub enum Waiter {
    Client(IpAddr, Reply),
    Repair(BlockId),
    ProofRepair(Query),
}

impl Waiter {
    fn client(&self) -> Option<IpAddr> {
        if let Self::Client(address, _) = self { Some(*address) } else { None }
    }
}

/// Every asker has its own, because the denials in another's may be older than its question.
struct Lookup {
    query: Query,
    nonce: Nonce,
    waiter: Waiter,
    unasked: Vec<ValidatorIndex>,
    asked: Signers,
    awaited: Signers,
    answered: Signers,
    asked_at: u64,
    denials: Denials,
    /// How many have named the header.
    witnesses: usize,
    /// The record with a ruling, or else a header that is believed.
    best: Option<BlockRecord>,
}

#[derive(Default)]
pub struct Lookups {
    open: BTreeMap<Nonce, Lookup>,
    starts: Commons,
    last_waves: Commons,
    ignored_until: BTreeMap<ValidatorIndex, u64>,
    /// The results that repair has yet to take.
    pub for_repair: Vec<(BlockId, Result<BlockRecord, Failure>)>,
    pub for_proof_repair: Vec<(Query, Option<BlockRecord>)>,
}

impl Lookups {
    pub fn count(&self) -> usize {
        self.open.len()
    }

    pub fn start(&mut self, ctx: &mut Context, nonce: Nonce, query: Query, waiter: Waiter) {
        if !self.starts.take(waiter.client(), ctx.now, LOOKUP_PRICE_US) {
            ctx.meters.dropped("lookups_full");
            return self.answer(waiter, Err(Failure::Busy));
        }
        let (thresholds, is_client) = (ctx.thresholds(), waiter.client().is_some());
        let mut peers = thresholds.draw(&Digest::of("lookup", &nonce), thresholds.size());
        peers.retain(|&peer| peer != ctx.me);
        peers.sort_by_key(|&peer| ctx.peers.score(peer));
        let mut lookup = Lookup {
            query,
            nonce,
            waiter,
            // This validator's own denial counts like any other.
            unasked: peers.into_iter().chain([ctx.me]).collect(),
            asked: Signers::default(),
            awaited: Signers::default(),
            answered: Signers::default(),
            asked_at: 0,
            denials: Denials::new(nonce, !is_client),
            witnesses: 0,
            best: None,
        };
        lookup.ask(ctx, ctx.policy.few_peers());
        self.open.insert(nonce, lookup);
    }

    pub fn on_found(&mut self, ctx: &mut Context, from: ValidatorIndex, mut found: Found) {
        let nonce = found.nonce;
        let Some(lookup) = self.open.get_mut(&nonce) else { return };
        if !lookup.asked.contains(from) || lookup.answered.contains(from) {
            return;
        }
        let ignored_until = self.ignored_until.entry(from).or_default();
        if found.record.is_none() && !found.released {
            lookup.denials.add_lost(from, nonce);
        } else if ctx.now < *ignored_until {
            found.record = None;
        } else if found
            .record
            .take_if(|it| !it.answers(&lookup.query, &ctx.validator_set))
            .is_some()
        {
            *ignored_until = ctx.now + FORGERY_MS;
        }
        lookup.note(ctx, from, found);
        if lookup.has_a_short_proof()
            || lookup.awaited.iter().all(|peer| lookup.answered.contains(peer))
        {
            self.advance(ctx, nonce);
        }
    }

    pub fn on_tick(&mut self, ctx: &mut Context) {
        let due =
            self.open.values().filter(|lookup| ctx.now >= lookup.asked_at + ctx.policy.answer_ms);
        let due: Vec<_> = due.map(|lookup| lookup.nonce).collect();
        due.into_iter().for_each(|nonce| self.advance(ctx, nonce));
    }

    /// Sends the next wave, or ends the lookup.
    fn advance(&mut self, ctx: &mut Context, nonce: Nonce) {
        let Some(mut lookup) = self.open.remove(&nonce) else { return };
        let (asked, left) = (lookup.asked.len(), lookup.unasked.len());
        let client = lookup.waiter.client();
        let sample = ctx.policy.sample_peers;
        // Repair goes on, since another peer may have a ruling or a better header.
        let is_satisfied =
            asked >= sample && (lookup.is_ruled() || client.is_some() && lookup.best.is_some());
        if left == 0 || lookup.has_a_short_proof() || is_satisfied {
            let result = lookup.result(ctx);
            return self.answer(lookup.waiter, result);
        }
        let price_us = left as u64 * MESSAGE_PRICE_US;
        if asked < sample {
            lookup.ask(ctx, sample - asked);
        } else if self.last_waves.take(client, ctx.now, price_us) {
            lookup.ask(ctx, left);
        } else {
            ctx.meters.dropped("denials_full");
            return self.answer(lookup.waiter, Err(Failure::Busy));
        }
        self.open.insert(nonce, lookup);
    }

    fn answer(&mut self, waiter: Waiter, result: Result<BlockRecord, Failure>) {
        match waiter {
            Waiter::Client(_, reply) => _ = reply.send(result),
            Waiter::Repair(block) => self.for_repair.push((block, result)),
            Waiter::ProofRepair(query) => self.for_proof_repair.push((query, result.ok())),
        }
    }
}

/// Under which of its chain's terms holders could have taken a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    /// None that the relay chain remembers.
    Stranger,
    FormerProducer,
    Producer,
}

impl Origin {
    fn of(state: &State, header: &SignedHeader) -> Self {
        match state.chain(&header.body.chain) {
            Some(chain) if header.body.bundle_bytes > chain.largest_bundle_bytes => Self::Stranger,
            Some(chain) if chain.producers.contains(&header.key) => Self::Producer,
            Some(chain) if chain.was_producer(&header.key) => Self::FormerProducer,
            _ => Self::Stranger,
        }
    }
}

/// How many relay headers its proof has.
fn headers_in(record: &BlockRecord) -> Option<usize> {
    record.proof.as_ref().map(|proof| proof.finality_certificate.headers.len())
}

impl Lookup {
    fn ask(&mut self, ctx: &mut Context, count: usize) {
        let wave: Vec<_> = self.unasked.drain(..count.min(self.unasked.len())).collect();
        wave.iter().for_each(|&peer| _ = self.asked.insert(peer));
        self.awaited = wave.into_iter().filter(|&peer| ctx.peers.connected(peer)).collect();
        self.asked_at = ctx.now;
        let message = Message::Lookup { nonce: self.nonce, query: self.query.clone() };
        ctx.send(To::Some(self.awaited.iter().collect()), &message);
    }

    fn is_ruled(&self) -> bool {
        self.best.as_ref().is_some_and(|record| record.proof.is_some())
    }

    fn has_a_short_proof(&self) -> bool {
        self.best.as_ref().and_then(headers_in).is_some_and(|count| count <= USUAL_HEADERS)
    }

    /// Its record has been verified.
    fn note(&mut self, ctx: &Context, from: ValidatorIndex, found: Found) {
        self.answered.insert(from);
        if found.released && found.record.is_none() {
            self.denials.add(from, found.nonce);
        }
        let Some(record) = found.record else { return };
        self.witnesses += 1;
        // Any key can sign a header, and where the validators are a multiple of three, the liars
        // alone are as many as the honest holders of a saved block. Only its terms tell them apart.
        let origin = Origin::of(&ctx.finalized, &record.header);
        let is_believed = origin > Origin::Stranger || self.witnesses > ctx.thresholds().faulty();
        let is_better = |best: &BlockRecord| Origin::of(&ctx.finalized, &best.header) <= origin;
        if let Some(count) = headers_in(&record) {
            if self.best.as_ref().and_then(headers_in).is_none_or(|best| count < best) {
                self.best = Some(*record);
            }
        } else if is_believed && !self.is_ruled() && self.best.as_ref().is_none_or(is_better) {
            self.best = Some(BlockRecord::unruled(record.header));
        }
    }

    fn result(&mut self, ctx: &Context) -> Result<BlockRecord, Failure> {
        let (thresholds, answers) = (ctx.thresholds(), self.answered.len());
        let failure = || self.denials.failure(thresholds, answers);
        self.best.take().ok_or_else(failure)
    }
}
