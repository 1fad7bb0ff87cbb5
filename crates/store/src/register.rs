//! One value that must never quietly go back to an older one: the record of votes (R10, R12).
//!
//! The value is appended to two files at once, whose syncs overlap. [`twins`](crate::twins) has their
//! bytes, and says how damage is told from a torn write. A pair of files is a *generation*. When it is
//! full, and at every opening, the next one is written whole, and then the old one is removed. A copy
//! of the folders can bring old generations back, so an opening looks for the newest that was finished.

use crate::{
    Config, Error, MAX_VALUE_BYTES,
    files::{File, Files, Opened, Source},
    room::outage::{PAUSE, WARN_EVERY},
    twins::{self, Contents},
    writer::Reply,
};
use bytes::Bytes;
use commonware_runtime::{
    Blob, Clock, Error as DiskError, Metrics, Spawner, Storage, WriteOptions,
};
use futures::future::try_join;
use parking_lot::Mutex;
use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};
use tokio::sync::{mpsc, oneshot};

/// How often a file that cannot be read is tried, if the other seems to be enough. That one may be an
/// old copy, and nothing but the first can show it.
const TRIES_FOR_ONE_FILE: u64 = 10;

/// A durable value, kept in the partition [`Config::name`] and in another with `-copy` added. The
/// sizes of its files follow from the value's, and not from the [`Config`].
#[derive(Clone)]
pub struct Register {
    value: Arc<Mutex<Option<Bytes>>>,
    is_damaged: bool,
    requests: mpsc::Sender<(Request, Reply<()>)>,
}

enum Request {
    Write(Bytes),
    Mend { is_replaced: bool },
}

impl Register {
    /// Opens it. Unless it is damaged, both files then hold the newest value, and are sound. What
    /// cannot be read counts as damage.
    ///
    /// Its writer is spawned on `context`, so the task that made `context` must outlive it.
    pub async fn open<E: Storage + Spawner + Clock + Metrics>(
        context: E,
        config: Config,
    ) -> Result<Self, Error> {
        Self::open_as(context, config, false).await
    }

    /// The same, but no failed read counts as damage. It waits instead, for ever if need be, and
    /// meanwhile overwrites and removes nothing.
    pub async fn open_when_readable<E: Storage + Spawner + Clock + Metrics>(
        context: E,
        config: Config,
    ) -> Result<Self, Error> {
        Self::open_as(context, config, true).await
    }

    async fn open_as<E: Storage + Spawner + Clock + Metrics>(
        context: E,
        config: Config,
        waits: bool,
    ) -> Result<Self, Error> {
        let Config { name, version, .. } = config;
        let folders = [name.clone(), format!("{name}-copy")].map(|partition| Files {
            context: context.child("files"),
            partition,
            version,
        });
        let mut writer = Writer { folders, generation: 0, open: None };
        let (value, is_damaged) =
            writer.recover(waits).await.map_err(|cause| Error::disk(&name, &cause))?;
        let (value, (requests, queue)) = (Arc::new(Mutex::new(value)), mpsc::channel(1));
        let newest = value.clone();
        context.child("register").spawn(|_| writer.run(queue, newest));
        Ok(Self { value, is_damaged, requests })
    }

    /// Whether opening found that a synced write may be lost. Every opening does, until a write.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// Whether it holds no value.
    pub fn is_empty(&self) -> bool {
        self.value.lock().is_none()
    }

    /// The newest value.
    pub async fn read(&self) -> Result<Option<Bytes>, Error> {
        Ok(self.value.lock().clone())
    }

    /// Resolves once `value` is synced to both files. After a failure, every later write fails.
    pub async fn write(&self, value: Bytes) -> Result<(), Error> {
        if value.len() > MAX_VALUE_BYTES / 4 {
            return Err(Error::TooLarge(value.len()));
        }
        self.ask(Request::Write(value)).await
    }

    /// Writes the value anew if its files have been removed or overwritten, which no write would
    /// notice. Only the caller can see that other files have taken their names.
    pub async fn mend(&self, is_replaced: bool) -> Result<(), Error> {
        self.ask(Request::Mend { is_replaced }).await
    }

