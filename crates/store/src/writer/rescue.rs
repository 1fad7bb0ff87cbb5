//! The writer's part in [examining](crate::scrub) a segment: whatever must not race with pruning.

use super::{Batch, Writer};
use crate::{
    files::{File, MOST_UNREADABLE, Opened},
    index::{Origins, Suspicion},
    record::{HEADER_BYTES, Position},
    recover::{Contents, RecoveredRecord, SegmentFiles, open_index},
    scars::tail,
};
use bytes::Bytes;
use commonware_runtime::{Clock, Error as DiskError, Storage};
use std::{collections::BTreeSet, ops::Range};

/// While no read works, every new segment looks damaged, and each takes an open file until it is pruned.
/// So after this many, the open segment is left only if the disk reads something.
pub(super) const MOST_RESCUES: u32 = 8;

impl<E: Storage + Clock> Writer<E> {
    /// An open file can be read, written and synced after it has been removed, so no request would
    /// ever fail, and the next opening would find nothing. `known` are those noticed before.
    pub(super) async fn suspect_removed_segments(&self, known: &mut BTreeSet<u32>) {
        let Ok(listed) = self.files.list().await else { return };
        let mut removed = self.shared.index.lock().segment_numbers();
        removed.retain(|&number| listed.binary_search(&File::Segment(number)).is_err());
        removed.difference(known).for_each(|&number| self.shared.suspect(number));
        *known = removed;
    }

    /// What an opening would be given of a segment, unless it has been retired.
    pub(super) async fn probe(&self, number: u32) -> Result<Option<SegmentFiles>, DiskError> {
        let Some((source, len)) = self.shared.index.lock().source_of(number) else {
            return Ok(None);
        };
        let listed = self.files.list().await?;
        let is_replaced = self.shared.index.lock().replaced.contains(&number);
        let opens = !is_replaced
            && listed.contains(&File::Segment(number))
            && self.files.reopens(number).await?;
        let index = match opens && listed.contains(&File::Index(number)) {
            true => open_index(&self.files, number).await?,
            false => None,
        };
        Ok(Some(SegmentFiles { number, source: opens.then_some(source), len, index }))
    }

    /// The files of a segment that has an unread tail, and where that begins.
    pub(super) async fn reopen(
        &self,
        number: u32,
    ) -> Result<Option<(SegmentFiles, u32)>, DiskError> {
        let tail_len = || self.shared.index.lock().unread_tails.get(&number).map(|tail| tail.len);
        let listed = self.files.list().await?;
        if tail_len() == Some(None)
            && listed.contains(&File::Segment(number))
            && let Opened::File(blob, len) = self.files.try_segment(number).await?
        {
            self.shared.index.lock().set_source(number, blob, len);
        }
        let source = self.shared.index.lock().source_of(number);
        let Some((len, (source, end))) = tail_len().flatten().zip(source) else { return Ok(None) };
        let index = match listed.contains(&File::Index(number)) {
            true => open_index(&self.files, number).await?,
            false => None,
        };
        Ok(Some((SegmentFiles { number, source: Some(source), len, index }, end)))
    }

    /// Takes in the records of a segment that the opening could not read.
    pub(super) async fn revive(
        &mut self,
        number: u32,
        contents: Contents,
    ) -> Result<(), DiskError> {
        let known_end = {
            let mut index = self.shared.index.lock();
            let source =
                index.source_of(number).filter(|_| index.unread_tails.contains_key(&number));
            let Some((_, end)) = source else { return Ok(()) };
            if contents.records.last().is_some_and(|last| last.offset >= end) {
                index.extensions.note_unheeded(number);
            }
            end
        };
        // The deadlines that the records come back with must outlast a restart.
        self.settle().await?;
        let (mut outranked, mut origins) = (Vec::new(), Origins::default());
        {
            let mut index = self.shared.index.lock();
            for RecoveredRecord { offset, header, is_sound } in contents.records {
                let (at, origin) = (Position { segment: number, offset }, origins.of_next(&header));
                if offset >= known_end && index.revive_from_tail(at, &header, origin, is_sound) {
                    outranked.push(offset);
                }
            }
            if !contents.has_unread_tail {
                index.unread_tails.remove(&number);
            }
        }
        if let Some((first, last)) = outranked.first().zip(outranked.last()) {
            self.rescue(number, *first..last + 1).await?;
        }
        Ok(())
    }

    /// An opening finds nothing behind a bad header, so writes go elsewhere as soon as that can help.
    pub(super) async fn leave_doubted_segment(&mut self) -> Result<(), DiskError> {
        if self.open.is_in_doubt && self.shared.reads_anything().await {
            self.shared.suspect(self.open.number);
            self.seal().await?;
        }
        Ok(())
    }

    async fn is_in_place(&self, number: u32) -> Result<bool, DiskError> {
        let is_listed = self.files.list().await?.contains(&File::Segment(number));
        Ok(is_listed && !self.shared.index.lock().replaced.contains(&number))
    }

    /// Copies forward a damaged segment's live records that begin at `offsets`, and writes no more to
    /// it. False if some are left.
    pub(super) async fn rescue(
        &mut self,
        number: u32,
        offsets: Range<u32>,
    ) -> Result<bool, DiskError> {
        let is_empty = self.move_out(number, offsets.clone()).await?;
        if is_empty && offsets.end == u32::MAX {
            self.shared.index.lock().note_scars([tail(number, offsets.start)].into());
        }
        Ok(is_empty)
    }

    async fn move_out(&mut self, number: u32, offsets: Range<u32>) -> Result<bool, DiskError> {
        let mut live = self.shared.index.lock().live_in(number);
        live.retain(|found| offsets.contains(&found.at.offset));
        if live.is_empty() && number != self.open.number {
            return Ok(true);
        }
        if number == self.open.number && self.is_in_place(number).await? {
            if self.rescues >= MOST_RESCUES && !self.shared.reads_anything().await {
                self.open.is_in_doubt = true;
                return Ok(false);
            }
            self.rescues = self.rescues.saturating_add(1);
        }
        tracing::warn!(store = self.config.name, number, "moving records out of a damaged segment");
        self.shared.index.lock().suspects.insert(number, Suspicion::UnderWay);
        if number == self.open.number {
            self.seal().await?;
        }
        let (mut batch, mut unreadable) = (Batch::default(), 0);
        for found in live {
            // The index holds all of a record that has no value.
            let value = if found.bytes as usize == HEADER_BYTES {
                Some(Bytes::new())
            } else {
                let record = found.source.read_if_sound(found.at.offset, found.bytes).await?;
                unreadable = if record.is_some() { 0 } else { unreadable + 1 };
                record.and_then(|record| found.value_in(&record))
            };
            match value {
                Some(value) => self.copy(&found, value, &mut batch),
                None => self.shared.drop_damaged(&found),
            }
            if unreadable == MOST_UNREADABLE {
                break;
            }
            if batch.is_full(&self.config) {
                self.append(&std::mem::take(&mut batch).records, true).await?;
            }
        }
        self.append(&batch.records, true).await?;
        Ok(unreadable < MOST_UNREADABLE)
    }
}
