//! Notices a file of the data directory that is replaced while the validator runs.
//!
//! Restoring a backup, or moving the folder with `rsync`, puts a new file under an old name. The stores
//! would go on writing to the file that they have open, which no start will ever read. They see only
//! names, so this compares inodes.

use lattice_validator::Handle;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

const PAUSE: Duration = Duration::from_secs(1);
/// For so many looks a segment is remembered after it has gone. By then its store has noticed that.
const LOOKS_KEPT: u32 = 60;

/// A folder's name, and a number.
type Segment = (String, u32);

/// Never ends. Call it once the stores are open: from then on none uses a segment's name twice.
pub async fn watch(data: PathBuf, validator: Handle) -> Infallible {
    // The inode of each, and for how many looks it has been gone.
    let mut known = BTreeMap::<Segment, (u64, u32)>::new();
    loop {
        let data = data.clone();
        let found = tokio::task::spawn_blocking(move || inodes(&data)).await.unwrap_or_default();
        known.values_mut().for_each(|(_, gone)| *gone += 1);
        known.retain(|_, (_, gone)| *gone <= LOOKS_KEPT);
        for (segment, inode) in found {
            if known.insert(segment.clone(), (inode, 0)).is_some_and(|(old, _)| old != inode) {
                let (folder, number) = segment;
                tracing::warn!(folder, number, "a file was replaced while the validator ran");
                validator.note_replaced(&folder, number);
            }
        }
        tokio::time::sleep(PAUSE).await;
    }
}

fn inodes(data: &Path) -> Vec<(Segment, u64)> {
    let files = paths_in(data).flat_map(|folder| paths_in(&folder));
    files.filter_map(|file| Some((segment(&file)?, fs::metadata(&file).ok()?.ino()))).collect()
}

fn paths_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// A segment's name is its number in eight hexadecimal digits, and two zeros.
fn segment(file: &Path) -> Option<Segment> {
    let digits = file.file_name()?.to_str()?.strip_suffix("00").filter(|it| it.len() == 8)?;
    let folder = file.parent()?.file_name()?.to_str()?;
    Some((folder.into(), u32::from_str_radix(digits, 16).ok()?))
}
