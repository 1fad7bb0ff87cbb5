//! Erasure-coded pieces of a relay block: making them, and collecting enough of them.

use super::{
    block::{Block, MAX_ENCODED_BYTES},
    route::Shape,
};
use crate::wire::Piece;
use lattice_erasure::{Encoding, ProvenChunk};
use lattice_protocol::Thresholds;
use std::collections::BTreeMap;

/// All the pieces of one block. Everybody who holds the block makes the same ones.
pub struct Encoded {
    view: u64,
    block_bytes: u32,
    encoding: Encoding,
}

impl Encoded {
    pub fn new(thresholds: Thresholds, block: &Block) -> Self {
        let code = Shape::coded(thresholds, block.bytes.len()).code();
        let encoding = code.encode_shared(block.bytes.clone());
        Self { view: block.header.view, block_bytes: block.bytes.len() as u32, encoding }
    }

    pub fn piece(&self, index: usize) -> Option<Piece> {
        let Self { view, block_bytes, ref encoding } = *self;
        let piece =
            || Piece { view, root: encoding.root(), block_bytes, chunk: encoding.chunk(index) };
        (index < encoding.shards().len()).then(piece)
    }
}

/// The shape that a piece claims, unless its block is too large.
pub fn shape_of(thresholds: Thresholds, piece: &Piece) -> Option<Shape> {
    let bytes = piece.block_bytes as usize;
    (bytes <= MAX_ENCODED_BYTES).then(|| Shape::coded(thresholds, bytes))
}

pub fn prove(shape: Shape, piece: &Piece) -> Option<ProvenChunk> {
    shape.code().prove(&piece.root, piece.block_bytes as usize, piece.chunk.clone()).ok()
}

/// Pieces by their root and length, so that those of a false block do not spoil the true one's.
/// A block's are `None` once there were enough.
#[derive(Default)]
pub struct Collection(BTreeMap<([u8; 32], u32), Option<Vec<ProvenChunk>>>);

impl Collection {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn had_enough(&self, piece: &Piece) -> bool {
        matches!(self.0.get(&(piece.root, piece.block_bytes)), Some(None))
    }

    /// If this was the last piece that was needed, gives the work of rebuilding the block.
    pub fn add(
        &mut self,
        shape: Shape,
        piece: &Piece,
        chunk: ProvenChunk,
    ) -> Option<impl FnOnce() -> Option<Block> + use<>> {
        let (root, bytes) = (piece.root, piece.block_bytes);
        let held = self.0.entry((root, bytes)).or_insert(Some(Vec::new()));
        let chunks = held.as_mut().filter(|all| all.iter().all(|one| one.index != chunk.index))?;
        chunks.push(chunk);
        let chunks = held.take_if(|chunks| chunks.len() == shape.needed)?;
        Some(move || Block::read(shape.code().rebuild(&root, bytes as usize, &chunks).ok()?))
    }
}
