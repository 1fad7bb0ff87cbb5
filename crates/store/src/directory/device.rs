//! Reads that the page cache cannot answer.
//!
//! A day's chunks can all stay cached, so an ordinary read says nothing about the disk. The runtime's
//! `DONT_CACHE` is no help: when a direct read fails, it silently asks the cache.
//!
//! Some file systems take `O_DIRECT` and use the cache all the same, as ext4 with `data=journal` and
//! btrfs with compression do. So a direct read counts only if the kernel charged this thread for it.
//! Otherwise the file is dropped from the cache and read again.

use super::file_header;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{fs::File, io, path::Path, sync::Arc};

/// A second descriptor of one of the runtime's files. The lock is for its flags.
pub struct DeviceFile(Arc<Mutex<File>>);

impl DeviceFile {
    pub(super) fn open(path: &Path) -> io::Result<Option<Self>> {
        match File::open(path) {
            Ok(file) => Ok(system::has_device(&file).then(|| Self(Arc::new(Mutex::new(file))))),
            // Somebody has just removed it, so the store will soon move on to another.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The offset is the runtime's. A read from zero also fails if the file's own header is damaged.
    pub async fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let file = self.0.clone();
        let read = move || {
            let file = file.lock();
            let header = || system::read(&file, 0, file_header::BYTES);
            if offset == 0 && file_header::parse(&header()?).is_none() {
                return Err(io::Error::other("the file's header is damaged"));
            }
            system::read(&file, offset + file_header::BYTES as u64, len)
        };
        tokio::task::spawn_blocking(read).await?
    }
}

#[cfg(target_os = "linux")]
mod system {
    use bytes::Bytes;
    use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl, fstatfs};
    use std::{fs::File, io, os::unix::fs::FileExt};

    /// What a direct read's offset, length and address must be multiples of.
    const ALIGNMENT: usize = 4096;
    /// Of tmpfs and ramfs, where the cache is all there is.
    const MEMORY_MAGICS: [u32; 2] = [0x0102_1994, 0x8584_58f6];

    pub fn has_device(file: &File) -> bool {
        !fstatfs(file).is_ok_and(|system| MEMORY_MAGICS.contains(&(system.f_type as u32)))
    }

    pub fn read(file: &File, offset: u64, len: usize) -> io::Result<Bytes> {
        let before = bytes_from_devices();
        match read_direct(file, offset, len) {
            Ok(bytes) if bytes_from_devices() >= before + len as u64 => Ok(bytes),
            Err(error) if error.kind() != io::ErrorKind::InvalidInput => Err(error),
            _ => read_evicted(file, offset, len),
        }
    }

    fn read_direct(file: &File, offset: u64, len: usize) -> io::Result<Bytes> {
        fcntl_setfl(file, OFlags::DIRECT)?;
        let lead = (offset % ALIGNMENT as u64) as usize;
        let aligned_len = (lead + len).next_multiple_of(ALIGNMENT);
        let mut buffer = vec![0; aligned_len + ALIGNMENT];
        let start = buffer.as_ptr().align_offset(ALIGNMENT);
        let (aligned, mut done) = (&mut buffer[start..][..aligned_len], 0);
        while done < lead + len {
            match file.read_at(&mut aligned[done..], offset - lead as u64 + done as u64)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => done += count,
            }
        }
        Ok(Bytes::from(buffer).slice(start + lead..start + lead + len))
    }

    /// Dirty pages are not dropped, nor is part of a large one. So it syncs, and drops all.
    fn read_evicted(file: &File, offset: u64, len: usize) -> io::Result<Bytes> {
        fcntl_setfl(file, OFlags::empty())?;
        // The writer's own descriptor is told of a failure too.
        _ = file.sync_data();
        fadvise(file, 0, None, Advice::DontNeed)?;
        let mut bytes = vec![0; len];
        file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }

    /// How much this thread has had read from devices, or zero if the kernel does not count it.
    #[allow(unsafe_code)]
    fn bytes_from_devices() -> u64 {
        // SAFETY: `rusage` has only integers, so zeros are valid, and the call writes only to it.
        let usage = unsafe {
            let mut usage = std::mem::zeroed::<libc::rusage>();
            libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
            usage
        };
        usage.ru_inblock as u64 * 512
    }
}

/// Only Linux is fit for a real validator's disk.
#[cfg(not(target_os = "linux"))]
mod system {
    use std::{fs::File, io};

    pub fn has_device(_: &File) -> bool {
        false
    }

    pub fn read(_: &File, _: u64, _: usize) -> io::Result<bytes::Bytes> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
