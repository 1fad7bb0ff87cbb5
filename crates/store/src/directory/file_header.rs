//! The page that the runtime puts before a file's contents: its own name for the layout, the version
//! that it was given, a CRC-32C of both, and zeros.

use commonware_cryptography::Crc32;
use std::{fs::File, os::unix::fs::FileExt, path::Path};

pub const BYTES: usize = 4096;
const LAYOUT: &[u8] = b"CWIK\0\x01";

/// The version, if the header is sound.
pub fn parse(page: &[u8]) -> Option<[u8; 2]> {
    let (covered, rest) = page.split_first_chunk::<8>()?;
    let (checksum, padding) = rest.split_first_chunk()?;
    let is_sound = Crc32::checksum(covered).to_be_bytes() == *checksum
        && padding.iter().all(|byte| *byte == 0);
    covered.strip_prefix(LAYOUT).filter(|_| is_sound)?.try_into().ok()
}

/// The same for a file, if it can be read.
pub fn version(path: &Path) -> Option<[u8; 2]> {
    let mut page = [0; BYTES];
    File::open(path).ok()?.read_exact_at(&mut page, 0).ok()?;
    parse(&page)
}

#[cfg(test)]
#[test]
fn it_reads_what_the_runtime_writes_and_no_damage_passes_for_a_version() {
    use commonware_runtime::{BlobVersion, Runner, Storage, tokio};
    let (folder, given) = (tempfile::tempdir().unwrap(), BlobVersion::new(0x0207));
    tokio::Runner::new(tokio::Config::new().with_storage_directory(folder.path()))
        .start(async |context| drop(context.open_versioned("a", &[1], given..=given).await));
    let path = folder.path().join("a/01");
    assert_eq!(version(&path), Some([2, 7]));
    let page = std::fs::read(path).unwrap();
    assert_eq!(page.len(), BYTES);
    for bits in (0..128).flat_map(|one| (0..one).map(move |other| [one, other])) {
        let mut damaged = page.clone();
        for bit in bits {
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(parse(&damaged), None);
        }
    }
}
