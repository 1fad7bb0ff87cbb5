//! Repair: find the chunks that this validator lacks, and restore them, newest first.
//!
//! The relay chain names included blocks. Peers' inventories name the rest, and everything from
//! before a lost disk. Operators wipe the next validator once repair is done, and any start may be on
//! an old copy of the disk. So after a start or a loss, "done" waits until it is proven that no saved
//! block is missing. A block that can be neither rebuilt nor shown to be unsaved is put aside, and its
//! listers' inventories stay in doubt.

#[cfg(test)]
mod tests;

use crate::{
    Progress,
    bucket::Bucket,
    context::Context,
    disk::ages::{CERTIFICATE_PERIODS, life_ms},
    reads::absence::Failure,
    recent::Recent,
    repair::{
        closing::Closing,
        inventories::{Depth, INVENTORY_PAGE, Inventories},
        jobs::RepairJob,
        witnesses::Witnesses,
    },
};
use lattice_policy::Backoff;
use lattice_protocol::{BlockId, Signers, ValidatorIndex};
use lattice_relay::Pending;
use std::{collections::BTreeMap, ops::RangeInclusive};

/// Besides two pages for each inventory that is being read.
const MOST_MISSING: usize = 4096;
/// Damaged chunks that are among the gaps at once. The store remembers the rest.
const MOST_DAMAGED: usize = 1024;
/// Blocks restored at once. One that was never saved costs only waiting, so each of those makes
/// room for one more, or a producer could hold repair up for as long as it had been flooding.
const RESTORING: RangeInclusive<usize> = 6..=32;
/// Besides its bytes, so the budget allows 100 small bundles a second.
const LEAST_PRICE_MS: u64 = 10;
const BURST_MS: u64 = 500;
/// What a liar's block that too few hold can cost, before it is put aside.
const TRIES: u32 = 6;
/// For how many approval spans repair may give way to checks. An outage's backlog takes about so long.
const YIELDED_SPANS: u64 = 6;
/// How long after the last chunk from a helper this validator may still leave the work to them.
const MOST_HELPED_MS: u64 = 10_000;
const GIVEN_UP_KEPT: usize = 4096;

/// How a try at restoring a chunk ended.
#[derive(Clone, Copy, Debug)]
pub enum Outcome {
    /// With the size of the bundle that was rebuilt.
    Restored(u64),
    /// The chunk was here, and only its life was in question.
    Held,
    /// The promise to keep it is over.
    TooOld,
    /// It is not owed, and not even its listers gave its header.
    Invented,
    Failed(Failure),
}

struct Gap {
    /// Lower is newer.
    age: i64,
    /// The peers whose inventories name it.
    listers: Vec<ValidatorIndex>,
    /// This validator found it by itself, so it stands whatever its listers do.
    own: bool,
    due_at: u64,
    /// Until then it also waits while this validator is overloaded.
    yields_until: u64,
    /// At `TRIES` it comes last, gets one try, and does not count as missing.
    tries: u32,
    restoring: bool,
    /// The try that is under way may have counted a denial that no longer counts.
    is_misled: bool,
    /// The latest period in which a lister says that it was saved.
    saving: Option<u64>,
}

/// Whether a chunk is here, and the disk knows of the saving that a peer has told of.
fn is_in_order(ctx: &Context, block: &BlockId, saving: Option<u64>) -> bool {
    ctx.disk.chunks.contains(block)
        && !saving.is_some_and(|period| ctx.disk.chunks.may_have_missed(block, period))
}

fn price_ms(ctx: &Context, bundle_bytes: u64) -> u64 {
    bundle_bytes / ctx.policy.repair_bytes_per_ms.max(1) as u64
}

fn end_of_yielding(ctx: &Context) -> u64 {
    ctx.now + YIELDED_SPANS * ctx.validator_set.params().span_ms()
}

