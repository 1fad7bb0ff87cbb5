//! A simulated disk's files and pending faults.

use super::{Pause, file::File};
use crate::room::BALLAST;
use commonware_runtime::Error;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, io, sync::Arc};

/// A partition, and a blob in it.
pub type Name = (String, Vec<u8>);

/// Strikes once, at the nth tick.
#[derive(Default)]
pub struct Countdown(u64);

impl Countdown {
    pub fn set(&mut self, n: u64) {
        self.0 = n;
    }

    pub fn tick(&mut self) -> bool {
        let strikes = self.0 == 1;
        self.0 = self.0.saturating_sub(1);
        strikes
    }
}

pub struct State {
    pub files: BTreeMap<Name, Arc<Mutex<File>>>,
    pub rng: ChaCha8Rng,
    /// Counts the validator's starts. Handles from earlier runs are dead.
    pub run: u64,
    pub is_down: bool,
    pub failing_write: Countdown,
    pub failing_sync: Countdown,
    pub last_operation: Countdown,
    pub failing_reads: u64,
    /// Only the page cache answers reads.
    pub is_device_out: bool,
    pub unreadable: Vec<Arc<Mutex<File>>>,
    pub capacity_bytes: Option<u64>,
    pub sync_pause: Option<Pause>,
    pub read_pause: Option<Pause>,
    pub operations: u64,
    pub syncs: u64,
}

impl State {
    pub fn new(seed: u64) -> Self {
        Self {
            files: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            run: 0,
            is_down: false,
            failing_write: Countdown::default(),
            failing_sync: Countdown::default(),
            last_operation: Countdown::default(),
            failing_reads: 0,
            is_device_out: false,
            unreadable: Vec::new(),
            capacity_bytes: None,
            sync_pause: None,
            read_pause: None,
            operations: 0,
            syncs: 0,
        }
    }

    pub fn next_run(&mut self) {
        self.run += 1;
        self.is_down = false;
        self.failing_reads = 0;
        for fault in [&mut self.failing_write, &mut self.failing_sync, &mut self.last_operation] {
            fault.set(0);
        }
    }

    pub fn check_alive(&self, run: Option<u64>) -> Result<(), Error> {
        if self.is_down || run.is_some_and(|run| run != self.run) {
            return Err(io::Error::other("the simulated disk lost power").into());
        }
        Ok(())
    }

    /// Counts an operation, which may be the one that the power fails at.
    pub fn begin(&mut self, run: Option<u64>) -> Result<(), Error> {
        self.check_alive(run)?;
        self.operations += 1;
        self.is_down = self.last_operation.tick();
        self.check_alive(run)
    }

    /// Without the ballast. Nobody reads it, so a fault that struck it would test nothing.
    pub fn files_in(&self, prefix: &str) -> impl Iterator<Item = &Arc<Mutex<File>>> {
        let counts = move |name: &Name| name.0.starts_with(prefix) && name.0 != BALLAST;
        self.files.iter().filter(move |(name, _)| counts(name)).map(|(_, file)| file)
    }

    pub fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.lock().contents().len() as u64).sum()
    }

    pub fn bytes_in(&self, prefix: &str) -> u64 {
        self.files_in(prefix).map(|file| file.lock().contents().len() as u64).sum()
    }

    pub fn flip(&self, prefix: &str, bit: u64) -> bool {
        self.harm(prefix, bit, File::flip)
    }

    pub fn spoil(&self, prefix: &str, byte: u64) -> bool {
        self.harm(prefix, 8 * byte, |file, bit| file.spoil(bit / 8))
    }

    fn harm(&self, prefix: &str, mut bit: u64, harm: fn(&mut File, usize)) -> bool {
        for file in self.files_in(prefix) {
            let mut file = file.lock();
            let bits = 8 * file.contents().len() as u64;
            if bit < bits {
                harm(&mut file, bit as usize);
                return true;
            }
            bit -= bits;
        }
        false
    }
}
