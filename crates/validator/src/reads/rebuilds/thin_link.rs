//! Whether repair gives up on chunks that are still on their way.
//!
//! On a thin link each try would then only lengthen the queue before the next. So for a while repair
//! asks for about one bundle at a time, and waits for it. Liars can be late at will, so it takes late
//! chunks from a third and one.

use crate::{context::Context, recent::Recent};
use lattice_protocol::{BlockId, Signers, ValidatorIndex};

const LASTS_MS: u64 = 600_000;
const GIVEN_UP_KEPT: usize = 256;
/// If all holders answer, they send three times the bundle. This is a third of 2 Mbit/s.
const LEAST_BYTES_PER_MS: u32 = 83;
/// No further rebuild asks for anything while those before it have this much.
const AHEAD_BYTES: u32 = 1 << 20;

pub struct ThinLink {
    given_up: Recent<BlockId, ()>,
    late: Signers,
    until: u64,
}

impl Default for ThinLink {
    fn default() -> Self {
        Self { given_up: Recent::new(GIVEN_UP_KEPT), late: Signers::default(), until: 0 }
    }
}

impl ThinLink {
    pub fn on_given_up(&mut self, block: BlockId) {
        self.given_up.insert(block, (), 1);
    }

    /// No rebuild was waiting for this chunk.
    pub fn on_stray_chunk(&mut self, ctx: &Context, from: ValidatorIndex, block: &BlockId) {
        if self.given_up.get(block).is_some()
            && self.late.insert(from)
            && self.late.len() > ctx.thresholds().faulty()
        {
            (self.late, self.until) = (Signers::default(), ctx.now + LASTS_MS);
        }
    }

    /// How much longer repair waits for a bundle.
    pub fn patience_ms(&self, now: u64, bundle_bytes: u32) -> u64 {
        if now < self.until { (bundle_bytes / LEAST_BYTES_PER_MS).into() } else { 0 }
    }

    pub fn is_full(&self, now: u64, ahead_bytes: u32) -> bool {
        now < self.until && ahead_bytes >= AHEAD_BYTES
    }
}
