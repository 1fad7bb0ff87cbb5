//! A gateway's data directory of versions 1 to 3 becomes one of version 4. The old one is only read.
//!
//! Queued blocks stay signed for their own epoch. The new gateway signs them again as it starts, as it
//! does whenever its chain has moved, and so finds out which of them have become final.

use crate::{
    disk::files_in,
    estate::copy_tree,
    frozen::{FirstHeader, KeySigned},
};
use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use lattice_client::Draft;
use lattice_files as files;
use lattice_protocol::{
    BlockId, ChainName, Digest, SignedHeader, SigningKey, ValidatorSet, decode,
};
use std::{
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

/// Makes `new` appear whole or not at all. `network` is of version 4. Only version 1 needs the `key`.
pub fn move_gateway(
    (old, new): (&Path, &Path),
    network: &Arc<ValidatorSet>,
    key: Option<&SigningKey>,
) -> anyhow::Result<Moved> {
    let (homes, shown) = (homes(old)?, old.display());
    let locks = homes.iter().map(|home| lock(home)).collect::<anyhow::Result<Vec<_>>>()?;
    let newest = locks.last().and_then(|(_, text)| owner(text));
    let (format, genesis, chain) =
        newest.with_context(|| format!("the file `owner` in {shown} is damaged"))?;
    ensure!(
        [FIRST_FORMAT, LATER_FORMAT].contains(&format),
        "{shown} has format {format}, and is not of versions 1 to 3"
    );
    let Some(epoch) = network.ancestry().find(|it| it.hash() == genesis) else {
        bail!("{shown} belongs to the genesis {genesis}, which the given one does not follow")
    };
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
    for unfinished in [staged.clone(), staged.with_added_extension(files::UNFINISHED)] {
        _ = fs::remove_dir_all(unfinished);
    }
    let first = (format == FIRST_FORMAT).then_some((epoch, key));
    let (drafts, damaged) = queue(&homes, first)?;
    lattice_gateway::found(&staged, network.clone(), &chain, &drafts, &[])?;
    for path in &damaged {
        files::replace(
            &staged.join("queue").join(path.file_name().unwrap_or_default()),
            b"",
            files::PRIVATE,
        )?;
    }
    // Today's gateway reads these as they are.
    copy_tree(&old.join("mail"), &staged.join("mail"))?;
    homes.iter().try_for_each(|home| copy_tree(&home.join("dead"), &staged.join("dead")))?;
    for (home, name) in homes
        .iter()
        .flat_map(|it| ["twins.json", "twins.copy", "archive-path"].map(|name| (it, name)))
    {
        if home.join(name).exists() {
            files::replace(&staged.join(name), &fs::read(home.join(name))?, files::PRIVATE)?;
        }
    }
    fs::rename(&staged, new).with_context(|| format!("cannot make {}", new.display()))?;
    files::sync(files::folder_of(new))?;
    Ok(Moved { chain, queued: drafts.len(), damaged })
}

/// The queued blocks, and the files that are damaged. A header of version 1 has other bytes today, so
/// it is signed again for its `first` epoch.
fn queue(
    homes: &[PathBuf],
    first: Option<(&ValidatorSet, Option<&SigningKey>)>,
) -> anyhow::Result<(Vec<Draft>, Vec<PathBuf>)> {
    let is_a_blocks = |path: &PathBuf| {
        let parts = path.file_name().and_then(|name| name.to_str()?.split_once('-'));
        parts.is_some_and(|(number, id)| {
            number.parse::<u64>().is_ok() && id.parse::<BlockId>().is_ok()
        })
    };
    let (mut drafts, mut damaged) = (Vec::new(), Vec::new());
    let paths = homes
        .iter()
        .map(|home| files_in(&home.join("queue")))
        .collect::<anyhow::Result<Vec<_>>>()?;
    for path in paths.into_iter().flatten().filter(is_a_blocks) {
        let file = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let parts: Option<(SignedHeader, Bytes, Option<u64>)> = match first {
            None => unsealed(&file).and_then(|bytes| decode(bytes).ok()),
            Some((epoch, key)) => {
                let key = key.context(
                    "a queue of version 1 must be signed again, so give the gateway's --key",
                )?;
                let parts = unsealed(&file)
                    .and_then(|it| decode::<(KeySigned<FirstHeader>, _, _)>(it).ok());
                parts.map(|((header, ..), bundle, terms)| {
                    (SignedHeader::new(epoch, key, header.into()), bundle, terms)
                })
            }
        };
        match parts {
            Some((header, bundle, chain_updates)) => {
                drafts.push(Draft { header, bundle, chain_updates, key: None })
            }
            None => damaged.push(path),
        }
    }
    damaged.retain(|path| {
        !drafts.iter().any(|it| path.to_string_lossy().ends_with(&it.id().to_string()))
    });
    Ok((drafts, damaged))
}
