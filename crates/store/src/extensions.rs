//! What makes a lost extension of a deadline harmless.
//!
//! A *hole* is a stretch of the log that cannot be read. Nobody knows which keys it extended, and
//! nothing looks missing. So the latest deadline of any extension is kept outside the log, with the
//! bounds, and every record up to a hole is kept until then. If the bounds are lost too, only
//! the store's user can say how late that deadline can have been.

use crate::record::{Header, Kind};
use bytes::Buf;

/// Every number only rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extensions {
    /// No confirmed extension gave a later deadline.
    pub latest_ms: u64,
    /// The segments before this one may have lost extensions.
    pub lost_before: u32,
    /// No extension in those segments gave a later deadline.
    pub lost_until_ms: u64,
    /// The bounds were lost, so both deadlines may be too early.
    pub is_forgotten: bool,
}

impl Extensions {
    pub fn note(&mut self, header: &Header) {
        if header.kind == Kind::Extend {
            self.latest_ms = self.latest_ms.max(header.deadline_ms);
        }
    }

    /// Every opening finds a hole again. It counts once, or its segment might never be pruned.
    pub fn note_hole(&mut self, segment: u32) {
        if segment >= self.lost_before {
            (self.lost_before, self.lost_until_ms) = (segment + 1, self.latest_ms);
        }
    }

    /// Records of this segment come back, which the extensions since its hole have passed by.
    pub fn note_unheeded(&mut self, segment: u32) {
        (self.lost_before, self.lost_until_ms) =
            (self.lost_before.max(segment + 1), self.latest_ms);
    }

    /// No forgotten extension gave a later deadline than `ms`.
    pub fn recall(&mut self, ms: u64) {
        (self.latest_ms, self.lost_until_ms) = (self.latest_ms.max(ms), self.lost_until_ms.max(ms));
        self.is_forgotten = false;
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            latest_ms: self.latest_ms.max(other.latest_ms),
            lost_before: self.lost_before.max(other.lost_before),
            lost_until_ms: self.lost_until_ms.max(other.lost_until_ms),
            is_forgotten: self.is_forgotten || other.is_forgotten,
        }
    }

    pub fn encode(self) -> Vec<u8> {
        let Self { latest_ms, lost_before, lost_until_ms, is_forgotten } = self;
        let flag: &[u8] = if is_forgotten { &[1] } else { &[] };
        [
            &latest_ms.to_be_bytes()[..],
            &lost_before.to_be_bytes(),
            &lost_until_ms.to_be_bytes(),
            flag,
        ]
        .concat()
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let extensions = Self {
            latest_ms: bytes.try_get_u64().ok()?,
            lost_before: bytes.try_get_u32().ok()?,
            lost_until_ms: bytes.try_get_u64().ok()?,
            is_forgotten: bytes == [1],
        };
        (bytes.is_empty() || extensions.is_forgotten).then_some(extensions)
    }
}
