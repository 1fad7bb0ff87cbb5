//! A chain as the relay knows it: its name, its rules, its headers and its owner's orders.

use crate::{BlockId, Digest, Head, KeySigned, PublicKey, Statement};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{fmt, io, str::FromStr, sync::Arc};
use utoipa::ToSchema;

pub const MAX_BUNDLE_BYTES: u32 = 5 << 20;

pub const MAX_PRODUCERS: usize = 16;

/// How many of a chain's blocks may be included but not yet final.
pub const WINDOW: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a chain's name is 1 to 40 letters, digits, '-' or '_'")]
pub struct BadChainName;

/// A name that is safe in a URL and as a file name.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(try_from = "String")]
#[schema(value_type = String, pattern = "^[A-Za-z0-9_-]{1,40}$")]
pub struct ChainName(Arc<str>);

impl ChainName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for ChainName {
    type Err = BadChainName;

    fn from_str(name: &str) -> Result<Self, BadChainName> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        let fits = (1..=40).contains(&name.len()) && name.bytes().all(allowed);
        fits.then(|| Self(name.into())).ok_or(BadChainName)
    }
}

impl TryFrom<String> for ChainName {
    type Error = BadChainName;

    fn try_from(name: String) -> Result<Self, BadChainName> {
        name.parse()
    }
}

impl BorshDeserialize for ChainName {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        String::deserialize_reader(reader)?.parse().map_err(io::Error::other)
    }
}

impl fmt::Display for ChainName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// What one block may use.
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
pub struct Limits {
    pub fuel: u64,
    pub memory_bytes: u64,
    pub bundle_bytes: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { fuel: 1_000_000_000, memory_bytes: 64 << 20, bundle_bytes: MAX_BUNDLE_BYTES }
    }
}

impl Limits {
    pub fn within(&self, caps: &Self) -> bool {
        self.fuel <= caps.fuel
            && self.memory_bytes <= caps.memory_bytes
            && self.bundle_bytes <= caps.bundle_bytes
    }
}

/// A binary WebAssembly module and its limits.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Rules {
    #[serde(with = "hex_blob")]
    #[schema(value_type = String)]
    pub module: Bytes,
    pub limits: Limits,
}

impl Rules {
    pub fn hash(&self) -> Digest {
        Digest::of("rules", self)
    }
}

/// Bytes of any length as hex in JSON.
pub(crate) mod hex_blob {
    pub use hex::serialize;

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(
        from: D,
    ) -> Result<bytes::Bytes, D::Error> {
        hex::deserialize::<D, Vec<u8>>(from).map(Into::into)
    }
}

/// What a producer signs for each block. It covers the chunk root (R2).
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Header {
    pub chain: ChainName,
    /// A chain's first block is number 1, and its parent's id is zero.
    pub number: u64,
    pub parent: BlockId,
    pub parent_head: Head,
    pub head: Head,
    pub rules: Digest,
    pub bundle_bytes: u32,
    pub chunk_root: Digest,
}

impl Header {
    pub fn id(&self) -> BlockId {
        BlockId(Digest::of(Self::KIND, self).0)
    }

    pub fn tip(&self) -> Tip {
        Tip { number: self.number, id: self.id(), head: self.head }
    }

    pub fn extends(&self, tip: &Tip) -> bool {
        self.number.checked_sub(1) == Some(tip.number)
            && self.parent == tip.id
            && self.parent_head == tip.head
    }
}

impl Statement for Header {
    const KIND: &'static str = "header";
}

pub type SignedHeader = KeySigned<Header>;

/// A block as its child needs to know it.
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
pub struct Tip {
    pub number: u64,
    pub id: BlockId,
    pub head: Head,
}

/// A new chain.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct Registration {
    pub name: ChainName,
    pub owner: PublicKey,
    pub producers: Vec<PublicKey>,
    pub rules: Rules,
    pub interval_ms: u32,
    /// How many blocks it may hand in at once after a pause.
    pub burst: u32,
    pub first_head: Head,
}

impl Registration {
    /// A chain with the default pace, owned by its only producer.
    pub fn new(name: ChainName, producer: PublicKey, rules: Rules) -> Self {
        let (producers, first_head) = (vec![producer], Head::ZERO);
        Self { name, owner: producer, producers, rules, interval_ms: 6000, burst: 16, first_head }
    }

    /// The parent of the chain's first block.
    pub fn origin(&self) -> Tip {
        Tip { number: 0, id: BlockId::ZERO, head: self.first_head }
    }
}

/// A change to the set of chains. `sequence` counts a chain's earlier orders, to stop replays.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// Signed by the registrar.
    Register(Registration),
    /// Signed by the chain's owner.
    SetProducers { chain: ChainName, sequence: u64, producers: Vec<PublicKey> },
    /// Signed by the chain's owner. Blocks from `from_number` on must name the new rules.
    Upgrade { chain: ChainName, sequence: u64, rules: Rules, from_number: u64 },
}

impl Order {
    pub fn chain(&self) -> &ChainName {
        match self {
            Self::Register(registration) => &registration.name,
            Self::SetProducers { chain, .. } | Self::Upgrade { chain, .. } => chain,
        }
    }
}

impl Statement for Order {
    const KIND: &'static str = "order";
}

pub type SignedOrder = KeySigned<Order>;
