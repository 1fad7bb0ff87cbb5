//! Makes the engine's all-to-all traffic linear: votes go to a few collectors, and they broadcast
//! the certificates. Only recipients change, so safety is untouched.
//!
//! Liveness rests on retries. A vote that brings no certificate goes again, to more collectors,
//! together with the certificates that led to its view; and a collector that is further on answers
//! with its own. Even a stalled network sends only a few dozen messages for each validator.

use crate::{
    schedule::Schedule,
    timing::{Timing, Usual},
    wire::{About, EngineMessage, Kind},
};
use bytes::Bytes;
use lattice_net::To;
use lattice_protocol::{Signers, Thresholds, ValidatorIndex};
use std::collections::{BTreeMap, BTreeSet};

/// About this many validators echo each certificate to the first collectors, so that a hostile
/// collector cannot show it to only a part of the network.
const ECHOES: u64 = 24;
/// Votes further than this from our view are not counted.
const NEAR_VIEWS: u64 = 8;
const RETRY_LEAST_MS: u64 = 100;
const TIMER_SLACK_MS: u64 = 20;
/// Failed views lengthen the time-outs by half, at most this many times over.
const MAX_RISES: u32 = 8;
/// Liars can make views fail for as long as they are needed for a quorum. Once they are not, each
/// of their turns must still be short. So failed views lengthen the wait for a leader only to this.
const LONGEST_LEADER_MS: u64 = 10_000;

pub type Sends = Vec<(To, EngineMessage)>;

/// A vote of ours whose certificate has not come.
struct Waiting {
    vote: Bytes,
    attempt: u32,
    sent_ms: u64,
    due_ms: u64,
}

pub struct Router {
    thresholds: Thresholds,
    me: ValidatorIndex,
    timing: Timing,
    waiting: BTreeMap<(u64, Kind), Waiting>,
    /// Who has sent us votes.
    collected: BTreeMap<(u64, Kind), Signers>,
    certified: BTreeSet<(u64, Kind)>,
    /// The newest certificate of each kind.
    newest: BTreeMap<Kind, (u64, Bytes)>,
    /// From our vote to its certificate.
    usual: Usual,
    /// Views in a row that timed out although their leaders seemed live.
    failures: u32,
    /// When the newest notarization came.
    notarized_ms: u64,
}

impl Router {
    pub fn new(thresholds: Thresholds, me: ValidatorIndex, timing: Timing) -> Self {
        let (waiting, collected, certified, newest) = Default::default();
        let mut usual = Usual::default();
        usual.observe(timing.leader_timeout_ms * 2);
        Self {
            thresholds,
            me,
            timing,
            waiting,
            collected,
            certified,
            newest,
            usual,
            failures: 0,
            notarized_ms: 0,
        }
    }

    fn others(&self, mut peers: Vec<ValidatorIndex>) -> To {
        peers.retain(|&peer| peer != self.me);
        To::Some(peers)
    }

    fn newest_view(&self, kind: Kind) -> u64 {
        self.newest.get(&kind).map_or(0, |newest| newest.0)
    }

    pub fn finalization(&self) -> Option<Bytes> {
        self.newest.get(&Kind::Finalize).map(|newest| newest.1.clone())
    }

    /// Whether the engine has this certificate already.
    pub fn knows(&self, about: About) -> bool {
        self.certified.contains(&(about.view, about.kind))
    }

    /// Whether a vote can no longer help.
    fn is_settled(&self, (view, kind): (u64, Kind)) -> bool {
        let moved_on = self.newest_view(Kind::Notarize).max(self.newest_view(Kind::Nullify));
        view <= self.newest_view(Kind::Finalize)
            || self.certified.contains(&(view, kind))
            || view < moved_on
            || (kind == Kind::Notarize && self.certified.contains(&(view, Kind::Nullify)))
    }

    fn wait_ms(&self, attempt: u32) -> u64 {
        let first_ms = self.usual.overdue_ms(RETRY_LEAST_MS, self.timing.leader_timeout_ms * 2 / 3);
        (first_ms << attempt.min(8)).min(self.timing.leader_timeout_ms.max(first_ms))
    }

    /// How much longer than usual the engine should wait. Slow votes show a slow network, but so
    /// slow that nothing is notarized shows only as failed views. The first few are put down to
    /// their leaders.
    pub fn stretch_percent(&self) -> u32 {
        let slow = self.usual.overdue_ms(0, 2 * self.timing.leader_timeout_ms) * 200;
        let slow = (slow / self.timing.leader_timeout_ms).max(100) as u32;
        let rises = self.failures.saturating_sub(2).min(MAX_RISES);
        let most = (LONGEST_LEADER_MS * 100 / self.timing.leader_ms()).max(400) as u32;
        (0..rises).fold(slow, |percent, _| percent * 3 / 2).min(most)
    }

    /// Our own vote, now on disk.
    pub fn vote(&mut self, schedule: &Schedule, about: About, vote: Bytes, now_ms: u64) -> Sends {
        let slot = (about.view, about.kind);
        if self.waiting.contains_key(&slot) {
            // The engine's own retry. Ours are better aimed.
            return Sends::new();
        }
        let due_ms = now_ms + self.wait_ms(0);
        let waiting = Waiting { vote: vote.clone(), attempt: 0, sent_ms: now_ms, due_ms };
        self.waiting.insert(slot, waiting);
        // A leader's notarize vote is its proposal, and its nullify vote ends the view early.
        let to = match schedule.leader(about.view) == self.me && about.kind != Kind::Finalize {
            true => To::Others,
            false => self.others(schedule.collectors(about.view, 0)),
        };
        vec![(to, EngineMessage::Vote { vote, again: false })]
    }

