//! Lookups: ask peers about a block whose ruling this validator missed.

use crate::{
    Missing, Record,
    desk::Desk,
    peers::Repute,
    wire::{Message, Query},
};
use lattice_host::To;
use lattice_protocol::{Digest, ValidatorIndex};
use std::collections::BTreeMap;
use tokio::sync::oneshot;

const MOST_LOOKUPS: usize = 64;
const MOST_WAITERS: usize = 16;
/// The chance that so many are all faulty is under 2^-30. The first wave is small, since one
/// proof ends the search.
const PEERS: usize = 20;
const FIRST_WAVE: usize = 3;
const WAVE_MS: u64 = 1000;

pub type Reply = oneshot::Sender<Result<Record, Missing>>;

struct Lookup {
    unasked: Vec<ValidatorIndex>,
    awaited: Vec<ValidatorIndex>,
    asked_at: u64,
    silent: usize,
    answers: usize,
    /// How many more must name a header whose key is no producer's any more.
    witnesses_wanted: usize,
    /// A header without a ruling.
    best: Option<Record>,
    /// The latest that any peer says it keeps its chunk.
    kept_until_ms: Option<u64>,
    waiters: Vec<Reply>,
}

#[derive(Default)]
pub struct Lookups(BTreeMap<Query, Lookup>);

impl Lookups {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// `hint` is a peer that is thought to know.
    pub fn start(
        &mut self,
        desk: &mut Desk,
        query: Query,
        hint: Option<ValidatorIndex>,
        reply: Reply,
    ) {
        let full = self.0.len() >= MOST_LOOKUPS;
        match self.0.get_mut(&query) {
            Some(lookup) if lookup.waiters.len() < MOST_WAITERS => lookup.waiters.push(reply),
            None if !full => {
                let seed = Digest::of("lookup", &(desk.me, desk.now, &query));
                let mut peers = desk.committee().draw(&seed, 2 * PEERS);
                peers.retain(|&peer| peer != desk.me && Some(peer) != hint);
                peers.sort_by_key(|&peer| desk.peers.repute(peer, desk.now) > Repute::Absent);
                let unasked: Vec<_> = hint.into_iter().chain(peers).take(PEERS).collect();
                let (awaited, waiters) = (Vec::new(), vec![reply]);
                let mut lookup = Lookup {
                    witnesses_wanted: unasked.len() / 3 + 1,
                    unasked,
                    awaited,
                    asked_at: 0,
                    silent: 0,
                    answers: 0,
                    best: None,
                    kept_until_ms: None,
                    waiters,
                };
                lookup.ask(desk, &query, FIRST_WAVE);
                self.0.insert(query, lookup);
            }
            _ => {
                desk.meters.dropped("lookups_full");
                let _ = reply.send(Err(Missing::Busy));
            }
        }
    }

    pub fn on_found(
        &mut self,
        desk: &mut Desk,
        from: ValidatorIndex,
        query: Query,
        record: Option<Record>,
    ) {
        let Some(lookup) = self.0.get_mut(&query) else { return };
        let Some(place) = lookup.awaited.iter().position(|&peer| peer == from) else { return };
        lookup.awaited.swap_remove(place);
        lookup.answers += 1;
        if let Some(record) = record.filter(|record| record.answers(&query, &desk.roster)) {
            // Any key can sign a header, so one without a ruling must be from a producer, or be
            // known to many: a saved block outlives its producer's key.
            lookup.witnesses_wanted = lookup.witnesses_wanted.saturating_sub(1);
            lookup.kept_until_ms = lookup.kept_until_ms.max(record.kept_until_ms);
            let chain = desk.state.chain(&record.header.body.chain);
            if record.proof.is_some() {
                lookup.best = Some(record);
                (lookup.unasked, lookup.awaited) = Default::default();
            } else if lookup.witnesses_wanted == 0
                || chain.is_some_and(|chain| chain.producers.contains(&record.header.key))
            {
                lookup.best = Some(Record { timeline: None, ..record });
            }
        }
        if lookup.awaited.is_empty() && !lookup.advance(desk, &query) {
            self.0.remove(&query);
        }
    }

    pub fn on_tick(&mut self, desk: &mut Desk) {
        self.0.retain(|query, lookup| {
            desk.now < lookup.asked_at + WAVE_MS || lookup.advance(desk, query)
        });
    }
}

impl Lookup {
    fn ask(&mut self, desk: &mut Desk, query: &Query, count: usize) {
        let wave: Vec<_> = self.unasked.drain(..count.min(self.unasked.len())).collect();
        let (reachable, gone): (Vec<_>, Vec<_>) =
            wave.iter().partition(|&&peer| desk.peers.connected(peer));
        self.silent += gone.len();
        self.awaited.extend(&reachable);
        self.asked_at = desk.now;
        desk.send(To::Some(reachable), &Message::Lookup(query.clone()));
    }

    /// Asks the rest, or answers the waiters. False when it is over.
    fn advance(&mut self, desk: &mut Desk, query: &Query) -> bool {
        if !self.unasked.is_empty() {
            self.ask(desk, query, PEERS);
            return true;
        }
        let trusted = self.answers > self.silent + self.awaited.len();
        // An early deadline could lose the block, so an honest holder must have had its say.
        let heard_enough = self.answers >= (desk.committee().two_thirds() - 1).min(PEERS);
        let best = self.best.take().map(|best| {
            let kept_until_ms = self.kept_until_ms.filter(|_| heard_enough && best.proof.is_none());
            Record { kept_until_ms, ..best }
        });
        let answer = best.ok_or(if trusted { Missing::Unknown } else { Missing::Unavailable });
        self.waiters.drain(..).for_each(|waiter| drop(waiter.send(answer.clone())));
        false
    }
}
