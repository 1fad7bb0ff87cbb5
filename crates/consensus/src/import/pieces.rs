//! The pieces of relay blocks that peers have sent, whether or not we asked for them.
//!
//! Nothing shows that a piece is of the block that it names until enough of them are rebuilt. So
//! pieces are kept apart by the code that they belong to, and each sender has room of its own.
//! A sender also takes part in one rebuild at a time, so that liars cannot pile up work.

use super::{
    block::{Block, MAX_ENCODED_BYTES},
    route::Shape,
};
use crate::wire::Piece;
use lattice_erasure::ProvenChunk;
use lattice_protocol::{Digest, ValidatorIndex, ValidatorSet};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak},
};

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
    /// Each sender's last rebuild.
    rebuilds: BTreeMap<ValidatorIndex, Weak<()>>,
}

/// The senders of a rebuild's pieces take part in no other until this is dropped.
pub type UnderWay = Arc<()>;

/// The piece's chunk and its code's shape, if it belongs to its root.
pub fn prove(validator_set: &ValidatorSet, piece: &Piece) -> Option<(Shape, ProvenChunk)> {
    let bytes = Some(piece.block_bytes as usize).filter(|&bytes| bytes <= MAX_ENCODED_BYTES)?;
    let shape = Shape::of(validator_set, bytes);
    Some((shape, shape.code().prove(&piece.root, bytes, piece.chunk.clone()).ok()?))
}

impl Set {
    /// As many different pieces as are needed, if there are, each with a sender that is free.
    fn enough(
        &self,
        is_free: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<Vec<(u16, ValidatorIndex)>> {
        let mut last = None;
        let free = self.chunks.keys().copied().filter(|&(_, from)| is_free(from));
        let distinct = free.filter(|&(index, _)| last.replace(index) != Some(index));
        let chosen: Vec<_> = distinct.take(self.shape.needed).collect();
        (chosen.len() == self.shape.needed).then_some(chosen)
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
    pub fn rebuild(
        &mut self,
        block: Digest,
    ) -> Option<impl FnOnce() -> (Option<Block>, UnderWay) + use<>> {
        let claims = (block, [0; 32], 0)..=(block, [u8::MAX; 32], u32::MAX);
        let is_free = |from| self.rebuilds.get(&from).is_none_or(|last| last.strong_count() == 0);
        let (claim @ (_, root, bytes), chosen) = self
            .sets
            .range(claims)
            .find_map(|(claim, set)| Some((*claim, set.enough(is_free)?)))?;
        let (set, under_way) = (self.sets.remove(&claim)?, UnderWay::default());
        self.rebuilds.extend(chosen.iter().map(|&(_, from)| (from, Arc::downgrade(&under_way))));
        Some(move || {
            let chunks: Vec<_> = chosen.iter().map(|key| set.chunks[key].clone()).collect();
            let bytes = set.shape.code().rebuild(&root, bytes as usize, &chunks).ok();
            (bytes.and_then(Block::read).filter(|rebuilt| rebuilt.digest == block), under_way)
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
