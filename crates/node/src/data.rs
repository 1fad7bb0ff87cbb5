//! The data directory: one process at a time, and one validator of one network for ever.

use anyhow::{Context, bail, ensure};
use lattice_protocol::{
    Digest, PublicKey,
    format::{self, Format},
};
use lattice_validator::Directory;
use std::{
    collections::BTreeSet,
    fs::{self, File, TryLockError},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

/// The folders of the stores that only append, and that can write their records again.
pub const STORES: [(&str, Format); 8] = [
    ("chunks", format::CHUNKS),
    ("archive", format::RULINGS),
    ("records", format::RECORDS),
    ("verdicts", format::VERDICTS),
    ("quick-votes", format::QUICK_VOTES),
    ("log-blocks", format::RELAY_ARCHIVE),
    ("log-snapshots", format::SNAPSHOT),
    ("log-skipped", format::VOTE_RECORD),
];
const RECORD_OF_VOTES: [(&str, Format); 2] =
    [("log-record", format::VOTE_RECORD), ("log-record-copy", format::VOTE_RECORD)];

const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// An empty file says whose directory this is by its name, so it has no contents to damage.
const OWNER_PREFIX: &str = "belongs-to.";

const LOST_AND_FOUND: &str = "lost+found";

/// Each start leaves an empty file, named by its number and at random.
const START_PREFIX: &str = "start.";
const STARTS_KEPT: usize = 32;

/// The starts that a data directory had seen when this process began, its own included.
///
/// A disk that is mounted late takes the place of the folder that the process started on. It has
/// votes and chunks that the process never read, under the very names that the process uses. A
/// backup of its own folder has nothing new, and can be told by having seen no other start.
pub struct History {
    path: PathBuf,
    starts: BTreeSet<String>,
    /// The marks of the directory's owner, and then that of this start.
    own: Vec<String>,
}

/// A process runs one validator.
static RUNNING: OnceLock<Arc<History>> = OnceLock::new();

pub(crate) fn unless_displaced() -> std::io::Result<()> {
    match RUNNING.get().is_some_and(|history| history.is_displaced()) {
        true => Err(std::io::Error::other("another disk has taken the data directory's place")),
        false => Ok(()),
    }
}

/// Writes a running validator's file that belongs to no store.
pub(crate) fn write(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    unless_displaced()?;
    lattice_files::replace(path, bytes, lattice_files::PUBLIC)
}

/// Removes such a file.
pub(crate) fn remove(path: &Path) -> std::io::Result<()> {
    unless_displaced()?;
    fs::remove_file(path)
}

impl History {
    /// From now on this process writes and removes no file of a disk that displaces this one.
    pub(crate) fn guard(self: &Arc<Self>) {
        _ = RUNNING.set(self.clone());
    }

    /// Whether the path now leads to another disk's data, which must not be touched.
    pub fn is_displaced(&self) -> bool {
        !starts_in(&self.path).is_subset(&self.starts)
    }

    /// Leaves its marks again if the folder lacks any, as after it was emptied. A folder without
    /// marks would pass for anybody's backup, and any validator could start on it.
    pub fn keep_mark(&self) {
        let marks = || self.own.iter().map(|name| self.path.join(name));
        if marks().any(|mark| !mark.exists()) && !self.is_displaced() {
            marks().for_each(|mark| _ = File::create(mark));
            _ = File::open(&self.path).and_then(|folder| folder.sync_all());
        }
    }
}

/// Whether this validator has been started on the directory. It needs no lock.
pub fn belongs_to(path: &Path, genesis: Digest, identity: PublicKey) -> bool {
    path.join(format!("{OWNER_PREFIX}{genesis}.{identity}")).exists()
}

/// Deletes what a validator has written in this directory.
pub fn clear_data(path: &Path) -> anyhow::Result<()> {
    Ok(DataDir::lock(path)?.clear_own()?)
}

/// Whether a validator that starts on this directory must first get its data back.
pub fn lacks_data(path: &Path) -> bool {
    starts_in(path).is_empty() || path.join(crate::api::RESTORING).exists()
}

fn names_in(path: &Path) -> impl Iterator<Item = String> + use<> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().into_string().ok())
}

