//! What happened to an included block, for people. No decision rests on it.

use crate::{Level, ValidatorIndex};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Times are relay time, in milliseconds since 1970.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSchema,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Timeline {
    pub backers: [ValidatorIndex; 2],
    /// Signers of its saved certificate.
    #[serde(rename = "receipts")]
    pub availability_votes: u16,
    /// The relay height that included it.
    pub height: u64,
    pub included_ms: u64,
    pub drawn_ms: Option<u64>,
    pub approved_ms: Option<u64>,
    pub disputed_ms: Option<u64>,
    /// When it became final, invalid or orphaned.
    pub ended_ms: Option<u64>,
    /// The level of its approval certificate, or zero without one.
    pub level: Level,
    /// Those on the relay chain: the certificate's, and any that are evidence in a dispute.
    pub approvals: u16,
    /// Dispute votes for it and against it.
    pub votes_valid: u16,
    pub votes_invalid: u16,
}
