//! R3: the list of the blocks whose chunks are owed.
//!
//! Each ruling adds a *record*. So does a *held* attestation, for a block that was spread and not
//! included. A record is owed until the floor passes its tick. The state has only the newest page of
//! the list, and each page has the hash of the one before. So any one peer can prove the whole list.

use crate::{
    Chain, Refusal, Rejection, State,
    shared::{Commit, Shared, commit_whole, write},
};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use lattice_protocol::{BlockId, ChainName, Digest, Params, VOTE_TICKS};
use std::{collections::BTreeMap, sync::Arc};

/// A page ends with the first relay block that leaves it so many records.
const PAGE_RECORDS: usize = 128;
/// Holders take three bursts at once, and more if they restart.
const HELD_BURSTS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, BorshSchema)]
pub struct Record {
    pub block: BlockId,
    pub tick: u64,
    /// Two thirds have signed for a block with a ruling. Any other may have only one honest holder.
    pub is_ruled: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, BorshSchema)]
pub struct Page {
    pub number: u64,
    /// How many records came before it.
    pub first: u64,
    /// `None` for page 0.
    pub earlier: Option<PageLink>,
    /// Oldest first.
    pub records: Vec<Record>,
}

/// Names a full page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, BorshSchema)]
pub struct PageLink {
    pub number: u64,
    pub hash: Digest,
    /// That of its last record.
    pub tick: u64,
}

impl Page {
    /// A full page never changes again.
    pub fn is_full(&self) -> bool {
        self.records.len() >= PAGE_RECORDS
    }

    /// How many records there are up to its end.
    pub fn end(&self) -> u64 {
        self.first + self.records.len() as u64
    }

    pub fn link(&self) -> PageLink {
        let tick = self.records.last().map_or(0, |record| record.tick);
        PageLink { number: self.number, hash: Digest::of("records", self), tick }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Held {
    /// The tick of each held record whose votes have not all lapsed, so that they make no other.
    recent: BTreeMap<BlockId, u64>,
    /// When each chain's bucket is full, in ticks' milliseconds. It is apart from the bucket for
    /// inclusions, so that replayed chunks keep no block out.
    full_ms: BTreeMap<ChainName, u64>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Records {
    page: Shared<Page>,
    held: Shared<Held>,
}

commit_whole!(Page, Held);

impl Commit for Records {
    fn commit(&self, out: &mut Vec<u8>) {
        write(out, &(self.page.hash(), self.held.hash()));
    }
}

impl Records {
    /// Call it as a relay block begins, so that every full page is in some state.
    pub fn turn_page(&mut self) {
        if self.page.is_full() {
            let (number, first) = (self.page.number + 1, self.page.end());
            let earlier = Some(self.page.link());
            self.page = Shared::new(Page { number, first, earlier, records: Vec::new() });
        }
    }
}

/// Holders may have taken a block under earlier terms, so this goes by the most lenient.
fn held_price_ms(chain: &Chain) -> u64 {
    u64::from(chain.shortest_interval_ms).div_ceil(2)
}

impl State {
    /// The newest page of records.
    pub fn records(&self) -> &Arc<Page> {
        self.records.page.arc()
    }

    pub(crate) fn record(&mut self, block: BlockId, is_ruled: bool) {
        let record = Record { block, tick: self.tick(), is_ruled };
        self.records.page.edit().records.push(record);
    }

    pub(crate) fn vet_held(
        &self,
        params: &Params,
        tick: u64,
        chain: &ChainName,
        block: &BlockId,
    ) -> Result<(), Rejection> {
        let (chain, held) = (self.chain(chain).ok_or(Refusal::UnknownChain)?, &self.records.held);
        if self.has_lapsed(tick) {
            return Err(Rejection::Obsolete);
        }
        if held.recent.get(block).is_some_and(|&recorded| tick <= recorded)
            || self.pending_block(block).is_some()
            || chain.finalized.id == *block
        {
            return Err(Rejection::Duplicate);
        }
        if tick > self.tick() {
            return Err(Rejection::Awaits("its tick"));
        }
        // It fills only when a tick ends, so it also holds a tick's worth.
        let depth_ms = HELD_BURSTS * (u64::from(chain.largest_burst) + 2) * held_price_ms(chain);
        let latest_ms = (self.tick() + 1) * params.tick_ms() + depth_ms;
        if held.full_ms.get(&chain.name).is_some_and(|&full_ms| full_ms >= latest_ms) {
            return Err(Rejection::Awaits("the chain's rate of held records"));
        }
        Ok(())
    }

    pub(crate) fn note_held(&mut self, params: &Params, chain: &ChainName, block: BlockId) {
        let (tick, price_ms) = (self.tick(), self.chain(chain).map_or(0, held_price_ms));
        let held = self.records.held.edit();
        held.recent.insert(block, tick);
        *held.full_ms.entry(chain.clone()).or_insert(tick * params.tick_ms()) += price_ms;
        self.record(block, false);
    }

    /// Call it when a tick has begun.
    pub(crate) fn forget_old_held(&mut self, params: &Params) {
        let (tick, held) = (self.tick(), self.records.held.edit());
        held.recent.retain(|_, recorded| *recorded + VOTE_TICKS >= tick);
        held.full_ms.retain(|_, full_ms| *full_ms > tick * params.tick_ms());
    }
}
