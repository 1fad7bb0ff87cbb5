//! Repair: find the chunks that this validator lacks, and restore them, newest first.
//!
//! The log names included blocks. Peers' inventories name the rest, and everything from before a
//! lost disk. Operators wipe the next validator once repair is done, so "done" goes without a block
//! only if it is not on the log, and two thirds of the validators have said that too few hold it.
//! Even then it is tried again, until so many lack it that it cannot have been saved.

use super::inventories::{Depth, INVENTORY_PAGE, Inventories};
use crate::{
    Missing, Progress,
    bucket::Bucket,
    desk::{Chore, Desk},
    recent::Recent,
};
use lattice_protocol::{BlockId, ValidatorIndex};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// Besides two pages for each inventory that is being read.
const MOST_MISSING: usize = 4096;
/// Blocks restored at once. One that was never saved costs only waiting, so each of those makes room
/// for one more, or a producer could hold repair up for as long as it had been flooding.
const RESTORING: RangeInclusive<usize> = 6..=32;
/// The repair budget: 20 MB of bundles, or 100 small ones, a second.
const BYTES_PER_MS: u64 = 20_000;
const LEAST_PRICE_MS: u64 = 10;
const BURST_MS: u64 = 500;
/// The chunk may simply be on its way.
const GRACE_MS: u64 = 5000;
const TRIES: u32 = 6;
const GIVEN_UP_KEPT: usize = 4096;

struct Gap {
    /// Lower is newer.
    age: i64,
    /// The peers whose inventories name it.
    listers: Vec<ValidatorIndex>,
    /// This validator found it by itself, so it stands whatever its listers do.
    own: bool,
    due_at: u64,
    /// At `TRIES` it comes last, gets one try, and does not count as missing.
    tries: u32,
    restoring: bool,
}

pub struct Repair {
    inventories: Inventories,
    gaps: BTreeMap<BlockId, Gap>,
    gaps_seen: i64,
    /// Blocks that can never be rebuilt.
    given_up: Recent<BlockId, ()>,
    /// Blocks that too few hold, so that they were probably never saved. A liar can make these at
    /// will, so "done" waits for each only once.
    doubtful: Recent<BlockId, ()>,
    budget: Bucket,
    at_once: usize,
}

impl Default for Repair {
    fn default() -> Self {
        Self {
            inventories: Inventories::default(),
            gaps: BTreeMap::new(),
            gaps_seen: 0,
            given_up: Recent::new(GIVEN_UP_KEPT),
            doubtful: Recent::new(GIVEN_UP_KEPT),
            budget: Bucket::default(),
            at_once: *RESTORING.start(),
        }
    }
}

impl Repair {
    pub fn progress(&self, desk: &Desk) -> Progress {
        let restored = desk.meters.chunks_restored.get();
        let gaps = self.gaps.values().filter(|gap| gap.tries < TRIES).count();
        Progress { missing: (gaps + self.inventories.unread(desk)) as u64, restored }
    }

    /// Notes a block that has just come up, if its chunk is not here.
    pub fn expect(&mut self, desk: &Desk, block: BlockId) {
        if !self.lacks(desk, &block) {
            return;
        }
        if self.gaps.len() >= MOST_MISSING + self.inventories.open() * 2 * INVENTORY_PAGE {
            return desk.meters.dropped("repair_full");
        }
        self.note(desk, block, -self.gaps_seen, true).own = true;
    }

    fn lacks(&self, desk: &Desk, block: &BlockId) -> bool {
        !desk.chunks.contains(block) && !self.given_up.contains(block)
    }

    fn note(&mut self, desk: &Desk, block: BlockId, age: i64, awaited: bool) -> &mut Gap {
        self.gaps_seen += 1;
        let (listers, due_at) = (Vec::new(), desk.now + GRACE_MS);
        let gap = Gap { age, listers, own: false, due_at, tries: TRIES, restoring: false };
        let gap = self.gaps.entry(block).or_insert(gap);
        if awaited && gap.tries == TRIES {
            gap.tries = 0;
        }
        gap
    }

    pub fn on_synced(&mut self, desk: &Desk) {
        self.inventories.on_synced(desk);
    }

    pub fn on_inventory(
        &mut self,
        desk: &mut Desk,
        from: ValidatorIndex,
        mut blocks: Vec<BlockId>,
        next: Option<u64>,
    ) {
        let Some(awaited) = self.inventories.owed_by(from).map(Depth::is_awaited) else { return };
        blocks.truncate(INVENTORY_PAGE);
        blocks.retain(|block| self.lacks(desk, block));
        self.inventories.on_page(from, next, !blocks.is_empty());
        for block in blocks {
            if awaited && self.doubtful.contains(&block) {
                self.inventories.doubt(&[from]);
                continue;
            }
            let gap = self.note(desk, block, self.gaps_seen, awaited);
            if !gap.listers.contains(&from) {
                gap.listers.push(from);
            }
        }
    }