fn starts_in(path: &Path) -> BTreeSet<String> {
    names_in(path).filter(|name| number_of_start(name).is_some()).collect()
}

fn number_of_start(name: &str) -> Option<u32> {
    name.strip_prefix(START_PREFIX)?.split_once('.')?.0.parse().ok()
}

/// A data directory that this process has locked.
pub struct DataDir {
    path: PathBuf,
    lock: File,
}

impl DataDir {
    /// Creates the directory if it is missing. That founds nothing (R11).
    pub fn lock(path: &Path) -> anyhow::Result<Self> {
        let unusable = || format!("cannot use the data directory {}", path.display());
        fs::create_dir_all(path).with_context(unusable)?;
        let lock = File::open(path).with_context(unusable)?;
        match lattice_files::lock(&lock, LOCK_TIMEOUT) {
            Ok(()) => {}
            Err(TryLockError::Error(error)) => return Err(error).with_context(unusable),
            Err(TryLockError::WouldBlock) => bail!(
                "another process is using the data directory {}; a validator must never run \
                 twice, so stop that one first",
                path.display()
            ),
        }
        tempfile::tempfile_in(path).with_context(unusable)?;
        Ok(Self { path: path.into(), lock })
    }

    /// Locks a directory that is empty, or that has the file `mark` and was never started on.
    pub fn lock_unused(path: &Path, mark: &str) -> anyhow::Result<Self> {
        let is_unused = match path.join(mark).exists() {
            true => !names_in(path).any(|name| name.starts_with(OWNER_PREFIX)),
            false => names_in(path).all(|name| name == LOST_AND_FOUND),
        };
        ensure!(is_unused, "{} is not empty, so give another data directory", path.display());
        Self::lock(path)
    }

    /// Leaves nothing in it but the file `mark`.
    pub fn clear_for(&self, mark: &str) -> std::io::Result<()> {
        File::create(self.path.join(mark))?;
        self.clear_but(mark)
    }

    pub fn clear_but(&self, mark: &str) -> std::io::Result<()> {
        self.remove(|name| name != mark && name != LOST_AND_FOUND)
    }

    /// Deletes what a validator has written here, but for its owner's mark. The directory may be a whole
    /// disk, with keys or the next epoch's data on it.
    pub fn clear_own(&self) -> std::io::Result<()> {
        self.remove(|name| {
            let store = name.strip_suffix("-bounds").unwrap_or(name);
            STORES.iter().chain(&RECORD_OF_VOTES).any(|(own, _)| *own == store)
                || ["ballast", "compiled", "inherited.json", crate::retirement::DISCHARGED]
                    .contains(&name)
                || [crate::moves::FILE, crate::moves::EARLIER_FILE, crate::retirement::COPIED]
                    .contains(&name)
                || [crate::api::HALTED, crate::api::AWAITED].contains(&name)
                || number_of_start(name).is_some()
                || [crate::api::UNTAKEN, crate::estate::FOLDER].contains(&name)
                || [crate::api::MAILBOXES, crate::api::RESTORING, crate::moves::LATER_FILE]
                    .contains(&name)
        })
    }

    fn remove(&self, goes: impl Fn(&str) -> bool) -> std::io::Result<()> {
        for name in names_in(&self.path).filter(|name| goes(name)) {
            let path = self.path.join(name);
            if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
        }
        self.lock.sync_all()
    }

