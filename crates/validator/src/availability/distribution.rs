//! A backer gives out one block's chunks, and turns the availability votes into a saved
//! certificate.
//!
//! The backers split the validators between them, and every availability vote goes to all of them.
//! When the votes are late, each sends a chunk to whoever it has no vote from.

use crate::{
    context::{Context, Job},
    wire::{ChunkDelivery, Message},
};
use lattice_erasure::Encoding;
use lattice_net::To;
use lattice_policy::hedge::Timeout;
use lattice_protocol::{
    AvailabilityVote, AvailabilityVotes, BlockId, SavedCertificate, Sifted, SignedHeader, Signers,
    ValidatorIndex,
};
use std::{iter::repeat_n, sync::Arc};

/// A gap this long in the relay chain was an outage, and the wait before resending has grown for
/// nothing.
const OUTAGE_MS: u64 = 4000;
/// Aggregating again costs each backer what it saves about fifteen validators.
const REAGGREGATE_FROM_VALIDATORS: usize = 64;
const MOST_REAGGREGATIONS: u8 = 2;

pub struct Distribution {
    header: SignedHeader,
    block: BlockId,
    /// Dropped after the last cover.
    encoding: Option<Arc<Encoding>>,
    backers: Vec<ValidatorIndex>,
    availability_votes: AvailabilityVotes,
    /// Those who signed for any period.
    heard: Signers,
    certifying: bool,
    /// How many availability votes there were at the last tick, and how often the certificate was
    /// aggregated again.
    ticked_availability_votes: usize,
    reaggregations: u8,
    saved: Option<SavedCertificate>,
    began_at: u64,
    /// When chunks were last sent, or the block was saved.
    waiting_since: u64,
    timeout: Timeout,
    resends: u32,
    /// Relay time at the last tick.
    relay_ms: u64,
}

impl Distribution {
    /// `backers` is in the producer's order, and includes this validator.
    pub fn start(
        ctx: &mut Context,
        header: SignedHeader,
        encoding: Arc<Encoding>,
        backers: Vec<ValidatorIndex>,
    ) -> Self {
        let block = header.body.id();
        let distribution = Self {
            header,
            block,
            encoding: Some(encoding),
            backers,
            availability_votes: AvailabilityVotes::new(block, ctx.state.period()),
            heard: Signers::default(),
            certifying: false,
            ticked_availability_votes: 0,
            reaggregations: 0,
            saved: None,
            began_at: ctx.now,
            waiting_since: ctx.now,
            timeout: timeout(ctx, 0, 0),
            resends: 0,
            relay_ms: ctx.state.time_ms(),
        };
        // Nobody need wait to find out that a backer without a connection sends nothing.
        let mut is_mine = Vec::new();
        for (&backer, share) in distribution.backers.iter().zip(ctx.policy.distribution_shares) {
            is_mine.extend(repeat_n(backer == ctx.me || !ctx.peers.connected(backer), share));
        }
        distribution.send(ctx, |holder| is_mine[usize::from(holder) % is_mine.len()]);
        distribution
    }

    pub fn saved(&self) -> Option<&SavedCertificate> {
        self.saved.as_ref()
    }

    pub fn period(&self) -> u64 {
        self.availability_votes.period()
    }

    /// Whether it still holds the chunks.
    pub fn is_active(&self) -> bool {
        self.encoding.is_some()
    }

    fn send(&self, ctx: &mut Context, to: impl Fn(ValidatorIndex) -> bool) {
        let Some(encoding) = &self.encoding else { return };
        let thresholds = ctx.thresholds();
        for holder in thresholds.indices().filter(|&holder| to(holder)) {
            if ctx.peers.connected(holder) {
                let delivery = ChunkDelivery {
                    header: self.header.clone(),
                    period: self.period(),
                    backers: self.backers.clone(),
                    chunk: encoding.chunk(thresholds.chunk_of(&self.block, holder)),
                };
                ctx.send(To::One(holder), &Message::ChunkDelivery(Box::new(delivery)));
            }
        }
    }

    pub fn on_availability_vote(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        availability_vote: &AvailabilityVote,
    ) {
        let first = self.heard.insert(from);
        self.availability_votes.add(from, availability_vote);
        if ctx.peers.has_forged(from) {
            self.availability_votes.signatures.defer(from);
        }
        if self.saved.is_some() {
            return self.certify(ctx);
        }
        if first {
            self.timeout.on_answer(ctx.now - self.waiting_since);
        }
        if availability_vote.period == self.period() {
            self.certify(ctx);
        } else if first {
            // Another backer was on the other side of a period's end.
            ctx.send(
                To::One(from),
                &Message::AskAvailabilityVote { block: self.block, period: self.period() },
            );
        }
    }

