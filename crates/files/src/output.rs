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
    // A bundle may look like either, but both are written so that only their owner reads them.
    let is_private = |file: fs::Metadata| file.is_file() && file.permissions().mode() & 0o077 == 0;
    if !fs::metadata(path).is_ok_and(is_private) {
        return Ok(());
    }
    let Some(kind) = kind_of(&fs::read(path)?) else { return Ok(()) };
    let why = format!("it holds {kind}, which is never overwritten; name another file");
    Err(io::Error::new(io::ErrorKind::AlreadyExists, why))
}

fn kind_of(bytes: &[u8]) -> Option<&'static str> {
    let is_key = |text: &str| {
        text.len() == 64 && text.bytes().all(|it| it.is_ascii_hexdigit())
            || text.starts_with('{') && KEY_MEMBERS.iter().any(|name| text.contains(name))
    };
    if bytes.split_last_chunk::<32>().is_some_and(|(body, sum)| Sha256::digest(body)[..] == sum[..])
    {
        Some("a ledger")
    } else {
        crate::text(bytes).is_ok_and(|it| is_key(it.trim())).then_some("a key")
    }
}

/// Bug 1843.
#[cfg(test)]
#[test]
fn a_file_that_ends_in_its_checksum_is_a_ledger_only_if_it_is_private() {
    let folder = tempfile::tempdir().unwrap();
    let (path, bytes) =
        (folder.path().join("out"), [b"body", &Sha256::digest(b"body")[..]].concat());
    for (mode, left) in [(crate::PUBLIC, &b"next"[..]), (crate::PRIVATE, &bytes)] {
        crate::replace(&path, &bytes, mode).unwrap();
        assert_eq!(write_output(&path, b"next").is_ok(), mode == crate::PUBLIC);
        assert_eq!(fs::read(&path).unwrap(), left);
    }
}
