//! R14 to R17: what two epochs put on each other's relay chains while one hands over to the next.

use crate::{
    Beacon, BlsKey, ByValidator, ChainName, Closing, Digest, FinalityCertificate, Signed, Signers,
    Statement, ValidatorIndex, bls, chain::hex_blob, merkle::climb,
};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A successor's beacon of this height says that it works. No height 0 includes a block.
pub const READY_HEIGHT: u64 = 0;
/// And this one that it has every chain. No chain can have arrived by its height 1.
pub const RECEIPT_HEIGHT: u64 = 1;

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Endorsement(Signed<Endorsement>),
    Signal(Signal),
    Arrival(Arrival),
    Move(Signed<crate::Location>),
    Turn(crate::turn::Step),
}

impl From<Change> for crate::Entry {
    fn from(change: Change) -> Self {
        Self::Change(Box::new(change))
    }
}

/// All that the old relay chain knows of a charter.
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
    BorshSchema,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Proposal {
    pub charter: Digest,
    pub beacon_key: BlsKey,
    /// The hash of its validators' URLs.
    pub apis: Digest,
}

impl Proposal {
    pub fn hash_of(apis: &[String]) -> Digest {
        Digest::of("apis", apis)
    }
}

/// A validator's wish for a successor. Only its newest counts.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Endorsement {
    pub validator: ValidatorIndex,
    /// It must be above that of the validator's last, so that nobody can replay an old one.
    pub number: u64,
    /// `None` withdraws.
    pub proposal: Option<Proposal>,
    /// How many of the successor's validators may be absent when this epoch closes.
    pub absences: u16,
}

impl Statement for Endorsement {
    const KIND: &'static str = "endorsement";
}

impl ByValidator for Endorsement {
    fn validator(&self) -> ValidatorIndex {
        self.validator
    }
}

/// A successor's *ready*, or its *receipt*.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
pub struct Signal {
    pub successor: Digest,
    pub beacon: Beacon,
    /// Where clients find the successor.
    pub apis: Vec<String>,
}

impl Signal {
    /// Whether a quorum of those who share `key` have signed it.
    pub fn is_from(&self, key: &BlsKey) -> bool {
        let message = Digest::of("beacon", &(self.successor, self.beacon.height));
        let parsed = bls::PublicKey::key_validate(&key.0).ok().zip(self.beacon.signature.point());
        let message = bls::Hashed::of(&message);
        parsed.is_some_and(|(key, point)| {
            bls::verify(crate::pairing::Key::Once(key), &message, &point)
        })
    }
}

/// What a closed epoch's relay header commits to, beside its successor.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
pub struct Handover {
    /// So that no chain outruns the punishments of its disputes.
    pub disabled: Signers,
    /// The Merkle root of the [`Leaf`]s.
    pub leaves: Digest,
    /// What the state root would be in an open epoch.
    pub state: Digest,
}

impl Handover {
    pub fn digest(&self) -> Digest {
        Digest::of("handover", self)
    }
}

/// A chain as a closed epoch has left it.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
pub struct Leaf {
    pub chain: ChainName,
    /// In the form of the closed epoch's snapshots, without modules.
    #[serde(with = "hex_blob")]
    pub record: Bytes,
    pub index: u32,
    pub path: Vec<Digest>,
}

impl Leaf {
    pub fn hash_of(chain: &ChainName, record: &Bytes) -> Digest {
        Digest::of("handed over", &(chain, record))
    }

    pub fn is_under(&self, root: Digest) -> bool {
        climb(Self::hash_of(&self.chain, &self.record), self.index as usize, &self.path)
            == Some(root)
    }
}

/// Brings chains from a closed epoch to its successor.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
pub struct Arrival {
    pub seal: FinalityCertificate,
    pub handover: Handover,
    /// By name.
    pub leaves: Vec<Leaf>,
}

impl Arrival {
    pub fn closing(&self) -> Closing {
        Closing { handover: self.handover.digest(), seal: self.seal.clone() }
    }

    /// Whether the predecessor of `successor` has handed all of this over to it.
    pub fn is_for(&self, successor: &crate::ValidatorSet) -> bool {
        self.leaves.iter().all(|leaf| leaf.is_under(self.handover.leaves))
            && successor
                .predecessor()
                .is_some_and(|closed| self.closing().verify(&closed, successor.hash()).is_ok())
    }
}
