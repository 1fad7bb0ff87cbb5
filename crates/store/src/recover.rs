//! Opening a segment store: rebuilding the index, and telling damage from a torn tail.
//!
//! Damage is left where it lies, so a crash straight after opening cannot hide it.

use crate::{
    Key, Keys,
    bounds::BoundsFile,
    files::{File, Files, Opened, Source, Uncached, Unreadable, is_damage},
    index::{ENTRY_BITS, Index, UnreadTail},
    record::{FIRST_OFFSET, HEADER_BYTES, Header, Kind, Link, Position, decode_marks},
    scars::{Stretches, tail},
    writer::OpenSegment,
};
use bytes::Bytes;
use commonware_runtime::{Blob, Clock, Error, Storage, WriteOptions};
use std::{collections::BTreeSet, sync::Arc};

/// How much of a segment is read at once.
const WINDOW_BYTES: u32 = 1 << 20;
/// The headers that begin in so many bytes are examined with one read.
const HEADERS_BYTES: u32 = 64 << 10;
/// Records that the index is told of before they are applied.
const AHEAD: usize = 128;
/// A longer index file is read only this far, in case damage made it so long.
const MOST_INDEX_BYTES: u64 = 256 << 20;

pub struct Recovered<B> {
    pub index: Index,
    pub open: OpenSegment<B>,
    /// The segments that have an index file.
    pub indexed: BTreeSet<u32>,
    pub bounds: BoundsFile,
    pub damage: u64,
}

pub struct RecoveredRecord {
    pub offset: u32,
    pub header: Header,
    pub is_sound: bool,
}

impl RecoveredRecord {
    fn end(&self) -> u32 {
        self.offset + self.header.record_bytes()
    }
}

pub struct Contents {
    pub records: Vec<RecoveredRecord>,
    /// Where the records end.
    end: u32,
    /// How much of the segment is known to have been synced.
    synced: u32,
    /// The disk could not give all of it.
    has_bad_sector: bool,
    /// It could not give the header at `end`.
    pub has_unread_tail: bool,
}

impl Contents {
    /// No record after these has a later deadline. Once a segment has a value, no later batch brings
    /// a deadline that is more than `segment_ms` later.
    fn latest_deadline_ms(&self, segment_ms: u64) -> u64 {
        let first = self.records.iter().find(|record| record.header.kind.has_value());
        let is_followed = |first: &&RecoveredRecord| {
            self.records[1..].iter().any(|record| record.header.synced > first.offset)
        };
        let first_ms = first.filter(is_followed).map_or(u64::MAX, |first| first.header.deadline_ms);
        first_ms.saturating_add(segment_ms)
    }

    fn first_torn(&self) -> Option<usize> {
        (0..self.records.len()).find(|&nth| self.is_torn(nth))
    }

    /// Nothing is lost with a bad record that the very next one replaces.
    fn is_torn(&self, nth: usize) -> bool {
        let record = &self.records[nth];
        let is_replaced = self.records.get(nth + 1).is_some_and(|next| {
            next.is_sound && next.header.kind.has_value() && next.header.key == record.header.key
        });
        !record.is_sound && record.offset >= self.synced && !is_replaced
    }
}

#[derive(Default)]
struct Replay {
    segment_ms: u64,
    index: Index,
    /// Stretches of synced data that are gone or unreadable. Each held one record at least.
    holes: u64,
    /// Where they lie. Each reaches to the end of its segment.
    damaged: Stretches,
    /// The newest segment that has one.
    last_hole: Option<u32>,
    doubted: BTreeSet<Key>,
    /// Some segment says that it has a synced record.
    has_synced: bool,
    /// The newest segment that has a record.
    last_used: Option<u32>,
    previous: Option<Previous>,
}

/// The segment that was read last.
struct Previous {
    number: u32,
    headers: Vec<Header>,
    has_hole: bool,
}

impl Previous {
    /// A link that was made while its end could not be read covers only some of its records.
    fn fits(&self, link: Link) -> bool {
        let mut partial = self.headers.iter().scan(Link::EMPTY, |link, header| {
            *link = link.then([header]);
            Some(*link)
        });
        self.has_hole
            || [Link::EMPTY, Link::EMPTY.then(&self.headers)].contains(&link)
            || partial.any(|it| it == link)
    }
}

