//! What this machine's processes cost.

mod meter;
mod os;

pub use meter::Meter;
