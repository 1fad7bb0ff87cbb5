//! The quick proof (R24): a quorum signs an approved block at once, off the relay chain.
//!
//! A collector gives its certificate to the block's backers. If a client waits there, they show it to
//! everybody, and add up the votes. Whatever fails here, the relay chain's own proof still comes.

mod certificates;
mod gathering;
pub mod jobs;
mod signing;
#[cfg(test)]
mod starved_tests;
#[cfg(test)]
mod tests;

use super::{checking::Checker, draw::Beacons};
use crate::{context::Context, wire::Message};
use certificates::Certificates;
use gathering::Gathering;
pub use gathering::Waiter;
use jobs::QuickDone;
use lattice_protocol::{ApprovalCertificate, BlockId, MAX_VALIDATORS, ValidatorIndex};
use signing::Signing;
use std::{
    collections::BTreeMap,
    mem::{replace, take},
};

/// All peers together can have about so many messages kept that came before their blocks.
const EARLY: usize = 4 * MAX_VALIDATORS;

#[derive(Default)]
pub struct Quick {
    certificates: Certificates,
    signing: Signing,
    gathering: Gathering,
    /// With whether each asks for a vote.
    early: BTreeMap<ValidatorIndex, Vec<(ApprovalCertificate, bool)>>,
    finalized_height: u64,
    has_news: bool,
}

impl Quick {
    pub fn on_state(&mut self, ctx: &mut Context) {
        self.certificates.on_state(ctx);
        self.signing.on_state(ctx);
        self.gathering.on_state(ctx);
        for (from, all) in take(&mut self.early) {
            all.into_iter().for_each(|(it, asks)| self.on_certificate(ctx, from, it, asks));
        }
        self.has_news = true;
    }

    pub fn on_tick(&mut self, ctx: &mut Context) {
        self.signing.follow_start(ctx);
        self.signing.submit_overdue(ctx, &self.certificates);
        self.gathering.forget_the_impatient();
    }

    pub fn on_drawn(&mut self) {
        self.has_news = true;
    }

    pub fn on_waiter(&mut self, ctx: &Context, block: BlockId, waiter: Waiter) {
        self.gathering.on_waiter(ctx, block, waiter);
        self.has_news = true;
    }

    pub fn on_message(&mut self, ctx: &mut Context, from: ValidatorIndex, message: Message) {
        match message {
            Message::ToBackers(certificate) => self.on_certificate(ctx, from, certificate, false),
            Message::AskQuickVote(certificate) => self.on_certificate(ctx, from, certificate, true),
            Message::QuickVote(vote) => self.gathering.on_vote(ctx, from, &vote),
            other => other.misrouted(),
        }
    }

    /// Only a block's backers take collectors' certificates, and only they may ask for votes.
    fn on_certificate(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        certificate: ApprovalCertificate,
        asks: bool,
    ) {
        let (serial, thresholds) = (certificate.approvals.serial, ctx.thresholds());
        if certificate.assignments.len() > thresholds.faulty() + 1
            || !certificate.approvals.signers.fits(thresholds)
        {
            return ctx.meters.dropped("stray_certificate");
        }
        if serial >= ctx.state.next_serial() {
            let early = self.early.entry(from).or_default();
            return early
                .extend((early.len() < EARLY / thresholds.size()).then_some((certificate, asks)));
        }
        let Some(block) = ctx.state.pending_at(serial) else { return };
        if !block.backers.contains(if asks { &from } else { &ctx.me }) {
            return ctx.meters.dropped("stray_certificate");
        }
        self.certificates.offer(from, certificate);
        if asks {
            self.signing.on_ask(serial, from);
            tracing::debug!(target: "lattice::block", block = %block.id, "asked for a quick vote");
        }
        self.has_news = true;
    }

    pub fn on_done(&mut self, ctx: &mut Context, done: QuickDone) {
        match done {
            QuickDone::Verified(all) => self.certificates.on_verified(ctx, all),
            QuickDone::Locked(all) => self.signing.on_locked(ctx, all),
            QuickDone::Doubted => self.signing.on_doubted(),
            QuickDone::Summed(block, result) => self.gathering.on_summed(ctx, block, result),
        }
        self.has_news = true;
    }

    /// Call after each batch of events.
    pub fn settle(&mut self, ctx: &mut Context, beacons: &Beacons, checker: &Checker) {
        self.has_news |=
            replace(&mut self.finalized_height, ctx.finalized.height()) < ctx.finalized.height();
        self.has_news |= self.certificates.is_due(ctx);
        // The proof saves time by spending CPU, as a quick pace does. A full machine spares both while it keeps up.
        if !take(&mut self.has_news) || !ctx.synced() || ctx.leads_slowly() {
            return;
        }
        let mut wanted = self.gathering.show(ctx, &self.certificates);
        wanted.extend(self.signing.act(ctx, &self.certificates, checker));
        self.certificates.verify(ctx, beacons, wanted);
    }
}
