//! Files that appear whole or not at all, and text as people save it.

mod output;
#[cfg(feature = "testing")]
pub mod testing;

pub use output::{check_output, write_output};

use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    time::{Duration, Instant},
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
    sync(folder_of(path))
}

/// Writes `path` durably, and fails with [`io::ErrorKind::AlreadyExists`] if it is there.
pub fn create(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    stage(path, bytes, mode)?.persist_noclobber(path)?;
    sync(folder_of(path))
}

/// Makes `folder` durably, with all that it holds and all the folders above it. That one exists
/// proves nothing: whoever made it may have been killed before the sync.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    sync(folder)?;
    for above in folder.canonicalize()?.ancestors().skip(1) {
        // We cannot have made a folder that we may not read, or whose file system has no syncs.
        use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
        match sync(above) {
            Err(e) if matches!(e.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem) => {}
            synced => synced?,
        }
    }
    Ok(())
}

/// Locks `file`, and waits so long for its holder. A process that was just killed keeps its locks until its last
/// write has ended, and a child has its parent's until its own program begins.
pub fn lock(file: &File, patience: Duration) -> Result<(), fs::TryLockError> {
    let began = Instant::now();
    loop {
        match file.try_lock() {
            Err(fs::TryLockError::WouldBlock) if began.elapsed() < patience => {
                std::thread::sleep(Duration::from_millis(20));
            }
            locked => return locked,
        }
    }
}

/// Makes the names in `folder` durable, and the absence of those that were removed.
pub fn sync(folder: &Path) -> io::Result<()> {
    #[cfg(feature = "testing")]
    testing::sync(folder)?;
    File::open(folder)?.sync_all()
}

/// Whether `path` still names the open `file`. A lock stays with its file, so it says nothing of a
/// folder that was mounted or moved to that path later.
pub fn is_at(file: &File, path: &Path) -> io::Result<bool> {
    let own = file.metadata()?;
    match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        there => there.map(|there| (there.dev(), there.ino()) == (own.dev(), own.ino())),
    }
}

/// The free bytes of the disk that holds `path`, and all its bytes.
pub fn space(path: &Path) -> io::Result<[u64; 2]> {
    let disk = rustix::fs::statvfs(path)?;
    // Some file systems do not tell, and must not pass for full.
    if disk.f_blocks == 0 {
        return Err(io::Error::other("the file system does not tell its size"));
    }
    Ok([disk.f_bavail, disk.f_blocks].map(|blocks| blocks.saturating_mul(disk.f_frsize)))
}

/// As [`space`], in files. Some file systems have no such limit.
pub fn inodes(path: &Path) -> Option<[u64; 2]> {
    rustix::fs::statvfs(path).ok().map(|it| [it.f_favail, it.f_files]).filter(|it| it[1] > 0)
}

/// The folder that holds `path`.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Reads a synced file from the device, where the system allows that. The cache would hide damage.
pub fn read_uncached(path: &Path) -> io::Result<Vec<u8>> {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(File::open(path)?, 0, None, rustix::fs::Advice::DontNeed);
    fs::read(path)
}

/// The text in a file that a person may have saved. See [`text`].
pub fn read_text(path: &Path) -> io::Result<String> {
    text(&fs::read(path)?)
}

/// Decodes UTF-8, or what a byte order mark names. Notepad and PowerShell's `>` write such marks.
pub fn text(bytes: &[u8]) -> io::Result<String> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    if is_malformed || text.contains('\0') {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "it is not text in UTF-8"));
    }
    Ok(text.into_owned())
}

/// A file of rules: a binary module as it is, and the text format as [`text`].
pub fn wasm_or_text(bytes: &[u8]) -> io::Result<Vec<u8>> {
    if bytes.starts_with(b"\0asm") { Ok(bytes.into()) } else { text(bytes).map(Into::into) }
}

fn stage(path: &Path, bytes: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    if !folder_of(path).is_dir() {
        make_folder(folder_of(path))?;
    }
    let mut file =
        tempfile::Builder::new().suffix(&format!(".{UNFINISHED}")).tempfile_in(folder_of(path))?;
    file.as_file().set_permissions(Permissions::from_mode(mode))?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}
