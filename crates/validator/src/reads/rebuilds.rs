//! Rebuilds: a bundle put together from its chunks, for a client, for repair, or to help a peer's.
//!
//! One client may use all the places while nobody else wants one. It then gives them up one by one,
//! until it has no more than the newcomer.

#[cfg(test)]
mod tests;
mod thin_link;

use crate::{
    availability::fetch::Fetch,
    context::Context,
    reads::{
        absence::{Failure, Nonce},
        jobs::ReadsJob,
    },
    wire::Purpose,
};
use bytes::Bytes;
use lattice_erasure::Chunk;
use lattice_protocol::{BlockId, Header, MAX_BUNDLE_BYTES, USUAL_BUNDLE_BYTES, ValidatorIndex};
use std::{collections::BTreeMap, net::IpAddr};
use thin_link::ThinLink;
use tokio::sync::oneshot;

/// For clients and for repair each. A small bundle counts as the least.
const MOST_BYTES: u32 = 8 * USUAL_BUNDLE_BYTES;
const LEAST_BYTES: u32 = USUAL_BUNDLE_BYTES / 4;
/// For each block and asker. The HTTP server bounds them all together.
const MOST_WAITERS: usize = 16;
const LIFE_MS: u64 = 20_000;
/// Clients and repair each get this part of the window while checks need the links.
const PARTS: usize = 8;

pub type Reply = oneshot::Sender<Result<Bytes, Failure>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Asker {
    Repair,
    /// Peers cause these, so they count as one client's.
    Help,
    Client(IpAddr),
}

impl Asker {
    fn is_client(self) -> bool {
        self != Self::Repair
    }
}

pub enum Waiter {
    Repair,
    Help,
    Client(IpAddr, Reply),
}

impl Waiter {
    fn asker(&self) -> Asker {
        match self {
            Self::Repair => Asker::Repair,
            Self::Help => Asker::Help,
            Self::Client(address, _) => Asker::Client(*address),
        }
    }

    fn has_left(&self) -> bool {
        matches!(self, Self::Client(_, reply) if reply.is_closed())
    }
}

struct Rebuild {
    header: Header,
    /// Who began it, and whose share it takes.
    owner: Waiter,
    /// `None` while a worker decodes.
    fetch: Option<Fetch>,
    began_at: u64,
    /// When it began, last got a chunk, or last waited for room in the window.
    moved_at: u64,
    joined: Vec<Waiter>,
}

#[derive(Default)]
pub struct Rebuilds {
    open: BTreeMap<BlockId, Rebuild>,
    thin_link: ThinLink,
    /// The results that repair has yet to take.
    pub for_repair: Vec<(BlockId, Result<Bytes, Failure>)>,
    pub for_help: Vec<(BlockId, Result<Bytes, Failure>)>,
}

impl Rebuilds {
    pub fn count(&self) -> usize {
        self.open.len()
    }

    pub fn start(&mut self, ctx: &mut Context, nonce: Nonce, header: Header, waiter: Waiter) {
        let (block, asker) = (header.id(), waiter.asker());
        if let Some(Rebuild { owner, joined, .. }) = self.open.get_mut(&block) {
            joined.retain(|one| !one.has_left());
            let same = joined.iter().chain([&*owner]).filter(|one| one.asker() == asker);
            if same.count() < MOST_WAITERS {
                return joined.push(waiter);
            }
        } else if self.make_room(ctx, asker) {
            let purpose = if asker.is_client() { Purpose::Client } else { Purpose::Repair };
            let fetch = Fetch::start(ctx, header.clone(), purpose(nonce), Vec::new());
            let rebuild = Rebuild {
                fetch: Some(fetch),
                header,
                owner: waiter,
                began_at: ctx.now,
                moved_at: ctx.now,
                joined: Vec::new(),
            };
            self.open.insert(block, rebuild);
            return self.ask(ctx);
        }
        ctx.meters.dropped("rebuilds_full");
        self.answer(block, waiter, Err(Failure::Busy));
    }

    /// Ends the newest rebuilds of whoever has most, as long as it keeps more than `asker` has.
    fn make_room(&mut self, ctx: &Context, asker: Asker) -> bool {
        let bytes = |one: &Rebuild| one.header.bundle_bytes.clamp(LEAST_BYTES, MAX_BUNDLE_BYTES);
        loop {
            let is_rival = |one: &Rebuild| one.owner.asker().is_client() == asker.is_client();
            let rivals = || self.open.iter().filter(|(_, one)| is_rival(one));
            let mut shares = BTreeMap::from([(asker, 0)]);
            for (_, one) in rivals() {
                *shares.entry(one.owner.asker()).or_default() += bytes(one);
            }
            if shares.values().sum::<u32>() < MOST_BYTES {
                return true;
            }
            let share = |one: &Rebuild| shares[&one.owner.asker()];
            let spare = rivals()
                .filter(|(_, one)| one.fetch.is_some() && share(one) > shares[&asker] + bytes(one));
            let newest = spare.max_by_key(|(_, one)| (share(one), one.began_at));
            let Some((&block, _)) = newest else { return false };
            ctx.meters.dropped("rebuild_evicted");
            self.finish(&block, Err(Failure::Busy));
        }
    }

