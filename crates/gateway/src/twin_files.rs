//! An epoch's list of twins on disk. It has no checksum, so a sealed copy lies beside it.

use crate::{
    crossing::{Twins, joined},
    disk::{DiskError, at, checksum, unsealed},
};
use lattice_protocol::BlockId;
use std::{fs, path::Path};

pub(crate) const TWINS: &str = "twins.json";
pub(crate) const TWINS_COPY: &str = "twins.copy";

/// Each with its name, in the order of writing.
pub(crate) fn twin_files(twins: &Twins) -> [(String, String); 2] {
    let json = serde_json::json!(twins).to_string();
    let sealed = format!("{json}{}", checksum(json.as_bytes()));
    [(TWINS.into(), json), (TWINS_COPY.into(), sealed)]
}

pub(crate) fn write_twins(folder: &Path, twins: &Twins) -> Result<(), DiskError> {
    twin_files(twins).into_iter().try_for_each(|(name, text)| {
        let path = folder.join(name);
        lattice_files::replace(&path, text.as_bytes(), lattice_files::PRIVATE).map_err(at(&path))
    })
}

/// All that can be read. The list may be newer than its copy, but only damage makes two ids half alike.
pub(crate) fn read_twins(folder: &Path) -> Twins {
    let [list, copy] = [TWINS, TWINS_COPY].map(|it| fs::read(folder.join(it)).unwrap_or_default());
    let (mut list, copy) = (pairs(&list), pairs(unsealed(&copy).unwrap_or_default()));
    let are_near = |one: &BlockId, other: &BlockId| {
        (16..32).contains(&std::iter::zip(one.0, other.0).filter(|(a, b)| a == b).count())
    };
    list.retain(|old, new| !copy.get(old).is_some_and(|sound| are_near(sound, new)));
    joined(copy, &list)
}

/// Each by itself, so that damage costs only those that it has struck.
fn pairs(json: &[u8]) -> Twins {
    let parse = |pair: &[u8]| serde_json::from_slice::<Twins>(&[b"{", pair, b"}"].concat());
    json.split(|byte| b"{,}".contains(byte)).flat_map(parse).flatten().collect()
}
