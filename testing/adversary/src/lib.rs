//! Malicious validators and producers, for drills and the simulator.
//!
//! A [`Liar`] is an honest validator in bad hands. It changes what that validator hears (`ears`),
//! says (`mouth`) and concludes (`judge`), and signs things of its own with the same keys. Liars
//! collude without talking: each works out its part from the [`Plot`] and the relay log.

pub mod costly;
mod double;
mod ears;
mod garbage;
mod judge;
mod liar;
mod mouth;
mod mutate;
pub mod owner;
mod plot;
pub mod producer;
mod replay;
mod tactics;

pub use liar::Liar;
pub use mutate::Mutator;
pub use plot::{Behaviour, Plot};