    /// Asks for what the window has room for, oldest first.
    fn ask(&mut self, ctx: &mut Context) {
        let part = ctx.link.window.bytes() / if ctx.link.is_needed_by_checks { PARTS } else { 1 };
        for is_client in [true, false] {
            let own = self.open.values_mut().filter(|it| it.owner.asker().is_client() == is_client);
            let mut own: Vec<_> = own
                .filter_map(|it| Some(((it.began_at, it.header.bundle_bytes), it.fetch.as_mut()?)))
                .collect();
            own.sort_by_key(|((began_at, _), _)| *began_at);
            let mut ahead_bytes = 0;
            let mut used: usize = own.iter().map(|(_, fetch)| fetch.awaited_bytes()).sum();
            for (place, ((_, bundle_bytes), fetch)) in own.into_iter().enumerate() {
                if !is_client && self.thin_link.is_full(ctx.now, ahead_bytes) {
                    break;
                }
                ahead_bytes += bundle_bytes;
                let least = if place == 0 { fetch.least_room(ctx) } else { 0 };
                used += fetch.ask(ctx, part.saturating_sub(used).max(least));
            }
        }
    }

    pub fn fetch_of(&mut self, block: &BlockId) -> Option<&mut Fetch> {
        self.open.get_mut(block)?.fetch.as_mut()
    }

    pub fn on_lack(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        block: BlockId,
        whole: bool,
    ) {
        if let Some(fetch) = self.fetch_of(&block) {
            fetch.on_lack(ctx, from, whole);
            self.ask(ctx);
        }
    }

    pub fn on_chunk(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        block: BlockId,
        chunk: &Chunk,
    ) {
        let Some(rebuild) = self.open.get_mut(&block) else {
            return self.thin_link.on_stray_chunk(ctx, from, &block);
        };
        let Some(fetch) = &mut rebuild.fetch else { return };
        let (before, enough) = (fetch.gathered(), fetch.on_chunk(ctx, from, chunk));
        if fetch.gathered() > before {
            rebuild.moved_at = ctx.now;
        }
        if let Some(chunks) = enough {
            rebuild.fetch = None;
            ctx.job(ReadsJob::Rebuild(Box::new(rebuild.header.clone()), chunks));
        }
        self.ask(ctx);
    }

    pub fn finish(&mut self, block: &BlockId, result: Result<Bytes, Failure>) {
        let Some(Rebuild { owner, joined, .. }) = self.open.remove(block) else { return };
        // Those who joined later must ask again: it may have been saved since its holders answered.
        let later = result.clone().map_err(|failure| match failure {
            Failure::NotOwed => Failure::Scarce,
            other => other,
        });
        self.answer(*block, owner, result);
        joined.into_iter().for_each(|waiter| self.answer(*block, waiter, later.clone()));
    }

    fn answer(&mut self, block: BlockId, waiter: Waiter, result: Result<Bytes, Failure>) {
        match waiter {
            Waiter::Client(_, reply) => _ = reply.send(result),
            Waiter::Help => self.for_help.push((block, result)),
            Waiter::Repair => self.for_repair.push((block, result)),
        }
    }

    pub fn on_tick(&mut self, ctx: &mut Context) {
        let mut failed = Vec::new();
        for (&block, rebuild) in &mut self.open {
            let Some(fetch) = &mut rebuild.fetch else { continue };
            if fetch.lacks_room() {
                rebuild.moved_at = ctx.now;
            }
            let failure = fetch.failure(ctx);
            let stall_ms = match (failure, rebuild.owner.asker()) {
                // The silent ones could all be liars, so the block was probably never saved.
                (Failure::NotOwed, _) | (Failure::Scarce, Asker::Repair) => ctx.policy.answer_ms,
                // Repair tries again by itself, so it does not wait as long as a client does.
                (_, Asker::Repair | Asker::Help) => ctx.policy.silence_ms,
                (_, Asker::Client(_)) => LIFE_MS,
            };
            let more_ms = match rebuild.owner.asker() {
                Asker::Repair => self.thin_link.patience_ms(ctx.now, rebuild.header.bundle_bytes),
                _ => 0,
            };
            // A holder whose queue was full has dropped its answer.
            fetch.round_ms = more_ms / 4;
            let ends_at = (rebuild.moved_at + stall_ms).min(rebuild.began_at + LIFE_MS);
            if fetch.hopeless(ctx) {
                failed.push((block, failure));
            } else if ctx.now > ends_at + more_ms {
                if !rebuild.owner.asker().is_client() {
                    self.thin_link.on_given_up(block);
                }
                failed.push((block, failure));
            } else {
                fetch.on_tick(ctx);
            }
        }
        failed.into_iter().for_each(|(block, failure)| self.finish(&block, Err(failure)));
        self.ask(ctx);
    }
}
