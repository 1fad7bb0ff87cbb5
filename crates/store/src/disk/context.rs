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

/// How a context's clock differs from the runtime's. Clones share the clock.
pub trait Dial: Clone + Send + Sync + 'static {
    /// What it shows when the runtime's clock shows `real`.
    fn at(&self, real: SystemTime) -> SystemTime;

    /// How long a wait takes, by the runtime's clock, that takes `nominal` by this one.
    fn real_length(&self, nominal: Duration) -> Duration;

    /// Runs a `wait` of the runtime's. A clock that jumps may end it sooner.
    fn wait(
        self,
        wait: impl Future<Output = ()> + Send + 'static,
    ) -> impl Future<Output = ()> + Send + 'static {
        wait
    }
}

/// A clock that is some milliseconds ahead or behind.
#[derive(Clone, Default)]
pub struct Skew(Arc<AtomicI64>);

impl Dial for Skew {
    fn at(&self, real: SystemTime) -> SystemTime {
        let ms = self.0.load(Ordering::Relaxed);
        let by = Duration::from_millis(ms.unsigned_abs());
        let shifted = if ms < 0 { real.checked_sub(by) } else { real.checked_add(by) };
        shifted.unwrap_or(real).max(UNIX_EPOCH)
    }

    fn real_length(&self, nominal: Duration) -> Duration {
        nominal
    }
}

/// The context `E`, but storing on a [`SimDisk`], and telling the time by the dial `D`.
///
/// It serves one run of a validator: after the disk's next crash all its storage calls fail, so a
/// task that outlives the crash can do no harm.
pub struct WithDisk<E, D = Skew> {
    inner: E,
    disk: SimDisk,
    dial: D,
    overseer: Option<Arc<dyn Overseer>>,
}

impl<E> WithDisk<E> {
    /// Wraps `inner`.
    pub fn new(inner: E, disk: SimDisk) -> Self {
        Self::with_dial(inner, disk, Skew::default())
    }

    /// Starts with the clock `ms` ahead, or behind if negative.
    #[must_use]
    pub fn with_skew_ms(self, ms: i64) -> Self {
        self.set_skew_ms(ms);
        self
    }

    /// Sets the clock of this context and all its relatives. Sleeps under way are not affected.
    pub fn set_skew_ms(&self, ms: i64) {
        self.dial.0.store(ms, Ordering::Relaxed);
    }
}

impl<E, D> WithDisk<E, D> {
    /// Wraps `inner`, and replaces its clock too.
    pub fn with_dial(inner: E, disk: SimDisk, dial: D) -> Self {
        let run = Some(disk.state.lock().run);
        Self { inner, disk: SimDisk { run, ..disk }, dial, overseer: None }
    }

    /// Puts every task spawned from now on under `overseer`.
    #[must_use]
    pub fn with_overseer(self, overseer: Arc<dyn Overseer>) -> Self {
        Self { overseer: Some(overseer), ..self }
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

impl<E: Supervisor, D: Dial> Supervisor for WithDisk<E, D> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let inner = self.inner.child(label);
        let overseer = self.overseer.clone();
        Self { inner, disk: self.disk.clone(), dial: self.dial.clone(), overseer }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        self.map(|inner| inner.with_attribute(key, value))
    }
}

impl<E: Spawner, D: Dial> Spawner for WithDisk<E, D> {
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
        let Self { inner, disk, dial, overseer } = self;
        inner.spawn(move |inner| {
            overseen(overseer.clone(), Box::pin(task(Self { inner, disk, dial, overseer })))
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Metrics, D: Dial> Metrics for WithDisk<E, D> {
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

impl<E: Clock, D: Dial> Clock for WithDisk<E, D> {
    fn current(&self) -> SystemTime {
        self.dial.at(self.inner.current())
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E, D> {
        self.dial.clone().wait(self.inner.sleep(self.dial.real_length(duration)))
    }

    fn sleep_until(
        &self,
        time: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<E, D> {
        self.sleep(time.duration_since(self.current()).unwrap_or_default())
    }
}

impl<E: Clock, D: Dial> governor::clock::Clock for WithDisk<E, D> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Clock, D: Dial> governor::clock::ReasonablyRealtime for WithDisk<E, D> {}

impl<E: TryRng, D: Dial> TryRng for WithDisk<E, D> {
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

impl<E: TryCryptoRng, D: Dial> TryCryptoRng for WithDisk<E, D> {}

impl<E: Send + Sync + 'static, D: Dial> Storage for WithDisk<E, D> {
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
