//! The ledger's file, and beside it the blocks that may be final without its knowing.
//!
//! Validators keep no state, and forget a bundle after a day. A block that became final while its
//! producer was away for longer would leave a head that no ledger can reach. So a bundle is synced
//! to `LEDGER.HEAD.block` before anybody sees it, and stays until a synced ledger has passed it.
//! A file that does not lead to the head in its name is damaged. The name still shows whether its
//! block has become final, so it stays until that is seen.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use crate::files::{self, Existing};
use crate::{Error, Ledger};

const BLOCK: &str = "block";

/// A ledger on disk, which no other command can change meanwhile.
pub struct Store {
    path: PathBuf,
    ledger: Ledger,
    _lock: File,
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::File { path: path.into(), cause }
}

fn named_head(path: &Path) -> String {
    path.with_extension("").extension().unwrap_or_default().to_string_lossy().into()
}

fn is_sound(path: &Path, bundle: &[u8]) -> bool {
    Ledger::head_after(bundle).is_some_and(|head| hex::encode(head) == named_head(path))
}

impl Store {
    /// Waits for any other command on this ledger, which could else save an older one over ours.
    ///
    /// # Errors
    /// If the ledger cannot be locked or read.
    pub fn open(path: &Path) -> Result<Self, Error> {
        fs::metadata(path).map_err(at(path))?;
        lattice_files::make_folder(lattice_files::folder_of(path)).map_err(at(path))?;
        let lock_path = path.with_added_extension("lock");
        let lock = File::create(&lock_path).map_err(at(&lock_path))?;
        lock.lock().map_err(at(&lock_path))?;
        Ok(Self { path: path.into(), ledger: Ledger::load(path)?, _lock: lock })
    }

    /// The state after the newest block that is known to be final.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Makes a bundle safe to hand in, and returns the ledger that follows if it is valid.
    ///
    /// # Errors
    /// If it cannot be written. It must then not be handed in.
    pub fn write_down(&self, bundle: &[u8]) -> Result<Option<Ledger>, Error> {
        let Ok(next) = self.ledger.after(bundle) else { return Ok(None) };
        let path = self.path.with_added_extension(hex::encode(next.head()));
        files::write(&path.with_added_extension(BLOCK), bundle, Existing::Replace)?;
        Ok(Some(next))
    }

    /// The ledger, and what each block that is written down would make of it.
    ///
    /// # Errors
    /// If the blocks cannot be read.
    pub fn possible_ledgers(&self) -> Result<Vec<Ledger>, Error> {
        let blocks = self.blocks()?;
        let next = blocks.iter().filter_map(|(_, bundle)| self.ledger.after(bundle).ok());
        Ok(next.chain([self.ledger.clone()]).collect())
    }

    /// The files of blocks that are damaged, each with the head in its name, in hex.
    ///
    /// # Errors
    /// If the blocks cannot be read.
    pub fn damaged(&self) -> Result<Vec<(PathBuf, String)>, Error> {
        let damaged = self.blocks()?.into_iter().filter(|(path, bundle)| !is_sound(path, bundle));
        Ok(damaged.map(|(path, _)| (path.clone(), named_head(&path))).collect())
    }

    /// Saves the ledger after a final block, and only then removes the blocks that cannot follow it.
    /// It saves an unchanged one too, since a command may have been killed before its sync.
    ///
    /// # Errors
    /// If it cannot be written.
    pub fn advance(&mut self, ledger: Ledger) -> Result<(), Error> {
        ledger.save(&self.path)?;
        self.ledger = ledger;
        for (path, bundle) in self.blocks()? {
            let is_passed = is_sound(&path, &bundle) && self.ledger.after(&bundle).is_err();
            if is_passed || named_head(&path) == hex::encode(self.ledger.head()) {
                // One that stays does no harm, and is tried again next time.
                let _ = fs::remove_file(path);
            }
        }
        Ok(())
    }

    fn blocks(&self) -> Result<Vec<(PathBuf, Vec<u8>)>, Error> {
        let folder = lattice_files::folder_of(&self.path);
        let mut blocks = Vec::new();
        for entry in fs::read_dir(folder).map_err(at(folder))? {
            let path = entry.map_err(at(folder))?.path();
            let is_block = path.extension().is_some_and(|extension| extension == BLOCK);
            if is_block && path.with_extension("").file_stem() == self.path.file_name() {
                blocks.push((path.clone(), fs::read(&path).map_err(at(&path))?));
            }
        }
        Ok(blocks)
    }
}
