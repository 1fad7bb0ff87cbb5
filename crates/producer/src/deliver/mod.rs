//! Getting signed blocks onto the relay chain. [`machine`] decides whom to ask about one block, and when.

mod backers;
mod backlog;
mod config;
mod deliveries;
mod delivery;
mod diagnosis;
mod group;
pub mod machine;
mod savings;
#[cfg(test)]
mod tests;

pub use config::Config;
pub(crate) use deliveries::Deliveries;
pub use delivery::{BY_TERMS, Call, Delivery, MOST_BACKERS, Order, Outcome, Request, SLOW_RUNS};
pub use group::Links;
pub use savings::{Recent, Savings};
