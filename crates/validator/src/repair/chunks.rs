//! Repair of chunks: restore those that the relay chain says are owed, newest first.
//!
//! Operators wipe the next validator once repair is done, and any start may be on an old copy of the
//! disk. So "done" waits until every vote of an earlier run has lapsed. Each block that such a vote
//! helped to save is pending by then, or has a record, or is in a peer's [list](lists).

mod lists;
mod progress;
#[cfg(test)]
mod tests;

pub use progress::Owed;

use crate::{
    bucket::Bucket,
    context::Context,
    reads::absence::Failure,
    recent::Recent,
    repair::{
        jobs::RepairJob,
        ledger::{Lack, Ledger, signed_at},
        may_restore,
    },
};
use lattice_policy::Backoff;
use lattice_protocol::BlockId;
use lattice_relay::{Pending, Record};
use lists::Lists;
use progress::Start;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

/// Pending blocks beyond this wait for room, or for their rulings' records. Pages are opened up to half of it.
const MOST_GAPS: usize = 4096;
/// Damaged chunks that are among the gaps at once. The store remembers the rest.
const MOST_DAMAGED: usize = 1024;
/// Blocks restored at once. One that was never saved costs only waiting, so each of those makes
/// room for one more, or a producer could hold repair up for as long as it had been flooding.
const RESTORING: RangeInclusive<usize> = 6..=32;
const BURST_MS: u64 = 500;
/// What a block that too few hold can cost, before it goes back to its page.
const TRIES: u32 = 6;
/// How long repair may give way to checks. An outage's backlog takes about so long.
const YIELDED_MS: u64 = 60_000;
/// How long after the last chunk from a helper this validator may still leave the work to them.
const MOST_HELPED_MS: u64 = 10_000;
const GIVEN_UP_KEPT: usize = 4096;

/// How a try at restoring a chunk ended.
#[derive(Clone, Copy, Debug)]
pub enum Outcome {
    /// With the size of the bundle that was rebuilt.
    Restored(u64),
    /// The chunk had come meanwhile.
    Held,
    /// It was thrown out, and denials show that too few chunks are left. Nobody can restore those of a
    /// bad encoding, so new disks come to that.
    Gone,
    Failed(Failure),
}

#[derive(Default)]
struct Gap {
    /// The chunk's deadline.
    tick: u64,
    /// The least [`signed_at`] of its records.
    first_tick: u64,
    /// Two thirds have signed for it, so no denial shows that it is not owed.
    is_sure: bool,
    /// Only a peer's list names it.
    is_listed: bool,
    /// A list names a saving that is later than all of its records.
    is_unrecorded: bool,
    /// `None` if the block was pending or listed, or its chunk was damaged.
    page: Option<u64>,
    /// Higher is newer.
    place: u64,
    due_at: u64,
    /// Until then it also waits while this validator is overloaded.
    yields_until: u64,
    tries: u32,
    /// How often it has used up its tries.
    rounds: u32,
    restoring: bool,
    /// No vote of this validator for it could still count when the last try began. Only then do denials end it.
    has_lapsed: bool,
}

pub(super) fn is_unjudged(ctx: &Context, block: &BlockId) -> bool {
    ctx.finalized.unjudged().any(|it| it.id == *block)
}

/// Beyond what its try has paid.
fn price_ms(ctx: &Context, bundle_bytes: u64) -> u64 {
    ctx.policy.repair_ms(bundle_bytes) - ctx.policy.repair_block_ms
}

