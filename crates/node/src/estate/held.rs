//! The blocks that were stored here and not final when the epoch stopped. A gateway that has lost its disk
//! must learn of them, and only their producers' signatures tell them from a liar's.

use super::FOLDER;
use lattice_files as files;
use lattice_protocol::{ChainName, SignedHeader, decode, encode};
use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

fn path(data: &Path, chain: &ChainName) -> PathBuf {
    data.join(FOLDER).join("held").join(chain.as_str())
}

/// By number, and then by id. A disk that was empty at the revival has none.
pub fn read(data: &Path, chain: &ChainName) -> io::Result<Vec<SignedHeader>> {
    let Some(file) = super::files::if_there(std::fs::read(path(data, chain)))? else {
        return Ok(Vec::new());
    };
    let sound = file.split_first_chunk().filter(|it| crc32fast::hash(it.1).to_le_bytes() == *it.0);
    decode(sound.ok_or(ErrorKind::InvalidData)?.1)
}

pub fn write(data: &Path, chain: &ChainName, mut headers: Vec<SignedHeader>) -> io::Result<()> {
    headers.sort_by_cached_key(|it| (it.body.number, it.body.id(), it.key));
    headers.dedup();
    let (path, bytes) = (path(data, chain), encode(&headers));
    files::make_folder(files::folder_of(&path))?;
    let file = [&crc32fast::hash(&bytes).to_le_bytes(), &bytes[..]].concat();
    files::replace(&path, &file, files::PRIVATE)
}