pub struct Repair {
    inventories: Inventories,
    gaps: BTreeMap<BlockId, Gap>,
    gaps_seen: i64,
    /// Blocks that can never be rebuilt, or are over unless they were saved after this period.
    given_up: Recent<BlockId, Option<u64>>,
    /// Blocks that too few hold, and whether they are proven not to be owed. A liar can make these
    /// at will, so they get their full number of tries only once.
    put_aside: Recent<BlockId, bool>,
    /// While the disk is not whole: who has listed each block for which its chain had no room.
    /// Lists are read a few at a time, so no one gap knows them all.
    over_rate: Recent<BlockId, Signers>,
    budget: Bucket,
    at_once: usize,
    /// Nothing is rebuilt while the disk would refuse its chunk.
    is_disk_full: bool,
    /// While the disk is not whole: the period in which that was first seen, and the last time at
    /// which a vote from before it could still be used.
    loss: Option<(u64, u64)>,
    closing: Closing,
    /// Denials have shown some block not to be owed, so a settled list may rest on them.
    has_excused: bool,
    /// What peers list just after a start was mostly saved while this validator was away, so until
    /// then it also waits during an overload. It is one time for all, or each page would wait anew.
    lists_yield_until: Option<u64>,
    /// Until then it rebuilds nothing that only lists name, since helpers are faster.
    helped_until: u64,
}

impl Default for Repair {
    fn default() -> Self {
        Self {
            inventories: Inventories::default(),
            gaps: BTreeMap::new(),
            gaps_seen: 0,
            given_up: Recent::new(GIVEN_UP_KEPT),
            put_aside: Recent::new(GIVEN_UP_KEPT),
            over_rate: Recent::new(GIVEN_UP_KEPT),
            budget: Bucket::default(),
            at_once: *RESTORING.start(),
            is_disk_full: false,
            loss: None,
            closing: Closing::default(),
            has_excused: false,
            lists_yield_until: None,
            helped_until: 0,
        }
    }
}

impl Repair {
    pub fn progress(&self, ctx: &Context) -> Progress {
        let restored = ctx.meters.chunks_restored.get();
        // After a loss, any list may be the only honest one that names a block.
        let is_whole = ctx.is_whole();
        let counts = |(block, gap): &(&BlockId, &Gap)| {
            // A chunk that has come keeps its gap until that is due.
            (gap.tries < TRIES || !is_whole && !self.put_aside.contains(block))
                && (gap.restoring || !is_in_order(ctx, block, gap.saving))
        };
        let gaps = self.gaps.iter().filter(counts).count() as u64;
        let gaps = gaps.max(self.inventories.backlog(ctx));
        let in_doubt = if is_whole { 0 } else { self.inventories.unsettled(ctx) as u64 };
        let missing = gaps + self.inventories.unread(ctx) as u64 + in_doubt;
        let missing = missing.max(ctx.disk.chunks.lost_count() as u64 + in_doubt);
        let missing = missing.max((!is_whole && !self.closing.is_confirmed()).into());
        Progress { missing, in_doubt, restored }
    }

    /// About how many chunks the lists name that should be restored now.
    pub fn wanted_from_helpers(&self, ctx: &Context) -> u64 {
        if self.is_disk_full || self.lists_yield(ctx) {
            return 0;
        }
        let listed = self.gaps.values().filter(|gap| !gap.own && gap.saving.is_none());
        (listed.count() as u64).max(self.inventories.backlog(ctx))
    }

    /// A helper has restored a chunk. That buys only the time which its rebuild would have taken here,
    /// so liars cannot hold repair up by a trickle.
    pub fn on_helped(&mut self, ctx: &Context, block: BlockId, bundle_bytes: u64) {
        // A try that is under way will count it.
        if !self.gaps.get(&block).is_some_and(|gap| gap.restoring) {
            ctx.meters.chunks_restored.inc();
        }
        let until = self.helped_until.max(ctx.now) + LEAST_PRICE_MS + price_ms(ctx, bundle_bytes);
        self.helped_until = until.min(ctx.now + MOST_HELPED_MS);
        self.inventories.keep_waiting(ctx);
        if self
            .gaps
            .get(&block)
            .is_some_and(|it| !it.restoring && is_in_order(ctx, &block, it.saving))
        {
            self.gaps.remove(&block);
        }
    }

