//! The newest headers of each chain whose chunks are held here.
//!
//! A block that is saved and not included is in no state, and is found only by its id. A gateway
//! that has lost its disk has no ids, so it asks for these, and signs no sibling of such a block.
//! They also tell a backer which of a suspended chain's blocks a saved one may be waiting for.

use crate::{
    Handle, Missing,
    chunks::{Chunks, Stored},
};
use lattice_protocol::{BlockId, ChainName, Header, SignedHeader, WINDOW};
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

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

impl HeldHeaders {
    pub(crate) fn has_child_of(&self, parent: &Header) -> bool {
        let (tip, by_chain) = (parent.tip(), self.by_chain.lock());
        by_chain.get(&parent.chain).into_iter().flatten().any(|one| one.body.extends(&tip))
    }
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
    /// The store's count when this reading began.
    revivals: u64,
}

impl Reading {
    async fn next(&mut self, chunks: &Chunks) -> Option<BlockId> {
        // It may have passed over a chunk that could not be read then.
        if self.revivals != chunks.revivals() {
            *self = Self { revivals: chunks.revivals(), ..Self::default() };
        }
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
        let mut by_chain = self.index.headers.by_chain.lock();
        let kept = by_chain.entry(header.body.chain.clone()).or_default();
        match age {
            _ if kept.contains(header) => return,
            Age::Newest => kept.push_back(header.clone()),
            Age::Oldest => kept.push_front(header.clone()),
        }
        if kept.len() > KEPT {
            kept.remove(self.least_needed(kept));
        }
    }

    /// The place of the header that is least likely to be a saved block's.
    fn least_needed(&self, kept: &VecDeque<SignedHeader>) -> usize {
        let mut by_number = BTreeMap::<u64, Vec<usize>>::new();
        for (place, one) in kept.iter().enumerate() {
            by_number.entry(one.body.number).or_default().push(place);
        }
        // Repair writes old blocks after new ones, so those that the chain has passed go first.
        let mut oldest = by_number.values().map(|places| places[0]);
        oldest.find(|&place| self.is_number_final(&kept[place].body)).unwrap_or_else(|| {
            // Only a window of numbers is open, so failed tries crowd some number. The good try is
            // the last that was made, and repair may write it first. So both ends stay.
            let crowded =
                by_number.values().min_by_key(|places| (Reverse(places.len()), places[0]));
            crowded.map_or(0, |places| places[(places.len() - 1) / 2])
        })
    }

    async fn read_earlier(&self, data_chunks: usize) {
        let mut reading = self.index.headers.reading.lock().await;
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
        let by_chain = self.index.headers.by_chain.lock();
        let kept = by_chain.get(chain).into_iter().flatten();
        kept.filter(|header| header.body.number > after).cloned().collect()
    }
}

impl Handle {
    /// Call it before [`Self::may_hand_in`]. Whether a suspended chain's block is taken can depend
    /// on a header from before a restart. For any other chain it does nothing.
    pub async fn recall_held(&self, chain: &ChainName) {
        if self.state().chain(chain).is_some_and(|chain| chain.is_suspended()) {
            self.0.chunks.read_earlier(self.validator_set().thresholds().data_chunks()).await;
        }
    }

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
