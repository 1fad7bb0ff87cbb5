//! Inventories: read peers' lists of blocks for repair, and know when enough have been read.
//!
//! Each peer is read at its own pace, so a liar slows only its own list. A list that leaves a doubt
//! is read again for a day. So it is also the list of what to retry, which no flood can overflow.
//!
//! A sample of the lists finds nearly every block. After a loss of data that is not enough, and more
//! are read until an honest holder of every saved block must be among those that left no doubt.

use crate::{absence::includes_a_holder, context::Context, wire::Message};
use lattice_net::To;
use lattice_protocol::{Digest, ValidatorIndex};
use std::collections::{BTreeMap, BTreeSet};

pub const INVENTORY_PAGE: usize = 512;
/// A third of the validators are honest holders of any saved block, so this many inventories
/// rarely miss one. One more is read every minute, for ever.
const SWEPT_PEERS: usize = 24;
const SPOT_CHECK_MS: u64 = 60_000;
/// Enough for a day at several times the full load. It stops a liar's endless inventory.
const MOST_PAGES: u32 = 8192;
const MOST_SPOT_PAGES: u32 = 4;
const PAGE_TIMEOUT_MS: u64 = 2000;
const PAGE_TRIES: u32 = 3;
/// How long "done" waits for lists that bring nothing, and how much longer for each page of our own.
const STRAGGLER_MS: u64 = 30_000;
const STRAGGLER_MS_PER_PAGE: u64 = 200;
/// The pause before a list is read again doubles, up to an hour. Together they outlast a chunk.
const FIRST_PAUSE_MS: u64 = 5000;
const LONGEST_PAUSE_MS: u64 = 3_600_000;
const MOST_REREADS: u32 = 35;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    Thorough,
    /// It stops at the first page on which nothing is missing.
    Recent,
    /// Like `Thorough`, but "done" does not wait for it.
    Again,
    /// Like `Recent`, but "done" does not wait for it: most of what it finds was never saved.
    Spot,
}

impl Depth {
    pub fn is_awaited(self) -> bool {
        matches!(self, Self::Thorough | Self::Recent)
    }

    fn is_whole(self) -> bool {
        matches!(self, Self::Thorough | Self::Again)
    }

