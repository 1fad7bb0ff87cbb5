//! Holds up a start for as long as its disk is out.
//!
//! A start acts on what it reads once: without its snapshot it begins at the genesis, and without the
//! archive's notes it writes new ones over them. That is right for a bad sector. But shared storage can
//! be out for a moment, at many validators at once, and fails in the same way. So after a failed read
//! a new file is written and read back. If that fails too, the fault is not in the data.

use super::Room;
use commonware_runtime::{Blob, Clock, Error, ReadOptions, Storage, WriteOptions};
use futures::future::BoxFuture;
use std::{sync::Arc, time::Duration};

const PROBE: &str = "probe";
const PROBE_BYTES: usize = 4096;
/// A read counts as bad once it has failed before and after a probe that worked. The second probe
/// is for an outage that begins just after the first.
const SOUND_PROBES: u32 = 2;
pub(crate) const PAUSE: Duration = Duration::from_secs(1);
pub(crate) const WARN_EVERY: u64 = 30;

/// The disk, on any runtime.
pub(super) trait Probe: Send + Sync {
    /// Resolves once the disk works, with whether it did at once.
    fn until_sound(&self) -> BoxFuture<'_, bool>;
}

/// The lock is for the one file that all probes use.
impl<E: Storage + Clock> Probe for tokio::sync::Mutex<E> {
    fn until_sound(&self) -> BoxFuture<'_, bool> {
        Box::pin(async move {
            let (context, mut failures) = (self.lock().await, 0_u64);
            while let Err(cause) = probe(&*context).await {
                if failures.is_multiple_of(WARN_EVERY) {
                    tracing::error!(%cause, "the disk cannot be read, so the start waits");
                }
                failures += 1;
                context.sleep(PAUSE).await;
            }
            failures == 0
        })
    }
}

async fn probe(storage: &impl Storage) -> Result<(), Error> {
    let result = async {
        let (blob, _) = storage.open(PROBE, &[0]).await?;
        blob.write_at(0, vec![1; PROBE_BYTES], WriteOptions::SYNC).await?;
        blob.read_at(0, PROBE_BYTES, ReadOptions::DONT_CACHE).await.map(drop)
    }
    .await;
    _ = storage.remove(PROBE, None).await;
    result
}

/// While it lives, reads wait for a disk that is out.
pub struct Starting(Room);

impl Drop for Starting {
    fn drop(&mut self) {
        *self.0.0.probe.lock() = None;
    }
}

impl Room {
    /// Until the result is dropped, no read through this room fails while all of the disk does.
    pub fn wait_out_outages(&self, context: impl Storage + Clock) -> Starting {
        *self.0.probe.lock() = Some(Arc::new(tokio::sync::Mutex::new(context)));
        Starting(self.clone())
    }

    /// Runs `read`, and again if it failed in an outage.
    pub(super) async fn read<T, F>(&self, read: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut sound_probes = 0;
        loop {
            let cause = match read().await {
                Err(cause @ (Error::ReadFailed | Error::Io(_))) => cause,
                result => return result,
            };
            let Some(probe) = self.0.probe.lock().clone() else { return Err(cause) };
            self.make_way(PROBE_BYTES as u64).await;
            sound_probes = if probe.until_sound().await { sound_probes + 1 } else { 0 };
            if sound_probes == SOUND_PROBES {
                return Err(cause);
            }
        }
    }
}
