//! How far behind the network this validator's final state may be.
//!
//! No clock can tell by itself. Relay time may be days ahead of the wall clock, the wall clock may
//! be stepped, and old blocks that are fed slowly come as often as new ones. What can tell is a
//! quorum's word on the height, in answer to a question of ours. That takes a message to and from
//! everybody, so it is asked only when one of two free signs fails: relay time is near the wall
//! clock, and it has kept pace with both our clocks since a quorum last spoke.
//!
//! Those signs leave some seconds of doubt, which a "no" cannot bear. So a reader can also have the
//! question asked. All who wait share the next one, and questions are paced by the network's size.
//!
//! A slow relay chain makes all validators doubt at once. If it is slow for want of CPU, their
//! questions take what is left, and keep it slow. So in a large network a validator whose event loop
//! is starved *spares* its peers: it asks only once it is no longer current, and repeats itself less.

use crate::{
    context::{Context, HeightAnswer},
    wire::Message,
};
use lattice_consensus::Consensus;
use lattice_net::To;
use lattice_protocol::{Thresholds, ValidatorIndex};
use lattice_relay::State;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};
use tokio::sync::{Notify, watch};

/// Older questions could no longer show that the state is current.
const OPEN_QUESTIONS: usize = 4;
/// The pause between readers' questions, for each member of a quorum. If strangers keep all
/// validators asking, each sends about 500 small messages a second, whatever their number.
const PAUSE_PER_MEMBER_MS: u64 = 6;
/// With a smaller quorum, questions cost less than the votes do, and nothing is worth sparing.
const LEAST_SPARED_QUORUM: usize = 32;

#[derive(Clone, Copy)]
pub struct Moment {
    pub monotonic_ms: u64,
    pub wall_ms: u64,
}

impl Moment {
    /// By the clock that has gone further, since the monotonic one stops in a suspended machine.
    fn since(self, then: Self) -> u64 {
        let by_wall_ms = self.wall_ms.saturating_sub(then.wall_ms);
        by_wall_ms.max(self.monotonic_ms.saturating_sub(then.monotonic_ms))
    }

    fn each(self, other: Self, choose: impl Fn(u64, u64) -> u64) -> Self {
        let monotonic_ms = choose(self.monotonic_ms, other.monotonic_ms);
        Self { monotonic_ms, wall_ms: choose(self.wall_ms, other.wall_ms) }
    }
}

struct Question {
    /// How many have been asked, with this one.
    serial: u64,
    nonce: u64,
    asked: Moment,
    heights: BTreeMap<ValidatorIndex, u64>,
}

struct Evidence {
    quorum: usize,
    stall_ms: u64,
    height: u64,
    time_ms: u64,
    /// When the newest block came, by the monotonic clock.
    moved_ms: Option<u64>,
    started_ms: u64,
    has_caught_up: bool,
    /// When the state was current, by a quorum's word and the relay time that has passed since.
    paced: Moment,
    /// When the newest question was asked to which a quorum has named no height above ours.
    vouched: Option<Moment>,
    questions: VecDeque<Question>,
    /// The serial of the last question, and when it was asked, by the monotonic clock.
    last_asked: (u64, u64),
    /// Whether a reader waits for the next question.
    is_wanted: bool,
    /// Whether the event loop is short of CPU.
    is_starved: bool,
    /// The serial of the question that `vouched` is of.
    settled: watch::Sender<u64>,
}

impl Evidence {
    fn new(quorum: usize, stall_ms: u64, height: u64, time_ms: u64, now: Moment) -> Self {
        Self {
            quorum,
            stall_ms,
            height,
            time_ms,
            moved_ms: None,
            started_ms: now.monotonic_ms,
            has_caught_up: false,
            // It will not count as caught up before it has what a quorum shows it at this start.
            paced: now,
            vouched: None,
            questions: VecDeque::new(),
            last_asked: (0, 0),
            is_wanted: false,
            is_starved: false,
            settled: watch::Sender::new(0),
        }
    }

    fn on_state(&mut self, height: u64, time_ms: u64, now: Moment) {
        if height <= self.height {
            return;
        }
        if self.has_caught_up {
            // A longer step may be a jump of other validators' clocks, in which no time passed.
            let step_ms = time_ms.saturating_sub(self.time_ms).min(self.stall_ms / 3);
            self.paced = self.paced.each(now, |paced_ms, now_ms| now_ms.min(paced_ms + step_ms));
        }
        (self.height, self.time_ms, self.moved_ms) = (height, time_ms, Some(now.monotonic_ms));
        self.count();
    }

