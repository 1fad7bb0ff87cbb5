//! Kills, failed syncs and power cuts, for the folders that a test names.
//!
//! A file's contents are synced before it gets its name, so only names are at risk. A power cut
//! puts a folder back to what it held at its last sync.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
};

/// What happens in place of a folder's sync.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// A panic, which stands for the end of the process. Later syncs work.
    Kill,
    /// An error, at every sync until the fault is taken away.
    Full,
}

#[derive(Default)]
struct Folder {
    synced: BTreeMap<PathBuf, Vec<u8>>,
    fault: Option<Fault>,
}

fn folders() -> MutexGuard<'static, BTreeMap<PathBuf, Folder>> {
    static FOLDERS: Mutex<BTreeMap<PathBuf, Folder>> = Mutex::new(BTreeMap::new());
    FOLDERS.lock().unwrap()
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

/// Begins to follow the syncs of `folder`. What it holds now counts as synced.
pub fn follow(folder: &Path) {
    folders().insert(folder.into(), Folder { synced: files(folder), fault: None });
}

pub fn set_fault(folder: &Path, fault: Option<Fault>) {
    folders().get_mut(folder).expect("it is followed").fault = fault;
}

pub fn cut_power(folder: &Path) {
    files(folder).keys().for_each(|path| fs::remove_file(path).unwrap());
    folders()[folder].synced.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

pub(crate) fn sync(path: &Path) -> io::Result<()> {
    let mut folders = folders();
    let Some(folder) = folders.get_mut(path) else { return Ok(()) };
    match folder.fault {
        None => folder.synced = files(path),
        Some(Fault::Full) => return Err(io::ErrorKind::StorageFull.into()),
        Some(Fault::Kill) => {
            folder.fault = None;
            drop(folders);
            panic!("killed before the sync of {}", path.display());
        }
    }
    Ok(())
}
