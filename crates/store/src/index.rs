//! What a segment store holds and where: its entries in log order, and tables that point at them.

mod entries;
mod origins;
mod segments;
mod table;
mod unread;

pub use origins::Origins;
pub use segments::{ENTRY_BITS, Found};
pub use table::{Half, Keys, pair};
pub use unread::UnreadTail;

use crate::{
    Cursor, Key,
    extensions::Extensions,
    files::Source,
    record::{FIRST_OFFSET, Header, Position},
    scars::{Stretches, tail},
    writer::Outage,
};
use segments::{Segments, Slot};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use table::Table;
use unread::UnreadRecord;

/// The open segment is not retired for less waste than this while anything in it is alive.
const WORTH_MOVING_BYTES: u64 = 64 << 10;

/// Cursors from here up are places among the puts. Those below are places among the copies.
const PUTS: u64 = 1 << 63;

/// A day may expire at once. The index is let go, and segments are retired, after about so many.
const EXPIRED_AT_ONCE: usize = 4096;

/// How far the examination of a segment with damage has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Suspicion {
    Due,
    UnderWay,
    /// The disk failed, so it waits for the next pruning or for the end of the outage.
    Stuck,
}

#[derive(Default)]
pub struct Index {
    keys: Keys,
    segments: Segments,
    tables: Vec<Table>,
    len: usize,
    /// The keys whose newest value is damaged, with their deadlines.
    lost: BTreeMap<Key, u64>,
    /// The keys that expired or were lost, with the segment that still holds their last record.
    forgotten: BTreeMap<Key, u32>,
    pub unread: BTreeMap<Key, UnreadRecord>,
    pub unread_tails: BTreeMap<u32, UnreadTail>,
    /// The keys that were copied forward while a tail was unread, with their origins.
    copied_from: BTreeMap<Key, Position>,
    /// Follows the newest segment.
    origins: Origins,
    /// The segments of which an opening might not find every live record.
    pub suspects: BTreeMap<u32, Suspicion>,
    /// The segments whose names now lead to other files than the open ones.
    pub replaced: BTreeSet<u32>,
    /// No live record lies in them.
    pub scars: Stretches,
    pub outage: Outage,
    /// The owner has said that nothing is missing, apart from `lost`.
    pub is_marked_whole: bool,
    /// How many records have been lost since the opening.
    pub losses: u64,
    /// How many have come back because they could be read after all.
    pub revivals: u64,
    /// How many prunings have counted since the opening.
    prunings: u64,
    /// Tells the step of time, and has that of the last pruning. Only one pruning counts in each.
    pub steps: Option<(Box<dyn Fn() -> u64 + Send + Sync>, u64)>,
    pub extensions: Extensions,
}

impl Index {
    /// With room for so many records.
    pub fn new(keys: Keys, records: usize) -> Self {
        Self { keys, tables: keys.tables(records), ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.bytes).sum()
    }

    pub fn segment_numbers(&self) -> BTreeSet<u32> {
        self.segments.iter().map(|segment| segment.number).collect()
    }

    pub fn oldest_segment(&self) -> Option<u32> {
        self.segments.front().map(|segment| segment.number)
    }

    pub fn is_whole(&self) -> bool {
        self.is_marked_whole && self.lost.is_empty() && self.suspects.is_empty()
    }

    /// Takes these damaged stretches as scars, but not the segments' parts in which something is alive.
    pub fn note_scars(&mut self, mut damaged: Stretches) {
        for segment in self.segments.iter() {
            if damaged.overlaps(&tail(segment.number, 0))
                && let Some(last) = segment.entries.live().last()
                && damaged.contains(&segment.position(segment.entries.offsets[last]))
            {
                damaged.remove(tail(segment.number, 0));
            }
        }
        self.scars.extend(damaged);
    }

    pub fn lost(&self) -> impl ExactSizeIterator<Item = &Key> {
        self.lost.keys()
    }

