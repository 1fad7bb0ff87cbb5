//! R13: how a genesis follows another.
//!
//! An epoch is a whole network with its own genesis. Every signature covers the genesis hash, so none
//! counts in another epoch, even where the keys are the same.

use crate::{
    Awaited, Digest, FinalityCertificate, Forebear, Genesis, GenesisError, Keys, Link,
    MAX_VALIDATORS, Opening, Proposal, PublicKey, ValidatorIndex, ValidatorSet, chain::hex_blob,
    decode, format, link::difference,
};
use borsh::BorshSerialize;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The epoch of a network that was carried over. A genesis that follows none is epoch 1.
pub const CARRIED_EPOCH: u32 = 2;

/// What a genesis has if it is not its network's first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Succession {
    pub epoch: u32,
    /// The hash of the genesis before it.
    pub predecessor: Digest,
    /// The network's first epoch of version 4 or later. Absent in the epochs before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version_since: Option<u32>,
    /// The URLs of that epoch's validators. They are only hints, so the genesis hash leaves them out.
    pub predecessor_apis: Vec<String>,
    /// Absent in a carry-over, which keeps its validators.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seats: Option<Seats>,
    /// Empty in a *charter*: a genesis that its predecessor has not adopted yet.
    pub opening: Opening,
    /// The awaited chains with their modules. The opening has their hash, so a client needs none.
    #[serde(default, skip_serializing_if = "Bytes::is_empty", with = "hex_blob")]
    pub records: Bytes,
    /// The closing that a stopped predecessor's keys have signed (R23). Founders may hold different
    /// quorums' signatures, so the genesis hash leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revival: Option<FinalityCertificate>,
    /// After a revival, the epoch that may still serve older blocks. It is a hint, which the hash leaves out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forebear: Option<Forebear>,
    /// Only if a turn has made the beacon's key (R27). The genesis hash covers them through the nonce.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shares: Option<crate::turn::SealedShares>,
}

/// How an epoch's validators relate to those before them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seats {
    pub predecessor_keys: Vec<Keys>,
    /// For each validator, the earlier one whose punishment it bears. None if it is new or pardoned.
    pub was: Vec<Option<ValidatorIndex>>,
}

impl Succession {
    /// For the charter of the epoch after `predecessor`.
    pub fn after(predecessor: &ValidatorSet, was: Vec<Option<ValidatorIndex>>) -> Self {
        let genesis = predecessor.genesis();
        Self {
            epoch: predecessor.epoch().saturating_add(1),
            predecessor: predecessor.hash(),
            version_since: Some(predecessor.version_since_after()),
            predecessor_apis: genesis.apis(),
            seats: Some(Seats { predecessor_keys: genesis.keys(), was }),
            opening: Opening::default(),
            records: Bytes::new(),
            revival: None,
            forebear: None,
            shares: None,
        }
    }

    pub(crate) fn link(&self, genesis: &Genesis) -> Link {
        let keys = genesis.keys();
        let former = self.seats.as_ref().map_or(&keys, |seats| &seats.predecessor_keys);
        Link {
            epoch: self.epoch,
            predecessor: self.predecessor,
            rest: match self.version_since {
                Some(since) => Digest::of("successor", &(genesis, &self.seats, since)),
                None => Digest::of("successor", &(genesis, &self.seats)),
            },
            opening: self.opening.digest(),
            left: difference(former, &keys),
            came: difference(&keys, former),
            closing: None,
        }
    }

