//! How much of a core the workers get.
//!
//! On a machine that is short of CPU, where checks may have a low priority, a slice of 25 ms can take
//! seconds. Charged by the clock, every chain would count as slow, and every check would lose its
//! turn after one slice. All would then be begun, and hardly any would end. So the scheduler counts
//! in *work*: the time that a slice would have taken if it had not waited for a core.

use super::MOST_SLICE_MS;

/// The sums are halved when they hold this much real time.
const MEMORY_MS: u64 = 10_000;

/// How long one slice took.
#[derive(Clone, Copy, Debug)]
pub struct Took {
    pub cpu_ms: u64,
    pub real_ms: u64,
}

/// For a slice that had its core all the time.
impl From<u64> for Took {
    fn from(ms: u64) -> Self {
        Self { cpu_ms: ms, real_ms: ms }
    }
}

/// The CPU time and the real time of the latest slices. Neither is ever zero.
pub struct Speed {
    cpu_ms: u64,
    real_ms: u64,
}

impl Default for Speed {
    /// A whole core, on little evidence.
    fn default() -> Self {
        Self { cpu_ms: 100, real_ms: 100 }
    }
}

impl Speed {
    /// Notes a slice, and gives its work. That is more than its CPU time if it was slower than the
    /// others, since one that waits for a lock or a page also keeps its worker from them.
    pub fn on_slice(&mut self, cpu_ms: u64, real_ms: u64) -> u64 {
        let cpu_ms = cpu_ms.min(real_ms);
        self.cpu_ms += cpu_ms.min(MOST_SLICE_MS);
        self.real_ms += real_ms.min(MOST_SLICE_MS);
        if self.real_ms > MEMORY_MS {
            (self.cpu_ms, self.real_ms) = (self.cpu_ms.div_ceil(2), self.real_ms.div_ceil(2));
        }
        self.work_ms(real_ms).max(cpu_ms)
    }

    /// The work that a worker does in this time.
    pub fn work_ms(&self, real_ms: u64) -> u64 {
        real_ms.saturating_mul(self.cpu_ms).div_ceil(self.real_ms)
    }

    /// The time that a worker needs for this work.
    pub fn real_ms(&self, work_ms: u64) -> u64 {
        work_ms.saturating_mul(self.real_ms) / self.cpu_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_for_a_core_is_no_work_but_a_wait_of_one_slice_alone_is() {
        let mut speed = Speed::default();
        (0..20).for_each(|_| _ = speed.on_slice(25, 1500));
        assert!(speed.on_slice(25, 1500) < 30);
        (0..1000).for_each(|_| _ = speed.on_slice(25, 25));
        assert!(speed.on_slice(1, 400) > 300);
    }

    #[test]
    fn one_pause_is_no_starvation() {
        let mut speed = Speed::default();
        speed.on_slice(1, 60_000);
        assert!(speed.real_ms(100) < 4 * 2 * MOST_SLICE_MS);
    }
}