    async fn ask(&self, request: Request) -> Result<(), Error> {
        let (reply, answer) = oneshot::channel();
        self.requests.send((request, reply)).await.map_err(|_| Error::Closed)?;
        answer.await.map_err(|_| Error::Closed)?
    }
}

/// What the reads that failed may have hidden.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Unread {
    Nothing,
    /// The other file has a value, and shows no damage.
    OneFile,
    TheValue,
}

struct Pair<B> {
    blobs: [Arc<B>; 2],
    /// Where the blank part begins.
    end: usize,
    /// What the files should hold. To compare them is far cheaper than to judge them.
    written: [Vec<u8>; 2],
}

impl<B: Blob> Pair<B> {
    async fn append(&mut self, bytes: Vec<u8>) -> Result<(), DiskError> {
        let ([first, copy], twin) = (&self.blobs, twins::scramble(self.end, &bytes));
        for (written, new) in self.written.iter_mut().zip([&bytes, &twin]) {
            written[self.end..][..new.len()].copy_from_slice(new);
        }
        let (at, options) = (self.end as u64, WriteOptions::SYNC);
        try_join(first.write_at(at, bytes, options), copy.write_at(at, twin, options)).await?;
        Ok(())
    }
}

struct Writer<E: Storage> {
    folders: [Files<E>; 2],
    generation: u32,
    open: Option<Pair<E::Blob>>,
}

impl<E: Storage + Clock> Writer<E> {
    async fn run(
        mut self,
        mut requests: mpsc::Receiver<(Request, Reply<()>)>,
        newest: Arc<Mutex<Option<Bytes>>>,
    ) {
        let (name, mut result) = (self.folders[0].partition.clone(), Ok(()));
        while let Some((request, reply)) = requests.recv().await {
            // A failed sync may have lost pages that a second one would report as written.
            if result.is_ok() {
                let served = self.serve(request, &newest).await;
                result = served.map_err(|cause| Error::disk(&name, &cause));
            }
            _ = reply.send(result.clone());
        }
    }

    async fn serve(
        &mut self,
        request: Request,
        newest: &Mutex<Option<Bytes>>,
    ) -> Result<(), DiskError> {
        match request {
            Request::Write(value) => {
                self.write(&value).await?;
                *newest.lock() = Some(value);
            }
            Request::Mend { is_replaced } => {
                // With no files open, there is no value yet, or damage that must stay in sight.
                let (Some(value), Some(pair)) = (newest.lock().clone(), &self.open) else {
                    return Ok(());
                };
                if is_replaced || self.is_out_of_place(pair).await {
                    let name = &self.folders[0].partition;
                    tracing::warn!(
                        name,
                        "files were changed or cannot be read, and are written anew"
                    );
                    self.renew(&value).await?;
                }
            }
        }
        Ok(())
    }

    /// Whether either file is not what was written.
    async fn is_out_of_place(&self, pair: &Pair<E::Blob>) -> bool {
        for ((folder, blob), written) in self.folders.iter().zip(&pair.blobs).zip(&pair.written) {
            if folder.list().await.is_ok_and(|list| list != [File::Segment(self.generation)]) {
                return true;
            }
            let found = blob.read_if_sound(0, written.len() as u32).await.ok().flatten();
            if found.is_none_or(|found| found != *written) {
                return true;
            }
        }
        false
    }

    /// The newest value, and whether a newer one may be lost.
    async fn recover(&mut self, waits: bool) -> Result<(Option<Bytes>, bool), DiskError> {
        let (mut tries, mut tries_for_one) = (0_u64, 0);
        let Contents { value, is_damaged, .. } = loop {
            let Some((contents, unread)) = self.find_newest().await? else {
                return Ok((None, false));
            };
            tries_for_one += u64::from(unread == Unread::OneFile);
            match unread {
                _ if !waits => break contents,
                Unread::Nothing => break contents,
                Unread::OneFile if tries_for_one >= TRIES_FOR_ONE_FILE => break contents,
                Unread::TheValue if tries.is_multiple_of(WARN_EVERY) => tracing::error!(
                    "the record of votes cannot be read, so the start waits. If its files are bad \
                     for good, stop the validator and remove only the folders `{}` and `{}`",
                    self.folders[0].partition,
                    self.folders[1].partition,
                ),
                _ => {}
            }
            tries += u64::from(unread == Unread::TheValue);
            self.folders[0].context.sleep(PAUSE).await;
        };
        // What was read may be unsynced, torn, or in one file only. Damage is left where it lies,
        // so that a crash straight after opening cannot hide it.
        if let Some(value) = value.as_ref().filter(|_| !is_damaged) {
            self.renew(value).await?;
        }
        Ok((value, is_damaged))
    }

