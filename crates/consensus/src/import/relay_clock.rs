//! Relay time as it must be by now, going by the last final blocks and the monotonic clock.
//!
//! It lets a validator whose wall clock is behind vote for honest blocks. It never runs ahead of
//! the blocks that it follows, since each of them is final only after its time was accepted.

use std::collections::VecDeque;

/// One block may have come late, or from a leader whose own clock is behind.
/// The clocks gain one finalization's time in so many blocks, and hurried ones come quickly.
const BLOCKS: usize = 5;

#[derive(Default)]
pub struct RelayClock {
    /// Each block's time, and when it came by the monotonic clock. The newest is first.
    blocks: VecDeque<(u64, u64)>,
}

impl RelayClock {
    pub fn note_final(&mut self, time_ms: u64, now_ms: u64) {
        self.blocks.push_front((time_ms, now_ms));
        self.blocks.truncate(BLOCKS);
    }

    pub fn read(&self, now_ms: u64) -> u64 {
        let readings =
            self.blocks.iter().map(|(time_ms, came_ms)| time_ms.saturating_add(now_ms - came_ms));
        readings.max().unwrap_or(0)
    }

    /// When the last block became final.
    pub fn moved_ms(&self) -> u64 {
        self.blocks.front().map_or(0, |&(_, came_ms)| came_ms)
    }
}
