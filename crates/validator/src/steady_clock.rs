//! A clock for deleting, which a jump of the wall clock cannot put forward.
//!
//! One bad time server can move most validators' clocks, and relay time then follows them. So a
//! forward jump counts only once it is as old as a chunk gets: by then everything that was saved
//! before it has had its whole life. A validator that starts with a wrong clock cannot tell.

use std::collections::VecDeque;

pub struct SteadyClock {
    window_ms: u64,
    /// Until which monotonic time a reading stood, and the wall clock less the monotonic clock. One
    /// is dropped once a later one is no higher, so the first is the lowest of the window.
    offsets: VecDeque<(u64, i64)>,
}

impl SteadyClock {
    pub fn new(window_ms: u64) -> Self {
        Self { window_ms, offsets: VecDeque::new() }
    }

    /// The earliest that the time can be, if any reading within the window was right.
    pub fn read(&mut self, wall_ms: u64, monotonic_ms: u64) -> u64 {
        let offset = wall_ms as i64 - monotonic_ms as i64;
        // The last reading stands until now, since a jump may have come only just now.
        if let Some((until_ms, _)) = self.offsets.back_mut() {
            *until_ms = monotonic_ms;
        }
        while self.offsets.pop_back_if(|(_, earlier)| *earlier >= offset).is_some() {}
        self.offsets.push_back((monotonic_ms, offset));
        let is_old = |(until_ms, _): &mut (u64, i64)| *until_ms + self.window_ms < monotonic_ms;
        while self.offsets.pop_front_if(is_old).is_some() {}
        monotonic_ms.saturating_add_signed(self.offsets[0].1)
    }
}

#[cfg(test)]
#[test]
fn a_jump_forward_counts_after_a_whole_window_and_a_jump_back_at_once() {
    let mut clock = SteadyClock::new(100);
    let mut lead = |at_ms, lead_ms| clock.read(at_ms + lead_ms, at_ms) - at_ms;
    assert_eq!([lead(0, 5), lead(50, 1000), lead(140, 9000), lead(150, 9000)], [5; 4]);
    assert_eq!([lead(151, 9000), lead(240, 9000), lead(241, 9000)], [1000, 1000, 9000]);
    assert_eq!(lead(242, 5), 5);
}
