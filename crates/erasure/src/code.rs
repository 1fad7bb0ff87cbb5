//! The code's shape, and the one pass over a bundle that encodes and hashes it.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use commonware_cryptography::reed_solomon::Encoder;

use crate::leaves::{Leaves, STRIPE};
use crate::merkle::Tree;
use crate::{Encoding, Hash};

/// The coder and the hash both work in blocks of this many bytes.
const BLOCK: usize = 64;

pub(crate) const SHAPE: &str = "Code::new and chunk_len allow only shapes that the coder takes";

/// An erasure code: a bundle becomes `chunks` chunks, of which any `data_chunks` rebuild it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Code {
    chunks: usize,
    data_chunks: usize,
}

impl Code {
    /// The most chunks that a code may have.
    pub const MAX_CHUNKS: usize = 32_768;

    /// # Panics
    /// Unless `1 <= data_chunks <= chunks <= MAX_CHUNKS`.
    pub fn new(chunks: usize, data_chunks: usize) -> Self {
        assert!(
            (1..=chunks).contains(&data_chunks) && chunks <= Self::MAX_CHUNKS,
            "there is no code with {data_chunks} data chunks among {chunks}"
        );
        Self { chunks, data_chunks }
    }

    /// How many chunks a bundle becomes.
    pub fn chunks(&self) -> usize {
        self.chunks
    }

    /// How many chunks rebuild a bundle.
    pub fn data_chunks(&self) -> usize {
        self.data_chunks
    }

    pub(crate) fn recovery_chunks(&self) -> usize {
        self.chunks - self.data_chunks
    }

    /// The length of each chunk of a bundle: its share, rounded up to whole 64-byte blocks.
    pub fn chunk_len(&self, bundle_len: usize) -> usize {
        bundle_len.div_ceil(self.data_chunks).div_ceil(BLOCK).max(1).saturating_mul(BLOCK)
    }

    /// All of a bundle's chunks, with their proofs.
    pub fn encode(&self, bundle: &[u8]) -> Encoding {
        self.encode_shared(Bytes::copy_from_slice(bundle))
    }

    /// As [`Code::encode`], but the data chunks share the bundle's memory.
    pub fn encode_shared(&self, bundle: Bytes) -> Encoding {
        let chunk_len = self.chunk_len(bundle.len());
        let data = self.split(&bundle);
        // One allocation for each chunk, so that a chunk that is kept holds only itself.
        let mut recovery: Vec<Vec<u8>> =
            (0..self.recovery_chunks()).map(|_| Vec::with_capacity(chunk_len)).collect();
        let leaves = self.sweep(&data, 0, |i, piece| recovery[i].extend_from_slice(piece));
        let data = data.into_iter().map(|chunk| match chunk {
            Cow::Borrowed(whole) => bundle.slice_ref(whole),
            Cow::Owned(padded) => padded.into(),
        });
        Encoding::new(data.chain(recovery.into_iter().map(Bytes::from)).collect(), leaves)
    }

    /// A bundle's chunk root. No chunk is kept, so this is the cheapest check of a whole bundle.
    pub fn root(&self, bundle: &[u8]) -> [u8; 32] {
        Tree::new(self.sweep(&self.split(bundle), 0, |_, _| {})).root()
    }

    /// The data chunks. Only those with padding are copied.
    fn split<'a>(&self, bundle: &'a [u8]) -> Vec<Cow<'a, [u8]>> {
        let chunk_len = self.chunk_len(bundle.len());
        let mut pieces = bundle.chunks(chunk_len);
        let mut next = || match pieces.next().unwrap_or_default() {
            whole if whole.len() == chunk_len => Cow::Borrowed(whole),
            short => {
                let mut padded = vec![0; chunk_len];
                padded[..short.len()].copy_from_slice(short);
                Cow::Owned(padded)
            }
        };
        (0..self.data_chunks).map(|_| next()).collect()
    }

    /// Encodes stripe by stripe, and returns the leaves of all but the first `skip` data chunks.
    /// Each piece of each recovery chunk is shown to `keep`, and then overwritten.
    pub(crate) fn sweep(
        &self,
        data: &[impl AsRef<[u8]>],
        skip: usize,
        mut keep: impl FnMut(usize, &[u8]),
    ) -> Vec<Hash> {
        let chunk_len = data[0].as_ref().len();
        let (originals, recoveries) = (self.data_chunks, self.recovery_chunks());
        let mut leaves = Leaves::new(chunk_len);
        let mut encoder = (recoveries > 0)
            .then(|| Encoder::new(originals, recoveries, chunk_len.min(STRIPE)).expect(SHAPE));
        for stripe in stripes(chunk_len) {
            let pieces = data.iter().map(|chunk| &chunk.as_ref()[stripe.clone()]);
            let Some(encoder) = &mut encoder else {
                leaves.absorb(pieces.skip(skip));
                continue;
            };
            encoder.reset(originals, recoveries, stripe.len()).expect(SHAPE);
            pieces.clone().for_each(|piece| encoder.add_original_shard(piece).expect(SHAPE));
            let encoded = encoder.encode().expect(SHAPE);
            encoded.recovery_iter().enumerate().for_each(|(i, piece)| keep(i, piece));
            leaves.absorb(pieces.skip(skip).chain(encoded.recovery_iter()));
        }
        leaves.finish()
    }
}

/// The byte ranges of a chunk that are coded one after another.
pub(crate) fn stripes(chunk_len: usize) -> impl Iterator<Item = Range<usize>> {
    (0..chunk_len).step_by(STRIPE).map(move |start| start..chunk_len.min(start + STRIPE))
}