    pub(crate) fn check_shape(&self, genesis: &Genesis) -> Result<(), GenesisError> {
        let (size, opening) = (genesis.validators.len(), &self.opening);
        let former = self.seats.as_ref().map_or(size, |seats| seats.predecessor_keys.len());
        let mut rules = vec![
            (genesis.version > format::FIRST_GENESIS.version, "have a version above 1"),
            (
                self.version_since.map(|since| (1..=self.epoch).contains(&since))
                    == (genesis.version >= format::LINES_SINCE).then_some(true),
                "say since which epoch its network has version 4 or later, if it has such a version",
            ),
            (
                self.shares.iter().all(|shares| shares.digest() == genesis.nonce),
                "have the shares that its nonce names",
            ),
            (genesis.chains.is_empty(), "have no chains but those of its opening"),
            (self.predecessor_apis.len() == former, "give one URL for each earlier validator"),
        ];
        match &self.seats {
            None => rules.extend([
                (self.epoch == CARRIED_EPOCH, "be of epoch 2"),
                (opening.awaited.is_none(), "have seats if it awaits chains"),
            ]),
            Some(Seats { predecessor_keys, was }) => rules.extend([
                (self.epoch >= 2, "be of epoch 2 or later"),
                (
                    (4..=MAX_VALIDATORS).contains(&former)
                        && predecessor_keys.is_sorted_by(|a, b| a.identity < b.identity),
                    "list its predecessor's keys in order",
                ),
                (
                    was.len() == size && was.iter().flatten().all(|&it| usize::from(it) < former),
                    "say of each validator which earlier one it was, if any",
                ),
                (
                    opening.chains.is_empty() && opening.disabled.is_empty(),
                    "await its chains, unless it was carried over",
                ),
            ]),
        }
        rules.iter().find(|rule| !rule.0).map_or(Ok(()), |bad| Err(GenesisError::Successor(bad.1)))
    }
}

impl Genesis {
    pub fn keys(&self) -> Vec<Keys> {
        self.validators.iter().map(|it| Keys { identity: it.identity, voting: it.voting }).collect()
    }

    pub fn apis(&self) -> Vec<String> {
        self.validators.iter().map(|member| member.api.clone()).collect()
    }

    /// What the predecessor's validators endorse, if this is a charter.
    pub fn proposal(&self) -> Option<Proposal> {
        Some(Proposal {
            charter: self.follows.as_ref()?.link(self).charter(&self.keys()),
            beacon_key: self.beacon_key,
            apis: Proposal::hash_of(&self.apis()),
        })
    }

    /// This charter as a genesis. `frozen` is the opening and the records, as an adoption has them.
    pub fn opened(mut self, frozen: &[u8]) -> Option<Self> {
        let follows = self.follows.as_mut()?;
        (follows.opening, follows.records) = decode(frozen).ok()?;
        Some(self)
    }

    /// What the adoption froze, if the records that it names are here.
    pub fn awaited(&self) -> Option<(&Awaited, &Bytes)> {
        let Succession { opening, records, .. } = self.follows.as_ref()?;
        Some((
            opening.awaited.as_ref().filter(|it| it.records == Awaited::hash_of(records))?,
            records,
        ))
    }

    /// The same genesis, with all that a client needs.
    pub fn without_records(&self) -> Self {
        let mut genesis = self.clone();
        genesis.follows.iter_mut().for_each(|follows| follows.records.clear());
        genesis
    }
}

impl ValidatorSet {
    /// The [`Succession::version_since`] of this epoch's successor.
    pub fn version_since_after(&self) -> u32 {
        let own = self.lineage.version_since.unwrap_or(1);
        if self.is_old() { self.epoch().saturating_add(1) } else { own }
    }

    /// Whether its chains come from a program of versions 1 to 3, and so in [that format](crate::frozen).
    pub fn follows_old(&self) -> bool {
        self.genesis()
            .follows
            .as_ref()
            .is_some_and(|it| it.version_since.is_none_or(|since| since == it.epoch))
    }

    pub fn opening(&self) -> Option<&Opening> {
        self.genesis().follows.as_ref().map(|follows| &follows.opening)
    }

    /// Whether this genesis itself says that the key was disabled before its epoch began. Retired keys
    /// can forge any evidence, but not this.
    pub fn has_inherited_offender(&self, key: &PublicKey) -> bool {
        let Some(opening) = self.opening() else { return false };
        let former =
            self.seats().zip(opening.awaited.as_ref()).into_iter().flat_map(|(seats, it)| {
                it.disabled
                    .iter()
                    .filter_map(|index| seats.predecessor_keys.get(usize::from(index)))
            });
        let carried = opening.disabled.iter().filter_map(|it| self.member(it.validator));
        former.map(|it| it.identity).chain(carried.map(|it| it.identity)).any(|it| it == *key)
    }

    /// Only an epoch to which chains are handed over has them.
    pub fn seats(&self) -> Option<&Seats> {
        self.genesis().follows.as_ref()?.seats.as_ref()
    }
}
