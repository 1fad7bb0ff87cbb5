//! Finding the snapshots in a first-release validator's data directory.
//!
//! It only reads, and takes no lock, so the validator may be running. It needs no checksum, because a
//! snapshot proves itself.

use anyhow::Context;
use std::{fs, io::ErrorKind, path::Path};

const FOLDER: &str = "log-snapshots";
/// The runtime's header, and the segment's two marks.
const FIRST_RECORD: usize = 4096 + 16;
const HEADER_BYTES: usize = 57;
/// Where a record's header has the length of its value.
const LENGTH_AT: usize = 41;

/// Every stored snapshot, unverified, the last written first.
pub fn snapshots_in(data: &Path) -> anyhow::Result<Vec<Vec<u8>>> {
    let folder = data.join(FOLDER);
    let unreadable = || format!("cannot read a validator's snapshots in {}", folder.display());
    let entries = fs::read_dir(&folder).with_context(unreadable)?;
    let mut paths = Vec::from_iter(entries.flatten().map(|entry| entry.path()));
    paths.sort();
    let mut values = Vec::new();
    for path in paths.iter().filter(|path| path.is_file()) {
        let segment = match fs::read(path) {
            // The validator has just pruned it.
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            segment => segment.with_context(unreadable)?,
        };
        let mut rest = segment.get(FIRST_RECORD..).unwrap_or_default();
        while let Some((value, after)) = record(rest) {
            values.extend((!value.is_empty()).then(|| value.to_vec()));
            rest = after;
        }
    }
    values.reverse();
    Ok(values)
}

fn record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
    rest.split_at_checked(u32::from_le_bytes(*header[LENGTH_AT..].first_chunk()?) as usize)
}
