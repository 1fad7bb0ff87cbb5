//! The runtime's storage traits, on a simulated disk.

use super::{
    SimDisk,
    file::{Change, File},
};
use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, Storage,
    WriteOptions,
};
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    io,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

/// An open file on a [`SimDisk`].
pub struct SimBlob {
    disk: SimDisk,
    file: Arc<Mutex<File>>,
}

impl Storage for SimDisk {
    type Blob = SimBlob;

    /// Versions are not recorded: a simulation runs one build.
    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(SimBlob, u64, BlobVersion), Error> {
        if !partition.chars().all(|c| c.is_ascii_alphanumeric() || c == '-' || c == '_') {
            return Err(Error::PartitionNameInvalid(partition.into()));
        }
        let mut state = self.state.lock();
        state.begin(self.run)?;
        let run = Some(state.run);
        let shared = state.files.entry((partition.into(), name.into())).or_default();
        let mut file = shared.lock();
        if file.opened_in == run {
            if file.is_open {
                return Err(Error::BlobAlreadyOpen(partition.into(), format!("{name:02x?}")));
            }
            // The real runtimes sync what an earlier handle of this process left unsynced.
            let changes = file.changes();
            file.sync(changes);
        }
        (file.opened_in, file.is_open) = (run, true);
        let blob = SimBlob { disk: Self { state: self.state.clone(), run }, file: shared.clone() };
        Ok((blob, file.contents().len() as u64, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let mut state = self.state.lock();
        state.begin(self.run)?;
        let before = state.files.len();
        state.files.retain(|at, _| at.0 != partition || name.is_some_and(|name| name != at.1));
        match name {
            _ if state.files.len() < before => Ok(()),
            Some(name) => Err(Error::BlobMissing(partition.into(), format!("{name:02x?}"))),
            None => Err(Error::PartitionMissing(partition.into())),
        }
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let state = self.state.lock();
        state.check_alive(self.run)?;
        let names = state.files.keys().filter(|at| at.0 == partition).map(|at| at.1.clone());
        let names: Vec<_> = names.collect();
        if names.is_empty() { Err(Error::PartitionMissing(partition.into())) } else { Ok(names) }
    }
}

impl SimBlob {
    /// Makes an unsynced change, or part of one if it fails, and returns its number.
    fn change(&self, change: Change) -> Result<u64, Error> {
        let mut state = self.disk.state.lock();
        state.begin(self.disk.run)?;
        let room = state.capacity_bytes.map(|bytes| bytes.checked_sub(state.used_bytes()));
        // A file system that copies on write needs room even to overwrite.
        if room == Some(None) && matches!(change, Change::Write { .. }) {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        let room = room.map(Option::unwrap_or_default);
        let mut file = self.file.lock();
        let len = file.contents().len();
        let limit = room.map_or(usize::MAX, |room| len.saturating_add(room as usize));
        let (end, failure) = match change.len_after(len) {
            end if end > limit => (limit, io::ErrorKind::StorageFull),
            end if state.failing_write.tick() => {
                (state.rng.random_range(0..=end), io::ErrorKind::Other)
            }
            _ => return Ok(file.change(change)),
        };
        if let Change::Write { offset, parts } = change
            && end > offset
        {
            let mut bytes = parts.concat();
            bytes.truncate(end - offset);
            file.change(Change::Write { offset, parts: vec![bytes.into()] });
        }
        Err(io::Error::from(failure).into())
    }

    fn sync_changes(&self, changes: Range<u64>) -> impl Future<Output = Result<(), Error>> + use<> {
        let (disk, file) = (self.disk.clone(), self.file.clone());
        let pause = disk.state.lock().sync_pause.clone();
        let pause = pause.map(|pause| pause());
        async move {
            if let Some(pause) = pause {
                pause.await;
            }
            let mut state = disk.state.lock();
            state.begin(disk.run)?;
            if state.failing_sync.tick() {
                file.lock().fail_sync(changes);
                return Err(io::Error::other("the simulated sync failed").into());
            }
            file.lock().sync(changes);
            state.syncs += 1;
            Ok(())
        }
    }

    fn read(&self, offset: u64, len: usize, options: ReadOptions) -> Result<Vec<u8>, Error> {
        let mut state = self.disk.state.lock();
        state.check_alive(self.disk.run).map_err(|_| Error::Closed)?;
        let file = self.file.lock();
        let is_out = state.is_device_out && options.contains(ReadOptions::DONT_CACHE);
        if is_out
            || state.failing_reads > 0
            || state.unreadable.iter().any(|file| Arc::ptr_eq(file, &self.file))
            || !file.is_readable(offset as usize..offset as usize + len)
        {
            state.failing_reads = state.failing_reads.saturating_sub(1);
            return Err(io::Error::other("the simulated read failed").into());
        }
        let bytes = file.contents().read(offset as usize..offset as usize + len);
        bytes.ok_or(Error::BlobInsufficientLength)
    }
}

impl Blob for SimBlob {
    async fn read_at(
        &self,
        offset: u64,
        len: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let pause = self.disk.state.lock().read_pause.clone();
        if let Some(pause) = pause {
            pause().await;
        }
        Ok(IoBufMut::from(self.read(offset, len, options)?).into())
    }

    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        // Filling the caller's buffers would take unsafe code, and only saves an allocation.
        self.read_at(offset, len, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let buffers: IoBufs = bufs.into();
        if buffers.is_empty() {
            return Ok(());
        }
        let number = self.change(Change::write(offset as usize, &buffers))?;
        if options.contains(WriteOptions::SYNC) {
            self.sync_changes(number..number + 1).await?;
        }
        Ok(())
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.change(Change::Resize(len as usize)).map(drop)
    }

    async fn sync(&self) -> Result<(), Error> {
        let changes = self.file.lock().changes();
        self.sync_changes(changes).await
    }

    /// With no task of its own to finish the sync, the disk finishes it before returning.
    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}

impl Drop for SimBlob {
    fn drop(&mut self) {
        let mut file = self.file.lock();
        if file.opened_in == self.disk.run {
            file.is_open = false;
        }
    }
}
