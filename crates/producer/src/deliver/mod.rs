//! Getting signed blocks onto the relay chain. [`machine`] decides whom to ask about one block, and when.

mod backers;
mod backlog;
mod config;
pub mod machine;
mod room;
#[cfg(test)]
mod tests;

pub use config::Config;
