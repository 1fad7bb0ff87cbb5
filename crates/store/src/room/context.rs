//! A runtime context whose writes give the ballast up before they could find the disk full, and whose
//! reads with `DONT_CACHE` reach the device or fail.

use super::Room;
use crate::directory::DeviceFile;
use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, IoBufMut, IoBufs, IoBufsMut, Metrics, Name,
    ReadOptions, Spawner, Storage, Supervisor, WriteOptions,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use rand_core::{TryCryptoRng, TryRng};
use std::{
    fmt::Display,
    ops::RangeInclusive,
    time::{Duration, SystemTime},
};

/// The context `T`, with a look at the [`Room`] before each write and each new file.
pub struct WithRoom<T> {
    inner: T,
    room: Room,
}

impl<T> WithRoom<T> {
    /// Wraps `inner`.
    pub fn new(inner: T, room: Room) -> Self {
        Self { inner, room }
    }

    /// The wrapped context.
    pub fn inner(&self) -> &T {
        &self.inner
    }

    fn map(self, change: impl FnOnce(T) -> T) -> Self {
        Self { inner: change(self.inner), ..self }
    }
}

impl<E: Storage> Storage for WithRoom<E> {
    type Blob = RoomBlob<E::Blob>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.room.make_way(0).await;
        // Each try is checked, since a start may wait for long between them.
        let open = || async {
            match self.room.check_place() {
                Ok(()) => {
                    self.inner.open_versioned(partition, name, versions.clone()).await.map(Ok)
                }
                Err(displaced) => Ok(Err(displaced)),
            }
        };
        let (blob, len, version) = self.room.read(open).await??;
        let device = match &self.room.0.directory {
            Some(directory) => directory.open(partition, name).await?,
            None => None,
        };
        // A disk that came during the opening may be the one that holds this file.
        self.room.check_place()?;
        Ok((RoomBlob { inner: blob, room: self.room.clone(), device }, len, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.room.check_place()?;
        self.inner.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        match (self.room.read(|| self.inner.scan(partition)).await, &self.room.0.directory) {
            (Err(cause @ Error::PartitionCorrupt(_)), Some(directory)) => {
                directory.list(partition).map_err(|_| cause)
            }
            (names, _) => names,
        }
    }
}

pub struct RoomBlob<B> {
    inner: B,
    room: Room,
    device: Option<DeviceFile>,
}

impl<B: Blob> Blob for RoomBlob<B> {
    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bufs = bufs.into();
        self.room.make_way(bufs.len() as u64).await;
        self.inner.write_at(offset, bufs, options).await
    }

    async fn read_at(&self, at: u64, len: usize, options: ReadOptions) -> Result<IoBufsMut, Error> {
        match self.device.as_ref().filter(|_| options.contains(ReadOptions::DONT_CACHE)) {
            Some(device) => {
                let bytes = self.room.read(|| async { Ok(device.read(at, len).await?) }).await?;
                Ok(IoBufMut::from(Vec::from(bytes)).into())
            }
            None => self.room.read(|| self.inner.read_at(at, len, options)).await,
        }
    }

    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        bufs: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.inner.read_at_buf(offset, len, bufs, options).await
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.inner.resize(len).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.inner.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        self.inner.start_sync().await
    }
}

impl<E: Supervisor> Supervisor for WithRoom<E> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self::new(self.inner.child(label), self.room.clone())
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        self.map(|inner| inner.with_attribute(key, value))
    }
}

impl<E: Spawner> Spawner for WithRoom<E> {
    fn shared(self, blocking: bool) -> Self {
        self.map(|inner| inner.shared(blocking))
    }

    fn dedicated(self) -> Self {
        self.map(E::dedicated)
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, room } = self;
        inner.spawn(move |inner| task(Self { inner, room }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Metrics> Metrics for WithRoom<E> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl<E: Clock> Clock for WithRoom<E> {
    fn current(&self) -> SystemTime {
        self.inner.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, time: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep_until(time)
    }
}

impl<E: Clock> governor::clock::Clock for WithRoom<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Clock> governor::clock::ReasonablyRealtime for WithRoom<E> {}

impl<E: TryRng> TryRng for WithRoom<E> {
    type Error = E::Error;

    fn try_next_u32(&mut self) -> Result<u32, E::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, E::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), E::Error> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl<E: TryCryptoRng> TryCryptoRng for WithRoom<E> {}

/// Bug 203.
#[cfg(test)]
#[test]
fn a_file_is_not_used_if_another_disk_came_while_it_was_opened() {
    use commonware_runtime::{Runner, deterministic};
    use std::sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    };
    deterministic::Runner::default().start(async |context| {
        let room = Room::new(context.child("room"), Arc::new(|| None), None);
        // It comes just after the first look.
        let has_come = AtomicBool::new(false);
        room.keep_out_if(Arc::new(move || has_come.swap(true, Relaxed)));
        assert!(WithRoom::new(context, room).open("record", &[0]).await.is_err());
    });
}
