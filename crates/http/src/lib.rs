//! The HTTP interface, as far as clients, validators and gateways share it. `docs/api.md` lists
//! the routes.

pub mod history;
pub mod pass;
mod problem;
pub mod question;
pub mod runs;
pub mod server;
mod sighting;
pub mod wire;

pub use problem::{Code, Problem, only_final};
pub use sighting::Sighting;
