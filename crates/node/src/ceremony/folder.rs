//! The ceremony's only channel: a folder in which anybody may put anything.
//!
//! A letter's name is its hash. A stranger who reads it while it is written can take that name
//! first, and it then gets a random ending.
//! Choices are numbered, and each is offered under the lowest free number.

use super::{Letter, Plan};
use lattice_files as files;
use lattice_protocol::{Digest, encode};
use rustix::fs::{SeekFrom, seek};
use std::{
    collections::HashSet,
    ffi::OsString,
    fs::{self, OpenOptions},
    io::{self, Read, Seek},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

/// Room for a choice of the largest validator set's logs.
const MAX_FILE_BYTES: u64 = 160 << 20;

/// Reads a stranger's file, which may really be a pipe, a link or endless.
pub(super) fn read(path: &Path) -> io::Result<Vec<u8>> {
    let flags = libc::O_NONBLOCK | libc::O_NOFOLLOW;
    let mut file = OpenOptions::new().read(true).custom_flags(flags).open(path)?;
    let metadata = file.metadata()?;
    if !metadata.is_file() || metadata.len() > MAX_FILE_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    // Holes cost their maker nothing, and nothing that founders write has any.
    if seek(&file, SeekFrom::Hole(0)).is_ok_and(|hole| hole < metadata.len()) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    file.rewind()?;
    let mut bytes = Vec::new();
    file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Makes the plan's own folder, open to whomever `shared` is open to.
pub(super) fn prepare(shared: &Path, plan: &Plan) -> io::Result<PathBuf> {
    let path = shared.join(plan.fingerprint().to_string());
    if !path.exists() {
        fs::create_dir_all(&path)?;
        fs::set_permissions(&path, fs::metadata(shared)?.permissions())?;
    }
    Ok(path)
}

/// One plan's files, and how far they have been read.
pub struct Folder {
    path: PathBuf,
    read: HashSet<OsString>,
    next_choice: u64,
}

impl Folder {
    pub fn open(shared: &Path, plan: &Plan) -> io::Result<Self> {
        Ok(Self { path: prepare(shared, plan)?, read: HashSet::new(), next_choice: 0 })
    }

    pub fn post(&self, letter: &Letter) -> io::Result<()> {
        let bytes = encode(letter);
        let mut path = self.path.join(letter_name(&bytes));
        // Nobody can guess the second name.
        for _ in 0..2 {
            self.add(&path, &bytes)?;
            if read(&path).is_ok_and(|found| found == bytes) {
                return Ok(());
            }
            path.set_extension(format!("{:032x}", rand::random::<u128>()));
        }
        Err(io::Error::other("a letter that was written cannot be read back"))
    }

    /// Offers a choice of dealers' logs, unless somebody else was quicker.
    pub fn offer(&self, choice: &[u8]) -> io::Result<()> {
        self.add(&self.next_choice_path(), choice)
    }

    /// The signed letters that have appeared since the last call.
    pub fn new_letters(&mut self, plan: &Plan) -> io::Result<Vec<Letter>> {
        let mut letters = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            if self.read.contains(&name) || !name.as_encoded_bytes().starts_with(b"letter-") {
                continue;
            }
            // A file that is still being copied in is read again next time.
            let bytes = read(&self.path.join(&name)).ok();
            let stem = Path::new(&name).file_stem().unwrap_or_default();
            if let Some(bytes) = bytes.filter(|bytes| *letter_name(bytes) == *stem) {
                letters.extend(Letter::verified(plan, &bytes));
                self.read.insert(name);
            }
        }
        Ok(letters)
    }

    /// The choices that have appeared since the last call, in order. An unreadable one is empty.
    pub fn new_choices(&mut self) -> impl Iterator<Item = Vec<u8>> {
        std::iter::from_fn(|| {
            let path = self.next_choice_path();
            fs::symlink_metadata(&path).ok()?;
            self.next_choice += 1;
            Some(read(&path).unwrap_or_default())
        })
    }

    fn next_choice_path(&self) -> PathBuf {
        self.path.join(format!("choice-{}", self.next_choice))
    }

    fn add(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        match files::create(path, bytes, files::PUBLIC) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            other => other,
        }
    }
}

fn letter_name(bytes: &[u8]) -> String {
    format!("letter-{}", Digest::of("letter file", bytes))
}
