//! Any message between validators as a tree of named fields, read with the wire types' own schema.
//! So a new kind of message, or a new field, can be lied about with no new code here.

mod edit;
mod engine;
mod field;
mod kind;
mod liars;
mod rule;
mod sign;

pub use edit::{Edge, Edits, Heard};
pub use field::Field;
pub use kind::Kind;
pub use liars::{Liars, Lies, Packet, Sends};
pub use rule::{Action, Peers, Rule, Who};
pub use sign::Keys;

/// A strategy's file leaves such values out.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
