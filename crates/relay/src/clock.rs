//! The time that timers use. They decide who works and when, never what is final.

use borsh::{BorshDeserialize, BorshSerialize};

/// How much of a pause between relay blocks counts, beyond the block time.
const SLACK_MS: u64 = 750;

/// A point on the relay chain. An answer needs both time and relay blocks to land, so timers count
/// both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Moment {
    pub height: u64,
    /// Relay time without its gaps: nobody is late while the relay chain stands still.
    pub steady_ms: u64,
}

impl Moment {
    pub fn next(self, elapsed_ms: u64, block_time_ms: u32) -> Self {
        let counted_ms = elapsed_ms.min(u64::from(block_time_ms) + SLACK_MS);
        Self { height: self.height + 1, steady_ms: self.steady_ms + counted_ms }
    }
}
