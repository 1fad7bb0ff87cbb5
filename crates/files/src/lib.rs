//! Files that appear whole or not at all.

use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};
use tempfile::NamedTempFile;

/// The mode of a file that only its owner may read.
pub const PRIVATE: u32 = 0o600;
/// The mode of a file that anybody may read.
pub const PUBLIC: u32 = 0o644;

/// The extension of a file that is still being written. A crash can leave one behind.
pub const UNFINISHED: &str = "part";

/// Writes `path` durably, in place of whatever was there.
pub fn replace(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    stage(path, bytes, mode)?.persist(path)?;
    File::open(folder_of(path))?.sync_all()
}

/// Writes `path` durably, and fails with [`io::ErrorKind::AlreadyExists`] if it is there.
pub fn create(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    stage(path, bytes, mode)?.persist_noclobber(path)?;
    File::open(folder_of(path))?.sync_all()
}

/// The folder that holds `path`.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn stage(path: &Path, bytes: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    fs::create_dir_all(folder_of(path))?;
    let mut file =
        tempfile::Builder::new().suffix(&format!(".{UNFINISHED}")).tempfile_in(folder_of(path))?;
    file.as_file().set_permissions(Permissions::from_mode(mode))?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}