pub struct Repair {
    pub ledger: Ledger,
    start: Start,
    /// While a start works off its peers' lists.
    lists: Option<Lists>,
    /// This validator's own, and the height at which it was made.
    own_list: (u64, Vec<BlockId>),
    gaps: BTreeMap<BlockId, Gap>,
    gaps_seen: u64,
    /// The page that is being opened.
    opening: Option<u64>,
    /// Blocks that cannot be rebuilt, unless a record is later or surer than this one was.
    given_up: Recent<BlockId, (u64, bool)>,
    /// Badly encoded blocks without a verdict. Nobody can restore their chunks, and a trial needs them.
    awaiting_verdicts: BTreeSet<BlockId>,
    /// The floor by which the gaps were last sifted.
    floor: Option<u64>,
    /// A pending block has found no room among the gaps, and may still be pending.
    has_overflowed: bool,
    /// Each earlier such block was among the gaps or had a record by this tick.
    overflow_tick: u64,
    budget: Bucket,
    at_once: usize,
    /// Nothing is rebuilt while the disk would refuse its chunk.
    is_disk_full: bool,
    /// What the pages name just after a start was mostly saved while this validator was away, so until
    /// then it also waits during an overload.
    pages_yield_until: Option<u64>,
    /// Until then it rebuilds no ruled block of a page, since helpers are faster.
    helped_until: u64,
    /// About how many of the chunks that the pages count have come from helpers since.
    helped: u64,
}

impl Default for Repair {
    fn default() -> Self {
        Self {
            ledger: Ledger::default(),
            start: Start::default(),
            lists: None,
            own_list: (0, Vec::new()),
            gaps: BTreeMap::new(),
            gaps_seen: 0,
            opening: None,
            given_up: Recent::new(GIVEN_UP_KEPT),
            awaiting_verdicts: BTreeSet::new(),
            floor: None,
            has_overflowed: false,
            overflow_tick: 0,
            budget: Bucket::default(),
            at_once: *RESTORING.start(),
            is_disk_full: false,
            pages_yield_until: None,
            helped_until: 0,
            helped: 0,
        }
    }
}

impl Repair {
    /// A helper has restored a chunk. That buys only the time which its rebuild would have taken here,
    /// so liars cannot hold repair up by a trickle.
    pub fn on_helped(&mut self, ctx: &Context, block: BlockId, bundle_bytes: u64) {
        match self.gaps.get(&block) {
            // The try that is under way will count it.
            Some(gap) if gap.restoring => {}
            gap => {
                self.helped += u64::from(gap.is_none());
                ctx.meters.chunks_restored.inc();
                if gap.is_some_and(|gap| ctx.disk.chunks.lasts(&block, gap.tick)) {
                    self.gaps.remove(&block);
                }
            }
        }
        let until = self.helped_until.max(ctx.now) + ctx.policy.repair_ms(bundle_bytes);
        self.helped_until = until.min(ctx.now + MOST_HELPED_MS);
    }

    /// The backlog of an outage is saved by the first two thirds who are back. If the rest rebuilt all
    /// of it at once, that would cost about as much as its checks, and delay them. They have not
    /// signed for those chunks, so they can wait. The wait has an end, since an overload may have none.
    pub fn on_included(&mut self, ctx: &Context, block: &Pending) {
        if ctx.disk.chunks.contains(&block.id) {
            return;
        }
        // A new disk that replays the relay chain leaves these to the pages, for which it gets help.
        if !ctx.synced() && !(ctx.disk.is_intact)() {
            self.floor = None;
            return;
        }
        if self.gaps.len() >= MOST_GAPS {
            self.has_overflowed = true;
            return ctx.meters.dropped("repair_full");
        }
        let record = Record { block: block.id, tick: ctx.finalized.tick(), is_ruled: true };
        let is_new = !self.gaps.contains_key(&block.id);
        if let Some(gap) = self.note(ctx, record, None)
            && is_new
            && !block.holders.contains(ctx.me)
        {
            gap.yields_until = ctx.now + YIELDED_MS;
        }
    }

    fn note(&mut self, ctx: &Context, record: Record, page: Option<u64>) -> Option<&mut Gap> {
        let covers = |&(tick, is_sure): &_| record.tick <= tick && (is_sure || !record.is_ruled);
        if self.given_up.get(&record.block).is_some_and(covers) {
            return None;
        }
        self.gaps_seen += 1;
        // The chunk may simply be on its way.
        let (due_at, place) = (ctx.now + ctx.policy.silence_ms, self.gaps_seen);
        let first_tick = page.map_or(record.tick, |_| signed_at(&*ctx.disk.pages, ctx.me, &record));
        let gap = self.gaps.entry(record.block).or_insert(Gap {
            first_tick,
            page,
            place,
            due_at,
            ..Gap::default()
        });
        if std::mem::take(&mut gap.is_listed) {
            (gap.page, gap.rounds) = (page, 0);
        }
        gap.is_unrecorded &= record.tick < gap.tick;
        gap.has_lapsed &= record.tick <= gap.tick;
        gap.first_tick = gap.first_tick.min(first_tick);
        (gap.tick, gap.is_sure) = (gap.tick.max(record.tick), gap.is_sure || record.is_ruled);
        // The newest page that names it is the last that the floor passes.
        gap.page = gap.page.and(page).and(gap.page.max(page));
        Some(gap)
    }