    /// A certificate that the engine has checked. `lot` is a secret random number.
    pub fn certificate(
        &mut self,
        schedule: &Schedule,
        about: About,
        certificate: Bytes,
        now_ms: u64,
        lot: u64,
    ) -> Sends {
        let slot = (about.view, about.kind);
        let is_newest = about.view > self.newest_view(about.kind);
        if !self.certified.insert(slot) {
            return Sends::new();
        }
        if is_newest {
            self.newest.insert(about.kind, (about.view, certificate.clone()));
            match about.kind {
                Kind::Nullify => self.failures += u32::from(schedule.was_awaited(about.view)),
                Kind::Notarize => self.notarized_ms = now_ms,
                // If one round of votes outlasts the usual time-out, the next views would fail again.
                Kind::Finalize if now_ms > self.notarized_ms + self.timing.leader_ms() => {}
                Kind::Finalize => self.failures = 0,
            }
        }
        if let Some(waited) = self.waiting.remove(&slot).filter(|_| about.kind != Kind::Nullify) {
            // A wait that includes a retry measures our own timer. Counting it in full would let a
            // few silent collectors lengthen every later wait.
            let most_ms = if waited.attempt == 0 { u64::MAX } else { self.wait_ms(0) };
            self.usual.observe(now_ms.saturating_sub(waited.sent_ms).min(most_ms));
        }
        let votes = self.collected.remove(&slot).map_or(0, |voters| voters.len());
        self.forget_before(schedule.view().saturating_sub(NEAR_VIEWS));
        if about.view + NEAR_VIEWS < schedule.view() {
            return Sends::new();
        }
        let first = schedule.collectors(about.view, 0);
        // More votes than the hostile can send mean that honest validators are waiting for us.
        let to = if first.contains(&self.me) || votes > self.thresholds.faulty() {
            To::Others
        } else if lot % (self.thresholds.size() as u64) < ECHOES {
            self.others(first)
        } else {
            return Sends::new();
        };
        vec![(to, EngineMessage::Certificate(certificate))]
    }

    fn forget_before(&mut self, view: u64) {
        self.certified = self.certified.split_off(&(view, Kind::Notarize));
        self.collected = self.collected.split_off(&(view, Kind::Notarize));
    }

    /// A peer's vote. If the peer is stuck where we are not, it gets what it lacks.
    pub fn heard(
        &mut self,
        schedule: &Schedule,
        from: ValidatorIndex,
        (about, again): (About, bool),
        now_ms: u64,
    ) -> Sends {
        if about.view.abs_diff(schedule.view()) <= NEAR_VIEWS && !self.knows(about) {
            self.collected.entry((about.view, about.kind)).or_default().insert(from);
        }
        // The next leader has proposed, so the certificate that we wait for exists.
        if about.view == schedule.view() + 1 && schedule.leader(about.view) == from {
            let first_tries = self.waiting.values_mut().filter(|waiting| waiting.attempt == 0);
            first_tries.for_each(|it| it.due_ms = it.due_ms.min(now_ms + RETRY_LEAST_MS));
        }
        let ahead = self.newest.values().filter(|(view, _)| again && *view >= about.view);
        ahead.map(|(_, bytes)| (To::One(from), EngineMessage::Certificate(bytes.clone()))).collect()
    }

    pub fn next_retry_ms(&self) -> Option<u64> {
        self.waiting.values().map(|waiting| waiting.due_ms).min()
    }

    pub fn retries(&mut self, schedule: &Schedule, now_ms: u64) -> Sends {
        let mut sends = Sends::new();
        let due = self.waiting.iter().filter(|(_, waiting)| waiting.due_ms <= now_ms);
        for slot @ (view, kind) in due.map(|(&slot, _)| slot).collect::<Vec<_>>() {
            let mut waiting = self.waiting.remove(&slot).expect("it was just listed");
            waiting.attempt += 1;
            // Only a nullification must come in the end. Any later finalization covers the rest.
            if self.is_settled(slot) || (kind != Kind::Nullify && waiting.attempt > 2) {
                continue;
            }
            let to = self.others(schedule.collectors(view, waiting.attempt));
            if waiting.attempt > 1 {
                let entries = self.newest.values().filter(|(newest, _)| newest + 1 >= view);
                let entries = entries.map(|(_, bytes)| EngineMessage::Certificate(bytes.clone()));
                sends.extend(entries.map(|message| (to.clone(), message)));
            }
            sends.push((to, EngineMessage::Vote { vote: waiting.vote.clone(), again: true }));
            // A timer that fires late shows a machine short of CPU, which retries would starve more.
            let late_ms = (now_ms - waiting.due_ms).saturating_sub(TIMER_SLACK_MS);
            let respite_ms = (late_ms * 16).min(2 * self.timing.leader_timeout_ms);
            if late_ms > 0 {
                // Then the wait so far is no work of silent collectors, and time-outs should grow.
                let waited_ms = now_ms.saturating_sub(waiting.sent_ms);
                self.usual.observe(waited_ms.min(2 * self.timing.leader_timeout_ms));
            }
            waiting.due_ms = now_ms + self.wait_ms(waiting.attempt) + respite_ms;
            self.waiting.insert(slot, waiting);
        }
        sends
    }
}

#[cfg(test)]
#[test]
fn a_long_run_of_failed_views_leaves_the_wait_for_a_leader_short() {
    let timing = Timing { block_time_ms: 700, leader_timeout_ms: 1400 };
    let router = Router { failures: 1000, ..Router::new(Thresholds::new(5), 0, timing) };
    let wait_ms = timing.leader_ms() * u64::from(router.stretch_percent()) / 100;
    assert!((9000..=10_000).contains(&wait_ms), "{wait_ms}");
}
