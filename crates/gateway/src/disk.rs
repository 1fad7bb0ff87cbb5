//! The gateway's data directory. Each file appears whole or not at all, and is synced. All but
//! `owner` end in a checksum, since what they say is believed over the network.
//!
//! | file | holds |
//! |---|---|
//! | `owner` | the format's version, and the genesis and chain that it belongs to; locked while a gateway runs |
//! | `queue/NUMBER-ID` | an accepted block that has not ended, and the version of the terms that it was built from |
//! | `dead/NUMBER-ID` | the status of a block that ended without a finality proof |
//! | `final` | the newest block that was seen final, and a copy of `owner` |

use crate::{archive::Archive, carry::is_doomed, crossing::Twins, twin_files::write_twins};
use lattice_client::Draft;
use lattice_http::wire::{BlockStatus, Stage};
use lattice_protocol::{
    BlockId, ChainName, Header, SignedHeader, Tip, ValidatorSet, decode, encode,
    format::{GATEWAY_DISK, UnknownVersion},
};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, TryLockError},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error("{0}: {1}")]
    Io(PathBuf, io::Error),
    #[error("another gateway is using the data directory {0}")]
    Locked(PathBuf),
    #[error(
        "the data directory {0} belongs to another chain or genesis; if it is from a later epoch, \
         give that genesis"
    )]
    Foreign(PathBuf),
    #[error(
        "{0} is the data directory of an earlier release, and is unchanged. Once the network has a \
         genesis of version 4, run `lattice migrate gateway --genesis GENESIS {0} NEW`, and start the \
         gateway with that genesis and `--data NEW`. docs/upgrading.md has the steps"
    )]
    EarlierRelease(PathBuf),
    #[error(
        "{0} cannot be the archive: it is in use, or is a data directory, or the archive of \
         another chain, network or release"
    )]
    ForeignArchive(PathBuf),
    #[error(
        "the directory {0} is no longer the one that the gateway started on, as when a disk \
         is mounted late. It has left that data as it is. Start it again"
    )]
    Replaced(PathBuf),
    #[error("{0} is another chain's letter, so nothing of that backup is imported")]
    ForeignLetter(PathBuf),
    #[error(
        "nothing shows whose backup {0} is: it has no sound `owner`, `final` or queued block. Its \
         folder `mail` can be imported alone"
    )]
    Nameless(PathBuf),
    #[error(
        "the archive {0} is gone, as when its disk is not mounted. To begin a new one there, remove {1}"
    )]
    ArchiveAway(PathBuf, PathBuf),
    #[error("cannot use {0}: {1}")]
    Version(PathBuf, UnknownVersion),
    #[error("{0} is damaged. Post that block again, and name its parent")]
    Damaged(PathBuf),
    #[error("{0} was signed for another epoch or network")]
    OtherEpoch(PathBuf),
    #[error("{0}, and the next start may find the block all the same")]
    NotUndone(Box<DiskError>),
}

impl DiskError {
    /// Whether a file is damaged or gone, so that no later try would read it.
    pub(super) fn is_a_loss(&self) -> bool {
        match self {
            Self::Io(_, error) => error.kind() == io::ErrorKind::NotFound,
            other => matches!(other, Self::Damaged(_)),
        }
    }
}

pub(super) fn at(path: &Path) -> impl FnOnce(io::Error) -> DiskError {
    move |error| DiskError::Io(path.to_owned(), error)
}

/// What an earlier run left.
#[derive(Default)]
pub(super) struct Found {
    pub queue: Vec<Header>,
    /// Queued blocks that have a record of a drop too. A backup that is copied over the folder can
    /// bring back either file, so the block may have been posted again, or replaced.
    pub once_dropped: Vec<Header>,
    pub dead: Vec<BlockStatus>,
    /// Blocks that were dropped for their time, whether or not they are queued again.
    pub doomed: BTreeSet<BlockId>,
    /// Queued blocks of which only the files' names are left.
    pub damaged: BTreeMap<u64, BlockId>,
    pub finalized: Option<Tip>,
}

/// The network never takes a final tip back, so one of another chain would stay for good.
#[derive(serde::Serialize, serde::Deserialize)]
struct Final {
    tip: Tip,
    owner: String,
}

pub(super) fn sealed_owner(root: &Path) -> Option<String> {
    read_json::<Final>(&root.join("final")).map(|it| it.owner)
}

