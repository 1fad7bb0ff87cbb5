//! R24: when a validator casts a quick vote.

use super::{certificates::Certificates, jobs::QuickJob};
use crate::{
    approval::checking::Checker,
    context::{Context, HeightAnswer},
    disk::locks::Locked,
    wire::Message,
};
use lattice_net::To;
use lattice_protocol::{Entry, QuickVote, Serial, Signers, ValidatorIndex, Verdict};
use lattice_relay::{GRACE_MS, Pending};
use std::collections::{BTreeMap, VecDeque};

/// A signed block cannot lapse, and this bounds how long its run has been seen to take.
const FRESH_MS: u64 = 10_000;
// So no validator signs a block that it has called late since its start.
const _: () = assert!(FRESH_MS < GRACE_MS);
/// Signers take turns to submit a certificate that its collector may have kept back.
const SUBMIT_MS: u64 = 1000;
const SUBMIT_GAP_MS: u64 = 250;

#[derive(Default)]
enum Start {
    #[default]
    Unasked,
    Asked(HeightAnswer),
    /// No earlier run has seen a block above this height. It may have called a lower one late.
    At(u64),
}

/// Whether a block and its pending ancestors can be signed. The worst of theirs counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Locked,
    /// Once their locks are synced.
    Ready,
    LacksCertificate,
    /// A quick vote rests on no state that is only settled.
    Unfinalized,
    Refused,
}

struct Lock {
    locked: Locked,
    /// An ancestor is locked without one.
    vote: Option<QuickVote>,
    submit_at: u64,
}

#[derive(Default)]
struct Askers {
    heard: Signers,
    waiting: Vec<ValidatorIndex>,
}

#[derive(Default)]
pub struct Signing {
    start: Start,
    is_doubting: bool,
    /// When the blocks below each serial had been seen, by the running clock. Only the fresh ones.
    seen: VecDeque<(Serial, u64)>,
    first_fresh: Serial,
    askers: BTreeMap<Serial, Askers>,
    locks: BTreeMap<Serial, Lock>,
}

impl Signing {
    pub fn on_state(&mut self, ctx: &mut Context) {
        let (state, newest) = (&ctx.state, self.seen.back().map_or(self.first_fresh, |it| it.0));
        if state.next_serial() > newest {
            self.seen.push_back((state.next_serial(), (ctx.running_ms)()));
        }
        self.askers.retain(|&serial, _| state.pending_at(serial).is_some());
        self.locks.retain(|&serial, _| ctx.finalized.pending_at(serial).is_some());
        self.age(ctx);
        self.follow_start(ctx);
    }

    /// The state's own ages stand still while the relay chain does.
    fn age(&mut self, ctx: &Context) {
        let now_ms = (ctx.running_ms)();
        while let Some((next, _)) = self.seen.pop_front_if(|it| it.1 + FRESH_MS <= now_ms) {
            self.first_fresh = next;
        }
    }

    pub fn follow_start(&mut self, ctx: &mut Context) {
        match &self.start {
            Start::Unasked if !ctx.may_sign() => {}
            Start::Unasked if (ctx.started_at_genesis)() => self.start = Start::At(0),
            Start::Unasked => self.start = Start::Asked((ctx.ask_height)()),
            Start::Asked(_) | Start::At(_) => {}
        }
        if let Start::Asked(answer) = &self.start
            && let Some(height) = answer()
        {
            self.start = Start::At(height);
        }
        if let Start::At(height) = self.start
            && ctx.locks.are_all_in_doubt()
            && !std::mem::replace(&mut self.is_doubting, true)
        {
            ctx.job(QuickJob::DoubtUpTo(height));
        }
    }

    pub fn on_doubted(&mut self) {
        self.is_doubting = false;
    }

    /// Each backer is answered once.
    pub fn on_ask(&mut self, serial: Serial, backer: ValidatorIndex) {
        let askers = self.askers.entry(serial).or_default();
        askers.waiting.extend(askers.heard.insert(backer).then_some(backer));
    }

    fn own_standing(
        &self,
        ctx: &Context,
        block: &Pending,
        known: (&Certificates, &Checker),
    ) -> Standing {
        let is_accused = block.dispute.is_some() || (ctx.has_seen_accused)(&block.id);
        let is_suspect = known.1.suspects(&block.id)
            || ctx.signer.recall(block.id).is_some_and(|own| own.verdict() == Verdict::Invalid);
        let is_fresh = matches!(self.start, Start::At(height) if block.height > height)
            && block.serial >= self.first_fresh
            && ctx.state.age_ms(block) < FRESH_MS;
        match () {
            () if is_accused || is_suspect => Standing::Refused,
            () if self.locks.contains_key(&block.serial) => Standing::Locked,
            () if !is_fresh || ctx.found_late.contains(&block.serial) => Standing::Refused,
            () if block.height > ctx.finalized.height()
                || self.awaits_parents_ruling(ctx, block) =>
            {
                Standing::Unfinalized
            }
            () if block.approved || known.0.get(block.serial).is_some() => Standing::Ready,
            () => Standing::LacksCertificate,
        }
    }

