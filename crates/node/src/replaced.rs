//! Notices a file of the data directory that is replaced or overwritten while the validator runs.
//!
//! Restoring a backup, or moving the folder with `rsync`, puts other contents under an old name. The
//! stores would go on writing where no start will ever read. They see only names, so this looks at the
//! files themselves.

use crate::data::{History, STORES};
use lattice_validator::Handle;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

const PAUSE: Duration = Duration::from_secs(1);
/// For so many looks a segment is remembered after it has gone. By then its store has noticed that.
const LOOKS_KEPT: u32 = 60;
/// For so many pauses the stores may copy their records before the validator stops.
const RESCUE_PAUSES: u32 = 60;
/// After so many pauses each store has listed its folder.
const NOTICE_PAUSES: u32 = 3;
/// Both folders of the record of votes begin so.
const RECORD: &str = "log-record";
/// The file's header and the segment's marks are not sampled, since the marks are rewritten in place.
const SAMPLED_FROM_BYTES: u64 = 4096 + 16 + 256;

/// A folder's name, and a number.
type Segment = (String, u32);
/// Where a file ended, and its last bytes.
type Sample = (u64, [u8; 256]);

struct Seen {
    inode: u64,
    /// Its length and the time of its last change. While they stay, it need not be read.
    stamp: (u64, i64, i64),
    sample: Option<Sample>,
    looks_gone: u32,
}

/// Resolves if the validator must stop. Call it once the stores are open: from then on none uses a
/// segment's name twice.
///
/// Whatever happened to the files, the validator first writes what it holds again. It stops if its
/// record of votes or its whole folder was replaced, since somebody is then restoring or moving it.
/// But if another disk's data has come, it stops at once, and its stores have written nothing there.
pub async fn watch(data: PathBuf, history: Arc<History>, validator: Handle) -> anyhow::Error {
    let (mut known, first_inode) = (BTreeMap::new(), inode(&data));
    loop {
        let (folder, history) = (data.clone(), history.clone());
        let look = move || {
            history.keep_mark();
            (inode(&folder), look(&folder, &mut known), known, history.is_displaced())
        };
        let (inode, mut replaced, is_displaced);
        (inode, replaced, known, is_displaced) =
            tokio::task::spawn_blocking(look).await.unwrap_or_default();
        if is_displaced {
            return displaced(&data);
        }
        let is_swapped = inode.zip(first_inode).is_some_and(|(now, first)| now != first);
        if is_swapped {
            replaced = known.keys().cloned().collect();
        }
        for (folder, number) in &replaced {
            tracing::warn!(folder, number, "a file was replaced while the validator ran");
            validator.note_replaced(folder, *number);
        }
        let must_stop = is_swapped || replaced.iter().any(|(folder, _)| folder.starts_with(RECORD));
        // A failure stays with the record, so the next vote reports it, with its cause.
        _ = validator.consensus().mend_record(must_stop).await;
        if must_stop {
            return stop(&data, &validator).await;
        }
        tokio::time::sleep(PAUSE).await;
    }
}

pub fn displaced(data: &Path) -> anyhow::Error {
    anyhow::anyhow!(
        "the validator stopped: other data than it started on has appeared in {}, as when a disk \
         is mounted late. It has left that data as it is. Start it again.",
        data.display()
    )
}

/// Waits until no open file holds a record that the folder lacks.
async fn stop(data: &Path, validator: &Handle) -> anyhow::Error {
    for pauses in 0..RESCUE_PAUSES {
        // A segment that is newer than the last look is missed by its store, but not at once.
        if pauses >= NOTICE_PAUSES && !validator.is_rescuing() {
            break;
        }
        tokio::time::sleep(PAUSE).await;
    }
    _ = validator.consensus().mend_record(true).await;
    anyhow::anyhow!(
        "the validator stopped: its record of votes was replaced in {} while it ran. Start it \
         again, and wait until `chunks_missing` is 0 before you touch another. Stop a validator \
         before you move or restore its data.",
        data.display()
    )
}

fn inode(path: &Path) -> Option<u64> {
    fs::metadata(path).ok().map(|file| file.ino())
}

