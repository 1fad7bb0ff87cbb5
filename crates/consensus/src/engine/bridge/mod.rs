//! The bridge: everything that the engine says or hears crosses it.
//!
//! It only decides. Each input comes with the time, and leaves [`Effect`]s, which the
//! [driver](super::driver) carries out in order.

mod distance;
mod hearing;
mod hurrying;
mod speaking;
mod standing;
#[cfg(test)]
mod tests;

use super::{
    News, Standing,
    announcer::Announcer,
    complaints::Case,
    intents::{Heard, Intents},
    ports::{Channel, sign_of_life},
    record::VoteRecord,
    restart::{Handshake, Opening, Sightings},
    router::{Router, Sends},
    scheme::Voice,
};
use crate::{
    budget::{BanList, Budgets},
    handle::Shared,
    wire::{self, About, EngineMessage, Kind, Shown},
};
use bytes::Bytes;
use hurrying::Watch;
use lattice_net::To;
use lattice_protocol::{BlsSignature, ValidatorIndex};
use rand_core::CryptoRng;
use speaking::Held;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, atomic::Ordering::Relaxed},
};

const HANDSHAKE_TICK_MS: u64 = 50;
/// Simplex frees a view only when a later one is final. Once this many have ended without one,
/// notarized or skipped, it is started anew from the record.
const RENEWAL_VIEWS: usize = 256;
/// Nothing is kept about a view that is further than this from ours.
const NEAR_VIEWS: u64 = 2;

/// What the bridge is told, by the engine or by the importer.
pub enum Note {
    Vote(Bytes),
    Certificate(Bytes),
    Certified(u64),
    Resolver(Vec<ValidatorIndex>, Bytes),
    Block(ValidatorIndex),
    /// The view has changed, or this validator has become fit to lead.
    Entered,
    /// Our fresh nonce is final by the finalization of this view (R12).
    Unfence(u64),
    /// A finalization from the archive or from a peer's.
    Archived(Bytes),
    /// A block is synced.
    Stored,
}

pub enum Effect {
    Send(To, EngineMessage),
    /// Our own block, to everybody.
    Push(Bytes),
    /// To the engine, as from this validator.
    PassIn(Channel, ValidatorIndex, Bytes),
    /// To the importer.
    Tell(News),
    /// The engine may sign from these views on.
    Open {
        skips_from: u64,
        endorses_from: u64,
    },
    /// The engine's waits take this share of their nominal length.
    Stretch {
        percent: u32,
    },
    /// The deadline of this view passes now.
    GiveUp(u64),
}

pub struct Bridge<R> {
    rng: R,
    /// The time of the newest input.
    now_ms: u64,
    pub effects: Vec<Effect>,
    shared: Arc<Shared>,
    voice: Voice,
    is_renewed: bool,
    /// Views that have ended since the engine's start or the last finalization. Only a certificate
    /// newer than all others counts, so that nobody can bring on a renewal with old ones.
    unfinalized: usize,
    /// The record has forgotten the views before this one.
    oldest_kept: u64,
    pub record: VoteRecord,
    /// Counts the changes to the record that must be synced, and those that are.
    version: u64,
    synced: u64,
    held: VecDeque<(u64, Held)>,
    router: Router,
    intents: Intents,
    /// The newest view whose block the importer was told to be settled.
    settled: u64,
    sightings: Sightings,
    handshake: Option<Handshake>,
    /// When the last one ended.
    shaken_ms: u64,
    /// How long a fenced validator then waits for a new view before it asks again.
    stall_ms: u64,
    /// A handshake that only learns how far the relay chain has got.
    survey: Option<Handshake>,
    /// The newest view in which we have voted, or that our disk or a handshake has shown. A single
    /// peer's certificate does not count, or a liar could lead us through the past in steps.
    reach: u64,
    budgets: Budgets,
    blocks: BanList,
    /// Known forgers' votes, until they are needed.
    aside: BTreeMap<(u64, Kind), BTreeMap<ValidatorIndex, Bytes>>,
    /// How many certificates of each known forger are checked.
    forgers_budgets: Budgets,
    announcer: Announcer,
    /// The view after the newest certificate, and since when.
    entered: (u64, u64),
    watched: Watch,
    cases: BTreeMap<u64, Case>,
    /// The newest view whose proposal has come, and when.
    proposed: (u64, u64),
    /// The newest view that complaints ended after our patience had run out.
    cut_short: u64,
    /// Genuine certificates that the engine has yet to take, and when they are passed in again.
    offered: Vec<(About, Bytes)>,
    offer_again_ms: u64,
}

