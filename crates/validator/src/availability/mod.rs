//! Availability (R3): every validator gets its chunk of a block, keeps it, and serves it.

pub mod distribution;
pub mod fetch;
pub mod holding;
pub mod serving;
pub mod whole;
