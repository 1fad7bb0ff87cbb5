//! The disk (R3): chunks, rulings, and whether any was lost.

pub mod archive;
pub mod chunks;
pub mod denials;
pub mod held;
pub mod index;
pub mod intact;
pub mod locks;
pub mod pages;
pub mod read_places;
pub mod unrecorded;

use archive::Coverage;
use index::{ChunkIndex, Index};
use std::sync::Arc;

/// An hour, if chunks are kept for a day.
pub fn slack_ms(params: &lattice_protocol::Params) -> u64 {
    params.retention_ms / 24
}

/// What the stages may know of the disk. Reads and writes are jobs.
pub struct Disk {
    pub chunks: ChunkIndex,
    /// The full pages of records, and the waivers.
    pub pages: Arc<dyn Index>,
    /// Which proofs the archive has.
    pub proofs: Coverage,
    /// Whether the disk knows of no loss. An old copy of it knows of none.
    pub is_intact: Box<dyn Fn() -> bool + Send + Sync>,
    /// Whether new chunks are refused, to leave room for votes and pruning.
    pub is_full: Box<dyn Fn() -> bool + Send + Sync>,
}
