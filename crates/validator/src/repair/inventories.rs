//! Inventories: read peers' lists of blocks for repair, and know when enough have been read.
//!
//! Each peer is read at its own pace, so a liar slows only its own list. A list that leaves a doubt
//! is read again for as long as a chunk lives. So it is also the list of what to retry, which no
//! flood can overflow.
//!
//! A sample of the lists finds nearly every block. After a start or a loss of data that is not
//! enough, and more are read until an honest holder of every saved block must be among those that
//! left no doubt.

#[cfg(test)]
mod tests;

use crate::{
    context::Context,
    disk::ages::{life_ms, slack_ms},
    driver::TICK_MS,
    reads::absence::includes_a_holder,
    wire::Message,
};
use lattice_net::To;
use lattice_policy::Backoff;
use lattice_protocol::{Digest, ValidatorIndex};
use std::collections::{BTreeMap, BTreeSet};

pub const INVENTORY_PAGE: usize = 512;
/// Enough for a day at several times the full load. Then the reading pauses, since a liar's inventory
/// may be endless, and later goes on from where it was.
const MOST_PAGES: u32 = 8192;
const MOST_SPOT_PAGES: u32 = 4;

/// The pauses before a list that left a doubt is read again. The longest is a small part of a
/// chunk's life: an hour, if chunks are kept for a day.
fn reread_pauses(ctx: &Context) -> Backoff {
    Backoff::new(ctx.policy.silence_ms, slack_ms(ctx.validator_set.params()))
}

/// Whether a list has been read again for so long that the blocks in doubt have expired.
fn is_worn_out(ctx: &Context, rereads: u32) -> bool {
    reread_pauses(ctx).outlasts(rereads, life_ms(ctx.validator_set.params()))
}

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
    /// There are more, for a later sweep.
    Paused,
    Abandoned,
}

/// The reading of one peer's inventory. It lasts until repair has dealt with all that it named.
struct Sweep {
    depth: Depth,
    began_at: u64,
    page: Page,
    before: Option<u64>,
    pages: u32,
    /// How many blocks the peer says that it holds.
    length: u64,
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
    /// Where each paused reading goes on, and whether it has left a doubt so far.
    bookmarks: BTreeMap<ValidatorIndex, (Option<u64>, bool)>,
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

    /// About how many more chunks than this validator its peers hold, while their lists are being
    /// read. Only a few pages of each are known at a time. It takes the median, as some may lie.
    pub fn backlog(&self, ctx: &Context) -> u64 {
        let thorough =
            self.sweeps.values().filter(|it| it.depth == Depth::Thorough && it.pages > 0);
        let mut lengths = Vec::from_iter(thorough.map(|sweep| sweep.length));
        lengths.sort_unstable();
        let median = lengths.get(lengths.len().saturating_sub(1) / 2);
        median.map_or(0, |length| length.saturating_sub(ctx.disk.chunks.count() as u64))
    }

    pub fn on_length(&mut self, from: ValidatorIndex, length: u64) {
        // The bound keeps sums from overflowing.
        self.each(&[from], |sweep| sweep.length = length.min(u32::MAX.into()));
    }

    /// How many more must be settled to prove that no saved block is missing. This validator counts
    /// as one, since it is no holder of a block that it lacks.
    pub fn unsettled(&self, ctx: &Context) -> usize {
        let settled = self.settled.len() + 1;
        let suffices = |more: &usize| includes_a_holder(ctx.thresholds(), settled + more);
        (0..).find(suffices).unwrap_or_default()
    }

    pub fn settled(&self) -> Vec<ValidatorIndex> {
        self.settled.iter().copied().collect()
    }

