//! An archive that lies in the data directory, and so in its backups.

use super::{Archive, IMPLIED, owner};
use crate::{
    backups::{if_readable, set_aside},
    folder::entries,
    folder::{DiskError, at, lock},
};
use lattice_protocol::{ChainName, ValidatorSet, format::GATEWAY_ARCHIVE};
use std::{fs, path::Path};

fn is_of_another_release(owner: &[u8]) -> bool {
    let owner = String::from_utf8_lossy(owner);
    let version = || owner.strip_prefix("archive-")?.split_once(':')?.0.parse::<u64>().ok();
    version().is_some_and(|it| GATEWAY_ARCHIVE.check(it).is_err())
}

impl Archive {
    /// Gives the archive at `root` what its `backup` has. It returns as [`Self::import`] does.
    pub fn restore(
        backup: &Path,
        root: &Path,
        network: &ValidatorSet,
        chain: &ChainName,
    ) -> Result<bool, DiskError> {
        Self::mend_owner(backup, root, network, chain)?;
        let has_files =
            entries(backup)?.iter().any(|it| it.ends_with("blocks") || it.ends_with("final"));
        if backup.is_dir() && !has_files {
            return Ok(true);
        }
        let archive = Self::open(root, network, chain)?;
        // Its proofs were taken while their epochs served.
        let imported = archive.import_from((backup, 1), network);
        archive.take_marks(backup, network).and(imported)
    }

    /// An owner has no checksum, so only the proofs tell a damaged one from another's.
    fn mend_owner(
        backup: &Path,
        root: &Path,
        network: &ValidatorSet,
        chain: &ChainName,
    ) -> Result<(), DiskError> {
        let (path, sound) = (root.join("owner"), owner(network, chain).into_bytes());
        if !path.exists() || !fs::read(backup.join("owner")).is_ok_and(|it| it == sound) {
            return Ok(());
        }
        let own = if_readable(fs::read(&path).map_err(at(&path)))?.unwrap_or_default();
        if own == sound || is_of_another_release(&own) {
            return Ok(());
        }
        let archive = Self::at(root, chain, lock(root)?);
        lattice_files::make_folder(&root.join("final")).map_err(at(root))?;
        let listed = archive.list()?;
        let mut numbers = listed.whole.union(&listed.lone).flatten().peekable();
        if numbers.peek().is_none()
            || numbers.any(|it| matches!(archive.proof(network, it), Ok(Some(_))))
        {
            set_aside(&path)?;
            lattice_files::replace(&path, &sound, lattice_files::PUBLIC).map_err(at(&path))?;
        }
        Ok(())
    }

    /// The filler would find these blocks again, but they would be called expired until then.
    fn take_marks(&self, backup: &Path, network: &ValidatorSet) -> Result<(), DiskError> {
        let backup = Self::at(backup, &self.chain, self.lock.try_clone().map_err(at(&self.root))?);
        let listed = self.list()?;
        for gap in (&listed.whole | &listed.lone).gaps(&(1..u64::MAX)) {
            let marked =
                gap.clone().rev().take_while(|it| backup.final_path(*it, IMPLIED).exists());
            if let Some(least) = marked.last()
                && let Some(child) = self.by_number(network, gap.end)?
            {
                self.imply(network, child.header, least)?;
            }
        }
        Ok(())
    }
}
