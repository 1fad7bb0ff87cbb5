//! What repair tells the operator, and when it calls a disk intact again.

use super::{Lists, Repair};
use crate::{
    Progress,
    context::{Context, HeightAnswer},
    disk::denials::may_deny_block,
    repair::{jobs::RepairJob, ledger::signed_at},
};
use lattice_relay::Record;

/// How far the votes of earlier runs are from lapsing.
#[derive(Default)]
pub(super) enum Start {
    #[default]
    Unasked,
    Asked(HeightAnswer),
    /// They name this tick at the latest. There were `end` records when that was known.
    Voted {
        tick: u64,
        end: u64,
    },
    /// They lapsed in this tick. Their blocks are pending, or have a record before the number `end`.
    Over {
        tick: u64,
        end: u64,
    },
}

impl Start {
    pub fn over(ctx: &Context) -> Self {
        Self::Over { tick: ctx.finalized.tick(), end: ctx.finalized.records().end() }
    }

    pub fn has_lapsed(&self) -> bool {
        matches!(self, Self::Over { .. })
    }
}

/// The chunks that are not here.
#[derive(Default)]
struct Count {
    sure: u64,
    /// Those of held records that are being tried for the first time, and those that too few hold.
    untried: u64,
    scarce: u64,
}

/// What an earlier run may have signed for, and is not here. Later blocks are left out, since lying
/// backers can keep some of those missing at all times.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Owed {
    /// Some records have yet to be read.
    pub is_unread: bool,
    pub sure: u64,
    /// Of blocks that may never have been saved.
    pub held: u64,
}

impl Repair {
    /// It counts only the chunks up to the tick `last`.
    fn count(&self, ctx: &Context, last: u64) -> Count {
        let mut count = Count { sure: self.awaiting_verdicts.len() as u64, ..Count::default() };
        let mut add = |sure, held, rounds| {
            count.sure += sure;
            *if rounds == 0 { &mut count.untried } else { &mut count.scarce } += held;
        };
        // Helpers restore newest first, and so do the pages open.
        let mut helped = self.helped;
        for lack in self.ledger.lacking.values().rev() {
            let back = helped.min(lack.ruled.saturating_sub(1));
            helped -= back;
            if lack.oldest <= last {
                add(lack.ruled - back, lack.held, lack.rounds);
            }
        }
        for (block, gap) in self.gaps.iter().filter(|(_, gap)| gap.first_tick <= last) {
            // A chunk that has come keeps its gap until that is due.
            if gap.restoring || !ctx.disk.chunks.lasts(block, gap.tick) {
                let is_sure = gap.is_sure || gap.page.is_none() && !gap.is_listed;
                add(is_sure.into(), (!is_sure).into(), gap.rounds);
            }
        }
        count
    }

    /// A held record may be of a block that was never saved and that nobody can rebuild, and silent
    /// liars can keep that from being shown. It counts as missing only if this validator may have
    /// signed for it in an earlier run. An old copy looks intact, so only a waiver rules that out.
    pub fn progress(&self, ctx: &Context) -> Progress {
        let (all, lost) = (self.count(ctx, u64::MAX), ctx.disk.chunks.lost_count() as u64);
        let (untried, in_doubt) = match self.start {
            Start::Over { tick, .. } => {
                let old = self.count(ctx, tick);
                (old.untried, old.scarce)
            }
            _ => (all.untried, all.scarce),
        };
        let is_unread = !matches!(self.start, Start::Over { end, .. } if self.ledger.has_read(end))
            || self.has_overflowed
            || self.lists.is_some() && in_doubt == 0;
        let missing = (all.sure + untried + u64::from(is_unread)).max(lost) + in_doubt;
        let (unsure, restored) =
            (all.untried + all.scarce - untried, ctx.meters.chunks_restored.get());
        Progress { missing, in_doubt, unsure, restored, ..Progress::default() }
    }

    /// Bug 90. Only this run could have signed for a held record that is later than its start. So it knows
    /// that it has not, and leaves word for the next run, which could not tell.
    pub(super) fn waive(&self, ctx: &mut Context, lacking: &[Record]) {
        let (Start::Over { tick, .. }, None) = (&self.start, &self.lists) else { return };
        let is_unsigned = |record: &&Record| {
            !record.is_ruled
                && (tick + 1..u64::MAX).contains(&signed_at(&*ctx.disk.pages, ctx.me, record))
                && ctx.finalized.has_lapsed(record.tick)
                && may_deny_block(ctx, &record.block)
        };
        let records = Vec::from_iter(lacking.iter().filter(is_unsigned).copied());
        if !records.is_empty() {
            ctx.job(RepairJob::Waive(records));
        }
    }

    /// `None` until it knows how far the relay chain was at its start.
    pub fn owed(&self, ctx: &Context) -> Option<Owed> {
        let (Start::Voted { tick, end } | Start::Over { tick, end }) = self.start else {
            return None;
        };
        let Count { sure, untried, scarce } = self.count(ctx, tick.max(self.overflow_tick));
        let is_unread = self.has_overflowed || !self.ledger.has_read(end);
        Some(Owed { is_unread, sure, held: untried + scarce })
    }

    /// Whether [`Self::owed`] covers the blocks that had no record at the start too.
    pub fn knows_all_owed(&self) -> bool {
        self.start.has_lapsed() && self.lists.is_none()
    }

    /// About how many chunks helpers could restore now.
    pub fn wanted_from_helpers(&self, ctx: &Context) -> u64 {
        if self.is_disk_full || self.pages_yield(ctx) {
            return 0;
        }
        let opened = self.gaps.values().filter(|gap| gap.is_sure && gap.page.is_some()).count();
        let counted: u64 = self.ledger.lacking.values().map(|lack| lack.ruled).sum();
        opened as u64 + counted.saturating_sub(self.helped)
    }

    /// Call it only while the validator is synced.
    pub(super) fn conclude(&mut self, ctx: &mut Context) {
        match &self.start {
            // Nobody signs for a chunk before the first relay block, so no earlier run has done so.
            Start::Unasked if (ctx.started_at_genesis)() => {
                self.start = Start::Over { tick: 0, end: 0 }
            }
            Start::Unasked => self.start = Start::Asked((ctx.ask_height)()),
            // A holder signs for at most the tick after that of its state.
            Start::Asked(answer) if ctx.has_reached(answer) => {
                self.start = match ctx.finalized.chains().next() {
                    Some(_) => Start::Voted {
                        tick: ctx.finalized.tick() + 1,
                        end: ctx.finalized.records().end(),
                    },
                    // And only for a chain of that state, and chains are never removed.
                    None => Start::over(ctx),
                };
            }
            Start::Voted { tick, .. } if ctx.finalized.has_lapsed(*tick) => {
                self.lists = Some(Lists::new(*tick));
                self.start = Start::over(ctx);
            }
            _ => {}
        }
        if !(ctx.disk.is_intact)() && self.progress(ctx).missing == 0 {
            ctx.job(RepairJob::MarkIntact);
        }
    }
}
