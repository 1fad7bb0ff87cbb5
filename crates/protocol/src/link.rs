//! R18: how a verifier gets from the epoch that it trusts to the epoch of a proof.
//!
//! The layout of the hashes here never changes, so a verifier need not know later formats of the genesis.

use crate::{
    BlsKey, BlsSignature, CARRIED_EPOCH, Digest, FinalityCertificate, Genesis, MAX_VALIDATORS,
    Member, Proof, ProofError, PublicKey, ValidatorSet, format,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};
use utoipa::ToSchema;

/// What checks one validator's signatures.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    pub identity: PublicKey,
    pub voting: BlsKey,
}

/// Those of `these` that are not among the sorted `others`.
pub(crate) fn difference(these: &[Keys], others: &[Keys]) -> Vec<Keys> {
    these.iter().filter(|keys| others.binary_search(keys).is_err()).copied().collect()
}

/// All that leads from one epoch's hash and keys to the next one's.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub epoch: u32,
    pub predecessor: Digest,
    /// The digest of all in the charter that a verifier need not read.
    pub rest: Digest,
    pub opening: Digest,
    pub left: Vec<Keys>,
    pub came: Vec<Keys>,
    /// Absent only in a carry-over.
    pub closing: Option<Closing>,
}

/// Shows that an epoch has closed, and for which successor.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Closing {
    /// See [`Handover`](crate::Handover).
    pub handover: Digest,
    pub seal: FinalityCertificate,
}

impl Closing {
    /// What a closed epoch's relay headers have in place of the state root.
    pub fn root(successor: Digest, handover: Digest) -> Digest {
        Digest::of("closed", &(successor, handover))
    }

    /// Every later proof carries it, so it may not be padded with more headers.
    pub fn verify(&self, closed: &ValidatorSet, successor: Digest) -> Result<(), ProofError> {
        let root = Self::root(successor, self.handover);
        match &self.seal.headers[..] {
            [header] if header.state == root => self.seal.verify(closed).map(drop),
            _ => Err(ProofError::OtherGenesis),
        }
    }
}

impl Link {
    pub(crate) fn charter(&self, keys: &[Keys]) -> Digest {
        Digest::of("charter", &(self.epoch, self.predecessor, keys, self.rest))
    }

    pub fn genesis_hash(charter: Digest, opening: Digest) -> Digest {
        Digest::of("epoch", &(charter, opening))
    }

    pub(crate) fn hash(&self, members: &Genesis) -> Digest {
        Self::genesis_hash(self.charter(&members.keys()), self.opening)
    }
}

/// `keys` after an exchange, which must have no other spelling.
fn exchanged(keys: &[Keys], left: &[Keys], came: &[Keys]) -> Option<Vec<Keys>> {
    let mut new = [&difference(keys, left), came].concat();
    new.sort();
    let is_sound = (4..=MAX_VALIDATORS).contains(&new.len())
        && new.is_sorted_by(|a, b| a.identity < b.identity)
        && difference(keys, &new) == left
        && difference(&new, keys) == came;
    is_sound.then_some(new)
}

/// An epoch's place in its network.
#[derive(Clone, Default)]
pub(crate) struct Lineage {
    /// From the first genesis on. The last leads here, and is kept without its closing.
    links: Vec<Link>,
    /// An epoch begins before its predecessor closes, so no genesis can hold this.
    pub closing: OnceLock<Closing>,
    is_carried: bool,
    pub version_since: Option<u32>,
    predecessor_apis: Vec<String>,
    predecessor: OnceLock<Option<Arc<ValidatorSet>>>,
}

impl Lineage {
    pub fn of(genesis: &Genesis) -> Self {
        let Some(follows) = &genesis.follows else { return Self::default() };
        let earlier = follows.opening.awaited.iter().flat_map(|it| it.links.iter().cloned());
        Self {
            links: earlier.chain([follows.link(genesis)]).collect(),
            is_carried: follows.seats.is_none(),
            version_since: follows.version_since,
            predecessor_apis: follows.predecessor_apis.clone(),
            ..Self::default()
        }
    }

