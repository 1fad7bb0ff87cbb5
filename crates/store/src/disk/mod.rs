//! A simulated disk for one validator, and a runtime context that uses it.
//!
//! The deterministic runtime can only cut everyone's power at once. With a [`SimDisk`] each,
//! validators crash one by one: abort the validator's task, call [`SimDisk::crash`], and start it
//! again on a new [`WithDisk`].

mod contents;
mod context;
mod file;
mod state;
mod storage;

pub use context::{Dial, Overseer, Skew, WithDisk};
pub use storage::SimBlob;

use crate::Space;
use file::File;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::RngExt;
use state::{Name, State};
use std::{collections::BTreeMap, sync::Arc};

type Pause = Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

/// An in-memory [`commonware_runtime::Storage`] that fails on demand. Clones share the disk.
///
/// Where a fault takes an `n`, 1 means the next one from now.
#[derive(Clone)]
pub struct SimDisk {
    state: Arc<Mutex<State>>,
    /// If set, this handle dies with that run of the validator.
    run: Option<u64>,
}

/// What a disk held when it was copied.
#[derive(Clone, Default)]
pub struct Image(BTreeMap<Name, Vec<u8>>);

impl Image {
    /// Whether some file holds exactly these bytes in a row.
    pub fn contains(&self, bytes: &[u8]) -> bool {
        let finder = memchr::memmem::Finder::new(bytes);
        self.0.values().any(|file| finder.find(file).is_some())
    }

    /// This copy, after the files of `other` have been copied over it.
    pub fn overlaid_with(mut self, other: &Self) -> Self {
        self.0.extend(other.0.clone());
        self
    }

    /// This copy, but with the partitions whose names begin with `prefix` as `other` has them.
    pub fn with_part_of(mut self, other: &Self, prefix: &str) -> Self {
        self.0.retain(|(partition, _), _| !partition.starts_with(prefix));
        let part = other.0.iter().filter(|((partition, _), _)| partition.starts_with(prefix));
        self.0.extend(part.map(|(name, bytes)| (name.clone(), bytes.clone())));
        self
    }
}

impl SimDisk {
    /// An empty disk. The seed decides what crashes tear and which bits flip.
    pub fn new(seed: u64) -> Self {
        Self { state: Arc::new(Mutex::new(State::new(seed))), run: None }
    }

    /// Cuts the power and restores it. Each unsynced write is kept, lost or torn, and every blob
    /// handle and [`WithDisk`] from before is dead. Pending faults are cancelled.
    pub fn crash(&self) {
        let mut state = self.state.lock();
        let State { files, rng, .. } = &mut *state;
        files.values().for_each(|file| file.lock().lose_power(rng));
        state.next_run();
    }

    /// Kills the process but not the machine: unsynced writes stay readable, and stay unsynced.
    /// That is harsher than commonware's runtimes, which sync everything when they start.
    pub fn kill(&self) {
        self.state.lock().next_run();
    }

    /// A copy of all that is synced.
    pub fn copy(&self) -> Image {
        self.image(File::synced)
    }

    /// The same as asking [`Self::copy`] whether it contains `bytes`, but it copies nothing, and
    /// looks first at the files' ends, where a recent write is.
    pub fn has_synced(&self, bytes: &[u8]) -> bool {
        let state = self.state.lock();
        let finder = memchr::memmem::Finder::new(bytes);
        let holds = |tail| state.files.values().any(|f| f.lock().ends_with_synced(&finder, tail));
        [bytes.len() + (4 << 10), 16 * bytes.len() + (64 << 10), usize::MAX].into_iter().any(holds)
    }

    /// The same as [`Self::copy`], with flipped bits put right.
    pub fn copy_without_rot(&self) -> Image {
        self.image(File::synced_without_rot)
    }

    fn image(&self, read: fn(&File) -> Vec<u8>) -> Image {
        let state = self.state.lock();
        Image(state.files.iter().map(|(name, file)| (name.clone(), read(&file.lock()))).collect())
    }

    /// Stops the disk's user as [`crash`](Self::crash) does, and puts an old copy in its place.
    pub fn restore(&self, image: &Image) {
        let mut state = self.state.lock();
        let file = |bytes: &Vec<u8>| Arc::new(Mutex::new(File::holding(bytes.clone())));
        state.files = image.0.iter().map(|(name, bytes)| (name.clone(), file(bytes))).collect();
        state.next_run();
    }

    /// Stops the disk's user, and empties the disk.
    pub fn wipe(&self) {
        self.restore(&Image::default());
    }

    /// Flips one random bit. False if the disk is empty.
    pub fn flip_bit(&self) -> bool {
        self.flip_bit_in("")
    }

