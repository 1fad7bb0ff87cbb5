//! R11: a starting validator asks a quorum what it has signed, and every peer can tell it.

use super::{record::VoteRecord, scheme::Voice};
use crate::wire::{self, About, Kind, Shown};
use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::simplex::types::{Attributable, Certificate, Vote};
use commonware_parallel::Sequential;
use lattice_protocol::{EngineDigest, Signers, Thresholds, ValidatorIndex, ValidatorSet};
use rand_core::CryptoRng;
use std::sync::Arc;

/// A vote is about a hundred bytes. Nothing longer is kept or checked.
const MAX_VOTE_BYTES: usize = 160;
const MAX_CERTIFICATE_BYTES: usize = 320;
/// Once a quorum has answered, the other connected peers get this long. Only a few collectors
/// hold the very last votes, and they may not be among the first to answer.
const GRACE_MS: u64 = 300;
const ASK_AGAIN_MS: u64 = 250;
/// When a whole network starts at once, everybody is answering everybody.
const ASK_AGAIN_MS_PER_PEER: u64 = 4;
const ASK_AGAIN_MOST_MS: u64 = 4000;

/// A vote or a certificate, and its view.
type Seen = Arc<(u64, Bytes)>;

/// The newest signatures of each validator that this one has seen, by [`Kind`].
pub struct Sightings {
    votes: Vec<[Option<Seen>; 3]>,
    certificates: Vec<[Option<Seen>; 3]>,
}

impl Sightings {
    pub fn new(size: usize) -> Self {
        Self { votes: vec![Default::default(); size], certificates: vec![Default::default(); size] }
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
        for signer in wire::signers(&parsed) {
            keep_newer(&mut self.certificates[usize::from(signer)][about.kind as usize], &seen);
        }
    }

    pub fn show(&self, peer: ValidatorIndex, newest: Option<Bytes>) -> Shown {
        let of = |all: &[[Option<Seen>; 3]]| {
            all[usize::from(peer)].iter().flatten().map(|seen| seen.1.clone()).collect()
        };
        Shown { votes: of(&self.votes), certificates: of(&self.certificates), newest }
    }
}

fn keep_newer(slot: &mut Option<Seen>, seen: &Seen) {
    if slot.as_ref().is_none_or(|old| old.0 < seen.0) {
        *slot = Some(seen.clone());
    }
}

/// The starting validator's side.
pub struct Handshake {
    thresholds: Thresholds,
    me: ValidatorIndex,
    voice: Voice,
    /// The record as it was found on disk.
    found: VoteRecord,
    answered: Signers,
    /// When each peer is next asked, and the wait after that.
    asks: Vec<(u64, u64)>,
    quorum_ms: Option<u64>,
    /// Finalizations that peers claim, unchecked.
    claimed: Vec<(u64, Bytes)>,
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
        Self { thresholds, me, voice, found, answered, asks, quorum_ms: None, claimed: Vec::new() }
    }

    /// The peers to ask now.
    pub fn due(&mut self, now_ms: u64, connected: impl Fn(u16) -> bool) -> Vec<ValidatorIndex> {
        let mut due = Vec::new();
        for (peer, (at_ms, wait_ms)) in (0..).zip(&mut self.asks) {
            if *at_ms <= now_ms && !self.answered.contains(peer) && connected(peer) {
                (*at_ms, *wait_ms) = (now_ms + *wait_ms, (*wait_ms * 2).min(ASK_AGAIN_MOST_MS));
                due.push(peer);
            }
        }
        due
    }

    /// Takes a peer's first answer. True if it proves that our record is out of date.
    pub fn shows_rollback(
        &mut self,
        rng: &mut impl CryptoRng,
        from: ValidatorIndex,
        shown: Shown,
    ) -> bool {
        if !self.answered.insert(from) {
            return false;
        }
        let short = |bytes: &Bytes| bytes.len() <= MAX_CERTIFICATE_BYTES;
        let newest =
            shown.newest.filter(short).and_then(|bytes| Some((About::read(&bytes)?, bytes)));
        if let Some((About { view, kind: Kind::Finalize, .. }, bytes)) = newest {
            self.claimed.push((view, bytes));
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
        if self.answered.len() < self.thresholds.quorum() {
            return false;
        }
        let quorum_ms = *self.quorum_ms.get_or_insert(now_ms);
        now_ms.abs_diff(quorum_ms) >= GRACE_MS
            || self
                .thresholds
                .indices()
                .all(|peer| self.answered.contains(peer) || !connected(peer))
    }

    /// The newest genuine finalization that any peer showed, if it is above our floor.
    pub fn newest(mut self, rng: &mut impl CryptoRng) -> Option<Bytes> {
        let mut claimed = std::mem::take(&mut self.claimed);
        claimed.retain(|(view, _)| *view > self.found.floor);
        claimed.sort();
        claimed.dedup();
        let mut newest_first = claimed.into_iter().rev().map(|(_, bytes)| bytes);
        newest_first.find(|bytes| self.genuine(rng, bytes).is_some())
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