    /// `result` is the size of the bundle that was rebuilt.
    pub fn on_restored(&mut self, desk: &mut Desk, block: BlockId, result: Result<u64, Missing>) {
        let Some(mut gap) = self.gaps.remove(&block) else { return };
        tracing::debug!(?block, ?result, ?gap.listers, gap.tries, "a repair has ended");
        self.budget.charge(desk.now, result.unwrap_or(0) / BYTES_PER_MS);
        let at_once = match result {
            Err(Missing::Scarce | Missing::Unsaved) => self.at_once + 1,
            Err(Missing::Busy | Missing::Unavailable) => self.at_once / 2,
            _ => self.at_once,
        };
        self.at_once = at_once.clamp(*RESTORING.start(), *RESTORING.end());
        match result {
            Ok(_) | Err(Missing::Unavailable) if !gap.own => self.inventories.keep_waiting(desk),
            Err(Missing::Unknown | Missing::Scarce | Missing::Unsaved) => {
                self.inventories.blame(&gap.listers);
            }
            _ => {}
        }
        match result {
            Ok(_) => _ = desk.meters.chunks_restored.inc(),
            Err(Missing::BadEncoding | Missing::Expired) => self.given_up.insert(block, (), 1),
            Err(Missing::Unsaved) => self.doubtful.insert(block, (), 1),
            Err(Missing::Unknown) if gap.tries > 0 && !self.doubtful.contains(&block) => {
                self.doubtful.insert(block, (), 1);
                self.disbelieve(&gap.listers);
            }
            Err(Missing::Unknown | Missing::Scarce) if gap.tries + 1 >= TRIES => {
                self.doubtful.insert(block, (), 1);
                self.inventories.doubt(&gap.listers);
            }
            // A liar can cause this with large blocks, so it must not make one count as missing.
            Err(Missing::Busy) if gap.tries == TRIES => {
                self.gaps
                    .insert(block, Gap { due_at: desk.now + GRACE_MS, restoring: false, ..gap });
            }
            // Any other failure says nothing about the block, however often it comes.
            Err(_) => {
                gap.due_at = desk.now + (500 << gap.tries.min(TRIES - 2));
                (gap.tries, gap.restoring) = ((gap.tries + 1).min(TRIES - 1), false);
                self.gaps.insert(block, gap);
            }
        }
        self.restore(desk);
    }

    /// These peers listed a block that nobody knows, so for now their lists are not worth the budget.
    fn disbelieve(&mut self, liars: &[ValidatorIndex]) {
        self.inventories.abandon(liars);
        self.gaps.retain(|_, gap| {
            gap.own || gap.restoring || gap.listers.iter().any(|lister| !liars.contains(lister))
        });
    }

    fn restore(&mut self, desk: &mut Desk) {
        let mut restoring = self.gaps.values().filter(|gap| gap.restoring).count();
        while restoring < self.at_once && desk.synced() && !desk.is_starved() {
            let most_tries = if restoring < *RESTORING.start() { TRIES } else { TRIES - 1 };
            let due = self.gaps.iter_mut().filter(|(_, gap)| {
                !gap.restoring && gap.due_at <= desk.now && gap.tries <= most_tries
            });
            // A second try does not wait, because it is what finds a false inventory out.
            let next = due.min_by_key(|(_, gap)| {
                let wasted = if gap.own { 0 } else { self.inventories.wasted(&gap.listers) };
                (gap.tries == TRIES, wasted, gap.tries.max(1), gap.age)
            });
            let Some((&block, gap)) = next else { return };
            if desk.chunks.contains(&block) {
                self.gaps.remove(&block);
            } else if self.budget.take(desk.now, LEAST_PRICE_MS, BURST_MS) {
                gap.restoring = true;
                restoring += 1;
                // Each lister in turn, as the first may be a liar.
                let first = gap.listers.len().min(1);
                gap.listers.rotate_left(first);
                desk.chore(Chore::Restore(block, gap.listers.last().copied()));
            } else {
                return;
            }
        }
    }

    pub fn on_tick(&mut self, desk: &mut Desk) {
        if !desk.synced() {
            return;
        }
        if desk.is_starved() {
            self.inventories.keep_waiting(desk);
        }
        let mut listed = BTreeMap::new();
        for &lister in self.gaps.values().flat_map(|gap| &gap.listers) {
            *listed.entry(lister).or_default() += 1;
        }
        if self.inventories.on_tick(desk, &listed) {
            self.gaps.values_mut().filter(|gap| !gap.own).for_each(|gap| gap.tries = TRIES);
        }
        self.restore(desk);
    }
}
