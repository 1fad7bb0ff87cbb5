//! Chain updates: the signed instructions of the registrar and of chains' owners.

use crate::{
    AllowanceChanges, ChainName, Digest, KeySigned, LimitChanges, Limits, PublicKey, Registration,
    Reservation, Rules, Statement, chain::hex_blob,
};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most of a module that one chain update may carry, so that every entry of the relay chain is
/// small.
pub const PART_BYTES: usize = 64 << 10;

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
    /// Signed by the registrar. No relay block above `last_height` may hold it, so that its signer can
    /// learn that it has failed for good.
    ///
    /// A module of more than one part is left empty here. The chain then has no rules, and until it has,
    /// the registrar may upload and upgrade in the owner's place.
    RegisterUntil { registration: Registration, last_height: u64 },
    /// Signed by the chain's owner.
    SetProducers { chain: ChainName, sequence: u64, producers: Vec<PublicKey> },
    /// Signed by the chain's owner. The module fits in one part.
    ///
    /// Blocks from `from_number` on must name the new terms, so those that are signed already are
    /// dropped. Without it, none is: the producer chooses when to switch.
    Upgrade {
        chain: ChainName,
        sequence: u64,
        #[serde(with = "hex_blob")]
        #[schema(value_type = String)]
        module: Bytes,
        limits: LimitChanges,
        from_number: Option<u64>,
    },
    /// Signed by the chain's owner.
    Upload { chain: ChainName, sequence: u64, part: Part },
    /// Signed by the chain's owner. An upgrade to a module that the chain has, or has uploaded.
    UpgradeToStored {
        chain: ChainName,
        sequence: u64,
        module: Digest,
        limits: LimitChanges,
        from_number: Option<u64>,
    },
    /// Signed by the registrar. The rate, the means and the quota change at once. Limits and time are
    /// part of the terms that a header names, so they begin like an upgrade. But after a cut, the old
    /// ones last only for one [`queue`](crate::queue) beyond the final block.
    SetAllowance {
        chain: ChainName,
        sequence: u64,
        changes: AllowanceChanges,
        from_number: Option<u64>,
    },
    /// The same, signed by the chain's owner, who can raise nothing.
    LowerAllowance {
        chain: ChainName,
        sequence: u64,
        changes: AllowanceChanges,
        from_number: Option<u64>,
    },
    /// Signed by the registrar. Backers take no new blocks of a suspended chain.
    SetSuspended { chain: ChainName, sequence: u64, suspended: bool },
}

impl ChainUpdate {
    /// An upgrade that names all the limits of `rules`.
    pub fn upgrade(
        chain: ChainName,
        sequence: u64,
        rules: Rules,
        from_number: Option<u64>,
    ) -> Self {
        let Rules { module, limits } = rules;
        Self::Upgrade { chain, sequence, module, limits: limits.into(), from_number }
    }

    pub fn chain(&self) -> &ChainName {
        match self {
            Self::RegisterUntil { registration, .. } => &registration.name,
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
            Self::RegisterUntil { registration, .. } => Some(registration),
            _ => None,
        }
    }

    /// A registration needs none, since a name is taken only once.
    pub fn sequence(&self) -> Option<u64> {
        match self {
            Self::RegisterUntil { .. } => None,
            Self::SetProducers { sequence, .. }
            | Self::Upgrade { sequence, .. }
            | Self::Upload { sequence, .. }
            | Self::UpgradeToStored { sequence, .. }
            | Self::SetAllowance { sequence, .. }
            | Self::LowerAllowance { sequence, .. }
            | Self::SetSuspended { sequence, .. } => Some(*sequence),
        }
    }

    /// The block at which its terms must begin, if it names one.
    pub fn from_number(&self) -> Option<u64> {
        match self {
            Self::Upgrade { from_number, .. }
            | Self::UpgradeToStored { from_number, .. }
            | Self::SetAllowance { from_number, .. }
            | Self::LowerAllowance { from_number, .. } => *from_number,
            _ => None,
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