    fn ending_in(mut links: Vec<Link>) -> Self {
        let closing = links.last_mut().and_then(|own| own.closing.take());
        Self {
            is_carried: closing.is_none(),
            closing: closing.map_or_else(OnceLock::new, OnceLock::from),
            links,
            ..Self::default()
        }
    }
}

impl ValidatorSet {
    pub fn epoch(&self) -> u32 {
        self.lineage.links.last().map_or(1, |own| own.epoch)
    }

    /// The epoch before this one, for verifying its signatures and reading from its validators. Only
    /// its hash, keys, links and URLs are its own. Its version is the least that it can have.
    pub fn predecessor(&self) -> Option<Arc<Self>> {
        self.before().cloned()
    }

    fn before(&self) -> Option<&Arc<Self>> {
        let Lineage { links, predecessor, predecessor_apis, .. } = &self.lineage;
        let make = || {
            let (own, earlier) = links.split_last()?;
            let keys = exchanged(&self.genesis().keys(), &own.came, &own.left)?;
            let version = match self.lineage.version_since {
                Some(since) if since < own.epoch => format::LINES_SINCE,
                _ if self.lineage.is_carried => format::FIRST_GENESIS.version,
                _ => format::GENESIS.oldest,
            };
            self.relative((own.predecessor, version), &keys, predecessor_apis, earlier.to_vec())
        };
        predecessor.get_or_init(make).as_ref()
    }

    /// This epoch, and then each before it.
    pub fn ancestry(&self) -> impl Iterator<Item = &Self> {
        // Keys take long to parse, so no epoch is made before it is asked for.
        let mut last: Option<&Self> = None;
        std::iter::from_fn(move || {
            last = Some(last.map_or(Some(self), |last| last.before().map(|it| &**it))?);
            last
        })
    }

    fn relative(
        &self,
        (hash, version): (Digest, u8),
        keys: &[Keys],
        apis: &[String],
        links: Vec<Link>,
    ) -> Option<Arc<Self>> {
        let member = |(index, &Keys { identity, voting }): (usize, &Keys)| Member {
            identity,
            voting,
            possession: BlsSignature::ZERO,
            beacon: BlsKey::ZERO,
            address: String::new(),
            api: apis.get(index).cloned().unwrap_or_default(),
        };
        let genesis = Genesis {
            version,
            params: self.params().clone(),
            validators: keys.iter().enumerate().map(member).collect(),
            chains: Vec::new(),
            follows: None,
            ..*self.genesis()
        };
        let version_since = self.lineage.version_since;
        Self::assemble(genesis, hash, Lineage { version_since, ..Lineage::ending_in(links) }).ok()
    }

    /// Takes note of the predecessor's closing, if it is genuine. Proofs need it for their last link.
    pub fn learn_closing(&self, closing: &Closing) -> Result<(), ProofError> {
        if self.lineage.closing.get() != Some(closing) {
            let closed = self.before().filter(|_| !self.lineage.is_carried);
            closing.verify(closed.ok_or(ProofError::OtherGenesis)?, self.hash())?;
            self.lineage.closing.get_or_init(|| closing.clone());
        }
        Ok(())
    }

    /// Whether all that leads here from the first genesis is known.
    pub fn is_linked(&self) -> bool {
        let Lineage { links, closing, is_carried, .. } = &self.lineage;
        links.is_empty() || *is_carried || closing.get().is_some()
    }

    /// The links from the first genesis, with `closing` in the last.
    pub fn links_with(&self, closing: Option<&Closing>) -> Vec<Link> {
        let mut links = self.lineage.links.clone();
        links.last_mut().into_iter().for_each(|own| own.closing = closing.cloned());
        links
    }

    /// The links from the first genesis, as far as they are known.
    pub fn links(&self) -> Vec<Link> {
        self.links_with(self.lineage.closing.get())
    }

    /// Gives `proof` the links that lead to it from the network's first genesis, if it is from this
    /// epoch or an earlier one.
    pub fn linked(&self, proof: Proof) -> Proof {
        match self.ancestry().find(|epoch| epoch.hash() == proof.genesis) {
            Some(epoch) => Proof { links: epoch.links(), ..proof },
            None => proof,
        }
    }

