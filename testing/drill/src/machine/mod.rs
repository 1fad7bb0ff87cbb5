//! This machine's part in a network: ports, files, processes, and what they cost.

mod fleet;
mod meter;
mod os;
mod ports;
mod site;

pub use fleet::{Fleet, Launch};
pub use meter::Meter;
pub use os::{cores, raise_file_limit, thread_cpu_time};
pub use ports::Ports;
pub use site::{Site, Tuning};
