//! A keyed, expiring, append-only store: the [`SegmentStore`].
//!
//! A segment store is a row of numbered *segments*. Records are appended to the last one, and
//! segments are removed from the front, so an older value of a key can never outlive a newer one.
//! The index is in memory, at 35 to 45 bytes a record. A large sealed segment has an index file, so
//! opening does not read it.
//!
//! It runs on any commonware runtime. [`disk`] has a simulated disk that can crash and rot.

mod bounds;
mod directory;
pub mod disk;
mod extensions;
mod files;
mod index;
mod opening;
mod probe;
mod record;
mod recover;
mod register;
mod reread;
mod room;
mod scars;
mod scrub;
mod store;
mod twins;
mod writer;

pub use directory::Directory;
pub use index::{Half, Keys, pair};
pub use register::Register;
pub use room::{Claim, IsDisplaced, MeasureSpace, Room, Space, Starting, WithRoom};
pub use store::SegmentStore;

/// The name of a record.
pub type Key = [u8; 32];

/// The largest value that a segment store takes.
pub const MAX_VALUE_BYTES: usize = 1 << 30;

/// Where a segment store lives, and how it is cut into segments.
#[derive(Clone, Debug)]
pub struct Config {
    /// The storage partition: letters, digits, `-` and `_`.
    pub name: String,
    /// The version of the keys and values. Files of any other are refused.
    pub version: u8,
    /// A segment is sealed once it is this long (1 GiB at most).
    pub segment_bytes: u64,
    /// A segment is also sealed before it takes a deadline this much later than its first, or
    /// than its first that comes at all.
    pub segment_ms: u64,
}

/// A place in [`SegmentStore::list`]. It stays valid across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cursor(pub u64);

/// Why a segment store could not do what was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The record failed its checksum or could not be read, and is absent until it reads again.
    #[error("a stored record is damaged and has been dropped")]
    Damaged,
    /// The disk refused an operation. After a write or a sync, every later write fails too,
    /// because nobody knows what reached the disk.
    #[error(
        "the disk failed under the store `{store}` ({cause}); free some space or repair the disk \
         that holds the data directory, then restart"
    )]
    Disk {
        /// The segment store's [`Config::name`].
        store: String,
        /// What the runtime reported.
        cause: String,
    },
    /// Another release wrote the segment store. Each version is the segment layout's, then the
    /// contents'.
    #[error(
        "the store `{store}` has format version {}.{}, and this software reads only version \
         {}.{}; its data is intact, so use a release of that version",
        found[0], found[1], known[0], known[1]
    )]
    Version { store: String, found: [u8; 2], known: [u8; 2] },
    /// The value is longer than [`MAX_VALUE_BYTES`].
    #[error("a value of {0} bytes is too large to store")]
    TooLarge(usize),
    /// The segment store was closed, or its runtime is stopping.
    #[error("the store is closed")]
    Closed,
}

impl Error {
    fn disk(store: &str, cause: &commonware_runtime::Error) -> Self {
        let store = store.to_owned();
        match cause {
            commonware_runtime::Error::BlobVersionMismatch { expected, found } => {
                let (found, known) =
                    (found.get().to_be_bytes(), expected.end().get().to_be_bytes());
                Self::Version { store, found, known }
            }
            _ => Self::Disk { store, cause: cause.to_string() },
        }
    }
}
