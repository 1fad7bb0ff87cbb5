//! Keeps a disk from filling to the brim.
//!
//! Nothing is written after a failed write, and a stopped validator never prunes. So the last part of
//! the disk, the *reserve*, is for writes that cannot be refused, such as votes and pruning. Writes
//! that can be refused first [claim](Room::claim) their room.
//!
//! Another program may take the reserve. So a part of it is held as *ballast*: a file of noise, which
//! is removed just before a write that could find the disk full. No failed write is ever tried again.

mod context;
pub(crate) mod outage;

pub use context::WithRoom;
pub use outage::Starting;

use crate::Directory;
use commonware_runtime::{Blob, Error, Storage, WriteOptions};
use futures::future::BoxFuture;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

/// The ballast's partition.
pub(crate) const BALLAST: &str = "ballast";
/// The ballast grows by this much at a time.
const STEP_BYTES: u64 = 256 << 10;
/// It has one step, and one more for so many steps of stored data.
const STORED_PER_BALLAST: u64 = 64;
/// At full load a day's proofs take over half of this, and they come until the first chunks expire.
const MOST_RESERVE_BYTES: u64 = 2 << 30;

/// The size of a file system.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

impl Space {
    /// With less free, new chunks are refused.
    pub fn reserve_bytes(self) -> u64 {
        (self.total_bytes / 4).clamp(4 * STEP_BYTES, MOST_RESERVE_BYTES)
    }
}

/// Tells the space of the file system that holds the stores. With `None`, nothing is refused.
pub type MeasureSpace = Arc<dyn Fn() -> Option<Space> + Send + Sync>;

/// Tells whether another disk has taken the place of the one that the stores were opened on.
pub type IsDisplaced = Arc<dyn Fn() -> bool + Send + Sync>;

/// The ballast's file, on any runtime.
trait Ballast: Send + Sync {
    /// Adds a step if it is shorter than `bytes`, and gives its length.
    fn grow(&self, bytes: u64) -> BoxFuture<'_, Result<u64, Error>>;

    fn discard(&self) -> BoxFuture<'_, ()>;
}

impl<E: Storage> Ballast for E {
    fn grow(&self, bytes: u64) -> BoxFuture<'_, Result<u64, Error>> {
        Box::pin(async move {
            let (blob, len) = self.open(BALLAST, &[0]).await?;
            if len >= bytes {
                return Ok(len);
            }
            // Zeros would take no room on a file system that compresses.
            let mut noise = vec![0; STEP_BYTES as usize];
            ChaCha8Rng::seed_from_u64(len).fill_bytes(&mut noise);
            blob.write_at(len, noise, WriteOptions::SYNC).await?;
            Ok(len + STEP_BYTES)
        })
    }

    /// There may be none. If the disk has failed, the next write says so.
    fn discard(&self) -> BoxFuture<'_, ()> {
        Box::pin(async { _ = self.remove(BALLAST, None).await })
    }
}

/// The free space that all stores on one disk share. Clones share it.
#[derive(Clone)]
pub struct Room(Arc<Inner>);

struct Inner {
    measure: MeasureSpace,
    directory: Option<Directory>,
    is_displaced: OnceLock<IsDisplaced>,
    ballast: Box<dyn Ballast>,
    /// `None` until it is known. The lock is held while the ballast changes.
    ballast_bytes: tokio::sync::Mutex<Option<u64>>,
    claimed_bytes: AtomicU64,
    was_full: AtomicBool,
    /// Only during a start.
    probe: parking_lot::Mutex<Option<Arc<dyn outage::Probe>>>,
}

/// Room for a write that is under way. Drop it when the write has ended.
pub struct Claim(Room, u64);

impl Drop for Claim {
    fn drop(&mut self) {
        self.0.0.claimed_bytes.fetch_sub(self.1, Relaxed);
    }
}

impl Room {
    /// It keeps its ballast in `storage`. If that has real files, `directory` is where they are.
    pub fn new(storage: impl Storage, measure: MeasureSpace, directory: Option<Directory>) -> Self {
        Self(Arc::new(Inner {
            measure,
            directory,
            is_displaced: OnceLock::new(),
            ballast: Box::new(storage),
            ballast_bytes: tokio::sync::Mutex::default(),
            claimed_bytes: AtomicU64::default(),
            was_full: AtomicBool::default(),
            probe: parking_lot::Mutex::default(),
        }))
    }

    /// From now on no file is opened or removed while `is_displaced` says so. Its name would be that
    /// of a file which the stores have never read. Those that are open stay on the old disk.
    pub fn keep_out_if(&self, is_displaced: IsDisplaced) {
        _ = self.0.is_displaced.set(is_displaced);
    }

    fn check_place(&self) -> Result<(), Error> {
        match self.0.is_displaced.get().is_some_and(|is_displaced| is_displaced()) {
            true => Err(std::io::Error::other("another disk has taken this one's place").into()),
            false => Ok(()),
        }
    }

    /// Whether only the reserve is left. Each change is logged.
    pub fn is_full(&self) -> bool {
        let Some(space) = (self.0.measure)() else { return false };
        let (free_bytes, reserve_bytes) = (space.free_bytes, space.reserve_bytes());
        let is_full = free_bytes < reserve_bytes + self.0.claimed_bytes.load(Relaxed);
        match (self.0.was_full.swap(is_full, Relaxed), is_full) {
            (false, true) => tracing::error!(
                free_bytes,
                reserve_bytes,
                "the disk is nearly full, so new chunks are refused until old ones expire; \
                 add room to the disk that holds the data directory"
            ),
            (true, false) => tracing::info!("the disk has room for new chunks again"),
            _ => {}
        }
        is_full
    }

    /// Room for a write that may be refused, unless the disk [is full](Self::is_full).
    pub fn claim(&self, bytes: u64) -> Option<Claim> {
        (!self.is_full()).then(|| {
            self.0.claimed_bytes.fetch_add(bytes, Relaxed);
            Claim(self.clone(), bytes)
        })
    }

    /// Brings the ballast a step nearer to its size, which follows from how much is stored.
    pub async fn tend(&self, stored_bytes: u64) {
        let steps = 1 + stored_bytes / STORED_PER_BALLAST / STEP_BYTES;
        let wanted = (steps * STEP_BYTES).min(MOST_RESERVE_BYTES / 2);
        let mut bytes = self.0.ballast_bytes.lock().await;
        if bytes.is_some_and(|bytes| bytes >= wanted) || self.is_full() {
            return;
        }
        *bytes = self.0.ballast.grow(wanted).await.ok();
        if bytes.is_none() {
            tracing::warn!("the disk's ballast is damaged or cannot be written; it is made anew");
            self.0.ballast.discard().await;
        }
    }

    /// Gives the ballast up if a write of `bytes` would leave less than half of the reserve.
    async fn make_way(&self, bytes: u64) {
        let is_tight = |space: Space| space.free_bytes < space.reserve_bytes() / 2 + bytes;
        if (self.0.measure)().is_some_and(is_tight) {
            let mut ballast_bytes = self.0.ballast_bytes.lock().await;
            if *ballast_bytes != Some(0) {
                self.0.ballast.discard().await;
                *ballast_bytes = Some(0);
            }
        }
    }
}
