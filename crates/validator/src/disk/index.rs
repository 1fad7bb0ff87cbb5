//! What the stages may know of the disk. It is all in memory, and they cannot change it.

use crate::disk::{archive::Coverage, held::HeldHeaders, unrecorded::Unrecorded};
use lattice_protocol::{BlockId, Header};
use lattice_store::{Half, Key, SegmentStore};
use std::sync::Arc;

/// Which records of a store are synced.
pub trait Index: Send + Sync {
    fn kept_until(&self, key: Key) -> Option<u64>;

    fn count(&self) -> usize;

    fn keys_with(&self, _side: usize, _half: Half) -> Vec<Key> {
        Vec::new()
    }

    /// Up to `most` of the records that damage has taken, and how many there are. A segment
    /// whose damage may take more counts as one.
    fn lost(&self, _most: usize) -> (Vec<Key>, usize) {
        (Vec::new(), 0)
    }

    /// The deadline of a record that damage has taken.
    fn lost_until(&self, _key: Key) -> Option<u64> {
        None
    }

    /// A number that rises with each record that damage takes.
    fn losses(&self) -> u64 {
        0
    }

    /// Whether the record may be among what the disk cannot read just now.
    fn may_come_back(&self, _key: Key) -> bool {
        false
    }

    /// Whether the disk may be reading nothing at all.
    fn may_be_out(&self) -> bool {
        false
    }

    /// Whether the disk may have records of which it could not even read the keys.
    fn may_have_more(&self) -> bool {
        false
    }

    /// A number that rises with each record that could not be read, and is back.
    fn revivals(&self) -> u64 {
        0
    }
}

impl Index for SegmentStore {
    fn kept_until(&self, key: Key) -> Option<u64> {
        self.kept_until(key)
    }

    fn count(&self) -> usize {
        self.len()
    }

    fn keys_with(&self, side: usize, half: Half) -> Vec<Key> {
        self.keys_with(side, half)
    }

    fn lost(&self, most: usize) -> (Vec<Key>, usize) {
        let (keys, count) = self.lost(most);
        (keys, count + self.suspect_segments())
    }

    fn lost_until(&self, key: Key) -> Option<u64> {
        self.lost_until(key)
    }

    fn losses(&self) -> u64 {
        self.losses()
    }

    fn may_come_back(&self, key: Key) -> bool {
        self.may_come_back(key)
    }

    fn may_be_out(&self) -> bool {
        self.may_be_out()
    }

    fn may_have_more(&self) -> bool {
        self.may_have_more()
    }

    fn revivals(&self) -> u64 {
        self.revivals()
    }
}

/// Which chunks this validator holds, and until when.
#[derive(Clone)]
pub struct ChunkIndex {
    index: Arc<dyn Index>,
    pub(super) archive: Coverage,
    pub(crate) headers: Arc<HeldHeaders>,
    pub unrecorded: Arc<Unrecorded>,
}

impl ChunkIndex {
    pub fn new(index: Arc<dyn Index>, archive: Coverage) -> Self {
        Self { index, archive, headers: Arc::default(), unrecorded: Arc::default() }
    }

    pub fn contains(&self, block: &BlockId) -> bool {
        self.kept_until(block).is_some()
    }

    pub fn kept_until(&self, block: &BlockId) -> Option<u64> {
        self.index.kept_until(block.0)
    }

    /// Whether its chunk may be on the disk, which cannot read it just now.
    pub fn may_come_back(&self, block: &BlockId) -> bool {
        self.index.may_come_back(block.0)
    }

    /// Whether the disk of the chunks or of the proofs may be reading nothing at all.
    pub fn may_be_out(&self) -> bool {
        self.index.may_be_out() || self.archive.index.may_be_out()
    }

    /// Whether the disk may have chunks of which it could not even read the ids.
    pub fn may_have_more(&self) -> bool {
        self.index.may_have_more()
    }

    /// A number that rises with each chunk that could not be read, and is back.
    pub fn revivals(&self) -> u64 {
        self.index.revivals()
    }

    /// Whether a chunk of this block is here, or one of a block that cannot be final without it.
    pub fn holds_it_or_a_child(&self, header: &Header) -> bool {
        self.contains(&header.id()) || self.headers.has_child_of(header)
    }

    pub fn count(&self) -> usize {
        self.index.count()
    }

    /// Up to `most` of the blocks whose chunks were found damaged and are not back yet.
    pub fn lost(&self, most: usize) -> Vec<BlockId> {
        self.index.lost(most).0.into_iter().map(BlockId).collect()
    }

    pub fn lost_count(&self) -> usize {
        self.index.lost(0).1
    }

    /// The deadline of a chunk that was found damaged and is not back yet.
    pub fn lost_until(&self, block: &BlockId) -> Option<u64> {
        self.index.lost_until(block.0)
    }

    pub fn is_or_was_here(&self, block: &BlockId) -> bool {
        self.contains(block) || self.lost_until(block).is_some()
    }

    /// Whether a chunk is here, and will be until the floor passes `tick`.
    pub fn lasts(&self, block: &BlockId, tick: u64) -> bool {
        self.kept_until(block) >= Some(tick)
    }

    pub fn is_final(&self, block: &BlockId) -> bool {
        self.archive.is_final(block)
    }
}
