//! Neighbouring chunks that travel together, under one proof.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use bytes::Bytes;

use crate::code::stripes;
use crate::leaves::Leaves;
use crate::merkle::Span;
use crate::{Chunk, Code, Error, ProvenChunk};

/// Neighbouring chunks of a bundle. Nothing about them is checked: see [`Code::prove_run`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSchema, BorshSerialize, BorshDeserialize)]
pub struct ChunkRun {
    /// The position of the first in the code.
    pub first: u16,
    /// Their bytes, one chunk after another.
    pub data: Bytes,
    /// The nodes that border on them, from the leaves upwards. At each height the left one is first.
    pub proof: Vec<[u8; 32]>,
}

impl Code {
    /// Checks that `run` is exactly the chunks at `indices`, and gives each as [`Code::prove`] would.
    ///
    /// # Errors
    /// As for [`Code::prove`].
    pub fn prove_run(
        &self,
        root: &[u8; 32],
        bundle_len: usize,
        indices: Range<usize>,
        run: &ChunkRun,
    ) -> Result<Vec<ProvenChunk>, Error> {
        let chunk_len = self.chunk_len(bundle_len);
        if usize::from(run.first) != indices.start
            || indices.is_empty()
            || indices.end > self.chunks()
        {
            return Err(Error::Index);
        }
        if Some(run.data.len()) != chunk_len.checked_mul(indices.len()) {
            return Err(Error::Length);
        }
        let mut leaves = Leaves::new(chunk_len);
        for stripe in stripes(chunk_len) {
            leaves.absorb(run.data.chunks(chunk_len).map(|chunk| &chunk[stripe.clone()]));
        }
        let leaves = leaves.finish();
        let span = Span::climb(self.chunks(), indices.start, leaves.clone(), &run.proof);
        let span = span.filter(|span| span.root() == *root).ok_or(Error::Proof)?;
        let proven = |((index, data), leaf): ((usize, &[u8]), _)| {
            let (data, proof) = (run.data.slice_ref(data), span.path(index));
            ProvenChunk { chunk: Chunk { index: index as u16, data, proof }, root: *root, leaf }
        };
        Ok(indices.zip(run.data.chunks(chunk_len)).zip(leaves).map(proven).collect())
    }
}
