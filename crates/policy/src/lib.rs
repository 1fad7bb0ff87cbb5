//! Who works and when.
//!
//! The rules, R1 to R12, decide what is final, and live in `lattice-relay`. Nothing here can break
//! them: a bad value in [`Config`] costs time, and validators need not even agree on it. Nothing
//! here does I/O or reads a clock.

pub mod assignment;
mod backoff;
pub mod collector;
mod config;
mod deadline;
pub mod hedge;
mod hurry;
mod latency;
pub mod one_run;
pub mod participation;
pub mod window;

pub use backoff::Backoff;
pub use config::Config;
pub use deadline::Deadline;
pub use hurry::Hurry;
pub use latency::Latency;

/// A validator's threads for checks, unless its operator says otherwise: all cores but one.
pub fn default_checkers(cores: usize) -> usize {
    cores.saturating_sub(1).clamp(1, 16)
}
