//! Checking: fetch and validate the included blocks that this validator owes a verdict on.

use crate::{
    Case, CheckStep, Finding, Source,
    approval::priority::Owed,
    context::{Context, Job},
    peers::PeerScore,
    recovery::fetch::Fetch,
    scheduler::{Owner, Share},
    wire::Purpose,
};
use bytes::Bytes;
use lattice_erasure::Chunk;
use lattice_protocol::{BlockId, Digest, Serial, ValidatorIndex, Verdict};
use lattice_relay::{Pending, Registered};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

/// Bundles being fetched or waiting for a worker, for approvals and for disputes each. Small ones
/// count as larger. Blocks beyond this wait in the relay chain's state, which is bounded itself.
const MOST_BYTES: usize = 32 << 20;
const LEAST_BYTES: usize = 1 << 20;
/// Bundles on the wire, for approvals and for disputes each. More would only lengthen the network's
/// queues, in which the relay chain's messages wait too, and leave the workers idle until all had
/// come.
const FETCHING_BYTES: usize = 10 << 20;
/// Overlapping fetches start no faster than this. Everybody learns the beacon in the same instant,
/// and a rush of chunks makes TCP send many of them twice.
const RAMP_BYTES_PER_MS: u64 = 20_000;
/// A fetch that takes longer than this holds up no others.
const STUCK_MS: u64 = 4000;
/// So that one chain cannot fill the budget.
const MOST_OF_ONE_CHAIN: usize = 3;
const WHOLE_SOURCES: usize = 2;
const FAULT_PAUSE_MS: u64 = 1000;
const BEGUN_KEPT: usize = 1 << 14;

struct CheckTask {
    owed: Owed,
    rules: Arc<Registered>,
    attempt: u64,
    phase: Phase,
    phase_began_at: u64,
    /// The first check found it invalid. An accusation waits for a second, from a fresh fetch.
    confirming: bool,
}

enum Phase {
    Fetching(Box<Fetch>),
    /// With the sender of a whole bundle.
    Validating(Option<ValidatorIndex>),
    /// After a fault of this machine or an eviction, until this time.
    Resting(u64),
    Recording,
}

#[derive(Default)]
pub struct Checker {
    tasks: BTreeMap<BlockId, CheckTask>,
    attempts: u64,
    waiting: Vec<Owed>,
    begun: VecDeque<Serial>,
}

impl Checker {
    pub fn count(&self) -> usize {
        self.tasks.len() + self.waiting.len()
    }

    /// The newest blocks on which a check for approval was begun.
    pub fn begun(&self) -> Vec<Serial> {
        self.begun.iter().copied().collect()
    }

    /// Drops the work that is no longer owed, and starts what the budgets allow.
    pub fn reconcile(&mut self, ctx: &mut Context, owed: Vec<Owed>) {
        self.tasks.retain(|block, task| {
            // A suspicion is followed up whatever becomes of the block (R8).
            let keep = task.confirming
                || matches!(task.phase, Phase::Recording)
                || owed.iter().any(|owed| owed.pending.id == *block);
            if !keep {
                ctx.scheduler.remove(task.owner());
            }
            keep
        });
        self.waiting.clear();
        for owed in owed {
            if let Some(task) = self.tasks.get_mut(&owed.pending.id) {
                ctx.scheduler.rerank(task.owner(), owed.share, owed.rank);
                task.owed = owed;
            } else if owed.called {
                self.waiting.push(owed);
            }
        }
        self.begin_waiting(ctx);
    }

    fn begin_waiting(&mut self, ctx: &mut Context) {
        let mut waiting = std::mem::take(&mut self.waiting);
        // Room goes the way that the workers' time does: by urgency, among chains not ahead.
        waiting.sort_by_cached_key(|owed| {
            (ctx.scheduler.is_ahead(owed.share, &owed.pending.header.body.chain), owed.rank)
        });
        for owed in waiting {
            if ctx.synced() && self.has_room(ctx, &owed) {
                self.begin(ctx, owed);
            } else {
                self.waiting.push(owed);
            }
        }
    }

