//! What a chain has sent and received. It lies outside the head, so no rules can reset it.

use crate::{Finality, Log, Source};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{ChainName, Digest, merkle::Tree, read_at_most};
use std::collections::BTreeMap;

/// Every row is a registered chain's, and a network has no more.
const MOST_ROWS: usize = 1024;

/// All between a chain and one peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    /// The number of the peer's next message.
    pub received: u64,
    pub sent: Log,
}

impl Row {
    pub(crate) fn leaf(&self, peer: &ChainName) -> Digest {
        Digest::of("mailbox row", &(peer, self))
    }
}

/// The default is that of a chain which has had no block with mail.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mailbox {
    /// The time of its block.
    pub time_ms: u64,
    #[borsh(deserialize_with = "read_at_most::<MOST_ROWS, _, _>")]
    pub rows: BTreeMap<ChainName, Row>,
}

impl Mailbox {
    /// No encoding is longer: a row has a name, two counts, and a hash for each bit of one of them.
    pub const MOST_BYTES: usize = MOST_ROWS * (128 + 64 * 32);

    /// What headers have of it.
    pub fn root(&self) -> Digest {
        if *self == Self::default() {
            return Digest::ZERO;
        }
        Self::root_of(self.time_ms, self.tree().root())
    }

    pub(crate) fn root_of(time_ms: u64, rows: Digest) -> Digest {
        Digest::of("mailbox", &(time_ms, rows))
    }

    fn tree(&self) -> Tree {
        Tree::new(self.rows.iter().map(|(peer, row)| row.leaf(peer)).collect())
    }

    pub fn received(&self, from: &ChainName) -> u64 {
        self.rows.get(from).map_or(0, |row| row.received)
    }

    pub fn sent(&self, to: &ChainName) -> u64 {
        self.rows.get(to).map_or(0, |row| row.sent.count())
    }

    /// Proves the row for `to`, if there is one. `finality` must be that of this mailbox's block.
    pub fn source(&self, to: &ChainName, finality: Finality) -> Option<Source> {
        let index = self.rows.keys().position(|peer| peer == to)?;
        let (row, path) = (self.rows[to].clone(), self.tree().path(index));
        Some(Source { finality, row, index: index as u32, path })
    }
}
