//! A segment store's files, and reading them without naming the runtime's types.

use bytes::Bytes;
use commonware_runtime::{Blob, BlobVersion, Clock, Error, ReadOptions, Storage};
use futures::future::BoxFuture;
use std::{sync::Arc, time::Duration};

/// A shorter segment gets no index file. It is read, and so checked, at every opening.
pub const INDEXED_FROM_BYTES: u32 = 1 << 20;

/// After this many failed reads the disk may be out for a moment only, so the rest can wait.
pub const MOST_UNREADABLE: usize = 16;

/// The version of the marks, headers and index files, and of a register's files.
pub const LAYOUT_VERSION: u8 = 2;

const REOPEN_PAUSE: Duration = Duration::from_millis(10);
const REOPEN_TRIES: u32 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum File {
    Segment(u32),
    Index(u32),
}

impl File {
    fn name(self) -> Vec<u8> {
        let (number, suffix) = match self {
            Self::Segment(number) => (number, 0),
            Self::Index(number) => (number, 1),
        };
        [&number.to_be_bytes()[..], &[suffix]].concat()
    }

    pub fn parse(name: &[u8]) -> Option<Self> {
        match name.split_first_chunk()? {
            (number, [0]) => Some(Self::Segment(u32::from_be_bytes(*number))),
            (number, [1]) => Some(Self::Index(u32::from_be_bytes(*number))),
            _ => None,
        }
    }
}

pub enum Opened<B> {
    /// With its length.
    File(Arc<B>, u32),
    /// The runtime then shows none of the file.
    BadHeader { may_pass: bool },
}

/// One segment store's partition.
pub struct Files<E> {
    pub context: E,
    pub partition: String,
    /// The version of the segment store's contents.
    pub version: u8,
}

impl<E: Storage + Clock> Files<E> {
    /// The names in a partition, which may be missing.
    pub async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        match self.context.scan(partition).await {
            Err(Error::PartitionMissing(_)) => Ok(Vec::new()),
            names => names,
        }
    }

    /// Segments in order, then index files in order.
    pub async fn list(&self) -> Result<Vec<File>, Error> {
        let names = self.scan(&self.partition).await?;
        let mut files: Vec<_> = names.iter().filter_map(|name| File::parse(name)).collect();
        files.sort();
        Ok(files)
    }

    /// Opens or creates a file. A segment store that was just dropped gets time to let go of it.
    pub async fn open(&self, file: File) -> Result<(Arc<E::Blob>, u64), Error> {
        let version = self.blob_version();
        let mut tries = 0;
        loop {
            match self
                .context
                .open_versioned(&self.partition, &file.name(), version..=version)
                .await
            {
                Err(Error::BlobAlreadyOpen(..)) if tries < REOPEN_TRIES => tries += 1,
                opened => return opened.map(|(blob, len, _)| (Arc::new(blob), len)),
            }
            self.context.sleep(REOPEN_PAUSE).await;
        }
    }

    /// Opens a segment, and tells a header that cannot be read from one that is wrong.
    pub async fn try_segment(&self, number: u32) -> Result<Opened<E::Blob>, Error> {
        match self.open(File::Segment(number)).await {
            Ok((blob, len)) => Ok(Opened::File(blob, u32::try_from(len).unwrap_or(u32::MAX))),
            Err(cause @ (Error::BlobCorrupt(..) | Error::ReadFailed)) => {
                tracing::warn!(%cause, "a segment is damaged, and its records count as lost");
                Ok(Opened::BadHeader { may_pass: matches!(cause, Error::ReadFailed) })
            }
            Err(cause) => Err(cause),
        }
    }

    /// Whether a segment that is open could be opened again. Only an opening reads the file's own
    /// header, and the runtime does that before it says that the file is open already.
    pub async fn reopens(&self, number: u32) -> Result<bool, Error> {
        let (name, version) = (File::Segment(number).name(), self.blob_version());
        match self.context.open_versioned(&self.partition, &name, version..=version).await {
            Err(Error::BlobAlreadyOpen(..)) => Ok(true),
            Err(cause) if !is_damage(&cause) => Err(cause),
            // If it opens, the runtime has taken it for a new file.
            _ => Ok(false),
        }
    }

    /// The runtime keeps this in each file's header, under a checksum, so damage cannot pass for
    /// another version.
    fn blob_version(&self) -> BlobVersion {
        BlobVersion::new(u16::from_be_bytes([LAYOUT_VERSION, self.version]))
    }

    /// The file may have been lost already.
    pub async fn remove(&self, file: File) -> Result<(), Error> {
        match self.context.remove(&self.partition, Some(&file.name())).await {
            Err(cause @ (Error::BlobMissing(..) | Error::PartitionMissing(_))) => {
                // The runtime says this of any removal that fails.
                if self.list().await?.contains(&file) { Err(cause) } else { Ok(()) }
            }
            removed => removed,
        }
    }

    /// The same, for a name in another partition.
    pub async fn remove_name(&self, partition: &str, name: &[u8]) -> Result<(), Error> {
        match self.context.remove(partition, Some(name)).await {
            Err(cause) if self.scan(partition).await?.iter().any(|it| it == name) => Err(cause),
            _ => Ok(()),
        }
    }
}

