//! Turning the engine's finalizations into the validator's updates, and its mode.

use super::{Importer, Origin, pull::Need, tree::ImportStep};
use crate::{Mode, Update, archiver::Delivery, engine::Standing};
use lattice_net::Runtime;
use lattice_protocol::{Digest, Entry, FinalityCertificate, Finalization, Nonce, Signed};
use std::sync::Arc;

/// Finalizations whose blocks are not here yet. The newest is enough; others shorten the finality
/// certificates.
const MAX_FINALIZATIONS: usize = 64;
/// A validator is behind when this many final heights are not applied.
const SLACK_HEIGHTS: u64 = 4;
/// The tip stops while this many deliveries wait for the archiver.
const MAX_DELIVERIES: usize = 4;

impl<E: Runtime> Importer<E> {
    pub(super) fn on_finalization(&mut self, view: u64, block: Digest, signed: Finalization) {
        if view > self.final_view {
            (self.final_view, self.final_block) = (view, block);
        }
        if block == self.tree.tip.digest {
            self.applied_view = self.applied_view.max(view);
        } else if view > self.applied_view {
            self.finalizations.insert(view, (block, signed));
            if self.finalizations.len() > MAX_FINALIZATIONS {
                self.finalizations.pop_first();
            }
            self.stuck_ms.get_or_insert(self.context.monotonic_ms());
        }
    }

    pub(super) fn learn(
        &mut self,
        FinalityCertificate { headers, finalization }: FinalityCertificate,
    ) {
        let parsed = finalization.parsed(&self.ctx.shared.validator_set);
        let view = parsed.map_or(0, |it| it.proposal.round.view().get());
        if let Some(header) = headers.last().filter(|_| view > self.final_view) {
            self.engine.finalized(&finalization);
            self.on_finalization(view, header.digest(), finalization);
        }
    }

    pub(super) fn finalize(&mut self) {
        // It still reads its own disk to the end, to serve what that has.
        if self.ctx.shared.is_halted() && self.catch_up.replayed {
            return;
        }
        let applied_view = self.applied_view;
        self.finalizations.retain(|&view, (block, finalization)| {
            let height = self.tree.add_certificate(block, finalization);
            self.catch_up.known = self.catch_up.known.max(height.unwrap_or(0));
            view > applied_view && height.is_none()
        });
        // Only a block shows how far behind we are, and on a quick network the newest changes before
        // its pull has begun. So one more is wanted until it has come.
        if let Some((&newest, _)) = self.finalizations.last_key_value() {
            if !self.finalizations.contains_key(&self.pulled_view) {
                self.pulled_view = newest;
            }
            for view in [self.pulled_view, newest] {
                self.pulls.want(self.finalizations[&view].0, Need::Notarized);
            }
        }
        while self.deliveries.len() < MAX_DELIVERIES
            && let Some((finalized, block)) = self.tree.finalize_next()
        {
            let (view, height) = (block.header.view, block.header.height);
            tracing::debug!(target: "lattice::view", view, height, "finalized");
            self.deliveries.push_back(Delivery::Final(Arc::new(finalized), block.bytes.clone()));
            self.server.keep_final(block);
            self.on_new_tip();
        }
        let Some(certified) = self.tree.lowest_certified() else { return };
        match self.reach(certified) {
            ImportStep::Past => {
                let seal = self.tree.get(&certified).and_then(|it| it.finality_certificate.clone());
                self.ctx.shared.halt(seal.expect("it is certified"));
            }
            ImportStep::Invalid => self.fail(format!(
                "a quorum finalized relay block {certified}, which is not valid on top of this \
                 validator's log: its software differs from theirs, or over a third is faulty"
            )),
            _ => {}
        }
    }

