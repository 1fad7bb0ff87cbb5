//! What a validator needs from its machine: a runtime, links to its peers, and workers.
//!
//! These are the validator's seams. The same validator runs on real sockets and under the seeded
//! simulator, and drills make it lie or stall by wrapping them.

mod job_queue;
mod links;
pub mod mesh;
mod monotonic;
pub mod sockets;
mod workers;

pub use links::{Envelope, Inbox, Lane, Links, MAX_MESSAGE_BYTES, Network, To, others};
pub use monotonic::Monotonic;
pub use workers::{Staged, Threads, Urgency, WorkerJob, Workers, read_apart, run};

use commonware_runtime::{Clock, Metrics, Spawner, Storage};
use rand_core::CryptoRng;
use std::time::UNIX_EPOCH;

/// Time, tasks, randomness, metrics and a disk.
pub trait Runtime: Clock + CryptoRng + Metrics + Monotonic + Spawner + Storage {}

impl<E: Clock + CryptoRng + Metrics + Monotonic + Spawner + Storage> Runtime for E {}

/// The local clock, in milliseconds since 1970.
pub fn now_ms(clock: &impl Clock) -> u64 {
    clock.current().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}
