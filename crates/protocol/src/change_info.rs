//! How far a change of validators has come, as one epoch's state has it. Ages are attested time,
//! and the other times are relay time without its stalls.

use crate::{ChainName, Digest, Endorsement, ValidatorIndex};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangeInfo {
    pub epoch: u32,
    pub height: u64,
    /// Each validator's newest.
    pub endorsements: Vec<Endorsement>,
    pub phase: PhaseInfo,
    /// Only in an epoch to which chains are handed over.
    pub arrivals: Option<ArrivalsInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PhaseInfo {
    Open {
        /// After a lapse, chain updates get their turn before the next adoption.
        adopts_in_ms: u64,
    },
    Adopted {
        charter: Digest,
        /// Its genesis hash.
        successor: Digest,
        absences: u16,
        lapses_in_ms: u64,
    },
    Closed {
        charter: Digest,
        successor: Digest,
        apis: Vec<String>,
        /// The chains that still have blocks pending here.
        staying: Vec<ChainName>,
        /// How long ago the successor's receipt came.
        receipt_age_ms: Option<u64>,
    },
}

impl PhaseInfo {
    /// The charter and the genesis hash of the successor, once there is one.
    pub fn successor(&self) -> Option<(Digest, Digest)> {
        match *self {
            Self::Open { .. } => None,
            Self::Adopted { charter, successor, .. } | Self::Closed { charter, successor, .. } => {
                Some((charter, successor))
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArrivalsInfo {
    /// The validators that have not shown up, until the epoch is ready.
    pub absent: Vec<ValidatorIndex>,
    pub is_ready: bool,
    pub away: Vec<ChainName>,
    /// How long ago the last chain arrived.
    pub settled_age_ms: Option<u64>,
}
