//! One simulated file: what readers see, and what would survive a loss of power.

use bytes::Bytes;
use rand::{Rng, RngExt};
use std::ops::Range;

const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
pub enum Change {
    Write { offset: usize, bytes: Bytes },
    Resize(usize),
}

impl Change {
    /// The file's length afterwards.
    pub fn len_after(&self, len: usize) -> usize {
        match self {
            Self::Write { offset, bytes } => len.max(offset + bytes.len()),
            Self::Resize(len) => *len,
        }
    }

    fn apply(&self, contents: &mut Vec<u8>) {
        contents.resize(self.len_after(contents.len()), 0);
        if let Self::Write { offset, bytes } = self {
            contents[*offset..][..bytes.len()].copy_from_slice(bytes);
        }
    }

    /// Applies all of the change, none, a prefix, or scattered pieces.
    fn tear(&self, contents: &mut Vec<u8>, rng: &mut impl Rng) {
        match (self, rng.random_range(0..4)) {
            (_, 0) => self.apply(contents),
            (Self::Write { offset, bytes }, 1) => {
                let bytes = bytes.slice(..rng.random_range(0..=bytes.len()));
                Self::Write { offset: *offset, bytes }.apply(contents);
            }
            (Self::Write { offset, bytes }, 2) => {
                contents.resize(self.len_after(contents.len()), 0);
                let piece = rng.random_range(1..=bytes.len().clamp(1, 4096));
                for (old, new) in contents[*offset..].chunks_mut(piece).zip(bytes.chunks(piece)) {
                    if rng.random() {
                        old[..new.len()].copy_from_slice(new);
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
    visible: Vec<u8>,
    durable: Vec<u8>,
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
        Self { visible: bytes.clone(), durable: bytes, ..Self::default() }
    }

    pub fn contents(&self) -> &[u8] {
        &self.visible
    }

    /// The numbers of all changes so far.
    pub fn changes(&self) -> Range<u64> {
        0..self.changes
    }

    pub fn synced(&self) -> Vec<u8> {
        let mut contents = self.durable.clone();
        self.pending.iter().filter(|p| p.is_synced).for_each(|p| p.change.apply(&mut contents));
        contents
    }

    /// Whether [`Self::synced`] holds what `finder` looks for within its last `tail` bytes.
    pub fn ends_with_synced(&self, finder: &memchr::memmem::Finder, tail: usize) -> bool {
        let holds = |all: &[u8]| finder.find(&all[all.len().saturating_sub(tail)..]);
        if self.pending.iter().any(|pending| pending.is_synced) {
            return holds(&self.synced()).is_some();
        }
        holds(&self.durable).is_some()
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
            Change::Write { offset, bytes } => {
                !(*offset..offset + bytes.len()).contains(&(bit / 8))
            }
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
        for contents in [&mut self.visible, &mut self.durable] {
            if let Some(byte) = contents.get_mut(at) {
                *byte ^= mask;
            }
        }
        for pending in &mut self.pending {
            if let Change::Write { offset, bytes } = &mut pending.change
                && (*offset..*offset + bytes.len()).contains(&at)
            {
                let mut flipped = bytes.to_vec();
                flipped[at - *offset] ^= mask;
                *bytes = flipped.into();
            }
        }
    }
}
