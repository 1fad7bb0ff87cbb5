//! What an epoch inherits from the one before it.

use crate::{Allowance, BlockId, ChainName, Part, Proof, PublicKey, Rules, ValidatorIndex};
use crate::{Digest, Link, Signers, frozen};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The chains and the punishments with which a successor starts. No block is pending in it.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Opening {
    /// The predecessor's relay block that it was taken from.
    pub height: u64,
    pub time_ms: u64,
    /// A carry-over has these two, and a handover has `awaited`.
    pub chains: Vec<InheritedChain>,
    pub disabled: Vec<Offender>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited: Option<Awaited>,
}

/// What an adoption freezes (R14). The chains go on in the old epoch, and arrive later.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Awaited {
    /// The hash of [`Succession::records`](crate::Succession::records).
    pub records: Digest,
    /// By the predecessor's indices.
    pub disabled: Signers,
    /// How many validators may be absent when the predecessor closes.
    pub absences: u16,
    /// Of the predecessor's newest beacon, so that no founder can pick the first leaders.
    pub randomness: Digest,
    /// The predecessor's.
    pub retention_ms: u64,
    /// Those that lead to the predecessor.
    pub links: Vec<Link>,
}

impl Awaited {
    pub fn hash_of(records: &[u8]) -> Digest {
        Digest::of("records", records)
    }
}

impl Opening {
    pub fn digest(&self) -> Digest {
        Digest::of("opening", self)
    }

    pub fn chain(&self, name: &ChainName) -> Option<&InheritedChain> {
        self.chains.iter().find(|chain| chain.name == *name)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InheritedChain {
    pub name: ChainName,
    pub owner: PublicKey,
    pub producers: Vec<PublicKey>,
    /// The producers that were caught with an invalid block.
    pub suspects: Vec<PublicKey>,
    pub allowance: Allowance,
    pub sequence: u64,
    pub registrar_sequence: u64,
    pub suspended: bool,
    /// Its newest final block.
    pub tip: frozen::Tip,
    /// Of the tip, unless the chain has no block or the proof had expired.
    pub proof: Option<Proof>,
    /// Each with its first block's number, in order. The first are those of the block after the tip.
    pub rules: Vec<(u64, Rules)>,
    /// As much of a module as has been uploaded.
    pub upload: Vec<Part>,
    /// Blocks after the tip that were found invalid, with their numbers.
    pub invalid: Vec<(u64, BlockId)>,
}

/// A validator that an earlier epoch has disabled.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Offender {
    pub validator: ValidatorIndex,
    /// Its entry of `/v1/offences`. That is kept as JSON, since it has its own epoch's formats.
    pub evidence: String,
}
