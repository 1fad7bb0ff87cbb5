//! What could not be read, but is still on the disk.
//!
//! A disk that is out for a moment fails just as a bad sector does, and it may be out at many
//! validators at once. So whatever a failed read has cost is [read again](crate::reread), and its
//! segment is not retired meanwhile. That holds up the later segments too, so it has limits. The time
//! in which the disk reads nothing at all does not count towards them.

use super::{Found, Index, Slot, Suspicion};
use crate::{
    Key,
    files::Source,
    record::{Header, Position},
};
use std::{
    ops::Bound::{self, Unbounded},
    sync::Arc,
};

/// Nothing holds a segment for more prunings. For a validator that is one retention time.
const MOST_PRUNINGS: u64 = 48;
/// After this many, it is given up if most of the store is waste. A restart begins both counts anew,
/// so this is what bounds the disk.
const LEAST_PRUNINGS: u64 = 3;
/// So many segments of waste are always allowed.
const SPARE_SEGMENTS: u64 = 4;

/// A key's newest record, which failed to read. It stays one if the key is written off.
pub struct UnreadRecord {
    pub(super) slot: Slot,
    bytes: u32,
    pub deadline_ms: u64,
    /// How many prunings there had been.
    since: u64,
}

/// The end of a segment, in which the opening could not read a header.
pub struct UnreadTail {
    /// Of the file. `None` while it cannot be opened.
    pub len: Option<u32>,
    /// Nothing in it has a later deadline.
    pub deadline_ms: u64,
}

impl Index {
    /// Call it before the record is forgotten.
    pub(super) fn note_unread(&mut self, key: &Key) {
        let Some(slot) = self.slot(key) else { return };
        let Found { bytes, deadline_ms, .. } = self.segments.found(slot);
        self.unread.insert(*key, UnreadRecord { slot, bytes, deadline_ms, since: self.prunings });
    }

    /// A key that is wanted until `ms` may be in any unread tail.
    pub fn keep_tails_until(&mut self, ms: u64) {
        for tail in self.unread_tails.values_mut() {
            tail.deadline_ms = tail.deadline_ms.max(ms);
            self.extensions.latest_ms = self.extensions.latest_ms.max(ms);
        }
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty() || !self.unread_tails.is_empty()
    }

    pub fn unread_until(&self, key: &Key) -> Option<u64> {
        self.unread.get(key).map(|record| record.deadline_ms)
    }

    /// The unread record with the next key, going round.
    pub fn next_unread(&self, after: Bound<Key>) -> Option<Found> {
        let (_, record) = self.unread.range((after, Unbounded)).chain(&self.unread).next()?;
        Some(Found { bytes: record.bytes, ..self.segments.found(record.slot) })
    }

    /// The oldest segment that must stay for the sake of something unread.
    pub fn first_held(&self, segment_bytes: u64) -> Option<u32> {
        let live_bytes = self.segments.iter().map(|segment| segment.live_bytes);
        let wanted: u64 = live_bytes.chain(self.unread.values().map(|it| it.bytes.into())).sum();
        let allowed = segment_bytes.saturating_mul(SPARE_SEGMENTS).saturating_add(2 * wanted);
        let patience = if self.bytes() > allowed { LEAST_PRUNINGS } else { MOST_PRUNINGS };
        let records =
            self.unread.values().map(|record| (self.segments.of(record.slot).number, record.since));
        // A tail may replace any earlier record, and a copy of that would come after it.
        let first_live = self.segments.iter().find(|segment| segment.live_bytes > 0);
        let first_live = first_live.map_or(u32::MAX, |segment| segment.number);
        let tails = self.unread_tails.keys().map(|segment| (first_live.min(*segment), 0));
        let held = records.chain(tails).filter(|(_, since)| self.prunings - since < patience);
        held.map(|(segment, _)| segment).min()
    }

    /// From now on nothing comes back in this segment, so it can be removed.
    pub fn give_up(&mut self, segment: u32) {
        self.unread.retain(|_, record| self.segments.of(record.slot).number != segment);
        self.unread_tails.remove(&segment);
    }

    /// Takes back a record that has been read after all, unless it was replaced or given up since.
    pub fn revive(&mut self, found: &Found) {
        let is_it = |record: &&UnreadRecord| self.segments.found(record.slot).at == found.at;
        let Some(record) = self.unread.get(&found.key).filter(is_it) else { return };
        let UnreadRecord { slot, bytes, deadline_ms, .. } = *record;
        let entries = &mut self.segments.of_mut(slot).entries;
        entries.bytes.set(slot.entry(), bytes.into());
        entries.deadlines.set(slot.entry(), deadline_ms);
        self.link(slot);
        self.note_revival(found.at.segment);
    }

    /// An examination may have passed over what is back, or be waiting for the disk.
    fn note_revival(&mut self, segment: u32) {
        self.revivals += 1;
        self.suspects.insert(segment, Suspicion::Due);
    }

    /// Gives an unread segment its file, which has opened at last.
    pub fn set_source(&mut self, number: u32, source: Arc<dyn Source>, len: u32) {
        let Some(tail) = self.unread_tails.get_mut(&number) else { return };
        tail.len = Some(len);
        let rank = self.segments.rank_of_number(number);
        self.segments[rank].source = source;
    }

    /// Takes in the next record of an unread tail. Its extensions went unheeded at the opening, so
    /// it is kept as long as any lost extension could ask.
    ///
    /// True if it replaces a later copy of an older value, which must not outlive it.
    pub fn revive_from_tail(
        &mut self,
        at: Position,
        header: &Header,
        named_origin: Option<Position>,
        is_sound: bool,
    ) -> bool {
        let (Position { segment: number, offset }, origin) = (at, named_origin.unwrap_or(at));
        let (key, rank) = (header.key, self.segments.rank_of_number(number));
        self.segments[rank].bytes += u64::from(header.record_bytes());
        if !header.kind.has_value() || self.has_newer(&key, origin) || self.has_same(&key, origin) {
            return false;
        }
        let replaces_a_copy = self.copied_from.contains_key(&key);
        self.note_origin(key, named_origin);
        let promised_ms = self.deadline_ms(&key).or(self.unread_until(&key)).unwrap_or(0);
        let deadline_ms = header.deadline_ms.max(promised_ms).max(self.extensions.lost_until_ms);
        let slot = self.segments.push_entry(rank, offset, &Header { deadline_ms, ..*header });
        self.link(slot);
        self.note_revival(number);
        if !is_sound {
            self.lose(&key);
        }
        replaces_a_copy
    }
}
