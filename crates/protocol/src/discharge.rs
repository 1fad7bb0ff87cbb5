//! R17: a successor's word that the epoch before it may end.
//!
//! It proves itself to a validator that knows only its own genesis, and that can call nobody.

use crate::{ByValidator, Link, Signed, Statement, ValidatorIndex, ValidatorSet};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};

/// This validator has copied all that never expires from the last epoch, and the rest has had its life.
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
pub struct Waiver {
    pub validator: ValidatorIndex,
}

impl Statement for Waiver {
    const KIND: &'static str = "waiver";
}

impl ByValidator for Waiver {
    fn validator(&self) -> ValidatorIndex {
        self.validator
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Discharge {
    /// To the successor, with the closing.
    pub link: Link,
    /// Those of just a quorum, by index.
    pub waivers: Vec<Signed<Waiver>>,
}

impl Discharge {
    pub fn is_for(&self, closed: &ValidatorSet) -> bool {
        let Self { link, waivers } = self;
        link.closing.is_some()
            && waivers.is_sorted_by(|one, next| one.body.validator < next.body.validator)
            && closed.followed_by(link).is_ok_and(|next| {
                waivers.len() == next.thresholds().quorum()
                    && waivers.iter().all(|waiver| waiver.check(&next).is_ok())
            })
    }
}
