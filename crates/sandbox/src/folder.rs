//! Native code on disk. It outlasts a restart, and validators that share the folder compile each module once.
//!
//! Any file can be made again, so nothing is synced, and whatever fails here only costs that.
//! But wrong code would give wrong verdicts. So a file is named after the program, the processor and
//! the module, and begins with a checksum of its name and contents. And it counts only if nobody but this
//! user can have written it, who could replace the program too.

mod errands;

use crate::os;
use borsh::{BorshDeserialize, BorshSerialize};
use errands::Errands;
use lattice_executor::Fault;
use std::{
    collections::HashSet,
    fs::{self, File, OpenOptions, TryLockError},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::PathBuf,
    sync::{Arc, OnceLock},
    thread,
    time::{Duration, Instant},
};

/// Ethereum's rules take 3 MiB.
const MOST_BYTES: u64 = 2 << 30;
/// Nor does it take over this part of its disk.
const DISK_SHARE: u64 = 20;
/// Each file counts as at least this large, which bounds their number.
const LEAST_BYTES: u64 = 128 << 10;
/// A failure may have been the machine's. So it is believed only for so many times as long as it took,
/// which bounds what hostile modules can waste, and for so long at most.
const FAILURE_SHARE: u32 = 100;
const FAILURE_LIFE: Duration = Duration::from_secs(600);
/// How long the folder may take to read or write a file.
const PATIENCE: Duration = Duration::from_secs(2);
const BETWEEN_LOOKS: Duration = Duration::from_millis(25);

#[derive(BorshSerialize, BorshDeserialize)]
struct Attempt {
    allowed_ms: u64,
    took_ms: u64,
    code: Result<Vec<u8>, Fault>,
}

#[derive(Clone)]
pub(crate) struct Folder {
    path: PathBuf,
    program: PathBuf,
    /// A hash of the program and the processor. `None` if the program cannot be read.
    maker: OnceLock<Option<[u8; 32]>>,
    errands: Arc<Errands>,
}

impl Folder {
    pub fn new(path: PathBuf, program: PathBuf) -> Self {
        Self { path, program, maker: OnceLock::new(), errands: Arc::default() }
    }

    pub fn code(&self, module: blake3::Hash) -> Option<Vec<u8>> {
        self.read(self.name(module)?)?.code.ok()
    }

    /// What an earlier attempt found, or else what `compile` does in `time`. The files of `needed`
    /// modules never make room for it.
    pub fn get_or_compile(
        &self,
        (module, time): (blake3::Hash, Duration),
        needed: impl FnOnce() -> Vec<blake3::Hash>,
        compile: impl FnOnce() -> Result<Vec<u8>, Fault>,
    ) -> Result<Vec<u8>, Fault> {
        let Some(name) = self.name(module) else { return compile() };
        let allowed_ms = time.as_millis() as u64;
        let earlier = || {
            let modified = move |this: &Self| this.file(name).metadata()?.modified();
            let age = || self.within(PATIENCE, modified).ok()?.elapsed().ok();
            let stands = |attempt: &Attempt| {
                let life = FAILURE_LIFE.min(Duration::from_millis(attempt.took_ms) * FAILURE_SHARE);
                attempt.allowed_ms >= allowed_ms && age().is_some_and(|age| age < life)
            };
            self.read(name).filter(|attempt| attempt.code.is_ok() || stands(attempt))
        };
        if let Some(attempt) = earlier() {
            return attempt.code;
        }
        let others_time = time + time / 2;
        let locked = self.within(others_time + PATIENCE, move |this| this.lock(name, others_time));
        if let Some(attempt) = earlier() {
            return attempt.code;
        }
        let (began, code) = (Instant::now(), compile());
        let took_ms = began.elapsed().as_millis() as u64;
        let (attempt, needed) = (Attempt { allowed_ms, took_ms, code: code.clone() }, needed());
        let write =
            |file| self.within(PATIENCE, move |this| this.write(file, name, &attempt, needed));
        if let Err(error) = locked.and_then(write) {
            tracing::debug!(%error, "compiled rules are kept only in memory");
        }
        code
    }

