//! The pipeline's messages between validators. The mesh authenticates the sender of each.

use crate::Record;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_erasure::Chunk;
use lattice_net::Lane;
use lattice_protocol::{
    Backing, Beacon, BeaconShare, BlockId, ChainName, Receipt, Signed, SignedHeader, ValidatorIndex,
};

/// Why a chunk is wanted. Each purpose has its own budget at both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    Approval,
    Dispute,
    /// A rebuild names its nonce, which a `Released` repeats.
    Client(u64),
    Repair(u64),
}

/// How a block is asked after.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Query {
    Block(BlockId),
    Final(ChainName, u64),
}

/// The answer to a lookup.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Found {
    pub nonce: u64,
    pub record: Option<Box<Record>>,
    /// The sender's chunk only awaits deletion.
    pub released: bool,
}

/// A backer gives a validator its chunk, and asks for a receipt.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Spread {
    pub header: SignedHeader,
    pub period: u64,
    /// Who gets the receipt.
    pub backers: Vec<ValidatorIndex>,
    pub chunk: Chunk,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum Message {
    Spread(Box<Spread>),
    /// Asks a holder to sign again, for another period.
    AskReceipt {
        block: BlockId,
        period: u64,
    },
    Receipt(Receipt),
    Backing(Signed<Backing>),
    Share(BeaconShare),
    Beacon(Beacon),
    /// Asks for the receiver's chunk, or for a small bundle whole.
    Want {
        block: BlockId,
        purpose: Purpose,
        whole: bool,
    },
    Chunk {
        block: BlockId,
        chunk: Chunk,
    },
    Whole {
        block: BlockId,
        bundle: Bytes,
    },
    /// The answer to a `Want` that the receiver cannot, or will not, meet.
    Lack {
        block: BlockId,
        whole: bool,
    },
    Lookup {
        nonce: u64,
        query: Query,
    },
    Found(Found),
    /// Asks which blocks the receiver holds chunks of, newest first.
    AskInventory {
        before: Option<u64>,
    },
    Inventory {
        before: Option<u64>,
        blocks: Vec<BlockId>,
        next: Option<u64>,
    },
    /// Comes before the answer to a rebuild's `Want`: the chunk is not here, or only awaits deletion.
    Released {
        block: BlockId,
        rebuild: u64,
    },
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Spread(_) | Self::Chunk { .. } | Self::Whole { .. } | Self::Inventory { .. } => {
                Lane::Bulk
            }
            _ => Lane::Duty,
        }
    }
}