    pub fn lost_until(&self, key: &Key) -> Option<u64> {
        self.lost.get(key).copied()
    }

    /// Forgets a damaged record, and remembers that it is lost.
    pub fn lose(&mut self, key: &Key) {
        self.losses += 1;
        self.outage.note_failure();
        self.lost.extend(self.deadline_ms(key).map(|deadline_ms| (*key, deadline_ms)));
        self.note_unread(key);
        self.forget(key);
    }

    fn forget(&mut self, key: &Key) {
        let slot = self.remove(key);
        self.forgotten.extend(slot.map(|slot| (*key, self.segments.of(slot).number)));
    }

    /// Whether the key is absent, although an opening could bring an old record of it back.
    pub fn could_come_back(&self, key: &Key) -> bool {
        self.forgotten.contains_key(key)
    }

    /// A lost record is missed for as long as it would have been kept.
    pub fn miss_until(&mut self, key: &Key, ms: u64) {
        let unread = self.unread.get_mut(key).map(|record| &mut record.deadline_ms);
        for deadline_ms in self.lost.get_mut(key).into_iter().chain(unread) {
            *deadline_ms = ms.max(*deadline_ms);
        }
    }

    pub fn write_off(&mut self, key: &Key) {
        self.lost.remove(key);
    }

    /// The segment after the oldest.
    pub fn second_segment(&self) -> Option<u32> {
        self.segments.get(1).map(|segment| segment.number)
    }

    fn slot(&self, key: &Key) -> Option<Slot> {
        let table = &self.tables[0];
        table
            .find(&self.segments, table.part(key))
            .find(|&slot| key.starts_with(self.segments.key(slot)))
    }

    pub fn keys_with(&self, side: usize, half: &Half) -> Vec<Key> {
        let slots = self.tables[side].find(&self.segments, half);
        slots.map(|slot| self.segments.of(slot).entries.whole_key(slot.entry())).collect()
    }

    pub fn deadline_ms(&self, key: &Key) -> Option<u64> {
        self.slot(key).map(|slot| self.segments.of(slot).entries.deadlines.get(slot.entry()))
    }

    pub fn find(&self, key: &Key) -> Option<Found> {
        self.slot(key).map(|slot| self.segments.found(slot))
    }

    pub fn add_segment(&mut self, number: u32, source: Arc<dyn Source>) {
        self.origins = Origins::default();
        self.segments.add(number, source, self.keys.bytes());
    }

