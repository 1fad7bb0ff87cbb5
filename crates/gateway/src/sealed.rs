//! Reading a small file with a checksum. One that cannot be read just now is not taken for none.

use crate::folder::{DiskError, at, unsealed};
use std::path::Path;

/// What was written. `None` if the file is absent or damaged, since no later try would give more.
pub(crate) fn read(path: &Path) -> Result<Option<Vec<u8>>, DiskError> {
    match std::fs::read(path).map_err(at(path)) {
        Ok(file) => Ok(unsealed(&file).map(<[u8]>::to_vec)),
        Err(error) if error.is_a_loss() => Ok(None),
        Err(error) => Err(error),
    }
}

/// The same for a file that would else be written over. It waits for the disk, or for the operator.
pub(crate) async fn wait_for(path: &Path) -> Option<Vec<u8>> {
    loop {
        let own = path.to_owned();
        match lattice_client::blocking(move || read(&own)).await {
            Ok(bytes) => return bytes,
            Err(error) => tracing::error!(
                %error,
                "the gateway waits for this file. If it will never be readable, remove it"
            ),
        }
        tokio::time::sleep(crate::RETRY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::folder::write_sealed;
    use std::{fs, time::Duration};

    /// A folder in a file's place cannot be read, even by root.
    #[tokio::test(start_paused = true)]
    async fn an_unreadable_file_is_waited_for_and_an_absent_or_damaged_one_is_not() {
        let folder = tempfile::tempdir().unwrap();
        let (path, sound) = (folder.path().join("proven"), folder.path().join("sound"));
        assert_eq!(wait_for(&path).await, None);
        fs::write(&path, [7; 100]).unwrap();
        assert_eq!(wait_for(&path).await, None);
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
        let mut read = std::pin::pin!(wait_for(&path));
        assert!(tokio::time::timeout(Duration::from_secs(61), &mut read).await.is_err());
        write_sealed(&sound, b"seal").unwrap();
        fs::remove_dir(&path).and_then(|()| fs::rename(sound, &path)).unwrap();
        assert_eq!(read.await.unwrap(), b"seal");
    }

    #[test]
    fn an_unreadable_genesis_does_not_give_an_earlier_epoch() {
        let data = tempfile::tempdir().unwrap();
        fs::create_dir(data.path().join("epoch-2")).unwrap();
        let first = lattice_relay::testing::Net::new(4, 1).validator_set;
        let locate = || crate::epochs::locate(data.path(), &first, false);
        assert_eq!(locate().unwrap().epoch(), 1);
        fs::create_dir(data.path().join("epoch-2/genesis")).unwrap();
        let error = locate().err().unwrap();
        assert!(error.to_string().contains("epoch-2/genesis"), "{error}");
    }
}