    /// Checks a link that leads here or to an earlier epoch, so that a proof holds nothing unchecked.
    fn recognize(&self, link: &Link) -> Result<(), ProofError> {
        let epoch = self.ancestry().find(|epoch| epoch.epoch() == link.epoch);
        let bare = Link { closing: None, ..link.clone() };
        let epoch = epoch.ok_or(ProofError::OtherGenesis)?;
        let is_signed = || epoch.before().is_some_and(|closed| closed.followed_by(link).is_ok());
        match (epoch.lineage.links.last() == Some(&bare), &link.closing) {
            (true, Some(closing)) => epoch.learn_closing(closing),
            (true, None) if epoch.lineage.is_carried => Ok(()),
            (false, Some(_)) if is_signed() => Err(ProofError::RivalLink),
            _ => Err(ProofError::OtherGenesis),
        }
    }

    /// Whether this epoch was carried over from the network of `proof`, and without its block. That
    /// network cannot close, so its registrar could have it finalize more.
    pub(crate) fn has_left_behind(&self, proof: &Proof) -> bool {
        let follows = self.genesis().follows.as_ref();
        let carried = follows.filter(|it| it.seats.is_none() && it.predecessor == proof.genesis);
        carried.is_some_and(|it| {
            it.opening.chain(&proof.header.chain).is_none_or(|chain| {
                proof.header.number >= chain.tip.number && proof.ruling.block != chain.tip.id
            })
        })
    }

    /// The epoch that `link` leads to from this one.
    pub(crate) fn followed_by(&self, link: &Link) -> Result<Arc<Self>, ProofError> {
        let is_next =
            link.predecessor == self.hash() && link.epoch.checked_sub(1) == Some(self.epoch());
        let keys = exchanged(&self.genesis().keys(), &link.left, &link.came).filter(|_| is_next);
        let keys = keys.ok_or(ProofError::OtherGenesis)?;
        let hash = Link::genesis_hash(link.charter(&keys), link.opening);
        match &link.closing {
            Some(closing) => closing.verify(self, hash)?,
            // Version 1 cannot name a successor, so its own keys vouch for one by signing under it.
            // Each validator accepts only one, ever.
            None if self.genesis().version == format::FIRST_GENESIS.version
                && link.epoch == CARRIED_EPOCH
                && keys == self.genesis().keys() => {}
            None => return Err(ProofError::OtherGenesis),
        }
        let version = self.genesis().version.max(format::GENESIS.oldest);
        self.relative((hash, version), &keys, &[], vec![link.clone()])
            .ok_or(ProofError::OtherGenesis)
    }

    /// Runs `check` with the validators of the epoch that `proof` is from, if that is one of this
    /// network's. A link alone proves nothing: `check` must verify a quorum's signature.
    pub fn in_epoch_of<T, E: From<ProofError>>(
        &self,
        proof: &Proof,
        check: impl FnOnce(&Self) -> Result<T, E>,
    ) -> Result<T, E> {
        self.in_epoch(proof.genesis, &proof.links, check)
    }

    pub(crate) fn in_epoch<T, E: From<ProofError>>(
        &self,
        genesis: Digest,
        links: &[Link],
        check: impl FnOnce(&Self) -> Result<T, E>,
    ) -> Result<T, E> {
        if !links.is_sorted_by(|one, next| one.epoch.checked_add(1) == Some(next.epoch)) {
            return Err(ProofError::OtherGenesis.into());
        }
        let mut later: Option<Arc<Self>> = None;
        for link in links {
            if link.epoch <= self.epoch() {
                self.recognize(link)?;
            } else {
                later = Some(later.as_deref().unwrap_or(self).followed_by(link)?);
            }
        }
        let mut known = later.as_deref().into_iter().chain(self.ancestry());
        let signers = known.find(|epoch| epoch.hash() == genesis);
        let signers = signers.filter(|it| links.last().is_none_or(|last| last.epoch == it.epoch()));
        check(signers.ok_or(ProofError::OtherGenesis)?)
    }
}
