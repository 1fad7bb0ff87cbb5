//! The newest headers of each chain whose chunks are held here.
//!
//! A block that is saved and not included is in no state, and is found only by its id. A gateway
//! that has lost its disk has no ids, so it asks for these, and signs no sibling of such a block.

use crate::{
    Handle, Missing,
    chunks::{Chunks, Stored},
};
use lattice_protocol::{BlockId, ChainName, SignedHeader, WINDOW};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};

/// A window that is on its way, and three that an asker who lags may not know to be final.
const KEPT: usize = 4 * WINDOW as usize;
/// How much of an earlier run's final blocks is read, once. Only the newest can be news to an asker.
/// All other chunks are read, since nothing but its header tells whether one is a saved block's.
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
    /// The chunks and the bytes of final blocks that were read.
    final_chunks: usize,
    final_bytes: usize,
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

/// Where a header goes among its chain's.
enum Age {
    Newest,
    Oldest,
}

impl Chunks {
    /// Call it before the availability vote is signed.
    pub(crate) fn note_held(&self, header: &SignedHeader) {
        self.keep(header, Age::Newest);
    }

    fn keep(&self, header: &SignedHeader, age: Age) {
        let mut by_chain = self.headers.by_chain.lock();
        let kept = by_chain.entry(header.body.chain.clone()).or_default();
        match age {
            _ if kept.contains(header) => return,
            Age::Newest => kept.push_back(header.clone()),
            Age::Oldest => kept.push_front(header.clone()),
        }
        if kept.len() > KEPT {
            // Repair writes old blocks after new ones, so those that the chain has passed go first.
            let lowest = kept.iter().enumerate().min_by_key(|(_, one)| one.body.number);
            let passed = lowest.filter(|(_, one)| self.is_number_final(&one.body));
            kept.remove(passed.map_or(0, |(place, _)| place));
        }
    }

    async fn read_earlier(&self, data_chunks: usize) {
        let mut reading = self.headers.reading.lock().await;
        while let Some(block) = reading.next(self).await {
            let is_final = self.is_final(&block);
            let has_enough =
                reading.final_chunks >= READ_CHUNKS || reading.final_bytes >= READ_BYTES;
            if !(is_final && has_enough)
                && let Some(Stored { header, .. }) = self.read(&block).await
            {
                if is_final {
                    reading.final_chunks += 1;
                    reading.final_bytes += header.body.bundle_bytes as usize / data_chunks;
                }
                self.keep(&header, Age::Oldest);
            }
            reading.page.pop_front();
        }
    }

    async fn held(&self, chain: &ChainName, after: u64, data_chunks: usize) -> Vec<SignedHeader> {
        self.read_earlier(data_chunks).await;
        let by_chain = self.headers.by_chain.lock();
        let kept = by_chain.get(chain).into_iter().flatten();
        kept.filter(|header| header.body.number > after).cloned().collect()
    }
}

impl Handle {
    /// The newest headers of `chain` above number `after` whose chunks were taken here.
    ///
    /// The list denies every block that it leaves out, so a disk that is not whole gives none.
    pub async fn held(&self, chain: &ChainName, after: u64) -> Result<Vec<SignedHeader>, Missing> {
        let whole = || self.0.intact.get().then_some(()).ok_or(Missing::Unavailable);
        whole()?;
        let data_chunks = self.validator_set().thresholds().data_chunks();
        let held = self.0.chunks.held(chain, after, data_chunks).await;
        // The reading may have found damage.
        whole().map(|()| held)
    }
}

#[cfg(test)]
mod tests;
