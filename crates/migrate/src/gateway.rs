//! A gateway's data directory of versions 1 to 3 becomes one of today. The old one is only read.
//!
//! Queued blocks keep their old headers. The new gateway posts them to itself as it starts, and so finds out
//! which of them have become final.

use crate::{
    disk::files_in,
    estate::copy_tree,
    frozen::{FirstHeader, KeySigned},
};
use anyhow::{Context, ensure};
use bytes::Bytes;
use lattice_files as files;
use lattice_gateway::Estate;
use lattice_protocol::{
    BlockId, ChainName, Digest, Header, SignedHeader, ValidatorSet, decode, format::GATEWAY_DISK,
};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
};

/// The directory's format in version 1, and in versions 2 and 3.
const FIRST_FORMAT: &str = "2";
const LATER_FORMAT: &str = "3";
/// A line break, 64 hex digits and another.
const CHECKSUM_BYTES: usize = 66;

pub struct Moved {
    pub chain: ChainName,
    pub queued: usize,
    /// Queued blocks whose files are damaged. Each keeps its place until it is posted again.
    pub damaged: Vec<PathBuf>,
}

/// What a gateway wrote, unless it fails its checksum.
pub fn unsealed(file: &[u8]) -> Option<&[u8]> {
    let (bytes, sum) = file.split_at_checked(file.len().checked_sub(CHECKSUM_BYTES)?)?;
    (sum.trim_ascii() == blake3::hash(bytes).to_hex().as_bytes()).then_some(bytes)
}

/// The proofs in a file of the folder `mail`, which holds one letter or a block's letters.
pub fn proofs_in_letters(bytes: &[u8]) -> Vec<lattice_protocol::Proof> {
    let sent = decode::<Vec<(ChainName, lattice_mail::Letter)>>(bytes).unwrap_or_default();
    let letters = sent.into_iter().map(|it| it.1).chain(decode(bytes));
    letters.filter_map(|letter| letter.source.finality.proof().cloned()).collect()
}

/// Its format, its genesis and its chain.
fn owner(text: &str) -> Option<(&str, Digest, ChainName)> {
    let [format, genesis, chain] = Vec::from_iter(text.split_ascii_whitespace())[..] else {
        return None;
    };
    Some((format, genesis.parse().ok()?, chain.parse().ok()?))
}

/// The directory itself, and then the folder of each later epoch that it has served.
fn homes(root: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let epoch =
        |path: &PathBuf| path.file_name()?.to_str()?.strip_prefix("epoch-")?.parse::<u32>().ok();
    let mut later = files_in(root)?;
    later.retain(|path| epoch(path).is_some());
    later.sort_by_key(epoch);
    Ok([root.to_owned()].into_iter().chain(later).collect())
}

/// Keeps the old gateway from starting while the file is open.
fn lock(home: &Path) -> anyhow::Result<(File, String)> {
    let foreign = || format!("{} is no gateway's data directory", home.display());
    let file = File::open(home.join("owner")).with_context(foreign)?;
    ensure!(file.try_lock().is_ok(), "a gateway is using {}; stop it first", home.display());
    let text = std::io::read_to_string(&file).with_context(foreign)?;
    Ok((file, text))
}

