//! The record: all that this validator has voted since its newest finalization (R10).
//!
//! The engine's own journal syncs eight times a view, and cannot tell a lost disk from a new one.
//! So it is kept in memory, and rebuilt from the record at each start.

use super::scheme::Voice;
use crate::{
    Error,
    wire::{About, Kind},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::{
    simplex::types::{Artifact, Certificate, Vote},
    types::{Epoch, Round, View},
};
use lattice_net::Runtime;
use lattice_protocol::{Digest, EngineDigest, decode, encode, format::VOTE_RECORD};
use lattice_store::Register;
use std::collections::BTreeMap;

/// While nothing is finalized, the record reaches back this many notarized views.
const NOTARIZED_VIEWS: usize = 16;
/// While views are skipped, it keeps this many, and up to as many again.
const RECENT_VIEWS: usize = 64;

/// Votes and certificates are in the engine's encoding.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct VoteRecord {
    /// The first view in which it may sign. `None` while it is fenced (R12).
    pub signs_from: Option<u64>,
    /// The view of `finalization`. It will never again vote in that view or an earlier one.
    pub floor: u64,
    pub finalization: Option<Bytes>,
    views: BTreeMap<u64, InView>,
    /// The nullifications of older views, which are [stored apart](super::skipped).
    #[borsh(skip)]
    skipped: BTreeMap<u64, Bytes>,
    /// Those of them that are not stored yet.
    #[borsh(skip)]
    unstored: Vec<(u64, Bytes)>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct InView {
    votes: BTreeMap<Kind, Bytes>,
    certificates: BTreeMap<Kind, Bytes>,
    /// The notarized block is on our disk.
    certified: bool,
}

impl VoteRecord {
    pub fn first() -> Self {
        Self { signs_from: Some(1), ..Self::default() }
    }

    /// R12. Its old votes are of no more use: it will sign only in later views.
    pub fn fence(&mut self) {
        self.signs_from = None;
        self.views.values_mut().for_each(|view| view.votes.clear());
    }

    fn at(&mut self, view: u64) -> Option<&mut InView> {
        (view > self.floor).then(|| self.views.entry(view).or_default())
    }

    /// Whether the vote is new, and so must be synced before it leaves.
    pub fn add_vote(&mut self, about: About, vote: &Bytes) -> bool {
        // Below the floor the vote is not kept, but then the floor must reach the disk.
        self.at(about.view).is_none_or(|view| view.votes.insert(about.kind, vote.clone()).is_none())
    }

    pub fn add_certificate(&mut self, about: About, certificate: &Bytes) {
        if self.has_certificate(about) {
            return;
        }
        let Some(view) = self.at(about.view) else { return };
        if about.kind == Kind::Finalize {
            (self.floor, self.finalization) = (about.view, Some(certificate.clone()));
            self.forget_before(about.view + 1);
        } else {
            view.certificates.insert(about.kind, certificate.clone());
        }
    }

    pub fn add_certified(&mut self, view: u64) {
        if let Some(view) = self.at(view) {
            view.certified = true;
        }
    }

    /// Keeps the record short while views are notarized and not finalized. The relay chain goes on
    /// from the newest notarized view, so it is enough never to sign in the forgotten ones again.
    /// Returns the view before which it has forgotten everything.
    pub fn forget_old_views(&mut self) -> u64 {
        self.set_old_views_apart();
        let mut notarized = self.views.iter().rev().filter(|(_, view)| view.certified);
        let Some((&oldest, _)) = notarized.nth(NOTARIZED_VIEWS - 1) else { return 0 };
        self.forget_before(oldest);
        self.signs_from = self.signs_from.map(|first| first.max(oldest));
        oldest
    }

    fn forget_before(&mut self, view: u64) {
        self.views = self.views.split_off(&view);
        self.skipped = self.skipped.split_off(&view);
        self.unstored.retain(|(unstored, _)| *unstored >= view);
    }

    /// Keeps the record short while views are skipped. Old votes go, since it never signs in their
    /// views again. A proposal needs every nullification since its parent, so those only move.
    fn set_old_views_apart(&mut self) {
        if self.views.len() < 2 * RECENT_VIEWS {
            return;
        }
        let oldest = *self.views.keys().nth_back(RECENT_VIEWS - 1).expect("there are that many");
        for (&number, view) in self.views.range_mut(..oldest) {
            view.votes.clear();
            if let Some(nullification) = view.certificates.remove(&Kind::Nullify) {
                self.skipped.insert(number, nullification.clone());
                self.unstored.push((number, nullification));
            }
        }
        self.views.retain(|&number, view| number >= oldest || !view.certificates.is_empty());
        self.signs_from = self.signs_from.map(|first| first.max(oldest));
    }

    /// The nullifications that must be synced before this record is.
    pub fn take_unstored(&mut self) -> Vec<(u64, Bytes)> {
        std::mem::take(&mut self.unstored)
    }

    /// Takes back the nullifications that were stored apart.
    pub fn restore_skipped(&mut self, stored: Vec<(u64, Bytes)>) {
        for (view, nullification) in stored {
            let about = About { view, kind: Kind::Nullify, payload: None };
            if view > self.floor && !self.has_certificate(about) {
                self.skipped.insert(view, nullification);
            }
        }
    }

    /// No nullification that is stored apart is needed before this view.
    pub fn oldest_skipped(&self) -> u64 {
        self.skipped.first_key_value().map_or(u64::MAX, |(view, _)| *view)
    }

    /// Whether it holds this notarization or nullification.
    pub fn has_certificate(&self, about: About) -> bool {
        self.views.get(&about.view).is_some_and(|view| view.certificates.contains_key(&about.kind))
            || (about.kind == Kind::Nullify && self.skipped.contains_key(&about.view))
    }

    /// The block that was notarized in this view, if it holds that certificate.
    pub fn notarized(&self, view: u64) -> Option<Digest> {
        About::read(self.views.get(&view)?.certificates.get(&Kind::Notarize)?)?.payload
    }

    /// The newest of each kind are among them.
    pub fn certificates(&self) -> Vec<Bytes> {
        let above = self.views.values().flat_map(|view| view.certificates.values());
        let skipped = self.skipped.values().next_back();
        self.finalization.iter().chain(skipped).chain(above).cloned().collect()
    }

    /// Whether a signature of ours on `about` is no news to this record (R11).
    pub fn covers(&self, about: About) -> bool {
        let vote = self.views.get(&about.view).and_then(|view| view.votes.get(&about.kind));
        about.view <= self.floor
            || self.signs_from.is_some_and(|first| about.view < first)
            || vote.is_some_and(|vote| About::read(vote) == Some(about))
    }

    /// What the engine would have journaled above the floor, in an order that it can replay.
    pub fn artifacts(&self, size: usize) -> Option<Vec<(u64, Artifact<Voice, EngineDigest>)>> {
        let mut artifacts = Vec::new();
        let artifact = |certificate: &Bytes| {
            Some(match Certificate::decode_cfg(certificate.clone(), &size).ok()? {
                Certificate::Notarization(signed) => Artifact::Notarization(signed),
                Certificate::Nullification(signed) => Artifact::Nullification(signed),
                Certificate::Finalization(signed) => Artifact::Finalization(signed),
            })
        };
        for (&number, view) in &self.views {
            let mut add = |artifact| artifacts.push((number, artifact));
            for vote in view.votes.values() {
                add(match Vote::decode(vote.clone()).ok()? {
                    Vote::Notarize(vote) => Artifact::Notarize(vote),
                    Vote::Nullify(vote) => Artifact::Nullify(vote),
                    Vote::Finalize(vote) => Artifact::Finalize(vote),
                });
            }
            for certificate in view.certificates.values() {
                add(artifact(certificate)?);
            }
            if view.certified {
                add(Artifact::Certification(Round::new(Epoch::zero(), View::new(number)), true));
            }
        }
        for (&number, nullification) in &self.skipped {
            artifacts.push((number, artifact(nullification)?));
        }
        artifacts.sort_by_key(|(number, _)| *number);
        Some(artifacts)
    }
}

/// Where the record is kept. Each write replaces the whole of it: about a kilobyte.
#[derive(Clone)]
pub struct RecordFile(Register);

impl RecordFile {
    pub async fn open(context: impl Runtime, waits_for_reads: bool) -> Result<Self, Error> {
        let (name, version) = ("log-record".into(), VOTE_RECORD.version);
        let config =
            lattice_store::Config { name, version, segment_bytes: 512 << 10, segment_ms: u64::MAX };
        Ok(Self(match waits_for_reads {
            true => Register::open_when_readable(context, config).await?,
            false => Register::open(context, config).await?,
        }))
    }

    pub fn exists(&self) -> bool {
        !self.0.is_empty() || self.0.is_damaged()
    }

    /// A record that is missing or damaged reads as a fenced one (R12). One that is intact but
    /// makes no sense is an error: if a bad release fenced a third of the validators, the network
    /// would stop for good.
    pub async fn read(&self) -> Result<VoteRecord, Error> {
        let stored = match self.0.read().await {
            Err(lattice_store::Error::Damaged) => None,
            stored => stored?,
        };
        let mut record: VoteRecord = match stored {
            Some(bytes) => decode(&bytes).map_err(|_| Error::Unreadable(VOTE_RECORD))?,
            None => VoteRecord::default(),
        };
        if self.0.is_damaged() {
            record.fence();
        }
        Ok(record)
    }

    /// See [`Register::mend`].
    pub async fn mend(&self, is_replaced: bool) -> Result<(), Error> {
        Ok(self.0.mend(is_replaced).await?)
    }

    /// Resolves once `record` is synced. One write at a time.
    pub fn write(&self, record: &VoteRecord) -> impl Future<Output = Result<(), Error>> + use<> {
        let (register, bytes) = (self.0.clone(), encode(record));
        async move { Ok(register.write(bytes.into()).await?) }
    }
}

#[cfg(test)]
#[test]
fn a_record_forgets_only_views_in_which_it_will_never_sign_again() {
    let mut record = VoteRecord::first();
    for view in 1..=100 {
        record.add_vote(About { view, kind: Kind::Nullify, payload: None }, &Bytes::new());
        record.add_certified(view);
        record.forget_old_views();
        let oldest = record.views.keys().next().copied();
        assert!(record.views.len() <= NOTARIZED_VIEWS && record.signs_from == oldest);
    }
    record.fence();
    record.add_certified(101);
    assert_eq!((record.forget_old_views(), record.signs_from), (86, None));
    assert_eq!(record.views.len(), NOTARIZED_VIEWS);
}

/// A proposal needs the nullification of every view since its parent, so somebody must keep them.
/// They belong in a file that is appended to.
#[cfg(test)]
#[test]
fn a_record_stays_short_through_a_day_of_skipped_views() {
    let (mut record, signed) = (VoteRecord::first(), Bytes::from_static(&[0; 60]));
    for view in 1..=8640 {
        let about = About { view, kind: Kind::Nullify, payload: None };
        record.add_vote(about, &signed);
        record.add_certificate(about, &signed);
        record.forget_old_views();
    }
    let bytes = encode(&record).len();
    assert!(bytes < 64 << 10, "each vote rewrites {bytes} bytes");
}
