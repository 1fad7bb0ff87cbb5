//! A runtime context with a disk and a clock of its own.

use super::{SimBlob, SimDisk};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use rand_core::{TryCryptoRng, TryRng};
use std::{
    fmt::Display,
    future::poll_fn,
    ops::RangeInclusive,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    task::{Poll, Waker},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

/// Stands between the runtime and all tasks of one validator, as an operating system would.
pub trait Overseer: Send + Sync + 'static {
    /// Calls `step` to let a task run, or keeps `waker` to let it run later.
    fn oversee(&self, waker: &Waker, step: &mut dyn FnMut());
}

/// The context `E`, but storing on a [`SimDisk`], and with a clock that may be wrong.
///
/// It serves one run of a validator: after the disk's next crash all its storage calls fail, so a
/// task that outlives the crash can do no harm.
pub struct WithDisk<E> {
    inner: E,
    disk: SimDisk,
    skew_ms: Arc<AtomicI64>,
    overseer: Option<Arc<dyn Overseer>>,
}

impl<E> WithDisk<E> {
    /// Wraps `inner`.
    pub fn new(inner: E, disk: SimDisk) -> Self {
        let run = Some(disk.state.lock().run);
        Self { inner, disk: SimDisk { run, ..disk }, skew_ms: Arc::default(), overseer: None }
    }

    /// Puts every task spawned from now on under `overseer`.
    #[must_use]
    pub fn with_overseer(self, overseer: Arc<dyn Overseer>) -> Self {
        Self { overseer: Some(overseer), ..self }
    }

    /// Starts with the clock `ms` ahead, or behind if negative.
    #[must_use]
    pub fn with_skew_ms(self, ms: i64) -> Self {
        self.set_skew_ms(ms);
        self
    }

    /// Sets the clock of this context and all its relatives. Sleeps under way are not affected.
    pub fn set_skew_ms(&self, ms: i64) {
        self.skew_ms.store(ms, Ordering::Relaxed);
    }

    /// The wrapped context.
    pub fn inner(&self) -> &E {
        &self.inner
    }

    fn map(self, change: impl FnOnce(E) -> E) -> Self {
        Self { inner: change(self.inner), ..self }
    }
}

async fn overseen<T>(overseer: Option<Arc<dyn Overseer>>, task: impl Future<Output = T>) -> T {
    let Some(overseer) = overseer else { return task.await };
    let mut task = pin!(task);
    poll_fn(|waiter| {
        let mut progress = Poll::Pending;
        overseer.oversee(waiter.waker(), &mut || progress = task.as_mut().poll(waiter));
        progress
    })
    .await
}

fn shift(time: SystemTime, ms: i64) -> SystemTime {
    let by = Duration::from_millis(ms.unsigned_abs());
    let shifted = if ms < 0 { time.checked_sub(by) } else { time.checked_add(by) };
    shifted.unwrap_or(time).max(UNIX_EPOCH)
}

impl<E: Supervisor> Supervisor for WithDisk<E> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let inner = self.inner.child(label);
        let overseer = self.overseer.clone();
        Self { inner, disk: self.disk.clone(), skew_ms: self.skew_ms.clone(), overseer }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        self.map(|inner| inner.with_attribute(key, value))
    }
}

impl<E: Spawner> Spawner for WithDisk<E> {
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
        let Self { inner, disk, skew_ms, overseer } = self;
        inner.spawn(move |inner| {
            overseen(overseer.clone(), Box::pin(task(Self { inner, disk, skew_ms, overseer })))
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Metrics> Metrics for WithDisk<E> {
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

impl<E: Clock> Clock for WithDisk<E> {
    fn current(&self) -> SystemTime {
        shift(self.inner.current(), self.skew_ms.load(Ordering::Relaxed))
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, time: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.inner.sleep_until(shift(time, -self.skew_ms.load(Ordering::Relaxed)))
    }
}

impl<E: Clock> governor::clock::Clock for WithDisk<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Clock> governor::clock::ReasonablyRealtime for WithDisk<E> {}

impl<E: TryRng> TryRng for WithDisk<E> {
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

impl<E: TryCryptoRng> TryCryptoRng for WithDisk<E> {}

impl<E: Send + Sync + 'static> Storage for WithDisk<E> {
    type Blob = SimBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(SimBlob, u64, BlobVersion), Error> {
        self.disk.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.disk.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.disk.scan(partition).await
    }
}
