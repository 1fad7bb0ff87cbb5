//! A chain as the relay knows it: its name, its rules and its registration.

use crate::{Allowance, BlockId, Digest, Head, Line, PublicKey, Reservation, Terms};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{fmt, io, str::FromStr, sync::Arc};
use utoipa::ToSchema;

/// The most that the registrar can grant.
pub const MAX_BUNDLE_BYTES: u32 = 10 << 20;

/// What a chain gets by default.
pub const USUAL_BUNDLE_BYTES: u32 = 5 << 20;

/// The most that a genesis may allow for one module.
pub const MAX_MODULE_BYTES: u32 = 4 << 20;

pub const MAX_PRODUCERS: usize = 16;

/// A chain may have the blocks of this much time pending. Liars can delay finality by nearly that,
/// and a chain that had to stand still meanwhile would never catch up.
pub const CREDIT_MS: u64 = 30_000;

/// The least [`window`], which a chain with an interval of 2 s or more has.
pub const WINDOW: u64 = 16;
const MAX_WINDOW: u64 = 256;

/// How many of a chain's blocks may be accepted but not yet final.
pub fn window(interval_ms: u32) -> u64 {
    CREDIT_MS.div_ceil(interval_ms.max(1).into()).clamp(WINDOW, MAX_WINDOW)
}

/// How many blocks a gateway signs beyond the final one.
pub fn queue(interval_ms: u32) -> u64 {
    window(interval_ms) + 3 * WINDOW
}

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
    BorshSchema,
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
    BorshSchema,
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
        Self { fuel: 1_000_000_000, memory_bytes: 64 << 20, bundle_bytes: USUAL_BUNDLE_BYTES }
    }
}

impl Limits {
    /// The lower of each pair.
    pub fn capped(self, caps: Self) -> Self {
        Self {
            fuel: self.fuel.min(caps.fuel),
            memory_bytes: self.memory_bytes.min(caps.memory_bytes),
            bundle_bytes: self.bundle_bytes.min(caps.bundle_bytes),
        }
    }
}

/// A binary WebAssembly module and its limits.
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
pub struct Rules {
    #[serde(with = "hex_blob")]
    #[schema(value_type = String)]
    pub module: Bytes,
    pub limits: Limits,
}

impl Rules {
    /// What a header names, if its chain is allowed this time for a block.
    pub fn terms(&self, cpu_ms: u32) -> Terms {
        Terms { module: self.module_hash(), limits: self.limits, cpu_ms }
    }

    pub fn module_hash(&self) -> Digest {
        Self::hash_module(&self.module)
    }

    pub fn hash_module(module: &[u8]) -> Digest {
        Digest::of("module", &module)
    }

    /// Room for this module, a waiting upgrade and an upload of its size, and for a small one to grow.
    pub fn usual_quota(&self) -> u32 {
        u32::try_from(3 * self.module.len()).unwrap_or(u32::MAX).max(256 << 10)
    }
}

/// All that [`Terms`] stand for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TimedRules {
    #[serde(flatten)]
    pub rules: Rules,
    /// The most time that a block may declare.
    pub cpu_ms: u32,
}

impl TimedRules {
    pub fn hash(&self) -> Digest {
        self.rules.terms(self.cpu_ms).hash()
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
    pub line: Line,
}

/// A new chain.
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
pub struct Registration {
    pub name: ChainName,
    pub owner: PublicKey,
    pub producers: Vec<PublicKey>,
    pub rules: Rules,
    pub reservation: Reservation,
    pub interval_ms: u32,
    /// How many blocks it may hand in at once after a pause.
    pub burst: u32,
    /// Bytes for all its modules together.
    pub module_quota: u32,
    pub first_head: Head,
}

impl Registration {
    /// A chain with the default pace, owned by its only producer.
    pub fn new(name: ChainName, producer: PublicKey, rules: Rules) -> Self {
        Self {
            name,
            owner: producer,
            producers: vec![producer],
            module_quota: rules.usual_quota(),
            reservation: Reservation::usual(rules.limits),
            rules,
            interval_ms: 6000,
            burst: 16,
            first_head: Head::ZERO,
        }
    }

    /// The limits of its first rules are the most that it is allowed.
    pub fn allowance(&self) -> Allowance {
        let Self { reservation, interval_ms, burst, module_quota, .. } = *self;
        Allowance { limits: self.rules.limits, reservation, interval_ms, burst, module_quota }
    }

    pub fn timed_rules(&self) -> TimedRules {
        TimedRules { rules: self.rules.clone(), cpu_ms: self.reservation.cpu_ms }
    }

    /// Those of its first block.
    pub fn terms(&self) -> Terms {
        self.rules.terms(self.reservation.cpu_ms)
    }

    /// The parent of the chain's first block.
    pub fn origin(&self) -> Tip {
        Tip::start(0, BlockId::ZERO, self.first_head)
    }
}
