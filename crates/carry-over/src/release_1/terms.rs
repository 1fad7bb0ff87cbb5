//! A chain's terms as the first release shows them, and the registrar's orders that change them.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{BlockId, ChainName, Digest, Head, Statement};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub fuel: u64,
    pub memory_bytes: u64,
    pub bundle_bytes: u32,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, Serialize, Deserialize)]
pub(crate) struct Allowance {
    pub limits: Limits,
    pub interval_ms: u32,
    pub burst: u32,
    pub module_quota: u32,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize, Deserialize)]
pub(crate) struct Tip {
    pub number: u64,
    pub id: BlockId,
    pub head: Head,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Scheduled {
    from_number: u64,
    hash: Digest,
    limits: Limits,
}

/// All of a chain's terms that sealing changes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub(crate) allowance: Allowance,
    pub(crate) suspended: bool,
    schedule: Vec<Scheduled>,
}

impl Terms {
    pub(crate) fn has_fuel(&self) -> bool {
        self.allowance.limits.fuel > 0 || self.schedule.iter().any(|rules| rules.limits.fuel > 0)
    }

    pub(crate) fn has_rules_of(&self, former: &Self) -> bool {
        self.schedule.iter().all(|now| former.schedule.iter().any(|then| then.hash == now.hash))
    }

    /// The first rules are said to begin after the final tip, which moves while validators are asked.
    pub(super) fn without_tip(mut self) -> Self {
        self.schedule.iter_mut().take(1).for_each(|rules| rules.from_number = 0);
        self
    }

    /// The limits that these terms gave block `number`, if they gave it this module.
    pub(crate) fn limits_of(&self, number: u64, module: Digest) -> Option<Limits> {
        let rules = self.schedule.iter().rfind(|rules| rules.from_number <= number)?;
        (rules.hash == rules_hash(module, rules.limits)).then_some(rules.limits)
    }
}

pub(super) fn rules_hash(module: Digest, limits: Limits) -> Digest {
    Digest::of("rules", &(module, limits))
}

/// What the carry-over reads of `/v1/chains/NAME`.
#[derive(PartialEq, Deserialize)]
pub(crate) struct Standing {
    pub name: ChainName,
    #[serde(rename = "final")]
    pub finalized: Tip,
    pub included: Tip,
    pub registrar_sequence: u64,
    /// The owner's.
    pub sequence: u64,
    #[serde(flatten)]
    pub terms: Terms,
}

impl Standing {
    pub fn set_suspended(&self, suspended: bool) -> Order {
        Order::SetSuspended {
            chain: self.name.clone(),
            sequence: self.registrar_sequence,
            suspended,
        }
    }

    pub fn set_fuel(&self, fuel: u64) -> Order {
        let now = self.terms.allowance;
        Order::SetAllowance {
            chain: self.name.clone(),
            sequence: self.registrar_sequence,
            allowance: Allowance { limits: Limits { fuel, ..now.limits }, ..now },
            from_number: Some(self.included.number + 1),
        }
    }
}

#[derive(BorshSerialize, Serialize)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub(crate) enum Order {
    SetAllowance {
        chain: ChainName,
        sequence: u64,
        allowance: Allowance,
        from_number: Option<u64>,
    } = 5,
    SetSuspended {
        chain: ChainName,
        sequence: u64,
        suspended: bool,
    } = 7,
}

impl Statement for Order {
    const KIND: &'static str = "order";
}
