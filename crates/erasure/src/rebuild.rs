//! From proven chunks back to the bundle, or to the verdict that there never was one (R1).
//!
//! Exactly `data_chunks` chunks fix one codeword. We compute all the rest of it and compare
//! roots. If the roots agree, the producer committed to that very codeword, and every other
//! subset lies on it too. So all subsets give the same bundle, or all give `BadEncoding`.

use bytes::Bytes;
use commonware_cryptography::reed_solomon::{Decoder, Plan};

use crate::code::{SHAPE, stripes};
use crate::leaves::{Leaves, STRIPE};
use crate::merkle::Tree;
use crate::{Code, Hash, ProvenChunk};

/// Why there is no bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RebuildError {
    /// Fetch more chunks. This is no verdict.
    #[error("too few distinct chunks to rebuild the bundle")]
    TooFew,
    /// The root is that of no bundle of this length, so the block is invalid.
    #[error("the chunks under this root are not the encoding of a bundle")]
    BadEncoding,
}

impl Code {
    /// Rebuilds a bundle, and checks that it encodes to `root`.
    ///
    /// The chunks may come in any order. Repeats are ignored, and so are chunks that were proven
    /// for another block: a caller's mix-up must not become a verdict.
    ///
    /// # Errors
    /// See [`RebuildError`].
    pub fn rebuild(
        &self,
        root: &[u8; 32],
        bundle_len: usize,
        chunks: &[ProvenChunk],
    ) -> Result<Bytes, RebuildError> {
        let basis = self.basis(root, bundle_len, chunks)?;
        let all_data = basis.iter().all(|chunk| usize::from(chunk.index) < self.data_chunks());
        let (mut bundle, mut leaves) = if all_data {
            let data: Vec<&[u8]> = basis.iter().map(|chunk| &chunk.data[..]).collect();
            (data.concat(), self.sweep(&data, data.len(), |_, _| {}))
        } else {
            self.decode(&basis)
        };
        // In ascending order, so that each known leaf lands at its own index.
        for chunk in &basis {
            leaves.insert(usize::from(chunk.index), chunk.leaf);
        }
        let padded_with_zeros = bundle[bundle_len..].iter().all(|&byte| byte == 0);
        if !padded_with_zeros || Tree::new(leaves).root() != *root {
            return Err(RebuildError::BadEncoding);
        }
        bundle.truncate(bundle_len);
        Ok(bundle.into())
    }

    /// The `data_chunks` lowest chunks, in order. A further one must not be used: it might lie
    /// off the codeword, and trusting its leaf would hide that.
    fn basis<'a>(
        &self,
        root: &Hash,
        bundle_len: usize,
        chunks: &'a [ProvenChunk],
    ) -> Result<Vec<&'a ProvenChunk>, RebuildError> {
        let belongs = |chunk: &&ProvenChunk| {
            chunk.root == *root
                && chunk.data.len() == self.chunk_len(bundle_len)
                && usize::from(chunk.index) < self.chunks()
        };
        let mut basis: Vec<_> = chunks.iter().filter(belongs).collect();
        basis.sort_unstable_by_key(|chunk| chunk.index);
        basis.dedup_by_key(|chunk| chunk.index);
        basis.truncate(self.data_chunks());
        if basis.len() < self.data_chunks() { Err(RebuildError::TooFew) } else { Ok(basis) }
    }

    /// The padded bundle, and the leaves of the chunks outside `basis`. The decoder's transform
    /// yields the missing recovery chunks too, which saves encoding again.
    fn decode(&self, basis: &[&ProvenChunk]) -> (Vec<u8>, Vec<Hash>) {
        let (originals, recoveries) = (self.data_chunks(), self.recovery_chunks());
        let chunk_len = basis[0].data.len();
        let index = |chunk: &&ProvenChunk| usize::from(chunk.index);
        let (data, recovery) = basis.split_at(basis.partition_point(|c| index(c) < originals));
        let recovery_indices = recovery.iter().map(|chunk| index(chunk) - originals);
        let plan = Plan::new(originals, recoveries, data.iter().map(index), recovery_indices)
            .expect(SHAPE);

        let mut bundle = vec![0; originals * chunk_len];
        for chunk in data {
            bundle[index(chunk) * chunk_len..][..chunk_len].copy_from_slice(&chunk.data);
        }
        let mut leaves = Leaves::new(chunk_len);
        let mut decoder = Decoder::new(originals, recoveries, chunk_len.min(STRIPE)).expect(SHAPE);
        for stripe in stripes(chunk_len) {
            decoder.reset(originals, recoveries, stripe.len()).expect(SHAPE);
            for chunk in data {
                decoder.add_original_shard(index(chunk), &chunk.data[stripe.clone()]).expect(SHAPE);
            }
            for chunk in recovery {
                let piece = &chunk.data[stripe.clone()];
                decoder.add_recovery_shard(index(chunk) - originals, piece).expect(SHAPE);
            }
            let decoded = decoder.decode_with_recovery_plan(&plan).expect(SHAPE);
            let decoded = decoded.expect("a data chunk is missing");
            for (i, piece) in decoded.original_iter() {
                bundle[i * chunk_len..][stripe.clone()].copy_from_slice(piece);
            }
            let missing = decoded.original_iter().chain(decoded.recovery_iter());
            leaves.absorb(missing.map(|(_, piece)| piece));
        }
        (bundle, leaves.finish())
    }
}
