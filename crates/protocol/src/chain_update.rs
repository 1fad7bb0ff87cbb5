//! Chain updates: the signed instructions of the registrar and of chains' owners.

use crate::{
    ChainName, Digest, KeySigned, Limits, PublicKey, Registration, Reservation, Rules, Statement,
    chain::hex_blob,
};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most of a module that one chain update may carry, so that every entry of the relay chain is
/// small.
pub const PART_BYTES: usize = 64 << 10;

/// As an upgrade's `from_number`: the next block that the producer signs. Those that it has signed
/// already keep the old rules, up to [`queue`](crate::queue) beyond the final one.
pub const FROM_NEXT: u64 = 0;

/// What the registrar allows a chain.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSchema,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Allowance {
    /// The most that its rules may give one block.
    pub limits: Limits,
    pub reservation: Reservation,
    pub interval_ms: u32,
    pub burst: u32,
    /// Bytes for all its modules together: in force, waiting to start, and being uploaded.
    pub module_quota: u32,
}

impl Allowance {
    pub fn mean_cpu_ms(&self) -> u32 {
        self.reservation.mean_cpu_ms.unwrap_or(self.reservation.cpu_ms)
    }

    pub fn mean_bundle_bytes(&self) -> u32 {
        self.reservation.mean_bundle_bytes.unwrap_or(self.limits.bundle_bytes)
    }
}

/// A piece of a module. The one at offset zero replaces the chain's earlier upload.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSchema,
)]
pub struct Part {
    /// See [`Rules::module_hash`].
    pub module: Digest,
    pub module_bytes: u32,
    pub offset: u32,
    /// [`PART_BYTES`] of them, or all that are left.
    #[serde(with = "hex_blob")]
    #[schema(value_type = String)]
    pub bytes: Bytes,
}

impl Part {
    /// The parts of the module of `rules`, in order.
    pub fn split(rules: &Rules) -> impl Iterator<Item = Self> {
        let (module, module_bytes) = (rules.module_hash(), rules.module.len() as u32);
        let pieces = (0..).step_by(PART_BYTES).zip(rules.module.chunks(PART_BYTES));
        pieces.map(move |(offset, piece)| {
            let bytes = rules.module.slice_ref(piece);
            Self { module, module_bytes, offset, bytes }
        })
    }
}

/// A change to the set of chains.
///
/// `sequence` counts the signer's earlier updates of the chain, to stop replays. The
/// registrar and the owner count apart, or an owner could keep the registrar's update for
/// ever out of date.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSchema,
)]
#[serde(rename_all = "snake_case")]
#[schema(as = Order)]
pub enum ChainUpdate {
    /// Signed by the registrar. A module of more than one part is left empty here. The chain then
    /// has no rules, and until it has, the registrar may upload and upgrade in the owner's place.
    Register(Registration),
    /// Signed by the chain's owner.
    SetProducers { chain: ChainName, sequence: u64, producers: Vec<PublicKey> },
    /// Signed by the chain's owner. Blocks from `from_number` on must name the new rules, whose
    /// module fits in one part. See also [`FROM_NEXT`].
    Upgrade { chain: ChainName, sequence: u64, rules: Rules, from_number: u64 },
    /// Signed by the chain's owner.
    Upload { chain: ChainName, sequence: u64, part: Part },
    /// Signed by the chain's owner. An upgrade to a module that the chain has, or has uploaded.
    UpgradeToStored {
        chain: ChainName,
        sequence: u64,
        module: Digest,
        limits: Limits,
        from_number: u64,
    },
    /// Signed by the registrar. The rate and the quota change at once. Limits are part of the rules
    /// that a header names, so they change from `from_number` on. The default is the first block
    /// that cannot have been saved yet.
    SetAllowance { chain: ChainName, sequence: u64, allowance: Allowance, from_number: Option<u64> },
    /// The same, signed by the chain's owner, who can raise nothing.
    LowerAllowance {
        chain: ChainName,
        sequence: u64,
        allowance: Allowance,
        from_number: Option<u64>,
    },
    /// Signed by the registrar. Backers take no new blocks of a suspended chain.
    SetSuspended { chain: ChainName, sequence: u64, suspended: bool },
    /// A registration that no relay block above `last_height` may hold, so that its signer can learn
    /// that it has failed for good.
    RegisterUntil { registration: Registration, last_height: u64 },
}

impl ChainUpdate {
    pub fn chain(&self) -> &ChainName {
        match self {
            Self::Register(registration) | Self::RegisterUntil { registration, .. } => {
                &registration.name
            }
            Self::SetProducers { chain, .. }
            | Self::Upgrade { chain, .. }
            | Self::Upload { chain, .. }
            | Self::UpgradeToStored { chain, .. }
            | Self::SetAllowance { chain, .. }
            | Self::LowerAllowance { chain, .. }
            | Self::SetSuspended { chain, .. } => chain,
        }
    }

    pub fn registration(&self) -> Option<&Registration> {
        match self {
            Self::Register(registration) | Self::RegisterUntil { registration, .. } => {
                Some(registration)
            }
            _ => None,
        }
    }

    /// A registration needs none, since a name is taken only once.
    pub fn sequence(&self) -> Option<u64> {
        match self {
            Self::Register(_) | Self::RegisterUntil { .. } => None,
            Self::SetProducers { sequence, .. }
            | Self::Upgrade { sequence, .. }
            | Self::Upload { sequence, .. }
            | Self::UpgradeToStored { sequence, .. }
            | Self::SetAllowance { sequence, .. }
            | Self::LowerAllowance { sequence, .. }
            | Self::SetSuspended { sequence, .. } => Some(*sequence),
        }
    }

    /// Whether only the registrar gives it. The chain pays for all others.
    pub fn is_registrars(&self) -> bool {
        self.registration().is_some()
            || matches!(self, Self::SetAllowance { .. } | Self::SetSuspended { .. })
    }

    /// Queues keep one chain update for each place, so that nobody's displace another's.
    pub fn place(&self) -> Digest {
        Digest::of("order place", &(self.chain(), self.is_registrars()))
    }
}

impl Statement for ChainUpdate {
    const KIND: &'static str = "order";
}

pub type SignedChainUpdate = KeySigned<ChainUpdate>;