    fn on_answer(&mut self, from: ValidatorIndex, nonce: u64, height: u64) {
        let question = self.questions.iter_mut().find(|question| question.nonce == nonce);
        if question.is_some_and(|it| it.heights.insert(from, height).is_none())
            && height <= self.height
        {
            self.count();
        }
    }

    /// Any quorum that finalized a higher block shares an honest member with the one that answered.
    fn count(&mut self) {
        let is_settled = |question: &Question| {
            let reached = question.heights.values().filter(|&&height| height <= self.height);
            question.heights.len() >= self.quorum && reached.count() >= self.quorum
        };
        if let Some(newest) = self.questions.iter().rposition(is_settled) {
            let Question { asked, serial, .. } = self.questions[newest];
            self.settled.send_replace(serial);
            self.questions.drain(..=newest);
            (self.vouched, self.paced) = (Some(asked), self.paced.each(asked, u64::max));
        }
    }

    fn wall_age_ms(&self, now: Moment) -> u64 {
        now.wall_ms.saturating_sub(self.time_ms)
    }

    fn still_ms(&self, now: Moment) -> u64 {
        match self.moved_ms {
            Some(moved_ms) => now.monotonic_ms.saturating_sub(moved_ms),
            None => self.wall_age_ms(now).max(now.monotonic_ms.saturating_sub(self.started_ms)),
        }
    }

    /// The time since the state is known to have been current.
    fn doubt_ms(&self, now: Moment) -> u64 {
        let by_clocks = self.wall_age_ms(now).max(now.since(self.paced));
        self.vouched.map_or(by_clocks, |vouched| by_clocks.min(now.since(vouched)))
    }

    fn lag_ms(&self, now: Moment) -> u64 {
        let doubt_ms = self.doubt_ms(now);
        // A doubt within the limit mostly shows how long ago we last asked.
        let is_within = doubt_ms <= self.stall_ms;
        let age_ms = if is_within { doubt_ms.min(self.wall_age_ms(now)) } else { doubt_ms };
        age_ms.max(self.still_ms(now))
    }

    /// The serial of the first question that is asked after now. An open one proves nothing, since
    /// its answers may have been given already.
    fn want(&mut self) -> u64 {
        self.is_wanted = true;
        self.last_asked.0 + 1
    }

    /// How long a reader's question must still wait.
    fn rest_ms(&self, now: Moment) -> u64 {
        (self.last_asked.1 + self.quorum as u64 * PAUSE_PER_MEMBER_MS)
            .saturating_sub(now.monotonic_ms)
    }

    fn is_sparing(&self) -> bool {
        self.is_starved && self.quorum >= LEAST_SPARED_QUORUM
    }

    /// Whether the last question is open, and too recent to be repeated. Once a quorum has answered,
    /// it mostly waits for the blocks that they named, and so would another.
    fn awaits_answers(&self, now: Moment) -> bool {
        self.questions.back().is_some_and(|last| {
            let pause_ms = match self.is_sparing() {
                true if last.heights.len() >= self.quorum => self.stall_ms,
                true => self.stall_ms / 2,
                false => self.stall_ms / 4,
            };
            now.monotonic_ms < last.asked.monotonic_ms + pause_ms
        })
    }

    /// For a reader that never gives up: its question or the answers may have been lost.
    fn insist(&mut self, serial: u64, now: Moment) {
        let is_asked = self.last_asked.0 >= serial && self.awaits_answers(now);
        self.is_wanted |= !(is_asked && self.is_sparing());
    }

    /// It usually asks well before the limit, and never while the relay chain's own stall explains
    /// the doubt.
    fn ask(&mut self, nonce: u64, now: Moment) -> bool {
        let (doubt_ms, still_ms) = (self.doubt_ms(now), self.still_ms(now));
        let borne_ms = if self.is_sparing() { self.stall_ms } else { self.stall_ms / 2 };
        let is_doubtful = doubt_ms > borne_ms.max(still_ms.saturating_add(self.stall_ms / 4));
        let is_rested = self.rest_ms(now) == 0;
        let is_due = (is_doubtful || self.is_wanted && is_rested)
            && still_ms <= self.stall_ms
            && !self.awaits_answers(now);
        if is_due {
            if self.questions.len() == OPEN_QUESTIONS {
                self.questions.pop_front();
            }
            let serial = self.last_asked.0 + 1;
            (self.last_asked, self.is_wanted) = ((serial, now.monotonic_ms), false);
            self.questions.push_back(Question {
                serial,
                nonce,
                asked: now,
                heights: BTreeMap::new(),
            });
        }
        is_due
    }
}

