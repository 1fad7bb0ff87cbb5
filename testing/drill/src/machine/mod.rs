//! What this machine's processes cost.

mod meter;
mod os;
pub mod sampler;

pub use meter::Meter;
pub use os::{free_files, is_near_file_limit};
