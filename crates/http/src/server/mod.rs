//! The server's side of HTTP, as far as validators and gateways share it: the reads, the limits,
//! and the form of errors.

mod ancestry;
mod anchors;
mod body;
mod events;
mod extract;
mod half_closed;
mod history;
mod letters;
mod limits;
mod line;
pub mod metrics;
mod permits;
mod public;
mod rate;
mod routes;
mod serve;
#[cfg(test)]
mod tests;
mod tls;
mod unparsed;
mod words;

pub use body::{declared_length, receive, receive_on, send};
pub use events::event_stream;
pub use extract::{Path, Query};
pub use limits::Limits;
pub use permits::{Permit, Permits};
pub use routes::{Binary, Hint, Reads, Since, Site, Subject, Wait};
pub use serve::{Call, Caller, Connection, Door, Forwarded, serve, serve_calls, serve_over};
pub use tls::{Tls, TlsError, TlsFiles};
pub use words::signed;