    /// Speeds up the [applying](Self::apply) of these keys' records.
    pub fn expect<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        self.tables[0].warm(keys);
    }

    /// Takes in the next record of the newest segment. Returns whether its key is present now, and for a
    /// copy whether that is the key's value.
    pub fn apply(&mut self, offset: u32, header: &Header) -> bool {
        let (rank, origin) = (self.segments.len() - 1, self.origins.of_next(header));
        self.segments[rank].bytes += u64::from(header.record_bytes());
        // Only an extension has a deadline, so the others change nothing.
        if !header.kind.has_value() {
            return self.extend(&header.key, header.deadline_ms);
        }
        if origin.is_some_and(|origin| self.has_newer(&header.key, origin)) {
            self.extend(&header.key, header.deadline_ms);
            return false;
        }
        self.note_origin(header.key, origin);
        let slot = self.segments.push_entry(rank, offset, header);
        self.link(slot);
        true
    }

    /// Makes an entry its key's newest record.
    fn link(&mut self, slot: Slot) {
        let entry = self.segments.of(slot).entries.get(slot.entry());
        self.remove(&entry.key);
        self.lost.remove(&entry.key);
        self.forgotten.remove(&entry.key);
        self.unread.remove(&entry.key);
        let segment = self.segments.of_mut(slot);
        // It could not be read for a while, and may be relied on from now on.
        if self.scars.contains(&segment.position(entry.offset)) {
            self.scars.remove(tail(segment.number, 0));
        }
        segment.live_bytes += u64::from(entry.bytes);
        segment.earliest_ms = segment.earliest_ms.min(entry.deadline_ms);
        self.tables.iter_mut().for_each(|table| table.insert(&self.segments, slot));
        self.len += 1;
    }

    /// Returns whether the key is present.
    fn extend(&mut self, key: &Key, ms: u64) -> bool {
        self.miss_until(key, ms);
        let Some(slot) = self.slot(key) else { return false };
        let deadlines = &mut self.segments.of_mut(slot).entries.deadlines;
        deadlines.set(slot.entry(), deadlines.get(slot.entry()).max(ms));
        true
    }

    fn remove(&mut self, key: &Key) -> Option<Slot> {
        let slot = self.slot(key)?;
        self.tables.iter_mut().for_each(|table| table.remove(&self.segments, slot));
        let segment = self.segments.of_mut(slot);
        segment.live_bytes -= segment.entries.bytes.get(slot.entry());
        segment.entries.bytes.set(slot.entry(), 0);
        self.len -= 1;
        Some(slot)
    }

    /// Gives the records whose extensions may be lost the longest life that any of those gave.
    pub fn make_up_for_lost_extensions(&mut self) {
        let Extensions { lost_before, lost_until_ms, .. } = self.extensions;
        let older = self.segments.iter_mut().filter(|segment| segment.number < lost_before);
        for entries in older.map(|segment| &mut segment.entries) {
            for nth in 0..entries.offsets.len() {
                entries.deadlines.set(nth, lost_until_ms.max(entries.deadlines.get(nth)));
            }
        }
        let records = self.unread.values_mut().map(|record| &mut record.deadline_ms);
        let tails = self.unread_tails.values_mut().map(|tail| &mut tail.deadline_ms);
        let missed = self.lost.values_mut().chain(records).chain(tails);
        missed.for_each(|ms| *ms = lost_until_ms.max(*ms));
    }

    pub fn latest_deadline_ms(&self) -> u64 {
        self.segments.iter().flat_map(|it| it.entries.live_deadlines()).max().unwrap_or(0)
    }

    pub fn expiring(&self, now_ms: u64) -> Vec<Key> {
        let due = self.segments.iter().filter(|segment| segment.earliest_ms < now_ms);
        due.flat_map(|segment| segment.expiring(now_ms)).collect()
    }

    /// Forgets records whose deadline is before `now_ms`, and says whether that was all of them.
    pub fn expire(&mut self, now_ms: u64) -> bool {
        let mut expired = Vec::new();
        for segment in self.segments.iter_mut().filter(|segment| segment.earliest_ms < now_ms) {
            expired.extend(segment.expiring(now_ms));
            let kept = segment.entries.live_deadlines().filter(|ms| *ms >= now_ms);
            segment.earliest_ms = kept.min().unwrap_or(u64::MAX);
            if expired.len() >= EXPIRED_AT_ONCE {
                break;
            }
        }
        expired.iter().for_each(|key| self.forget(key));
        if expired.len() >= EXPIRED_AT_ONCE {
            return false;
        }
        self.lost.retain(|_, deadline_ms| *deadline_ms >= now_ms);
        self.unread.retain(|_, record| record.deadline_ms >= now_ms);
        self.unread_tails.retain(|_, tail| tail.deadline_ms >= now_ms);
        let is_new_step = self.steps.as_mut().is_none_or(|(step, last)| {
            let step = step();
            std::mem::replace(last, step) != step
        });
        // A disk that reads nothing says nothing about any record.
        let is_out = matches!(self.outage, Outage::Going | Outage::Ending);
        self.prunings += u64::from(is_new_step && !is_out);
        true
    }

    /// The last of the oldest segments that are worth retiring. Their live records will be copied,
    /// so at least half must be waste.
    ///
    /// To copy records that are about to expire (by `soon_ms`) anyway, it takes two thirds. Those
    /// copies soon become waste behind live records themselves, and this way each round is smaller.
    pub fn worth_retiring(&self, now_ms: u64, soon_ms: u64) -> Option<u32> {
        let (mut waste_bytes, mut live_bytes, mut factor, mut last) = (0, 0, 1, None);
        for (rank, segment) in
            self.segments.iter().take_while(|it| it.earliest_ms >= now_ms).enumerate()
        {
            live_bytes += segment.live_bytes;
            if segment.earliest_ms <= soon_ms
                && segment.entries.live_deadlines().any(|ms| ms <= soon_ms)
            {
                factor = 2;
                // Waiting frees its waste soon, unless some of its records stay.
                if segment.entries.live_deadlines().all(|ms| ms <= soon_ms) {
                    continue;
                }
            }
            let is_open = rank + 1 == self.segments.len();
            let is_slight = segment.live_bytes > 0 && segment.bytes < WORTH_MOVING_BYTES;
            if is_open && (segment.bytes == 0 || is_slight) {
                break;
            }
            waste_bytes += segment.bytes - segment.live_bytes;
            if factor * live_bytes <= waste_bytes && 2 * segment.live_bytes <= segment.bytes {
                last = Some(segment.number);
            }
        }
        last
    }

    pub fn live_in(&self, number: u32) -> Vec<Found> {
        let segment = self.segments.iter().filter(|segment| segment.number == number);
        segment.flat_map(|segment| segment.entries.live().map(|nth| segment.found(nth))).collect()
    }

    /// A segment's file, and where its records end.
    pub fn source_of(&self, number: u32) -> Option<(Arc<dyn Source>, u32)> {
        let segment = self.segments.iter().find(|segment| segment.number == number)?;
        Some((segment.source.clone(), FIRST_OFFSET + segment.bytes as u32))
    }

    /// Drops the oldest segment, and returns its length.
    pub fn remove_oldest(&mut self) -> u64 {
        let Some(oldest) = self.segments.remove_oldest() else { return 0 };
        assert_eq!(oldest.live_bytes, 0, "a retired segment holds nothing alive");
        for (key, _) in self.forgotten.extract_if(.., |_, segment| *segment <= oldest.number) {
            self.copied_from.remove(&key);
        }
        self.suspects.remove(&oldest.number);
        oldest.bytes
    }

    /// The puts from newest to oldest, and then the copies from oldest to newest. So a record that
    /// is copied lands ahead of every cursor. Cursors fall all the way.
    pub fn list(&self, before: Option<Cursor>, limit: usize) -> (Vec<Key>, Option<Cursor>) {
        let before = before.map_or(u64::MAX, |cursor| cursor.0);
        let puts = self.segments.iter().rev().flat_map(|segment| {
            let (place, offsets) =
                (|offset| PUTS | segment.position(offset), &segment.entries.offsets);
            let end = offsets.partition_point(|offset| place(*offset) < before);
            let is_put = |&nth: &usize| segment.copies.binary_search(&offsets[nth]).is_err();
            (0..end)
                .rev()
                .filter(is_put)
                .map(move |nth| (&segment.entries, nth, place(offsets[nth])))
        });
        let copies = self.segments.iter().flat_map(|segment| {
            let place = |offset: u32| !(PUTS | segment.position(offset));
            let start = segment.copies.partition_point(|offset| place(*offset) >= before);
            segment.copies[start..].iter().map(move |&offset| {
                let nth = segment.entries.offsets.partition_point(|other| *other < offset);
                (&segment.entries, nth, place(offset))
            })
        });
        let mut older = puts.chain(copies).filter(|(entries, nth, _)| entries.bytes.get(*nth) > 0);
        let (mut keys, mut last) = (Vec::new(), before);
        for (entries, nth, place) in older.by_ref().take(limit) {
            keys.push(entries.whole_key(nth));
            last = place;
        }
        (keys, older.next().map(|_| Cursor(last)))
    }
}
