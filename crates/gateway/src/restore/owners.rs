//! Whose a data directory or a backup is. Its `owner` and its genesis have no checksums, and either may
//! be damaged, so all that tells is heard.

use super::{if_readable, set_aside};
use crate::{
    crossing::{GENESIS, locate},
    disk::{DiskError, at, read_queued, sealed_owner, vet_format},
    leftovers::{entries, epoch_folders},
};
use lattice_files as files;
use lattice_protocol::{ChainName, Digest, ValidatorSet};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

struct Claim {
    text: String,
    genesis: Digest,
    chain: ChainName,
}

fn owner(folder: &Path) -> String {
    fs::read_to_string(folder.join("owner")).unwrap_or_default()
}

/// The folder's `owner`, and the copy of it in `final`, as far as they are well formed.
fn claims(folder: &Path) -> Vec<Claim> {
    let parse = |text: String| {
        let [version, genesis, chain] = Vec::from_iter(text.strip_suffix('\n')?.split(' '))[..]
        else {
            return None;
        };
        version.parse::<u64>().ok()?;
        Some(Claim { genesis: genesis.parse().ok()?, chain: chain.parse().ok()?, text })
    };
    [owner(folder)].into_iter().chain(sealed_owner(folder)).filter_map(parse).collect()
}

/// `root`, and then those of its epochs in their order.
pub(super) fn folders(root: &Path) -> Result<Vec<PathBuf>, DiskError> {
    let mut later = epoch_folders(root)?;
    later.sort();
    Ok([root.into()].into_iter().chain(later.into_iter().map(|it| it.1)).collect())
}

pub(super) fn is_an_archive(folder: &Path) -> bool {
    owner(folder).starts_with("archive-")
}

/// As [`vet_format`], but a version that is no number is damage.
pub(super) fn vet_release(folder: &Path) -> Result<(), DiskError> {
    match owner(folder).split(' ').next().unwrap_or_default() {
        _ if is_an_archive(folder) => Err(DiskError::Foreign(folder.into())),
        word if word.parse::<u64>().is_ok() => vet_format(folder),
        _ => Ok(()),
    }
}

/// The gateway's chain, and the epochs of its network that are known.
pub(super) struct Ours<'a> {
    pub known: Vec<Arc<ValidatorSet>>,
    pub chain: &'a ChainName,
}

impl Ours<'_> {
    fn epochs(&self) -> impl Iterator<Item = &ValidatorSet> {
        self.known.iter().flat_map(|newest| newest.ancestry())
    }

    pub fn has_genesis(&self, folder: &Path) -> bool {
        let json = fs::read(folder.join(GENESIS)).unwrap_or_default();
        let Ok(hash) = ValidatorSet::from_json(&json).map(|it| it.hash()) else { return false };
        let claims = claims(folder);
        claims.is_empty()
            || claims.iter().any(|it| it.genesis == hash)
            || self.epochs().any(|it| it.hash() == hash)
    }

    /// Adds the newest epoch under `root`, unless its genesis is damaged.
    pub fn learn(&mut self, root: &Path) -> Result<(), DiskError> {
        if folders(root)?.last().is_some_and(|newest| self.has_genesis(newest)) {
            self.known.push(locate(root, &self.known[0])?.1);
        }
        Ok(())
    }

    fn claim(&self, folder: &Path) -> Option<Claim> {
        claims(folder).into_iter().find(|claim| {
            claim.chain == *self.chain && self.epochs().any(|it| it.hash() == claim.genesis)
        })
    }

    /// Fails if `root` is another's, and is false if nothing tells.
    pub fn vet(&self, root: &Path) -> Result<bool, DiskError> {
        let folders = folders(root)?;
        if folders.iter().any(|it| self.claim(it).is_some()) {
            return Ok(true);
        }
        let queued = folders.iter().flat_map(|it| entries(&it.join("queue"))).flatten();
        let has_our_block = queued.flat_map(|path| read_queued(&path)).any(|block| {
            block.header.body.chain == *self.chain
                && self.epochs().any(|it| block.header.check(it).is_ok())
        });
        // A signature outweighs an owner, but not a sealed one.
        let is_anothers =
            |it: &PathBuf| sealed_owner(it).is_some() || !has_our_block && !claims(it).is_empty();
        if folders.iter().any(is_anothers) {
            return Err(DiskError::Foreign(root.into()));
        }
        Ok(has_our_block)
    }

    /// Gives `target` the owner of `source`, unless its own is sound. A start makes one that is lacking.
    pub fn mend_owner(&self, source: &Path, target: &Path) -> Result<(), DiskError> {
        let (path, own) = (target.join("owner"), owner(target));
        let sound =
            self.claim(target).or_else(|| self.claim(source)).or_else(|| claims(target).pop());
        if sound.as_ref().is_some_and(|it| it.text == own) {
            return Ok(());
        }
        if path.exists() {
            if_readable(fs::read(&path).map_err(at(&path)))?;
            set_aside(&path)?;
        }
        let Some(claim) = sound else { return Ok(()) };
        files::replace(&path, claim.text.as_bytes(), files::PRIVATE).map_err(at(&path))
    }
}
