//! Whether this disk has every chunk that the validator signed for, as far as the disk can tell.
//!
//! A mark on the disk says so. An empty disk has no mark, and a restart in the middle of repair finds
//! none. An old copy has one, so repair does not go by it, and reads the records after every start.
//! The denials that clients get need only the mark: an old copy is one of the faulty third.
//!
//! The store of chunks keeps the mark itself, so that it cannot lose a chunk and keep the mark,
//! whoever's read finds the damage. A chunk that is lost by name needs no proof: the disk is intact
//! again once repair has restored it, or has found that it is not owed.

use crate::{Error, Handle};
use lattice_protocol::BlockId;
use lattice_store::SegmentStore;

#[derive(Clone)]
pub struct Intact(SegmentStore);

impl Intact {
    pub fn of(chunks: SegmentStore) -> Self {
        Self(chunks)
    }

    pub fn get(&self) -> bool {
        self.0.is_whole()
    }

    /// Setting it does not excuse a chunk that is lost by name.
    pub async fn set(&self, intact: bool) -> Result<(), Error> {
        Ok(self.0.mark_whole(intact).await?)
    }

    /// Stops missing a damaged chunk.
    pub async fn write_off(&self, block: BlockId) -> Result<(), Error> {
        Ok(self.0.write_off(block.0).await?)
    }
}

/// How many chunks are read at a start to see whose they are.
const SAMPLES: usize = 64;

impl Handle {
    /// Whether a chunk here is not this validator's. An operator may have copied a peer's
    /// folder, whose chunks would pass for ours, and add nothing to what the network holds.
    pub async fn has_foreign_chunks(&self) -> bool {
        let (chunks, thresholds) = (&self.0.chunks, self.0.validator_set.thresholds());
        let (step, mut before) = (chunks.index.count() / SAMPLES + 1, None);
        loop {
            let (page, next) = chunks.list(before, step).await;
            if let Some(block) = page.first()
                && let Some(stored) = chunks.read(block).await
                && usize::from(stored.chunk.index) != thresholds.chunk_of(block, self.0.me)
            {
                return true;
            }
            if next.is_none() {
                return false;
            }
            before = next;
        }
    }

    /// Says that a segment in this folder of the data directory was replaced by another file.
    pub fn note_replaced(&self, folder: &str, segment: u32) {
        let stores = self.all_stores().filter(|(name, _)| *name == folder);
        stores.for_each(|(_, store)| store.note_replaced(segment));
    }

    /// Whether records are still being copied out of such files, or out of damaged ones.
    pub fn is_rescuing(&self) -> bool {
        self.all_stores().any(|(_, store)| store.suspect_segments() > 0)
    }

    fn all_stores(&self) -> impl Iterator<Item = (&'static str, SegmentStore)> {
        self.0.stores.iter().cloned().chain(self.consensus().stores())
    }
}
