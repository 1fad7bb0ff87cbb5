//! What goes through a worker's two pipes. Both ends are one program, so it has no version.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_executor::{Fault, Limits, Mail, Part};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Order {
    /// The module follows. The answer is its native code.
    Compile { module_bytes: usize },
    /// The program and the bundle follow. The answer is an outcome.
    Run(RunOrder),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RunOrder {
    pub limits: Limits,
    pub parent_head: [u8; 32],
    /// With its length. `None` for the program of the last order.
    pub program: Option<(Form, usize)>,
    pub bundle_bytes: usize,
    pub part: Part,
    pub mail: Option<Box<Mail>>,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Form {
    /// To be interpreted.
    Module,
    Native,
}

/// Its length goes before it, in four bytes.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Answer<T> {
    pub ending: Result<T, Fault>,
    /// Why the kernel did not confine the worker.
    pub unconfined: Option<String>,
}
