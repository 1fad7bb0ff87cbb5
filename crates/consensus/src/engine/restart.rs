//! R11: a starting validator asks a quorum what it has signed, and every peer can tell it.
//!
//! Its disk may be old, and its last votes known to no peer. So the answers also say how far the
//! relay chain has got, which bounds the views in which it can have voted.

use super::{record::VoteRecord, scheme::Voice};
use crate::wire::{self, About, Kind, Shown};
use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::simplex::types::{Attributable, Certificate, Vote};
use commonware_parallel::Sequential;
use lattice_protocol::{EngineDigest, Signers, Thresholds, ValidatorIndex, ValidatorSet};
use rand_core::CryptoRng;
use std::{collections::BTreeSet, sync::Arc};

/// A vote is about a hundred bytes. Nothing longer is kept or checked.
const MAX_VOTE_BYTES: usize = 160;
const MAX_CERTIFICATE_BYTES: usize = 320;
/// Once a quorum has answered, the other connected peers get this long. Only a few collectors
/// hold the very last votes, and they may not be among the first to answer.
const GRACE_MS: u64 = 300;
/// A fenced validator that asks anew may need every answer, and is in no hurry.
const PATIENT_GRACE_MS: u64 = 5000;
const ASK_AGAIN_MS: u64 = 250;
/// When a whole network starts at once, everybody is answering everybody.
const ASK_AGAIN_MS_PER_PEER: u64 = 4;
const ASK_AGAIN_MOST_MS: u64 = 4000;

/// How far a forgotten vote can be above every certificate that a quorum shows. A vote in view v
/// follows a certificate of v - 1. Each of its signers had recorded one of v - 2, and one of
/// those signers is in any quorum.
const UNSEEN_VIEWS: u64 = 2;

/// A vote or a certificate, and its view.
type Seen = Arc<(u64, Bytes)>;

/// The newest signatures of each validator that this one has seen, by [`Kind`].
pub struct Sightings {
    votes: Vec<[Option<Seen>; 3]>,
    certificates: Vec<[Option<Seen>; 3]>,
    /// The newest certificates, whoever signed them.
    newest: [Option<Seen>; 3],
    /// The newest view in which our own vote to skip is synced.
    pub skipped: u64,
}

impl Sightings {
    pub fn new(size: usize) -> Self {
        let none = vec![Default::default(); size];
        Self { votes: none.clone(), certificates: none, newest: Default::default(), skipped: 0 }
    }

    /// The vote is unchecked. Whoever uses it checks it.
    pub fn note_vote(&mut self, from: ValidatorIndex, about: About, vote: &Bytes) {
        if vote.len() <= MAX_VOTE_BYTES {
            let seen = Arc::new((about.view, vote.clone()));
            keep_newer(&mut self.votes[usize::from(from)][about.kind as usize], &seen);
        }
    }

    /// The peer's newest vote of this kind, if it is of this view.
    pub fn vote(&self, peer: ValidatorIndex, view: u64, kind: Kind) -> Option<Bytes> {
        let seen = self.votes[usize::from(peer)][kind as usize].as_ref()?;
        (seen.0 == view).then(|| seen.1.clone())
    }

    pub fn note_certificate(
        &mut self,
        validator_set: &ValidatorSet,
        about: About,
        certificate: &Bytes,
    ) {
        let Some(parsed) = wire::certificate(validator_set, certificate) else { return };
        let seen = Arc::new((about.view, certificate.clone()));
        keep_newer(&mut self.newest[about.kind as usize], &seen);
        for signer in wire::signers(&parsed) {
            keep_newer(&mut self.certificates[usize::from(signer)][about.kind as usize], &seen);
        }
    }

    pub fn show(&self, peer: ValidatorIndex, fenced: bool) -> Shown {
        let of = |all: &[[Option<Seen>; 3]]| {
            all[usize::from(peer)].iter().flatten().map(|seen| seen.1.clone()).collect()
        };
        let newest = |kind: Kind| self.newest[kind as usize].as_ref().map(|seen| seen.1.clone());
        Shown {
            votes: of(&self.votes),
            certificates: of(&self.certificates),
            newest: newest(Kind::Finalize),
            unfinalized: [Kind::Notarize, Kind::Nullify].into_iter().filter_map(newest).collect(),
            fenced,
            skipped: self.skipped,
        }
    }
}

fn read(certificate: Bytes) -> Option<(About, Bytes)> {
    let about = About::read(&certificate).filter(|_| certificate.len() <= MAX_CERTIFICATE_BYTES)?;
    Some((about, certificate))
}

