//! This machine's part in a network: ports, files and processes. Drills use it too.

mod fleet;
mod last_words;
mod os;
mod ports;
mod site;

pub use fleet::{Fleet, Launch};
pub use os::{cores, raise_file_limit};
pub use ports::Ports;
pub use site::{Fitted, Site, Tuning};
