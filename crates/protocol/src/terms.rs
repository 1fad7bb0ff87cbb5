//! What a block is judged by, and the changes that an order can name.

use crate::{Allowance, Digest, Limits, Reservation};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// All that decides whether a block is valid and in time. A header names it by its hash, so no later
/// order can change any of it for a block that is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// See [`Rules::module_hash`](crate::Rules::module_hash).
    pub module: Digest,
    pub limits: Limits,
    /// The most time that a block may declare.
    pub cpu_ms: u32,
}

impl Terms {
    pub fn hash(&self) -> Digest {
        Digest::of("terms", self)
    }

    /// What headers named up to version 3, which left the time out.
    pub fn old_hash(&self) -> Digest {
        Digest::of("rules", &(self.module, self.limits))
    }

    /// Whether `other` gives a block at least as much of everything.
    pub fn is_within(&self, other: &Self) -> bool {
        self.limits.capped(other.limits) == self.limits && self.cpu_ms <= other.cpu_ms
    }
}

impl Allowance {
    /// The same, with room for a block under any of these terms. A mean that is not stated rises too.
    pub fn covering(mut self, all: impl IntoIterator<Item = Terms>) -> Self {
        for Terms { limits, cpu_ms, .. } in all {
            self.limits = Limits {
                fuel: self.limits.fuel.max(limits.fuel),
                memory_bytes: self.limits.memory_bytes.max(limits.memory_bytes),
                bundle_bytes: self.limits.bundle_bytes.max(limits.bundle_bytes),
            };
            self.reservation.cpu_ms = self.reservation.cpu_ms.max(cpu_ms);
        }
        self
    }
}

/// The limits that an order names. The others stay as they are when it lands.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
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
pub struct LimitChanges {
    pub fuel: Option<u64>,
    pub memory_bytes: Option<u64>,
    pub bundle_bytes: Option<u32>,
}

impl LimitChanges {
    pub fn applied_to(self, old: Limits) -> Limits {
        Limits {
            fuel: self.fuel.unwrap_or(old.fuel),
            memory_bytes: self.memory_bytes.unwrap_or(old.memory_bytes),
            bundle_bytes: self.bundle_bytes.unwrap_or(old.bundle_bytes),
        }
    }
}

impl From<Limits> for LimitChanges {
    fn from(Limits { fuel, memory_bytes, bundle_bytes }: Limits) -> Self {
        Self {
            fuel: Some(fuel),
            memory_bytes: Some(memory_bytes),
            bundle_bytes: Some(bundle_bytes),
        }
    }
}

/// A new mean of a [`Reservation`].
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
#[serde(rename_all = "snake_case")]
pub enum Mean {
    /// None is stated, so it follows the most that a block may have.
    Most,
    Stated(u32),
}

impl Mean {
    pub fn stated(self) -> Option<u32> {
        if let Self::Stated(mean) = self { Some(mean) } else { None }
    }
}

/// The parts of an [`Allowance`] that an order names. The others stay as they are when it lands, so it
/// never undoes an order that has overtaken it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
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
pub struct AllowanceChanges {
    #[serde(default)]
    pub limits: LimitChanges,
    pub cpu_ms: Option<u32>,
    pub mean_cpu_ms: Option<Mean>,
    pub mean_bundle_bytes: Option<Mean>,
    pub interval_ms: Option<u32>,
    pub burst: Option<u32>,
    pub module_quota: Option<u32>,
}

impl AllowanceChanges {
    /// Names all that differs.
    pub fn between(old: Allowance, new: Allowance) -> Self {
        fn other<T: PartialEq>(old: T, new: T) -> Option<T> {
            (old != new).then_some(new)
        }
        let mean =
            |old, new: Option<u32>| other(old, new).map(|it| it.map_or(Mean::Most, Mean::Stated));
        let (was, now) = (old.reservation, new.reservation);
        Self {
            limits: LimitChanges {
                fuel: other(old.limits.fuel, new.limits.fuel),
                memory_bytes: other(old.limits.memory_bytes, new.limits.memory_bytes),
                bundle_bytes: other(old.limits.bundle_bytes, new.limits.bundle_bytes),
            },
            cpu_ms: other(was.cpu_ms, now.cpu_ms),
            mean_cpu_ms: mean(was.mean_cpu_ms, now.mean_cpu_ms),
            mean_bundle_bytes: mean(was.mean_bundle_bytes, now.mean_bundle_bytes),
            interval_ms: other(old.interval_ms, new.interval_ms),
            burst: other(old.burst, new.burst),
            module_quota: other(old.module_quota, new.module_quota),
        }
    }

    pub fn applied_to(self, old: Allowance) -> Allowance {
        let was = old.reservation;
        Allowance {
            limits: self.limits.applied_to(old.limits),
            reservation: Reservation {
                cpu_ms: self.cpu_ms.unwrap_or(was.cpu_ms),
                mean_cpu_ms: self.mean_cpu_ms.map_or(was.mean_cpu_ms, Mean::stated),
                mean_bundle_bytes: self
                    .mean_bundle_bytes
                    .map_or(was.mean_bundle_bytes, Mean::stated),
            },
            interval_ms: self.interval_ms.unwrap_or(old.interval_ms),
            burst: self.burst.unwrap_or(old.burst),
            module_quota: self.module_quota.unwrap_or(old.module_quota),
        }
    }

    /// Whether it names anything that a header's hash covers.
    pub fn names_terms(self) -> bool {
        self.limits != LimitChanges::default() || self.cpu_ms.is_some()
    }

    pub fn applied_to_terms(self, old: Terms) -> Terms {
        let (limits, cpu_ms) =
            (self.limits.applied_to(old.limits), self.cpu_ms.unwrap_or(old.cpu_ms));
        Terms { limits, cpu_ms, ..old }
    }
}