fn keep_newer(slot: &mut Option<Seen>, seen: &Seen) {
    if slot.as_ref().is_none_or(|old| old.0 < seen.0) {
        *slot = Some(seen.clone());
    }
}

/// Where a validator may resume, even if its record is old.
pub struct Opening {
    /// The newest genuine certificate of each kind that is known, a finalization first.
    pub certificates: Vec<(About, Bytes)>,
    /// Earlier views are over, and need no vote. No vote to finalize has left in a later one.
    pub skips_from: u64,
    /// In earlier views it may have voted and forgotten it, so there it votes only to skip.
    pub endorses_from: u64,
    /// So many have skipped the view `skips_from` that its intents can never add up. Otherwise a
    /// forgotten intent of ours could settle a block that our vote to skip then helps to replace.
    pub cannot_settle: bool,
}

/// The starting validator's side.
pub struct Handshake {
    thresholds: Thresholds,
    me: ValidatorIndex,
    voice: Voice,
    /// The record as it was found on disk.
    found: VoteRecord,
    answered: Signers,
    /// Those who have answered while they were fenced. They are asked again.
    fenced: Signers,
    /// What those who `answered` have skipped last.
    skipped: Vec<u64>,
    /// When each peer is next asked, and the wait after that.
    asks: Vec<(u64, u64)>,
    quorum_ms: Option<u64>,
    grace_ms: u64,
    /// The newest certificates that peers claim, unchecked.
    claimed: BTreeSet<(About, Bytes)>,
}

impl Handshake {
    pub fn new(
        thresholds: Thresholds,
        me: ValidatorIndex,
        voice: Voice,
        found: VoteRecord,
    ) -> Self {
        let wait_ms = ASK_AGAIN_MS + ASK_AGAIN_MS_PER_PEER * thresholds.size() as u64;
        let (answered, asks) = (Signers::from_iter([me]), vec![(0, wait_ms); thresholds.size()]);
        let (fenced, claimed) =
            (Signers::default(), found.certificates().into_iter().filter_map(read).collect());
        let (quorum_ms, grace_ms) = (None, GRACE_MS);
        let mut new = Self {
            thresholds,
            me,
            voice,
            found,
            answered,
            fenced,
            skipped: Vec::new(),
            asks,
            quorum_ms,
            grace_ms,
            claimed,
        };
        if new.found.signs_from.is_none() {
            new.fence();
        }
        new
    }

    pub fn patient(self) -> Self {
        Self { grace_ms: PATIENT_GRACE_MS, ..self }
    }

    /// One that only learns how far the relay chain has got, if this certificate is genuine.
    pub fn survey(mut self, rng: &mut impl CryptoRng, certificate: Bytes) -> Option<Self> {
        self.genuine(rng, &certificate)?;
        self.claimed.insert(read(certificate)?);
        // Anybody's answer counts then.
        self.fence();
        Some(self)
    }

    /// Our own word no longer counts.
    pub fn fence(&mut self) {
        self.answered.remove(self.me);
        self.fenced.insert(self.me);
    }

    fn is_heard(&self, peer: ValidatorIndex) -> bool {
        self.answered.contains(peer) || self.fenced.contains(peer)
    }

    /// Whether so many are fenced that the others are no quorum, and no nonce can become final.
    pub fn lacks_a_quorum(&self) -> bool {
        let fenced = self.fenced.iter().filter(|&peer| !self.answered.contains(peer)).count();
        self.thresholds.size() - fenced < self.thresholds.quorum()
    }

    /// Whether the answers must do in place of a nonce, and can. They bound our forgotten votes
    /// once they share an honest validator with every quorum.
    pub fn can_do_without_a_quorum(&self) -> bool {
        self.lacks_a_quorum() && self.meets_every_quorum(self.answered.len())
    }

    /// Whether so many validators share an honest one with every quorum.
    fn meets_every_quorum(&self, count: usize) -> bool {
        count > self.thresholds.size() - self.thresholds.quorum() + self.thresholds.faulty()
    }

    /// The peers to ask now.
    pub fn due(&mut self, now_ms: u64, connected: impl Fn(u16) -> bool) -> Vec<ValidatorIndex> {
        let mut due = Vec::new();
        for (peer, (at_ms, wait_ms)) in (0..).zip(&mut self.asks) {
            let is_open = peer != self.me && !self.answered.contains(peer);
            if *at_ms <= now_ms && is_open && connected(peer) {
                (*at_ms, *wait_ms) = (now_ms + *wait_ms, (*wait_ms * 2).min(ASK_AGAIN_MOST_MS));
                due.push(peer);
            }
        }
        due
    }

