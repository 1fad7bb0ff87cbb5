//! Opening a segment store in two steps, for a user who keeps its clock in one.

use crate::{
    Config, Error, Key, Run, SegmentStore, Timebase,
    files::Files,
    probe::probe,
    recover::{Recovered, recover},
    scrub::scrub,
    store::{Shared, StoreMetrics},
    writer::Writer,
};
use bytes::Bytes;
use commonware_runtime::{Clock, Metrics, Spawner, Storage, telemetry::metrics::MetricsExt};
use futures::future::{join, select};
use parking_lot::Mutex;
use std::{collections::BTreeSet, pin::pin, sync::Arc};
use tokio::sync::mpsc;

/// Requests that may wait for the writer. Further callers wait for room.
const QUEUE: usize = 1024;

/// A segment store that has been read, and neither writes nor forgets a record yet.
pub struct Opening<E: Storage> {
    context: E,
    config: Config,
    files: Files<E>,
    recovered: Recovered<E::Blob>,
}

impl<E: Storage + Spawner + Clock + Metrics> Opening<E> {
    /// The arguments are those of [`SegmentStore::open`].
    pub async fn new(context: E, config: Config) -> Result<Self, Error> {
        let context = context.child("shelf").with_attribute("shelf", &config.name);
        let (partition, version) = (config.name.clone(), config.version);
        let files = Files { context: context.child("files"), partition, version };
        let recovered = recover(&files, config.segment_ms).await;
        let recovered = recovered.map_err(|cause| Error::disk(&config.name, &cause))?;
        Ok(Self { context, config, files, recovered })
    }

    /// A key's newest value, if it can be read.
    pub async fn read(&self, key: Key) -> Option<Bytes> {
        self.recovered.index.find(&key)?.read().await.ok()?
    }

    /// The runs that wrote its records.
    pub fn runs(&self) -> BTreeSet<Run> {
        self.recovered.index.runs()
    }

    /// Starts the store. It needs a `timebase` unless its deadlines mean the same in every run.
    pub async fn finish(self, timebase: Option<Timebase>) -> Result<SegmentStore, Error> {
        let Self { context, config, files, recovered } = self;
        let Recovered { mut index, mut open, indexed, bounds, damage, extended } = recovered;
        if let Some(timebase) = timebase {
            open.limit_first_deadline(timebase.life_until_ms());
            index.set_timebase(timebase, extended);
        }
        let metrics = StoreMetrics {
            syncs: context.counter("syncs", "Group commits"),
            damaged: context.counter("damaged", "Records found damaged"),
            queued: context.gauge("queued", "Requests that wait for the writer"),
        };
        metrics.damaged.inc_by(damage);
        let (is_scrub_due, is_reread_due, is_unread_wanted) = Default::default();
        let shared = Arc::new(Shared {
            name: config.name.clone(),
            damage_at_open: damage,
            index: Mutex::new(index),
            metrics,
            is_scrub_due,
            is_reread_due,
            is_unread_wanted,
        });
        let (requests, queue) = mpsc::channel(QUEUE);
        let mut writer = Writer {
            files,
            config,
            shared: shared.clone(),
            open,
            indexed,
            bounds,
            failure: None,
            rescues: 0,
        };
        writer.settle().await.map_err(|cause| Error::disk(&shared.name, &cause))?;
        let scrub = scrub(shared.clone(), requests.downgrade(), context.current());
        context.spawn(|clock| async move {
            let checks = join(scrub, probe(writer.shared.clone(), clock));
            select(pin!(writer.run(queue)), pin!(checks)).await;
        });
        Ok(SegmentStore { shared, requests })
    }
}
