//! Drills: a scenario is played on real processes, recorded, and audited.
//!
//! A [`Scenario`] becomes a [`Plan`]. A [`Run`] plays one host's share of it and leaves a
//! [`HostRecord`]. The [`audit`] and the [`Report`] are pure functions of all hosts' records.

pub mod audit;
pub mod link;
mod machine;
mod play;
mod producer;
pub mod record;
pub mod report;
pub mod rogue;
pub mod timeline;
mod watch;

pub use lattice_devnet::machine::Tuning;
pub use lattice_scenario::{self as scenario, plan};
pub use plan::Plan;
pub use play::{Hosts, Run};
pub use record::HostRecord;
pub use report::Report;
pub use scenario::Scenario;
pub use watch::watch;
