//! How old a ruling is that this disk has not seen grow old, by the word of its peers.
//!
//! After a start, each peer gives for each step of age a height that has been final for at least so
//! long. Of `faulty` + 1 who reach a height one is honest, and an honest age is a lower bound. It
//! stays one when it is passed on, as each validator adds only the time since it heard it. A late
//! answer makes a height seem younger, so no nonce is needed.
//!
//! This only refuses a bundle to a client. It must not decide what is restored or deleted, and is
//! not saved, so that a false age can lose nothing.

#[cfg(test)]
mod tests;

use super::{Ages, step_ms};
use crate::{
    context::Context,
    disk::archive::ruled_ms,
    peers::Budget,
    wire::{Message, OldHeights},
};
use lattice_net::To;
use lattice_protocol::{Proof, ValidatorIndex};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// An honest peer asks once after a start, and the answer goes through what all peers have said.
const ASK_PRICE_US: u64 = 1_000_000;

#[derive(Clone)]
pub struct Hearsay {
    ages: Ages,
    faulty: usize,
    heard: Arc<Mutex<Heard>>,
}

#[derive(Default)]
struct Heard {
    /// Each peer's first answer, with the running time at which it came.
    answers: BTreeMap<ValidatorIndex, (u64, Box<OldHeights>)>,
    ask_at: u64,
}

impl Hearsay {
    pub fn new(ages: Ages, faulty: usize) -> Self {
        Self { ages, faulty, heard: Arc::default() }
    }

    /// Whether a whole retention time has passed since a ruling. Relay time must agree, or the liars
    /// and one monotonic clock that has run away could mislead every validator that starts.
    pub fn is_bundle_over(&self, proof: &Proof, relay_ms: u64) -> bool {
        let ruled_in = proof.finality_certificate.headers.first();
        relay_ms.saturating_sub(ruled_ms(proof)) > self.ages.0.params.retention_ms
            && ruled_in.is_some_and(|it| it.height <= self.height_of_age(self.ages.promised_ms()))
    }

    /// A height that has been final for at least `age_ms`, or zero.
    fn height_of_age(&self, age_ms: u64) -> u64 {
        let (now_ms, step_ms) = (self.ages.now_ms(), step_ms(&self.ages.0.params));
        let own = now_ms.checked_sub(age_ms).and_then(|ms| self.ages.0.milestones.lock().as_of(ms));
        let height_by = |(heard_ms, heights): &(u64, Box<OldHeights>)| {
            let age_then_ms = age_ms.saturating_sub(now_ms.saturating_sub(*heard_ms));
            heights.get(age_then_ms.div_ceil(step_ms) as usize).copied()
        };
        let mut said = Vec::from_iter(self.heard.lock().answers.values().filter_map(height_by));
        let place = said.len().checked_sub(self.faulty + 1);
        let vouched = place.map(|place| *said.select_nth_unstable(place).1);
        own.map(|own| own.height).max(vouched).unwrap_or(0)
    }

    fn heights(&self) -> Box<OldHeights> {
        let step_ms = step_ms(&self.ages.0.params);
        Box::new(std::array::from_fn(|steps| self.height_of_age(steps as u64 * step_ms)))
    }

    pub fn on_tick(&self, ctx: &mut Context) {
        let mut heard = self.heard.lock();
        if !ctx.synced() || ctx.now < heard.ask_at || (ctx.started_at_genesis)() {
            return;
        }
        // Ever more rarely, since a liar may never answer.
        heard.ask_at = ctx.now + ctx.policy.silence_ms.max((ctx.now - Context::START_MS) / 4);
        let is_silent = |peer: &_| *peer != ctx.me && !heard.answers.contains_key(peer);
        let silent = Vec::from_iter(ctx.thresholds().indices().filter(is_silent));
        if !silent.is_empty() {
            ctx.send(To::Some(silent), &Message::AskAges);
        }
    }

    pub fn on_ask(&self, ctx: &mut Context, from: ValidatorIndex) {
        if ctx.peers.spend(from, Budget::Lookups, ASK_PRICE_US, ctx.now) {
            ctx.send(To::One(from), &Message::Ages(self.heights()));
        } else {
            ctx.meters.dropped("peer_over_budget");
        }
    }

    pub fn on_answer(&self, from: ValidatorIndex, heights: Box<OldHeights>) {
        self.heard.lock().answers.entry(from).or_insert((self.ages.now_ms(), heights));
    }
}
