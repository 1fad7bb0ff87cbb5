//! A validator's answer to a seal.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How a final relay header fits a validator's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Sighting {
    /// It has that header, or has come so much further that it keeps none of that height.
    Passed,
    /// It votes on nothing more until it has caught up with that header.
    Ahead,
    /// It has halted.
    Conflicts,
}
