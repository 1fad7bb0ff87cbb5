//! What shows a backer that a hand-in is the producer's own.
//!
//! Whoever has seen a signed header can hand it in again, and behind a proxy all callers have one
//! address. A pass is signed for one backer and sent to nobody else, so a liar can replay only the
//! pass that leads to itself.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{BlockId, KeySigned, Statement, ValidatorIndex};

/// The request header of a hand-in that holds its signed pass, as hex of its borsh form.
pub const PASS_HEADER: &str = "lattice-pass";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    pub block: BlockId,
    pub backer: ValidatorIndex,
}

impl Statement for Pass {
    const KIND: &'static str = "pass";
}

/// Any of the chain's producers may sign it.
pub type SignedPass = KeySigned<Pass>;
