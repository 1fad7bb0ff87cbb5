//! Messages between chains, and the time.
//!
//! A message arrives as it was sent, at most once, and in order with its sender's others.
//!
//! ```
//! use lattice_rules_sdk::{Head, mail};
//!
//! /// A chain that sends every message back.
//! fn validate(parent_head: &Head, _body: &[u8]) -> Result<Head, mail::Unsent> {
//!     while let Some(message) = mail::receive() {
//!         mail::send(&message.from, &message.payload)?;
//!     }
//!     Ok(*parent_head)
//! }
//!
//! // A producer, or a test, runs the same function natively.
//! let ping = mail::Message { from: "other".into(), number: 0, payload: b"ping".into() };
//! let (head, outbox) = mail::with([ping].into_iter().collect(), 0, || validate(&[0; 32], b"")).unwrap();
//! assert!(head.is_ok() && outbox.sent["other"] == [b"ping"]);
//! ```
//!
//! Any chain can send anything, so never fail on a message. Never refund on silence either, since a
//! producer can withhold a reply. Put a deadline into the payload, and refund when the receiver refuses.

use alloc::{string::String, vec::Vec};

#[cfg_attr(target_arch = "wasm32", path = "mail_imports.rs")]
#[cfg_attr(not(target_arch = "wasm32"), path = "mail_native.rs")]
mod host;

#[cfg(not(target_arch = "wasm32"))]
pub use host::*;

/// The longest payload.
pub const MAX_PAYLOAD_BYTES: usize = 256 << 10;
/// The import `receive` writes the sender's name in so many bytes, padded with zeros.
pub const NAME_BYTES: usize = 40;
/// After it comes the message's number, little-endian, and then the payload.
pub const PREFIX_BYTES: usize = NAME_BYTES + 8;

/// What another chain has sent in a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(not(target_arch = "wasm32"), derive(borsh::BorshSerialize, borsh::BorshDeserialize))]
pub struct Message {
    /// The sender's name.
    pub from: String,
    /// How many it had sent to this chain before.
    pub number: u64,
    /// What it says.
    pub payload: Vec<u8>,
}

/// Why a message was not sent. The import `send` gives this number, or else 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unsent {
    /// No chain can have that name.
    BadName = 1,
    /// It has over 256 KiB, or the block's messages would have over 10 MiB.
    TooLarge,
    /// The block sends to 32 other chains.
    TooManyReceivers,
    /// The block sends to two other chains with which there has been no message yet.
    TooManyNewReceivers,
    /// The block sends 1,024 messages to that chain.
    TooManyMessages,
}

impl core::fmt::Display for Unsent {
    fn fmt(&self, f: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        f.write_str(match self {
            Self::BadName => "a chain's name is 1 to 40 letters, digits, '-' or '_'",
            Self::TooLarge => "a message may have 256 KiB, and a block's messages 10 MiB",
            Self::TooManyReceivers => "a block may send to 32 chains",
            Self::TooManyNewReceivers => "a block may send to two new chains",
            Self::TooManyMessages => "a block may send 1,024 messages to one chain",
        })
    }
}

impl core::error::Error for Unsent {}

/// Sends a message once this block is final. The block is refused unless `to` is registered.
///
/// # Errors
/// Names the limit that it would break. Nothing is sent then.
pub fn send(to: &str, payload: &[u8]) -> Result<(), Unsent> {
    host::call_send(to, payload)
}

/// The next message that this block takes. The block is invalid unless the rules receive them all.
pub fn receive() -> Option<Message> {
    host::call_receive()
}

/// The block's time, in milliseconds since 1970. It never falls. When the block is included, relay
/// time has reached it, and is at most `max_age_ms` later. Zero allows any age.
pub fn now(max_age_ms: u32) -> u64 {
    host::call_now(max_age_ms)
}

/// Gives up the messages of `from` whose numbers are below `count`. The block is invalid unless it
/// proves that so many were sent.
pub fn skip(from: &str, count: u64) {
    host::call_skip(from, count as u32);
}
