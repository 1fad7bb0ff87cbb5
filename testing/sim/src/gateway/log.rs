//! A gateway's log: a real [`SegmentStore`] on a simulated disk, or else its bundles in memory.

use commonware_runtime::{Clock, Supervisor, deterministic};
use lattice_client::{Code, Problem};
use lattice_producer::{Batch, Bundle, Event, Key, LOG_VERSION, Record};
use lattice_protocol::{decode, encode};
use lattice_store::{Config, Error, SegmentStore, disk::WithDisk};
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};
use tokio::sync::mpsc;

const RETRY: Duration = Duration::from_millis(300);
/// Small, so that a short run seals segments and frees them.
const SEGMENT_BYTES: u64 = 16 << 10;
const SEGMENT_NUMBERS: u64 = 16;

pub(super) type Context = WithDisk<deterministic::Context>;

pub(super) enum Work {
    Append(Batch),
    Prune(u64),
}

pub(super) struct Log {
    /// Only if there is a disk.
    context: Option<Context>,
    /// It is closed after a failure, since all later writes would fail too. With how often it was opened.
    store: Mutex<(u32, Option<SegmentStore>)>,
    in_memory: Mutex<BTreeMap<Key, (u64, Bundle)>>,
}

impl Log {
    /// Gives the records that a start needs, once the disk lets it.
    pub async fn open(context: Option<Context>) -> (Self, Vec<Record>) {
        let log = Self { context, store: Mutex::default(), in_memory: Mutex::default() };
        while let Some(context) = &log.context {
            match log.records(context).await {
                Ok(records) => return (log, records),
                Err(error) => log.rest_after(context, error).await,
            }
        }
        (log, Vec::new())
    }

    async fn store(&self, context: &Context) -> Result<SegmentStore, Error> {
        let openings = match &mut *self.store.lock() {
            (_, Some(store)) => return Ok(store.clone()),
            (openings, None) => std::mem::replace(openings, *openings + 1),
        };
        let (name, version) = ("log".into(), LOG_VERSION);
        let config =
            Config { name, version, segment_bytes: SEGMENT_BYTES, segment_ms: SEGMENT_NUMBERS };
        let store =
            SegmentStore::open(context.child("log").with_attribute("opening", openings), config)
                .await?;
        Ok(self.store.lock().1.insert(store).clone())
    }

    async fn rest_after(&self, context: &Context, error: Error) {
        tracing::info!(%error, "SIM gateway's disk fails");
        self.store.lock().1 = None;
        context.sleep(RETRY).await;
    }

    async fn records(&self, context: &Context) -> Result<Vec<Record>, Error> {
        let (store, mut records) = (self.store(context).await?, Vec::new());
        for key in
            store.list(None, usize::MAX).await?.0.into_iter().filter(|key| !Key(*key).is_bundle())
        {
            match store.get(key).await {
                Ok(Some(bytes)) => records.push(decode(&bytes).expect("its checksum holds")),
                Ok(None) | Err(Error::Damaged) => {}
                Err(error) => return Err(error),
            }
        }
        let lost = store.lost(usize::MAX).0;
        if store.damage_at_open() > 0 || !lost.is_empty() {
            records.retain(|record| !matches!(record, Record::Recovered { .. }));
        }
        records.extend(lost.into_iter().map(|key| Record::Lacks(Key(key))));
        Ok(records)
    }

    pub async fn bundle(&self, key: Key) -> Option<Bundle> {
        if self.context.is_none() {
            return self.in_memory.lock().get(&key).map(|it| it.1.clone());
        }
        let Record::Bundle { bundle, .. } = self.record(key).await.ok()?? else { return None };
        Some(bundle)
    }

    /// `None` if it is damaged or gone.
    pub async fn record(&self, key: Key) -> Result<Option<Record>, Problem> {
        let fails = || Code::Unavailable.because("the disk fails");
        let store = self.store.lock().1.clone().ok_or_else(fails)?;
        match store.get(key.0).await {
            Ok(bytes) => Ok(bytes.and_then(|bytes| decode(&bytes).ok())),
            Err(Error::Damaged) => Ok(None),
            Err(_) => Err(fails()),
        }
    }

    /// Does each piece of work in its turn, for as long as it takes.
    pub async fn write(
        &self,
        mut all: mpsc::UnboundedReceiver<Work>,
        events: mpsc::UnboundedSender<Event>,
    ) {
        while let Some(work) = all.recv().await {
            while let Some(context) = &self.context
                && let Err(error) = self.on_disk(context, &work).await
            {
                _ = events.send(Event::DiskFails);
                self.rest_after(context, error).await;
            }
            if self.context.is_none() {
                self.in_memory(&work);
            }
            if let Work::Append(batch) = work {
                _ = events.send(Event::Synced(batch.synced()));
            }
        }
    }

    async fn on_disk(&self, context: &Context, work: &Work) -> Result<(), Error> {
        let store = self.store(context).await?;
        match work {
            Work::Prune(number) => store.prune(*number).await.map(drop),
            Work::Append(batch) => {
                for record in &batch.records {
                    store
                        .put_unsynced(record.key().0, encode(record).into(), record.kept_until())
                        .await?;
                }
                store.sync().await
            }
        }
    }

    fn in_memory(&self, work: &Work) {
        let mut all = self.in_memory.lock();
        match work {
            Work::Prune(first) => all.retain(|_, (number, _)| *number >= *first),
            Work::Append(batch) => {
                for record in &batch.records {
                    if let Record::Bundle { number, bundle } = record {
                        all.insert(record.key(), (*number, bundle.clone()));
                    }
                }
            }
        }
    }
}
