//! Whether this disk still has every chunk that the validator signed an availability vote for.
//!
//! Proving that repair has missed nothing takes two thirds of all inventories, which is too dear
//! for every restart. So a mark on the disk says that it is not needed. An empty disk has no mark,
//! and a restart in the middle of repair finds none.
//!
//! The store of chunks keeps the mark itself, so that it cannot lose a chunk and keep the mark,
//! whoever's read finds the damage. A chunk that is lost by name needs no proof: the disk is intact
//! again once repair has restored it, or has found that it is not owed.

use crate::Error;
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
