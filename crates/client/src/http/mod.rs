//! The server's side of HTTP, as far as validators and gateways share it: the reads, the limits,
//! and the form of errors.

mod body;
mod events;
mod extract;
mod routes;
mod seats;
mod serve;

pub use body::{declared_length, receive, send};
pub use events::event_stream;
pub use extract::{Path, Query};
pub use routes::{Binary, Reads, Site};
pub use seats::{Limits, Seat, Seats};
pub use serve::{Caller, serve, serve_over};