impl Replay {
    fn lose_segment(&mut self, number: u32, may_pass: bool) {
        if may_pass {
            self.index.unread_tails.insert(number, UnreadTail { len: None, deadline_ms: u64::MAX });
        }
        self.index.add_segment(number, Arc::new(Unreadable));
        self.note_hole(number, 0);
    }

    fn note_hole(&mut self, number: u32, offset: u32) {
        self.holes += 1;
        self.damaged.insert(tail(number, offset));
        self.last_hole = self.last_hole.max(Some(number));
    }

    fn before(&self, number: u32) -> Option<&Previous> {
        self.previous.as_ref().filter(|previous| previous.number + 1 == number)
    }

    /// The link for a segment that has no record yet.
    fn link_for(&self, number: u32) -> Link {
        Link::EMPTY.then(self.before(number).into_iter().flat_map(|it| &it.headers))
    }

    /// Notices if the segment before is not the one that this one followed, but an old copy.
    fn check_link(&mut self, number: u32, link: Link) {
        if !self.before(number).is_none_or(|it| it.fits(link)) {
            self.note_hole(number - 1, 0);
        }
    }

    fn apply(&mut self, number: u32, len: u32, contents: &Contents) {
        if let Some(first) = contents.records.first() {
            self.check_link(number, Link(first.header.synced));
            self.last_used = Some(number);
        }
        for (nth, RecoveredRecord { offset, header, is_sound }) in
            contents.records.iter().enumerate()
        {
            if nth.is_multiple_of(AHEAD) {
                self.index
                    .expect(contents.records[nth..].iter().take(AHEAD).map(|it| &it.header.key));
            }
            let is_outranked = !self.index.apply(*offset, header) && header.kind.has_value();
            self.index.extensions.note(header);
            if !is_sound && !is_outranked {
                self.index.lose(&header.key);
            }
            self.doubted.extend((header.kind == Kind::Doubt).then_some(header.key));
        }
        self.has_synced |= contents.synced > FIRST_OFFSET;
        let has_hole = contents.end < contents.synced;
        if has_hole {
            self.note_hole(number, contents.end);
        }
        if has_hole && contents.has_unread_tail {
            let deadline_ms = contents.latest_deadline_ms(self.segment_ms);
            self.index.unread_tails.insert(number, UnreadTail { len: Some(len), deadline_ms });
        }
        let headers = contents.records.iter().map(|record| record.header).collect();
        self.previous = Some(Previous { number, headers, has_hole });
    }
}

