//! The newest headers of each chain whose chunks are held here.
//!
//! A block that is saved and not included is in no state, and is found only by its id. A gateway
//! that has lost its disk has no ids, so it asks for these, and signs no sibling of such a block.

use crate::{
    Handle,
    chunks::{Chunks, Stored},
};
use lattice_protocol::{BlockId, ChainName, SignedHeader, WINDOW};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};

/// A window that is on its way, and three that an asker who lags may not know to be final.
const KEPT: usize = 4 * WINDOW as usize;
/// How much of an earlier run's chunks is read, once. Final blocks are counted apart from the rest,
/// as the heaviest load makes this many in minutes.
const READ_CHUNKS: usize = 4096;
const READ_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(crate) struct HeldHeaders {
    /// Oldest first. Only a chain's own producers can fill its places.
    by_chain: Mutex<BTreeMap<ChainName, VecDeque<SignedHeader>>>,
    /// An asker may hang up halfway.
    reading: tokio::sync::Mutex<Reading>,
}

/// How far the chunks of an earlier run have been read, newest first.
#[derive(Default)]
struct Reading {
    page: VecDeque<BlockId>,
    next_page: Option<u64>,
    is_last_page: bool,
    /// The chunks and the bytes that were read, by whether their blocks are final.
    spent: [(usize, usize); 2],
}

impl Reading {
    async fn next(&mut self, chunks: &Chunks) -> Option<BlockId> {
        while self.page.is_empty() && !self.is_last_page {
            let (page, next) = chunks.inventory(self.next_page, READ_CHUNKS).await;
            (self.page, self.next_page, self.is_last_page) = (page.into(), next, next.is_none());
        }
        self.page.front().copied()
    }
}

impl HeldHeaders {
    /// Call it before the availability vote is signed.
    pub fn note(&self, header: &SignedHeader) {
        let mut by_chain = self.by_chain.lock();
        let kept = by_chain.entry(header.body.chain.clone()).or_default();
        if !kept.contains(header) {
            kept.drain(..kept.len().saturating_sub(KEPT - 1));
            kept.push_back(header.clone());
        }
    }

    async fn read_earlier(&self, chunks: &Chunks, data_chunks: usize) {
        let mut reading = self.reading.lock().await;
        while let Some(block) = reading.next(chunks).await {
            let (count, bytes) = &mut reading.spent[usize::from(chunks.is_final(&block))];
            if *count < READ_CHUNKS
                && *bytes < READ_BYTES
                && let Some(Stored { header, .. }) = chunks.read(&block).await
            {
                *count += 1;
                *bytes += header.body.bundle_bytes as usize / data_chunks;
                let mut by_chain = self.by_chain.lock();
                let kept = by_chain.entry(header.body.chain.clone()).or_default();
                if kept.len() < KEPT && !kept.contains(&header) {
                    kept.push_front(header);
                }
            }
            reading.page.pop_front();
        }
    }
}

impl Chunks {
    async fn held(&self, chain: &ChainName, after: u64, data_chunks: usize) -> Vec<SignedHeader> {
        self.headers.read_earlier(self, data_chunks).await;
        let by_chain = self.headers.by_chain.lock();
        let kept = by_chain.get(chain).into_iter().flatten();
        kept.filter(|header| header.body.number > after).cloned().collect()
    }
}

impl Handle {
    /// The newest headers of `chain` above number `after` whose chunks were taken here.
    pub async fn held(&self, chain: &ChainName, after: u64) -> Vec<SignedHeader> {
        self.0.chunks.held(chain, after, self.validator_set().thresholds().data_chunks()).await
    }
}

#[cfg(test)]
mod tests;