    /// Once the sample is read, keeps as many more inventories open as are still needed.
    pub fn read_more(&mut self, ctx: &Context) {
        let wanted = self.unsettled(ctx).min(ctx.policy.sample_peers);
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
            let rereads = self.rereads.get(&peer).copied().unwrap_or(0);
            let pause_ms =
                if is_worn_out(ctx, rereads) { reread_pauses(ctx).longest_ms() } else { 0 };
            self.planned.insert((peer, Depth::Again), ctx.now + pause_ms);
        }
    }

    /// How long an honest list takes to read, if nothing in it is missing.
    fn timeout_ms(&self, ctx: &Context) -> u64 {
        // A page is asked for on one tick, and has come by the second after it.
        let pages = (ctx.disk.chunks.count() / INVENTORY_PAGE) as u64;
        ctx.policy.inventory_wait_ms + pages * 2 * TICK_MS
    }

    fn awaited(&self) -> usize {
        let depths = self.planned.keys().map(|key| key.1);
        depths.chain(self.sweeps.values().map(|s| s.depth)).filter(|d| d.is_awaited()).count()
    }

    /// A third of the peers may never answer.
    fn read_enough(&self, ctx: &Context) -> bool {
        self.read.len() >= (ctx.thresholds().two_thirds() - 1).min(ctx.policy.sample_peers / 2)
    }

    /// The validator has caught up, after a start or after falling behind.
    pub fn on_synced(&mut self, ctx: &Context) {
        if self.swept {
            self.plan(ctx, ctx.policy.few_peers(), Depth::Recent);
        } else {
            self.plan(ctx, ctx.policy.sample_peers, Depth::Thorough);
        }
        self.swept = true;
    }

    fn plan(&mut self, ctx: &Context, peers: usize, depth: Depth) {
        self.spot_check_at = ctx.now + ctx.policy.spot_check_ms;
        if depth.is_awaited() {
            self.keep_waiting(ctx);
        }
        let drawn = ctx.thresholds().draw(&Digest::of("sweep", &(ctx.me, ctx.now)), peers + 1);
        let room = (2 * ctx.policy.sample_peers).saturating_sub(self.awaited()).min(peers);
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
        sweep.before = next;
        sweep.pages += 1;
        sweep.tries = 0;
        let most = if sweep.depth == Depth::Spot { MOST_SPOT_PAGES } else { MOST_PAGES };
        let more = next.is_some() && (sweep.depth.is_whole() || any_missing);
        sweep.page = match (more, sweep.pages < most) {
            (true, true) => Page::Due,
            (true, false) => Page::Paused,
            (false, _) => Page::Last,
        };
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

    /// Ends the pause before a peer's list is read again.
    pub fn hasten(&mut self, ctx: &Context, peer: ValidatorIndex) {
        self.rereads.remove(&peer);
        self.planned.entry((peer, Depth::Again)).and_modify(|due_at| *due_at = ctx.now);
    }

    /// Nothing that these peers have listed so far proves anything.
    pub fn unsettle(&mut self, peers: &[ValidatorIndex]) {
        self.doubt(peers);
        for peer in peers {
            self.settled.remove(peer);
            self.bookmarks.remove(peer);
        }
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
            self.plan(ctx, ctx.policy.sample_peers, Depth::Thorough);
        } else if ctx.now >= self.spot_check_at {
            self.plan(ctx, 1, Depth::Spot);
        }
        self.planned.retain(|&(peer, depth), due_at| {
            let waits = ctx.now < *due_at || self.sweeps.contains_key(&peer);
            if !waits {
                let bookmark = depth.is_whole().then(|| self.bookmarks.remove(&peer)).flatten();
                let (before, left_a_doubt) = bookmark.unwrap_or_default();
                let sweep = Sweep { before, left_a_doubt, ..Sweep::new(depth, ctx.now) };
                self.sweeps.insert(peer, sweep);
            }
            waits
        });
        for (peer, mut sweep) in std::mem::take(&mut self.sweeps) {
            if sweep.advance(ctx, peer, gaps.get(&peer).copied().unwrap_or(0)) {
                self.sweeps.insert(peer, sweep);
            } else {
                self.close(ctx, peer, &sweep);
            }
        }
        straggling
    }

    fn close(&mut self, ctx: &Context, peer: ValidatorIndex, sweep: &Sweep) {
        match sweep.page {
            _ if !sweep.depth.is_whole() => {}
            Page::Last => _ = self.read.insert(peer),
            Page::Paused => _ = self.bookmarks.insert(peer, (sweep.before, sweep.left_a_doubt)),
            _ => {}
        }
        let rereads = self.rereads.entry(peer).or_default();
        let unsettled = sweep.left_a_doubt || sweep.page != Page::Last;
        if sweep.depth.is_whole() && !unsettled {
            self.settled.insert(peer);
        }
        if sweep.depth.is_whole() && unsettled && !is_worn_out(ctx, *rereads) {
            *rereads = if sweep.depth == Depth::Again { *rereads + 1 } else { 0 };
            let pause_ms = reread_pauses(ctx).pause_ms(*rereads);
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
            length: 0,
            tries: 0,
            wasted: 0,
            left_a_doubt: false,
        }
    }

    /// Asks for a page if there is room for it. False when the sweep is over.
    fn advance(&mut self, ctx: &mut Context, peer: ValidatorIndex, gaps: usize) -> bool {
        if matches!(self.page, Page::AskedUntil(until) if ctx.now >= until) {
            self.tries += 1;
            let is_silent = u64::from(self.tries) * ctx.policy.resend_ms >= ctx.policy.silence_ms;
            self.page = if is_silent { Page::Abandoned } else { Page::Due };
        }
        // The list of a peer whose word does not count yet proves nothing, but it names blocks to
        // restore. Most peers' word counts after a round trip, which is worth the wait.
        let is_unfit = ctx.standing.witnesses.unfit().contains(peer);
        let waits = is_unfit && ctx.now < self.began_at + ctx.policy.resend_ms;
        if self.page == Page::Due && gaps <= INVENTORY_PAGE && !waits {
            self.left_a_doubt |= is_unfit;
            ctx.send(To::One(peer), &Message::AskInventory { before: self.before });
            let timeout_ms = if ctx.peers.connected(peer) { ctx.policy.resend_ms } else { 0 };
            self.page = Page::AskedUntil(ctx.now + timeout_ms);
        }
        gaps > 0 || !matches!(self.page, Page::Last | Page::Paused | Page::Abandoned)
    }
}