/// Whether a file that is known to be of this version could not be opened because of its header.
pub fn is_damage(cause: &Error) -> bool {
    matches!(
        cause,
        Error::BlobCorrupt(..)
            | Error::ReadFailed
            | Error::BlobVersionMismatch { .. }
            | Error::BlobLayoutMismatch { .. }
    )
}

type Read<'a> = BoxFuture<'a, Result<Bytes, Error>>;

/// A blob of any runtime, for reading.
pub trait Source: Send + Sync {
    fn read_with(&self, offset: u32, len: u32, options: ReadOptions) -> Read<'_>;

    fn read(&self, offset: u32, len: u32) -> Read<'_> {
        self.read_with(offset, len, ReadOptions::default())
    }

    /// Past the page cache. The option is a mere hint, unless a [`Room`](crate::Room) enforces it.
    fn read_device(&self, offset: u32, len: u32) -> Read<'_> {
        self.read_with(offset, len, ReadOptions::DONT_CACHE)
    }

    /// `None` if the disk cannot give these bytes, which is how it reports a bad sector. It is
    /// asked twice, so that a passing error costs nothing. The second try goes past the cache, whose
    /// large pages let a bad sector take its neighbours with it.
    fn read_if_sound(&self, offset: u32, len: u32) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        Box::pin(async move {
            for options in [ReadOptions::default(), ReadOptions::DONT_CACHE] {
                match self.read_with(offset, len, options).await {
                    Ok(bytes) => return Ok(Some(bytes)),
                    Err(Error::Closed) => return Err(Error::Closed),
                    Err(cause) => tracing::warn!(%cause, "the disk could not be read"),
                }
            }
            Ok(None)
        })
    }
}

impl<B: Blob> Source for B {
    fn read_with(&self, offset: u32, len: u32, options: ReadOptions) -> Read<'_> {
        Box::pin(async move {
            let read = self.read_at(offset.into(), len as usize, options).await?;
            Ok(read.coalesce().freeze().into())
        })
    }
}

/// A file as it would read after a reboot.
pub struct Uncached(pub Arc<dyn Source>);

impl Source for Uncached {
    fn read_with(&self, offset: u32, len: u32, _: ReadOptions) -> Read<'_> {
        self.0.read_device(offset, len)
    }
}

/// Keeps the place of a segment that cannot be opened, so that it is pruned in its turn.
pub struct Unreadable;

impl Source for Unreadable {
    fn read_with(&self, _: u32, _: u32, _: ReadOptions) -> Read<'_> {
        Box::pin(async { Err(Error::ReadFailed) })
    }
}
