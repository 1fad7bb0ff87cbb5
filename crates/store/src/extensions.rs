//! What makes a lost extension of a deadline harmless.
//!
//! A *hole* is a stretch of the log that cannot be read. Nobody knows which keys it extended, and
//! nothing looks missing. So the latest deadline of any extension is kept outside the log, with the
//! bounds, and every record up to a hole is kept until then.

use crate::record::{Header, Kind};
use bytes::Buf;

/// Every field only rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extensions {
    /// No confirmed extension gave a later deadline.
    pub latest_ms: u64,
    /// The segments before this one may have lost extensions.
    pub lost_before: u32,
    /// No extension in those segments gave a later deadline.
    pub lost_until_ms: u64,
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

    pub fn merge(self, other: Self) -> Self {
        Self {
            latest_ms: self.latest_ms.max(other.latest_ms),
            lost_before: self.lost_before.max(other.lost_before),
            lost_until_ms: self.lost_until_ms.max(other.lost_until_ms),
        }
    }

    pub fn encode(self) -> Vec<u8> {
        let Self { latest_ms, lost_before, lost_until_ms } = self;
        [&latest_ms.to_be_bytes()[..], &lost_before.to_be_bytes(), &lost_until_ms.to_be_bytes()]
            .concat()
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let extensions = Self {
            latest_ms: bytes.try_get_u64().ok()?,
            lost_before: bytes.try_get_u32().ok()?,
            lost_until_ms: bytes.try_get_u64().ok()?,
        };
        bytes.is_empty().then_some(extensions)
    }
}
