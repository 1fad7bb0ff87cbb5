//! A backer's part: while a client waits, it asks everybody for a quick vote, and adds them up.
//!
//! Collectors could do so a hop sooner. But they are checkers too, and their links are then full.

use super::{certificates::Certificates, jobs::QuickJob};
use crate::{context::Context, recent::Recent, wire::Message};
use lattice_net::To;
use lattice_protocol::{
    BlockId, QuickProof, QuickVote, QuickVotes, Serial, Sifted, ValidatorIndex,
};
use std::collections::{BTreeMap, BTreeSet};
use tokio::sync::oneshot;

const PROOFS_KEPT: usize = 1024;

/// It is dropped if this validator will have no proof.
pub type Waiter = oneshot::Sender<QuickProof>;

#[derive(Default)]
struct Wait {
    /// Whoever takes the clients' requests bounds these.
    waiters: Vec<Waiter>,
    was_included: bool,
    /// Once everybody has been asked.
    votes: Option<QuickVotes>,
    is_summing: bool,
}

pub struct Gathering {
    waits: BTreeMap<BlockId, Wait>,
    proofs: Recent<BlockId, QuickProof>,
}

impl Default for Gathering {
    fn default() -> Self {
        Self { waits: BTreeMap::new(), proofs: Recent::new(PROOFS_KEPT) }
    }
}

impl Wait {
    fn may_succeed(&mut self, ctx: &Context, block: &BlockId) -> bool {
        let pending = ctx.state.pending_block(block);
        self.was_included |= pending.is_some();
        pending
            .map_or(!self.was_included, |it| it.backers.contains(&ctx.me) && it.dispute.is_none())
    }

    fn sum(&mut self, ctx: &mut Context) {
        let enough = |it: &&QuickVotes| it.signatures.count() >= ctx.thresholds().quorum();
        if let Some(votes) = self.votes.as_ref().filter(enough).filter(|_| !self.is_summing) {
            self.is_summing = true;
            ctx.job(QuickJob::Sum(Box::new(votes.clone())));
        }
    }
}

impl Gathering {
    pub fn on_waiter(&mut self, ctx: &Context, block: BlockId, waiter: Waiter) {
        if let Some(proof) = self.proofs.get(&block) {
            return drop(waiter.send(proof.clone()));
        }
        let mut wait = self.waits.remove(&block).unwrap_or_default();
        wait.waiters.retain(|other| !other.is_closed());
        wait.waiters.push(waiter);
        if wait.may_succeed(ctx, &block) {
            self.waits.insert(block, wait);
        }
    }

    pub fn on_state(&mut self, ctx: &Context) {
        self.waits.retain(|block, wait| wait.may_succeed(ctx, block));
    }

    pub fn forget_the_impatient(&mut self) {
        self.waits.retain(|_, wait| {
            wait.waiters.retain(|waiter| !waiter.is_closed());
            !wait.waiters.is_empty() || wait.votes.is_some()
        });
    }

    /// Asks for the votes that it can. Gives the blocks whose certificates it wants.
    pub fn show(&mut self, ctx: &mut Context, certificates: &Certificates) -> BTreeSet<Serial> {
        let (state, mut wanted) = (ctx.state.clone(), BTreeSet::new());
        let unasked = self.waits.iter_mut().filter(|(_, it)| it.was_included && it.votes.is_none());
        for (block, wait) in unasked.filter_map(|(id, it)| Some((state.pending_block(id)?, it))) {
            let Some(certified) = certificates.get(block.serial) else {
                wanted.insert(block.serial);
                continue;
            };
            wait.votes = Some(QuickVotes::new(block.header.body.clone()));
            tracing::debug!(target: "lattice::block", block = %block.id, "quick votes asked for");
            let everybody = To::Some(ctx.thresholds().indices().collect());
            ctx.send(everybody, &Message::AskQuickVote(certified.certificate.clone()));
        }
        wanted
    }

    pub fn on_vote(&mut self, ctx: &mut Context, from: ValidatorIndex, vote: &QuickVote) {
        let wait = self.waits.get_mut(&vote.block).filter(|_| !ctx.peers.has_forged(from));
        if let Some(wait) = wait
            && let Some(votes) = &mut wait.votes
        {
            votes.add(from, vote);
            wait.sum(ctx);
        }
    }

    pub fn on_summed(
        &mut self,
        ctx: &mut Context,
        block: BlockId,
        result: Result<Box<QuickProof>, Sifted>,
    ) {
        match result {
            Ok(proof) => {
                ctx.meters.done("quick_proof");
                tracing::debug!(target: "lattice::block", %block, "proven");
                let waiters = self.waits.remove(&block).into_iter().flat_map(|wait| wait.waiters);
                waiters.for_each(|waiter| drop(waiter.send(QuickProof::clone(&proof))));
                self.proofs.insert(block, *proof, 1);
            }
            Err(sifted) => {
                sifted.bad.iter().for_each(|_| ctx.meters.dropped("bad_quick_vote"));
                ctx.peers.note_forgers(&sifted.bad);
                let Some(wait) = self.waits.get_mut(&block) else { return };
                // Good votes fail as a sum only if liars' keys cancel, and would do so for ever.
                if wait.votes.as_mut().is_some_and(|votes| votes.signatures.learn(&sifted)) {
                    wait.is_summing = false;
                    wait.sum(ctx);
                }
            }
        }
    }
}
