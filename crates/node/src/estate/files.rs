//! Reading an estate's folder, and adding to it.

use super::{FOLDER, Key, Record, index::Index};
use lattice_files as files;
use lattice_protocol::{MAX_BUNDLE_BYTES, decode, encode};
use parking_lot::{Mutex, MutexGuard};
use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

const RECORDS: &str = "records";
const INDEX: &str = "index";
/// A record's length and checksum.
const FRAME_BYTES: u64 = 8;
/// A chunk of the largest bundle among the fewest validators, with room to spare.
const MOST_RECORD_BYTES: u32 = MAX_BUNDLE_BYTES + (64 << 10);
/// An opening reads the records that the index on disk does not cover.
const MOST_UNINDEXED_BYTES: u64 = 1 << 30;

pub struct Reader {
    records: File,
    index: Mutex<Index>,
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "a record of the last epoch is damaged")
}

pub(super) fn if_there<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    read.map(Some).or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(None) } else { Err(it) })
}

/// With the offset of the next.
fn read_record(records: &File, offset: u64) -> io::Result<(Record, u64)> {
    let mut frame = [0; FRAME_BYTES as usize];
    records.read_exact_at(&mut frame, offset)?;
    let [length, checksum]: [u32; 2] = decode(&frame)?;
    let mut bytes =
        vec![0; (length <= MOST_RECORD_BYTES).then_some(length).ok_or_else(damaged)? as usize];
    records.read_exact_at(&mut bytes, offset + FRAME_BYTES)?;
    let record = (crc32fast::hash(&bytes) == checksum).then(|| decode(&bytes).ok()).flatten();
    Ok((record.ok_or_else(damaged)?, offset + FRAME_BYTES + u64::from(length)))
}

impl Reader {
    /// `None` if the data directory has no estate. It writes nothing.
    pub fn open(data: &Path) -> io::Result<Option<Self>> {
        let folder = data.join(FOLDER);
        let records = if_there(File::open(folder.join(RECORDS)))?;
        records.map(|records| Ok(Self::of(records, &folder)?.0)).transpose()
    }

    /// With whether the index on disk covered it all.
    fn of(records: File, folder: &Path) -> io::Result<(Self, bool)> {
        let end = records.metadata()?.len();
        let file = if_there(fs::read(folder.join(INDEX)))?.unwrap_or_default();
        let saved = Index::decode(&file).filter(|it| it.length <= end);
        let is_covered = saved.as_ref().is_some_and(|it| it.length == end);
        let hints = if saved.is_some() { [].into() } else { Index::offsets_in(&file, end) };
        let mut index = saved.unwrap_or_default();
        while index.length < end {
            let offset = index.length;
            index.length = match read_record(&records, offset) {
                Ok((record, next)) => {
                    index.add(&record, offset);
                    next
                }
                Err(it)
                    if matches!(it.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) =>
                {
                    hints.range(offset + 1..).next().copied().unwrap_or(end)
                }
                Err(unreadable) => return Err(unreadable),
            };
        }
        Ok((Self { records, index: index.into() }, is_covered))
    }

    pub(crate) fn index(&self) -> MutexGuard<'_, Index> {
        self.index.lock()
    }

    /// With its size.
    fn read(&self, key: Key) -> io::Result<Option<(Record, u64)>> {
        let Some(offset) = self.index().offset(key) else { return Ok(None) };
        let read = read_record(&self.records, offset).and_then(|(record, next)| {
            record.keys().contains(&key).then_some((record, next - offset)).ok_or_else(damaged)
        });
        self.index().note(key, offset, read.is_ok());
        read.map(Some)
    }

    /// A record that is damaged or cannot be read is an error, and leaves its list until it reads again.
    pub fn get(&self, key: Key) -> io::Result<Option<Record>> {
        Ok(self.read(key)?.map(|it| it.0))
    }

    /// Reads about so many bytes of the records after a key, to find damage. Gives where to go on.
    pub(crate) fn check(&self, mut after: Key, mut bytes: u64) -> Option<Key> {
        const PAGE_BYTES: u64 = 4096;
        while bytes > 0 {
            after = self.index().key_after(after)?;
            let size = self.read(after).ok().flatten().map_or(0, |it| it.1);
            bytes = bytes.saturating_sub(size.max(PAGE_BYTES));
        }
        Some(after)
    }

    /// Every record that is sound, in the order of writing.
    pub fn all(&self) -> io::Result<impl Iterator<Item = Record>> {
        let offsets = self.index().offsets();
        Ok(offsets
            .into_iter()
            .filter_map(|offset| Some(read_record(&self.records, offset).ok()?.0)))
    }
}

