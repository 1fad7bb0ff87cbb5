//! The pieces of relay blocks that peers have sent, whether or not we asked for them.
//!
//! Nothing shows that a piece is of the block that it names until enough of them are rebuilt. So
//! pieces are kept apart by the code that they belong to, and each sender has room of its own.

use super::{
    block::{Block, MAX_ENCODED_BYTES},
    route::Shape,
};
use crate::wire::Piece;
use lattice_erasure::ProvenChunk;
use lattice_protocol::{Digest, ValidatorIndex, ValidatorSet};
use std::collections::{BTreeMap, VecDeque};

/// A third of the validators hold any block that is needed, and two pieces from each make it up.
/// The rest is for other blocks at the same time.
const MOST_FROM_ONE: usize = 8;

/// The block's digest, the root of its pieces, and its length.
type Claim = (Digest, [u8; 32], u32);

struct Set {
    shape: Shape,
    since_ms: u64,
    /// By index and sender. A liar could otherwise be first with a piece, and then take it back.
    chunks: BTreeMap<(u16, ValidatorIndex), ProvenChunk>,
}

#[derive(Default)]
pub struct Pieces {
    sets: BTreeMap<Claim, Set>,
    /// Each sender's, oldest first.
    senders: BTreeMap<ValidatorIndex, VecDeque<(Claim, u16)>>,
}

/// The piece's chunk and its code's shape, if it belongs to its root.
pub fn prove(validator_set: &ValidatorSet, piece: &Piece) -> Option<(Shape, ProvenChunk)> {
    let bytes = Some(piece.block_bytes as usize).filter(|&bytes| bytes <= MAX_ENCODED_BYTES)?;
    let shape = Shape::of(validator_set, bytes);
    Some((shape, shape.code().prove(&piece.root, bytes, piece.chunk.clone()).ok()?))
}

impl Set {
    fn distinct(&self) -> impl Iterator<Item = &ProvenChunk> {
        let mut last = None;
        self.chunks.values().filter(move |chunk| last.replace(chunk.index) != Some(chunk.index))
    }
}

impl Pieces {
    pub fn add(
        &mut self,
        from: ValidatorIndex,
        piece: &Piece,
        (shape, chunk): (Shape, ProvenChunk),
        now_ms: u64,
    ) {
        let (claim, index) = ((piece.block, piece.root, piece.block_bytes), chunk.index);
        let own = self.senders.entry(from).or_default();
        own.retain(|&old| old != (claim, index));
        own.push_back((claim, index));
        if own.len() > MOST_FROM_ONE
            && let Some((oldest, index)) = own.pop_front()
            && let Some(set) = self.sets.get_mut(&oldest)
        {
            set.chunks.remove(&(index, from));
            if set.chunks.is_empty() {
                self.sets.remove(&oldest);
            }
        }
        let new = Set { shape, since_ms: now_ms, chunks: BTreeMap::new() };
        self.sets.entry(claim).or_insert(new).chunks.insert((index, from), chunk);
    }

    /// Takes out enough pieces of one code, if there are, and gives the work of rebuilding them.
    pub fn rebuild(&mut self, block: Digest) -> Option<impl FnOnce() -> Option<Block> + use<>> {
        let claims = (block, [0; 32], 0)..=(block, [u8::MAX; 32], u32::MAX);
        let is_enough = |_: &Claim, set: &mut Set| set.distinct().count() >= set.shape.needed;
        let ((_, root, bytes), set) = self.sets.extract_if(claims, is_enough).next()?;
        Some(move || {
            let chunks: Vec<_> = set.distinct().take(set.shape.needed).cloned().collect();
            let bytes = set.shape.code().rebuild(&root, bytes as usize, &chunks).ok()?;
            Block::read(bytes).filter(|rebuilt| rebuilt.digest == block)
        })
    }

    /// Forgets those that began to come before `time_ms`, unless their block is wanted.
    pub fn forget_before(&mut self, time_ms: u64, is_wanted: impl Fn(&Digest) -> bool) {
        self.sets.retain(|(block, ..), set| set.since_ms >= time_ms || is_wanted(block));
    }
}

#[cfg(test)]
#[test]
fn a_liar_can_neither_crowd_out_pieces_nor_take_back_one_that_it_sent_first() {
    let (net, mut pieces) = (lattice_relay::testing::Net::new(31, 0), Pieces::default());
    let validator_set = &net.validator_set;
    let (block, bytes) = (Digest([1; 32]), 100_000);
    let mut add = |from, content: u8, index| {
        let encoding = Shape::of(validator_set, bytes).code().encode(&vec![content; bytes]);
        let (root, chunk) = (encoding.root(), encoding.chunk(index));
        let piece = Piece { view: 0, block, root, block_bytes: bytes as u32, chunk };
        pieces.add(from, &piece, prove(validator_set, &piece).unwrap(), 0);
    };
    add(9, 0, 0);
    add(1, 0, 0);
    (1..100).for_each(|junk| add(9, junk, 0));
    (1..8).for_each(|index| add(index as ValidatorIndex + 10, 0, index));
    assert_eq!(pieces.sets.len(), 1 + MOST_FROM_ONE);
    assert!(pieces.rebuild(block).is_some() && pieces.rebuild(block).is_none());
}
