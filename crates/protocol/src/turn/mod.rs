//! R26 and R27: a *turn* is a change of validators that nobody has to arrange. The relay chain keeps
//! the *roll* of who is to come and go, and carries the making of the next beacon key.
//!
//! `docs/protocol/turns.md` has the rules and the reasons.

mod dealing;
mod roll;
mod sealed;

pub use dealing::{Acks, AttemptInfo, Dealing, Dealt, Next, Player, Reveal, part_digest};
pub use roll::{
    Act, Admission, Card, Decree, MAX_SETTINGS_BYTES, Plan, Request, Roll, Settings, Standing,
    Terms, Wish,
};
pub use sealed::{Lock, SCALAR_BYTES, SealedShares, scalar_at};

use crate::{Change, Entry, KeySigned, Signed};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Request(Signed<Request>),
    Decree(KeySigned<Decree>),
    /// Begins the attempt of this number, if a turn is due. Anybody may send it.
    Call(u32),
    Dealing(Signed<Dealing>),
    Acks(KeySigned<Acks>),
    Reveal(Signed<Reveal>),
}

impl From<Step> for Entry {
    fn from(step: Step) -> Self {
        Change::Turn(step).into()
    }
}

/// All that one relay state says of turns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnInfo {
    pub roll: Roll,
    /// The roll's own time, which runs on from epoch to epoch.
    pub now_ms: u64,
    /// Whether the roll takes requests and decrees. It does not while it crosses into the next epoch.
    pub is_open: bool,
    /// Over a third of the validators hold turns up.
    pub is_held: bool,
    /// Somebody cannot come or go, since the chains have reserved more than the validators could then carry.
    pub lacks_room: bool,
    /// The number for a [`Step::Call`], if one is due.
    pub due: Option<u32>,
    /// Absent once it has run out of time, and while it is held, unless a successor is adopted.
    pub attempt: Option<AttemptInfo>,
}
