//! The row of segments, and the slots that name their entries.

use super::entries::{Entries, Entry};
use crate::{
    Key,
    files::Source,
    record::{HEADER_BYTES, Header, Kind, Position},
};
use std::{
    collections::VecDeque,
    ops::{Deref, DerefMut},
    sync::Arc,
};

/// The other 17 bits of a slot name its segment. With segments of 128 MiB, that allows 16 TiB.
pub const ENTRY_BITS: u32 = 15;

pub(super) struct Segment {
    pub number: u32,
    pub source: Arc<dyn Source>,
    pub entries: Entries,
    /// The offsets of the entries that pruning copied here, in order.
    pub copies: Vec<u32>,
    pub bytes: u64,
    pub live_bytes: u64,
    /// No live entry has an earlier deadline.
    pub earliest_ms: u64,
}

/// Which entry of which segment.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Slot(u32);

impl Slot {
    pub fn entry(self) -> usize {
        self.0 as usize % (1 << ENTRY_BITS)
    }
}

/// All that is needed to read a record without holding the index.
pub struct Found {
    pub key: Key,
    pub at: Position,
    pub bytes: u32,
    pub deadline_ms: u64,
    pub source: Arc<dyn Source>,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct Segments {
    all: VecDeque<Segment>,
    /// That of the oldest one's first entry. They wrap around.
    first: Slot,
}

impl Deref for Segments {
    type Target = VecDeque<Segment>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl DerefMut for Segments {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.all
    }
}

impl Segments {
    fn rank(&self, slot: Slot) -> usize {
        (slot.0.wrapping_sub(self.first.0) >> ENTRY_BITS) as usize
    }

    pub fn rank_of_number(&self, number: u32) -> usize {
        self.binary_search_by_key(&number, |segment| segment.number).expect("the segment exists")
    }

    pub fn of(&self, slot: Slot) -> &Segment {
        &self[self.rank(slot)]
    }

    pub fn of_mut(&mut self, slot: Slot) -> &mut Segment {
        let rank = self.rank(slot);
        &mut self[rank]
    }

    pub fn key(&self, slot: Slot) -> &[u8] {
        self.of(slot).entries.key(slot.entry())
    }

    pub fn found(&self, slot: Slot) -> Found {
        self.of(slot).found(slot.entry())
    }

    pub fn add(&mut self, number: u32, source: Arc<dyn Source>, key_bytes: usize) {
        assert!(self.len() < 1 << (u32::BITS - ENTRY_BITS), "a store has too many segments");
        self.back_mut().into_iter().for_each(|sealed| sealed.entries.shrink_to_fit());
        let (entries, copies) = (Entries::new(key_bytes), Vec::new());
        self.push_back(Segment {
            number,
            source,
            entries,
            copies,
            bytes: 0,
            live_bytes: 0,
            earliest_ms: u64::MAX,
        });
    }

    pub fn remove_oldest(&mut self) -> Option<Segment> {
        self.first.0 = self.first.0.wrapping_add(1 << ENTRY_BITS);
        self.pop_front()
    }

    pub fn push_entry(&mut self, rank: usize, offset: u32, header: &Header) -> Slot {
        let (Header { key, deadline_ms, .. }, segment) = (*header, &mut self[rank]);
        let nth =
            segment.entries.push(Entry { key, deadline_ms, offset, bytes: header.record_bytes() });
        assert!(nth < 1 << ENTRY_BITS, "a segment is sealed before it has so many records");
        segment.copies.extend((header.kind == Kind::Copy).then_some(offset));
        Slot(self.first.0.wrapping_add((rank << ENTRY_BITS | nth) as u32))
    }
}

impl Segment {
    pub fn position(&self, offset: u32) -> u64 {
        Position { segment: self.number, offset }.pack()
    }

    pub fn expiring(&self, now_ms: u64) -> impl Iterator<Item = Key> {
        let due = self.entries.live().filter(move |&nth| self.entries.deadlines.get(nth) < now_ms);
        due.map(|nth| self.entries.whole_key(nth))
    }

    pub fn found(&self, nth: usize) -> Found {
        let Entry { key, deadline_ms, offset, bytes } = self.entries.get(nth);
        let at = Position { segment: self.number, offset };
        Found { key, at, bytes, deadline_ms, source: self.source.clone() }
    }
}

impl Found {
    /// The record's value, or `None` if it is damaged.
    pub async fn read(&self) -> Result<Option<bytes::Bytes>, commonware_runtime::Error> {
        let record = self.source.read_if_sound(self.at.offset, self.bytes).await?;
        Ok(record.and_then(|record| self.value_in(&record)))
    }

    pub fn value_in(&self, record: &bytes::Bytes) -> Option<bytes::Bytes> {
        let value = record.slice(HEADER_BYTES..);
        let header = Header::decode(record, self.at);
        header.filter(|header| header.key == self.key && header.matches(&value)).map(|_| value)
    }
}