    /// Notes a block that has just come up, if its chunk is not here.
    pub fn expect(&mut self, ctx: &Context, block: BlockId) {
        if !self.lacks(ctx, &block, None) {
            return;
        }
        if self.gaps.len() >= MOST_MISSING + self.inventories.open() * 2 * INVENTORY_PAGE {
            return ctx.meters.dropped("repair_full");
        }
        self.note(ctx, block, -self.gaps_seen, true).own = true;
    }

    /// The backlog of an outage is saved by the first two thirds who are back. If the rest rebuilt all
    /// of it at once, that would cost about as much as its checks, and delay them. They have not
    /// signed for those chunks, so they can wait. The wait has an end, since an overload may have none.
    pub fn on_included(&mut self, ctx: &Context, block: &Pending) {
        self.expect(ctx, block.id);
        if let Some(gap) = self.gaps.get_mut(&block.id).filter(|_| !block.holders.contains(ctx.me))
        {
            gap.yields_until = end_of_yielding(ctx);
        }
    }

    fn lacks(&self, ctx: &Context, block: &BlockId, saving: Option<u64>) -> bool {
        !is_in_order(ctx, block, saving) && self.given_up.get(block).is_none_or(|&it| it < saving)
    }

    fn note(&mut self, ctx: &Context, block: BlockId, age: i64, awaited: bool) -> &mut Gap {
        self.gaps_seen += 1;
        // The chunk may simply be on its way.
        let wait_ms = if ctx.disk.chunks.contains(&block) { 0 } else { ctx.policy.silence_ms };
        let due_at = ctx.now + wait_ms;
        let gap = Gap {
            age,
            listers: Vec::new(),
            own: false,
            due_at,
            yields_until: 0,
            tries: TRIES,
            restoring: false,
            is_misled: false,
            saving: None,
        };
        let gap = self.gaps.entry(block).or_insert(gap);
        if awaited && gap.tries == TRIES {
            gap.tries = 0;
        }
        gap
    }

    pub fn on_synced(&mut self, ctx: &Context) {
        self.lists_yield_until.get_or_insert(end_of_yielding(ctx));
        self.inventories.on_synced(ctx);
    }

    pub fn on_epoch(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        epoch: u32,
        whole_after: Option<u64>,
    ) {
        let is_whole = whole_after >= Some(ctx.state.nonce_number(from));
        if ctx.standing.witnesses.on_epoch(from, epoch, is_whole) {
            self.inventories.hasten(ctx, from);
        }
    }

    pub fn on_inventory_length(&mut self, from: ValidatorIndex, length: u64) {
        self.inventories.on_length(from, length);
    }

    pub fn on_inventory(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        before: Option<u64>,
        mut blocks: Vec<BlockId>,
        next: Option<u64>,
    ) {
        let Some(awaited) = self.inventories.owed_by(from).map(Depth::is_awaited) else { return };
        blocks.truncate(INVENTORY_PAGE);
        blocks.retain(|block| self.lacks(ctx, block, None));
        self.inventories.on_page(from, before, next, !blocks.is_empty());
        for block in blocks {
            self.on_listed(ctx, from, block, None, awaited);
        }
    }

    /// Call it before the page itself. A whole disk has forgotten no saving, so it believes none.
    pub fn on_savings(
        &mut self,
        ctx: &Context,
        from: ValidatorIndex,
        blocks: &[BlockId],
        savings: &[(u16, u64)],
    ) {
        let depth = self.inventories.owed_by(from).filter(|_| !ctx.is_whole());
        let Some(awaited) = depth.map(Depth::is_awaited) else { return };
        let page = &blocks[..blocks.len().min(INVENTORY_PAGE)];
        // It has forgotten no later vote, so a liar can say nothing new of blocks that come meanwhile.
        let latest = self.loss.map_or(ctx.state.period(), |(period, _)| period) + 1;
        for &(place, period) in savings.iter().take(INVENTORY_PAGE) {
            let saving = Some(period.min(latest));
            if let Some(&block) = page.get(usize::from(place))
                && self.lacks(ctx, &block, saving)
            {
                self.on_listed(ctx, from, block, saving, awaited);
            }
        }
    }

