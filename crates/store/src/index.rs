//! What a segment store holds and where: 48 bytes a record in log order, and a table that points at
//! them.

mod runs;
mod unread;

pub use runs::{Lineage, Run, Timebase};
pub use unread::UnreadTail;

use crate::{
    Cursor, Key,
    extensions::Extensions,
    files::Source,
    record::{FIRST_OFFSET, HEADER_BYTES, Header, Kind, Position},
    writer::Outage,
};
use hashbrown::HashTable;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{BuildHasher, RandomState},
    sync::Arc,
};
use unread::UnreadRecord;

/// The open segment is not retired for less waste than this while anything in it is alive.
const WORTH_MOVING_BYTES: u64 = 64 << 10;

/// Cursors from here up are places among the puts. Those below are places among the copies.
const PUTS: u64 = 1 << 63;

struct Entry {
    key: Key,
    deadline_ms: u64,
    offset: u32,
    /// Of the whole record. Zero once it is replaced, expired or damaged.
    bytes: u32,
}

struct Segment {
    number: u32,
    source: Arc<dyn Source>,
    entries: Vec<Entry>,
    /// The offsets of the entries that pruning copied here, in order.
    copies: Vec<u32>,
    /// Each run that wrote to it, and from which offset on.
    runs: Vec<(u32, Run)>,
    bytes: u64,
    live_bytes: u64,
    /// No live entry has an earlier deadline.
    earliest_ms: u64,
}

/// Which entry of which segment.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Slot {
    segment: u32,
    entry: u32,
}

/// All that is needed to read a record without holding the index.
pub struct Found {
    pub key: Key,
    pub at: Position,
    pub bytes: u32,
    pub deadline_ms: u64,
    pub source: Arc<dyn Source>,
}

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
    /// Oldest first.
    segments: VecDeque<Segment>,
    /// Never iterated, so its random seed, which guards against chosen keys, shows nowhere.
    table: HashTable<Slot>,
    hasher: RandomState,
    /// The keys whose newest value is damaged, with their deadlines.
    lost: BTreeMap<Key, u64>,
    /// The keys that expired or were lost, with the segment that still holds their last record.
    forgotten: BTreeMap<Key, u32>,
    pub unread: BTreeMap<Key, UnreadRecord>,
    pub unread_tails: BTreeMap<u32, UnreadTail>,
    /// The segments of which an opening might not find every live record.
    pub suspects: BTreeMap<u32, Suspicion>,
    /// The segments whose names now lead to other files than the open ones.
    pub replaced: BTreeSet<u32>,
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
    /// `None` if deadlines mean the same in every run, as heights do.
    timebase: Option<Timebase>,
}

fn rank(segments: &VecDeque<Segment>, number: u32) -> usize {
    let rank = segments.binary_search_by_key(&number, |segment| segment.number);
    rank.expect("a slot names a segment that exists")
}

fn entry(segments: &VecDeque<Segment>, slot: Slot) -> &Entry {
    &segments[rank(segments, slot.segment)].entries[slot.entry as usize]
}

impl Index {
    pub fn len(&self) -> usize {
        self.table.len()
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
        self.forgotten.extend(self.slot(key).map(|slot| (*key, slot.segment)));
        self.remove(key);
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
        let is_key = |slot: &Slot| entry(&self.segments, *slot).key == *key;
        self.table.find(self.hasher.hash_one(key), is_key).copied()
    }

    pub fn deadline_ms(&self, key: &Key) -> Option<u64> {
        Some(entry(&self.segments, self.slot(key)?).deadline_ms)
    }

    pub fn find(&self, key: &Key) -> Option<Found> {
        let slot = self.slot(key)?;
        let segment = &self.segments[rank(&self.segments, slot.segment)];
        Some(segment.found(&segment.entries[slot.entry as usize]))
    }

