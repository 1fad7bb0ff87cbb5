//! The headers that lead back from the blocks with which chains have arrived in an epoch.
//!
//! All anchors of a chain end with the same ones. Without this memory, whoever reads a thousand old
//! blocks would cause half a million reads.

use lattice_protocol::{BlockId, Header};
use std::collections::BTreeMap;

/// About 20 MB. Any caller can fill it, and pays for each header with a read.
const MOST_HEADERS: usize = 1 << 16;

/// By a tip's id: its header, its parent's, and so on. Each is proven by the one before it.
pub(super) struct Ancestry(BTreeMap<BlockId, Vec<Header>>);

impl Ancestry {
    pub const fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Up to `count` headers, from the tip back.
    pub fn of(&self, tip: BlockId, count: usize) -> Vec<Header> {
        self.0.get(&tip).into_iter().flatten().take(count).cloned().collect()
    }

    /// `headers` lead back from `tip`.
    pub fn keep(&mut self, tip: BlockId, headers: &[Header]) {
        if self.0.get(&tip).map_or(0, Vec::len) >= headers.len() {
            return;
        }
        if self.0.values().map(Vec::len).sum::<usize>() + headers.len() > MOST_HEADERS {
            self.0.clear();
        }
        let kept = self.0.entry(tip).or_default();
        kept.extend_from_slice(&headers[kept.len()..]);
    }
}
