//! The ledger's file, and beside it the blocks that may be final without its knowing.
//!
//! Validators keep no state, and forget a bundle after a day. A block that became final while its
//! producer was away for longer would leave a head that no ledger can reach. So a bundle is synced
//! to `LEDGER.HEAD.block` before anybody sees it, and stays until a synced ledger has passed it.
//! A file that does not lead to the head in its name is damaged. The name still shows whether its
//! block has become final, so it stays until that is seen.
//!
//! The ledger may also be put back from a backup of any age. So every final bundle is kept for
//! good, as `LEDGER.final/PARENT`, where `PARENT` is the head that it starts from.

use std::collections::HashMap;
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
    lock: File,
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
        Ok(Self { path: path.into(), ledger: Ledger::load(path)?, lock })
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
        self.is_in_place()?;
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

    /// The bundle that is kept as the final one after the ledger's head, if the ledger is an old one.
    ///
    /// # Errors
    /// If its file cannot be read.
    pub fn next_final(&self) -> Result<Option<Vec<u8>>, Error> {
        let moves = |it: &Vec<u8>| self.ledger.after(it).is_ok_and(|next| next != self.ledger);
        Ok(self.final_after(&self.ledger)?.filter(moves))
    }

    /// Each later head that the files lead to, in hex, with the bundle that ends there.
    pub(crate) fn reachable(&self) -> Result<HashMap<String, Vec<u8>>, Error> {
        let blocks = self.blocks()?;
        let (mut reached, mut open) = (HashMap::new(), vec![self.ledger.clone()]);
        while let Some(ledger) = open.pop() {
            for bundle in blocks.iter().map(|(_, it)| it).chain(&self.final_after(&ledger)?) {
                if let Ok(next) = ledger.after(bundle)
                    && next.head() != ledger.head()
                    && reached.insert(hex::encode(next.head()), bundle.clone()).is_none()
                {
                    open.push(next);
                }
            }
        }
        Ok(reached)
    }

    /// Keeps a final block for good, and then moves the ledger over it.
    ///
    /// # Errors
    /// If it does not follow the ledger, or cannot be written.
    pub fn accept(&mut self, bundle: &[u8]) -> Result<(), Error> {
        let next = self.keep_final(bundle)?;
        self.advance(next)
    }

    /// Keeps a final block for good, and returns the ledger that follows it.
    ///
    /// # Errors
    /// If it does not follow the ledger, or cannot be written.
    pub fn keep_final(&self, bundle: &[u8]) -> Result<Ledger, Error> {
        let next = self.ledger.after(bundle)?;
        if next.head() != self.ledger.head() {
            self.is_in_place()?;
            let path = self.final_path(&self.ledger);
            lattice_files::make_folder(lattice_files::folder_of(&path)).map_err(at(&path))?;
            files::write(&path, bundle, Existing::Replace)?;
        }
        Ok(next)
    }

    /// Saves the ledger after a final block, and only then removes the blocks that this decides.
    /// Any other may be newer than the ledger, so it stays. An unchanged ledger is saved too, since a
    /// command may have been killed before its sync. [`Store::accept`] also keeps the block.
    ///
    /// # Errors
    /// If it cannot be written.
    pub fn advance(&mut self, ledger: Ledger) -> Result<(), Error> {
        self.is_in_place()?;
        ledger.save(&self.path)?;
        let (old, new) = (self.ledger.head(), ledger.head());
        self.ledger = ledger;
        for (path, bundle) in self.blocks()? {
            let is_passed =
                old != new && Ledger::head_before(&bundle) == Some(old) && is_sound(&path, &bundle);
            if is_passed || named_head(&path) == hex::encode(new) {
                // One that stays does no harm.
                let _ = fs::remove_file(path);
            }
        }
        Ok(())
    }

    /// A folder that was mounted or moved here since has a ledger that this one must not replace.
    fn is_in_place(&self) -> Result<(), Error> {
        let lock_path = self.path.with_added_extension("lock");
        if lattice_files::is_at(&self.lock, &lock_path).map_err(at(&lock_path))? {
            return Ok(());
        }
        let why = "its folder was replaced while the command ran, and is left as it is";
        Err(at(&self.path)(io::Error::other(why)))
    }

    fn final_path(&self, parent: &Ledger) -> PathBuf {
        self.path.with_added_extension("final").join(hex::encode(parent.head()))
    }

    /// Not yet checked. One that is damaged is fetched and written again, like one that is missing.
    fn final_after(&self, parent: &Ledger) -> Result<Option<Vec<u8>>, Error> {
        let path = self.final_path(parent);
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => read.map(Some).map_err(at(&path)),
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 195.
    #[test]
    fn a_ledger_that_came_after_the_start_is_left_alone() {
        let root = tempfile::tempdir().unwrap();
        let (folder, path) = (root.path().join("data"), root.path().join("data/ledger"));
        let [own, late] = [1, 2].map(|currency| Ledger::found([currency; 32], &[]).unwrap());
        own.create(&path).unwrap();
        let mut store = Store::open(&path).unwrap();
        fs::rename(&folder, root.path().join("hidden")).unwrap();
        late.create(&path).unwrap();
        assert!(store.advance(own).is_err());
        assert_eq!(Ledger::load(&path).unwrap().head(), late.head());
    }
}
