//! Private files that appear whole or not at all.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use tempfile::NamedTempFile;

use crate::Error;

pub(crate) enum Existing {
    Keep,
    Replace,
}

pub(crate) fn read<T>(path: &Path, parse: fn(&[u8]) -> io::Result<T>) -> Result<T, Error> {
    let parsed = std::fs::read(path).and_then(|bytes| parse(&bytes));
    parsed.map_err(|cause| Error::File { path: path.into(), cause })
}

pub(crate) fn write(path: &Path, bytes: &[u8], existing: Existing) -> Result<(), Error> {
    let write = || {
        let path = std::path::absolute(path)?;
        let folder = path.parent().ok_or(io::ErrorKind::InvalidFilename)?;
        // A temporary file is readable by its owner alone.
        let mut file = NamedTempFile::new_in(folder)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        match existing {
            Existing::Keep => file.persist_noclobber(&path)?,
            Existing::Replace => file.persist(&path)?,
        };
        File::open(folder)?.sync_all()
    };
    write().map_err(|cause| Error::File { path: path.into(), cause })
}
