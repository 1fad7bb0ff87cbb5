//! The ledger's file, and beside it the blocks that may be final without its knowing.
//!
//! Validators keep no state, and forget a bundle after a day. A block that became final while its
//! producer was away for longer would leave a head that no ledger can reach. So a bundle is synced
//! to `LEDGER.HEAD.block` before anybody sees it, and stays until a synced ledger has passed it.
//! Payments to other chains can share a head, so on a chain with partners it is `HEAD-HASH`.
//! A file that does not lead to the head in its name is damaged. The name still shows whether its
//! block has become final, so it stays until that is seen.
//!
//! The ledger may also be put back from a backup of any age. So every final bundle is kept for
//! good, as `LEDGER.final/PARENT`, where `PARENT` is the head that it starts from. One that is only
//! known to lead to the same head as the final one is kept as `LEDGER.final/PARENT.alike/HASH`.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use lattice_protocol::Mail;

use crate::files::{self, Existing};
use crate::{Error, Ledger, News};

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

fn short_hash(bundle: &[u8]) -> String {
    format!("{:.32}", Mail::hash_of(bundle).to_string())
}

/// The head in a block's name, and the hash if it has one.
fn named(path: &Path) -> (String, Option<String>) {
    let name =
        path.with_extension("").extension().unwrap_or_default().to_string_lossy().into_owned();
    name.split_once('-')
        .map_or((name.clone(), None), |(head, hash)| (head.into(), Some(hash.into())))
}

fn is_sound(path: &Path, bundle: &[u8]) -> bool {
    let (head, hash) = named(path);
    Ledger::head_after(bundle).map(hex::encode) == Some(head)
        && hash.is_none_or(|hash| hash == short_hash(bundle))
}

fn read_all(
    folder: &Path,
    is_wanted: impl Fn(&Path) -> bool,
) -> Result<Vec<(PathBuf, Vec<u8>)>, Error> {
    let mut all = Vec::new();
    for entry in fs::read_dir(folder).map_err(at(folder))? {
        let path = entry.map_err(at(folder))?.path();
        if is_wanted(&path) {
            all.push((path.clone(), fs::read(&path).map_err(at(&path))?));
        }
    }
    Ok(all)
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
        let hash = next.abroad().map(|_| format!("-{}", short_hash(bundle))).unwrap_or_default();
        let path = self.path.with_added_extension(hex::encode(next.head()) + &hash);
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
        Ok(damaged.map(|(path, _)| (path.clone(), named(&path).0)).collect())
    }

    /// The bundle that is kept as the final one after the ledger's head, if the ledger is an old one.
    ///
    /// # Errors
    /// If its file cannot be read.
    pub fn next_final(&self) -> Result<Option<Vec<u8>>, Error> {
        let moves = |it: &Vec<u8>| self.ledger.after(it).is_ok_and(|next| next != self.ledger);
        Ok(self.final_after(&self.ledger)?.filter(moves))
    }

    /// Each later head that the files lead to, in hex, with the bundles that end there.
    pub(crate) fn reachable(&self) -> Result<HashMap<String, Vec<Vec<u8>>>, Error> {
        let blocks = self.blocks()?;
        let (mut reached, mut open) = (HashMap::<_, Vec<_>>::new(), vec![self.ledger.clone()]);
        while let Some(ledger) = open.pop() {
            let folder = self.alike_folder(&ledger);
            let alike = if folder.is_dir() { read_all(&folder, |_| true)? } else { Vec::new() };
            for bundle in
                blocks.iter().chain(&alike).map(|(_, it)| it).chain(&self.final_after(&ledger)?)
            {
                if let Ok(next) = ledger.after(bundle)
                    && next.head() != ledger.head()
                {
                    let known = reached.entry(hex::encode(next.head())).or_default();
                    open.extend(known.is_empty().then_some(next));
                    known.push(bundle.clone());
                }
            }
        }
        Ok(reached)
    }

    /// Keeps what is known of a final block for good, and then moves the ledger over it.
    ///
    /// # Errors
    /// As [`Store::accept`].
    pub fn follow(&mut self, news: &News) -> Result<(), Error> {
        let News::Alike(bundles) = news else { return self.accept(news.bundle()) };
        let (next, folder) = (self.ledger.after(news.bundle())?, self.alike_folder(&self.ledger));
        self.is_in_place()?;
        lattice_files::make_folder(&folder).map_err(at(&folder))?;
        for bundle in bundles {
            files::write(&folder.join(short_hash(bundle)), bundle, Existing::Replace)?;
        }
        self.advance(next)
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
            if is_passed || named(&path).0 == hex::encode(new) {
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

    fn alike_folder(&self, parent: &Ledger) -> PathBuf {
        self.final_path(parent).with_added_extension("alike")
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
        read_all(lattice_files::folder_of(&self.path), |path| {
            path.extension().is_some_and(|extension| extension == BLOCK)
                && path.with_extension("").file_stem() == self.path.file_name()
        })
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
