//! What this machine's processes cost.

mod meter;
mod os;

pub use meter::Meter;
pub use os::thread_cpu_time;
