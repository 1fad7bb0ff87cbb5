//! What a producer signs for each block, and the block's id.

use crate::{BlockId, ChainName, Digest, Head, KeySigned, Line, Mail, Statement, Tip, decode};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};
use utoipa::ToSchema;

/// Each part takes a process and a copy of the bundle on every checker.
pub const MAX_PARTS: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a block has 1 to {MAX_PARTS} parts")]
pub struct BadPartCount;

/// In how many parts a block is checked. They share its bundle, and can run at the same time.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSchema,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(try_from = "u8", into = "u8")]
#[schema(value_type = u8)]
pub struct PartCount(Count);

/// No other count has an encoding, so no rule has to refuse one.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSchema,
    BorshSerialize,
    BorshDeserialize,
)]
enum Count {
    #[default]
    One,
    Two,
    Three,
    Four,
    Five,
    Six,
    Seven,
    Eight,
}

impl PartCount {
    pub const ONE: Self = Self(Count::One);

    pub fn get(self) -> u8 {
        self.0 as u8 + 1
    }

    fn is_one(&self) -> bool {
        *self == Self::ONE
    }
}

impl From<PartCount> for u8 {
    fn from(count: PartCount) -> Self {
        count.get()
    }
}

impl TryFrom<u8> for PartCount {
    type Error = BadPartCount;

    fn try_from(count: u8) -> Result<Self, BadPartCount> {
        decode(&[count.wrapping_sub(1)]).map_err(|_| BadPartCount)
    }
}

impl FromStr for PartCount {
    type Err = BadPartCount;

    fn from_str(text: &str) -> Result<Self, BadPartCount> {
        text.parse::<u8>().map_err(|_| BadPartCount)?.try_into()
    }
}

impl fmt::Display for PartCount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(f)
    }
}

/// What a producer signs for each block. It covers the chunk root (R2).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Header {
    pub chain: ChainName,
    /// A chain's first block is number 1, and its parent's id is zero.
    pub number: u64,
    pub parent: BlockId,
    pub parent_head: Head,
    pub head: Head,
    pub rules: Digest,
    pub bundle_bytes: u32,
    pub chunk_root: Digest,
    /// The CPU time that all its parts take together on the reference core. By default, and at most,
    /// all that its chain is allowed for a block.
    // Nothing fills this in from a measurement, or a block that is made again would get another id.
    // See `journal/decisions/rules/declared-time-in-the-header.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu_ms: Option<u32>,
    /// By default one.
    #[serde(default, skip_serializing_if = "PartCount::is_one")]
    pub parts: PartCount,
    /// The parent's `line`. Only blocks of versions 1 to 3 lack the two.
    #[serde(default = "Line::zero", skip_serializing_if = "Line::is_zero")]
    pub parent_line: Line,
    /// The hash of `parent_line` and its body. It stays when the block is signed again with another id.
    #[serde(default = "Line::zero", skip_serializing_if = "Line::is_zero")]
    pub line: Line,
    /// Its bundle then begins with an envelope. Once a block has this, so must all its descendants.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mail: Option<Box<Mail>>,
}

impl Header {
    /// The time that it declares, if its chain is allowed `allowed_ms` for a block.
    pub fn time_ms(&self, allowed_ms: u32) -> u32 {
        self.cpu_ms.map_or(allowed_ms, |stated| stated.min(allowed_ms))
    }

    pub fn mailbox(&self) -> Option<Digest> {
        self.mail.as_ref().map(|mail| mail.mailbox)
    }

    pub fn tip(&self) -> Tip {
        self.tip_with(self.number, self.id(), self.head, self.line)
    }

    /// What it says of its parent.
    pub fn parent_tip(&self) -> Tip {
        self.tip_with(
            self.number.saturating_sub(1),
            self.parent,
            self.parent_head,
            self.parent_line,
        )
    }

    /// An old block has the line with which its chain would leave its version there.
    fn tip_with(&self, number: u64, id: BlockId, head: Head, line: Line) -> Tip {
        if self.is_old() { Tip::start(number, id, head) } else { Tip { number, id, head, line } }
    }

    pub fn extends(&self, tip: &Tip) -> bool {
        self.number.checked_sub(1) == Some(tip.number)
            && self.parent == tip.id
            && self.parent_head == tip.head
            && self.parent_line == tip.line
            && !self.is_old()
    }
}

impl Statement for Header {
    const KIND: &'static str = "header";
}

pub type SignedHeader = KeySigned<Header>;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Proof, encode};

    fn of_the_first_release() -> Proof {
        serde_json::from_str(include_str!("../../../golden/release-1/proof.json")).unwrap()
    }

    #[test]
    fn the_id_covers_whatever_is_stated_and_is_the_first_releases_otherwise() {
        let Proof { header: plain, ruling, .. } = of_the_first_release();
        assert_eq!(plain.id(), ruling.block);
        let mut ids = std::collections::BTreeSet::new();
        for cpu_ms in [None, Some(0), Some(1), Some(u32::MAX)] {
            for parts in (1..=MAX_PARTS).map(|count| count.try_into().unwrap()) {
                let header = Header { cpu_ms, parts, ..plain.clone() };
                assert!(ids.insert(header.id()));
                assert_eq!(decode::<Header>(&encode(&header)).unwrap(), header);
                let json = serde_json::to_value(&header).unwrap();
                assert_eq!(serde_json::from_value::<Header>(json).unwrap(), header);
            }
        }
    }

    #[test]
    fn the_id_covers_the_mail_and_no_encoding_has_too_many_receivers() {
        let (plain, zero) = (of_the_first_release().header, Digest::ZERO);
        for (opens, to, is_read) in [(0, 0, true), (2, 32, true), (3, 32, false), (2, 33, false)] {
            let mail = Mail {
                parent_mailbox: zero,
                mailbox: zero,
                body: zero,
                time_ms: 0,
                until_ms: None,
                epoch: None,
                opens: vec![plain.chain.clone(); opens],
                to: vec![plain.chain.tag(); to],
            };
            let header = Header { mail: Some(mail.into()), ..plain.clone() };
            assert_ne!(header.id(), plain.id());
            let (json, read) = (serde_json::json!(header), is_read.then(|| header.clone()));
            assert_eq!(decode(&encode(&header)).ok(), read);
            assert_eq!(serde_json::from_value(json).ok(), read);
        }
    }

    #[test]
    fn no_header_declares_more_than_its_chain_is_allowed() {
        let time = |cpu_ms| Header { cpu_ms, ..of_the_first_release().header }.time_ms(800);
        assert_eq!([None, Some(20), Some(801)].map(time), [800, 20, 800]);
    }

    #[test]
    fn no_encoding_gives_a_block_no_parts_or_too_many() {
        for count in [0, MAX_PARTS + 1] {
            assert!(decode::<PartCount>(&[count.wrapping_sub(1)]).is_err());
            assert!(serde_json::from_value::<PartCount>(count.into()).is_err());
            assert_eq!(count.to_string().parse::<PartCount>(), Err(BadPartCount));
        }
    }
}
