//! The core, and the little that the edge keeps beside it.

use crate::log::Staged;
use lattice_http::{
    Code, Problem,
    wire::{BlockStatus, ChainInfo, Stage},
};
use lattice_producer::{Batch, Place, PostId, Producer, Record, Ticket, deliver::Links};
use lattice_protocol::{BlockId, ChainName, Digest, Proof, RulingKind};
use std::{
    any::Any,
    collections::{BTreeMap, VecDeque},
    time::Instant,
};
use tokio::sync::{broadcast, oneshot};

/// Readers' proofs that are remembered. The oldest make room.
const REMEMBERED: usize = 512;
/// Nearly every proof has one relay header. A liar can add all later ones, and it stays genuine.
const MOST_KEPT_HEADERS: usize = 16;

#[allow(clippy::large_enum_variant, reason = "it is passed once, and never stored")]
pub(crate) enum Reply {
    Taken(BlockStatus),
    Placed(Place),
}

/// A post that the core has not answered. It stays there if its team hangs up.
pub(crate) struct Waiter {
    pub reply: oneshot::Sender<Result<Reply, Problem>>,
    pub bundle: (Digest, Staged),
    /// Its share of the gateway's limits.
    pub _room: Box<dyn Any + Send + Sync>,
}

#[derive(Default)]
pub(crate) struct Counts {
    pub accepted: u64,
    pub finalized: u64,
    pub dead: u64,
    pub turned_away: u64,
}

pub(crate) struct State {
    pub core: Producer,
    pub(super) links: Links,
    tickets: Ticket,
    waiters: BTreeMap<Ticket, Waiter>,
    /// The posts that go on: since when in this run, and the stage that event streams were last given.
    going: BTreeMap<PostId, (Instant, Stage)>,
    proofs: VecDeque<Proof>,
    /// Batches that the log has yet to sync.
    pub unsynced: usize,
    /// Pieces of other disk work that have failed, and are being tried again.
    pub disk_faults: usize,
    /// The size of a bundle that could not be written. Posts are still tried, since less may fit.
    pub unwritten: Option<usize>,
    pub counts: Counts,
}

fn is_short(proof: &&Proof) -> bool {
    proof.finality_certificate.headers.len() <= MOST_KEPT_HEADERS
}

impl State {
    pub fn new(core: Producer) -> Self {
        let (links, waiters, going, proofs, counts) = Default::default();
        let (tickets, unsynced, disk_faults, unwritten) = Default::default();
        Self {
            core,
            links,
            tickets,
            waiters,
            going,
            proofs,
            unsynced,
            disk_faults,
            unwritten,
            counts,
        }
    }

    /// Posts of one bundle share its file.
    pub fn add(&mut self, mut waiter: Waiter) -> Ticket {
        waiter.bundle.1 = self.staged(waiter.bundle.0).unwrap_or(waiter.bundle.1);
        self.tickets += 1;
        self.waiters.insert(self.tickets, waiter);
        self.tickets
    }

    pub(super) fn reply(&mut self, ticket: Ticket, reply: Result<Reply, Problem>) {
        _ = self.waiters.remove(&ticket).expect("a post gets one reply").reply.send(reply);
    }

    pub(super) fn staged(&self, bundle: Digest) -> Option<Staged> {
        self.waiters.values().find(|it| it.bundle.0 == bundle).map(|it| it.bundle.1.clone())
    }

    pub(super) fn staged_for(&self, batch: &Batch) -> BTreeMap<Digest, Staged> {
        let staged = |record: &Record| match record {
            Record::Bundle { bundle, .. } => Some((bundle.hash(), self.staged(bundle.hash())?)),
            _ => None,
        };
        batch.records.iter().filter_map(staged).collect()
    }

    pub(super) fn note(&mut self, status: BlockStatus, stages: &broadcast::Sender<BlockStatus>) {
        let (post, stage) = (PostId::of(&status.header), status.stage);
        let known = self.going.remove(&post);
        if !stage.is_end() {
            self.going.insert(post, (known.map_or_else(Instant::now, |it| it.0), stage));
        }
        let (block, number, counts) = (status.id, status.number, &mut self.counts);
        match (known.map(|it| it.1), stage) {
            (None, stage) if stage.is_end() => {}
            // The first pass tells of all that a start has found.
            (None, _) => {
                counts.accepted += u64::from(self.core.proven().is_some());
                tracing::debug!(target: "lattice::block", %block, number, "accepted");
            }
            (Some(_), Stage::Final) => counts.finalized += 1,
            (Some(_), stage) if stage.is_end() => {
                counts.dead += u64::from(stage != Stage::Expired);
                let why = status.reason.as_deref().unwrap_or_default();
                tracing::warn!(target: "lattice::block", %block, number, why, "ended without a proof");
            }
            (Some(before), Stage::Included) if before < Stage::Saved => {
                tracing::debug!(target: "lattice::block", %block, "saved");
                _ = stages.send(BlockStatus::new(&status.header, Stage::Saved));
            }
            (Some(before), _) if before == stage => return,
            _ => {}
        }
        tracing::debug!(target: "lattice::block", %block, "{stage}");
        // Final blocks have events of their own.
        if stage != Stage::Final {
            _ = stages.send(status);
        }
    }

    /// How many posts go on, and how long the oldest has.
    pub fn waiting(&self) -> (usize, f64) {
        let longest = self.going.values().map(|it| it.0.elapsed()).max();
        (self.going.len(), longest.unwrap_or_default().as_secs_f64())
    }

    /// How many must be included before a block with this number.
    pub fn ahead_of(&self, number: u64) -> usize {
        self.going
            .iter()
            .filter(|(post, it)| post.number < number && it.1 < Stage::Included)
            .count()
    }

    pub fn terms(&self) -> Result<&ChainInfo, Problem> {
        let unknown =
            || self.core.readiness(0).err().unwrap_or(Code::NotSynced.because("it starts"));
        self.core.proven().map(|it| &it.chain).ok_or_else(unknown)
    }

    /// Whether its post is in the queue, and has not come so far.
    pub fn is_before(&self, id: BlockId, stage: Stage) -> bool {
        self.core.stage(id).is_some_and(|own| own < stage && !own.is_end())
    }

    pub fn goes_on(&self, id: BlockId) -> bool {
        self.is_before(id, Stage::Final)
    }

    /// A long proof is not kept, so the next reader gets another validator's.
    pub fn keep(&mut self, proof: &Proof) {
        if is_short(&proof) && self.proof(proof.ruling.block).is_none() {
            self.proofs.push_back(proof.clone());
            self.proofs.drain(..self.proofs.len().saturating_sub(REMEMBERED));
        }
    }

    pub fn proof(&self, id: BlockId) -> Option<&Proof> {
        let own = self.core.header(id).and_then(|it| self.core.final_proof(it.number));
        own.filter(is_short).into_iter().chain(&self.proofs).find(|it| it.ruling.block == id)
    }

    pub fn final_proof(&self, chain: &ChainName, number: u64) -> Option<&Proof> {
        let own = self.core.final_proof(number).filter(is_short);
        own.into_iter().chain(self.proofs.iter().rev()).find(|Proof { header, ruling, .. }| {
            (header.number, &header.chain, ruling.kind) == (number, chain, RulingKind::Final)
        })
    }
}
