//! Repair: find the chunks that this validator lacks, and restore them, newest first.
//!
//! The log names included blocks. Peers' inventories name the rest, and everything from before a
//! lost disk. Operators wipe the next validator once repair is done, so it gives a block up only if
//! the block is not on the log, and two thirds of the validators have said that too few hold it.

use crate::{
    Missing, Progress,
    bucket::Bucket,
    desk::{Chore, Desk},
    recent::Recent,
    wire::Message,
};
use lattice_host::To;
use lattice_protocol::{BlockId, Digest, ValidatorIndex};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
};

pub const INVENTORY_PAGE: usize = 512;
/// A third of the validators are honest holders of any saved block, so this many inventories
/// rarely miss one. One more is read every minute, for ever.
const SWEPT_PEERS: usize = 24;
const SPOT_CHECK_MS: u64 = 60_000;
/// Enough for a day at several times the full load. It stops a liar's endless inventory.
const MOST_PAGES: u32 = 8192;
const PAGE_PATIENCE_MS: u64 = 2000;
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

/// The reading of one peer's inventory.
struct Sweep {
    peer: ValidatorIndex,
    before: Option<u64>,
    pages: u32,
    tries: u32,
    depth: Depth,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Depth {
    Thorough,
    /// It stops at the first page on which nothing is missing.
    Recent,
    /// The same, and what it finds is doubtful from the start: most of it was never saved.
    Spot,
}

struct Gap {
    /// Lower is newer.
    age: i64,
    /// The peers whose inventories name it. None do if this validator found it by itself.
    listers: Vec<ValidatorIndex>,
    due_at: u64,
    tries: u32,
    restoring: bool,
}

pub struct Repair {
    sweeps: VecDeque<Sweep>,
    asked: Option<(Sweep, u64)>,
    swept: bool,
    /// The peers whose whole inventory has been read.
    read: BTreeSet<ValidatorIndex>,
    spot_check_at: u64,
    gaps: BTreeMap<BlockId, Gap>,
    gaps_seen: i64,
    /// Blocks that can never be rebuilt.
    given_up: Recent<BlockId, ()>,
    /// Blocks that too few hold, so that they were probably never saved. A liar can make these at
    /// will, so they come last, get one more try each time, and do not count as missing.
    doubtful: Recent<BlockId, ()>,
    budget: Bucket,
    at_once: usize,
}

impl Default for Repair {
    fn default() -> Self {
        Self {
            sweeps: VecDeque::new(),
            asked: None,
            swept: false,
            read: BTreeSet::new(),
            spot_check_at: 0,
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
        let sweeps =
            self.sweeps.len() + usize::from(self.asked.is_some() || !self.read_enough(desk));
        let restored = desk.meters.chunks_restored.get();
        let gaps = self.gaps.values().filter(|gap| gap.tries < TRIES).count();
        Progress { missing: (gaps + sweeps) as u64, restored }
    }

    /// A third of the peers may never answer.
    fn read_enough(&self, desk: &Desk) -> bool {
        self.read.len() >= (desk.committee().two_thirds() - 1).min(SWEPT_PEERS / 2)
    }

    /// Notes a block that has just come up, if its chunk is not here.
    pub fn expect(&mut self, desk: &Desk, block: BlockId) {
        self.note(desk, block, -self.gaps_seen, None, 0);
    }

    /// Whether the chunk is missing.
    fn note(
        &mut self,
        desk: &Desk,
        block: BlockId,
        age: i64,
        lister: Option<ValidatorIndex>,
        tries: u32,
    ) -> bool {
        let missing = !desk.chunks.contains(&block) && !self.given_up.contains(&block);
        if missing && self.gaps.len() >= MOST_MISSING {
            desk.meters.dropped("repair_full");
        } else if missing {
            self.gaps_seen += 1;
            let tries =
                if lister.is_some() && self.doubtful.contains(&block) { TRIES } else { tries };
            let (listers, due_at) = (Vec::new(), desk.now + GRACE_MS);
            let gap = Gap { age, listers, due_at, tries, restoring: false };
            let gap = self.gaps.entry(block).or_insert(gap);
            if gap.tries == TRIES {
                // A spot check may have come upon it first.
                gap.tries = tries;
            }
            gap.listers.extend(lister.filter(|lister| !gap.listers.contains(lister)));
        }
        missing
    }

    /// The validator has caught up, after a start or after falling behind.
    pub fn on_synced(&mut self, desk: &Desk) {
        let (peers, depth) = if self.swept {
            (SWEPT_PEERS / 8, Depth::Recent)
        } else {
            (SWEPT_PEERS, Depth::Thorough)
        };
        self.swept = true;
        self.sweep(desk, peers, depth);
    }

    fn sweep(&mut self, desk: &Desk, peers: usize, depth: Depth) {
        self.spot_check_at = desk.now + SPOT_CHECK_MS;
        let drawn = desk.committee().draw(&Digest::of("sweep", &(desk.me, desk.now)), peers + 1);
        let room = (2 * SWEPT_PEERS).saturating_sub(self.sweeps.len()).min(peers);
        let sweep = |peer| Sweep { peer, before: None, pages: 0, tries: 0, depth };
        let read = |peer: &_| depth == Depth::Thorough && self.read.contains(peer);
        let unread = drawn.into_iter().filter(|peer| *peer != desk.me && !read(peer));
        self.sweeps.extend(unread.take(room).map(sweep));
    }

    pub fn on_inventory(
        &mut self,
        desk: &mut Desk,
        from: ValidatorIndex,
        blocks: Vec<BlockId>,
        next: Option<u64>,
    ) {
        let Some((sweep, _)) = self.asked.take_if(|(sweep, _)| sweep.peer == from) else { return };
        let tries = if sweep.depth == Depth::Spot { TRIES } else { 0 };
        let mut any_missing = false;
        for block in blocks.into_iter().take(INVENTORY_PAGE) {
            any_missing |= self.note(desk, block, self.gaps_seen, Some(from), tries);
        }
        if next.is_some()
            && (sweep.depth == Depth::Thorough || any_missing)
            && sweep.pages < MOST_PAGES
        {
            self.sweeps.push_back(Sweep {
                before: next,
                pages: sweep.pages + 1,
                tries: 0,
                ..sweep
            });
        } else if sweep.depth == Depth::Thorough {
            self.read.insert(from);
        }
        self.read_on(desk);
    }

    fn read_on(&mut self, desk: &mut Desk) {
        if self.asked.is_none()
            && self.gaps.len() + 2 * INVENTORY_PAGE <= MOST_MISSING
            && let Some(sweep) = self.sweeps.pop_front()
        {
            desk.send(To::One(sweep.peer), &Message::AskInventory { before: sweep.before });
            let patience_ms = if desk.peers.connected(sweep.peer) { PAGE_PATIENCE_MS } else { 0 };
            self.asked = Some((sweep, desk.now + patience_ms));
        }
    }

    /// `result` is the size of the bundle that was rebuilt.
    pub fn on_restored(&mut self, desk: &mut Desk, block: BlockId, result: Result<u64, Missing>) {
        let Some(mut gap) = self.gaps.remove(&block) else { return };
        tracing::debug!(?block, ?result, ?gap.listers, gap.tries, "a repair has ended");
        self.budget.charge(desk.now, result.unwrap_or(0) / BYTES_PER_MS);
        let at_once = match result {
            Err(Missing::Scarce) => self.at_once + 1,
            Err(Missing::Busy | Missing::Unavailable) => self.at_once / 2,
            _ => self.at_once,
        };
        self.at_once = at_once.clamp(*RESTORING.start(), *RESTORING.end());
        match result {
            Ok(_) => _ = desk.meters.chunks_restored.inc(),
            Err(Missing::BadEncoding | Missing::Expired) => self.given_up.insert(block, (), 1),
            Err(Missing::Unknown) if gap.tries > 0 && !self.doubtful.contains(&block) => {
                self.doubtful.insert(block, (), 1);
                self.disbelieve(&gap.listers);
            }
            Err(Missing::Unknown | Missing::Scarce) if gap.tries + 1 >= TRIES => {
                self.doubtful.insert(block, (), 1);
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

    /// These peers listed a block that nobody knows, so their lists are not worth the budget.
    fn disbelieve(&mut self, liars: &[ValidatorIndex]) {
        self.read.retain(|peer| !liars.contains(peer));
        self.sweeps.retain(|sweep| !liars.contains(&sweep.peer));
        self.asked.take_if(|(sweep, _)| liars.contains(&sweep.peer));
        self.gaps.retain(|_, gap| {
            let others = gap.listers.iter().any(|lister| !liars.contains(lister));
            others || gap.listers.is_empty() || gap.restoring
        });
    }

    fn restore(&mut self, desk: &mut Desk) {
        let mut restoring = self.gaps.values().filter(|gap| gap.restoring).count();
        while restoring < self.at_once && desk.synced() && !desk.is_starved() {
            let due =
                self.gaps.iter_mut().filter(|(_, gap)| !gap.restoring && gap.due_at <= desk.now);
            // A second try does not wait, because it is what finds a false inventory out.
            let next = due.min_by_key(|(_, gap)| (gap.tries.max(1), gap.age));
            let Some((&block, gap)) = next else { return };
            if desk.chunks.contains(&block) {
                self.gaps.remove(&block);
            } else if self.budget.take(desk.now, LEAST_PRICE_MS, BURST_MS) {
                gap.restoring = true;
                restoring += 1;
                desk.chore(Chore::Restore(block, gap.listers.first().copied()));
            } else {
                return;
            }
        }
    }

    pub fn on_tick(&mut self, desk: &mut Desk) {
        if !desk.synced() {
            return;
        }
        if let Some((sweep, _)) = self.asked.take_if(|(_, until)| desk.now >= *until)
            && sweep.tries < 2
        {
            self.sweeps.push_back(Sweep { tries: sweep.tries + 1, ..sweep });
        }
        if self.sweeps.is_empty() && self.asked.is_none() && !self.read_enough(desk) {
            self.sweep(desk, SWEPT_PEERS, Depth::Thorough);
        } else if desk.now >= self.spot_check_at {
            self.sweep(desk, 1, Depth::Spot);
        }
        self.read_on(desk);
        self.restore(desk);
    }
}
