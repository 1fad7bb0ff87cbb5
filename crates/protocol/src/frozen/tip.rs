//! A tip as versions 1 to 3 have it.

use crate::{BlockId, Head};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Tip {
    pub number: u64,
    pub id: BlockId,
    pub head: Head,
}

/// The chain's line begins there.
impl From<Tip> for crate::Tip {
    fn from(Tip { number, id, head }: Tip) -> Self {
        Self::start(number, id, head)
    }
}