    fn has_room(&self, ctx: &Context, owed: &Owed) -> bool {
        let (mut bytes, mut fetching, mut same_chain) = (0, 0, 0);
        let mut ramping = false;
        for task in self.tasks.values().filter(|task| task.owed.share == owed.share) {
            let header = &task.owed.pending.header.body;
            same_chain += usize::from(header.chain == owed.pending.header.body.chain);
            if matches!(task.phase, Phase::Fetching(_)) && ctx.now < task.phase_began_at + STUCK_MS
            {
                fetching += header.bundle_bytes as usize;
                ramping |= ctx.now
                    < task.phase_began_at + u64::from(header.bundle_bytes) / RAMP_BYTES_PER_MS
                    && !ctx.fetched_whole(header.bundle_bytes as usize);
            }
            // A slow chain takes room from itself only. The scheduler bounds its memory.
            if !ctx.scheduler.is_slow(owed.share, &header.chain) {
                bytes += (header.bundle_bytes as usize).max(LEAST_BYTES);
            }
        }
        // Disputes hold the oldest blocks, so approvals make do with half while there are any.
        let yields = owed.share == Share::Approval
            && self.tasks.values().any(|task| task.owed.share == Share::Dispute);
        let most_fetching = FETCHING_BYTES >> usize::from(yields);
        let small = ctx.fetched_whole(owed.pending.header.body.bundle_bytes as usize);
        let wire_is_free = small || fetching < most_fetching && !ramping;
        let header = &owed.pending.header.body;
        let fits = if ctx.scheduler.is_slow(owed.share, &header.chain) {
            ctx.scheduler.has_room_for(header.bundle_bytes)
        } else {
            bytes < MOST_BYTES
        };
        fits && wire_is_free && same_chain < MOST_OF_ONE_CHAIN
    }

    fn begin(&mut self, ctx: &mut Context, owed: Owed) {
        let header = &owed.pending.header.body;
        let Some(chain) = ctx.state.chain(&header.chain) else { return };
        let rules = chain.rules_at(header.number).clone();
        if owed.drawn {
            ctx.meters.checks_begun.inc();
            if self.begun.len() == BEGUN_KEPT {
                self.begun.pop_front();
            }
            self.begun.push_back(owed.pending.serial);
        }
        tracing::debug!(target: "lattice::block", block = %owed.pending.id, "check begun");
        let sources = whole_sources(ctx, &owed.pending);
        let mut task = CheckTask {
            owed,
            rules,
            attempt: 0,
            phase: Phase::Recording,
            phase_began_at: 0,
            confirming: false,
        };
        task.fetch(ctx, sources);
        self.tasks.insert(task.owed.pending.id, task);
    }

    pub fn fetch_of(&mut self, block: &BlockId) -> Option<&mut Fetch> {
        match &mut self.tasks.get_mut(block)?.phase {
            Phase::Fetching(fetch) => Some(fetch),
            _ => None,
        }
    }

    pub fn on_chunk(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        block: BlockId,
        chunk: &Chunk,
    ) {
        if let Some(chunks) = self.fetch_of(&block).and_then(|f| f.on_chunk(ctx, from, chunk)) {
            self.validate(ctx, block, Source::Chunks(chunks), None);
        }
    }

    pub fn on_whole(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        block: BlockId,
        bundle: Bytes,
    ) {
        if let Some(source) =
            self.fetch_of(&block).and_then(|fetch| fetch.on_whole(ctx, from, bundle))
        {
            self.validate(ctx, block, source, Some(from));
        }
    }

    fn validate(
        &mut self,
        ctx: &mut Context,
        block: BlockId,
        source: Source,
        sender: Option<ValidatorIndex>,
    ) {
        let Some(task) = self.tasks.get_mut(&block) else { return };
        ctx.meters.fetching.took(ctx.now - task.phase_began_at);
        task.phase_began_at = ctx.now;
        self.attempts += 1;
        (task.attempt, task.phase) = (self.attempts, Phase::Validating(sender));
        let header = task.owed.pending.header.body.clone();
        let case = Case { header, rules: task.rules.clone(), source };
        ctx.queue_check(task.owner(), task.owed.share, task.owed.rank, case);
        self.begin_waiting(ctx);
    }

