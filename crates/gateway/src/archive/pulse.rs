//! Noticing a disk that neither answers nor fails.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// One file's read or write that takes longer hangs.
pub(super) const HANG_TIME: Duration = Duration::from_secs(10);

/// When each call that is under way began.
#[derive(Default)]
pub(super) struct Pulse(Mutex<Vec<Instant>>);

pub(super) struct Call<'a>(&'a Pulse, Instant);

impl Pulse {
    /// Keep the result while the disk is waited for.
    pub fn begin(&self) -> Call<'_> {
        let now = Instant::now();
        self.0.lock().push(now);
        Call(self, now)
    }

    pub fn hangs(&self) -> bool {
        self.0.lock().iter().any(|began| began.elapsed() >= HANG_TIME)
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut calls = self.0.0.lock();
        calls.iter().position(|began| *began == self.1).map(|at| calls.swap_remove(at));
    }
}