    /// Flips one random bit in the partitions whose names start with `prefix`.
    pub fn flip_bit_in(&self, prefix: &str) -> bool {
        let mut state = self.state.lock();
        let bits = 8 * state.bytes_in(prefix);
        let bit = state.rng.random_range(0..bits.max(1));
        state.flip(prefix, bit)
    }

    /// Flips the given bit, counting through all files in order. False if there is no such bit.
    pub fn flip_bit_at(&self, bit: u64) -> bool {
        self.state.lock().flip("", bit)
    }

    /// Flips a bit in the last place that has these bytes, if there is one.
    pub fn flip_bit_in_last(&self, bytes: &[u8]) {
        let state = self.state.lock();
        let find = |file: &Arc<Mutex<File>>| {
            let contents = file.lock().contents().clone();
            Some((file.clone(), memchr::memmem::rfind(&contents.tail(contents.len()), bytes)?))
        };
        if let Some((file, at)) = state.files_in("").filter_map(find).last() {
            file.lock().flip(8 * at);
        }
    }

    /// Makes one random sector unreadable for good, in the partitions whose names start with
    /// `prefix`. A copy of the disk still has its bytes.
    pub fn spoil_sector_in(&self, prefix: &str) -> bool {
        let mut state = self.state.lock();
        let bytes = state.bytes_in(prefix);
        let byte = state.rng.random_range(0..bytes.max(1));
        state.spoil(prefix, byte)
    }

    /// The same for the sector with the given byte, counting through those files in order.
    pub fn spoil_sector_at(&self, prefix: &str, byte: u64) -> bool {
        self.state.lock().spoil(prefix, byte)
    }

    /// Makes the next `count` reads fail, and no later one.
    pub fn fail_reads(&self, count: u64) {
        let mut state = self.state.lock();
        (state.failing_reads, state.is_device_out) = (count, false);
        state.unreadable.clear();
        state.files.values().for_each(|file| file.lock().cached_from = 0);
    }

    /// Makes all reads fail that a page cache does not answer. It holds what is appended from now on.
    /// [`Self::fail_reads`] ends that.
    pub fn fail_uncached_reads(&self) {
        let mut state = self.state.lock();
        state.is_device_out = true;
        for file in state.files.values() {
            let mut file = file.lock();
            file.cached_from = file.contents().len();
        }
    }

    /// Makes all reads fail of the files that hold `bytes`, in the partitions whose names start with
    /// `prefix`. [`Self::fail_reads`] ends that.
    pub fn fail_reads_of_files_with(&self, prefix: &str, bytes: &[u8]) {
        let mut state = self.state.lock();
        let finder = memchr::memmem::Finder::new(bytes);
        let files = state.files_in(prefix).filter(|it| finder.find(&it.lock().synced()).is_some());
        state.unreadable = files.cloned().collect();
    }

    /// Makes the nth write fail, part done.
    pub fn fail_write(&self, n: u64) {
        self.state.lock().failing_write.set(n);
    }

    /// Makes the nth sync fail. As on Linux, what it covered stays readable, yet no later sync
    /// saves it.
    pub fn fail_sync(&self, n: u64) {
        self.state.lock().failing_sync.set(n);
    }

    /// Cuts the power just before the nth operation: an open, write, resize, sync or removal.
    /// Everything then fails until [`crash`](Self::crash) or [`kill`](Self::kill).
    pub fn crash_at(&self, n: u64) {
        self.state.lock().last_operation.set(n);
    }

    /// Whether [`crash_at`](Self::crash_at) has struck.
    pub fn is_down(&self) -> bool {
        self.state.lock().is_down
    }

    /// Limits the total length of all files, or lifts the limit. While they are over it, even an
    /// overwrite fails.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.state.lock().capacity_bytes = bytes;
    }

    /// `None` if it has no limit.
    pub fn space(&self) -> Option<Space> {
        let state = self.state.lock();
        let total_bytes = state.capacity_bytes?;
        Some(Space { free_bytes: total_bytes.saturating_sub(state.used_bytes()), total_bytes })
    }

    /// Makes every sync first await `pause()`, such as a sleep on the runtime's clock.
    pub fn set_sync_latency<F>(&self, pause: impl Fn() -> F + Send + Sync + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.state.lock().sync_pause = Some(Arc::new(move || Box::pin(pause())));
    }

    /// The same for every read.
    pub fn set_read_latency<F>(&self, pause: impl Fn() -> F + Send + Sync + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.state.lock().read_pause = Some(Arc::new(move || Box::pin(pause())));
    }

    /// The total length of all files.
    pub fn used_bytes(&self) -> u64 {
        self.state.lock().used_bytes()
    }

    /// How many operations it has begun.
    pub fn operations(&self) -> u64 {
        self.state.lock().operations
    }

    /// How many syncs it has completed.
    pub fn syncs(&self) -> u64 {
        self.state.lock().syncs
    }
}
