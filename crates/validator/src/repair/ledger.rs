//! Follows the relay chain's records: keeps each chunk for as long as they say, and counts the lacking.
//!
//! Any start may be on an old copy of the disk, so each reads all that are above the floor. That asks
//! only the index of chunks, and takes seconds. Pages that are not here come from any peer, since
//! their hashes prove them. Lacking chunks are counted by page, so a new disk's day takes no memory.

mod review;

pub use review::{Review, Reviewed, Start};

use crate::{
    context::Context,
    disk::{index::Index, pages::waiver_key, slack_ms},
    repair::jobs::RepairJob,
    wire::Message,
};
use lattice_net::To;
use lattice_policy::Backoff;
use lattice_protocol::ValidatorIndex;
use lattice_relay::{Page, PageLink, Record};
use std::collections::BTreeMap;

/// The chunks of one page that are not here, and that repair is not at.
#[derive(Clone, Copy, Default)]
pub struct Lack {
    pub ruled: u64,
    /// Those of held records.
    pub held: u64,
    /// The least [`signed_at`] among them, and the tick of the page's last record.
    pub oldest: u64,
    pub tick: u64,
    /// The number after the last record that was counted.
    pub end: u64,
    /// How often too few holders were found. Zero while some have not been tried.
    pub rounds: u32,
    pub due_at: u64,
}

/// The tick in which this validator may have signed for a record's block. With a waiver, that is never.
pub fn signed_at(pages: &dyn Index, me: ValidatorIndex, record: &Record) -> u64 {
    let is_waived = !record.is_ruled && pages.kept_until(waiver_key(me, record)).is_some();
    if is_waived { u64::MAX } else { record.tick }
}

#[derive(Default)]
pub struct Ledger {
    /// The records before this number have been read, but for the holes. `None` until the first are.
    read: Option<u64>,
    /// The newest page of each stretch that only peers have, and the record at which the stretch ends.
    holes: BTreeMap<u64, (PageLink, u64)>,
    pub lacking: BTreeMap<u64, Lack>,
    /// How many reviews are under way.
    reading: u32,
    /// The peer that was last asked for pages, and until when its answer is awaited.
    asked: Option<(ValidatorIndex, u64)>,
    turn: usize,
    /// The count of damaged pages, as last seen.
    losses: u64,
    /// The count of chunks that had come back from an outage when the reading began.
    revivals: u64,
    /// The floor by which chunks were last released.
    released: Option<u64>,
}

impl Ledger {
    /// Whether every record before the number `end` has been read, unless it is below the floor.
    pub fn has_read(&self, end: u64) -> bool {
        self.read >= Some(end) && self.holes.is_empty()
    }

    /// Whether the list of unrecorded chunks has all that are on the disk.
    pub fn has_listed_all(&self, ctx: &Context) -> bool {
        let chunks = &ctx.disk.chunks;
        self.read.is_some() && !chunks.may_have_more() && self.revivals == chunks.revivals()
    }

    /// Whether the newest have been read, even if some old ones are still sought.
    pub fn is_current(&self, ctx: &Context) -> bool {
        self.read >= Some(ctx.finalized.records().end())
    }

    pub fn on_tick(&mut self, ctx: &mut Context) {
        if self.reading > 0 {
            return;
        }
        // Nobody has looked whether a chunk that is back has a record, so it begins as after a start.
        let revivals = ctx.disk.chunks.revivals();
        if std::mem::replace(&mut self.revivals, revivals) != revivals {
            self.read = None;
            self.lacking.clear();
        }
        let (floor, losses) = (ctx.finalized.floor().tick, ctx.disk.pages.losses());
        self.holes.retain(|_, (link, _)| link.tick >= floor);
        while self.lacking.first_entry().is_some_and(|lack| lack.get().tick < floor) {
            self.lacking.pop_first();
        }
        // A damaged page is found again as a hole, and so fetched while peers still have it.
        let is_damaged = std::mem::replace(&mut self.losses, losses) != losses;
        if is_damaged || !self.is_current(ctx) {
            let start = Start::Newest {
                page: ctx.finalized.records().clone(),
                is_first: self.read.is_none(),
            };
            let end = self.read.filter(|_| !is_damaged).unwrap_or(0);
            self.review(ctx, start, end);
        } else {
            self.release(ctx);
        }
        self.ask(ctx);
    }

    fn review(&mut self, ctx: &mut Context, start: Start, end: u64) {
        self.reading += 1;
        let state = ctx.finalized.clone();
        ctx.job(RepairJob::Review(Review { state, start, end }));
    }

    fn release(&mut self, ctx: &mut Context) {
        let floor = Some(ctx.finalized.floor().tick);
        if ctx.synced() && self.has_read(ctx.finalized.records().end()) && self.released < floor {
            self.released = floor;
            ctx.job(RepairJob::Release(ctx.finalized.clone()));
        }
    }

    /// Each question goes to another peer, so a liar cannot hold repair up by giving one page at a time.
    fn ask(&mut self, ctx: &mut Context) {
        let is_awaited = self.asked.is_some_and(|(_, until)| ctx.now < until);
        let Some(&number) = self.holes.keys().next_back().filter(|_| !is_awaited) else { return };
        let mut peers = ctx.peers.holders();
        peers.retain(|&peer| peer != ctx.me);
        if let Some(&peer) = peers.get(self.turn % peers.len().max(1)) {
            (self.turn, self.asked) = (self.turn + 1, Some((peer, ctx.now + ctx.policy.resend_ms)));
            ctx.send(To::One(peer), &Message::AskPages { number });
        }
    }

