//! The ceremony's only channel: a folder in which anybody may put anything.
//!
//! A file's name is a hash of what it holds, with a random ending. Nobody can take such a name
//! first, and a founder never relies on another's copy, which its owner could change or delete.

use super::{Letter, Roll};
use lattice_files as files;
use lattice_protocol::{Digest, encode};
use rustix::fs::{SeekFrom, seek};
use std::{
    collections::HashSet,
    fs::{self, OpenOptions},
    io::{self, Read, Seek},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

/// Room for a choice of the largest validator set's logs.
pub(super) const MAX_FILE_BYTES: u64 = 160 << 20;

/// Reads a stranger's file, which may really be a pipe, a link or endless.
pub(super) fn read(path: &Path) -> io::Result<Vec<u8>> {
    read_once(path, MAX_FILE_BYTES, &mut HashSet::new())
}

/// Further names for a file cost their maker nothing, so this fails for a file that is in `seen`.
fn read_once(path: &Path, most: u64, seen: &mut HashSet<(u64, u64)>) -> io::Result<Vec<u8>> {
    let flags = libc::O_NONBLOCK | libc::O_NOFOLLOW;
    let mut file = OpenOptions::new().read(true).custom_flags(flags).open(path)?;
    let metadata = file.metadata()?;
    if !metadata.is_file() || metadata.len() > most {
        return Err(io::ErrorKind::InvalidData.into());
    }
    // Some mounted buckets have no true inode numbers, but they have no links either.
    if metadata.nlink() > 1 && !seen.insert((metadata.dev(), metadata.ino())) {
        return Err(io::ErrorKind::AlreadyExists.into());
    }
    // Holes cost their maker nothing, and nothing that founders write has any.
    if seek(&file, SeekFrom::Hole(0)).is_ok_and(|hole| hole < metadata.len()) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    file.rewind()?;
    let mut bytes = Vec::new();
    file.take(most).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Makes the plan's own folder, open to whomever `shared` is open to.
pub(super) fn prepare(shared: &Path, roll: &dyn Roll) -> io::Result<PathBuf> {
    let path = shared.join(roll.fingerprint().to_string());
    if !path.exists() {
        fs::create_dir_all(&path)?;
        fs::set_permissions(&path, fs::metadata(shared)?.permissions())?;
    }
    Ok(path)
}

/// One plan's files, and how far they have been read.
pub struct Folder {
    path: PathBuf,
    read: HashSet<String>,
    most_file_bytes: u64,
}

impl Folder {
    pub fn open(shared: &Path, roll: &dyn Roll) -> io::Result<Self> {
        Ok(Self {
            path: prepare(shared, roll)?,
            read: HashSet::new(),
            most_file_bytes: roll.most_file_bytes(),
        })
    }

    pub fn post(&self, letter: &Letter) -> io::Result<()> {
        let bytes = encode(letter);
        self.add(&letter_name(&bytes), &bytes)
    }

    /// The signed letters that have appeared since the last call.
    pub fn new_letters(&mut self, roll: &dyn Roll) -> io::Result<Vec<Letter>> {
        let (mut letters, mut seen, files) = (Vec::new(), HashSet::new(), self.list("letter-")?);
        let names: HashSet<_> = files.iter().map(|(name, _)| name).collect();
        for (name, path) in &files {
            if self.read.contains(name) {
                continue;
            }
            let Ok(bytes) = read_once(path, MAX_FILE_BYTES, &mut seen) else { continue };
            // A stranger's name for a letter may come before its own. A file that is still being
            // copied in fits no name, and is read again next time.
            let name = letter_name(&bytes);
            if names.contains(&name) && self.read.insert(name) {
                letters.extend(Letter::verified(roll, &bytes));
            }
        }
        Ok(letters)
    }

    pub fn add(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let path = self.path.join(format!("{name}.{:032x}", rand::random::<u128>()));
        files::create(&path, bytes, files::PUBLIC)
    }

    /// The readable files whose names begin with `prefix`, one at a time.
    pub fn named(
        &self,
        prefix: &str,
    ) -> io::Result<impl Iterator<Item = (String, Vec<u8>)> + use<>> {
        let (files, mut seen) = (self.list(prefix)?.into_iter(), HashSet::new());
        let most = self.most_file_bytes;
        Ok(files
            .filter_map(move |(name, path)| Some((name, read_once(&path, most, &mut seen).ok()?))))
    }

    /// The names that begin with `prefix`, without their endings.
    pub fn names(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self.list(prefix)?.into_iter().map(|(name, _)| name).collect())
    }

    /// The names that begin with `prefix`, without their endings, and their files.
    fn list(&self, prefix: &str) -> io::Result<Vec<(String, PathBuf)>> {
        let mut found = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            let name = path.file_stem().and_then(|name| name.to_str()).unwrap_or_default();
            if name.starts_with(prefix) {
                found.push((name.to_owned(), path));
            }
        }
        Ok(found)
    }
}

fn letter_name(bytes: &[u8]) -> String {
    format!("letter-{}", Digest::of("letter file", bytes))
}