    pub(super) fn on_new_tip(&mut self) {
        self.settle_tip();
        let (now_ms, tip) = (self.ctx.now_ms, &self.tree.tip);
        let view = if self.final_block == tip.digest { self.final_view } else { tip.view() };
        self.applied_view = self.applied_view.max(view);
        self.stuck_ms = (self.final_view > self.applied_view).then_some(now_ms);
        self.catch_up.known = self.catch_up.known.max(tip.height());
        self.relay_clock.note_final(tip.state.time_ms(), now_ms);
        self.entries.prune(&self.ctx, &tip.state);
        if self.ctx.shared.schedule.lock().follow(&tip.state) {
            self.ctx.shared.counters.reshuffles.inc();
        }
        self.again = true;
        // A power cut can keep a finalization in the archive and not in the record. Only the engine
        // spreads it, and peers that lack it may disagree with us on every leader.
        if let Some(certificate) = &tip.finality_certificate
            && tip.view() > self.final_view
        {
            self.engine.finalized(&certificate.finalization);
        }
        // R12. Only the certificate's view is sure not to have been skipped before the nonce
        // existed. The header's may be earlier, if the block was proposed again.
        let certificate = tip.finality_certificate.as_ref().filter(|_| self.nonce.is_some());
        if let Some(certificate) = certificate.and_then(|finality_certificate| {
            finality_certificate.finalization.parsed(&self.ctx.shared.validator_set)
        }) && self
            .nonce
            .take_if(|it| tip.state.nonce(self.ctx.shared.me) == Some(it.nonce))
            .is_some()
        {
            self.engine.unfence(certificate.proposal.round.view().get());
        }
        // An earlier run of this validator has used the number.
        if self.nonce.as_ref().is_some_and(|it| it.number <= tip.state.nonce_number(it.validator)) {
            self.submit_nonce();
        }
    }

    pub(super) fn on_standing(&mut self, standing: Standing) {
        self.standing = standing;
        if standing == Standing::Fenced {
            self.submit_nonce();
        }
    }

    fn submit_nonce(&mut self) {
        let mut nonce = Digest::ZERO;
        self.context.fill_bytes(&mut nonce.0);
        // A disk image cannot repeat the clock, even if it repeats the random numbers.
        let nonce = Digest::of("nonce", &(nonce, lattice_net::now_ms(&self.context)));
        let validator = self.ctx.shared.me;
        let number = self.tree.tip.state.nonce_number(validator).saturating_add(1);
        let body = Nonce { validator, number, nonce };
        self.nonce = Some(body.clone());
        self.entries.submit(
            &self.ctx,
            Entry::Nonce(Signed::new(&self.ctx.shared.validator_set, &self.identity, body)),
            Origin::Own,
        );
    }

    fn is_behind(&mut self) -> bool {
        let (tip, known) = (&self.tree.tip, self.catch_up.known);
        if self.mode != Mode::Voting {
            let unapplied = known > tip.height() || self.final_view > self.applied_view;
            return !self.catch_up.replayed || unapplied;
        }
        let too_long_ms =
            self.stuck_ms.map(|since_ms| since_ms + self.ctx.shared.timing.leader_timeout_ms);
        let far = known > tip.height() + SLACK_HEIGHTS;
        self.ctx.wake_at(too_long_ms.unwrap_or(u64::MAX));
        far || too_long_ms.is_some_and(|at_ms| at_ms <= self.ctx.now_ms)
    }

    pub(super) fn update_mode(&mut self) {
        let mode = match self.standing {
            _ if self.ctx.shared.is_halted() => Mode::Halted,
            Standing::Starting => Mode::Starting,
            Standing::Fenced => Mode::Fenced,
            Standing::Signing(_) => match self.is_behind() {
                true => Mode::Behind,
                false => Mode::Voting,
            },
        };
        if mode != self.mode {
            tracing::info!(?mode, height = self.tree.tip.height(), "the log's mode has changed");
            self.mode = mode;
            self.ctx.shared.schedule.lock().fit_to_lead = mode == Mode::Voting;
            self.engine.wake();
            self.deliveries.push_back(Delivery::Update(Update::Mode(mode)));
        }
    }
}