    fn on_listed(
        &mut self,
        ctx: &Context,
        from: ValidatorIndex,
        block: BlockId,
        saving: Option<u64>,
        awaited: bool,
    ) {
        if let Some(&is_settled) = self.put_aside.get(&block).filter(|_| awaited) {
            if !is_settled {
                self.inventories.doubt(&[from]);
            }
            return;
        }
        let gap = self.note(ctx, block, self.gaps_seen, awaited);
        gap.saving = gap.saving.max(saving);
        if !gap.listers.contains(&from) {
            gap.listers.push(from);
        }
    }

    /// A list that is read again names `block`.
    #[cfg(test)]
    pub fn on_listed_again(&mut self, ctx: &Context, from: ValidatorIndex, block: BlockId) {
        self.on_listed(ctx, from, block, None, false);
    }

    /// The latest period in which a peer has said that a wanted block was saved.
    pub fn saving_of(&self, block: &BlockId) -> Option<u64> {
        self.gaps.get(block)?.saving
    }

    /// Whether this validator found the block missing by itself.
    pub fn is_own(&self, block: &BlockId) -> bool {
        self.gaps.get(block).is_some_and(|gap| gap.own)
    }

    /// Remembers who lists a block for which its chain has no room.
    pub fn note_over_rate(&mut self, block: BlockId) {
        let mut listers = self.over_rate.get(&block).cloned().unwrap_or_default();
        self.gaps.get(&block).iter().flat_map(|gap| &gap.listers).for_each(|&lister| {
            listers.insert(lister);
        });
        self.over_rate.insert(block, listers, 1);
    }

    /// Whether such a block is listed by enough peers to make a saved certificate with this
    /// validator. About half of the honest ones have then found room for it, each by its own count.
    pub fn is_widely_held(&self, ctx: &Context, block: &BlockId) -> bool {
        let is_enough = |listers: &Signers| listers.len() + 1 >= ctx.thresholds().two_thirds();
        !ctx.is_whole() && self.over_rate.get(block).is_some_and(is_enough)
    }

    /// Each of a block's listers in turn, as the first may be a liar.
    pub fn next_lister(&mut self, block: &BlockId) -> Option<ValidatorIndex> {
        let listers = &mut self.gaps.get_mut(block)?.listers;
        let next = *listers.first()?;
        listers.rotate_left(1);
        Some(next)
    }

    /// Adapts the pace to what a try has shown.
    fn learn(&mut self, ctx: &Context, gap: &Gap, outcome: Outcome) {
        use Outcome::{Failed, Invented, Restored};
        if let Restored(bytes) = outcome {
            self.budget.charge(ctx.now, price_ms(ctx, bytes));
        }
        let at_once = match outcome {
            Failed(Failure::Scarce | Failure::NotOwed) => self.at_once + 1,
            Failed(Failure::Busy | Failure::Silence) => self.at_once / 2,
            _ => self.at_once,
        };
        self.at_once = at_once.clamp(*RESTORING.start(), *RESTORING.end());
        match outcome {
            Restored(_) | Failed(Failure::Silence) if !gap.own => {
                self.inventories.keep_waiting(ctx);
            }
            Invented | Failed(Failure::Scarce | Failure::NotOwed) => {
                self.inventories.blame(&gap.listers);
            }
            _ => {}
        }
    }

