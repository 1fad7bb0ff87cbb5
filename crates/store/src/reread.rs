//! Reading again what could not be read, since the disk may have been out for a moment only.

use crate::{
    Error, Key, SegmentStore,
    files::MOST_UNREADABLE,
    record::HEADER_BYTES,
    writer::{Outage, Request},
};
use std::{ops::Bound, sync::atomic::Ordering};

/// A bad sector can take the disk seconds, so the pause between tries doubles up to this many of the
/// writer's looks at its folder, which is about a minute.
const LONGEST_PAUSE: u32 = 32;
/// The pause while somebody waits for such a record. Any client can ask, so there still is one.
const WANTED_PAUSE: u32 = 2;

impl SegmentStore {
    /// Whether a record of `key` may be among what could not be read, and is still being tried.
    /// Writing the key off does not change that. Asking brings the next try forward.
    pub fn may_come_back(&self, key: Key) -> bool {
        let index = self.shared.index.lock();
        let may = index.unread.contains_key(&key) || !index.unread_tails.is_empty();
        self.shared.is_unread_wanted.fetch_or(may, Ordering::Relaxed);
        may
    }

    /// Whether it may have records of which it could not even read the keys.
    pub fn may_have_more(&self) -> bool {
        !self.shared.index.lock().unread_tails.is_empty()
    }

    /// Whether the disk may be reading nothing at all. That holds from a failed read until another
    /// has worked, and after an outage until all that could not be read has been tried again.
    pub fn may_be_out(&self) -> bool {
        self.shared.index.lock().outage != Outage::None
    }
}

#[derive(Default)]
pub struct Rereader {
    /// The last that was tried, so that records which are bad for good keep no other from its turn.
    last_key: Option<Key>,
    /// The losses and the revivals at the last look.
    seen: (u64, u64),
    /// How many looks have passed with neither.
    quiet_looks: u32,
}

impl Rereader {
    pub async fn on_look(&mut self, store: &SegmentStore) {
        let seen = (store.losses(), store.revivals());
        let is_quiet = std::mem::replace(&mut self.seen, seen) == seen;
        self.quiet_looks = if is_quiet { self.quiet_looks.wrapping_add(1) } else { 0 };
        let is_wanted = self.quiet_looks.is_multiple_of(WANTED_PAUSE)
            && store.shared.is_unread_wanted.swap(false, Ordering::Relaxed);
        let was_ending = store.shared.index.lock().outage == Outage::Ending;
        if is_wanted
            || was_ending
            || self.quiet_looks.is_power_of_two()
            || self.quiet_looks.is_multiple_of(LONGEST_PAUSE)
        {
            self.reread_records(store).await;
            let tails: Vec<_> = store.shared.index.lock().unread_tails.keys().copied().collect();
            for segment in tails {
                _ = reread_tail(store, segment).await;
            }
        }
        let mut index = store.shared.index.lock();
        if was_ending && index.outage == Outage::Ending {
            // The disk may have gone out again during those tries.
            index.outage = Outage::Suspected;
        }
    }

    async fn reread_records(&mut self, store: &SegmentStore) {
        let (count, mut failures) = (store.shared.index.lock().unread.len(), 0);
        for _ in 0..count {
            let after = self.last_key.map_or(Bound::Unbounded, Bound::Excluded);
            let Some(found) = store.shared.index.lock().next_unread(after) else { return };
            self.last_key = Some(found.key);
            let record = found.source.read(found.at.offset, found.bytes).await;
            if record.is_ok_and(|record| found.value_in(&record).is_some()) {
                store.shared.index.lock().revive(&found);
            } else {
                failures += 1;
            }
            if failures == MOST_UNREADABLE {
                return;
            }
        }
    }
}

async fn reread_tail(store: &SegmentStore, segment: u32) -> Result<(), Error> {
    let files = store.ask(|reply| Request::Reopen { segment, reply }).await?;
    let Some((files, known_end)) = files else { return Ok(()) };
    // So that a sector which is bad for good costs one read, and not the whole segment's.
    let count = files.len.saturating_sub(known_end).min(HEADER_BYTES as u32);
    let Some(source) = &files.source else { return Ok(()) };
    if count > 0 && source.read(known_end, count).await.is_err() {
        return Ok(());
    }
    let Some(contents) = files.read().await.map_err(|_| Error::Closed)? else { return Ok(()) };
    store.ask(|reply| Request::Revive { segment, contents, reply }).await
}
