//! The two kinds of ending: a verdict on the block, or a fault of this machine.

use crate::mail::{Misuse, Outbox};
use borsh::{BorshDeserialize, BorshSerialize};

/// What the rules made of a bundle. It is the same on every machine.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The rules accepted the bundle.
    Head {
        /// The chain's new head.
        head: [u8; 32],
        /// The least fuel limit under which this block is valid.
        fuel_used: u64,
        /// What they have sent and skipped, if the block has mail.
        outbox: Option<Box<Outbox>>,
    },
    /// The rules refused the bundle, or broke a limit.
    Invalid(Invalid),
}

/// Why the rules gave no head.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Invalid {
    /// The module called `reject`, with this reason.
    #[error("the rules say: {0}")]
    Rejected(String),
    /// The module trapped.
    #[error("the rules trapped: {0}")]
    Trap(Trap),
    /// The module used more fuel than its limit.
    #[error("the rules ran out of fuel")]
    OutOfFuel,
    /// The module's calls nested too deeply.
    #[error("the rules overflowed their stack")]
    Stack,
    /// The module failed after it had been refused more memory than its limit.
    #[error("the rules ran out of memory")]
    Memory,
    /// `alloc` or `validate` answered with a place outside the module's memory.
    #[error("the rules returned a pointer outside their memory")]
    BadPointer,
    /// The block has several parts, and the module has no function for one.
    #[error("the block is in parts, but the rules export no `validate_part` of five `i32`")]
    NoParts,
    /// The module's use of mail does not fit the block.
    #[error(transparent)]
    Mail(#[from] Misuse),
}

/// The kinds of trap that all engines tell apart alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Trap {
    #[error("wasm `unreachable` instruction executed")]
    Unreachable,
    #[error("out of bounds memory access")]
    Memory,
    #[error("a table has no such element, or not a function of that type")]
    Table,
    #[error("a division by zero, or a result that fits no integer")]
    Number,
}

/// This machine could not run the rules, for want of memory, say. It is never a verdict (R1).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[error("{0}")]
pub struct Fault(String);

impl Fault {
    /// A fault with this cause.
    pub fn new(cause: impl std::fmt::Display) -> Self {
        Self(format!("{cause:#}"))
    }
}