    pub fn on_outcome(&mut self, ctx: &mut Context, block: BlockId, outcome: Outcome) {
        use Outcome::{Failed, Held, Invented, Restored, TooOld};
        let Some(mut gap) = self.gaps.remove(&block) else { return };
        tracing::debug!(target: "lattice::block", %block, ?outcome, gap.tries, "repair ended");
        let is_misled = std::mem::take(&mut gap.is_misled);
        let is_denied = matches!(outcome, Invented | Failed(Failure::NotOwed));
        let outcome = if is_denied && is_misled { Failed(Failure::Silence) } else { outcome };
        self.has_excused |= is_denied && !is_misled;
        self.learn(ctx, &gap, outcome);
        let is_own = gap.own;
        if matches!(outcome, Restored(_)) {
            ctx.meters.chunks_restored.inc();
        }
        match outcome {
            Restored(_) if gap.saving.is_none() => {}
            Restored(_) | Held if is_in_order(ctx, &block, gap.saving) => {}
            // A later saving was told of meanwhile, or the chunk was pruned.
            Restored(_) | Held => {
                let due_at = ctx.now + ctx.policy.answer_ms;
                self.gaps.insert(block, Gap { due_at, restoring: false, ..gap });
            }
            TooOld => self.given_up.insert(block, gap.saving, 1),
            Failed(Failure::BadEncoding) => self.given_up.insert(block, Some(u64::MAX), 1),
            Invented if gap.tries > 0 && !self.put_aside.contains(&block) => {
                self.put_aside.insert(block, true, 1);
                self.disbelieve(&gap.listers);
            }
            Invented if gap.tries > 0 => self.put_aside.insert(block, true, 1),
            Failed(Failure::NotOwed) => self.put_aside.insert(block, true, 1),
            // No inventory would bring back a gap that this validator found by itself.
            Failed(Failure::Scarce) if gap.tries + 1 >= TRIES && !gap.own => {
                self.put_aside.insert(block, false, 1);
                self.inventories.doubt(&gap.listers);
            }
            // A liar can cause this with large blocks, so it must not make one count as missing.
            Failed(Failure::Busy) if gap.tries == TRIES => {
                let due_at = ctx.now + ctx.policy.silence_ms;
                self.gaps.insert(block, Gap { due_at, restoring: false, ..gap });
            }
            // Any other failure says nothing about the block, however often it comes.
            Invented | Failed(_) => {
                let backoff = Backoff::new(ctx.policy.answer_ms, ctx.policy.silence_ms);
                gap.due_at = ctx.now + backoff.pause_ms(gap.tries);
                gap.tries = (gap.tries + 1).min(TRIES - 1);
                gap.restoring = false;
                self.gaps.insert(block, gap);
            }
        }
        let is_dropped = !matches!(outcome, Restored(_) | Held) && !self.gaps.contains_key(&block);
        if is_dropped && is_own && ctx.disk.chunks.lost_count() > 0 {
            if is_denied && ctx.standing.witnesses.leans() {
                self.closing.write_off(ctx, block);
            } else {
                ctx.job(RepairJob::WriteOff(block));
            }
        }
        self.restore(ctx);
    }

    /// These peers listed a block that nobody knows, so for now their lists are not worth the
    /// budget.
    fn disbelieve(&mut self, liars: &[ValidatorIndex]) {
        self.inventories.abandon(liars);
        self.gaps.retain(|_, gap| {
            gap.own || gap.restoring || gap.listers.iter().any(|lister| !liars.contains(lister))
        });
    }

    /// A disk that has lost data owes what the lists name, so there they never wait.
    fn lists_yield(&self, ctx: &Context) -> bool {
        let is_early = self.lists_yield_until.is_some_and(|until| ctx.now < until);
        is_early && ctx.is_overloaded() && (ctx.disk.is_intact)()
    }

    fn restore(&mut self, ctx: &mut Context) {
        let mut restoring = self.gaps.values().filter(|gap| gap.restoring).count();
        let lists_yield = self.lists_yield(ctx);
        let is_helped = ctx.now < self.helped_until;
        while restoring < self.at_once && ctx.synced() && !self.is_disk_full {
            let most_tries = if restoring < *RESTORING.start() { TRIES } else { TRIES - 1 };
            let due = self.gaps.iter_mut().filter(|(block, gap)| {
                let own_yields = ctx.is_overloaded() && ctx.now < gap.yields_until;
                // Helpers restore only final blocks, which have no saving.
                let listed_yields = lists_yield || is_helped && gap.saving.is_none();
                let yields = if gap.own { own_yields } else { listed_yields };
                let yields = yields && !ctx.disk.chunks.contains(block);
                !gap.restoring && gap.due_at <= ctx.now && !yields && gap.tries <= most_tries
            });
            // A second try does not wait, because it is what finds a false inventory out.
            let next = due.min_by_key(|(_, gap)| {
                let wasted = if gap.own { 0 } else { self.inventories.wasted(&gap.listers) };
                (gap.tries == TRIES, wasted, gap.tries.max(1), gap.age)
            });
            let Some((&block, gap)) = next else { return };
            if is_in_order(ctx, &block, gap.saving) {
                self.gaps.remove(&block);
            } else if ctx.disk.chunks.contains(&block)
                || self.budget.take(ctx.now, LEAST_PRICE_MS, BURST_MS)
            {
                gap.restoring = true;
                restoring += 1;
                ctx.job(RepairJob::Recall(block));
            } else {
                return;
            }
        }
    }

