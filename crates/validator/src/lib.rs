//! A validator: everything that it does besides keeping the relay log.
//!
//! Decisions live in `stages/`, one file for each duty. They are synchronous: events and the time
//! go in, effects come out. `driver` and `chores` are the thin I/O around them, and everything
//! that the validator signs passes `gate`.

mod absence;
mod archive;
mod bucket;
mod chores;
mod chunks;
mod compiler;
mod desk;
mod driver;
mod duties;
mod fetch;
mod follower;
mod gate;
#[cfg(test)]
mod golden;
mod handle;
mod intact;
mod judge;
mod meters;
mod peers;
mod programs;
mod recent;
mod scheduler;
mod stages;
mod start;
mod throttle;
mod traffic;
mod types;
mod whole;
pub mod wire;

pub use archive::Record;
pub use handle::Handle;
pub use judge::{Case, Check, Finding, Judge, Referee, Source, Step};
pub use start::{Config, found, start};
pub use types::{Declined, Error, HandIn, Known, Missing, Progress, Stage, Status};
