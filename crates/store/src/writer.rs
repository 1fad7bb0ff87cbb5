//! The one task that changes a segment store's files. Whatever queues up during a sync shares the
//! next.

mod outage;
mod rescue;

pub use outage::Outage;

use crate::{
    Config, Error, Key,
    bounds::{Bounds, BoundsFile},
    files::{File, Files, INDEXED_FROM_BYTES},
    index::{ENTRY_BITS, Found},
    record::{FIRST_OFFSET, HEADER_BYTES, Header, Kind, Link, MARK_BYTES, Position, encode_mark},
    recover::{Contents, SegmentFiles},
    scars::tail,
    store::Shared,
};
use bytes::Bytes;
use commonware_runtime::{Blob, Clock, Error as DiskError, IoBuf, Storage, WriteOptions};
use futures::future::{Either, poll_immediate, select};
use std::{
    collections::BTreeSet,
    ops::Range,
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::{Duration, SystemTime},
};
use tokio::sync::{mpsc, oneshot};

/// With their headers, this many records still fit one vectored write.
const BATCH_RECORDS: usize = 500;
const BATCH_BYTES: u64 = 4 << 20;
/// Bounds the headers that are kept in memory for the index file. One more batch still has slots.
const SEGMENT_RECORDS: usize = (1 << ENTRY_BITS) - 2 * BATCH_RECORDS;
/// Leaves room for one more batch below 2³².
const MAX_SEGMENT_BYTES: u64 = 1 << 30;
/// How often the folder is listed, to see whether a segment has been removed.
const WATCH_PAUSE: Duration = Duration::from_secs(2);

pub type Reply<T> = oneshot::Sender<Result<T, Error>>;

pub enum Request {
    /// Answers whether the record's key is present afterwards.
    Append { record: Option<QueuedRecord>, sync: bool, reply: Reply<bool> },
    /// Answers once the disk says whether the segment store is whole.
    Settle { reply: Reply<()> },
    /// Forgets some expired records. Answers with the last segment that is worth retiring, and
    /// whether that was all.
    Expire { now_ms: u64, reply: Reply<(Option<u32>, bool)> },
    /// Retires the oldest segment unless it comes after `through`, and answers with the bytes
    /// freed.
    Retire { through: u32, reply: Reply<Option<u64>> },
    /// Answers with a segment's files as an opening would find them.
    Probe { segment: u32, reply: Reply<Option<SegmentFiles>> },
    /// Copies forward the records that begin at `offsets`, and answers whether none is left.
    Rescue { segment: u32, offsets: Range<u32>, reply: Reply<bool> },
    /// Answers with the files of a segment that has an unread tail, and where that begins.
    Reopen { segment: u32, reply: Reply<Option<(SegmentFiles, u32)>> },
    /// Takes in the records of that tail.
    Revive { segment: u32, contents: Contents, reply: Reply<()> },
}

#[derive(Clone)]
pub struct QueuedRecord {
    header: Header,
    value: Bytes,
}

impl QueuedRecord {
    pub fn new(kind: Kind, key: Key, value: Bytes, deadline_ms: u64) -> Self {
        let (value_bytes, value_checksum) = (value.len() as u32, crc32fast::hash(&value));
        let header = Header { kind, key, deadline_ms, value_bytes, value_checksum, synced: 0 };
        Self { header, value }
    }
}

/// The segment that takes new records.
pub struct OpenSegment<B> {
    pub number: u32,
    blob: Arc<B>,
    len: u32,
    synced: u32,
    /// The highest mark written since opening.
    marked: u32,
    /// The highest mark synced since opening.
    vouched: u32,
    marks_written: u64,
    /// Its index file so far.
    headers: Vec<u8>,
    first_deadline_ms: Option<u64>,
    /// That of its first record which is not kept for good.
    first_expiry_ms: Option<u64>,
    /// What its first record says of the segment before it.
    link: Link,
    /// What the next segment will say of this one.
    next_link: Link,
    /// It looks damaged, and has been kept only because the disk read nothing at all.
    is_in_doubt: bool,
}

