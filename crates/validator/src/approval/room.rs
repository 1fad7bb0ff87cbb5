//! What the checks that are under way leave of the link and of memory.

use crate::{approval::priority::Owed, context::Context, scheduler::Share};
use lattice_protocol::ChainName;
use std::collections::BTreeMap;

/// Bundles being fetched or waiting for a worker, for approvals and for disputes each. Small ones
/// count as larger. Blocks beyond this wait in the relay chain's state, which is bounded itself.
const MOST_BYTES: usize = 32 << 20;
const LEAST_BYTES: usize = 256 << 10;
/// So that one chain cannot fill the budget.
const MOST_OF_ONE_CHAIN: usize = 3;

#[derive(Default)]
struct Use {
    awaited_bytes: usize,
    bundle_bytes: usize,
    checks: BTreeMap<ChainName, usize>,
}

pub struct Room {
    window_bytes: usize,
    approvals: Use,
    disputes: Use,
}

impl Room {
    pub fn new(window_bytes: usize) -> Self {
        Self { window_bytes, approvals: Use::default(), disputes: Use::default() }
    }

    fn used_by(&mut self, share: Share) -> &mut Use {
        if share == Share::Dispute { &mut self.disputes } else { &mut self.approvals }
    }

    pub fn add_fetch(&mut self, share: Share, awaited_bytes: usize) {
        self.used_by(share).awaited_bytes += awaited_bytes;
    }

    pub fn add_check(&mut self, ctx: &Context, owed: &Owed) {
        let (header, used) = (&owed.pending.header.body, self.used_by(owed.share));
        *used.checks.entry(header.chain.clone()).or_default() += 1;
        // A slow chain takes room from itself only. The scheduler bounds its memory.
        if !ctx.scheduler.is_slow(owed.share, &header.chain) {
            used.bundle_bytes += (header.bundle_bytes as usize).max(LEAST_BYTES);
        }
    }

    /// The bytes that a share may still ask for. Disputes hold the oldest blocks, so they are sure
    /// of two thirds of the window, and approvals of one. Each may use what the other leaves.
    pub fn on_link(&self, share: Share) -> usize {
        let (own, other, thirds) = if share == Share::Dispute {
            (&self.disputes, &self.approvals, 2)
        } else {
            (&self.approvals, &self.disputes, 1)
        };
        let left = self.window_bytes.saturating_sub(other.awaited_bytes);
        left.max(self.window_bytes * thirds / 3).saturating_sub(own.awaited_bytes)
    }

    pub fn has_memory_for(&mut self, ctx: &Context, owed: &Owed) -> bool {
        let (header, used) = (&owed.pending.header.body, self.used_by(owed.share));
        let fits = if ctx.scheduler.is_slow(owed.share, &header.chain) {
            ctx.scheduler.has_room_for(header.bundle_bytes)
        } else {
            used.bundle_bytes < MOST_BYTES
        };
        fits && used.checks.get(&header.chain).is_none_or(|&checks| checks < MOST_OF_ONE_CHAIN)
    }
}
