//! Holds up a start for as long as the disk cannot give the record of votes.
//!
//! A start takes what it cannot read for damage, fences the validator, and writes that over the record.
//! But a disk may be out for a moment only, and shared storage at many validators at once. If a third
//! are fenced, the network stops for good. Two bad sectors, one in each copy, are far rarer.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    time::Duration,
};

const FOLDERS: [&str; 2] = ["log-record", "log-record-copy"];
const PAUSE: Duration = Duration::from_secs(1);
const WARN_EVERY: u64 = 30;

pub async fn wait_for_the_record(data: &Path) {
    for tries in 0_u64.. {
        let folders = FOLDERS.map(|folder| data.join(folder));
        let look = move || obstacle(folders.map(|folder| read_all(&folder)));
        let Ok(Some(cause)) = tokio::task::spawn_blocking(look).await else { return };
        if tries.is_multiple_of(WARN_EVERY) {
            tracing::error!(
                %cause,
                "the record of votes cannot be read, so the start waits. If the disk is bad for \
                 good, start on an empty directory"
            );
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// One copy is enough, and a record that is not there at all is simply lost.
fn obstacle(copies: [io::Result<usize>; 2]) -> Option<io::Error> {
    let is_one_read = copies.iter().any(|copy| matches!(copy, Ok(1..)));
    copies.into_iter().find_map(Result::err).filter(|_| !is_one_read)
}

/// Reads the files as their store will, and counts them.
fn read_all(folder: &Path) -> io::Result<usize> {
    let names = match crate::data::stored_names(folder) {
        Ok(names) => names,
        Err(error) if error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) => {
            return Err(error);
        }
        // The store says what is wrong with it, if anything.
        Err(_) => Vec::new(),
    };
    for path in names.iter().map(|name| folder.join(hex::encode(name))) {
        let mut bytes = vec![0; fs::metadata(&path)?.len() as usize];
        // A file that this user may not open stops the store, too.
        let Ok(file) = File::open(path) else { continue };
        file.read_exact_at(&mut bytes, 0)?;
    }
    Ok(names.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_waits_only_if_a_read_failed_and_no_copy_was_read() {
        let failed = || Err(io::Error::other("a read failed"));
        assert!(obstacle([failed(), failed()]).is_some());
        assert!(obstacle([Ok(0), failed()]).is_some());
        assert!(obstacle([failed(), Ok(1)]).is_none());
        assert!(obstacle([Ok(0), Ok(0)]).is_none());
    }
}