impl<B: Blob> OpenSegment<B> {
    /// A segment that holds `headers`' records, all synced.
    pub fn new(
        number: u32,
        blob: Arc<B>,
        link: Link,
        headers: impl IntoIterator<Item = Header>,
    ) -> Self {
        let mut open = Self {
            number,
            blob,
            len: FIRST_OFFSET,
            synced: FIRST_OFFSET,
            marked: FIRST_OFFSET,
            vouched: FIRST_OFFSET,
            marks_written: 0,
            headers: Vec::new(),
            first_deadline_ms: None,
            first_expiry_ms: None,
            link,
            next_link: Link::EMPTY,
            is_in_doubt: false,
        };
        headers.into_iter().for_each(|header| _ = open.place(&header));
        open.synced = open.len;
        open
    }

    /// Gives the next record its room, and returns its encoded header.
    fn place(&mut self, header: &Header) -> [u8; HEADER_BYTES] {
        let encoded = header.encode(Position { segment: self.number, offset: self.len });
        self.headers.extend(encoded);
        self.next_link = self.next_link.then([header]);
        self.len += header.record_bytes();
        if header.kind.has_value() {
            self.first_deadline_ms.get_or_insert(header.deadline_ms);
            if header.deadline_ms < u64::MAX {
                self.first_expiry_ms.get_or_insert(header.deadline_ms);
            }
        }
        encoded
    }

    fn has_room(&self, config: &Config, records: &[QueuedRecord]) -> bool {
        let fits = |QueuedRecord { header, .. }: &QueuedRecord| {
            let expires = header.deadline_ms < u64::MAX;
            let first_ms = if expires { self.first_expiry_ms } else { self.first_deadline_ms };
            let first_ms = first_ms.unwrap_or(u64::MAX);
            !header.kind.has_value()
                || header.deadline_ms <= first_ms.saturating_add(config.segment_ms)
        };
        self.headers.is_empty()
            || u64::from(self.len) < config.segment_bytes.min(MAX_SEGMENT_BYTES)
                && self.headers.len() < SEGMENT_RECORDS * HEADER_BYTES
                && records.iter().all(fits)
    }

    /// Writes `records`. If nothing older awaits a sync, writing and syncing are one system call.
    async fn write(&mut self, records: &[QueuedRecord], sync: bool) -> Result<(), DiskError> {
        let (offset, fused) = (self.len, sync && self.synced == self.len);
        let mut parts = Vec::with_capacity(2 * records.len());
        for record in records {
            let synced = if self.len == FIRST_OFFSET { self.link.0 } else { self.synced };
            let header = Header { synced, ..record.header };
            parts.push(IoBuf::from(self.place(&header).to_vec()));
            parts.push(IoBuf::from(record.value.clone()));
        }
        let options = if fused { WriteOptions::SYNC } else { WriteOptions::default() };
        self.blob.write_at(offset.into(), parts, options).await?;
        if fused {
            self.synced = self.len;
        }
        Ok(())
    }

    async fn sync(&mut self) -> Result<(), DiskError> {
        if self.synced < self.len {
            self.blob.sync().await?;
            self.synced = self.len;
        }
        Ok(())
    }

    /// Notes how much is synced. The note is true whenever it lands, so its own sync is optional.
    async fn mark(&mut self, sync: bool) -> Result<(), DiskError> {
        let (done, options) = match sync {
            true => (self.vouched, WriteOptions::SYNC),
            false => (self.marked, WriteOptions::default()),
        };
        if done < self.synced {
            let offset = self.marks_written % 2 * MARK_BYTES as u64;
            let mark = encode_mark(self.number, self.synced).to_vec();
            self.blob.write_at(offset, mark, options).await?;
            self.marked = self.synced;
            if sync {
                self.vouched = self.synced;
            }
            self.marks_written += 1;
        }
        Ok(())
    }
}

#[derive(Default)]
struct Batch {
    records: Vec<QueuedRecord>,
    bytes: u64,
    sync: bool,
    /// Each with its record's place in `records`.
    replies: Vec<(Option<usize>, Reply<bool>)>,
}

impl Batch {
    fn push(&mut self, record: QueuedRecord) -> usize {
        self.bytes += u64::from(record.header.record_bytes());
        self.records.push(record);
        self.records.len() - 1
    }