    /// A new file system, mounted here, counts as empty.
    pub fn is_empty(&self) -> anyhow::Result<bool> {
        let mut entries = fs::read_dir(&self.path)?;
        Ok(entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == LOST_AND_FOUND)))
    }

    /// Refuses what another release wrote. Call it before anything is written.
    pub fn check_versions(&self) -> Result<(), lattice_validator::Error> {
        let directory = Directory::new(&self.path);
        let mut stores = STORES.iter().chain(&RECORD_OF_VOTES);
        Ok(stores.try_for_each(|(name, format)| directory.check_version(name, format.version))?)
    }

    /// Leaves the mark of one more start. A full disk may refuse it, and must still start.
    /// Call it after [`Self::claim`], so that the owner's mark is kept too.
    pub fn note_start(&self) -> History {
        let mut starts = starts_in(&self.path);
        let last = starts.last().and_then(|name| number_of_start(name));
        let number = last.map_or(0, |last| last.saturating_add(1));
        let name = format!("{START_PREFIX}{number:010}.{:016x}", rand::random::<u64>());
        _ = File::create(self.path.join(&name)).and_then(|_| self.lock.sync_all());
        starts.insert(name.clone());
        for old in starts.iter().rev().skip(STARTS_KEPT) {
            _ = fs::remove_file(self.path.join(old));
        }
        let owners = names_in(&self.path).filter(|name| name.starts_with(OWNER_PREFIX));
        History { path: self.path.clone(), starts, own: owners.chain([name]).collect() }
    }

    /// Marks the directory as this validator's, unless it is another's. After another's
    /// backup was unpacked into it, it has both marks.
    pub fn claim(&self, genesis: Digest, identity: PublicKey) -> anyhow::Result<()> {
        let mut is_marked = false;
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            let owner = name.strip_prefix(OWNER_PREFIX).and_then(|owner| owner.split_once('.'));
            let Some((its_genesis, its_identity)) = owner else { continue };
            let (path, advice) = (self.path.display(), "set `data` to another directory");
            ensure!(
                its_genesis == genesis.to_string(),
                "{path} belongs to another network (genesis {its_genesis}, not {genesis}); {advice}"
            );
            ensure!(
                its_identity == identity.to_string(),
                "{path} belongs to another validator ({its_identity}, not {identity}); {advice}"
            );
            is_marked = true;
        }
        if !is_marked {
            File::create(self.path.join(format!("{OWNER_PREFIX}{genesis}.{identity}")))?;
            self.lock.sync_all()?;
        }
        Ok(())
    }
}

/// The file system that holds `path`, as far as this user may fill it.
pub fn space(path: &Path) -> std::io::Result<lattice_validator::Space> {
    let [free_bytes, total_bytes] = lattice_files::space(path)?;
    Ok(lattice_validator::Space { free_bytes, total_bytes })
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Seed, SigningKey};

    /// Bug 174.
    #[test]
    fn a_backup_does_not_displace_a_directory_but_a_disk_with_other_starts_does() {
        let folder = tempfile::tempdir().unwrap();
        let directory = DataDir::lock(folder.path()).unwrap();
        let older = directory.note_start();
        let newer = directory.note_start();
        assert!(older.is_displaced() && !newer.is_displaced());
        fs::remove_file(folder.path().join(newer.starts.last().unwrap())).unwrap();
        assert!(!newer.is_displaced());
        // The same number, from another start on that backup.
        let other = directory.note_start();
        assert!(newer.is_displaced() && !other.is_displaced());
        (0..2 * STARTS_KEPT).for_each(|_| assert!(!directory.note_start().is_displaced()));
        assert_eq!(starts_in(folder.path()).len(), STARTS_KEPT);
    }

    /// Bug 134. Whichever mark is listed first, its owner must be refused too.
    #[test]
    fn a_directory_with_two_validators_data_is_refused_to_both() {
        let (folder, genesis) = (tempfile::tempdir().unwrap(), Digest([1; 32]));
        let owners = [1, 2].map(|seed| SigningKey::new(&Seed([seed; 32])).public());
        let directory = DataDir::lock(folder.path()).unwrap();
        directory.claim(genesis, owners[0]).unwrap();
        File::create(folder.path().join(format!("{OWNER_PREFIX}{genesis}.{}", owners[1]))).unwrap();
        for owner in owners {
            let error = directory.claim(genesis, owner).unwrap_err();
            assert!(error.to_string().contains("belongs to another validator"), "{error}");
        }
    }
}