/// Gives the segments that are not what they were.
fn look(data: &Path, known: &mut BTreeMap<Segment, Seen>) -> Vec<Segment> {
    known.values_mut().for_each(|seen| seen.looks_gone += 1);
    known.retain(|_, seen| seen.looks_gone <= LOOKS_KEPT);
    let (mut replaced, open) = (Vec::new(), std::cell::LazyCell::new(open_segments));
    for path in paths_in(data).flat_map(|folder| paths_in(&folder)) {
        let (Some(segment), Ok(file)) = (segment(&path), fs::metadata(&path)) else { continue };
        let (inode, stamp) = (file.ino(), (file.len(), file.ctime(), file.ctime_nsec()));
        let is_store = STORES.iter().any(|(name, _)| *name == segment.0);
        let before = known.remove(&segment);
        let is_replaced = match &before {
            Some(seen) if seen.inode != inode => true,
            Some(seen) => is_store && seen.stamp != stamp && is_overwritten(&path, seen, stamp.0),
            // It may have been replaced in the moment since it was made.
            None => is_store && open.get(&segment).is_some_and(|open| !open.contains(&inode)),
        };
        let sample = match before {
            Some(seen) if (seen.inode, seen.stamp) == (inode, stamp) => seen.sample,
            _ if is_store && stamp.0 >= SAMPLED_FROM_BYTES => sample(&path, stamp.0),
            _ => None,
        };
        replaced.extend(is_replaced.then(|| segment.clone()));
        known.insert(segment, Seen { inode, stamp, sample, looks_gone: 0 });
    }
    replaced
}

/// A copy over the file cuts it. The store's next write makes it long again, but leaves a hole.
fn is_overwritten(path: &Path, seen: &Seen, len: u64) -> bool {
    let differs = |old: Sample| sample(path, old.0).is_some_and(|new| new != old);
    len < seen.stamp.0 || seen.sample.is_some_and(differs)
}

fn sample(path: &Path, end: u64) -> Option<Sample> {
    let mut bytes = [0; 256];
    let start = end.checked_sub(bytes.len() as u64)?;
    File::open(path).ok()?.read_exact_at(&mut bytes, start).ok()?;
    Some((end, bytes))
}

/// The inodes that this process has open under each segment's name. Only Linux tells.
fn open_segments() -> BTreeMap<Segment, Vec<u64>> {
    let opened = |link: PathBuf| {
        let target = fs::read_link(&link).ok()?;
        let target = target.to_str()?.trim_end_matches(" (deleted)");
        Some((segment(Path::new(target))?, fs::metadata(&link).ok()?.ino()))
    };
    let mut open = BTreeMap::<_, Vec<_>>::new();
    for (segment, inode) in paths_in(Path::new("/proc/self/fd")).filter_map(opened) {
        open.entry(segment).or_default().push(inode);
    }
    open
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A data directory whose one segment is open, and has 5,000 bytes.
    fn with_a_segment(name: &str) -> (tempfile::TempDir, PathBuf, File) {
        let data = tempfile::tempdir().unwrap();
        fs::create_dir(data.path().join("chunks")).unwrap();
        let path = data.path().join("chunks").join(name);
        let file = File::create(&path).unwrap();
        file.write_all_at(&[1; 5000], 0).unwrap();
        (data, path, file)
    }

    #[test]
    fn an_older_copy_over_a_segment_is_noticed_although_the_store_has_written_since() {
        let ((data, path, file), mut known) = (with_a_segment("0000000100"), BTreeMap::new());
        assert_eq!(look(data.path(), &mut known), []);
        file.write_all_at(&[2; 1000], 5000).unwrap();
        assert_eq!(look(data.path(), &mut known), []);
        fs::write(path, [1; 4500]).unwrap();
        file.write_all_at(&[3; 1000], 6000).unwrap();
        assert_eq!(look(data.path(), &mut known), [("chunks".into(), 1)]);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_segment_that_is_replaced_before_the_first_look_is_noticed() {
        let (data, path, _open) = with_a_segment("0000000200");
        fs::copy(&path, data.path().join("copy")).unwrap();
        fs::rename(data.path().join("copy"), path).unwrap();
        assert_eq!(look(data.path(), &mut BTreeMap::new()), [("chunks".into(), 2)]);
    }
}