    fn is_full(&self, config: &Config) -> bool {
        self.records.len().max(self.replies.len()) >= BATCH_RECORDS
            || self.bytes >= BATCH_BYTES.min(config.segment_bytes).max(1)
    }
}

pub struct Writer<E: Storage> {
    pub files: Files<E>,
    pub config: Config,
    pub shared: Arc<Shared>,
    pub open: OpenSegment<E::Blob>,
    pub indexed: BTreeSet<u32>,
    pub bounds: BoundsFile,
    /// The first failure. Nothing is written after it.
    pub failure: Option<Error>,
    /// How often the open segment was given up for damage since the last pruning.
    pub rescues: u32,
}

impl<E: Storage + Clock> Writer<E> {
    /// Serves requests until every handle on the segment store is gone.
    pub async fn run(mut self, mut requests: mpsc::Receiver<Request>) {
        let (mut batch, mut removed) = (Batch::default(), BTreeSet::new());
        let mut watch = Box::pin(self.files.context.sleep(WATCH_PAUSE));
        let mut crowded_at = None;
        loop {
            // A store that is never idle must look too.
            if poll_immediate(&mut watch).await.is_some() {
                self.look(&mut removed).await;
                watch.set(self.files.context.sleep(WATCH_PAUSE));
            }
            let request = match requests.try_recv() {
                Ok(request) => request,
                Err(_) if !batch.replies.is_empty() => {
                    if let Some(rest) = self.rest_after(crowded_at.take()) {
                        self.files.context.sleep(rest).await;
                        continue;
                    }
                    let (began, is_shared) =
                        (self.files.context.current(), batch.replies.len() > 1);
                    let is_synced = batch.sync;
                    self.commit(&mut batch).await;
                    crowded_at =
                        (is_synced && (is_shared || !requests.is_empty())).then_some(began);
                    continue;
                }
                Err(_) => {
                    _ = self.attempt(async |writer| writer.settle().await).await;
                    _ = self.attempt(async |writer| writer.open.mark(false).await).await;
                    match select(pin!(requests.recv()), &mut watch).await {
                        Either::Left((Some(request), _)) => request,
                        Either::Left((None, _)) => return,
                        Either::Right(_) => {
                            self.look(&mut removed).await;
                            watch.set(self.files.context.sleep(WATCH_PAUSE));
                            continue;
                        }
                    }
                }
            };
            self.shared.metrics.queued.set(requests.len() as i64);
            self.serve(request, &mut batch).await;
        }
    }

    /// What is left of the gap after a sync that began then.
    fn rest_after(&self, began: Option<SystemTime>) -> Option<Duration> {
        let gap = self.shared.sync_gap.get()?;
        gap.checked_sub(self.files.context.current().duration_since(began?).ok()?)
    }

    /// Looks for what no request would show. `removed` are the segments that were gone last time.
    async fn look(&mut self, removed: &mut BTreeSet<u32>) {
        self.suspect_removed_segments(removed).await;
        _ = self.attempt(async |writer| writer.leave_doubted_segment().await).await;
        _ = self.attempt(async |writer| writer.follow_outage().await).await;
        let index = self.shared.index.lock();
        let is_due = index.has_unread() || index.outage == Outage::Ending;
        self.shared.is_reread_due.store(is_due, Ordering::Relaxed);
    }

