//! A segment store's files in layout 2, which every release has written. They are only read.
//!
//! The store's own code repairs what it opens, so it may not touch an old folder.

use anyhow::Context;
use std::{
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

/// The runtime's page before a file's contents.
pub const PAGE_BYTES: usize = 4096;
/// A segment begins with two marks.
const FIRST_RECORD: u64 = 16;
const HEADER_BYTES: usize = 57;
/// How much is searched at once for the next record after a damaged header.
const WINDOW_BYTES: usize = 1 << 16;

/// Where a record's value is.
#[derive(Clone, Copy)]
pub struct Place {
    segment: u32,
    offset: u32,
    bytes: u32,
    checksum: u32,
}

pub struct Store {
    folder: PathBuf,
    /// Their numbers, oldest first.
    segments: Vec<u32>,
}

/// The paths in `folder`, in order. A store that was never written has no folder.
pub fn files_in(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let all: std::io::Result<Vec<_>> = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries.and_then(|all| all.map(|it| Ok(it?.path())).collect()),
    };
    let mut all = all.with_context(|| format!("cannot read {}", folder.display()))?;
    all.sort();
    Ok(all)
}

impl Store {
    pub fn open(folder: PathBuf) -> anyhow::Result<Self> {
        let number = |path: &PathBuf| {
            let digits = path.file_name()?.to_str()?.strip_suffix("00")?;
            u32::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 8)
        };
        Ok(Self { segments: files_in(&folder)?.iter().filter_map(number).collect(), folder })
    }

    fn file(&self, segment: u32) -> anyhow::Result<File> {
        let path = self.folder.join(format!("{segment:08x}00"));
        File::open(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Gives `visit` the key and the place of each value, oldest first. Damage costs only the records
    /// that it has struck.
    pub fn scan(
        &self,
        mut visit: impl FnMut(&File, [u8; 32], Place) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        for &segment in &self.segments {
            let file = self.file(segment)?;
            let (mut offset, end) = (FIRST_RECORD, file.metadata()?.len());
            let mut window = vec![0; WINDOW_BYTES];
            let mut wanted = HEADER_BYTES;
            while let Some(left) = end.checked_sub(offset + (PAGE_BYTES + HEADER_BYTES) as u64) {
                let window = &mut window[..wanted.min(HEADER_BYTES + left as usize)];
                let is_read = file.read_exact_at(window, PAGE_BYTES as u64 + offset).is_ok();
                let mut headers = window.windows(HEADER_BYTES).zip(offset..).filter(|_| is_read);
                let Some((key, place)) = headers.find_map(|(it, at)| header(segment, at, it))
                else {
                    offset += (window.len() + 1 - HEADER_BYTES) as u64;
                    wanted = WINDOW_BYTES;
                    continue;
                };
                (offset, wanted) = (u64::from(place.offset) + u64::from(place.bytes), HEADER_BYTES);
                if place.bytes > 0 {
                    visit(&file, key, place)?;
                }
            }
        }
        Ok(())
    }

    /// As [`Self::scan`], with each value that is sound.
    pub fn read_all(
        &self,
        mut visit: impl FnMut([u8; 32], Vec<u8>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.scan(|file, key, place| place.read(file).map_or(Ok(()), |value| visit(key, value)))
    }

    /// `None` if it is damaged.
    pub fn value(&self, place: Place) -> anyhow::Result<Option<Vec<u8>>> {
        Ok(place.read(&self.file(place.segment)?))
    }
}

impl Place {
    /// `None` if it is damaged.
    pub fn read(self, file: &File) -> Option<Vec<u8>> {
        let mut value = vec![0; self.bytes as usize];
        file.read_exact_at(&mut value, PAGE_BYTES as u64 + u64::from(self.offset)).ok()?;
        (crc32fast::hash(&value) == self.checksum).then_some(value)
    }
}

/// A header has its kind, key, deadline, the value's length and checksum, how much was synced, and a
/// checksum of all that and of its own position.
fn header(segment: u32, offset: u64, bytes: &[u8]) -> Option<([u8; 32], Place)> {
    let word = |at: usize| Some(u32::from_le_bytes(*bytes[at..].first_chunk()?));
    if !(1..=4).contains(&bytes[0]) {
        return None;
    }
    let mut sum = crc32fast::Hasher::new();
    sum.update(&(u64::from(segment) << 32 | offset).to_le_bytes());
    sum.update(&bytes[..HEADER_BYTES - 4]);
    let offset = u32::try_from(offset + HEADER_BYTES as u64).ok()?;
    let place = Place { segment, offset, bytes: word(41)?, checksum: word(45)? };
    (sum.finalize() == word(53)?).then_some((*bytes[1..].first_chunk()?, place))
}