    fn within<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let this = self.clone();
        self.errands.run(patience, move || work(&this))
    }

    fn name(&self, module: blake3::Hash) -> Option<blake3::Hash> {
        let maker = self.maker.get_or_init(|| {
            let mut hasher = blake3::Hasher::new();
            hasher.update_reader(File::open(&self.program).ok()?).ok()?;
            Some(hasher.update(os::processor().as_bytes()).finalize().into())
        });
        Some(blake3::keyed_hash(maker.as_ref()?, module.as_bytes()))
    }

    fn file(&self, name: blake3::Hash) -> PathBuf {
        self.path.join(name.to_string())
    }

    /// A link could lead to another file of this user, whose bytes a stranger has chosen.
    fn open(&self, name: blake3::Hash, options: &mut OpenOptions) -> io::Result<File> {
        let file = options.custom_flags(libc::O_NOFOLLOW).open(self.file(name))?;
        let about = file.metadata()?;
        let is_own =
            about.uid() == rustix::process::geteuid().as_raw() && about.mode() & 0o022 == 0;
        let is_sound = is_own && about.is_file() && about.nlink() == 1;
        is_sound.then_some(file).ok_or(io::ErrorKind::PermissionDenied.into())
    }

    fn read(&self, name: blake3::Hash) -> Option<Attempt> {
        let read = move |this: &Self| {
            let mut bytes = Vec::new();
            this.open(name, File::options().read(true))?.read_to_end(&mut bytes).map(|_| bytes)
        };
        let bytes = self.within(PATIENCE, read).ok()?;
        let (checksum, rest) = bytes.split_first_chunk::<32>()?;
        let is_whole = blake3::keyed_hash(name.as_bytes(), rest) == *checksum;
        is_whole.then(|| borsh::from_slice(rest).ok())?
    }

    /// Whoever has the lock may have been paused, so this waits only so long.
    fn lock(&self, name: blake3::Hash, patience: Duration) -> io::Result<File> {
        // Not the folders above it: a data directory that has gone must be missed.
        _ = fs::DirBuilder::new().mode(0o700).create(&self.path);
        let file = self.open(name, File::options().create(true).append(true).mode(0o600))?;
        let began = Instant::now();
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if began.elapsed() < patience => {
                    thread::sleep(BETWEEN_LOOKS);
                }
                locked => return Ok(locked.map(|()| file)?),
            }
        }
    }

    fn write(
        &self,
        mut file: File,
        name: blake3::Hash,
        attempt: &Attempt,
        needed: Vec<blake3::Hash>,
    ) -> io::Result<()> {
        let bytes = borsh::to_vec(attempt)?;
        file.set_len(0)?;
        let disk = rustix::fs::fstatvfs(&file)?;
        let share = Some(disk.f_blocks.saturating_mul(disk.f_frsize) / DISK_SHARE);
        let most = share.filter(|&share| share > 0).unwrap_or(MOST_BYTES).min(MOST_BYTES);
        let needed = needed.into_iter().filter_map(|module| self.name(module)).chain([name]);
        self.shrink_to(most.saturating_sub(bytes.len() as u64), &needed.collect())?;
        file.write_all(
            &[blake3::keyed_hash(name.as_bytes(), &bytes).as_bytes(), &bytes[..]].concat(),
        )
    }

    /// Removes the oldest files, and only those that are named as ours are.
    fn shrink_to(&self, bytes: u64, needed: &HashSet<blake3::Hash>) -> io::Result<()> {
        let describe = |entry: fs::DirEntry| {
            let name = blake3::Hash::from_hex(entry.file_name().as_encoded_bytes()).ok()?;
            let about = entry.metadata().ok()?;
            Some((about.modified().ok()?, about.len().max(LEAST_BYTES), name))
        };
        let mut files = Vec::from_iter(fs::read_dir(&self.path)?.flatten().filter_map(describe));
        files.sort_by_key(|file| file.0);
        let mut taken: u64 = files.iter().map(|file| file.1).sum();
        for (_, length, name) in files {
            if taken > bytes && !needed.contains(&name) && fs::remove_file(self.file(name)).is_ok()
            {
                taken -= length;
            }
        }
        (taken <= bytes).then_some(()).ok_or(io::ErrorKind::StorageFull.into())
    }
}

#[cfg(test)]
mod tests;
