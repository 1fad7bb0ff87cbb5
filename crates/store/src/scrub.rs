//! Reading records that nobody asks for, so that damage is found while it can still be repaired.
//!
//! Each pruning starts one *turn*, which reads a share of the records. Neither the pruning nor any
//! write waits for it. The turns go from the newest record to the oldest: the other
//! way round they would keep pace with expiry, and check only what is about to go.
//!
//! It reads the device, and not the page cache. If the cache still has what the device has lost, that
//! is written again at once, and needs no repair.
//!
//! A running store reads by its index, but an opening must find its way from header to header. So one
//! bad header can cost the rest of a segment, long after its own record was restored. Each segment is
//! therefore also *examined*: read as an opening would read it. What that does not reach is copied
//! forward while it can still be read. This is done once in each pass, whenever a read fails, and
//! as soon as the file is seen to be gone.

use crate::{
    Cursor, Error, SegmentStore,
    files::{Source, Uncached},
    index::{Found, Suspicion},
    record::HEADER_BYTES,
    reread::Rereader,
    store::Shared,
    writer::{Outage, Request},
};
use std::{
    collections::BTreeSet,
    future::poll_fn,
    sync::{Arc, atomic::Ordering},
    task::Poll,
    time::{SystemTime, UNIX_EPOCH},
};
use tokio::sync::mpsc::WeakSender;

/// This many turns read every record. A validator prunes in each period.
const TURNS: usize = 24;
/// The least number of records that a turn reads.
const PAGE: usize = 16;
/// The keys that are taken from the index at once.
const BATCH: usize = 64 * PAGE;
/// Nothing reads ahead past the cache, so the records that begin in so many bytes share one read.
const STRETCH_BYTES: u32 = 1 << 20;

/// Never ends. It must be polled after the writer, in the writer's task: the request that starts a
/// turn has woken that task, so this needs no waker and no timer of its own.
pub async fn scrub(shared: Arc<Shared>, requests: WeakSender<Request>, opened_at: SystemTime) {
    let store = || Some(SegmentStore { shared: shared.clone(), requests: requests.upgrade()? });
    let (mut cursor, mut examined) = (first_cursor(&shared, opened_at), BTreeSet::new());
    let mut rereader = Rereader::default();
    loop {
        let is_due = || {
            shared.is_scrub_due.load(Ordering::Relaxed)
                || shared.is_reread_due.load(Ordering::Relaxed)
                || next_due(&shared).is_some()
        };
        poll_fn(|_| if is_due() { Poll::Ready(()) } else { Poll::Pending }).await;
        if shared.is_reread_due.swap(false, Ordering::Relaxed)
            && let Some(store) = store()
        {
            rereader.on_look(&store).await;
        }
        let mut share = 0;
        if shared.is_scrub_due.swap(false, Ordering::Relaxed) {
            let mut index = shared.index.lock();
            index.suspects.values_mut().for_each(|suspicion| *suspicion = Suspicion::Due);
            share = PAGE * index.len().div_ceil(TURNS * PAGE);
        }
        examine_suspects(&shared, store()).await;
        for done in (0..share).step_by(BATCH) {
            let (records, next) = batch(&shared, cursor, BATCH.min(share - done));
            let place = |found: &Found| (found.at.segment, found.at.offset / STRETCH_BYTES);
            for stretch in records.chunk_by(|one, next| place(one) == place(next)) {
                let (Some(store), segment) = (store(), stretch[0].at.segment) else { continue };
                check(&store, stretch).await;
                if !is_out(&shared) && examined.insert(segment) {
                    examine(&shared, Some(&store), segment).await;
                }
                examine_suspects(&shared, Some(store)).await;
            }
            cursor = next;
            if cursor.is_none() {
                examined.clear();
                break;
            }
        }
    }
}

fn batch(shared: &Shared, cursor: Option<Cursor>, count: usize) -> (Vec<Found>, Option<Cursor>) {
    let index = shared.index.lock();
    let (keys, next) = index.list(cursor, count);
    (keys.iter().filter_map(|key| index.find(key)).collect(), next)
}

/// Then everything looks damaged, and to copy it all would only fill the disk.
fn is_out(shared: &Shared) -> bool {
    shared.index.lock().outage == Outage::Going
}