    fn open_a_page(&mut self, ctx: &mut Context) {
        if self.opening.is_none()
            && self.gaps.len() < MOST_GAPS / 2
            && let Some(page) = self.ledger.next_page(ctx)
        {
            self.opening = Some(page);
            ctx.job(RepairJob::OpenPage(ctx.finalized.clone(), page));
        }
    }

    /// `lacking` is what the page lacked among its records before the number `end`.
    pub fn on_opened(&mut self, ctx: &mut Context, end: u64, lacking: Option<Vec<Record>>) {
        let Some(page) = self.opening.take() else { return };
        let Some(lacking) = lacking else { return self.ledger.postpone(ctx, page) };
        let lack = self.ledger.take(page, end);
        self.waive(ctx, &lacking);
        self.helped = self
            .helped
            .saturating_sub((lack.ruled + lack.held).saturating_sub(lacking.len() as u64));
        for record in lacking {
            let is_new = !self.gaps.contains_key(&record.block);
            if let Some(gap) =
                self.note(ctx, record, Some(page)).filter(|_| is_new && lack.rounds > 0)
            {
                (gap.rounds, gap.tries, gap.due_at) = (lack.rounds, TRIES - 1, 0);
            }
        }
        self.open_a_page(ctx);
    }

    /// The deadline that a wanted chunk must have.
    pub fn tick_of(&self, block: &BlockId) -> Option<u64> {
        self.gaps.get(block).map(|gap| gap.tick)
    }

    pub fn on_outcome(&mut self, ctx: &mut Context, block: BlockId, outcome: Outcome) {
        use {Failure::*, Outcome::*};
        let Some(mut gap) = self.gaps.remove(&block) else { return };
        tracing::debug!(target: "lattice::block", %block, ?outcome, gap.tries, "repair ended");
        let at_once = match outcome {
            Gone | Failed(Scarce | NotOwed) => self.at_once + 1,
            Failed(Busy | Silence) => self.at_once / 2,
            _ => self.at_once,
        };
        self.at_once = at_once.clamp(*RESTORING.start(), *RESTORING.end());
        if let Restored(bytes) = outcome {
            self.budget.charge(ctx.now, price_ms(ctx, bytes));
            ctx.meters.chunks_restored.inc();
        }
        if gap.is_unrecorded && matches!(outcome, Restored(_) | Held) {
            ctx.disk.chunks.unrecorded.note(block, gap.tick);
        }
        let is_damaged = ctx.disk.chunks.lost_until(&block).is_some();
        let is_hopeless = match outcome {
            Failed(BadEncoding) => true,
            Gone => gap.has_lapsed,
            Failed(NotOwed) => gap.has_lapsed && !gap.is_sure,
            _ => false,
        };
        let is_used_up = matches!(outcome, Failed(Scarce | NotOwed)) && gap.tries + 1 >= TRIES;
        if is_hopeless {
            let is_for_good = matches!(outcome, Failed(BadEncoding));
            if is_for_good && is_unjudged(ctx, &block) {
                self.awaiting_verdicts.insert(block);
            }
            self.given_up.insert(
                block,
                if is_for_good { (u64::MAX, true) } else { (gap.tick, gap.is_sure) },
                1,
            );
        } else if let Some(page) = gap.page.filter(|_| is_used_up && !is_damaged) {
            let (ruled, held) = (gap.is_sure.into(), (!gap.is_sure).into());
            let failed = Lack {
                ruled,
                held,
                oldest: gap.first_tick,
                tick: gap.tick,
                rounds: gap.rounds + 1,
                ..Lack::default()
            };
            self.ledger.put_back(ctx, page, failed);
        } else if !ctx.disk.chunks.lasts(&block, gap.tick) {
            // Any other failure says nothing about the block, however often it comes.
            let backoff = Backoff::new(ctx.policy.answer_ms, ctx.policy.silence_ms);
            gap.due_at = ctx.now + backoff.pause_ms(gap.tries);
            gap.rounds = gap.rounds.max((gap.is_listed && is_used_up).into());
            (gap.tries, gap.restoring) = ((gap.tries + 1).min(TRIES - 1), false);
            self.gaps.insert(block, gap);
        }
        self.restore(ctx);
    }

