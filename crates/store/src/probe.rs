//! Asking the disk whether it still reads.
//!
//! No request need ever fail in an outage, since the page cache may answer them all. So a store reads
//! a byte from the device every few seconds, and [follows](crate::writer::Outage) any failure.

use crate::store::Shared;
use commonware_runtime::Clock;
use futures::future::{Either, select};
use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

const PAUSE: Duration = Duration::from_secs(2);
/// A disk that is out may also never answer. With the pause, it is known to be so within 10 s.
const PATIENCE: Duration = Duration::from_secs(7);

/// Never ends. It does not go through the writer, which such a disk can hold up too.
pub async fn probe(shared: Arc<Shared>, clock: impl Clock) {
    loop {
        let is_empty = shared.index.lock().bytes() == 0;
        if !is_empty {
            let late = async { clock.sleep(PATIENCE).await };
            let note_failure = || shared.index.lock().outage.note_failure();
            match select(pin!(shared.reads_anything()), pin!(late)).await {
                Either::Left((true, _)) => {}
                Either::Left((false, _)) => note_failure(),
                Either::Right(((), reading)) => {
                    note_failure();
                    reading.await;
                }
            }
        }
        clock.sleep(PAUSE).await;
    }
}

impl Shared {
    /// Tells bad sectors from an outage, by the last byte of the oldest and the two newest segments.
    pub async fn reads_anything(&self) -> bool {
        let numbers = self.index.lock().segment_numbers();
        let ends: BTreeSet<_> = numbers.iter().rev().take(2).chain(numbers.first()).collect();
        for &number in ends.into_iter().rev() {
            let Some((source, end)) = self.index.lock().source_of(number) else { continue };
            if source.read_device(end - 1, 1).await.is_ok() {
                return true;
            }
        }
        false
    }
}
