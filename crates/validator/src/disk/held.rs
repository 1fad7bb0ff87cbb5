//! The headers of each chain's blocks whose chunks are held here, and whose numbers are not final.
//!
//! A block that is saved and not included is in no state, and is found only by its id. A gateway
//! that has lost its disk has no ids, so it asks for these, and signs no sibling of such a block.
//! They also tell a backer which of a suspended chain's blocks a saved one may be waiting for.
//!
//! A holder cannot tell a saved block from its failed siblings, so it forgets none of them while it
//! has their chunks. The chain's rate bounds their number, as it does that of the chunks.
//!
//! The first request after a start reads those chunks, so hostile chains can delay its answer by
//! that long.

use crate::{Handle, Missing, disk::chunks::Chunks, wire::Query};
use lattice_protocol::{BlockId, ChainName, Header, MAX_PRODUCERS, SignedHeader, WINDOW};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound,
};

/// An answer ends with the block that brings it to so many headers. Those of a chain that has no more are not sifted.
const PAGE: usize = 4 * WINDOW as usize;
const LAST_ID: BlockId = BlockId([u8::MAX; 32]);
/// How much of an earlier run's final blocks is read, once. Only the newest can be news to an asker.
/// All other chunks are read, since nothing but its header tells whether one is a saved block's.
const READ_CHUNKS: usize = 4096;
const READ_BYTES: usize = 256 << 20;

/// A header's place in its chain's list: by number, and then by id.
type Place = (u64, BlockId);
/// A block has a header for each key that has signed it, newest first, and at least one.
type List = BTreeMap<Place, Vec<SignedHeader>>;

#[derive(Default)]
pub(crate) struct HeldHeaders {
    /// Only a chain's own producers can make its list longer.
    by_chain: Mutex<BTreeMap<ChainName, List>>,
    /// An asker may hang up halfway.
    reading: tokio::sync::Mutex<Reading>,
}

impl HeldHeaders {
    pub(crate) fn has(&self, SignedHeader { body, key, .. }: &SignedHeader) -> bool {
        let by_chain = self.by_chain.lock();
        let all = by_chain.get(&body.chain).and_then(|list| list.get(&(body.number, body.id())));
        all.is_some_and(|all| all.iter().any(|it| it.key == *key))
    }

    pub(crate) fn has_child_of(&self, parent: &Header) -> bool {
        let (tip, by_chain) = (parent.tip(), self.by_chain.lock());
        let later = by_chain.get(&parent.chain).map(|list| past(list, (tip.number, LAST_ID)));
        later.into_iter().flatten().any(|all| all[0].body.extends(&tip))
    }
}

fn past(list: &List, place: Place) -> impl Iterator<Item = &Vec<SignedHeader>> {
    list.range((Bound::Excluded(place), Bound::Unbounded)).map(|(_, all)| all)
}

/// It looks only at the lowest header, since a producer can put any number of open ones above.
fn forget_final(list: &mut List, is_number_final: impl Fn(&Header) -> bool) {
    while list.len() > PAGE
        && let Some(lowest) = list.first_entry().filter(|it| is_number_final(&it.get()[0].body))
    {
        lowest.remove();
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
        if self.revivals != chunks.index.revivals() {
            *self = Self { revivals: chunks.index.revivals(), ..Self::default() };
        }
        while self.page.is_empty() && !self.is_last_page {
            commonware_runtime::reschedule().await;
            let (page, next) = chunks.list(self.next_page, READ_CHUNKS).await;
            (self.page, self.next_page, self.is_last_page) = (page.into(), next, next.is_none());
        }
        self.page.front().copied()
    }
}

/// Of too many signatures on one block, the newest are listed.
enum Age {
    Newest,
    Oldest,
}

impl Chunks {
    /// Call it before the availability vote is signed.
    pub(crate) fn note_held(&self, header: &SignedHeader) {
        if !self.index.is_final(&header.body.id()) {
            self.keep(header, Age::Newest);
        }
    }

    fn keep(&self, header: &SignedHeader, age: Age) {
        let place = (header.body.number, header.body.id());
        let mut by_chain = self.index.headers.by_chain.lock();
        let list = by_chain.entry(header.body.chain.clone()).or_default();
        let all = list.entry(place).or_insert_with(|| Vec::with_capacity(1));
        if all.iter().all(|it| it.key != header.key) {
            all.insert(if matches!(age, Age::Newest) { 0 } else { all.len() }, header.clone());
            all.truncate(MAX_PRODUCERS);
        }
        forget_final(list, |it| self.index.archive.has(&Query::Final(it.chain.clone(), it.number)));
    }

    /// Forgets the headers whose chunks are gone.
    pub(crate) fn forget_held(&self) {
        let stays = |block: &_| self.is_writing(block) || self.index.is_or_was_here(block);
        for list in self.index.headers.by_chain.lock().values_mut() {
            list.retain(|(_, block), _| stays(block));
        }
    }

    async fn read_earlier(&self, data_chunks: usize) {
        let mut reading = self.index.headers.reading.lock().await;
        while let Some(block) = reading.next(self).await {
            let is_final = self.index.is_final(&block);
            let has_enough =
                reading.final_chunks >= READ_CHUNKS || reading.final_bytes >= READ_BYTES;
            if !(is_final && has_enough)
                && let Some(stored) = self.read(&block).await
            {
                if is_final {
                    reading.final_chunks += 1;
                    reading.final_bytes += stored.header.body.bundle_bytes as usize / data_chunks;
                }
                stored.headers().for_each(|header| self.keep(&header, Age::Oldest));
            }
            reading.page.pop_front();
        }
    }

    async fn held(&self, chain: &ChainName, start: Place, data_chunks: usize) -> Vec<SignedHeader> {
        self.read_earlier(data_chunks).await;
        let by_chain = self.index.headers.by_chain.lock();
        let later = by_chain.get(chain).map(|list| past(list, start));
        let mut page = Vec::new();
        for all in later.into_iter().flatten() {
            page.extend_from_slice(all);
            if page.len() >= PAGE {
                break;
            }
        }
        page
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

    /// A page of the headers of `chain` whose chunks were taken here, by number and then by id. It
    /// begins above number `after`, or at that number above the id `past`.
    ///
    /// The list denies every block that it leaves out, so a disk that is not whole gives none.
    pub async fn held(
        &self,
        chain: &ChainName,
        after: u64,
        past: Option<BlockId>,
    ) -> Result<Vec<SignedHeader>, Missing> {
        let is_whole = || self.0.intact.get() && !self.0.chunks.index.may_be_out();
        let whole = || is_whole().then_some(()).ok_or(Missing::Unavailable);
        whole()?;
        let data_chunks = self.validator_set().thresholds().data_chunks();
        let held = self.0.chunks.held(chain, (after, past.unwrap_or(LAST_ID)), data_chunks).await;
        // The reading may have found damage.
        whole().map(|()| held)
    }
}

#[cfg(test)]
mod tests;
