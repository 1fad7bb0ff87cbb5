//! What the stores need from real files, and the runtime does not offer.

mod device;
mod file_header;

pub use device::DeviceFile;

use crate::{
    Error,
    files::{File, LAYOUT_VERSION},
};
use std::{fs, io, path::PathBuf};

/// The folder in which a real runtime keeps its partitions.
#[derive(Clone, Debug)]
pub struct Directory(PathBuf);

impl Directory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// Refuses a store that another release wrote, and writes nothing. Call it for every store before
    /// any is opened, since an opening writes.
    ///
    /// What is damaged or cannot be read passes, because the opening can live with that.
    pub fn check_version(&self, store: &str, version: u8) -> Result<(), Error> {
        let known = [LAYOUT_VERSION, version];
        let mut names = self.list(store).unwrap_or_default();
        names.retain(|name| matches!(File::parse(name), Some(File::Segment(_))));
        let mut versions =
            names.iter().filter_map(|it| file_header::version(&self.path(store, it)));
        match versions.find(|found| *found != known) {
            Some(found) => Err(Error::Version { store: store.into(), found, known }),
            None => Ok(()),
        }
    }

    /// The names in a store's folder, without what no store can have made. The runtime refuses to list
    /// a folder that holds any such thing, as the temporary file of a copy.
    pub(crate) fn list(&self, partition: &str) -> io::Result<Vec<Vec<u8>>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(self.0.join(partition))? {
            let entry = entry?;
            let text = entry.file_name().to_string_lossy().into_owned();
            if let Some(name) = hex::decode(&text).ok().filter(|name| hex::encode(name) == text) {
                // To pass over a link would be to count its records as lost.
                if !entry.file_type()?.is_file() {
                    tracing::error!(path = %entry.path().display(), "this must be a plain file");
                    return Err(io::ErrorKind::InvalidData.into());
                }
                names.push(name);
            }
        }
        Ok(names)
    }

    /// `None` if no device lies under the page cache.
    pub(crate) async fn open(
        &self,
        partition: &str,
        name: &[u8],
    ) -> io::Result<Option<DeviceFile>> {
        let path = self.path(partition, name);
        tokio::task::spawn_blocking(move || DeviceFile::open(&path)).await?
    }

    fn path(&self, partition: &str, name: &[u8]) -> PathBuf {
        self.0.join(partition).join(hex::encode(name))
    }
}

#[cfg(test)]
#[test]
fn a_link_in_the_place_of_a_stores_file_is_an_error_and_no_loss() {
    let folder = tempfile::tempdir().unwrap();
    let directory = Directory::new(folder.path());
    fs::File::create(folder.path().join(".stray")).unwrap();
    fs::File::create(folder.path().join("01")).unwrap();
    assert_eq!(directory.list(".").unwrap(), [[1]]);
    std::os::unix::fs::symlink("01", folder.path().join("02")).unwrap();
    assert!(directory.list(".").is_err());
}
