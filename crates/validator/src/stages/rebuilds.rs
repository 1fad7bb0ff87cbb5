//! Rebuilds: a bundle put together from its chunks, for a client or for repair.
//!
//! One client may use all the places while nobody else wants one. It then gives them up one by one,
//! until it has no more than the newcomer.

use crate::{
    Missing,
    desk::{Chore, Desk},
    fetch::Fetch,
    wire::Purpose,
};
use bytes::Bytes;
use lattice_erasure::Chunk;
use lattice_protocol::{BlockId, Header, MAX_BUNDLE_BYTES, ValidatorIndex};
use std::{collections::BTreeMap, net::IpAddr};
use tokio::sync::oneshot;

/// For clients and for repair each. A small bundle counts as the least.
const MOST_BYTES: u32 = 8 * MAX_BUNDLE_BYTES;
const LEAST_BYTES: u32 = MAX_BUNDLE_BYTES / 4;
/// For each block and asker. The HTTP server bounds them all together.
const MOST_WAITERS: usize = 16;
const LIFE_MS: u64 = 20_000;
/// Repair tries again by itself, so it does not wait long for holders who keep silent.
const REPAIR_STALL_MS: u64 = 5000;
/// Still less once those could all be liars, for then the block was probably never saved.
const DOUBTFUL_STALL_MS: u64 = 1000;

pub type Reply = oneshot::Sender<Result<Bytes, Missing>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Asker {
    Repair,
    Client(IpAddr),
}

impl Asker {
    fn is_client(self) -> bool {
        self != Self::Repair
    }
}

struct Waiter {
    asker: Asker,
    since: u64,
    reply: Reply,
}

struct Rebuild {
    header: Header,
    /// Whose share it takes.
    owner: Asker,
    /// `None` while a worker decodes.
    fetch: Option<Fetch>,
    began_at: u64,
    /// When it began, or last got a chunk.
    moved_at: u64,
    waiters: Vec<Waiter>,
}

#[derive(Default)]
pub struct Rebuilds(BTreeMap<BlockId, Rebuild>);

impl Rebuilds {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn start(&mut self, desk: &mut Desk, header: Header, owner: Asker, reply: Reply) {
        let (block, waiter) = (header.id(), Waiter { asker: owner, since: desk.now, reply });
        if let Some(Rebuild { waiters, .. }) = self.0.get_mut(&block) {
            waiters.retain(|one| !one.reply.is_closed());
            if waiters.iter().filter(|one| one.asker == owner).count() < MOST_WAITERS {
                return waiters.push(waiter);
            }
        } else if self.make_room(desk, owner) {
            let purpose =
                if owner.is_client() { Purpose::Client(desk.now) } else { Purpose::Repair };
            let fetch = Some(Fetch::start(desk, header.clone(), purpose, Vec::new()));
            let (began_at, moved_at, waiters) = (desk.now, desk.now, vec![waiter]);
            self.0.insert(block, Rebuild { header, owner, fetch, began_at, moved_at, waiters });
            return;
        }
        desk.meters.dropped("rebuilds_full");
        let _ = waiter.reply.send(Err(Missing::Busy));
    }

    /// Ends the newest rebuilds of whoever has most, as long as it keeps more than `asker` has.
    fn make_room(&mut self, desk: &Desk, asker: Asker) -> bool {
        let bytes = |one: &Rebuild| one.header.bundle_bytes.clamp(LEAST_BYTES, MAX_BUNDLE_BYTES);
        loop {
            let rivals =
                || self.0.iter().filter(|(_, one)| one.owner.is_client() == asker.is_client());
            let mut shares = BTreeMap::from([(asker, 0)]);
            rivals().for_each(|(_, one)| *shares.entry(one.owner).or_default() += bytes(one));
            if shares.values().sum::<u32>() < MOST_BYTES {
                return true;
            }
            let spare = rivals().filter(|(_, one)| {
                one.fetch.is_some() && shares[&one.owner] > shares[&asker] + bytes(one)
            });
            let newest = spare.max_by_key(|(_, one)| (shares[&one.owner], one.began_at));
            let Some((&block, _)) = newest else { return false };
            desk.meters.dropped("rebuild_evicted");
            self.finish(&block, Err(Missing::Busy));
        }
    }

    pub fn fetch_of(&mut self, block: &BlockId) -> Option<&mut Fetch> {
        self.0.get_mut(block)?.fetch.as_mut()
    }

    pub fn on_chunk(
        &mut self,
        desk: &mut Desk,
        from: ValidatorIndex,
        block: BlockId,
        chunk: &Chunk,
    ) {
        let Some(rebuild) = self.0.get_mut(&block) else { return };
        let Some(fetch) = &mut rebuild.fetch else { return };
        let (before, enough) = (fetch.gathered(), fetch.on_chunk(desk, from, chunk));
        if fetch.gathered() > before {
            rebuild.moved_at = desk.now;
        }
        if let Some(chunks) = enough {
            rebuild.fetch = None;
            desk.chore(Chore::Rebuild(Box::new(rebuild.header.clone()), chunks));
        }
    }

    pub fn finish(&mut self, block: &BlockId, answer: Result<Bytes, Missing>) {
        let waiters = self.0.remove(block).into_iter().flat_map(|rebuild| rebuild.waiters);
        waiters.for_each(|one| drop(one.reply.send(answer.clone())));
    }

    /// Tells the client who began it that there is no such saved block, if that is certain. Those who
    /// joined later must ask again, as it may have been saved since its holders answered.
    fn fail(&mut self, desk: &Desk, block: &BlockId, missing: Missing) {
        if let Some(Rebuild { owner: Asker::Client(_), fetch, waiters, began_at, .. }) =
            self.0.get_mut(block)
            && fetch.as_ref().is_some_and(|fetch| fetch.not_owed(desk))
        {
            let first = |one: &mut Waiter| one.since == *began_at && one.asker.is_client();
            waiters
                .extract_if(.., first)
                .for_each(|one| drop(one.reply.send(Err(Missing::Unknown))));
        }
        self.finish(block, Err(missing));
    }

    pub fn on_tick(&mut self, desk: &mut Desk) {
        let mut failed = Vec::new();
        for (&block, rebuild) in &mut self.0 {
            let Some(fetch) = &mut rebuild.fetch else { continue };
            let scarce = fetch.doubtful(desk);
            let stall_ms = if scarce { DOUBTFUL_STALL_MS } else { REPAIR_STALL_MS };
            let stalled = rebuild.owner == Asker::Repair && desk.now > rebuild.moved_at + stall_ms;
            if fetch.hopeless(desk) {
                failed.push((block, Missing::Unsaved));
            } else if stalled || desk.now > rebuild.began_at + LIFE_MS {
                failed.push((block, if scarce { Missing::Scarce } else { Missing::Unavailable }));
            } else {
                fetch.on_tick(desk);
            }
        }
        failed.into_iter().for_each(|(block, missing)| self.fail(desk, &block, missing));
    }
}