pub struct Freshness {
    evidence: Mutex<Evidence>,
    consensus: Consensus,
    /// A producer's posts each wait for a question, one after another, so none may wait for a tick.
    reader: Notify,
    clocks: Box<dyn Fn() -> Moment + Send + Sync>,
}

impl Freshness {
    pub fn new(
        (thresholds, stall_ms): (Thresholds, u64),
        state: &State,
        consensus: Consensus,
        clocks: impl Fn() -> Moment + Send + Sync + 'static,
    ) -> Arc<Self> {
        let evidence =
            Evidence::new(thresholds.quorum(), stall_ms, state.height(), state.time_ms(), clocks());
        Arc::new(Self {
            evidence: evidence.into(),
            consensus,
            reader: Notify::new(),
            clocks: Box::new(clocks),
        })
    }

    /// Call it only once clients are answered from `state`.
    pub fn on_state(&self, state: &State) {
        let mut evidence = self.evidence.lock();
        evidence.on_state(state.height(), state.time_ms(), (self.clocks)());
        self.note_readers(&evidence);
    }

    pub fn on_caught_up(&self) {
        self.evidence.lock().has_caught_up = true;
    }

    /// The time since a new final block came.
    pub fn still_ms(&self) -> u64 {
        self.evidence.lock().still_ms((self.clocks)())
    }

    /// Over [`stall_ms`](lattice_protocol::Params::stall_ms) unless the state is known to have been
    /// current within that time, and has moved within it.
    pub fn lag_ms(&self) -> u64 {
        self.evidence.lock().lag_ms((self.clocks)())
    }

    pub async fn until_current(&self) {
        let (serial, mut settled) = {
            let mut evidence = self.evidence.lock();
            (evidence.want(), evidence.settled.subscribe())
        };
        self.reader.notify_one();
        // The sender lives as long as `self`.
        let _ = settled.wait_for(|&settled| settled >= serial).await;
    }

    /// Resolves once a reader waits, with the time after which its question may be asked.
    pub async fn until_wanted(&self) -> u64 {
        self.reader.notified().await;
        self.evidence.lock().rest_ms((self.clocks)())
    }

    /// Like `until_current`, for a stage, whose state may be older than the clients'.
    pub fn ask_height(self: &Arc<Self>) -> HeightAnswer {
        let (this, serial) = (self.clone(), self.evidence.lock().want());
        let height = std::sync::OnceLock::new();
        Box::new(move || {
            let mut evidence = this.evidence.lock();
            let is_settled = *evidence.settled.borrow() >= serial;
            if !is_settled {
                evidence.insist(serial, (this.clocks)());
            }
            is_settled.then(|| *height.get_or_init(|| evidence.height))
        })
    }

    pub fn on_tick(&self, ctx: &mut Context) {
        let now = (self.clocks)();
        // No earlier run of this validator asked at the same time by both clocks.
        let nonce = now.monotonic_ms.rotate_left(32) ^ now.wall_ms;
        self.evidence.lock().is_starved = ctx.overload.is_starved(ctx.now);
        if ctx.synced() && self.evidence.lock().ask(nonce, now) {
            ctx.send(To::Others, &Message::AskHeight { nonce });
            self.height(ctx).into_iter().for_each(|own| self.on_height(ctx.me, nonce, own));
        }
    }

    pub fn on_ask(&self, ctx: &mut Context, from: ValidatorIndex, nonce: u64) {
        if let Some(height) = self.height(ctx) {
            ctx.send(To::One(from), &Message::Height { nonce, height });
        }
    }

    pub fn on_height(&self, from: ValidatorIndex, nonce: u64, height: u64) {
        let mut evidence = self.evidence.lock();
        evidence.on_answer(from, nonce, height);
        self.note_readers(&evidence);
    }

    /// A reader may have come while the last question was open.
    fn note_readers(&self, evidence: &Evidence) {
        if evidence.is_wanted && evidence.questions.is_empty() && !evidence.settled.is_closed() {
            self.reader.notify_one();
        }
    }

    /// Our final height would not do: we may have helped to finalize a block, and not been told.
    /// After a start it is unknown until the next such vote, whose block is on top of the earlier.
    fn height(&self, ctx: &Context) -> Option<u64> {
        let certified = self.consensus.certified_height();
        (ctx.may_sign() && certified > 0).then(|| certified.max(ctx.state.height()))
    }
}

#[cfg(test)]
mod tests;
