//! What a header says of its block's messages. R20 has the relay chain check it, and R21 the checkers.

use crate::{ChainName, Digest, Limits, ValidatorSet, digest::hex_bytes};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, de::Error};
use std::{
    io::{self, Read},
    ops::RangeInclusive,
};
use utoipa::ToSchema;

/// The chains that one block may send to.
pub const MAX_RECEIVERS: usize = 32;
/// Those of them that its mailbox may have no row for.
pub const MAX_NEW_RECEIVERS: usize = 2;
/// Within these, the largest message fits every receiver.
pub const LEAST_MAIL_LIMITS: Limits =
    Limits { fuel: 10_000_000, memory_bytes: 0, bundle_bytes: 512 << 10 };

const TOO_LONG: &str = "a list is too long";

hex_bytes!(
    /// A short hash of a chain's name. Two chains may share one.
    ChainTag,
    4
);

impl Limits {
    pub fn allow_mail(self) -> bool {
        self.capped(LEAST_MAIL_LIMITS) == LEAST_MAIL_LIMITS
    }
}

impl ChainName {
    pub fn tag(&self) -> ChainTag {
        let [a, b, c, d, ..] = Digest::of("chain tag", self).0;
        ChainTag([a, b, c, d])
    }
}

/// All of it follows from the block's bundle.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Mail {
    /// Zero if the parent has no mailbox.
    pub parent_mailbox: Digest,
    /// Commits to all that the chain has sent and received.
    pub mailbox: Digest,
    /// The hash of what the rules get. A block that is prepared again has another id, and this body.
    pub body: Digest,
    /// The rules' time. Relay time has reached it when the block is included.
    pub time_ms: u64,
    /// And has not passed this.
    pub until_ms: Option<u64>,
    /// The oldest among the proofs of its letters.
    pub epoch: Option<u32>,
    /// The receivers that the mailbox had no row for.
    #[borsh(deserialize_with = "read_at_most::<MAX_NEW_RECEIVERS, _, _>")]
    #[serde(deserialize_with = "at_most::<MAX_NEW_RECEIVERS, _, _>")]
    pub opens: Vec<ChainName>,
    /// Of all its receivers, so that no other chain need fetch anything.
    #[borsh(deserialize_with = "read_at_most::<MAX_RECEIVERS, _, _>")]
    #[serde(deserialize_with = "at_most::<MAX_RECEIVERS, _, _>")]
    pub to: Vec<ChainTag>,
}

impl Mail {
    pub fn hash_of(body: &[u8]) -> Digest {
        Digest::of("body", body)
    }
}

/// Reads any list or map, unless it has too many items.
pub fn read_at_most<const MOST: usize, R: Read, T: BorshDeserialize>(
    reader: &mut R,
) -> io::Result<T> {
    let count = u32::deserialize_reader(reader)?;
    if count as usize > MOST {
        return Err(io::Error::other(TOO_LONG));
    }
    T::deserialize_reader(&mut count.to_le_bytes().as_slice().chain(reader))
}

fn at_most<'de, const MOST: usize, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    let all = <Vec<T> as Deserialize>::deserialize(from)?;
    (all.len() <= MOST).then_some(all).ok_or_else(|| D::Error::custom(TOO_LONG))
}

impl ValidatorSet {
    /// The epochs whose proofs a letter may have at this relay time. The predecessor's validators
    /// retire later than its proofs stop counting, so retired keys forge nothing.
    pub fn letter_epochs(&self, time_ms: u64) -> RangeInclusive<u32> {
        let is_recent = self.opening().is_some_and(|opening| {
            let age_ms = time_ms.saturating_sub(opening.time_ms);
            opening.awaited.as_ref().is_some_and(|awaited| age_ms <= awaited.retention_ms)
        });
        self.epoch() - u32::from(is_recent)..=self.epoch()
    }

    /// The same for a block that a gateway of an earlier release may have queued, and that nobody can prepare
    /// again. A revival may come at any time, and its predecessor's keys are its own, so those have not retired.
    pub fn old_letter_epochs(&self, time_ms: u64) -> RangeInclusive<u32> {
        self.letter_epochs(if self.revival().is_some() && self.follows_old() { 0 } else { time_ms })
    }
}
