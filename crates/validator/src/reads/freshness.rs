//! How far behind the network this validator's final state may be.
//!
//! No clock can tell by itself. Relay time may be days ahead of the wall clock, the wall clock may
//! be stepped, and old blocks that are fed slowly come as often as new ones. What can tell is a
//! *question*: a nonce of ours in a final relay block, which was therefore made after we asked. That
//! takes room in the block, so it is asked only when one of two free signs fails: relay time is near the
//! wall clock, and it has kept pace with both our clocks since the last answer.
//!
//! Those signs leave some seconds of doubt, which a "no" cannot bear. So a reader can also have a
//! question asked. All who wait share it.

mod questions;

use crate::context::HeightAnswer;
use lattice_consensus::Consensus;
use lattice_protocol::{Branch, Digest, Entry, Readers, ValidatorIndex, ValidatorSet};
use lattice_relay::State;
use parking_lot::Mutex;
use questions::{Answer, Questions};
use std::sync::Arc;
use tokio::sync::oneshot;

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

struct Evidence {
    stall_ms: u64,
    height: u64,
    time_ms: u64,
    /// When the newest block came, by the monotonic clock.
    moved_ms: Option<u64>,
    started_ms: u64,
    has_caught_up: bool,
    /// When the state was current, by the last answer and the relay time that has passed since.
    paced: Moment,
    /// When the newest question was asked that has been answered.
    vouched: Option<Moment>,
    questions: Questions,
}

impl Evidence {
    fn new(questions: Questions, stall_ms: u64, height: u64, time_ms: u64, now: Moment) -> Self {
        Self {
            stall_ms,
            height,
            time_ms,
            moved_ms: None,
            started_ms: now.monotonic_ms,
            has_caught_up: false,
            // It will not count as caught up before it has what a quorum shows it at this start.
            paced: now,
            vouched: None,
            questions,
        }
    }

    /// `root` is the one that the state has for this validator's readers.
    fn on_state(&mut self, height: u64, time_ms: u64, root: Option<Digest>, now: Moment) {
        if height <= self.height {
            return;
        }
        if self.has_caught_up {
            // A longer step may be a jump of other validators' clocks, in which no time passed.
            let step_ms = time_ms.saturating_sub(self.time_ms).min(self.stall_ms / 3);
            self.paced = self.paced.each(now, |paced_ms, now_ms| now_ms.min(paced_ms + step_ms));
        }
        (self.height, self.time_ms, self.moved_ms) = (height, time_ms, Some(now.monotonic_ms));
        if let Some(asked) = root.and_then(|root| self.questions.answer(root, height)) {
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

    /// It usually asks well before the limit, and never while the relay chain's own stall explains
    /// the doubt.
    fn is_doubtful(&self, now: Moment) -> bool {
        let (doubt_ms, still_ms) = (self.doubt_ms(now), self.still_ms(now));
        let is_asked =
            self.questions.open_since().is_some_and(|at| now.since(at) < self.stall_ms / 4);
        doubt_ms > (self.stall_ms / 2).max(still_ms.saturating_add(self.stall_ms / 4))
            && still_ms <= self.stall_ms
            && !is_asked
    }
}

pub struct Freshness {
    me: ValidatorIndex,
    evidence: Mutex<Evidence>,
    consensus: Consensus,
    clocks: Box<dyn Fn() -> Moment + Send + Sync>,
}

impl Freshness {
    /// Nobody else may know `secret`, or a leader could answer a question before it is asked.
    pub fn new(
        validator_set: &ValidatorSet,
        me: ValidatorIndex,
        secret: [u8; 32],
        state: &State,
        consensus: Consensus,
        clocks: impl Fn() -> Moment + Send + Sync + 'static,
    ) -> Arc<Self> {
        let questions = Questions::new(secret, validator_set.thresholds().size());
        let stall_ms = validator_set.params().stall_ms();
        let evidence =
            Evidence::new(questions, stall_ms, state.height(), state.time_ms(), clocks());
        Arc::new(Self { me, evidence: evidence.into(), consensus, clocks: Box::new(clocks) })
    }

    /// Call it only once clients are answered from `state`.
    pub fn on_state(&self, state: &State) {
        let root = state.readers(self.me);
        self.evidence.lock().on_state(state.height(), state.time_ms(), root, (self.clocks)());
        self.ask(false);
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

    /// Gives the root that the relay chain has taken, and the branch of `nonce` under it.
    pub async fn until_current(&self, nonce: Digest) -> (Digest, Branch) {
        let answer = self.wait(nonce).await.expect("its sender lives as long as `self`");
        (answer.root, answer.branch)
    }

    /// The same for a stage, whose state may be older than the clients'.
    pub fn ask_height(&self) -> HeightAnswer {
        let (answer, height) = (Mutex::new(self.wait(Digest::ZERO)), std::sync::OnceLock::new());
        Box::new(move || {
            let _ = answer.lock().try_recv().map(|answer| height.set(answer.height));
            height.get().copied()
        })
    }

    pub fn on_tick(&self, is_synced: bool) {
        let is_doubtful = is_synced && self.evidence.lock().is_doubtful((self.clocks)());
        self.ask(is_doubtful);
    }

    fn wait(&self, nonce: Digest) -> oneshot::Receiver<Answer> {
        let answer = self.evidence.lock().questions.wait(nonce);
        self.ask(false);
        answer
    }

    fn ask(&self, is_doubtful: bool) {
        // It is held until the entry is queued, or an older root could replace a newer.
        let mut evidence = self.evidence.lock();
        if let Some(root) = evidence.questions.ask(is_doubtful, (self.clocks)()) {
            self.consensus.submit(Entry::Readers(Readers { validator: self.me, root }));
        }
    }
}

#[cfg(test)]
mod tests;
