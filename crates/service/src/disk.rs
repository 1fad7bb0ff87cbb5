//! Finds an epoch's data by what each folder says that it holds. Names and paths mislead: homes and disks
//! move, a revival names its folder after the stopped epoch's, and the first epoch's is the disk itself.

use crate::layout::{Layout, found};
use anyhow::bail;
use lattice_files as files;
use lattice_node::Config;
use lattice_protocol::ValidatorSet;
use std::{
    fs, io,
    path::{Path, PathBuf},
};

/// Whether a validator of this epoch has been started on the folder.
pub fn holds_epoch(folder: &Path, epoch: &ValidatorSet) -> bool {
    let mut members = epoch.genesis().validators.iter();
    members.any(|it| lattice_node::belongs_to(folder, epoch.hash(), it.identity))
}

/// The folders in `around` that are named for an epoch. A name with a dot is an operator's copy.
fn epochs_in(around: &Path, prefix: &str) -> io::Result<Vec<PathBuf>> {
    let mut all = Vec::new();
    for entry in found(fs::read_dir(around))?.into_iter().flatten() {
        let name = entry?.file_name();
        let rest = name.to_str().and_then(|it| it.strip_prefix(prefix)?.strip_prefix("epoch-"));
        all.extend(rest.is_some_and(|it| !it.contains('.')).then(|| around.join(&name)));
    }
    Ok(all)
}

impl Layout {
    /// Where a new validator of this epoch gets its data.
    pub(crate) fn usual_data(&self, epoch: &ValidatorSet) -> PathBuf {
        self.config.data.join(format!("epoch-{}-{:.16}", epoch.epoch(), epoch.hash().to_string()))
    }

    /// The disk itself, a folder on it, or one that a revival has made beside it.
    pub(crate) fn holder_of(&self, epoch: &ValidatorSet) -> anyhow::Result<Option<PathBuf>> {
        let disk = &self.config.data;
        let beside = format!("{}-", disk.file_name().unwrap_or_default().to_string_lossy());
        // The folder around the disk need not be ours to list.
        let beside = epochs_in(files::folder_of(disk), &beside).unwrap_or_default();
        let mut all = [vec![disk.clone()], epochs_in(disk, "")?, beside].concat();
        all.retain(|folder| holds_epoch(folder, epoch));
        if let [one, other, ..] = &all[..] {
            bail!(
                "both {} and {} have data of epoch {}; move the one that was used less lately elsewhere",
                one.display(),
                other.display(),
                epoch.epoch()
            );
        }
        Ok(all.pop())
    }

    /// Where the data is now of a later epoch's validator, whose configuration is `spelled`.
    pub(crate) fn data_for(
        &self,
        spelled: &Config,
        epoch: &ValidatorSet,
    ) -> anyhow::Result<PathBuf> {
        let named = self.config.data.join(spelled.data.file_name().unwrap_or_default());
        if holds_epoch(&named, epoch) {
            return Ok(named);
        }
        // It has not been started yet, or its disk is new. Only a revival can put data elsewhere.
        let is_elsewhere = epoch.revival().is_some() && !named.exists();
        Ok(self.holder_of(epoch)?.unwrap_or(if is_elsewhere {
            spelled.data.clone()
        } else {
            named
        }))
    }
}

#[cfg(test)]
mod tests;
