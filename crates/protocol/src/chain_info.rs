//! A chain's tips and terms, as clients see them.

use crate::{Allowance, ChainName, Digest, Header, Limits, PublicKey, Tip, ValidatorIndex};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Rules, and the first block that must name them.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct RulesInfo {
    pub from_number: u64,
    pub hash: Digest,
    pub limits: Limits,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct OutgoingInfo {
    pub rules: RulesInfo,
    /// The last block that may name them.
    pub last_number: u64,
}

/// A chain as the relay chain has it.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct ChainInfo {
    pub name: ChainName,
    /// Its newest final block. Number 0 is the parent of its first.
    #[serde(rename = "final")]
    pub finalized: Tip,
    /// Its newest included block.
    pub included: Tip,
    /// This period's backing group.
    pub backers: Vec<ValidatorIndex>,
    /// The rest of the last period's group, who may still back.
    pub spare_backers: Vec<ValidatorIndex>,
    /// The hash of the rules that the next block to be included must name.
    pub rules: Digest,
    /// The limits of those rules.
    pub limits: Limits,
    /// The rules of all blocks after the final one, oldest first.
    pub schedule: Vec<RulesInfo>,
    /// Replaced rules that blocks which were queued before the change may still name.
    #[serde(default)]
    pub outgoing: Vec<OutgoingInfo>,
    pub owner: PublicKey,
    pub producers: Vec<PublicKey>,
    pub interval_ms: u32,
    pub burst: u32,
    /// What the owner's next chain update must carry.
    pub sequence: u64,
    /// What the registrar's next chain update must carry.
    pub registrar_sequence: u64,
    /// What the registrar allows it.
    pub allowance: Allowance,
    pub suspended: bool,
    /// How much of its module quota is used.
    pub module_bytes: u64,
    pub upload: Option<UploadInfo>,
}

/// A module that is being uploaded.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct UploadInfo {
    pub module: Digest,
    pub module_bytes: u32,
    pub received: u32,
}

impl ChainInfo {
    /// The state root covers this, with no backers named, so a new field changes that format.
    pub fn digest(&self) -> Digest {
        Digest::of("chain info", self)
    }

    /// How many chain updates its owner and the registrar have given it.
    pub fn chain_updates(&self) -> u64 {
        self.sequence.saturating_add(self.registrar_sequence)
    }

    /// The rules of this block. If it names another hash, it cannot be included.
    pub fn rules_of(&self, header: &Header) -> RulesInfo {
        let is_named = |OutgoingInfo { rules, last_number }: &&OutgoingInfo| {
            rules.hash == header.rules
                && (rules.from_number..=*last_number).contains(&header.number)
        };
        self.outgoing.iter().find(is_named).map_or(self.rules_at(header.number), |it| it.rules)
    }

    /// The rules of block `number`, which must come after the final one.
    pub fn rules_at(&self, number: u64) -> RulesInfo {
        let next = RulesInfo { from_number: 0, hash: self.rules, limits: self.limits };
        let begun = self.schedule.iter().rfind(|rules| rules.from_number <= number);
        *begun.or(self.schedule.first()).unwrap_or(&next)
    }
}
