//! One simulated file: what readers see, and what would survive a loss of power.

use super::contents::{Contents, LEAST_SHARED_BYTES, shared};
use bytes::Bytes;
use commonware_runtime::IoBufs;
use rand::{Rng, RngExt};
use std::{borrow::Cow, ops::Range};

const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
pub enum Change {
    /// The parts follow each other.
    Write {
        offset: usize,
        parts: Vec<Bytes>,
    },
    Resize(usize),
}

impl Change {
    pub fn write(offset: usize, buffers: &IoBufs) -> Self {
        let (mut parts, mut small) = (Vec::new(), Vec::new());
        buffers.for_each_chunk(|chunk| {
            if chunk.len() < LEAST_SHARED_BYTES {
                return small.extend_from_slice(chunk);
            }
            parts.extend([Bytes::copy_from_slice(&small), shared(chunk)]);
            small.clear();
        });
        parts.push(Bytes::copy_from_slice(&small));
        Self::Write { offset, parts }
    }

    /// The file's length afterwards.
    pub fn len_after(&self, len: usize) -> usize {
        match self {
            Self::Write { offset, parts } => {
                len.max(offset + parts.iter().map(Bytes::len).sum::<usize>())
            }
            Self::Resize(len) => *len,
        }
    }

    fn apply(&self, contents: &mut Contents) {
        contents.resize(self.len_after(contents.len()));
        if let &Self::Write { mut offset, ref parts } = self {
            for part in parts {
                contents.write(offset, part.clone());
                offset += part.len();
            }
        }
    }

    /// Applies all of the change, none, a prefix, or scattered pieces.
    fn tear(&self, contents: &mut Contents, rng: &mut impl Rng) {
        match (self, rng.random_range(0..4)) {
            (_, 0) => self.apply(contents),
            (Self::Write { offset, parts }, 1) => {
                let bytes = Bytes::from(parts.concat());
                contents.write(*offset, bytes.slice(..rng.random_range(0..=bytes.len())));
            }
            (Self::Write { offset, parts }, 2) => {
                contents.resize(self.len_after(contents.len()));
                let bytes = Bytes::from(parts.concat());
                let piece = rng.random_range(1..=bytes.len().clamp(1, 4096));
                for (at, new) in (*offset..).step_by(piece).zip(bytes.chunks(piece)) {
                    if rng.random() {
                        contents.write(at, bytes.slice_ref(new));
                    }
                }
            }
            _ => {}
        }
    }
}

struct Pending {
    number: u64,
    change: Change,
    /// Synced by itself, but queued so that it still lands on top of earlier changes.
    is_synced: bool,
}

#[derive(Default)]
pub struct File {
    visible: Contents,
    durable: Contents,
    pending: Vec<Pending>,
    changes: u64,
    /// The bits that have flipped since they were written.
    flipped: Vec<usize>,
    /// The bytes that cannot be read.
    bad_sectors: Vec<Range<usize>>,
    /// Only what lies from here on can be read, as from a page cache.
    pub cached_from: usize,
    /// The run of the validator that opened it last.
    pub opened_in: Option<u64>,
    pub is_open: bool,
}

impl File {
    pub fn holding(bytes: Vec<u8>) -> Self {
        let mut durable = Contents::default();
        durable.write(0, bytes.into());
        Self { visible: durable.clone(), durable, ..Self::default() }
    }

    pub fn contents(&self) -> &Contents {
        &self.visible
    }

    /// The numbers of all changes so far.
    pub fn changes(&self) -> Range<u64> {
        0..self.changes
    }

    pub fn synced(&self) -> Vec<u8> {
        self.synced_tail(usize::MAX)
    }

    fn synced_tail(&self, bytes: usize) -> Vec<u8> {
        let mut contents = Cow::Borrowed(&self.durable);
        self.pending.iter().filter(|p| p.is_synced).for_each(|p| p.change.apply(contents.to_mut()));
        contents.tail(bytes)
    }

    /// Whether [`Self::synced`] holds what `finder` looks for within its last `tail` bytes.
    pub fn ends_with_synced(&self, finder: &memchr::memmem::Finder, tail: usize) -> bool {
        finder.find(&self.synced_tail(tail)).is_some()
    }

    /// What would be synced if no bit had flipped.
    pub fn synced_without_rot(&self) -> Vec<u8> {
        let mut contents = self.synced();
        for bit in &self.flipped {
            contents.get_mut(bit / 8).into_iter().for_each(|byte| *byte ^= 1 << (bit % 8));
        }
        contents
    }

    /// Makes an unsynced change, and returns its number.
    pub fn change(&mut self, change: Change) -> u64 {
        self.flipped.retain(|bit| match &change {
            Change::Write { offset, .. } => !(*offset..change.len_after(0)).contains(&(bit / 8)),
            Change::Resize(len) => bit / 8 < *len,
        });
        change.apply(&mut self.visible);
        self.bad_sectors.retain(|sector| sector.start < self.visible.len());
        self.pending.push(Pending { number: self.changes, change, is_synced: false });
        self.changes += 1;
        self.changes - 1
    }

    pub fn sync(&mut self, changes: Range<u64>) {
        for pending in &mut self.pending {
            pending.is_synced |= changes.contains(&pending.number);
        }
        let settled = self.pending.iter().take_while(|pending| pending.is_synced).count();
        self.pending.drain(..settled).for_each(|pending| pending.change.apply(&mut self.durable));
    }

    pub fn fail_sync(&mut self, changes: Range<u64>) {
        self.pending.retain(|pending| pending.is_synced || !changes.contains(&pending.number));
    }

    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        for pending in self.pending.drain(..) {
            if pending.is_synced {
                pending.change.apply(&mut self.durable);
            } else {
                pending.change.tear(&mut self.durable, rng);
            }
        }
        self.visible.clone_from(&self.durable);
    }

    /// Makes what the sector with this byte holds unreadable.
    pub fn spoil(&mut self, at: usize) {
        let start = at - at % SECTOR_BYTES;
        self.bad_sectors.push(start..self.visible.len().min(start + SECTOR_BYTES));
    }

    pub fn is_readable(&self, bytes: Range<usize>) -> bool {
        bytes.start >= self.cached_from
            && self.bad_sectors.iter().all(|bad| bad.end <= bytes.start || bytes.end <= bad.start)
    }

    pub fn flip(&mut self, bit: usize) {
        self.flipped.push(bit);
        let (at, mask) = (bit / 8, 1 << (bit % 8));
        self.visible.flip(at, mask);
        self.durable.flip(at, mask);
        for pending in &mut self.pending {
            let end = pending.change.len_after(0);
            if let Change::Write { offset, parts } = &mut pending.change
                && (*offset..end).contains(&at)
            {
                let mut flipped = parts.concat();
                flipped[at - *offset] ^= mask;
                *parts = vec![flipped.into()];
            }
        }
    }
}