    pub fn add_segment(&mut self, number: u32, source: Arc<dyn Source>) {
        if let Some(sealed) = self.segments.back_mut() {
            sealed.entries.shrink_to_fit();
        }
        self.segments.push_back(Segment {
            number,
            source,
            entries: Vec::new(),
            copies: Vec::new(),
            runs: Vec::new(),
            bytes: 0,
            live_bytes: 0,
            earliest_ms: u64::MAX,
        });
    }

    /// Takes in the next record of the newest segment. Returns whether its key is present now.
    pub fn apply(&mut self, offset: u32, header: &Header) -> bool {
        let segment = self.segments.back_mut().expect("records follow their segment");
        segment.bytes += u64::from(header.record_bytes());
        segment.note_run(offset, header);
        // Only an extension has a deadline, so the others change nothing.
        if !header.kind.has_value() {
            return self.extend(&header.key, header.deadline_ms);
        }
        let slot = segment.push(offset, header);
        self.link(slot);
        true
    }

    /// Returns whether the key is present.
    fn extend(&mut self, key: &Key, ms: u64) -> bool {
        self.miss_until(key, ms);
        let Some(slot) = self.slot(key) else { return false };
        let rank = rank(&self.segments, slot.segment);
        let entry = &mut self.segments[rank].entries[slot.entry as usize];
        entry.deadline_ms = entry.deadline_ms.max(ms);
        true
    }

    fn remove(&mut self, key: &Key) {
        let is_key = |slot: &Slot| entry(&self.segments, *slot).key == *key;
        let Ok(found) = self.table.find_entry(self.hasher.hash_one(key), is_key) else { return };
        let (slot, _) = found.remove();
        let rank = rank(&self.segments, slot.segment);
        let segment = &mut self.segments[rank];
        let bytes = std::mem::take(&mut segment.entries[slot.entry as usize].bytes);
        segment.live_bytes -= u64::from(bytes);
    }

    /// Gives the records whose extensions may be lost the longest life that any of those gave.
    pub fn make_up_for_lost_extensions(&mut self) {
        let Extensions { lost_before, lost_until_ms, .. } = self.extensions;
        let older = self.segments.iter_mut().filter(|segment| segment.number < lost_before);
        let deadlines = older.flat_map(|s| &mut s.entries).map(|entry| &mut entry.deadline_ms);
        let records = self.unread.values_mut().map(|record| &mut record.deadline_ms);
        let tails = self.unread_tails.values_mut().map(|tail| &mut tail.deadline_ms);
        let missed = self.lost.values_mut().chain(records).chain(tails);
        deadlines.chain(missed).for_each(|ms| *ms = lost_until_ms.max(*ms));
    }

    pub fn latest_deadline_ms(&self) -> u64 {
        self.segments.iter().flat_map(Segment::live).map(|e| e.deadline_ms).max().unwrap_or(0)
    }

    pub fn expiring(&self, now_ms: u64) -> Vec<Key> {
        let due = self.segments.iter().filter(|segment| segment.earliest_ms < now_ms);
        due.flat_map(Segment::live).filter(|e| e.deadline_ms < now_ms).map(|e| e.key).collect()
    }

    /// Forgets every record whose deadline is before `now_ms`.
    pub fn expire(&mut self, now_ms: u64) {
        let mut expired = Vec::new();
        for segment in self.segments.iter_mut().filter(|segment| segment.earliest_ms < now_ms) {
            expired.extend(segment.live().filter(|e| e.deadline_ms < now_ms).map(|e| e.key));
            let kept = segment.live().map(|e| e.deadline_ms).filter(|ms| *ms >= now_ms);
            segment.earliest_ms = kept.min().unwrap_or(u64::MAX);
        }
        expired.iter().for_each(|key| self.forget(key));
        self.lost.retain(|_, deadline_ms| *deadline_ms >= now_ms);
        self.unread.retain(|_, record| record.deadline_ms >= now_ms);
        self.unread_tails.retain(|_, tail| tail.deadline_ms >= now_ms);
        let is_new_step = self.steps.as_mut().is_none_or(|(step, last)| {
            let step = step();
            std::mem::replace(last, step) != step
        });
        self.prunings += u64::from(is_new_step);
    }