    /// Whether the parent has no lock here, and is final only in a state that is settled.
    fn awaits_parents_ruling(&self, ctx: &Context, block: &Pending) -> bool {
        ctx.finalized.pending_block(&block.header.body.parent).is_some_and(|parent| {
            ctx.state.pending_at(parent.serial).is_none()
                && !self.locks.contains_key(&parent.serial)
        })
    }

    /// Locks and signs what it can. Gives the blocks whose certificates it wants.
    pub fn act(
        &mut self,
        ctx: &mut Context,
        certificates: &Certificates,
        checker: &Checker,
    ) -> Vec<Serial> {
        self.age(ctx);
        let state = ctx.state.clone();
        let asked = self.askers.iter().filter(|(_, it)| !it.waiting.is_empty());
        let asked = Vec::from_iter(asked.filter_map(|(&serial, _)| state.pending_at(serial)));
        // A pending block's parent is pending or final, and has a lower serial.
        let parent = |block: &Pending| state.pending_block(&block.header.body.parent);
        let mut blocks = BTreeMap::new();
        for &block in &asked {
            let line = std::iter::successors(Some(block), |it| parent(it));
            line.take_while(|it| blocks.insert(it.serial, *it).is_none()).count();
        }
        let (mut standings, mut wanted, mut batch) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (serial, block) in blocks {
            let own = self.own_standing(ctx, block, (certificates, checker));
            let all = parent(block).map_or(own, |parent| own.max(standings[&parent.serial]));
            standings.insert(serial, all);
            match (own, all) {
                (Standing::Ready, Standing::Ready) => {
                    batch.push((block.id, certificates.get(serial).cloned()));
                }
                (Standing::LacksCertificate, Standing::LacksCertificate) => wanted.push(serial),
                _ => {}
            }
        }
        for block in asked {
            match standings[&block.serial] {
                Standing::Locked => self.answer(ctx, block.serial),
                Standing::Refused => {
                    ctx.meters.dropped("quick_vote_refused");
                    self.askers.entry(block.serial).or_default().waiting.clear();
                }
                Standing::Ready | Standing::LacksCertificate | Standing::Unfinalized => {}
            }
        }
        // Those that become ready during a sync share the next.
        if ctx.locks.unsynced.is_empty() && !batch.is_empty() {
            ctx.locks.unsynced.extend(batch.iter().map(|(block, _)| *block));
            ctx.job(QuickJob::Lock(batch));
        }
        wanted
    }

    fn answer(&mut self, ctx: &mut Context, serial: Serial) {
        let Some((lock, askers)) = self.locks.get_mut(&serial).zip(self.askers.get_mut(&serial))
        else {
            return;
        };
        let vote = *lock.vote.get_or_insert_with(|| {
            ctx.meters.done("quick_vote");
            tracing::debug!(target: "lattice::block", block = %lock.locked.block(), "quick vote sent");
            ctx.signer.quick_vote(&lock.locked)
        });
        ctx.send(To::Some(std::mem::take(&mut askers.waiting)), &Message::QuickVote(vote));
    }

    pub fn on_locked(&mut self, ctx: &mut Context, all: Vec<Locked>) {
        ctx.locks.unsynced.clear();
        for locked in all {
            let Some(block) = ctx.finalized.pending_block(&locked.block()) else { continue };
            let turn = ctx.thresholds().chunk_of(&block.id, ctx.me) as u64;
            let submit_at = ctx.now + SUBMIT_MS + turn * SUBMIT_GAP_MS;
            self.locks.insert(block.serial, Lock { locked, vote: None, submit_at });
        }
    }

    pub fn submit_overdue(&mut self, ctx: &mut Context, certificates: &Certificates) {
        let now = ctx.now;
        for (&serial, lock) in self.locks.iter_mut().filter(|(_, lock)| now >= lock.submit_at) {
            lock.submit_at = u64::MAX;
            let lacks_it = ctx.state.pending_at(serial).is_some_and(|block| !block.approved);
            if let Some(certified) = certificates.get(serial).filter(|_| lacks_it) {
                ctx.meters.done("submitted_as_signer");
                ctx.submit(Entry::Certificate(certified.certificate.clone()));
            }
        }
    }
}