    /// Makes a certificate as soon as there can be one, and again when everybody has signed.
    fn certify(&mut self, ctx: &mut Context) {
        if self.saved.is_some() {
            if self.availability_votes.signatures.count() == ctx.thresholds().size() {
                self.reaggregate(ctx);
            }
        } else if !self.certifying
            && self.availability_votes.signatures.count() >= ctx.thresholds().two_thirds()
        {
            self.certifying = true;
            ctx.job(Job::Certify(self.block, self.availability_votes.clone(), None));
        }
    }

    /// Adds the later availability votes to the certificate. Every validator must verify it, and
    /// those of one relay block that have the same signers cost a third as much.
    fn reaggregate(&mut self, ctx: &mut Context) {
        let narrow = |saved: &&SavedCertificate| {
            saved.signers.len() < self.availability_votes.signatures.count()
        };
        if let Some(saved) = self.saved.as_ref().filter(narrow)
            && ctx.thresholds().size() >= REAGGREGATE_FROM_VALIDATORS
            && self.reaggregations < MOST_REAGGREGATIONS
            && !self.certifying
            && self.is_active()
            && ctx.state.pending_block(&self.block).is_none()
        {
            (self.certifying, self.reaggregations) = (true, self.reaggregations + 1);
            ctx.job(Job::Certify(self.block, self.availability_votes.clone(), Some(saved.clone())));
        }
    }

    pub fn on_certified(&mut self, ctx: &mut Context, result: Result<SavedCertificate, Sifted>) {
        self.certifying = false;
        match result {
            Ok(saved) => {
                if self.saved.replace(saved).is_none() {
                    ctx.meters.done("saved");
                    ctx.meters.saving.took(ctx.now - self.began_at);
                    self.waiting_since = ctx.now;
                }
                self.certify(ctx);
            }
            Err(sifted) => {
                sifted.bad.iter().for_each(|_| ctx.meters.dropped("bad_receipt"));
                ctx.peers.note_forgers(&sifted.bad);
                if self.availability_votes.signatures.learn(&sifted) {
                    self.certify(ctx);
                }
            }
        }
    }

    /// `included` means that the block is on the relay chain, by whoever's certificate.
    pub fn on_tick(&mut self, ctx: &mut Context, included: bool) {
        let availability_votes = self.availability_votes.signatures.count();
        if std::mem::replace(&mut self.ticked_availability_votes, availability_votes)
            == availability_votes
            && !included
        {
            self.reaggregate(ctx);
        }
        let relay_ms = std::mem::replace(&mut self.relay_ms, ctx.state.time_ms());
        // When the relay chain moves again after an outage, enough holders are back.
        let is_back = self.relay_ms >= relay_ms + OUTAGE_MS && self.resends > 1;
        if is_back {
            self.resends = 0;
        }
        if ctx.is_loop_lagging() || self.encoding.is_none() {
            return;
        }
        let waited_ms = ctx.now - self.waiting_since;
        if self.saved.is_some() || included {
            if waited_ms >= ctx.policy.straggler_ms {
                // A chunk sent now is far cheaper than the rebuild that its holder would need later.
                self.send(ctx, |holder| !self.heard.contains(holder));
                self.encoding = None;
            }
        } else if !self.certifying && (is_back || waited_ms >= self.timeout_ms(ctx)) {
            self.resend(ctx);
        }
    }

    fn timeout_ms(&self, ctx: &Context) -> u64 {
        let is_spare = !self.backers.iter().take(2).any(|&backer| backer == ctx.me);
        if is_spare && self.resends == 0 && !self.timeout.is_measured() {
            // The first two had the bundle earlier, so their silence is probably a fault.
            2 * ctx.policy.least_timeout_ms
        } else {
            self.timeout.ms(&ctx.policy)
        }
    }

    fn resend(&mut self, ctx: &mut Context) {
        ctx.meters.done("covered");
        self.send(ctx, |one| !self.availability_votes.signatures.contains(one));
        if self.availability_votes.signatures.admit_deferred() {
            self.certify(ctx);
        }
        self.timeout = timeout(ctx, self.availability_votes.signatures.count(), self.resends);
        self.resends += 1;
        self.waiting_since = ctx.now;
    }
}

/// For the votes that are still missing. One backer's holders must be enough to show the pace, even
/// if a third of them are silent. Without such a measure, each wait is twice the one before.
fn timeout(ctx: &Context, votes: usize, resends: u32) -> Timeout {
    let missing = ctx.thresholds().two_thirds().saturating_sub(votes);
    Timeout::new(missing, missing.div_ceil(3), ctx.policy.first_timeout_ms << (1 + resends.min(8)))
}

#[cfg(test)]
mod tests;
