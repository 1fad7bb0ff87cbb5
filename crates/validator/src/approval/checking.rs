//! Checking: fetch and judge the included blocks that this validator owes a verdict on.

use crate::{
    Case, Finding, Source, Step,
    approval::priority::Owed,
    desk::{Chore, Desk},
    peers::Repute,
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
/// count as larger. Blocks beyond this wait in the log's state, which is bounded itself.
const MOST_BYTES: usize = 32 << 20;
const LEAST_BYTES: usize = 1 << 20;
/// Bundles on the wire, for approvals and for disputes each. More would only lengthen the network's
/// queues, in which the log's messages wait too, and leave the workers idle until all had come.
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

struct Job {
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
    Judging(Option<ValidatorIndex>),
    /// After a fault of this machine or an eviction, until this time.
    Resting(u64),
    Recording,
}

#[derive(Default)]
pub struct Checker {
    jobs: BTreeMap<BlockId, Job>,
    attempts: u64,
    waiting: Vec<Owed>,
    begun: VecDeque<Serial>,
}

impl Checker {
    pub fn count(&self) -> usize {
        self.jobs.len() + self.waiting.len()
    }

    /// The newest blocks on which a check for approval was begun.
    pub fn begun(&self) -> Vec<Serial> {
        self.begun.iter().copied().collect()
    }

    /// Drops the work that is no longer owed, and starts what the budgets allow.
    pub fn reconcile(&mut self, desk: &mut Desk, owed: Vec<Owed>) {
        self.jobs.retain(|block, job| {
            // A suspicion is followed up whatever becomes of the block (R8).
            let keep = job.confirming
                || matches!(job.phase, Phase::Recording)
                || owed.iter().any(|owed| owed.pending.id == *block);
            if !keep {
                desk.scheduler.remove(job.owner());
            }
            keep
        });
        self.waiting.clear();
        for owed in owed {
            if let Some(job) = self.jobs.get_mut(&owed.pending.id) {
                desk.scheduler.rerank(job.owner(), owed.share, owed.rank);
                job.owed = owed;
            } else if owed.called {
                self.waiting.push(owed);
            }
        }
        self.begin_waiting(desk);
    }

    fn begin_waiting(&mut self, desk: &mut Desk) {
        let mut waiting = std::mem::take(&mut self.waiting);
        // Room goes the way that the workers' time does: by urgency, among chains not ahead.
        waiting.sort_by_cached_key(|owed| {
            (desk.scheduler.is_ahead(owed.share, &owed.pending.header.body.chain), owed.rank)
        });
        for owed in waiting {
            if desk.synced() && self.has_room(desk, &owed) {
                self.begin(desk, owed);
            } else {
                self.waiting.push(owed);
            }
        }
    }

    fn has_room(&self, desk: &Desk, owed: &Owed) -> bool {
        let (mut bytes, mut fetching, mut same_chain) = (0, 0, 0);
        let mut ramping = false;
        for job in self.jobs.values().filter(|job| job.owed.share == owed.share) {
            let header = &job.owed.pending.header.body;
            same_chain += usize::from(header.chain == owed.pending.header.body.chain);
            if matches!(job.phase, Phase::Fetching(_)) && desk.now < job.phase_began_at + STUCK_MS {
                fetching += header.bundle_bytes as usize;
                ramping |= desk.now
                    < job.phase_began_at + u64::from(header.bundle_bytes) / RAMP_BYTES_PER_MS
                    && !desk.fetched_whole(header.bundle_bytes as usize);
            }
            // A slow chain takes room from itself only. The scheduler bounds its memory.
            if !desk.scheduler.is_slow(owed.share, &header.chain) {
                bytes += (header.bundle_bytes as usize).max(LEAST_BYTES);
            }
        }
        // Disputes hold the oldest blocks, so approvals make do with half while there are any.
        let yields = owed.share == Share::Approval
            && self.jobs.values().any(|job| job.owed.share == Share::Dispute);
        let most_fetching = FETCHING_BYTES >> usize::from(yields);
        let small = desk.fetched_whole(owed.pending.header.body.bundle_bytes as usize);
        let wire_is_free = small || fetching < most_fetching && !ramping;
        let header = &owed.pending.header.body;
        let fits = if desk.scheduler.is_slow(owed.share, &header.chain) {
            desk.scheduler.has_room_for(header.bundle_bytes)
        } else {
            bytes < MOST_BYTES
        };
        fits && wire_is_free && same_chain < MOST_OF_ONE_CHAIN
    }

    fn begin(&mut self, desk: &mut Desk, owed: Owed) {
        let header = &owed.pending.header.body;
        let Some(chain) = desk.state.chain(&header.chain) else { return };
        let rules = chain.rules_at(header.number).clone();
        if owed.drawn {
            desk.meters.checks_begun.inc();
            if self.begun.len() == BEGUN_KEPT {
                self.begun.pop_front();
            }
            self.begun.push_back(owed.pending.serial);
        }
        let sources = whole_sources(desk, &owed.pending);
        let mut job = Job {
            owed,
            rules,
            attempt: 0,
            phase: Phase::Recording,
            phase_began_at: 0,
            confirming: false,
        };
        job.fetch(desk, sources);
        self.jobs.insert(job.owed.pending.id, job);
    }

    pub fn fetch_of(&mut self, block: &BlockId) -> Option<&mut Fetch> {
        match &mut self.jobs.get_mut(block)?.phase {
            Phase::Fetching(fetch) => Some(fetch),
            _ => None,
        }
    }

    pub fn on_chunk(
        &mut self,
        desk: &mut Desk,
        from: ValidatorIndex,
        block: BlockId,
        chunk: &Chunk,
    ) {
        if let Some(chunks) = self.fetch_of(&block).and_then(|f| f.on_chunk(desk, from, chunk)) {
            self.judge(desk, block, Source::Chunks(chunks), None);
        }
    }

    pub fn on_whole(
        &mut self,
        desk: &mut Desk,
        from: ValidatorIndex,
        block: BlockId,
        bundle: Bytes,
    ) {
        if let Some(source) =
            self.fetch_of(&block).and_then(|fetch| fetch.on_whole(desk, from, bundle))
        {
            self.judge(desk, block, source, Some(from));
        }
    }

    fn judge(
        &mut self,
        desk: &mut Desk,
        block: BlockId,
        source: Source,
        sender: Option<ValidatorIndex>,
    ) {
        let Some(job) = self.jobs.get_mut(&block) else { return };
        desk.meters.fetching.took(desk.now - job.phase_began_at);
        job.phase_began_at = desk.now;
        self.attempts += 1;
        (job.attempt, job.phase) = (self.attempts, Phase::Judging(sender));
        let header = job.owed.pending.header.body.clone();
        let case = Case { header, rules: job.rules.clone(), source };
        desk.queue_check(job.owner(), job.owed.share, job.owed.rank, case);
        self.begin_waiting(desk);
    }

    pub fn on_step(&mut self, desk: &mut Desk, owner: Owner, step: Step) {
        let Step::Done(finding) = step else { return };
        let Some((&block, job)) = self.jobs.iter_mut().find(|(_, job)| job.owner() == owner) else {
            return;
        };
        match finding {
            Finding::Valid(bundle) => {
                if job.confirming {
                    tracing::error!(%block, "two checks disagreed: test this machine's memory");
                }
                desk.keep_bundle(block, bundle);
                job.record(desk, Verdict::Valid);
            }
            Finding::Invalid(why) if job.confirming => {
                tracing::warn!(%block, why, "an included block is invalid");
                job.record(desk, Verdict::Invalid);
            }
            // In an open dispute the accuser has already looked twice.
            Finding::Invalid(_) if job.owed.pending.is_disputed() => {
                job.record(desk, Verdict::Invalid)
            }
            Finding::Invalid(_) => {
                job.confirming = true;
                job.fetch(desk, Vec::new());
            }
            Finding::WrongBundle => {
                desk.meters.dropped("wrong_bundle");
                if let Phase::Judging(Some(sender)) = job.phase {
                    desk.peers.distrust(sender, desk.now);
                }
                job.fetch(desk, Vec::new());
            }
            Finding::Fault(why) => {
                tracing::warn!(%block, why, "this machine failed to check a block");
                job.phase = Phase::Resting(desk.now + FAULT_PAUSE_MS);
            }
        }
    }

    /// The verdict is still owed, so the check begins again.
    pub fn on_evicted(&mut self, desk: &Desk, owner: Owner) {
        if let Some(job) = self.jobs.values_mut().find(|job| job.owner() == owner) {
            job.phase = Phase::Resting(desk.now + FAULT_PAUSE_MS);
        }
    }

    pub fn on_recorded(&mut self, block: &BlockId) {
        if self.jobs.get(block).is_some_and(|job| matches!(job.phase, Phase::Recording)) {
            self.jobs.remove(block);
        }
    }

    pub fn on_tick(&mut self, desk: &mut Desk) {
        for job in self.jobs.values_mut() {
            let fits = desk.scheduler.has_room_for(job.owed.pending.header.body.bundle_bytes);
            match &mut job.phase {
                Phase::Fetching(fetch) if !desk.is_starved() => fetch.on_tick(desk),
                Phase::Resting(until) if desk.now >= *until && fits => job.fetch(desk, Vec::new()),
                _ => {}
            }
        }
        self.begin_waiting(desk);
    }
}

impl Job {
    fn owner(&self) -> Owner {
        Owner::Block(self.owed.pending.serial, self.attempt)
    }

    fn fetch(&mut self, desk: &mut Desk, sources: Vec<ValidatorIndex>) {
        let disputed = self.owed.share == Share::Dispute;
        let purpose = if disputed { Purpose::Dispute } else { Purpose::Approval };
        let header = self.owed.pending.header.body.clone();
        self.phase_began_at = desk.now;
        self.phase = Phase::Fetching(Box::new(Fetch::start(desk, header, purpose, sources)));
    }

    fn record(&mut self, desk: &mut Desk, verdict: Verdict) {
        desk.meters.done("checked");
        desk.meters.judging.took(desk.now - self.phase_began_at);
        self.phase = Phase::Recording;
        desk.chore(Chore::Record(self.owed.pending.id, verdict));
    }
}

/// A few reliable validators who have checked a small block, and so should have it whole.
fn whole_sources(desk: &Desk, pending: &Pending) -> Vec<ValidatorIndex> {
    if !desk.fetched_whole(pending.header.body.bundle_bytes as usize) {
        return Vec::new();
    }
    let checked = pending.backers.into_iter().chain(pending.approvers());
    let reliable = |&peer: &ValidatorIndex| desk.peers.repute(peer, desk.now) <= Repute::Absent;
    let mut sources: Vec<_> = checked.filter(reliable).collect();
    // Each checker has its own order, to spread the load.
    sources.sort_by_cached_key(|peer| Digest::of("source", &(pending.serial, desk.me, peer)));
    sources.dedup();
    sources.truncate(WHOLE_SOURCES);
    sources
}