impl<R: CryptoRng> Bridge<R> {
    pub fn new(rng: R, shared: Arc<Shared>, voice: Voice, record: VoteRecord) -> Self {
        let (thresholds, me) = (shared.validator_set.thresholds(), shared.me);
        let size = thresholds.size();
        let mut bridge = Self {
            // A fenced validator asks too, to learn how far the relay chain has got.
            handshake: Some(Handshake::new(thresholds, me, voice.clone(), record.clone())),
            shaken_ms: 0,
            stall_ms: standing::FENCED_STALL_MS,
            survey: None,
            reach: 0,
            router: Router::new(shared.clone()),
            intents: Intents::new(shared.clone()),
            settled: 0,
            sightings: Sightings::new(size),
            budgets: Budgets::new(size, (40_000 / size as u64).max(60)),
            blocks: BanList::new(size),
            aside: BTreeMap::new(),
            forgers_budgets: Budgets::new(size, 1),
            held: VecDeque::new(),
            announcer: Announcer::default(),
            entered: (0, 0),
            watched: Watch::default(),
            cases: BTreeMap::new(),
            proposed: (0, 0),
            cut_short: 0,
            offered: Vec::new(),
            offer_again_ms: 0,
            version: 0,
            synced: 0,
            rng,
            now_ms: 0,
            effects: Vec::new(),
            shared,
            voice,
            is_renewed: false,
            unfinalized: 0,
            oldest_kept: 0,
            record,
        };
        for certificate in bridge.record.certificates() {
            if let Some(about) = About::read(&certificate) {
                bridge.reach = bridge.reach.max(about.view);
                bridge.sightings.note_certificate(
                    &bridge.shared.validator_set,
                    about,
                    &certificate,
                );
            }
        }
        if bridge.record.signs_from.is_none() {
            bridge.fence("its record of votes is missing or damaged, or it was fenced before");
        }
        bridge
    }

    pub fn note(&mut self, now_ms: u64, note: Note) {
        self.now_ms = now_ms;
        let about = |bytes: &Bytes| About::read(bytes).expect("the engine wrote it");
        match note {
            Note::Vote(vote) => {
                self.version += u64::from(self.record.add_vote(about(&vote), &vote));
                self.reach = self.reach.max(about(&vote).view);
                if about(&vote).kind == Kind::Nullify {
                    self.note_skip(about(&vote).view);
                }
                self.hold(Held::Vote(about(&vote), vote));
            }
            Note::Certificate(bytes) if self.router.knows(about(&bytes)) => {}
            // A renewed engine reports the whole record again, which may be more than can be held.
            Note::Certificate(bytes)
                if about(&bytes).view < self.entered.0
                    && self.is_renewed
                    && self.record.has_certificate(about(&bytes)) => {}
            Note::Certificate(bytes) => {
                if about(&bytes).kind == Kind::Finalize && about(&bytes).view > self.record.floor {
                    self.unfinalized = 0;
                }
                self.record.add_certificate(about(&bytes), &bytes);
                self.oldest_kept = self.oldest_kept.max(self.record.forget_old_views());
                self.watch_certificate(about(&bytes));
                self.hold(Held::Certificate(about(&bytes), bytes));
            }
            Note::Certified(view) => {
                self.watch(view + 1);
                self.record.add_certified(view);
                self.oldest_kept = self.oldest_kept.max(self.record.forget_old_views());
            }
            Note::Resolver(peers, message) => self.hold(Held::Resolver(peers, message)),
            Note::Block(peer) => self.blocks.block(peer, self.now_ms),
            Note::Entered => {
                let schedule = self.shared.schedule.lock();
                let leaders = [1, 2].map(|ahead| schedule.leader(schedule.view() + ahead));
                drop(schedule);
                for leader in leaders {
                    self.pass_in(Channel::Votes, leader, sign_of_life());
                }
                self.effects.push(Effect::Tell(News::Entered));
            }
            // No view after this one could begin before the nonce existed.
            Note::Unfence(view) if self.record.signs_from.is_none() => {
                self.handshake = None;
                self.record.signs_from = Some(view + 1);
                self.version += 1;
                self.held.push_back((self.version, Held::Open(view + 1, view + 1)));
            }
            Note::Unfence(_) | Note::Stored => {}
            Note::Archived(bytes) => self.offer(about(&bytes), bytes),
        }
    }