    pub fn on_step(&mut self, ctx: &mut Context, owner: Owner, step: CheckStep) {
        let CheckStep::Done(finding) = step else { return };
        let Some((&block, task)) = self.tasks.iter_mut().find(|(_, task)| task.owner() == owner)
        else {
            return;
        };
        match finding {
            Finding::Valid(bundle) => {
                if task.confirming {
                    tracing::error!(%block, "two checks disagreed: test this machine's memory");
                }
                ctx.keep_bundle(block, bundle);
                task.record(ctx, Verdict::Valid);
            }
            Finding::Invalid(why) if task.confirming => {
                tracing::warn!(%block, why, "an included block is invalid");
                task.record(ctx, Verdict::Invalid);
            }
            // In an open dispute the accuser has already looked twice.
            Finding::Invalid(_) if task.owed.pending.is_disputed() => {
                task.record(ctx, Verdict::Invalid)
            }
            Finding::Invalid(_) => {
                task.confirming = true;
                task.fetch(ctx, Vec::new());
            }
            Finding::WrongBundle => {
                ctx.meters.dropped("wrong_bundle");
                if let Phase::Validating(Some(sender)) = task.phase {
                    ctx.peers.distrust(sender, ctx.now);
                }
                task.fetch(ctx, Vec::new());
            }
            Finding::Fault(why) => {
                tracing::warn!(%block, why, "this machine failed to check a block");
                task.phase = Phase::Resting(ctx.now + FAULT_PAUSE_MS);
            }
        }
    }

    /// The verdict is still owed, so the check begins again.
    pub fn on_evicted(&mut self, ctx: &Context, owner: Owner) {
        if let Some(task) = self.tasks.values_mut().find(|task| task.owner() == owner) {
            task.phase = Phase::Resting(ctx.now + FAULT_PAUSE_MS);
        }
    }

    pub fn on_recorded(&mut self, block: &BlockId) {
        if self.tasks.get(block).is_some_and(|task| matches!(task.phase, Phase::Recording)) {
            self.tasks.remove(block);
        }
    }

    pub fn on_tick(&mut self, ctx: &mut Context) {
        for task in self.tasks.values_mut() {
            let fits = ctx.scheduler.has_room_for(task.owed.pending.header.body.bundle_bytes);
            match &mut task.phase {
                Phase::Fetching(fetch) if !ctx.is_loop_lagging() => fetch.on_tick(ctx),
                Phase::Resting(until) if ctx.now >= *until && fits => task.fetch(ctx, Vec::new()),
                _ => {}
            }
        }
        self.begin_waiting(ctx);
    }
}

impl CheckTask {
    fn owner(&self) -> Owner {
        Owner::Block(self.owed.pending.serial, self.attempt)
    }

    fn fetch(&mut self, ctx: &mut Context, sources: Vec<ValidatorIndex>) {
        let disputed = self.owed.share == Share::Dispute;
        let purpose = if disputed { Purpose::Dispute } else { Purpose::Approval };
        let header = self.owed.pending.header.body.clone();
        self.phase_began_at = ctx.now;
        self.phase = Phase::Fetching(Box::new(Fetch::start(ctx, header, purpose, sources)));
    }

    fn record(&mut self, ctx: &mut Context, verdict: Verdict) {
        ctx.meters.done("checked");
        ctx.meters.validating.took(ctx.now - self.phase_began_at);
        self.phase = Phase::Recording;
        ctx.job(Job::Record(self.owed.pending.id, verdict));
    }
}

/// A few reliable validators who have checked a small block, and so should have it whole.
fn whole_sources(ctx: &Context, pending: &Pending) -> Vec<ValidatorIndex> {
    if !ctx.fetched_whole(pending.header.body.bundle_bytes as usize) {
        return Vec::new();
    }
    let checked = pending.backers.into_iter().chain(pending.approvers());
    let reliable =
        |&peer: &ValidatorIndex| ctx.peers.peer_score(peer, ctx.now) <= PeerScore::Absent;
    let mut sources: Vec<_> = checked.filter(reliable).collect();
    // Each checker has its own order, to spread the load.
    sources.sort_by_cached_key(|peer| Digest::of("source", &(pending.serial, ctx.me, peer)));
    sources.dedup();
    sources.truncate(WHOLE_SOURCES);
    sources
}
