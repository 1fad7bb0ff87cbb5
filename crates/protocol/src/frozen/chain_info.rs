//! A chain as versions 2 and 3 show and prove it.
//!
//! Their letters hold such proofs, and so do the answers of an old epoch that still serves its blocks.

use super::Tip;
use crate::{Allowance, ChainName, Digest, Limits, PublicKey, Terms, UploadInfo, ValidatorIndex};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ChainInfo {
    name: ChainName,
    #[serde(rename = "final")]
    finalized: Tip,
    included: Tip,
    backers: Vec<ValidatorIndex>,
    spare_backers: Vec<ValidatorIndex>,
    rules: Digest,
    limits: Limits,
    schedule: Vec<RulesInfo>,
    outgoing: Vec<OutgoingInfo>,
    owner: PublicKey,
    producers: Vec<PublicKey>,
    interval_ms: u32,
    burst: u32,
    sequence: u64,
    registrar_sequence: u64,
    allowance: Allowance,
    suspended: bool,
    module_bytes: u64,
    upload: Option<UploadInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
struct RulesInfo {
    from_number: u64,
    hash: Digest,
    limits: Limits,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
struct OutgoingInfo {
    rules: RulesInfo,
    last_number: u64,
}

impl ChainInfo {
    /// What the state root of those versions covers.
    pub(crate) fn digest(&self) -> Digest {
        Digest::of("chain info", self)
    }
}

/// Its schedule has the old hashes, and names no modules. Replaced rules come first in it.
impl From<ChainInfo> for crate::ChainInfo {
    fn from(old: ChainInfo) -> Self {
        let cpu_ms = old.allowance.reservation.cpu_ms;
        let shown = |(rules, last_number): (&RulesInfo, u64)| {
            let terms = Terms { module: Digest::ZERO, limits: rules.limits, cpu_ms };
            let today = crate::RulesInfo::new(terms, rules.from_number, last_number);
            crate::RulesInfo { hash: rules.hash, ..today }
        };
        let ends = old.schedule.iter().skip(1).map(|next| next.from_number.saturating_sub(1));
        let due = old.schedule.iter().zip(ends.chain([u64::MAX]));
        let replaced = old.outgoing.iter().map(|it| (&it.rules, it.last_number));
        Self {
            name: old.name.clone(),
            finalized: old.finalized.into(),
            included: old.included.into(),
            backers: old.backers.clone(),
            spare_backers: old.spare_backers.clone(),
            rules: old.rules,
            limits: old.limits,
            schedule: replaced.chain(due).map(shown).collect(),
            owner: old.owner,
            producers: old.producers.clone(),
            interval_ms: old.interval_ms,
            burst: old.burst,
            granted_ms: 0,
            granted_through: None,
            sequence: old.sequence,
            registrar_sequence: old.registrar_sequence,
            allowance: old.allowance,
            suspended: old.suspended,
            module_bytes: old.module_bytes,
            upload: old.upload,
            old: Some(old.into()),
        }
    }
}
