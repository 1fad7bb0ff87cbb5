//! What the validators' machines carry, and what a chain reserves of it.

use crate::Limits;
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// No block may declare more. An invalid one is run three times in a row, and each run may take
/// twice its time.
pub const MAX_CPU_MS: u32 = 4000;

/// What every validator has at least.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Machines {
    /// Reference cores that do nothing but check blocks.
    pub workers: u32,
    /// Each way.
    pub link_mbit: u32,
    /// What the event loop and the relay chain keep up with, for all chains together.
    pub blocks_per_s: u32,
}

impl Machines {
    /// One core runs the event loop, and one is kept for short checks.
    pub const SPARE_CORES: u32 = 2;

    /// For test networks, whose registrar refuses nothing for want of capacity.
    pub const AMPLE: Self = Self { workers: 10_000, link_mbit: 1_000_000, blocks_per_s: 100_000 };

    pub fn new(cores: u32, link_mbit: u32) -> Self {
        let workers = cores.saturating_sub(Self::SPARE_CORES).max(1);
        Self { workers, link_mbit, blocks_per_s: 150 }
    }
}

impl Default for Machines {
    fn default() -> Self {
        Self::new(8, 500)
    }
}

/// What a chain reserves: one mean block in each of its intervals. A mean above the most lets it
/// have more blocks pending.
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
#[serde(deny_unknown_fields)]
pub struct Reservation {
    /// The most time that one block may declare, on the reference core.
    pub cpu_ms: u32,
    /// The time of its mean block. Without it, that is the most.
    #[serde(default)]
    pub mean_cpu_ms: Option<u32>,
    /// The bundle of its mean block. Without it, that is the largest.
    #[serde(default)]
    pub mean_bundle_bytes: Option<u32>,
}

impl Reservation {
    /// Every block may be the largest, and take this long.
    pub fn full(cpu_ms: u32) -> Self {
        Self { cpu_ms, mean_cpu_ms: None, mean_bundle_bytes: None }
    }

    /// Time for ordinary rules to use all their fuel. Little fuel gets time for its slowest use.
    pub fn usual(Limits { fuel, .. }: Limits) -> Self {
        let (ordinary_ms, slowest_ms) = (fuel / 1_250_000, 50 + fuel / 160_000);
        Self::full(slowest_ms.min(800).max(ordinary_ms).min(MAX_CPU_MS.into()) as u32)
    }
}