    /// Whether all that was lost would have expired by now. That ends a doubt which validators who
    /// are gone for good would keep open.
    fn has_outlived_the_loss(&mut self, ctx: &Context) -> bool {
        let (period, usable_at) = self.loss.get_or_insert((ctx.state.period(), ctx.now));
        if ctx.state.period() < *period + CERTIFICATE_PERIODS {
            *usable_at = ctx.now;
        }
        ctx.now > *usable_at + life_ms(ctx.validator_set.params())
            && !self.gaps.values().any(|gap| gap.own)
    }

    /// Works towards the proof that no saved block is missing, if one is needed.
    fn prove(&mut self, ctx: &mut Context) {
        if ctx.is_whole() {
            self.loss = None;
            return;
        }
        self.inventories.read_more(ctx);
        let is_proven = self.inventories.unsettled(ctx) == 0 && self.closing.is_confirmed();
        if is_proven || self.has_outlived_the_loss(ctx) {
            ctx.standing.is_start_proven = true;
            if !(ctx.disk.is_intact)() {
                ctx.job(RepairJob::MarkIntact);
            }
        }
    }

    fn follow_witnesses(&mut self, ctx: &mut Context) {
        let void = Witnesses::on_tick(ctx);
        self.inventories.unsettle(&void);
        self.closing.unsettle(&void);
        // After a new loss, or a denial that should not have counted, what was not owed may be.
        let is_new_loss = void.contains(&ctx.me);
        if is_new_loss {
            (self.loss, self.given_up) = (None, Recent::new(GIVEN_UP_KEPT));
        }
        if ctx.standing.witnesses.take_misled() || is_new_loss {
            self.gaps.values_mut().for_each(|gap| gap.is_misled = gap.restoring);
            if std::mem::take(&mut self.has_excused) || is_new_loss {
                self.put_aside = Recent::new(GIVEN_UP_KEPT);
                self.inventories.unsettle(&Vec::from_iter(ctx.thresholds().indices()));
                self.closing = Closing::default();
            }
        }
        self.closing.on_tick(ctx, self.inventories.settled());
    }

    pub fn on_tick(&mut self, ctx: &mut Context) {
        if !ctx.synced() {
            return;
        }
        let was_full = std::mem::replace(&mut self.is_disk_full, (ctx.disk.is_full)());
        if was_full && !self.is_disk_full {
            // It may have refused more chunks than it could note.
            self.on_synced(ctx);
        }
        for block in ctx.disk.chunks.lost(MOST_DAMAGED) {
            self.note(ctx, block, -self.gaps_seen, true).own = true;
        }
        let mut listed = BTreeMap::new();
        for &lister in self.gaps.values().flat_map(|gap| &gap.listers) {
            *listed.entry(lister).or_default() += 1;
        }
        if ctx.is_whole() {
            ctx.standing.witnesses = Witnesses::default();
            self.over_rate = Recent::new(GIVEN_UP_KEPT);
            self.closing = Closing::default();
        } else {
            self.follow_witnesses(ctx);
        }
        self.prove(ctx);
        // A list that waits for us is no straggler, whose blocks would cease to count as missing.
        if self.lists_yield(ctx) && self.gaps.values().any(|gap| !gap.own) {
            self.inventories.keep_waiting(ctx);
        }
        if Witnesses::is_early(ctx) {
            self.inventories.keep_waiting(ctx);
        } else if self.inventories.on_tick(ctx, &listed) {
            self.gaps.values_mut().filter(|gap| !gap.own).for_each(|gap| gap.tries = TRIES);
        }
        self.restore(ctx);
    }
}
