//! The gateway's data directory. Each file appears whole or not at all. All but `owner` have a checksum,
//! since what they say is believed over the network.
//!
//! | file | holds |
//! |---|---|
//! | `owner` | the format's version, the network's first genesis and the chain; locked while a gateway runs |
//! | `queue/`, `log/` | [the log](crate::log) |
//! | `mail/` | [messages](crate::mail) |
//! | `inherited/` | [what an earlier release has left](crate::inherited) |
//! | `proven`, `final-proof`, `locations` | what was last seen of the first epoch |
//! | `lapse-N` | the proofs of its last lapses there, for `lattice migrate prove` |
//! | `epoch-N/` | the same of a later one, and its `genesis` |

use lattice_protocol::{
    BlockId, ChainName, Digest, ValidatorSet,
    format::{GATEWAY_DISK, UnknownVersion},
};
use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind, Read, Write},
    path::{Path, PathBuf},
    time::Duration,
};

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    #[error("{0}: {1}")]
    Io(PathBuf, io::Error),
    #[error("another gateway is using the data directory {0}")]
    Locked(PathBuf),
    #[error("the data directory {0} belongs to another chain or network")]
    Foreign(PathBuf),
    #[error(
        "{0} is the data directory of an earlier release, and is unchanged. Once the network has a \
         genesis of this release, run `lattice migrate gateway --genesis GENESIS {0} NEW`, and start the \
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
        "nothing shows whose backup {0} is: it has no sound `owner` or record. Its \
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

/// What is in `folder`, if that is one.
pub(super) fn entries(folder: &Path) -> Result<Vec<PathBuf>, DiskError> {
    match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        all => all.and_then(|all| all.map(|it| Ok(it?.path())).collect()).map_err(at(folder)),
    }
}

pub(super) fn owner(network: &ValidatorSet, chain: &ChainName) -> String {
    let first = network.ancestry().last().unwrap_or(network).hash();
    format!("{} {first} {chain}\n", GATEWAY_DISK.version)
}

/// The chain of a well-formed `owner`.
pub(super) fn chain_in(owner: &str) -> Option<ChainName> {
    let [version, genesis, chain] = Vec::from_iter(owner.strip_suffix('\n')?.split(' '))[..] else {
        return None;
    };
    version.parse::<u64>().ok().zip(genesis.parse::<Digest>().ok()).and(chain.parse().ok())
}

/// `owner` as version 4 wrote it.
pub(super) fn earlier_owner(owner: &str) -> String {
    format!("{} {}", GATEWAY_DISK.oldest, owner.split_once(' ').map_or(owner, |it| it.1))
}

/// What each record says of its `owner`. An upgrade does not change that.
pub(super) fn tag_of(owner: &str) -> Digest {
    Digest::of("gateway's owner", &earlier_owner(owner))
}

pub(super) struct Folder {
    pub root: PathBuf,
    tag: Digest,
    lock: File,
}

impl Folder {
    pub fn open(root: &Path, network: &ValidatorSet, chain: &ChainName) -> Result<Self, DiskError> {
        fs::create_dir_all(root).map_err(at(root))?;
        let owner = owner(network, chain);
        Ok(Self { root: root.into(), tag: tag_of(&owner), lock: claim(root, &owner)? })
    }

    /// Whoever's it is. With its chain.
    pub fn open_any(root: &Path) -> Result<(Self, ChainName), DiskError> {
        let path = root.join("owner");
        let owner = fs::read_to_string(&path).map_err(at(&path))?;
        let folder = Self { root: root.into(), tag: tag_of(&owner), lock: claim(root, &owner)? };
        Ok((folder, chain_in(&owner).ok_or_else(|| DiskError::Foreign(root.into()))?))
    }

    pub fn tag(&self) -> Digest {
        self.tag
    }

    /// Another folder at this path has blocks that the core does not know, or is another chain's.
    /// So this comes before each write and each removal.
    pub fn is_in_place(&self) -> Result<(), DiskError> {
        let is_own = lattice_files::is_at(&self.lock, &self.root.join("owner"));
        is_own
            .map_err(at(&self.root))?
            .then_some(())
            .ok_or_else(|| DiskError::Replaced(self.root.clone()))
    }

    pub fn write(&self, path: &Path, bytes: &[u8]) -> Result<(), DiskError> {
        self.is_in_place()?;
        write_sealed(path, bytes)
    }

    pub fn remove(&self, path: &Path) -> Result<(), DiskError> {
        self.is_in_place()?;
        match fs::remove_file(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(at(path)(error)),
            _ => Ok(()),
        }
    }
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
    lattice_files::lock(&file, Duration::from_secs(2)).map_err(|error| match error {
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
    if written != owner && written == earlier_owner(owner) {
        // One byte differs, so a crash leaves either. The lock is on this very file.
        File::options()
            .write(true)
            .open(&path)
            .and_then(|mut it| it.write_all(owner.as_bytes()))
            .map_err(at(&path))?;
        written = owner.into();
    } else if written.len() < owner.len() && earlier_owner(owner).starts_with(&written) {
        // A first start of version 4 was cut short.
        file.set_len(0).map_err(at(&path))?;
        written.clear();
    }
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

/// Whether a gateway of version 4 was the last to use the directory.
pub(super) fn awaits_upgrade(root: &Path, network: &ValidatorSet, chain: &ChainName) -> bool {
    fs::read_to_string(root.join("owner"))
        .is_ok_and(|it| it == earlier_owner(&owner(network, chain)))
}

/// A line of its own, so that a file of JSON stays text.
fn checksum(bytes: &[u8]) -> String {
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