    async fn serve(&mut self, request: Request, batch: &mut Batch) {
        match request {
            Request::Append { record, sync, reply } => {
                if let Some(extension) = record.as_ref().and_then(|it| self.extension_for(it)) {
                    batch.push(extension);
                }
                let place = record.map(|record| batch.push(record));
                batch.replies.push((place, reply));
                batch.sync |= sync;
                if batch.is_full(&self.config) {
                    self.commit(batch).await;
                }
            }
            Request::Settle { reply } => {
                _ = reply.send(self.attempt(async |writer| writer.settle().await).await);
            }
            Request::Expire { now_ms, reply } => {
                self.rescues = 0;
                self.commit(batch).await;
                let mut index = self.shared.index.lock();
                let is_done = index.expire(now_ms);
                self.shared.is_scrub_due.fetch_or(is_done, Ordering::Relaxed);
                let soon_ms = now_ms.saturating_add(self.config.segment_ms).min(u64::MAX - 1);
                _ = reply.send(Ok((index.worth_retiring(now_ms, soon_ms), is_done)));
            }
            Request::Retire { through, reply } => {
                self.commit(batch).await;
                _ = reply.send(self.attempt(async move |w| w.retire(through).await).await);
            }
            Request::Probe { segment, reply } => {
                // It changes nothing, so its failure stops nothing.
                let probed = self.probe(segment).await;
                _ = reply.send(probed.map_err(|cause| Error::disk(&self.config.name, &cause)));
            }
            Request::Rescue { segment, offsets, reply } => {
                self.commit(batch).await;
                _ = reply.send(self.attempt(async move |w| w.rescue(segment, offsets).await).await);
            }
            Request::Reopen { segment, reply } => {
                _ = reply.send(Ok(self.reopen(segment).await.ok().flatten()));
            }
            Request::Revive { segment, contents, reply } => {
                self.commit(batch).await;
                _ = reply
                    .send(self.attempt(async move |w| w.revive(segment, contents).await).await);
            }
        }
    }

    /// If a hole took this put, a forgotten record of its key would come back and hide the loss. So
    /// the put also counts as an extension of that record, which no hole takes back. The extension
    /// goes first, so that no crash keeps the put without it.
    fn extension_for(&self, QueuedRecord { header, .. }: &QueuedRecord) -> Option<QueuedRecord> {
        (header.kind == Kind::Put && self.shared.index.lock().could_come_back(&header.key))
            .then(|| QueuedRecord::new(Kind::Extend, header.key, Bytes::new(), header.deadline_ms))
    }

    fn copy(&self, found: &Found, value: Bytes, batch: &mut Batch) {
        if let Some(origin) = self.shared.index.lock().origin_to_name(&found.key) {
            batch.push(QueuedRecord::new(Kind::Doubt, origin.as_origin(), Bytes::new(), 0));
        }
        batch.push(QueuedRecord::new(Kind::Copy, found.key, value, found.deadline_ms));
    }

