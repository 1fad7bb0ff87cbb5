//! This validator's place among those who check each disputed block.

use crate::{approval::draw::Beacons, context::Context};
use lattice_policy::participation;
use lattice_protocol::{Level, Seat, Serial, TRANCHES};
use lattice_relay::Pending;
use std::collections::BTreeMap;

/// A dispute is due this long after its block's inclusion, unless the block looks invalid. So a flood
/// of false ones leaves the workers to new blocks' approvals at first, and still ends in time.
const DISPUTE_DUE_MS: u64 = 12_000;
/// What each later round adds. Most of those checks are never needed.
const ROUND_DUE_MS: u64 = 3000;

pub struct Jury {
    /// A ticket takes up to 64 hashes, so it is kept.
    tranches: BTreeMap<Serial, Level>,
    /// The highest tranche of the first round, and the same with no vote spared, as an invalid block needs.
    first: Level,
    widest: Level,
}

impl Default for Jury {
    fn default() -> Self {
        Self { tranches: BTreeMap::new(), first: TRANCHES, widest: TRANCHES }
    }
}

impl Jury {
    /// Call it after each new state or beacon.
    pub fn follow(&mut self, ctx: &Context, beacons: &Beacons) {
        let known = std::mem::take(self).tranches;
        if ctx.state.disputed().next().is_none() {
            return;
        }
        let needs = ctx.validator_set.needs(&Seat::default());
        [self.first, self.widest] = [ctx.exposed.expected(), 0]
            .map(|liars| participation::first_level(&ctx.policy, ctx.thresholds(), needs, liars));
        if self.first < TRANCHES {
            self.tranches.extend(ctx.state.disputed().filter_map(|block| {
                let drawn = || Some(ctx.signer.tranche(&beacons.draw(block)?));
                Some((block.serial, known.get(&block.serial).copied().or_else(drawn)?))
            }));
        }
    }

    /// The first level and its tranche. Until the draw it is in the last round.
    fn place(&self, block: &Pending) -> (Level, Level) {
        let is_seconded = block.dispute.as_ref().is_some_and(|it| it.invalid.len() > 1);
        let first = if is_seconded && is_suspect(block) { self.widest } else { self.first };
        (first, self.tranches.get(&block.serial).copied().unwrap_or(TRANCHES))
    }

    pub fn round(&self, ctx: &Context, block: &Pending) -> u64 {
        let (first, tranche) = self.place(block);
        participation::round(&ctx.policy, first, tranche)
    }

    /// How long after its block's inclusion the check takes its place in the queue.
    pub fn delay_ms(&self, ctx: &Context, block: &Pending) -> u64 {
        let (first, tranche) = self.place(block);
        // The first round's last are its margin. Where it has everybody, no ticket is known.
        let place = if first < TRANCHES { tranche.min(first) } else { 0 };
        let within_ms = ROUND_DUE_MS * u64::from(place) / u64::from(first);
        let later_ms = DISPUTE_DUE_MS + self.round(ctx, block) * ROUND_DUE_MS;
        within_ms + if is_suspect(block) { 0 } else { later_ms }
    }
}

fn is_suspect(block: &Pending) -> bool {
    !block.approved && block.looks_invalid()
}