    /// Reads the newest generation that was finished, if there is any.
    async fn find_newest(&mut self) -> Result<Option<(Contents, Unread)>, DiskError> {
        let lists = [self.folders[0].list().await?, self.folders[1].list().await?];
        // A generation was surely finished if all before it are gone from either folder.
        let Some(File::Segment(finished)) =
            lists.iter().filter_map(|list| list.first().copied()).max()
        else {
            return Ok(None);
        };
        // This comes first, since a missing file is made, empty. In a folder that had none, a later
        // generation would count as finished.
        let (mut contents, mut unread) = self.read(finished).await?;
        self.generation = finished;
        let listed: BTreeSet<_> = lists.into_iter().flatten().collect();
        for &file in &listed {
            let File::Segment(later) = file else { continue };
            if later <= finished {
                continue;
            }
            let found = self.read(later).await?;
            // One that a crash interrupted still has its predecessor.
            if found.0.is_finished || !listed.contains(&File::Segment(later - 1)) {
                (self.generation, (contents, unread)) = (later, found);
            } else if found.1 != Unread::Nothing {
                unread = Unread::TheValue;
            }
        }
        Ok(Some((contents, unread)))
    }

    async fn read(&self, generation: u32) -> Result<(Contents, Unread), DiskError> {
        let (mut copies, mut has_failed) = ([Bytes::new(), Bytes::new()], false);
        for (folder, copy) in self.folders.iter().zip(&mut copies) {
            let bytes = match folder.try_segment(generation).await? {
                Opened::File(blob, len) => blob.read_if_sound(0, len).await?,
                Opened::BadHeader { may_pass } => (!may_pass).then(Bytes::new),
            };
            has_failed |= bytes.is_none();
            *copy = bytes.unwrap_or_default();
        }
        let contents = twins::read(generation, &copies[0], &copies[1]);
        let unread = match (has_failed, contents.is_damaged) {
            (false, _) => Unread::Nothing,
            (true, false) => Unread::OneFile,
            (true, true) => Unread::TheValue,
        };
        Ok((contents, unread))
    }

    async fn write(&mut self, value: &[u8]) -> Result<(), DiskError> {
        if let Some(pair) = &mut self.open {
            let record = twins::record(self.generation, pair.end, pair.written[0].len(), value);
            let end = pair.end + record.len();
            if end <= pair.written[0].len() {
                pair.append(record).await?;
                pair.end = end;
                return Ok(());
            }
        }
        self.renew(value).await
    }

    /// Begins the next generation with `value`.
    async fn renew(&mut self, value: &[u8]) -> Result<(), DiskError> {
        self.open = None;
        // The older ones stay for now, since the one that an opening took may not be synced.
        self.keep_only(0..=self.generation).await?;
        self.generation += 1;
        let (bytes, end) = twins::file(self.generation, value);
        let (len, file) = (bytes.len(), File::Segment(self.generation));
        let blobs = [self.folders[0].open(file).await?.0, self.folders[1].open(file).await?.0];
        let mut pair = Pair { blobs, end: 0, written: [vec![0; len], vec![0; len]] };
        pair.append(bytes).await?;
        self.open = Some(Pair { end, ..pair });
        self.keep_only(self.generation..=self.generation).await
    }

    async fn keep_only(&self, generations: RangeInclusive<u32>) -> Result<(), DiskError> {
        for folder in &self.folders {
            for file in folder.list().await? {
                if !matches!(file, File::Segment(number) if generations.contains(&number)) {
                    folder.remove(file).await?;
                }
            }
        }
        Ok(())
    }
}