    /// Runs `change` unless one has failed before. A failed sync may have lost pages that a second
    /// sync would then report as written, so there is no retry.
    async fn attempt<T>(
        &mut self,
        change: impl AsyncFnOnce(&mut Self) -> Result<T, DiskError>,
    ) -> Result<T, Error> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        change(self).await.map_err(|cause| {
            let failure = Error::disk(&self.config.name, &cause);
            tracing::error!("{failure}");
            self.failure.insert(failure).clone()
        })
    }

    /// Leaves on the disk what the next opening needs, to notice the loss of anything synced.
    pub async fn settle(&mut self) -> Result<(), DiskError> {
        self.settle_from(self.bounds.get().first).await
    }

    async fn settle_from(&mut self, first: u32) -> Result<(), DiskError> {
        let (is_marked, is_whole, extensions, scars) = {
            let mut index = self.shared.index.lock();
            if let Some(retired) = self.bounds.get().first.checked_sub(1) {
                index.scars.remove(0..tail(retired, 0).end);
            }
            (index.is_marked_whole, index.is_whole(), index.extensions, index.scars.clone())
        };
        if is_marked {
            self.open.mark(true).await?;
        }
        // Until the store is whole, a scar could hide the only sign of a loss.
        if is_whole && scars != self.bounds.scars.get() {
            // What replaced the records in it must outlast a power cut too.
            self.open.sync().await?;
            self.bounds.scars.set(&self.files, &scars).await?;
        }
        let end = self.open.number + u32::from(self.open.synced > FIRST_OFFSET);
        self.bounds.set(&self.files, Bounds { first, end, is_whole, extensions }).await
    }

    async fn commit(&mut self, batch: &mut Batch) {
        let Batch { records, sync, replies, .. } = std::mem::take(batch);
        let present = self.attempt(async move |writer| writer.append(&records, sync).await).await;
        for (place, reply) in replies {
            let answer = present.as_ref().map(|present| place.is_none_or(|place| present[place]));
            _ = reply.send(answer.map_err(Error::clone));
        }
    }

    /// Writes, syncs, and only then shows the records to readers (R3).
    async fn append(
        &mut self,
        records: &[QueuedRecord],
        sync: bool,
    ) -> Result<Vec<bool>, DiskError> {
        if !records.is_empty() {
            self.leave_doubted_segment().await?;
            if !self.open.has_room(&self.config, records) {
                self.seal().await?;
            }
        }
        let mut offset = self.open.len;
        if !records.is_empty() {
            self.open.write(records, sync).await?;
            let mut index = self.shared.index.lock();
            records.iter().for_each(|record| index.extensions.note(&record.header));
        }
        if sync {
            self.open.sync().await?;
            self.settle().await?;
            self.shared.metrics.syncs.inc();
        }
        let mut index = self.shared.index.lock();
        let apply = |QueuedRecord { header, .. }: &QueuedRecord| {
            let present = index.apply(offset, header);
            offset += header.record_bytes();
            present
        };
        Ok(records.iter().map(apply).collect())
    }

    /// Finishes the open segment and starts the next.
    async fn seal(&mut self) -> Result<(), DiskError> {
        self.open.sync().await?;
        if self.bounds.is_missing() {
            self.settle().await?;
        }
        self.open.mark(false).await?;
        let number = self.open.number;
        // A crash may have left one, and it or the segment may have been damaged since.
        if self.indexed.remove(&number) {
            self.files.remove(File::Index(number)).await?;
        }
        if self.open.len >= INDEXED_FROM_BYTES {
            let (index, _) = self.files.open(File::Index(number)).await?;
            self.indexed.insert(number);
            let headers = std::mem::take(&mut self.open.headers);
            index.write_at(0, headers, WriteOptions::SYNC).await?;
        }
        let (blob, _) = self.files.open(File::Segment(number + 1)).await?;
        self.shared.index.lock().add_segment(number + 1, blob.clone());
        self.open = OpenSegment::new(number + 1, blob, self.open.next_link, []);
        Ok(())
    }

    /// Copies the oldest segment's live records to the newest, and removes it. One that is held for
    /// the sake of something unread stays.
    async fn retire(&mut self, through: u32) -> Result<Option<u64>, DiskError> {
        let oldest = self.shared.index.lock().oldest_segment();
        let Some(oldest) = oldest.filter(|oldest| *oldest <= through) else { return Ok(None) };
        if self.shared.index.lock().first_held(self.config.segment_bytes) == Some(oldest) {
            return Ok(None);
        }
        if oldest == self.open.number {
            self.seal().await?;
        }
        let live = self.shared.index.lock().live_in(oldest);
        let mut batch = Batch::default();
        let mut moved_bytes = 0;
        for found in live {
            let Some(value) = found.read().await? else {
                self.shared.drop_damaged(&found);
                continue;
            };
            moved_bytes += u64::from(found.bytes);
            self.copy(&found, value, &mut batch);
            if batch.is_full(&self.config) {
                // Synced, or a power cut could put a record back behind a listing's cursor.
                self.append(&std::mem::take(&mut batch).records, true).await?;
            }
        }
        // Also syncs any unsynced put that replaced a record which is about to go.
        self.append(&batch.records, true).await?;
        {
            // A read may have failed meanwhile, or a record may have come back.
            let mut index = self.shared.index.lock();
            let is_held = index.first_held(self.config.segment_bytes) == Some(oldest);
            if is_held || !index.live_in(oldest).is_empty() {
                return Ok(None);
            }
            index.give_up(oldest);
        }
        let next = self.shared.index.lock().second_segment().unwrap_or(self.open.number);
        // With the index files of segments that were lost.
        while let Some(&number) = self.indexed.first().filter(|number| **number < next) {
            self.files.remove(File::Index(number)).await?;
            self.indexed.remove(&number);
        }
        // The segment may hold the only sign of a loss.
        self.settle_from(next).await?;
        self.files.remove(File::Segment(oldest)).await?;
        Ok(Some(self.shared.index.lock().remove_oldest() - moved_bytes))
    }
}
