//! What a chain has sent and received. It lies outside the head, so no rules can reset it.

use crate::{Finality, Ledger, Log, Source};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{ChainName, Digest, merkle::Tree, read_at_most};
use std::{
    collections::BTreeMap,
    io::{self, Read},
};

/// Every row is a registered chain's, and a network has no more.
pub(crate) const MOST_ROWS: usize = 1024;
/// In the number of rows, it says that a ledger follows them. Earlier releases had none.
const HAS_LEDGER: u32 = 1 << 31;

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
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mailbox {
    /// The time of its block.
    pub time_ms: u64,
    pub rows: BTreeMap<ChainName, Row>,
    pub ledger: Ledger,
}

impl BorshSerialize for Mailbox {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let ledger = Some(&self.ledger).filter(|it| !it.is_empty());
        let count = self.rows.len() as u32 | ledger.map_or(0, |_| HAS_LEDGER);
        (self.time_ms, count).serialize(writer)?;
        self.rows.iter().try_for_each(|row| row.serialize(writer))?;
        ledger.map_or(Ok(()), |ledger| ledger.serialize(writer))
    }
}

impl BorshDeserialize for Mailbox {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (time_ms, count) = <(u64, u32)>::deserialize_reader(reader)?;
        let (has_ledger, count) = (count & HAS_LEDGER != 0, (count & !HAS_LEDGER).to_le_bytes());
        let rows = read_at_most::<MOST_ROWS, _, _>(&mut count.as_slice().chain(&mut *reader))?;
        let ledger =
            if has_ledger { Ledger::deserialize_reader(reader)? } else { Ledger::default() };
        if has_ledger && ledger.is_empty() {
            return Err(io::Error::other("a ledger is empty"));
        }
        Ok(Self { time_ms, rows, ledger })
    }
}

impl Mailbox {
    /// No encoding is longer: a row has a name, two counts, and a hash for each bit of one of them.
    pub const MOST_BYTES: usize = MOST_ROWS * (128 + 64 * 32 + Ledger::MOST_ROW_BYTES);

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
        let ledger = (!self.ledger.is_empty()).then(|| Digest::of("mailbox ledger", &self.ledger));
        Tree::new(self.rows.iter().map(|(peer, row)| row.leaf(peer)).chain(ledger).collect())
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
