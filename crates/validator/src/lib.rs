//! A validator: everything that it does besides keeping the relay log.
//!
//! A block meets the stages in this order: `backing`, `availability`, `approval` and, if it is
//! accused, `disputes`. `recovery` gets it back from peers. The stages are synchronous: events and
//! the time go in, effects come out. `driver` and `chores` are the thin I/O around them, and
//! everything that the validator signs passes `gate`.

mod absence;
mod approval;
mod archive;
mod availability;
mod backing;
mod bucket;
mod chores;
mod chunks;
mod compiler;
mod desk;
mod disputes;
mod driver;
mod duties;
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
mod recovery;
mod scheduler;
mod start;
mod throttle;
mod traffic;
mod types;
pub mod wire;

pub use archive::Record;
pub use handle::Handle;
pub use judge::{Case, Check, Finding, Judge, Referee, Source, Step};
pub use start::{Config, found, start};
pub use types::{Declined, Error, HandIn, Known, Missing, Progress, Stage, Status};
