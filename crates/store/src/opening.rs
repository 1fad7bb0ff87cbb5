//! Opening a segment store.

use crate::{
    Config, Error, Keys, SegmentStore,
    files::Files,
    probe::probe,
    recover::{Recovered, recover},
    scrub::scrub,
    store::{Shared, StoreMetrics},
    writer::Writer,
};
use commonware_runtime::{Clock, Metrics, Spawner, Storage, telemetry::metrics::MetricsExt};
use futures::future::{join, select};
use parking_lot::Mutex;
use std::{pin::pin, sync::Arc};
use tokio::sync::mpsc;

/// Requests that may wait for the writer. Further callers wait for room.
const QUEUE: usize = 1024;

impl SegmentStore {
    /// Opens or creates a segment store. All that it then holds is synced.
    ///
    /// The segment store's writer is spawned on `context`, so the task that made `context` must
    /// outlive it.
    pub async fn open<E: Storage + Spawner + Clock + Metrics>(
        context: E,
        config: Config,
    ) -> Result<Self, Error> {
        Self::open_for(context, config, Keys::Whole).await
    }

    /// The same, for keys of either kind.
    pub async fn open_for<E: Storage + Spawner + Clock + Metrics>(
        context: E,
        config: Config,
        keys: Keys,
    ) -> Result<Self, Error> {
        let context = context.child("shelf").with_attribute("shelf", &config.name);
        let (partition, version) = (config.name.clone(), config.version);
        let files = Files { context: context.child("files"), partition, version };
        let recovered = recover(&files, config.segment_ms, keys).await;
        let Recovered { index, open, indexed, bounds, damage } =
            recovered.map_err(|cause| Error::disk(&config.name, &cause))?;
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
            sync_gap: Default::default(),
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
