//! Files that a command writes where its user says. A slip there must not cost a key or a ledger.

use sha2::{Digest, Sha256};
use std::{fs, io, os::unix::fs::PermissionsExt, path::Path};

/// The names of which a key file of `lattice` has one.
const KEY_MEMBERS: [&str; 2] = ["\"secret\"", "\"argon2id-xchacha20poly1305\""];

/// Writes `path`, which may be a pipe or a device, unless it holds a key or a ledger.
pub fn write_output(path: &Path, bytes: &[u8]) -> io::Result<()> {
    check_output(path)?;
    fs::write(path, bytes)
}

/// Fails as [`write_output`] would refuse, for a command that must know before it acts.
pub fn check_output(path: &Path) -> io::Result<()> {
    let Some(file) = fs::metadata(path).ok().filter(fs::Metadata::is_file) else { return Ok(()) };
    let Some(kind) = kind_of(&fs::read(path)?, file.permissions().mode() & 0o077 == 0) else {
        return Ok(());
    };
    let why = format!("it holds {kind}, which is never overwritten; name another file");
    Err(io::Error::new(io::ErrorKind::AlreadyExists, why))
}

/// A bundle may look like a key, but keys are written so that only their owner reads them.
fn kind_of(bytes: &[u8], is_private: bool) -> Option<&'static str> {
    let is_key = |text: &str| {
        text.len() == 64 && text.bytes().all(|it| it.is_ascii_hexdigit())
            || text.starts_with('{') && KEY_MEMBERS.iter().any(|name| text.contains(name))
    };
    if bytes.split_last_chunk::<32>().is_some_and(|(body, sum)| Sha256::digest(body)[..] == sum[..])
    {
        Some("a ledger")
    } else {
        (is_private && crate::text(bytes).is_ok_and(|it| is_key(it.trim()))).then_some("a key")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_its_checksum() -> Vec<u8> {
        [b"body", &Sha256::digest(b"body")[..]].concat()
    }

    /// Bug 1870.
    #[test]
    fn a_ledger_is_kept_whoever_may_read_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("ledger");
        for mode in [crate::PRIVATE, 0o640, crate::PUBLIC] {
            crate::replace(&path, &with_its_checksum(), mode).unwrap();
            assert!(write_output(&path, b"next").is_err());
            assert_eq!(fs::read(&path).unwrap(), with_its_checksum());
        }
    }

    #[test]
    #[should_panic(expected = "it holds a ledger")] // Open bug 1843.
    fn a_bundle_that_ends_in_its_checksum_is_replaced() {
        let folder = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            write_output(&folder.path().join("bundle"), &with_its_checksum()).unwrap();
        }
    }
}
