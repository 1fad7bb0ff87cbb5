//! Hashes many chunks side by side, a stripe at a time, as the coder produces them.
//!
//! A leaf is the ordinary keyed BLAKE3 hash of a chunk. BLAKE3 is a tree over 1 KiB pieces, and a
//! stripe is one such piece of every chunk. So each SIMD lane can take a different chunk, while
//! the stripe is still in the cache, and no whole chunk ever has to exist. The batch entry point
//! is one that the `blake3` crate exports without promising stability: the test below holds it to
//! the plain hash.

use blake3::hazmat::HasherExt;
use blake3::platform::{Platform, words_from_le_bytes_32};
use blake3::{Hasher, IncrementCounter};

use crate::Hash;

/// The bytes of each chunk that are coded and hashed in one go.
pub(crate) const STRIPE: usize = blake3::CHUNK_LEN;

const LEAF_KEY: &[u8; 32] = b"lattice relay chunk tree leaf v1";

// Domain flags, from the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

pub(crate) fn leaf(chunk: &[u8]) -> Hash {
    blake3::keyed_hash(LEAF_KEY, chunk).into()
}

/// The keyed hash of each two neighbours.
pub(crate) fn hash_pairs(key: &[u8; 32], hashes: &[Hash]) -> Vec<Hash> {
    let pairs: Vec<&[u8; 64]> = hashes.as_flattened().as_chunks().0.iter().collect();
    compress(key, &pairs, 0, CHUNK_START, CHUNK_END | ROOT)
}

/// The leaves of several equally long chunks, under way.
pub(crate) struct Leaves {
    stripes: u64,
    stripes_done: u64,
    /// The finished subtrees, largest first, each with one hash for each chunk.
    subtrees: Vec<Vec<Hash>>,
}

impl Leaves {
    pub fn new(chunk_len: usize) -> Self {
        Self { stripes: chunk_len.div_ceil(STRIPE) as u64, stripes_done: 0, subtrees: Vec::new() }
    }

    /// Takes the next stripe of every chunk, always in the same order.
    pub fn absorb<'a>(&mut self, stripe: impl Iterator<Item = &'a [u8]>) {
        let pieces: Vec<&[u8]> = stripe.collect();
        let mut subtree = self.hash_pieces(&pieces);
        self.stripes_done += 1;
        let last = self.stripes_done == self.stripes;
        let keep = if last { 0 } else { self.stripes_done.count_ones() as usize - 1 };
        for (depth, left) in self.subtrees.split_off(keep).iter().enumerate().rev() {
            let root = if last && depth == 0 { ROOT } else { 0 };
            subtree = merge(left, &subtree, root);
        }
        self.subtrees.push(subtree);
    }

    pub fn finish(mut self) -> Vec<Hash> {
        assert_eq!(self.stripes_done, self.stripes, "every stripe is absorbed");
        self.subtrees.pop().unwrap_or_default()
    }

    fn hash_pieces(&self, pieces: &[&[u8]]) -> Vec<Hash> {
        let only = self.stripes == 1;
        let end = if only { CHUNK_END | ROOT } else { CHUNK_END };
        // The batch takes whole 64-byte blocks, and its length at compile time.
        macro_rules! batch {
            ($($blocks:literal)*) => {
                match pieces.first().map_or(0, |piece| piece.len()) {
                    $(len if len == $blocks * 64 => {
                        let pieces: Vec<&[u8; $blocks * 64]> =
                            pieces.iter().map(|&p| p.try_into().expect("equally long")).collect();
                        return compress(LEAF_KEY, &pieces, self.stripes_done, CHUNK_START, end);
                    })*
                    _ => {}
                }
            };
        }
        batch!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
        let offset = self.stripes_done * STRIPE as u64;
        let inner = |piece: &[u8]| {
            Hasher::new_keyed(LEAF_KEY).set_input_offset(offset).update(piece).finalize_non_root()
        };
        pieces.iter().map(|piece| if only { leaf(piece) } else { inner(piece) }).collect()
    }
}

fn merge(left: &[Hash], right: &[Hash], root: u8) -> Vec<Hash> {
    let pairs: Vec<Hash> = left.iter().zip(right).flat_map(|(&l, &r)| [l, r]).collect();
    let pairs: Vec<&[u8; 64]> = pairs.as_flattened().as_chunks().0.iter().collect();
    compress(LEAF_KEY, &pairs, 0, PARENT, root)
}

/// Compresses every input, with flags `start` on its first block and `end` on its last.
fn compress<const N: usize>(
    key: &[u8; 32],
    inputs: &[&[u8; N]],
    counter: u64,
    start: u8,
    end: u8,
) -> Vec<Hash> {
    let mut hashes = vec![[0; 32]; inputs.len()];
    let (key, out) = (words_from_le_bytes_32(key), hashes.as_flattened_mut());
    let same = IncrementCounter::No;
    Platform::detect().hash_many(inputs, &key, counter, same, KEYED_HASH, start, end, out);
    hashes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn side_by_side_equals_the_plain_hash() {
        let bytes: Vec<u8> = (0..40_000u32).map(|i| (i * 31 + i / 251) as u8).collect();
        let lens = (1..=34 * 16).map(|blocks| blocks * 64).chain([2, 62, 1022, 1026, 26_216]);
        for len in lens {
            let chunks: Vec<&[u8]> = (0..19).map(|i| &bytes[i * 7..][..len]).collect();
            let mut leaves = Leaves::new(len);
            for at in (0..len).step_by(STRIPE) {
                leaves.absorb(chunks.iter().map(|chunk| &chunk[at..len.min(at + STRIPE)]));
            }
            let plain: Vec<Hash> = chunks.iter().map(|chunk| leaf(chunk)).collect();
            assert_eq!(leaves.finish(), plain, "chunks of {len} bytes");
        }
    }
}