pub async fn recover<E: Storage + Clock>(
    files: &Files<E>,
    segment_ms: u64,
    keys: Keys,
) -> Result<Recovered<E::Blob>, Error> {
    let (mut numbers, mut indexed) = (Vec::new(), BTreeSet::new());
    for file in files.list().await? {
        match file {
            File::Segment(number) => numbers.push(number),
            File::Index(number) => _ = indexed.insert(number),
        }
    }
    let mut records = 0;
    for &number in &indexed {
        let len = open_index(files, number).await?.map_or(0, |(_, len)| len);
        records += (len as usize / HEADER_BYTES).min(1 << ENTRY_BITS);
    }
    let mut replay = Replay { segment_ms, index: Index::new(keys, records), ..Replay::default() };
    // Segments are numbered without gaps, and an index file goes before its segment does.
    let bounds = BoundsFile::open(files).await?;
    let owed = bounds.get().first..bounds.get().end;
    let ends = owed.clone().take(1).chain(owed.clone().next_back());
    let known: BTreeSet<u32> = numbers.iter().chain(&indexed).copied().chain(ends).collect();
    if let (Some(first), Some(last)) = (known.first(), known.last()) {
        replay.holes += u64::from(last - first) + 1 - numbers.len() as u64;
        replay.last_hole = (*first..=*last).rfind(|number| numbers.binary_search(number).is_err());
        replay.damaged.insert(tail(*first, 0).start..tail(*last, 0).end);
        numbers.iter().for_each(|number| replay.damaged.remove(tail(*number, 0)));
    }
    let last = match (numbers.last().copied(), known.last().copied()) {
        (Some(segment), Some(any)) if segment == any => segment,
        (_, any) => any.map_or(owed.start, |number| number + 1),
    };
    for number in numbers.into_iter().filter(|number| *number != last) {
        let (blob, len) = match files.try_segment(number).await? {
            Opened::File(blob, len) => (blob, len),
            Opened::BadHeader { may_pass } => {
                replay.lose_segment(number, may_pass);
                continue;
            }
        };
        let index = if indexed.contains(&number) { open_index(files, number).await? } else { None };
        let mut contents = read_sealed(&*blob, index, number, len).await?;
        // A segment holds a record, and is synced to its end, before the next one is made.
        contents.synced = contents.synced.max(len).max(FIRST_OFFSET + 1);
        replay.index.add_segment(number, blob);
        replay.apply(number, len, &contents);
    }
    let mut open = recover_last(files, last, owed.contains(&last), &mut replay).await?;
    if bounds.is_missing() && (replay.has_synced || last > 0) {
        // Segments may be gone from either end. A gap in the numbers tells later openings so.
        replay.note_hole(open.number + 1, 0);
        replay.index.extensions.is_forgotten = true;
        open = begin_segment(files, open.number + 2, &mut replay).await?;
    }
    let Replay { mut index, holes, damaged, last_hole, doubted, last_used, .. } = replay;
    index.extensions = index.extensions.merge(bounds.get().extensions);
    if let Some(segment) = last_hole {
        index.extensions.note_hole(segment);
        // Bounds that do not know the newest segment may be an old copy too.
        index.extensions.is_forgotten |= last_used.is_some_and(|number| number >= owed.end);
    }
    index.make_up_for_lost_extensions();
    // An index file would bring these back as if they were sound.
    for key in doubted {
        if let Some(found) = index.find(&key)
            && found.read().await?.is_none()
        {
            index.lose(&key);
        }
    }
    if !index.unread_tails.is_empty() {
        // An outage may have outlasted the restart, and no key is known whose read would show it.
        index.outage.note_failure();
    }
    let damage = holes + index.lost().len() as u64;
    let scars = bounds.scars.get();
    let is_old = damaged.iter().all(|hole| scars.gaps(hole).next().is_none());
    index.is_marked_whole = bounds.get().is_whole && is_old && index.lost().len() == 0;
    index.note_scars(&scars | &damaged);
    // An old copy of the segments uses those places again.
    index.scars.remove(tail(open.number, 0).start..u64::MAX);
    Ok(Recovered { index, open, indexed, bounds, damage })
}

/// Cuts off the torn tail, and syncs the rest: it may have been read from the page cache.
async fn recover_last<E: Storage + Clock>(
    files: &Files<E>,
    number: u32,
    had_a_record: bool,
    replay: &mut Replay,
) -> Result<OpenSegment<E::Blob>, Error> {
    let (blob, len) = match files.try_segment(number).await? {
        Opened::File(blob, len) => (blob, len),
        Opened::BadHeader { may_pass } => {
            replay.lose_segment(number, may_pass);
            return begin_segment(files, number + 1, replay).await;
        }
    };
    let mut contents = read_segment(&*blob, number, len, Vec::new()).await?;
    if contents.has_bad_sector {
        // A write beside a bad sector may fail too, so this file takes no more.
        blob.sync().await?;
        replay.index.add_segment(number, blob);
        replay.apply(number, len, &contents);
        return begin_segment(files, number + 1, replay).await;
    }
    contents.synced = contents.synced.max(FIRST_OFFSET + u32::from(had_a_record));
    if let Some(torn) = contents.first_torn() {
        contents.end = contents.records[torn].offset;
        contents.records.truncate(torn);
    }
    let link = replay.link_for(number);
    replay.index.add_segment(number, blob.clone());
    replay.apply(number, len, &contents);
    if len > 0 {
        // After a failed sync Linux keeps the pages readable but calls them clean, so a sync alone
        // would not save them.
        for offset in (contents.synced..contents.end).step_by(WINDOW_BYTES as usize) {
            let bytes = blob.read(offset, WINDOW_BYTES.min(contents.end - offset)).await?;
            blob.write_at(offset.into(), bytes, WriteOptions::default()).await?;
        }
        blob.resize(contents.end.max(contents.synced).min(len).into()).await?;
        blob.sync().await?;
    }
    if contents.end < contents.synced {
        // Nothing written after a hole could be found again.
        return begin_segment(files, number + 1, replay).await;
    }
    Ok(OpenSegment::new(number, blob, link, contents.records.iter().map(|record| record.header)))
}