    /// A disk that has lost data owes what the pages name, so there they never wait.
    fn pages_yield(&self, ctx: &Context) -> bool {
        let is_early = self.pages_yield_until.is_some_and(|until| ctx.now < until);
        is_early && ctx.is_overloaded() && (ctx.disk.is_intact)()
    }

    fn restore(&mut self, ctx: &mut Context) {
        let mut restoring = self.gaps.values().filter(|gap| gap.restoring).count();
        let (pages_yield, is_helped) = (self.pages_yield(ctx), ctx.now < self.helped_until);
        while restoring < self.at_once && may_restore(ctx) && !self.is_disk_full {
            let due = self.gaps.iter_mut().filter(|(_, gap)| {
                let yields = match gap.page {
                    None => ctx.is_overloaded() && ctx.now < gap.yields_until,
                    Some(_) => pages_yield || is_helped && gap.is_sure,
                };
                let has_room = gap.rounds == 0 || restoring < *RESTORING.start();
                !gap.restoring && gap.due_at <= ctx.now && !yields && has_room
            });
            let order = |gap: &Gap| (gap.rounds, gap.tries.max(1), Reverse((gap.tick, gap.place)));
            let Some((&block, gap)) = due.min_by_key(|(_, gap)| order(gap)) else { return };
            if ctx.disk.chunks.lasts(&block, gap.tick) {
                self.gaps.remove(&block);
            } else if self.budget.take(ctx.now, ctx.policy.repair_block_ms, BURST_MS) {
                // This run may have signed for a chunk that was then damaged.
                let is_old = gap.page.is_some() || ctx.finalized.has_lapsed(gap.tick);
                gap.has_lapsed = self.start.has_lapsed() && is_old;
                (gap.restoring, restoring) = (true, restoring + 1);
                ctx.job(RepairJob::Recall(block, gap.tick));
            } else {
                return;
            }
        }
    }

    /// Notes what is owed without a record, and forgets what the floor has passed.
    fn follow_the_floor(&mut self, ctx: &Context) {
        let floor = ctx.finalized.floor().tick;
        if self.floor.replace(floor) != Some(floor) {
            for block in ctx.finalized.unjudged() {
                self.gaps.entry(block.id).and_modify(|gap| gap.tick = ctx.finalized.tick());
                self.on_included(ctx, block);
            }
            self.gaps.retain(|_, gap| gap.tick >= floor);
        }
        if self.gaps.len() < MOST_GAPS && std::mem::take(&mut self.has_overflowed) {
            self.overflow_tick = ctx.finalized.tick();
            ctx.finalized.unjudged().for_each(|block| self.on_included(ctx, block));
        }
    }

    pub fn on_tick(&mut self, ctx: &mut Context) {
        self.ledger.on_tick(ctx);
        if !may_restore(ctx) {
            // A snapshot may bring blocks on trial that were never seen pending.
            self.floor = None;
            return;
        }
        self.pages_yield_until.get_or_insert(ctx.now + YIELDED_MS);
        self.is_disk_full = (ctx.disk.is_full)();
        self.follow_the_floor(ctx);
        self.awaiting_verdicts.retain(|block| is_unjudged(ctx, block));
        for block in ctx.disk.chunks.lost(MOST_DAMAGED) {
            let tick = ctx.disk.chunks.lost_until(&block).unwrap_or(0);
            if self.note(ctx, Record { block, tick, is_ruled: false }, None).is_none() {
                ctx.job(RepairJob::WriteOff(block));
            }
        }
        self.open_a_page(ctx);
        self.settle_lists(ctx);
        self.restore(ctx);
        if ctx.synced() {
            self.conclude(ctx);
        }
    }
}
