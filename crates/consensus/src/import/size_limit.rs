//! How large a block this validator would propose.
//!
//! If the links cannot carry a full block within a view, every view would fail while the backlog
//! grew. So the limit halves when a large block has really come and its view has failed. A hostile
//! leader can arrange that too, so there is a floor, and each view that succeeds raises the limit.

use crate::handle::Shared;
use lattice_relay::{Load, MAX_BLOCK_BYTES};
use std::collections::BTreeMap;

/// A slow block may come a few views after its own has failed.
const REMEMBERED_VIEWS: usize = 16;

pub struct SizeLimit {
    bytes: usize,
    /// For recent views, the size of the block if it has come, and whether the view has failed.
    views: BTreeMap<u64, (Option<usize>, bool)>,
}

impl Default for SizeLimit {
    fn default() -> Self {
        Self { bytes: MAX_BLOCK_BYTES, views: BTreeMap::new() }
    }
}

impl SizeLimit {
    pub fn load(&self) -> Load {
        Load::scaled(self.bytes)
    }

    pub fn note_block(&mut self, shared: &Shared, view: u64, bytes: usize) {
        self.note(shared, view, |seen| seen.0 = Some(bytes));
    }

    pub fn note_failure(&mut self, shared: &Shared, view: u64) {
        self.note(shared, view, |seen| seen.1 = true);
    }

    pub fn note_success(&mut self) {
        self.bytes = MAX_BLOCK_BYTES.min(self.bytes * 3 / 2);
    }

    fn note(&mut self, shared: &Shared, view: u64, change: impl Fn(&mut (Option<usize>, bool))) {
        let (seen, floor) = (self.views.entry(view).or_default(), shared.policy.least_block_bytes);
        change(seen);
        if let (Some(bytes), true) = *seen
            && bytes > floor
            && floor.max(bytes / 2) < self.bytes
        {
            self.bytes = floor.max(bytes / 2);
            shared.counters.halvings.inc();
        }
        if self.views.len() > REMEMBERED_VIEWS {
            self.views.pop_first();
        }
    }
}
