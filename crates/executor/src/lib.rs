//! Runs a chain's rules, a WebAssembly module, so that every machine reaches the same verdict.
//!
//! Fuel, stack depth, memory growth and floating point are all deterministic (R1). Whatever goes
//! wrong because of the module is an [`Invalid`] outcome. Whatever goes wrong because of this
//! machine is a [`Fault`], and is no verdict.
//!
//! A module is rewritten to count its own fuel and stack, so any [`engine`] can run it. This crate
//! has the reference, an interpreter, whose time and memory are bounded for all that is admitted.
//!
//! A module may import the functions of [`crypto`] and [`mail`], and exports:
//!
//! | export | meaning |
//! |---|---|
//! | `memory` | its linear memory |
//! | `alloc(len) -> ptr` | room for `len` bytes; called for the parent head, then the bundle |
//! | `validate(parent_head, bundle, bundle_len) -> ptr` | the 32-byte new head; a trap is invalid |
//! | `validate_part(parent_head, bundle, bundle_len, part, parts) -> ptr` | optional: the same for a block in [`Parts`] |
//!
//! ```
//! use lattice_executor::{Limits, Outcome, Program, toy};
//!
//! let limits = Limits { fuel: 1_000_000, memory_bytes: 1 << 20 };
//! let program = Program::prepare(&toy::module(7), limits).unwrap();
//! let mut bundle = vec![1; 100];
//! toy::set_cost(&mut bundle, 50);
//! let expected = toy::head(7, [0; 32], &bundle);
//! let outcome = program.run([0; 32], bundle.into()).unwrap();
//! assert!(matches!(outcome, Outcome::Head { head, .. } if head == expected));
//! ```

#![warn(missing_docs)]

mod admit;
mod caps;
mod chase;
pub mod engine;
mod growth;
mod guard;
mod host;
mod interpreter;
mod meter;
mod outcome;
mod parts;
mod prices;
mod program;
mod rewrite;
pub mod toy;

pub use admit::{Refused, admit, fits, initial_memory, to_binary};
pub use caps::{MAX_CODE_BYTES, MAX_FUNCTION_BYTES, MAX_MODULE_BYTES};
pub use engine::Mail;
pub use guard::{guarded, is_guarded};
pub use host::uses_mail;
pub use lattice_rules_sdk::{crypto, mail};
pub use outcome::{Fault, Invalid, Outcome, Trap};
pub use parts::{Part, Parts, Slices};
pub use program::{Program, RUN_OVERHEAD_BYTES, Run, SLICE_FUEL};

/// What one block of a chain may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Limits {
    /// Roughly, WebAssembly instructions. Slow ones cost more.
    pub fuel: u64,
    /// The most linear memory, in bytes.
    pub memory_bytes: u64,
}
