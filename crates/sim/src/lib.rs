//! Whole networks of real validators in one thread, under seeded faults and attacks.
//!
//! Only the clock, the links, the workers and the disks are simulated. A seed fixes everything, so
//! a failure replays exactly. The [`Checker`] watches from outside and trusts no validator.
//!
//! [`play`] runs the random [`Plan`] of a seed. [`simulate`] runs a script of one's own.

mod checker;
pub mod fuzz;
mod machine;
mod net;
mod plan;
mod process;
mod producer;
mod stamp;
mod storm;
mod workers;
mod world;

pub use checker::{Checker, Tally, Truth, Violation};
pub use machine::Machine;
pub use net::{Fate, Net, Packet, Weather};
pub use plan::{Episode, Fault, Mishap, Plan};
pub use producer::{Conduct, Flaw, Producer};
pub use stamp::Stamp;
pub use storm::play;
pub use world::{Failure, Setup, Summary, World, simulate};