    fn unawaited(self) -> Self {
        if self.is_whole() { Self::Again } else { Self::Spot }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Page {
    Due,
    AskedUntil(u64),
    Last,
    Abandoned,
}

/// The reading of one peer's inventory. It lasts until repair has dealt with all that it named.
struct Sweep {
    depth: Depth,
    began_at: u64,
    page: Page,
    before: Option<u64>,
    pages: u32,
    tries: u32,
    /// The tries at its blocks that found too few holders.
    wasted: u32,
    left_a_doubt: bool,
}

#[derive(Default)]
pub struct Inventories {
    /// When each sweep may begin. A peer has one sweep at a time.
    planned: BTreeMap<(ValidatorIndex, Depth), u64>,
    sweeps: BTreeMap<ValidatorIndex, Sweep>,
    rereads: BTreeMap<ValidatorIndex, u32>,
    /// The peers whose whole inventory has been dealt with.
    read: BTreeSet<ValidatorIndex>,
    /// Those whose whole inventory named only blocks that are now here, or proven not to be owed.
    settled: BTreeSet<ValidatorIndex>,
    swept: bool,
    spot_check_at: u64,
    moved_at: u64,
}

impl Inventories {
    pub fn open(&self) -> usize {
        self.sweeps.len()
    }

    /// How many "done" still waits for.
    pub fn unread(&self, ctx: &Context) -> usize {
        self.awaited().max(usize::from(!self.read_enough(ctx)))
    }

    /// How many more must be settled to prove that no saved block is missing. This validator counts
    /// as one, since it is no holder of a block that it lacks.
    pub fn unsettled(&self, ctx: &Context) -> usize {
        let suffices =
            |more: &usize| includes_a_holder(ctx.thresholds(), self.settled.len() + 1 + more);
        (0..).find(suffices).unwrap_or_default()
    }

    /// Once the sample is read, keeps as many more inventories open as are still needed.
    pub fn read_more(&mut self, ctx: &Context) {
        let wanted = self.unsettled(ctx).min(SWEPT_PEERS);
        if self.awaited() > 0 || !self.read_enough(ctx) {
            return;
        }
        // Each validator starts elsewhere, to spread the load.
        let others = ctx.thresholds().indices().cycle().skip(usize::from(ctx.me) + 1);
        let is_fresh = |peer: &ValidatorIndex| {
            !self.settled.contains(peer)
                && !self.sweeps.contains_key(peer)
                && !self.planned.contains_key(&(*peer, Depth::Again))
        };
        let fresh = others.take(ctx.thresholds().size() - 1).filter(is_fresh);
        // A liar's list may never end, so only lists that are still young take up a place.
        let young =
            self.sweeps.values().filter(|sweep| ctx.now < sweep.began_at + self.timeout_ms(ctx));
        let chosen: Vec<_> = fresh.take(wanted.saturating_sub(young.count())).collect();
        for peer in chosen {
            let is_worn_out = self.rereads.get(&peer).is_some_and(|&count| count >= MOST_REREADS);
            let pause_ms = if is_worn_out { LONGEST_PAUSE_MS } else { 0 };
            self.planned.insert((peer, Depth::Again), ctx.now + pause_ms);
        }
    }

    /// How long an honest list takes to read, if nothing in it is missing.
    fn timeout_ms(&self, ctx: &Context) -> u64 {
        STRAGGLER_MS + (ctx.chunks.count() / INVENTORY_PAGE) as u64 * STRAGGLER_MS_PER_PAGE
    }

    fn awaited(&self) -> usize {
        let depths = self.planned.keys().map(|key| key.1);
        depths.chain(self.sweeps.values().map(|s| s.depth)).filter(|d| d.is_awaited()).count()
    }

    /// A third of the peers may never answer.
    fn read_enough(&self, ctx: &Context) -> bool {
        self.read.len() >= (ctx.thresholds().two_thirds() - 1).min(SWEPT_PEERS / 2)
    }

    /// The validator has caught up, after a start or after falling behind.
    pub fn on_synced(&mut self, ctx: &Context) {
        match std::mem::replace(&mut self.swept, true) {
            true => self.plan(ctx, SWEPT_PEERS / 8, Depth::Recent),
            false => self.plan(ctx, SWEPT_PEERS, Depth::Thorough),
        }
    }

    fn plan(&mut self, ctx: &Context, peers: usize, depth: Depth) {
        self.spot_check_at = ctx.now + SPOT_CHECK_MS;
        if depth.is_awaited() {
            self.keep_waiting(ctx);
        }
        let drawn = ctx.thresholds().draw(&Digest::of("sweep", &(ctx.me, ctx.now)), peers + 1);
        let room = (2 * SWEPT_PEERS).saturating_sub(self.awaited()).min(peers);
        let begun = |peer: &_| {
            self.read.contains(peer) || self.sweeps.get(peer).is_some_and(|s| s.depth == depth)
        };
        let fresh = |peer: &_| *peer != ctx.me && !(depth == Depth::Thorough && begun(peer));
        let chosen = drawn.into_iter().filter(fresh).take(room);
        self.planned.extend(chosen.map(|peer| ((peer, depth), ctx.now)));
    }

    /// The lists are still bringing something, or cannot be blamed for not doing so.
    pub fn keep_waiting(&mut self, ctx: &Context) {
        self.moved_at = ctx.now;
    }

    /// The depth at which `peer` is being read, if it owes a page.
    pub fn owed_by(&self, peer: ValidatorIndex) -> Option<Depth> {
        let sweep = self.sweeps.get(&peer)?;
        matches!(sweep.page, Page::AskedUntil(_)).then_some(sweep.depth)
    }

    pub fn on_page(
        &mut self,
        from: ValidatorIndex,
        before: Option<u64>,
        next: Option<u64>,
        any_missing: bool,
    ) {
        let Some(sweep) = self.sweeps.get_mut(&from) else { return };
        // A late answer to an earlier request may skip pages.
        sweep.left_a_doubt |= before != sweep.before;
        (sweep.before, sweep.pages, sweep.tries) = (next, sweep.pages + 1, 0);
        let most = if sweep.depth == Depth::Spot { MOST_SPOT_PAGES } else { MOST_PAGES };
        let more = next.is_some() && (sweep.depth.is_whole() || any_missing) && sweep.pages < most;
        sweep.page = if more { Page::Due } else { Page::Last };
    }

    /// How much the best of these peers' lists has wasted. The others' blocks go first.
    pub fn wasted(&self, listers: &[ValidatorIndex]) -> u32 {
        let sweeps = listers.iter().filter_map(|lister| self.sweeps.get(lister));
        sweeps.map(|sweep| sweep.wasted).min().unwrap_or(0)
    }

    pub fn blame(&mut self, listers: &[ValidatorIndex]) {
        self.each(listers, |sweep| sweep.wasted = sweep.wasted.saturating_add(1));
    }

    /// They listed a block that is put aside, although it may have been saved.
    pub fn doubt(&mut self, listers: &[ValidatorIndex]) {
        self.each(listers, |sweep| sweep.left_a_doubt = true);
    }

    pub fn abandon(&mut self, listers: &[ValidatorIndex]) {
        self.each(listers, |sweep| sweep.page = Page::Abandoned);
    }

    fn each(&mut self, peers: &[ValidatorIndex], change: impl Fn(&mut Sweep)) {
        peers.iter().for_each(|peer| self.sweeps.get_mut(peer).into_iter().for_each(&change));
    }

    /// `gaps` counts each peer's blocks that repair is still at. True if "done" has just stopped
    /// waiting for the last lists.
    pub fn on_tick(&mut self, ctx: &mut Context, gaps: &BTreeMap<ValidatorIndex, usize>) -> bool {
        let idle = ctx.now > self.moved_at + self.timeout_ms(ctx);
        let (enough, awaited) = (self.read_enough(ctx), self.awaited() > 0);
        let straggling = enough && awaited && idle;
        if straggling {
            self.sweeps.values_mut().for_each(|sweep| sweep.depth = sweep.depth.unawaited());
            let planned = std::mem::take(&mut self.planned).into_iter();
            self.planned = planned.map(|((peer, d), at)| ((peer, d.unawaited()), at)).collect();
        } else if !enough && (idle || !awaited) {
            self.plan(ctx, SWEPT_PEERS, Depth::Thorough);
        } else if ctx.now >= self.spot_check_at {
            self.plan(ctx, 1, Depth::Spot);
        }
        self.planned.retain(|&(peer, depth), due_at| {
            let waits = ctx.now < *due_at || self.sweeps.contains_key(&peer);
            if !waits {
                self.sweeps.insert(peer, Sweep::new(depth, ctx.now));
            }
            waits
        });
        for (peer, mut sweep) in std::mem::take(&mut self.sweeps) {
            match sweep.advance(ctx, peer, gaps.get(&peer).copied().unwrap_or(0)) {
                true => _ = self.sweeps.insert(peer, sweep),
                false => self.close(ctx, peer, &sweep),
            }
        }
        straggling
    }

    fn close(&mut self, ctx: &Context, peer: ValidatorIndex, sweep: &Sweep) {
        if sweep.depth == Depth::Thorough && sweep.page == Page::Last {
            self.read.insert(peer);
        }
        let rereads = self.rereads.entry(peer).or_default();
        let unsettled = sweep.left_a_doubt || sweep.page == Page::Abandoned;
        if sweep.depth.is_whole() && !unsettled {
            self.settled.insert(peer);
        }
        if sweep.depth.is_whole() && unsettled && *rereads < MOST_REREADS {
            *rereads = if sweep.depth == Depth::Again { *rereads + 1 } else { 0 };
            let pause_ms = (FIRST_PAUSE_MS << *rereads).min(LONGEST_PAUSE_MS);
            self.planned.insert((peer, Depth::Again), ctx.now + pause_ms);
        }
    }
}

impl Sweep {
    fn new(depth: Depth, began_at: u64) -> Self {
        let page = Page::Due;
        Self {
            depth,
            began_at,
            page,
            before: None,
            pages: 0,
            tries: 0,
            wasted: 0,
            left_a_doubt: false,
        }
    }

    /// Asks for a page if there is room for it. False when the sweep is over.
    fn advance(&mut self, ctx: &mut Context, peer: ValidatorIndex, gaps: usize) -> bool {
        if matches!(self.page, Page::AskedUntil(until) if ctx.now >= until) {
            self.tries += 1;
            self.page = if self.tries < PAGE_TRIES { Page::Due } else { Page::Abandoned };
        }
        if self.page == Page::Due && gaps <= INVENTORY_PAGE {
            ctx.send(To::One(peer), &Message::AskInventory { before: self.before });
            let timeout_ms = if ctx.peers.connected(peer) { PAGE_TIMEOUT_MS } else { 0 };
            self.page = Page::AskedUntil(ctx.now + timeout_ms);
        }
        gaps > 0 || !matches!(self.page, Page::Last | Page::Abandoned)
    }
}