async fn begin_segment<E: Storage + Clock>(
    files: &Files<E>,
    number: u32,
    replay: &mut Replay,
) -> Result<OpenSegment<E::Blob>, Error> {
    let (blob, _) = files.open(File::Segment(number)).await?;
    replay.index.add_segment(number, blob.clone());
    Ok(OpenSegment::new(number, blob, replay.link_for(number), []))
}

/// An index file and its length.
type IndexFile = (Arc<dyn Source>, u64);

/// What an opening has to go by, of one segment.
pub struct SegmentFiles {
    pub number: u32,
    /// `None` if the file is gone, or its own header is damaged.
    pub source: Option<Arc<dyn Source>>,
    pub len: u32,
    pub index: Option<IndexFile>,
}

impl SegmentFiles {
    /// Where the records end that an opening would find after a reboot, also without the index file.
    /// The scrub itself reads those at the `scrubbed` offsets.
    pub async fn legible_end(self, scrubbed: &BTreeSet<u32>) -> Result<u32, Error> {
        let Some(source) = self.source.map(Uncached) else { return Ok(0) };
        // This read also checks the file's own header.
        if self.len > FIRST_OFFSET && source.read_if_sound(0, 1).await?.is_none() {
            return Ok(0);
        }
        let index = self.index.map(|(file, len)| (Arc::new(Uncached(file)) as _, len));
        let has_index = index.is_some();
        let Contents { mut records, end, .. } =
            read_sealed(&source, index, self.number, self.len).await?;
        records.retain(|it| has_index && it.offset < end && !scrubbed.contains(&it.offset));
        let place = |record: &RecoveredRecord| record.offset / HEADERS_BYTES;
        for near in records.chunk_by(|one, next| place(one) == place(next)) {
            let (first, last) = (near[0].offset, near[near.len() - 1].offset);
            let bytes = source.read_if_sound(first, last - first + HEADER_BYTES as u32).await?;
            let is_legible = |&RecoveredRecord { offset, header, .. }| {
                let (at, from) = (Position { segment: self.number, offset }, offset - first);
                let bytes = bytes.as_ref().map(|it| &it[from as usize..][..HEADER_BYTES]);
                bytes.and_then(|it| Header::decode(it, at)) == Some(header)
            };
            if !near.iter().all(is_legible) {
                return Ok(first);
            }
        }
        Ok(end)
    }

    pub async fn read(self) -> Result<Option<Contents>, Error> {
        let Some(source) = self.source else { return Ok(None) };
        read_sealed(&*source, self.index, self.number, self.len).await.map(Some)
    }
}

/// `None` if the file's own header is damaged.
pub async fn open_index<E: Storage + Clock>(
    files: &Files<E>,
    segment: u32,
) -> Result<Option<IndexFile>, Error> {
    match files.open(File::Index(segment)).await {
        Ok((blob, len)) => Ok(Some((blob, len))),
        Err(cause) if is_damage(&cause) => Ok(None),
        Err(cause) => Err(cause),
    }
}

/// Takes from the index file all that it lists, and reads only what lies beyond. How much it lists
/// must not depend on the segment's length: an examination knows only what that should be.
async fn read_sealed(
    source: &dyn Source,
    index: Option<IndexFile>,
    segment: u32,
    len: u32,
) -> Result<Contents, Error> {
    let mut records = read_index(index, segment).await?;
    if let Some(&RecoveredRecord { offset, header, .. }) = records.last()
        && let Ok(bytes) = source.read(offset, HEADER_BYTES as u32).await
    {
        match Header::decode(&bytes, Position { segment, offset }) {
            Some(found) if found == header => {}
            // The two files come from different copies of the store.
            Some(_) => records.clear(),
            // Or they may, and then no record is where the index file says.
            None => {
                for record in records.iter_mut().filter(|it| it.header.value_bytes > 0) {
                    let at = Position { segment, offset: record.offset };
                    let bytes = source.read(at.offset, HEADER_BYTES as u32).await;
                    record.is_sound =
                        bytes.ok().is_none_or(|it| Header::decode(&it, at) == Some(record.header));
                }
            }
        }
    }
    let Some(end) = records.last().map(RecoveredRecord::end).filter(|end| *end >= len) else {
        return read_segment(source, segment, len, records).await;
    };
    for record in records.iter_mut().filter(|record| record.header.value_bytes > 0) {
        record.is_sound &= record.end() <= len;
    }
    Ok(Contents { records, end: len, synced: end, has_bad_sector: false, has_unread_tail: false })
}

