//! What goes through a worker's two pipes. Both ends are one program, so it has no version.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_executor::{Fault, Limits, Outcome};

/// The module and the bundle follow it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Order {
    pub limits: Limits,
    pub parent_head: [u8; 32],
    /// `None` for the rules of the last order.
    pub module_bytes: Option<usize>,
    pub bundle_bytes: usize,
}

/// Its length goes before it, in four bytes.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Answer {
    pub ending: Result<Outcome, Fault>,
    /// Why the kernel did not confine the worker.
    pub unconfined: Option<String>,
}
