//! The certificates in a validator's record of votes, whose format every release shares.
//!
//! They prove themselves, so no checksum is needed.

use super::segments::{PAGE_BYTES, files_in};
use anyhow::Context;
use borsh::BorshDeserialize;
use std::{collections::BTreeSet, fs, path::Path};

/// A checksum, the file's length, and the value's.
const HEADER_BYTES: usize = 12;

/// Each with its kind.
type Messages = Vec<(u8, Vec<u8>)>;

#[derive(BorshDeserialize)]
struct Record {
    /// None while it is fenced.
    signs_from: Option<u64>,
    _floor: u64,
    finalization: Option<Vec<u8>>,
    /// Each with its votes, its certificates, and whether its block is on the disk.
    views: Vec<(u64, (Messages, Messages, bool))>,
}

#[derive(Default)]
pub struct Votes {
    /// In the engine's encoding, and unverified.
    pub certificates: BTreeSet<Vec<u8>>,
    /// Whether the validator had a record, and was not fenced.
    pub was_voting: bool,
}

pub fn read(folder: &Path) -> anyhow::Result<Votes> {
    let mut all = Votes::default();
    for path in files_in(folder)?.iter().filter(|path| path.is_file()) {
        let file = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut rest = file.get(PAGE_BYTES..).unwrap_or_default();
        while let Some((value, after)) = next_value(rest) {
            if let Ok(Record { signs_from, finalization, views, .. }) =
                lattice_protocol::decode(value)
            {
                let of_views = views.into_iter().flat_map(|(_, (_, certificates, _))| certificates);
                all.certificates.extend(of_views.map(|(_, bytes)| bytes).chain(finalization));
                all.was_voting = signs_from.is_some();
            }
            rest = after;
        }
    }
    Ok(all)
}

fn next_value(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
    rest.split_at_checked(u32::from_le_bytes(*header.last_chunk()?) as usize)
}