    /// The last of the oldest segments that are worth retiring. Their live records will be copied,
    /// so at least half must be waste.
    ///
    /// To copy records that are about to expire (by `soon_ms`) anyway, it takes two thirds. Those
    /// copies soon become waste behind live records themselves, and this way each round is smaller.
    pub fn worth_retiring(&self, soon_ms: u64) -> Option<u32> {
        let (mut waste_bytes, mut live_bytes, mut factor, mut last) = (0, 0, 1, None);
        for (rank, segment) in self.segments.iter().enumerate() {
            live_bytes += segment.live_bytes;
            if segment.earliest_ms <= soon_ms && segment.live().any(|e| e.deadline_ms <= soon_ms) {
                factor = 2;
                // Waiting frees its waste soon, unless some of its records stay.
                if segment.live().all(|e| e.deadline_ms <= soon_ms) {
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
        segment.flat_map(|segment| segment.live().map(|entry| segment.found(entry))).collect()
    }

    /// A segment's file, and where its records end.
    pub fn source_of(&self, number: u32) -> Option<(Arc<dyn Source>, u32)> {
        let segment = self.segments.iter().find(|segment| segment.number == number)?;
        Some((segment.source.clone(), FIRST_OFFSET + segment.bytes as u32))
    }

    /// Drops the oldest segment, and returns its length.
    pub fn remove_oldest(&mut self) -> u64 {
        let Some(oldest) = self.segments.pop_front() else { return 0 };
        assert_eq!(oldest.live_bytes, 0, "a retired segment holds nothing alive");
        self.forgotten.retain(|_, segment| *segment > oldest.number);
        self.suspects.remove(&oldest.number);
        oldest.bytes
    }

    /// The puts from newest to oldest, and then the copies from oldest to newest. So a record that
    /// is copied lands ahead of every cursor. Cursors fall all the way.
    pub fn list(&self, before: Option<Cursor>, limit: usize) -> (Vec<Key>, Option<Cursor>) {
        let before = before.map_or(u64::MAX, |cursor| cursor.0);
        let puts = self.segments.iter().rev().flat_map(|segment| {
            let place = |entry: &Entry| PUTS | segment.position(entry.offset);
            let end = segment.entries.partition_point(|entry| place(entry) < before);
            let is_put = |entry: &&Entry| segment.copies.binary_search(&entry.offset).is_err();
            segment.entries[..end].iter().rev().filter(is_put).map(move |e| (e, place(e)))
        });
        let copies = self.segments.iter().flat_map(|segment| {
            let place = |offset: u32| !(PUTS | segment.position(offset));
            let start = segment.copies.partition_point(|offset| place(*offset) >= before);
            segment.copies[start..].iter().map(move |&offset| {
                let nth = segment.entries.partition_point(|entry| entry.offset < offset);
                (&segment.entries[nth], place(offset))
            })
        });
        let mut older = puts.chain(copies).filter(|(entry, _)| entry.bytes > 0);
        let (mut keys, mut last) = (Vec::new(), before);
        for (entry, place) in older.by_ref().take(limit) {
            keys.push(entry.key);
            last = place;
        }
        (keys, older.next().map(|_| Cursor(last)))
    }
}

impl Segment {
    fn push(&mut self, offset: u32, header: &Header) -> Slot {
        let Header { key, deadline_ms, .. } = *header;
        self.entries.push(Entry { key, deadline_ms, offset, bytes: header.record_bytes() });
        self.copies.extend((header.kind == Kind::Copy).then_some(offset));
        Slot { segment: self.number, entry: self.entries.len() as u32 - 1 }
    }

    fn position(&self, offset: u32) -> u64 {
        Position { segment: self.number, offset }.pack()
    }

    fn live(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.bytes > 0)
    }

    fn found(&self, entry: &Entry) -> Found {
        Found {
            key: entry.key,
            at: Position { segment: self.number, offset: entry.offset },
            bytes: entry.bytes,
            deadline_ms: entry.deadline_ms,
            source: self.source.clone(),
        }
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
