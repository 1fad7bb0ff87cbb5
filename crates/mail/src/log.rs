//! The append-only Merkle tree of all messages from one chain to another.
//!
//! It is a row of full trees, one for each bit of its count. A subtree never changes once it is
//! full, so any later log proves any run of messages with a few hashes.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::Digest;
use std::{io, ops::Range};

/// No pair gets near it, and sums of counts must not overflow.
pub(crate) const MOST_MESSAGES: u64 = 1 << 62;

/// All that is needed to append: the count, and the roots of the full trees, the largest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Log {
    count: u64,
    peaks: Vec<Digest>,
}

/// The fewest full subtrees that hold exactly these messages, in order.
pub(crate) fn subtrees(Range { mut start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let size = 1 << end.checked_sub(start)?.checked_ilog2()?.min(start.trailing_zeros());
        start += size;
        Some(start - size..start)
    })
}

pub(crate) fn leaf(payload: &[u8]) -> Digest {
    Digest::of("message", payload)
}

pub(crate) fn join(left: Digest, right: Digest) -> Digest {
    Digest::of("messages", &(left, right))
}

impl Log {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub(crate) fn peaks(&self) -> impl Iterator<Item = (Range<u64>, Digest)> {
        subtrees(0..self.count).zip(self.peaks.iter().copied())
    }

    pub(crate) fn push(&mut self, payload: &[u8]) {
        self.append(self.count..self.count + 1, leaf(payload));
    }

    /// `subtree` must start at the count.
    pub(crate) fn append(&mut self, subtree: Range<u64>, root: Digest) {
        let kept = subtree.end.count_ones() as usize - 1;
        let peak = self.peaks.drain(kept..).rfold(root, |right, left| join(left, right));
        self.peaks.push(peak);
        self.count = subtree.end;
    }
}

impl BorshSerialize for Log {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.count.serialize(writer)?;
        self.peaks.iter().try_for_each(|peak| peak.serialize(writer))
    }
}

impl BorshDeserialize for Log {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = u64::deserialize_reader(reader)?;
        if count > MOST_MESSAGES {
            return Err(io::Error::other("a log is too long"));
        }
        let peaks = (0..count.count_ones()).map(|_| Digest::deserialize_reader(reader));
        Ok(Self { count, peaks: peaks.collect::<io::Result<_>>()? })
    }
}