/// A sealed segment's records, as far as its index file is legible.
async fn read_index(index: Option<IndexFile>, segment: u32) -> Result<Vec<RecoveredRecord>, Error> {
    let Some((blob, len)) = index else { return Ok(Vec::new()) };
    let bytes = blob.read_if_sound(0, len.min(MOST_INDEX_BYTES) as u32).await?;
    let (mut records, mut offset) = (Vec::new(), FIRST_OFFSET);
    for bytes in bytes.unwrap_or_default().chunks(HEADER_BYTES) {
        let Some(header) = Header::decode(bytes, Position { segment, offset }) else { break };
        records.push(RecoveredRecord { offset, header, is_sound: true });
        offset += header.record_bytes();
    }
    Ok(records)
}

/// Reads and checks the records that follow `records`, until one has no legible header.
async fn read_segment(
    source: &dyn Source,
    segment: u32,
    len: u32,
    mut records: Vec<RecoveredRecord>,
) -> Result<Contents, Error> {
    let mut window =
        Window { source, len, start: 0, bytes: Bytes::new(), bad_before: 0, has_failed: false };
    let mut synced = decode_marks(segment, window.read(0, FIRST_OFFSET).await?);
    let mut offset = records.last().map_or(FIRST_OFFSET, RecoveredRecord::end);
    let mut has_unread_tail;
    loop {
        let bytes = window.read(offset, HEADER_BYTES as u32).await?;
        has_unread_tail = bytes.is_empty() && offset < len;
        let Some(header) = Header::decode(bytes, Position { segment, offset }) else { break };
        if offset > FIRST_OFFSET {
            synced = synced.max(header.synced);
        }
        if offset + header.record_bytes() > len {
            break;
        }
        let value = window.read(offset + HEADER_BYTES as u32, header.value_bytes).await?;
        records.push(RecoveredRecord { offset, header, is_sound: header.matches(value) });
        offset += header.record_bytes();
    }
    // What cannot be read may have been synced.
    let synced = if window.has_failed { synced.max(len) } else { synced };
    Ok(Contents {
        records,
        end: offset,
        synced,
        has_bad_sector: window.has_failed,
        has_unread_tail,
    })
}

/// Reads a file from front to back in large pieces.
struct Window<'a> {
    source: &'a dyn Source,
    len: u32,
    start: u32,
    bytes: Bytes,
    /// A large piece that ended here could not be read, so up to here it reads no more than it must.
    bad_before: u32,
    has_failed: bool,
}

impl Window<'_> {
    /// Up to `count` bytes; fewer at the end of the file, and none if they cannot be read.
    async fn read(&mut self, offset: u32, count: u32) -> Result<&[u8], Error> {
        let offset = offset.min(self.len);
        let count = count.min(self.len - offset);
        if offset + count > self.start + self.bytes.len() as u32 {
            let mut bytes = None;
            if offset >= self.bad_before {
                let ahead = count.max(WINDOW_BYTES).min(self.len - offset);
                bytes = self.source.read(offset, ahead).await.ok();
                self.bad_before = if bytes.is_none() { offset + ahead } else { 0 };
            }
            if bytes.is_none() {
                bytes = self.source.read_if_sound(offset, count).await?;
            }
            self.has_failed |= bytes.is_none();
            let Some(bytes) = bytes else { return Ok(&[]) };
            (self.start, self.bytes) = (offset, bytes);
        }
        Ok(&self.bytes[(offset - self.start) as usize..][..count as usize])
    }
}