pub(super) struct Disk {
    root: PathBuf,
    owner: String,
    validator_set: Arc<ValidatorSet>,
    /// The number in `final`.
    final_number: Mutex<u64>,
    /// A block that was answered with an error, and may be on disk all the same.
    unwanted: Mutex<Option<PathBuf>>,
    lock: File,
    /// No block that may be final leaves the queue before it is there.
    pub archive: Option<Arc<Archive>>,
}

impl Disk {
    pub fn open(
        root: &Path,
        validator_set: Arc<ValidatorSet>,
        chain: &ChainName,
    ) -> Result<(Self, Found), DiskError> {
        fs::create_dir_all(root).map_err(at(root))?;
        let owner = format!("{} {} {chain}\n", GATEWAY_DISK.version, validator_set.hash());
        let lock = claim(root, &owner)?;
        // The last run may have been killed before a sync, and this one answers from what it finds.
        for folder in ["queue", "dead"] {
            lattice_files::make_folder(&root.join(folder)).map_err(at(root))?;
        }
        let (final_number, unwanted, archive) = Default::default();
        let disk =
            Self { root: root.into(), owner, validator_set, final_number, unwanted, lock, archive };
        let mut found = Found::default();
        // Losing either of these costs only an answer that the network can give again.
        for path in disk.list("dead")? {
            found.dead.extend(read_json::<BlockStatus>(&path));
        }
        found.finalized = read_json::<Final>(&root.join("final"))
            .filter(|it| it.owner == disk.owner)
            .map(|it| it.tip);
        *disk.final_number.lock() = found.finalized.map_or(0, |tip| tip.number);
        for path in disk.list("queue")? {
            let header = match disk.read(&path) {
                // It is among the leftovers.
                Err(DiskError::OtherEpoch(_)) => continue,
                Err(error @ DiskError::Damaged(_)) => {
                    let is_open = |(number, id): &(u64, BlockId)| {
                        *number > *disk.final_number.lock()
                            && found.dead.iter().all(|it| it.id != *id)
                    };
                    let block = block_named(&path).filter(is_open);
                    found.damaged.extend(block.inspect(|_| tracing::error!("{error}")));
                    continue;
                }
                draft => draft?.header.body,
            };
            match found.dead.iter().find(|dead| dead.header == header).map(|dead| dead.stage) {
                None => found.queue.push(header),
                Some(Stage::Dropped) => found.once_dropped.push(header),
                // Nothing undoes any other end. A crash may come between its record and this.
                Some(_) => disk.remove(&path)?,
            }
        }
        found.doomed = found.dead.iter().filter(|it| is_doomed(it)).map(|it| it.id).collect();
        found.dead.retain(|dead| !found.once_dropped.contains(&dead.header));
        Ok((disk, found))
    }

    /// Another folder at this path has blocks that the ledger does not know, or is another chain's.
    /// So this comes before each write and each removal.
    pub fn is_in_place(&self) -> Result<(), DiskError> {
        let is_own = lattice_files::is_at(&self.lock, &self.root.join("owner"));
        if is_own.map_err(at(&self.root))? {
            Ok(())
        } else {
            Err(DiskError::Replaced(self.root.clone()))
        }
    }

    pub fn accept(&self, draft: &Draft) -> Result<(), DiskError> {
        let header = &draft.header.body;
        self.remove_unwanted()?;
        // An old death would remove the block at the next start. Its file may be gone unsynced.
        self.forget(header)?;
        sync(&self.root.join("dead"))?;
        let path = self.path("queue", header);
        self.restore(draft).map_err(|error| {
            *self.unwanted.lock() = Some(path);
            match self.remove_unwanted() {
                Ok(()) => error,
                Err(_) => DiskError::NotUndone(Box::new(error)),
            }
        })
    }

    /// Writes the file of a block that is taken already, so a failure undoes nothing.
    pub fn restore(&self, draft: &Draft) -> Result<(), DiskError> {
        let bytes = encode(&(&draft.header, &draft.bundle, draft.chain_updates));
        self.write(&self.path("queue", &draft.header.body), &bytes)
    }

    /// Puts a twin in the place of the queued block `old`.
    pub fn exchange(&self, old: &Header, twin: &Draft) -> Result<(), DiskError> {
        self.restore(twin)?;
        self.remove(&self.path("queue", old))
    }

    /// Fails unless the block would survive a power cut. A failed [`restore`](Self::restore) can
    /// leave a file that reads well, under a name that is not synced.
    pub fn confirm(&self, header: &Header) -> Result<(), DiskError> {
        self.is_in_place()?;
        self.load(header)?;
        sync(&self.root.join("queue"))
    }

