//! Rebuilds: a bundle put together from its chunks, for a client or for repair.

use crate::{
    Missing,
    desk::{Chore, Desk},
    fetch::Fetch,
    wire::Purpose,
};
use bytes::Bytes;
use lattice_erasure::Chunk;
use lattice_protocol::{BlockId, Header, MAX_BUNDLE_BYTES, ValidatorIndex};
use std::collections::BTreeMap;
use tokio::sync::oneshot;

/// For clients and for repair each. A small bundle counts as the least.
const MOST_BYTES: u32 = 8 * MAX_BUNDLE_BYTES;
const LEAST_BYTES: u32 = MAX_BUNDLE_BYTES / 4;
const MOST_WAITERS: usize = 16;
const LIFE_MS: u64 = 20_000;
/// Repair tries again by itself, so it does not wait long for holders who keep silent.
const REPAIR_STALL_MS: u64 = 5000;
/// Still less once those could all be liars, for then the block was probably never saved.
const DOUBTFUL_STALL_MS: u64 = 1000;

pub type Reply = oneshot::Sender<Result<Bytes, Missing>>;

struct Rebuild {
    header: Header,
    purpose: Purpose,
    /// `None` while a worker decodes.
    fetch: Option<Fetch>,
    began_at: u64,
    /// When it began, or last got a chunk.
    moved_at: u64,
    waiters: Vec<Reply>,
}

#[derive(Default)]
pub struct Rebuilds(BTreeMap<BlockId, Rebuild>);

impl Rebuilds {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn start(&mut self, desk: &mut Desk, header: Header, purpose: Purpose, reply: Reply) {
        let block = header.id();
        let others = self.0.values().filter(|other| other.purpose == purpose);
        let bytes =
            |other: &Rebuild| other.header.bundle_bytes.clamp(LEAST_BYTES, MAX_BUNDLE_BYTES);
        let full = others.map(bytes).sum::<u32>() >= MOST_BYTES;
        match self.0.get_mut(&block) {
            Some(rebuild) if rebuild.waiters.len() < MOST_WAITERS => rebuild.waiters.push(reply),
            None if !full => {
                let fetch = Some(Fetch::start(desk, header.clone(), purpose, Vec::new()));
                let (began_at, waiters) = (desk.now, vec![reply]);
                let moved_at = began_at;
                self.0
                    .insert(block, Rebuild { header, purpose, fetch, began_at, moved_at, waiters });
            }
            _ => {
                desk.meters.dropped("rebuilds_full");
                let _ = reply.send(Err(Missing::Busy));
            }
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
        waiters.for_each(|waiter| drop(waiter.send(answer.clone())));
    }

    pub fn on_tick(&mut self, desk: &mut Desk) {
        let mut failed = Vec::new();
        for (&block, rebuild) in &mut self.0 {
            let Some(fetch) = &mut rebuild.fetch else { continue };
            let scarce = fetch.doubtful(desk);
            let stall_ms = if scarce { DOUBTFUL_STALL_MS } else { REPAIR_STALL_MS };
            let stalled =
                rebuild.purpose == Purpose::Repair && desk.now > rebuild.moved_at + stall_ms;
            if fetch.hopeless(desk) {
                failed.push((block, Missing::Unsaved));
            } else if stalled || desk.now > rebuild.began_at + LIFE_MS {
                failed.push((block, if scarce { Missing::Scarce } else { Missing::Unavailable }));
            } else {
                fetch.on_tick(desk);
            }
        }
        failed.into_iter().for_each(|(block, missing)| self.finish(&block, Err(missing)));
    }
}
