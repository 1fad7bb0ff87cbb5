//! Notices a file of the data directory that is replaced while the validator runs.
//!
//! Restoring a backup, or moving the folder with `rsync`, puts a new file under an old name. The stores
//! go on writing to the file that they have open, which no start will ever read. They see only names,
//! so this compares inodes.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

const PAUSE: Duration = Duration::from_secs(1);
/// For so many looks a name is remembered after it has gone. By then its store has noticed that.
const LOOKS_KEPT: u32 = 60;

/// The inode of each segment, and for how many looks it has been gone.
#[derive(Default)]
struct Inodes(BTreeMap<PathBuf, (u64, u32)>);

impl Inodes {
    /// Gives a segment that is another file than it was.
    fn look(&mut self, data: &Path) -> Option<PathBuf> {
        self.0.values_mut().for_each(|(_, gone)| *gone += 1);
        self.0.retain(|_, (_, gone)| *gone <= LOOKS_KEPT);
        for path in paths_in(data).flat_map(|folder| paths_in(&folder)) {
            let Some(metadata) = is_segment(&path).then(|| fs::metadata(&path).ok()).flatten()
            else {
                continue;
            };
            let before = self.0.insert(path.clone(), (metadata.ino(), 0));
            if before.is_some_and(|(inode, _)| inode != metadata.ino()) {
                return Some(path);
            }
        }
        None
    }
}

fn paths_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// A running store never uses a segment's name twice, as it does those of its other files.
fn is_segment(path: &Path) -> bool {
    let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    name.len() == 10 && name.ends_with("00")
}

/// Resolves with the first file that is replaced. Call it once the stores are open.
pub async fn first(data: PathBuf) -> PathBuf {
    let (found, answer) = tokio::sync::oneshot::channel();
    // On a thread of its own, because a slow disk can block it for long.
    std::thread::spawn(move || {
        let mut inodes = Inodes::default();
        while !found.is_closed() {
            if let Some(path) = inodes.look(&data) {
                return drop(found.send(path));
            }
            std::thread::sleep(PAUSE);
        }
    });
    match answer.await {
        Ok(path) => path,
        Err(_) => std::future::pending().await,
    }
}
