//! What validators say with their identity keys.

use crate::{BlockId, ByValidator, Digest, Serial, Statement, ValidatorIndex};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The most verdicts under one signature.
pub const MAX_VOTES: usize = 256;

/// The most blocks that one signature calls late.
pub const MAX_LATE: usize = 64;

/// The result of a check (R1).
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSchema,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Valid,
    Invalid,
}

/// "I checked this block, and it is valid."
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    BorshSchema,
)]
pub struct Backing {
    pub validator: ValidatorIndex,
    pub block: BlockId,
    /// How long the check took. It sets timers, and never decides anything.
    pub cost_ms: u32,
}

/// A validator's verdicts in disputes. An invalid verdict on an undisputed block accuses it.
///
/// One signature covers many, because every validator verifies every signature on the relay chain.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    BorshSchema,
)]
pub struct Votes {
    pub validator: ValidatorIndex,
    pub verdicts: Vec<(Serial, Verdict)>,
}

/// "These blocks ran here for over twice their declared time" (R19). It is no verdict, and is never
/// punished.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    BorshSchema,
)]
pub struct Late {
    pub validator: ValidatorIndex,
    pub serials: Vec<Serial>,
}

/// A fenced validator's fresh random number. A relay block that holds it is recent (R12).
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    BorshSchema,
)]
pub struct Nonce {
    pub validator: ValidatorIndex,
    /// It must be above that of the validator's last nonce on the relay chain, so that nobody can
    /// replay an old one over a fresh one.
    pub number: u64,
    pub nonce: Digest,
}

macro_rules! by_validator {
    ($($statement:ty => $kind:literal),*) => {$(
        impl Statement for $statement {
            const KIND: &'static str = $kind;
        }

        impl ByValidator for $statement {
            fn validator(&self) -> ValidatorIndex {
                self.validator
            }
        }
    )*};
}

by_validator!(Backing => "backing", Votes => "votes", Late => "late", Nonce => "nonce", crate::TicketCommitment => "ticket commitment");
by_validator!(crate::FirstCommitment => "ticket commitment");