/// Checks records that lie close together in one segment.
async fn check(store: &SegmentStore, stretch: &[Found]) {
    if are_on_device(stretch).await {
        return;
    }
    // The index holds all of a record that has no value, so dropping one would only lose what is
    // still known.
    for found in stretch.iter().filter(|found| found.bytes as usize > HEADER_BYTES) {
        if !are_on_device(std::slice::from_ref(found)).await
            // This drops the record, unless the cache has it.
            && matches!(store.get(found.key).await, Ok(Some(_)))
            && !is_out(&store.shared)
        {
            let (segment, offsets) = (found.at.segment, found.at.offset..found.at.offset + 1);
            store.shared.metrics.damaged.inc();
            _ = store.ask(|reply| Request::Rescue { segment, offsets, reply }).await;
            store.shared.suspect(segment);
        }
    }
}

async fn are_on_device(stretch: &[Found]) -> bool {
    let start = stretch.iter().map(|found| found.at.offset).min().unwrap_or(0);
    let end = stretch.iter().map(|found| found.at.offset + found.bytes).max().unwrap_or(0);
    let device = Uncached(stretch[0].source.clone());
    let Ok(Some(bytes)) = device.read_if_sound(start, end - start).await else { return false };
    stretch.iter().all(|found| {
        let from = (found.at.offset - start) as usize;
        found.value_in(&bytes.slice(from..from + found.bytes as usize)).is_some()
    })
}

/// Each opening begins at another page, or a store that is often restarted would only ever check its
/// newest records. The clock serves as dice, so it need not be right.
fn first_cursor(shared: &Shared, opened_at: SystemTime) -> Option<Cursor> {
    let ms = opened_at.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64);
    // Fibonacci hashing, so that restarts at a steady pace do not keep to a few pages.
    let dice = (ms.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize;
    let index = shared.index.lock();
    let pages = dice % index.len().div_ceil(PAGE).max(1);
    let (skipped, step) = (pages * PAGE, 64 * BATCH);
    (0..skipped)
        .step_by(step)
        .fold(None, |cursor, done| index.list(cursor, step.min(skipped - done)).1)
}

fn next_due(shared: &Shared) -> Option<u32> {
    let index = shared.index.lock();
    index.suspects.iter().find(|(_, it)| **it == Suspicion::Due).map(|(segment, _)| *segment)
}

async fn examine_suspects(shared: &Shared, store: Option<SegmentStore>) {
    while let Some(segment) = next_due(shared) {
        examine(shared, store.as_ref(), segment).await;
    }
}

/// Without a `store`, which has then been closed, a suspect stays one.
async fn examine(shared: &Shared, store: Option<&SegmentStore>, segment: u32) {
    shared.index.lock().suspects.entry(segment).and_modify(|it| *it = Suspicion::UnderWay);
    let Some(store) = store else { return };
    let is_safe = make_safe(store, segment).await == Ok(true);
    let suspicion = shared.index.lock().suspects.get(&segment).copied();
    match suspicion {
        Some(Suspicion::UnderWay) if is_safe => {
            shared.index.lock().suspects.remove(&segment);
            _ = store.ask(|reply| Request::Settle { reply }).await;
        }
        Some(_) if !is_safe => {
            let mut index = shared.index.lock();
            index.suspects.insert(segment, Suspicion::Stuck);
            index.outage.note_failure();
        }
        // It was never suspect, or has been suspected again meanwhile.
        _ => {}
    }
}

/// Whether an opening would now find every record that was alive in the segment.
async fn make_safe(store: &SegmentStore, segment: u32) -> Result<bool, Error> {
    let files = store.ask(|reply| Request::Probe { segment, reply }).await?;
    let Some(mut files) = files else { return Ok(true) };
    // Damage that is known must not be left for the index file to cover, since that may go next.
    files.index.take_if(|_| store.shared.index.lock().suspects.contains_key(&segment));
    let len = files.len;
    let live = store.shared.index.lock().live_in(segment).into_iter();
    let scrubbed = live.filter(|it| it.bytes as usize > HEADER_BYTES).map(|it| it.at.offset);
    let end = files.legible_end(&scrubbed.collect()).await.map_err(|_| Error::Closed)?;
    let offsets = end..u32::MAX;
    Ok(end >= len || store.ask(|reply| Request::Rescue { segment, offsets, reply }).await?)
}
