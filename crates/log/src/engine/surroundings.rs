//! The runtime as the engine sees it: a disk in memory, and a clock that can be slowed.
//!
//! The engine's time-outs are fixed. On a network that is slower than they allow, it would give up
//! on every view for ever. Slowing its clock is how they are lengthened.

use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use lattice_store::disk::{SimBlob, SimDisk};
use parking_lot::Mutex;
use rand_core::{TryCryptoRng, TryRng};
use std::{
    fmt::Display,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

/// The engine's time. It never runs backwards, even if the machine's does.
#[derive(Clone)]
pub struct EngineTime(Arc<Mutex<Reading>>);

struct Reading {
    real: SystemTime,
    engine: SystemTime,
    stretch_percent: u32,
}

impl EngineTime {
    pub fn new(now: SystemTime) -> Self {
        Self(Arc::new(Mutex::new(Reading { real: now, engine: now, stretch_percent: 100 })))
    }

    fn at(&self, now: SystemTime) -> SystemTime {
        let reading = &mut *self.0.lock();
        let passed = now.duration_since(reading.real).unwrap_or_default();
        reading.engine += passed * 100 / reading.stretch_percent;
        reading.real = now;
        reading.engine
    }

    /// From now on the engine's waits take this share of their nominal length, at least 100%.
    pub fn stretch(&self, now: SystemTime, percent: u32) {
        self.at(now);
        self.0.lock().stretch_percent = percent.max(100);
    }
}

pub struct Surroundings<E> {
    inner: E,
    journal: SimDisk,
    time: EngineTime,
}

impl<E> Surroundings<E> {
    pub fn new(inner: E, time: EngineTime) -> Self {
        Self { inner, journal: SimDisk::new(0), time }
    }

    fn map(self, change: impl FnOnce(E) -> E) -> Self {
        Self { inner: change(self.inner), ..self }
    }
}

impl<E: Clock> Clock for Surroundings<E> {
    fn current(&self) -> SystemTime {
        self.time.at(self.inner.current())
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        let percent = self.time.0.lock().stretch_percent;
        self.inner.sleep(duration.saturating_mul(percent) / 100)
    }

    fn sleep_until(&self, time: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.sleep(time.duration_since(self.current()).unwrap_or_default())
    }
}

impl<E: Clock> governor::clock::Clock for Surroundings<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Clock> governor::clock::ReasonablyRealtime for Surroundings<E> {}

impl<E: Send + Sync + 'static> Storage for Surroundings<E> {
    type Blob = SimBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(SimBlob, u64, BlobVersion), Error> {
        self.journal.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.journal.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.journal.scan(partition).await
    }
}

// The rest is passed through.

impl<E: Supervisor> Supervisor for Surroundings<E> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let (journal, time) = (self.journal.clone(), self.time.clone());
        Self { inner: self.inner.child(label), journal, time }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        self.map(|inner| inner.with_attribute(key, value))
    }
}

impl<E: Spawner> Spawner for Surroundings<E> {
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
        let Self { inner, journal, time } = self;
        inner.spawn(move |inner| task(Self { inner, journal, time }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Metrics> Metrics for Surroundings<E> {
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

impl<E: TryRng> TryRng for Surroundings<E> {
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

impl<E: TryCryptoRng> TryCryptoRng for Surroundings<E> {}