    /// Takes a peer's first answer, and its first after a fence. False for any other.
    pub fn hear(&mut self, from: ValidatorIndex, shown: &Shown) -> bool {
        let heard = if shown.fenced { &mut self.fenced } else { &mut self.answered };
        let is_first = heard.insert(from);
        if is_first {
            self.skipped.extend((!shown.fenced).then_some(shown.skipped));
            let newest = shown.newest.iter().chain(shown.unfinalized.iter().take(2));
            self.claimed.extend(newest.cloned().filter_map(read));
        }
        is_first
    }

    /// Hears an answer. True if it proves that our record is out of date.
    pub fn shows_rollback(
        &mut self,
        rng: &mut impl CryptoRng,
        from: ValidatorIndex,
        shown: Shown,
    ) -> bool {
        if !self.hear(from, &shown) {
            return false;
        }
        // Only news is checked, and news is believed only with our own signature on it.
        let news = |bytes: &&Bytes| About::read(bytes).is_some_and(|a| !self.found.covers(a));
        shown.votes.iter().take(3).filter(news).any(|vote| self.is_my_vote(rng, vote))
            || shown
                .certificates
                .iter()
                .take(3)
                .filter(news)
                .any(|bytes| self.genuine(rng, bytes).is_some_and(|signed| self.names_me(&signed)))
    }

    pub fn is_over(&mut self, now_ms: u64, connected: impl Fn(u16) -> bool) -> bool {
        // One that is fenced only wants to learn how far the relay chain has got, from anybody.
        let heard = match self.fenced.contains(self.me) {
            true => self.thresholds.indices().filter(|&peer| self.is_heard(peer)).count(),
            false => self.answered.len(),
        };
        if heard < self.thresholds.quorum() && !self.can_do_without_a_quorum() {
            return false;
        }
        let quorum_ms = *self.quorum_ms.get_or_insert(now_ms);
        now_ms.abs_diff(quorum_ms) >= self.grace_ms
            || self.thresholds.indices().all(|peer| self.is_heard(peer) || !connected(peer))
    }

    /// It is worked out once, from genuine certificates, so liars cannot keep a validator out.
    pub fn opening(self, rng: &mut impl CryptoRng) -> Opening {
        let (mut certificates, mut final_view) = (Vec::new(), self.found.floor);
        for kind in [Kind::Finalize, Kind::Notarize, Kind::Nullify] {
            let unfinalized = self.claimed.iter().rev().take_while(|it| it.0.view > final_view);
            let mut of_kind = unfinalized.filter(|(about, _)| about.kind == kind);
            let newest = of_kind.find(|(_, bytes)| self.genuine(rng, bytes).is_some());
            if let Some((About { view, kind: Kind::Finalize, .. }, _)) = newest {
                final_view = *view;
            }
            certificates.extend(newest.cloned());
        }
        let highest = certificates.iter().map(|(about, _)| about.view).fold(final_view, u64::max);
        let skippers = self.skipped.iter().filter(|&&view| view > highest).count();
        Opening {
            certificates,
            skips_from: highest + 1,
            endorses_from: highest + UNSEEN_VIEWS + 1,
            cannot_settle: self.meets_every_quorum(skippers),
        }
    }

    fn is_my_vote(&self, rng: &mut impl CryptoRng, encoded: &Bytes) -> bool {
        let Ok(vote) = Vote::<Voice, EngineDigest>::decode(encoded.clone()) else { return false };
        let (signer, genuine) = match &vote {
            Vote::Notarize(vote) => (vote.signer(), vote.verify(rng, &self.voice, &Sequential)),
            Vote::Nullify(vote) => {
                (vote.signer(), vote.verify::<_, EngineDigest>(rng, &self.voice, &Sequential))
            }
            Vote::Finalize(vote) => (vote.signer(), vote.verify(rng, &self.voice, &Sequential)),
        };
        genuine && signer.get() == u32::from(self.me)
    }

    fn genuine(
        &self,
        rng: &mut impl CryptoRng,
        encoded: &Bytes,
    ) -> Option<Certificate<Voice, EngineDigest>> {
        let certificate = Certificate::decode_cfg(encoded.clone(), &self.thresholds.size()).ok()?;
        certificate.verify(rng, &self.voice, &Sequential).then_some(certificate)
    }

    fn names_me(&self, certificate: &Certificate<Voice, EngineDigest>) -> bool {
        let signed = match certificate {
            Certificate::Notarization(notarization) => &notarization.certificate,
            Certificate::Nullification(nullification) => &nullification.certificate,
            Certificate::Finalization(finalization) => &finalization.certificate,
        };
        signed.signers.iter().any(|signer| signer.get() == u32::from(self.me))
    }
}