pub struct Writer {
    pub reader: Reader,
    /// Its opening found the index missing, damaged or behind, as after a loss or during a repair.
    pub was_unfinished: bool,
    folder: PathBuf,
    /// Each write holds it.
    written: Mutex<Written>,
}

/// Bytes of records.
struct Written {
    synced: u64,
    indexed: u64,
}

impl Writer {
    /// Begins an empty estate if the data directory has none.
    pub fn open(data: &Path) -> io::Result<Self> {
        let folder = data.join(FOLDER);
        crate::data::unless_displaced()?;
        files::make_folder(&folder)?;
        let mut options = File::options();
        let records = options.read(true).write(true).create(true).open(folder.join(RECORDS))?;
        records.sync_data()?;
        let (reader, is_covered) = Reader::of(records, &folder)?;
        let length = reader.index().length;
        let written = Written { synced: length, indexed: length }.into();
        let writer = Self { reader, was_unfinished: !is_covered, folder, written };
        // Or the next opening would stop at a torn record, and miss what is added after it.
        if !is_covered && let Err(error) = writer.finish() {
            tracing::warn!(%error, "cannot write the index of the last epoch's proofs and chunks");
        }
        Ok(writer)
    }

    /// Of two with one key, the later is found.
    pub fn add(&self, record: &Record) -> io::Result<()> {
        self.add_unless(record, |_| false)
    }

    /// Like any chunk, it leaves the disk's reserve to the votes.
    pub(crate) fn restore(&self, key: Key, record: &Record) -> io::Result<()> {
        if crate::data::space(&self.folder).is_ok_and(|it| it.free_bytes < it.reserve_bytes()) {
            return Err(ErrorKind::StorageFull.into());
        }
        self.add_unless(record, |index| index.has(key))
    }

    fn add_unless(&self, record: &Record, is_needless: impl Fn(&Index) -> bool) -> io::Result<()> {
        let bytes = encode(record);
        let framed = [encode(&[bytes.len() as u32, crc32fast::hash(&bytes)]), bytes].concat();
        let _alone = self.written.lock();
        if is_needless(&self.reader.index()) {
            return Ok(());
        }
        let offset = self.reader.index().length;
        self.reader.records.write_all_at(&framed, offset)?;
        let mut index = self.reader.index();
        index.add(record, offset);
        index.length += framed.len() as u64;
        Ok(())
    }

    /// Makes all that was added durable.
    pub(crate) fn sync(&self) -> io::Result<()> {
        self.save(MOST_UNINDEXED_BYTES)
    }

    /// The same, and the index too.
    pub fn finish(&self) -> io::Result<()> {
        self.save(0)
    }

    fn save(&self, most_unindexed: u64) -> io::Result<()> {
        let mut written = self.written.lock();
        let length = self.reader.index().length;
        if written.synced < length {
            // Nobody knows what has reached the disk, and a second sync would not tell.
            let forget = |_: &_| self.reader.index().forget_from(written.synced);
            self.reader.records.sync_data().inspect_err(forget)?;
            written.synced = length;
        }
        if length - written.indexed >= most_unindexed {
            let bytes = self.reader.index().encode();
            crate::data::write(&self.folder.join(INDEX), &bytes)?;
            written.indexed = length;
        }
        Ok(())
    }

    pub(crate) fn data(&self) -> &Path {
        files::folder_of(&self.folder)
    }

    /// False once its records have been removed, replaced or cut short.
    pub(crate) fn is_in_place(&self) -> bool {
        let (records, length) = (&self.reader.records, self.reader.index().length);
        files::is_at(records, &self.folder.join(RECORDS)).unwrap_or(true)
            && !records.metadata().is_ok_and(|it| it.len() < length)
    }
}
