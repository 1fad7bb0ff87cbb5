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
    if is_a_ledger(bytes) {
        Some("a ledger")
    } else {
        (is_private && crate::text(bytes).is_ok_and(|it| is_key(it.trim()))).then_some("a key")
    }
}

/// A bundle may end in its checksum too.
fn is_a_ledger(bytes: &[u8]) -> bool {
    bytes.split_last_chunk::<32>().is_some_and(|(body, sum)| {
        after_a_ledger(body).is_some_and(<[u8]>::is_empty) && Sha256::digest(body)[..] == sum[..]
    })
}

/// A ledger begins with no mark, so this skips its parts: a currency, a trie of accounts, perhaps
/// a transfer, and perhaps a salt with partners. A test in `lattice-payments` holds it to that format.
fn after_a_ledger(body: &[u8]) -> Option<&[u8]> {
    let (mut rest, mut nodes) = (body.get(32..)?, 1_usize);
    while nodes > 0 {
        (rest, nodes) = match rest.split_first()? {
            (0, rest) => (rest, nodes - 1),
            (1, account) => (account.get(48..)?, nodes - 1),
            (2, sides) => (sides, nodes + 1),
            _ => return None,
        };
    }
    rest = match rest.split_first()? {
        (0, rest) => rest,
        (1, transfer) => transfer.get(144..)?,
        _ => return None,
    };
    let Some((count, names)) = rest.get(32..).and_then(<[u8]>::split_first_chunk) else {
        return Some(rest);
    };
    (0..u32::from_le_bytes(*count)).try_fold(names, |names, _| {
        let (length, name) = names.split_first_chunk()?;
        name.get(u32::from_le_bytes(*length) as usize..)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_its_checksum(body: &[u8]) -> Vec<u8> {
        [body, &Sha256::digest(body)[..]].concat()
    }

    /// Bug 1870.
    #[test]
    fn a_ledger_is_kept_whoever_may_read_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("ledger");
        let ledger = with_its_checksum(&[&[7; 32][..], &[1], &[7; 48], &[0]].concat());
        for mode in [crate::PRIVATE, 0o640, crate::PUBLIC] {
            crate::replace(&path, &ledger, mode).unwrap();
            assert!(write_output(&path, b"next").is_err());
            assert_eq!(fs::read(&path).unwrap(), ledger);
        }
    }

    /// Bug 1843.
    #[test]
    fn a_bundle_that_ends_in_its_checksum_is_replaced() {
        let folder = tempfile::tempdir().unwrap();
        for body in [&b"body"[..], &[0; 1000], &[1; 1000], &[2; 1000], b"", b"last"] {
            write_output(&folder.path().join("bundle"), &with_its_checksum(body)).unwrap();
        }
    }
}
