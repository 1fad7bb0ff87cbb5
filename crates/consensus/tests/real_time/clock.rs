//! A clock for tests on real threads, which a slow or busy machine must not fail.
//!
//! It counts the work that one ordinary thread gets done, and never runs faster than the wall clock.
//! With a free core of a server it *is* the wall clock. Otherwise it slows down as the validators do.

use commonware_cryptography::Signer;
use lattice_protocol::{Seed, SigningKey};
use std::{
    hint::black_box,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

const SIGNATURES_IN_A_TICK: u32 = 200;
/// A little more than the 3.6 ms that one core of an AMD EPYC needs for them.
const LONGEST_TICK: Duration = Duration::from_millis(4);

/// It keeps one core busy until it is dropped.
pub struct WorkClock(Arc<AtomicU64>);

impl WorkClock {
    pub fn start() -> Self {
        let elapsed_ns = Arc::new(AtomicU64::new(0));
        let shared = Arc::downgrade(&elapsed_ns);
        thread::spawn(move || {
            let (key, mut last) = (SigningKey::new(&Seed([1; 32])).parsed(), Instant::now());
            while let Some(elapsed_ns) = shared.upgrade() {
                for _ in 0..SIGNATURES_IN_A_TICK {
                    black_box(key.sign(b"", black_box(b"work")));
                }
                let before = std::mem::replace(&mut last, Instant::now());
                elapsed_ns.fetch_add(LONGEST_TICK.min(last - before).as_nanos() as u64, SeqCst);
            }
        });
        Self(elapsed_ns)
    }

    pub fn elapsed(&self) -> Duration {
        Duration::from_nanos(self.0.load(SeqCst))
    }
}
