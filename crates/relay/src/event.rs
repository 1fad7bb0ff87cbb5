//! What a relay block caused.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    BlockId, ChainName, Digest, Dropped, Place, Ruling, Serial, SignedHeader, Timeline,
    ValidatorIndex, merkle::Tree,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Registered {
        chain: ChainName,
    },
    ProducersChanged {
        chain: ChainName,
    },
    Upgraded {
        chain: ChainName,
        rules: Digest,
        from_number: Option<u64>,
    },
    AllowanceChanged {
        chain: ChainName,
    },
    SuspensionChanged {
        chain: ChainName,
        suspended: bool,
    },
    /// An owner's chain update was paid for, and changed nothing, because its module was refused.
    #[serde(rename = "order_failed")]
    ChainUpdateFailed {
        chain: ChainName,
        reason: String,
    },
    /// The steps of a change of validators (R14 to R16). Each names the successor's genesis hash.
    Adopted {
        successor: Digest,
    },
    AdoptionLapsed {
        successor: Digest,
    },
    Closed {
        successor: Digest,
    },
    Arrived {
        chain: ChainName,
    },
    Settled,
    Included {
        chain: ChainName,
        id: BlockId,
        number: u64,
        serial: Serial,
    },
    Drawn {
        chain: ChainName,
        id: BlockId,
        number: u64,
        serial: Serial,
    },
    Approved {
        chain: ChainName,
        id: BlockId,
        number: u64,
        serial: Serial,
    },
    Disputed {
        chain: ChainName,
        id: BlockId,
        number: u64,
        serial: Serial,
        accuser: ValidatorIndex,
    },
    Upheld {
        chain: ChainName,
        id: BlockId,
        number: u64,
        serial: Serial,
    },
    Final {
        chain: ChainName,
        id: BlockId,
        number: u64,
        serial: Serial,
    },
    Invalid {
        chain: ChainName,
        id: BlockId,
        number: u64,
        serial: Serial,
    },
    Orphaned {
        chain: ChainName,
        id: BlockId,
        number: u64,
        serial: Serial,
    },
    Lapsed {
        chain: ChainName,
        id: BlockId,
        number: u64,
        serial: Serial,
    },
    Cleared {
        chain: ChainName,
        id: BlockId,
        number: u64,
        serial: Serial,
    },
    Convicted {
        chain: ChainName,
        id: BlockId,
        number: u64,
        serial: Serial,
    },
    Disabled {
        validator: ValidatorIndex,
    },
    /// A fenced validator's nonce is on the relay chain (R12).
    Nonce {
        validator: ValidatorIndex,
        nonce: Digest,
    },
}

/// An [`Event`] about a pending block.
macro_rules! about {
    ($block:expr, $variant:ident $(, $field:ident)*) => {
        $crate::Event::$variant {
            chain: $block.header.body.chain.clone(),
            id: $block.id,
            number: $block.header.body.number,
            serial: $block.serial,
            $($field),*
        }
    };
}
pub(crate) use about;

/// A ruling, with what an archive needs to know of its block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Ruled {
    pub ruling: Ruling,
    pub header: SignedHeader,
    pub timeline: Timeline,
    /// If it is final, the dropped blocks with its number.
    pub dropped: Dropped,
}

impl Ruled {
    pub fn place(&self) -> Place {
        Place {
            pending: None,
            timeline: Some(self.timeline.clone()),
            dropped: self.dropped.clone(),
        }
    }

    /// The tree under a relay header's `rulings`. Ruling `n` is leaf `2n`, and its place is the next.
    pub fn tree(all: &[Self]) -> Tree {
        Tree::new(all.iter().flat_map(|it| [it.ruling.leaf(), it.place().leaf()]).collect())
    }
}
