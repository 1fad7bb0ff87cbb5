//! Reading records that nobody asks for, so that damage is found while it can still be repaired.
//!
//! Each pruning starts one *turn*, which reads a share of the records, one at a time. Neither the
//! pruning nor any write waits for it. The turns go from the newest record to the oldest: the other
//! way round they would keep pace with expiry, and check only what is about to go.

use crate::{SegmentStore, record::HEADER_BYTES, store::Shared, writer::Request};
use std::{
    future::poll_fn,
    sync::{Arc, atomic::Ordering},
    task::Poll,
};
use tokio::sync::mpsc::WeakSender;

/// This many turns read every record. A validator prunes 48 times in a retention time.
const TURNS: usize = 24;
/// The keys that are taken from the index at once, and the least that a turn reads.
const PAGE: usize = 16;

/// Never ends. It must be polled after the writer, in the writer's task: the request that starts a
/// turn has woken that task, so this needs no waker and no timer of its own.
pub async fn scrub(shared: Arc<Shared>, requests: WeakSender<Request>) {
    let mut cursor = None;
    loop {
        let is_due = || shared.is_scrub_due.swap(false, Ordering::Relaxed);
        poll_fn(|_| if is_due() { Poll::Ready(()) } else { Poll::Pending }).await;
        let pages = shared.index.lock().len().div_ceil(TURNS * PAGE);
        for _ in 0..pages {
            let (keys, next) = shared.index.lock().list(cursor, PAGE);
            for key in keys {
                // The index holds all of a record that has no value, so dropping one would only
                // lose what is still known.
                let found = shared.index.lock().find(&key);
                let has_value = found.is_some_and(|found| found.bytes as usize > HEADER_BYTES);
                if has_value && let Some(requests) = requests.upgrade() {
                    _ = SegmentStore { shared: shared.clone(), requests }.get(key).await;
                }
            }
            cursor = next;
            if cursor.is_none() {
                break;
            }
        }
    }
}