    pub fn on_pages(&mut self, ctx: &mut Context, from: ValidatorIndex, pages: Vec<Page>) {
        if self.asked.take_if(|(peer, _)| *peer == from).is_some()
            && let Some(&(link, end)) = pages.first().and_then(|page| self.holes.get(&page.number))
        {
            // Two at once are harmless, and the newest records must not keep these waiting.
            self.review(ctx, Start::Hole(link, pages), end);
        }
    }

    pub fn on_reviewed(&mut self, ctx: &mut Context, reviewed: Reviewed) {
        let Reviewed { read, filled, hole, lacking } = reviewed;
        self.reading = self.reading.saturating_sub(1);
        self.read = self.read.max(read);
        // Another review may have found the same hole, and a longer one.
        let longer =
            filled.and_then(|(number, end)| self.holes.remove(&number).filter(|it| it.1 < end));
        for (link, end) in hole.into_iter().chain(longer) {
            let known = self.holes.entry(link.number).or_insert((link, end));
            known.1 = known.1.min(end);
        }
        for (page, new) in lacking {
            let old = self.lacking.get(&page).copied().unwrap_or(Lack { ruled: 0, held: 0, ..new });
            let (ruled, held) = (old.ruled + new.ruled, old.held + new.held);
            self.lacking.insert(
                page,
                Lack {
                    ruled,
                    held,
                    end: old.end.max(new.end),
                    oldest: old.oldest.min(new.oldest),
                    ..new
                },
            );
        }
        self.release(ctx);
    }

    /// The page whose chunks are restored next: the newest, and those that have failed last.
    pub fn next_page(&self, ctx: &Context) -> Option<u64> {
        let newest = || self.lacking.iter().rev().filter(|(_, lack)| lack.due_at <= ctx.now);
        newest()
            .find(|(_, lack)| lack.rounds == 0)
            .or_else(|| newest().next())
            .map(|(page, _)| *page)
    }

    /// Takes a page's count out, now that its records before the number `end` are among the gaps. If later
    /// ones have been counted meanwhile, it is opened once more.
    pub fn take(&mut self, page: u64, end: u64) -> Lack {
        let lack = self.lacking.remove(&page).unwrap_or_default();
        if lack.end > end {
            self.lacking.insert(page, lack);
        }
        lack
    }

    /// The page cannot be read. It is fetched as a hole.
    pub fn postpone(&mut self, ctx: &Context, page: u64) {
        self.lacking.entry(page).and_modify(|lack| lack.due_at = ctx.now + ctx.policy.answer_ms);
    }

    /// Takes back a chunk of which too few holders were found. Liars can make held records at will.
    pub fn put_back(&mut self, ctx: &Context, page: u64, failed: Lack) {
        let longest_ms = if failed.ruled > 0 { 0 } else { slack_ms(ctx.validator_set.params()) };
        let due_at =
            ctx.now + Backoff::new(ctx.policy.silence_ms, longest_ms).pause_ms(failed.rounds - 1);
        let lack = self.lacking.entry(page).or_insert(Lack { ruled: 0, held: 0, due_at, ..failed });
        (lack.ruled, lack.held) = (lack.ruled + failed.ruled, lack.held + failed.held);
        lack.oldest = lack.oldest.min(failed.oldest);
        (lack.tick, lack.due_at) = (lack.tick.max(failed.tick), lack.due_at.min(due_at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{disk::index::ChunkIndex, harness::Harness, jobs::Job};
    use std::sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    };

    /// A disk that cannot read a segment, until the first chunk is back.
    #[derive(Default)]
    struct Outage(AtomicU64);

    impl Index for Outage {
        fn kept_until(&self, _: lattice_store::Key) -> Option<u64> {
            None
        }

        fn count(&self) -> usize {
            0
        }

        fn may_have_more(&self) -> bool {
            self.revivals() == 0
        }

        fn revivals(&self) -> u64 {
            self.0.load(Relaxed)
        }
    }

    /// Bug 810.
    #[test]
    fn chunks_that_come_back_from_an_outage_are_listed_before_any_peer_gets_the_list() {
        let (mut h, mut ledger, disk) =
            (Harness::new(4), Ledger::default(), Arc::<Outage>::default());
        h.facts().disk.chunks = ChunkIndex::new(disk.clone(), h.ctx.disk.proofs.clone());
        for revivals in [0, 1] {
            disk.0.store(revivals, Relaxed);
            assert!(!ledger.has_listed_all(&h.ctx));
            ledger.on_tick(&mut h.ctx);
            assert!(!ledger.has_listed_all(&h.ctx) && !ledger.has_read(0));
            let [Job::Repair(RepairJob::Review(review))] = &h.jobs()[..] else {
                panic!("no review")
            };
            assert!(matches!(
                review,
                Review { start: Start::Newest { is_first: true, .. }, end: 0, .. }
            ));
            ledger.on_reviewed(&mut h.ctx, Reviewed { read: Some(0), ..Reviewed::default() });
            assert_eq!(ledger.has_listed_all(&h.ctx), revivals == 1);
            h.jobs();
        }
    }
}