    /// Does what is due, and says when to come back.
    pub fn tick(&mut self, now_ms: u64) -> u64 {
        self.now_ms = now_ms;
        let (overdue, sends) = self.router.retries(&self.shared.schedule.lock(), now_ms);
        self.shared.counters.retries.inc_by(overdue.len() as u64);
        self.send(sends);
        overdue.into_iter().for_each(|slot| self.admit_votes_set_aside(slot, now_ms));
        let announce_ms = self.announce(now_ms);
        self.lose_patience();
        self.shake_hands(now_ms);
        self.carry_on_survey(now_ms);
        self.offer_again(now_ms);
        self.release();
        self.tell_settled();
        let idle_ms = if self.handshake.is_some() || self.survey.is_some() {
            HANDSHAKE_TICK_MS
        } else {
            self.shared.timing.leader_timeout_ms
        };
        let timers = [self.router.next_retry_ms(), self.watched.due_ms].into_iter().flatten();
        timers.fold(announce_ms.min(now_ms + idle_ms), u64::min)
    }

    /// The record's version, if that has yet to be synced.
    pub fn unsynced(&self) -> Option<u64> {
        (self.synced < self.version).then_some(self.version)
    }

    pub fn on_synced(&mut self, version: u64) {
        self.synced = version;
    }

    /// Whether the engine must now be started anew from the record.
    pub fn takes_renewal(&mut self) -> bool {
        // A standing that is still to be released could open the forgotten views to signing again.
        if self.unfinalized < RENEWAL_VIEWS || self.handshake.is_some() || !self.held.is_empty() {
            return false;
        }
        (self.unfinalized, self.is_renewed) = (0, true);
        true
    }

    /// Announces our coming turn, and again whenever a view is late. Says when that will be.
    fn announce(&mut self, now_ms: u64) -> u64 {
        let mut schedule = self.shared.schedule.lock();
        let (turn, again_ms) = self.announcer.poll(&schedule, self.shared.timing, now_ms);
        if let Some(view) = turn {
            schedule.note_ready(self.shared.me, view);
            drop(schedule);
            self.effects.push(Effect::Send(To::Others, EngineMessage::Ready { view }));
        }
        again_ms
    }

    /// Passes in a genuine certificate that no other honest validator may have. We cast no vote in
    /// its view, so the others need it from us. A full inlet or a renewal must not lose it.
    fn offer(&mut self, about: About, certificate: Bytes) {
        self.pass_in(Channel::Certificates, self.shared.me, certificate.clone());
        self.offered.retain(|(old, _)| old.kind != about.kind || old.view > about.view);
        self.offered.push((about, certificate));
        self.offer_again_ms = self.now_ms + self.shared.timing.leader_timeout_ms;
    }

    fn offer_again(&mut self, now_ms: u64) {
        if now_ms < self.offer_again_ms {
            return;
        }
        for (about, certificate) in std::mem::take(&mut self.offered) {
            if about.view > self.record.floor && self.is_news(about) {
                self.offer(about, certificate);
            }
        }
    }

    fn send(&mut self, sends: Sends) {
        self.effects.extend(sends.into_iter().map(|(to, message)| Effect::Send(to, message)));
    }

    fn pass_in(&mut self, channel: Channel, from: ValidatorIndex, message: Bytes) {
        self.effects.push(Effect::PassIn(channel, from, message));
    }
}