/// Makes `new` appear whole or not at all. `network` is of this release.
pub fn move_gateway(
    (old, new): (&Path, &Path),
    network: &Arc<ValidatorSet>,
) -> anyhow::Result<Moved> {
    let (homes, shown) = (homes(old)?, old.display());
    let locks = homes.iter().map(|home| lock(home)).collect::<anyhow::Result<Vec<_>>>()?;
    let newest = locks.last().and_then(|(_, text)| owner(text));
    let (format, genesis, chain) =
        newest.with_context(|| format!("the file `owner` in {shown} is damaged"))?;
    ensure!(
        format.parse::<u8>().ok().is_none_or(|it| GATEWAY_DISK.check(it).is_err()),
        "{shown} needs no migration: start this release's gateway on it, with the new genesis"
    );
    ensure!(
        [FIRST_FORMAT, LATER_FORMAT].contains(&format),
        "{shown} has format {format}, and is not of versions 1 to 3"
    );
    ensure!(
        network.ancestry().any(|it| it.hash() == genesis),
        "{shown} belongs to the genesis {genesis}, which the given one does not follow"
    );
    ensure!(
        !old.join("import").exists(),
        "{shown} holds a backup in `import`; move it out, and migrate it too"
    );
    ensure!(
        !new.exists(),
        "{} exists; if an earlier run has made it, start the gateway on it",
        new.display()
    );
    let is_apart = !std::path::absolute(new)?.starts_with(std::path::absolute(old)?);
    ensure!(is_apart, "the new directory must lie outside {shown}, which is only read");

    let staged = new.with_added_extension("migrating");
    _ = fs::remove_dir_all(&staged);
    let (estate, damaged) = estate(&homes, format == FIRST_FORMAT)?;
    lattice_gateway::found(&staged, network, &chain, &estate)?;
    // Today's gateway reads these as they are.
    copy_tree(&old.join("mail"), &staged.join("mail"))?;
    for name in ["archive-path", "token"] {
        if let Ok(bytes) = fs::read(old.join(name)) {
            files::replace(&staged.join(name), &bytes, files::PRIVATE)?;
        }
    }
    fs::rename(&staged, new).with_context(|| format!("cannot make {}", new.display()))?;
    files::sync(files::folder_of(new))?;
    Ok(Moved { chain, queued: estate.queue.len(), damaged })
}

fn block_named(path: &Path) -> Option<(u64, BlockId)> {
    let (number, id) = path.file_name()?.to_str()?.split_once('-')?;
    number.parse().ok().zip(id.parse().ok())
}

fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// A header of the `first` version has other bytes today.
fn queued(file: &[u8], is_first: bool) -> Option<(Header, Bytes)> {
    let bytes = unsealed(file)?;
    Some(if is_first {
        let ((header, ..), bundle, _): (KeySigned<FirstHeader>, _, Option<u64>) =
            decode(bytes).ok()?;
        (header.into(), bundle)
    } else {
        let (header, bundle, _): (SignedHeader, _, Option<u64>) = decode(bytes).ok()?;
        (header.body, bundle)
    })
}

/// The list has no checksum, so each pair counts by itself. Its sealed copy has the last word.
fn twins(home: &Path) -> Vec<(BlockId, BlockId)> {
    let [list, copy] =
        ["twins.json", "twins.copy"].map(|it| fs::read(home.join(it)).unwrap_or_default());
    let parse =
        |pair: &[u8]| serde_json::from_slice::<BTreeMap<_, _>>(&[b"{", pair, b"}"].concat());
    let both = [&list, unsealed(&copy).unwrap_or_default()];
    both.into_iter()
        .flat_map(|it| it.split(|byte| b"{,}".contains(byte)))
        .flat_map(parse)
        .flatten()
        .collect()
}

/// With the queue's files that are damaged.
fn estate(homes: &[PathBuf], is_first: bool) -> anyhow::Result<(Estate, Vec<PathBuf>)> {
    let (mut estate, mut damaged) = (Estate::default(), Vec::new());
    for home in homes {
        for path in files_in(&home.join("dead"))?.into_iter().filter(|it| block_named(it).is_some())
        {
            estate
                .dead
                .extend(unsealed(&read(&path)?).and_then(|it| serde_json::from_slice(it).ok()));
        }
        for path in
            files_in(&home.join("queue"))?.into_iter().filter(|it| block_named(it).is_some())
        {
            match queued(&read(&path)?, is_first) {
                Some(block) => estate.queue.push(block),
                None => damaged.push(path),
            }
        }
        estate.twins.extend(twins(home));
    }
    // A crash may have come between the record of an end and the file's removal. Only a drop can be undone.
    let has_failed = |id| estate.dead.iter().any(|it| it.id == id && it.stage.is_dead());
    estate.queue.retain(|(header, _)| !has_failed(header.id()));
    let is_known = |id| has_failed(id) || estate.queue.iter().any(|it| it.0.id() == id);
    damaged.retain(|path| block_named(path).is_some_and(|(_, id)| !is_known(id)));
    estate.damaged = damaged.iter().filter_map(|path| block_named(path)).collect();
    Ok((estate, damaged))
}
