//! The promises, as the ways in which each can be broken.

use lattice_protocol::{BlockId, ValidatorIndex};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("validator {0} disagrees with the others, or with its past, about height {1}")]
    Disagreement(ValidatorIndex, u64),
    #[error("relay block {0} is final, but {1}")]
    BadRelayBlock(u64, String),
    #[error("block {0:?} was included, but {1} (R4)")]
    BadInclusion(BlockId, &'static str),
    #[error("invalid block {0:?} is final")]
    InvalidFinal(BlockId),
    #[error("block {0:?} is final, but {1} (R6, R8)")]
    EarlyFinal(BlockId, &'static str),
    #[error("the ruling on block {0:?} is wrong: {1} (R7)")]
    BadRuling(BlockId, &'static str),
    #[error("honest validator {0} was punished (R9)")]
    Punished(ValidatorIndex),
    #[error("honest validator {0} signed a false verdict on block {1:?} (R1)")]
    FalseVerdict(ValidatorIndex, BlockId),
    #[error("honest validator {0} contradicted itself: {1} (R10 to R12)")]
    Contradiction(ValidatorIndex, String),
    #[error("honest validator {0} sent a vote in view {1} before it was synced (R10)")]
    UnsyncedVote(ValidatorIndex, u64),
    #[error("honest validator {0} sent a verdict on {1:?} before it was synced (R10)")]
    UnsyncedVerdict(ValidatorIndex, BlockId),
    #[error("honest validator {0} signed a receipt for {1:?} without a synced chunk (R3)")]
    FalseAvailabilityVote(ValidatorIndex, BlockId),
    #[error("honest validator {0} gave out its beacon share for height {1} too early (R5)")]
    EarlyShare(ValidatorIndex, u64),
    #[error("a producer was told that {0:?} is saved, with a false certificate")]
    FalseCertificate(BlockId),
    #[error("saved block {0:?} is lost: validator {1} answers {2}")]
    Lost(BlockId, ValidatorIndex, String),
    #[error("a change of validators went wrong: {0} (R14 to R17)")]
    BadChange(String),
    #[error("the quick proof of {0:?} is wrong: {1} (R24)")]
    BadQuickProof(BlockId, &'static str),
    #[error("a gateway broke its word: {0}")]
    BadGateway(String),
    #[error("honest validator {0} raised an alarm")]
    Alarm(ValidatorIndex),
    #[error("validator {0} stopped for no good reason: {1}")]
    Died(ValidatorIndex, String),
    #[error("block {0:?} waited 60 s, with two thirds honest and connected: {1}")]
    Overdue(BlockId, String),
    #[error("it never came about that {0}: {1}")]
    Stuck(String, String),
    #[error("{0}: {1}")]
    Fooled(String, String),
    #[error("the run panicked; its message is above")]
    Panicked,
}
