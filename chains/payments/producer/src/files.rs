//! Private files that appear whole or not at all.

use std::io;
use std::path::Path;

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
    let written = match existing {
        Existing::Keep => lattice_files::create(path, bytes, lattice_files::PRIVATE),
        Existing::Replace => lattice_files::replace(path, bytes, lattice_files::PRIVATE),
    };
    written.map_err(|cause| Error::File { path: path.into(), cause })
}
