//! A new data directory that holds blocks from elsewhere.

use crate::disk::{Disk, DiskError};
use lattice_client::Draft;
use lattice_http::wire::BlockStatus;
use lattice_protocol::{ChainName, ValidatorSet};
use std::{fs, io::ErrorKind, path::Path, sync::Arc};

/// Makes `data` appear whole or not at all, so that no gateway starts on a part of its queue.
pub fn found(
    data: &Path,
    validator_set: Arc<ValidatorSet>,
    chain: &ChainName,
    queue: &[Draft],
    dead: &[BlockStatus],
) -> Result<(), DiskError> {
    found_with(data, validator_set, chain, (queue, dead), &[])
}

/// The same, with more `files` in it.
pub(crate) fn found_with(
    data: &Path,
    validator_set: Arc<ValidatorSet>,
    chain: &ChainName,
    (queue, dead): (&[Draft], &[BlockStatus]),
    files: &[(String, String)],
) -> Result<(), DiskError> {
    let failed = |error| DiskError::Io(data.into(), error);
    if data.exists() {
        return Err(failed(ErrorKind::AlreadyExists.into()));
    }
    let unfinished = data.with_added_extension(lattice_files::UNFINISHED);
    let (disk, _) = Disk::open(&unfinished, validator_set, chain)?;
    for (name, text) in files {
        let path = unfinished.join(name);
        lattice_files::replace(&path, text.as_bytes(), lattice_files::PRIVATE).map_err(failed)?;
    }
    disk.bury(dead)?;
    queue.iter().try_for_each(|draft| disk.restore(draft))?;
    fs::rename(&unfinished, data).map_err(failed)?;
    lattice_files::sync(lattice_files::folder_of(data)).map_err(failed)
}