    /// Does what taking a block of this size needs, and leaves nothing that a start would keep.
    pub fn probe(&self, bundle_bytes: usize) -> Result<(), DiskError> {
        self.remove_unwanted()?;
        sync(&self.root.join("dead"))?;
        let path = self.root.join("queue/probe").with_extension(lattice_files::UNFINISHED);
        // Zeros might take no room, and a block's file also has its header.
        let mut bytes = vec![0; bundle_bytes + 1024];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let written = self.write(&path, &bytes);
        self.remove(&path).and(written)
    }

    /// No block is taken until this works, or a restart could find two with one number.
    fn remove_unwanted(&self) -> Result<(), DiskError> {
        let mut unwanted = self.unwanted.lock();
        if let Some(path) = &*unwanted {
            self.remove(path)?;
            sync(&self.root.join("queue"))?;
        }
        *unwanted = None;
        Ok(())
    }

    pub fn load(&self, header: &Header) -> Result<Draft, DiskError> {
        self.read(&self.path("queue", header))
    }

    /// Records deaths, descendants first, so that a crash never leaves a block without its parent.
    pub fn bury(&self, family: &[BlockStatus]) -> Result<(), DiskError> {
        for status in family.iter().rev() {
            if !status.stage.is_dead() {
                self.copy_to_archive(&self.path("queue", &status.header))?;
            }
            self.write(&self.path("dead", &status.header), &json(status))?;
            self.remove(&self.path("queue", &status.header))?;
        }
        sync(&self.root.join("queue"))
    }

    pub fn finalize(&self, header: &Header) -> Result<(), DiskError> {
        let mut number = self.final_number.lock();
        if header.number > *number {
            let newest = Final { tip: header.tip(), owner: self.owner.clone() };
            self.write(&self.root.join("final"), &json(&newest))?;
            *number = header.number;
        }
        drop(number);
        self.copy_to_archive(&self.path("queue", header))?;
        self.forget(header)?;
        self.remove(&self.path("queue", header))
    }

    /// Before the whole queue is removed. A final block's file may still wait there for the archive.
    pub fn archive_all_but(&self, kept: &[Header]) -> Result<(), DiskError> {
        let mut paths = self.list("queue")?;
        for path in kept.iter().map(|header| self.path("queue", header)) {
            paths.retain(|other| *other != path);
        }
        paths.iter().try_for_each(|path| self.copy_to_archive(path))
    }

    fn copy_to_archive(&self, path: &Path) -> Result<(), DiskError> {
        let Some(archive) = &self.archive else { return Ok(()) };
        match self.read(path) {
            // The archive then gets it from the validators.
            Err(error) if error.is_a_loss() => Ok(()),
            // It crosses with the leftovers, or stays.
            Err(DiskError::OtherEpoch(_)) => Ok(()),
            draft => draft.and_then(|it| archive.put_block(&it.header.body, &it.bundle)),
        }
    }

    pub fn record_twins(&self, twins: &Twins) -> Result<(), DiskError> {
        self.is_in_place()?;
        write_twins(&self.root, twins)
    }

    /// Removes the record of a death.
    pub fn forget(&self, header: &Header) -> Result<(), DiskError> {
        self.remove(&self.path("dead", header))
    }

    pub fn write(&self, path: &Path, bytes: &[u8]) -> Result<(), DiskError> {
        self.is_in_place()?;
        write_sealed(path, bytes)
    }

    pub fn remove(&self, path: &Path) -> Result<(), DiskError> {
        self.is_in_place()?;
        match fs::remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(at(path)(error)),
            _ => Ok(()),
        }
    }

    fn path(&self, folder: &str, header: &Header) -> PathBuf {
        self.root.join(folder).join(name_of(header.number, header.id()))
    }

    /// The folder's files in order. Those that a crash left half written are removed.
    fn list(&self, folder: &str) -> Result<Vec<PathBuf>, DiskError> {
        let folder = self.root.join(folder);
        let mut whole = Vec::new();
        for entry in fs::read_dir(&folder).map_err(at(&folder))? {
            let path = entry.map_err(at(&folder))?.path();
            match path.extension() {
                Some(extension) if extension == lattice_files::UNFINISHED => self.remove(&path)?,
                _ if is_a_blocks_name(&path) => whole.push(path),
                _ => {}
            }
        }
        whole.sort();
        Ok(whole)
    }

    fn read(&self, path: &Path) -> Result<Draft, DiskError> {
        let draft = read_queued(path)?;
        if draft.header.check(&self.validator_set).is_err() {
            return Err(DiskError::OtherEpoch(path.to_owned()));
        }
        Ok(draft)
    }
}

