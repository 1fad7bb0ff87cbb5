//! When a start has its data back, so that an orchestrator may go on to the next validator.
//!
//! A disk that has lost data is among the faulty third until then, and waits however long that takes.
//! Any other may be an old copy that nobody noticed, so it waits too. But liars can keep a block in
//! doubt for a day, so it waits only while data keeps coming back. After that only a
//! fault of its own disk makes it unready, for as long as that lasts.

use super::chunks::Owed;
use crate::{DiskFaults, context::Context};

/// How long a disk that seems whole waits for the next chunk or proof.
const PATIENCE_MS: u64 = 30_000;

#[derive(Default)]
pub struct Readiness {
    pub is_restored: bool,
    /// The disk was known to have lost data before that.
    pub had_lost_data: bool,
    /// Liars can keep a new disk from ever being called intact, so only a later loss is damage.
    was_intact: bool,
    /// The least that was surely owed, and since when. Liars can invent the rest.
    least: Option<((bool, u64), u64)>,
}

impl Readiness {
    pub fn on_tick(&mut self, ctx: &Context) {
        self.was_intact = self.was_intact || (ctx.disk.is_intact)();
    }

    pub fn faults(&self, ctx: &Context) -> DiskFaults {
        let disk = &ctx.disk;
        DiskFaults {
            is_out: disk.chunks.may_be_out(),
            is_damaged: self.was_intact && !(disk.is_intact)()
                || disk.chunks.lost_count() > 0
                || disk.proofs.is_damaged(),
            is_full: (disk.is_full)(),
        }
    }

    pub fn follow(&mut self, ctx: &Context, owed: Owed, knows_all: bool) {
        self.had_lost_data |= !(ctx.disk.is_intact)();
        let now = ((owed.is_unread, owed.sure), ctx.now);
        let (_, since) = *self.least.insert(self.least.map_or(now, |least| least.min(now)));
        self.is_restored = match self.had_lost_data {
            true => owed == Owed::default() && knows_all,
            false => owed == Owed::default() || ctx.now >= since + PATIENCE_MS,
        };
    }
}

#[cfg(test)]
#[test]
fn a_disk_that_seems_whole_waits_while_chunks_come_back_and_not_while_inventions_are_disproved() {
    let ready_after_s = |owed: fn(u64) -> Owed| {
        let (mut h, mut readiness) = (crate::harness::Harness::new(4), Readiness::default());
        h.facts().disk.is_intact = Box::new(|| true);
        (0..=100).find(|second| {
            readiness.follow(&h.ctx, owed(100 - second), false);
            h.pass(1000);
            readiness.is_restored
        })
    };
    assert_eq!(ready_after_s(|sure| Owed { sure, ..Owed::default() }), Some(100));
    assert_eq!(ready_after_s(|held| Owed { held, ..Owed::default() }), Some(30));
    assert_eq!(ready_after_s(|_| Owed::default()), Some(0));
}
