//! The newest headers of each chain whose chunks are held here.
//!
//! A block that is saved and not included is in no state, and is found only by its id. A gateway
//! that has lost its disk has no ids, so it asks for these, and signs no sibling of such a block.

use crate::{Handle, chunks::Chunks};
use lattice_protocol::{BlockId, ChainName, SignedHeader, WINDOW};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};

/// A window that is on its way, and three that an asker who lags may not know to be final.
const KEPT: usize = 4 * WINDOW as usize;
/// How much of an earlier run's chunks is read, once. That is minutes of the heaviest load.
const READ_CHUNKS: usize = 4096;
const READ_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(crate) struct HeldHeaders {
    /// Oldest first. Only a chain's own producers can fill its places.
    by_chain: Mutex<BTreeMap<ChainName, VecDeque<SignedHeader>>>,
    /// The chunks still to be read, and the bytes read so far. An asker may hang up halfway.
    unread: tokio::sync::Mutex<Option<(VecDeque<BlockId>, usize)>>,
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
        let mut unread = self.unread.lock().await;
        let (blocks, bytes) = match &mut *unread {
            Some(begun) => begun,
            none => none.insert((chunks.inventory(None, READ_CHUNKS).await.0.into(), 0)),
        };
        while let Some(block) = blocks.front().filter(|_| *bytes < READ_BYTES) {
            if let Some(header) = chunks.read(block).await.map(|stored| stored.header) {
                *bytes += header.body.bundle_bytes as usize / data_chunks;
                let mut by_chain = self.by_chain.lock();
                let kept = by_chain.entry(header.body.chain.clone()).or_default();
                if kept.len() < KEPT && !kept.contains(&header) {
                    kept.push_front(header);
                }
            }
            blocks.pop_front();
        }
        *blocks = VecDeque::new();
    }
}

impl Handle {
    /// The newest headers of `chain` above number `after` whose chunks were taken here.
    pub async fn held(&self, chain: &ChainName, after: u64) -> Vec<SignedHeader> {
        let data_chunks = self.validator_set().thresholds().data_chunks();
        self.0.held.read_earlier(&self.0.chunks, data_chunks).await;
        let by_chain = self.0.held.by_chain.lock();
        let kept = by_chain.get(chain).into_iter().flatten();
        kept.filter(|header| header.body.number > after).cloned().collect()
    }
}