/// The checksum alone tells damage, since all else about a block depends on its epoch.
pub(super) fn read_queued(path: &Path) -> Result<Draft, DiskError> {
    let parts: Option<(SignedHeader, bytes::Bytes, Option<u64>)> =
        unsealed(&fs::read(path).map_err(at(path))?).and_then(|bytes| decode(bytes).ok());
    let (header, bundle, chain_updates) =
        parts.ok_or_else(|| DiskError::Damaged(path.to_owned()))?;
    Ok(Draft { header, bundle, chain_updates, key: None })
}

/// Other programs leave files of their own in any folder.
pub(super) fn is_a_blocks_name(path: &Path) -> bool {
    block_named(path).is_some()
}

pub(super) fn block_named(path: &Path) -> Option<(u64, BlockId)> {
    let (number, id) = path.file_name()?.to_str()?.split_once('-')?;
    number.parse().ok().zip(id.parse().ok())
}

pub(super) fn name_of(number: u64, id: BlockId) -> String {
    format!("{number:020}-{id}")
}

/// Keeps other gateways out of the directory while the file is open.
pub(super) fn lock(root: &Path) -> Result<File, DiskError> {
    let path = root.join("owner");
    let opened = File::options().read(true).append(true).create(true).open(&path);
    let file = opened.map_err(at(&path))?;
    file.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => DiskError::Locked(root.to_owned()),
        TryLockError::Error(error) => at(&path)(error),
    })?;
    Ok(file)
}

/// Locks the directory, and checks that it is new or has this `owner`.
pub(super) fn claim(root: &Path, owner: &str) -> Result<File, DiskError> {
    let (mut file, path, mut written) = (lock(root)?, root.join("owner"), String::new());
    file.read_to_string(&mut written).map_err(at(&path))?;
    vet_version(root, &written)?;
    let rest = owner.strip_prefix(&written).ok_or_else(|| DiskError::Foreign(root.to_owned()))?;
    file.write_all(rest.as_bytes()).and_then(|()| file.sync_all()).map_err(at(&path))?;
    Ok(file)
}

fn vet_version(root: &Path, written: &str) -> Result<(), DiskError> {
    if let Some((version, _)) = written.split_once(' ') {
        let version = version.parse::<u64>().unwrap_or(0);
        if (1..GATEWAY_DISK.oldest.into()).contains(&version) {
            return Err(DiskError::EarlierRelease(root.to_owned()));
        }
        let known = GATEWAY_DISK.check(version);
        known.map_err(|unknown| DiskError::Version(root.to_owned(), unknown))?;
    }
    Ok(())
}

/// Fails if a gateway's data directory has a format into which this release must not write.
pub fn vet_format(root: &Path) -> Result<(), DiskError> {
    vet_version(root, &fs::read_to_string(root.join("owner")).unwrap_or_default())
}

/// A line of its own, so that a file of JSON stays text.
pub(super) fn checksum(bytes: &[u8]) -> String {
    format!("\n{}\n", blake3::hash(bytes).to_hex())
}

pub(super) fn sealed(bytes: &[u8]) -> Vec<u8> {
    [bytes, checksum(bytes).as_bytes()].concat()
}

pub(super) fn write_sealed(path: &Path, bytes: &[u8]) -> Result<(), DiskError> {
    lattice_files::replace(path, &sealed(bytes), lattice_files::PRIVATE).map_err(at(path))
}

/// What was written, unless it is damaged.
pub(super) fn unsealed(file: &[u8]) -> Option<&[u8]> {
    let (bytes, sum) = file.split_at(file.len().checked_sub(checksum(&[]).len())?);
    (sum == checksum(bytes).as_bytes()).then_some(bytes)
}

fn sync(folder: &Path) -> Result<(), DiskError> {
    lattice_files::sync(folder).map_err(at(folder))
}

fn json(value: &impl serde::Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it is plain data")
}

fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Option<T> {
    let value = unsealed(&fs::read(path).ok()?).and_then(|json| serde_json::from_slice(json).ok());
    if value.is_none() {
        tracing::warn!(path = %path.display(), "a damaged file is ignored");
    }
    value
}

#[cfg(test)]
mod tests;
