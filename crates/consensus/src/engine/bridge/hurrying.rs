//! Ends a stalled view early, and only a stalled one.
//!
//! Liars can make a view need every honest vote. So in a hurried view no validator gives up alone,
//! whatever the leader has told it: it [complains](crate::engine::complaints). Either that ends the
//! view for all, or many have the block, and the rest get the proposal from the collectors and pull it.

use super::*;
use crate::engine::complaints::Case;
use lattice_protocol::Signers;

/// The view that the engine is in.
#[derive(Default)]
pub(super) struct Watch {
    view: u64,
    began_ms: u64,
    patience_ms: u64,
    /// When the collectors are told of it next.
    pub due_ms: Option<u64>,
    /// Its leader is connected, and has announced itself.
    is_expected: bool,
    is_telling: bool,
    is_overdue: bool,
    /// Which collectors are told, as for a vote.
    attempt: u32,
    has_complained: bool,
    has_skipped: bool,
    is_over: bool,
}

impl<R: CryptoRng> Bridge<R> {
    /// The engine has entered `view`, and has started its own timers.
    pub(super) fn watch(&mut self, view: u64) {
        if view <= self.watched.view {
            return;
        }
        let schedule = self.shared.schedule.lock();
        let (began_ms, patience_ms) = (self.now_ms, schedule.patience_ms());
        let due_ms = schedule.is_hurried(view).then_some(began_ms + patience_ms);
        let leader = schedule.leader(view);
        let is_expected = schedule.expects(leader, view);
        let is_absent = !is_expected || self.sightings.vote(leader, view, Kind::Nullify).is_some();
        // Liars can make a view late for all but the coming leaders.
        if due_ms.is_some()
            && leader != self.shared.me
            && schedule.collectors(view, 1).contains(&self.shared.me)
        {
            self.effects.push(Effect::Send(To::One(leader), EngineMessage::Hurry { view }));
        }
        drop(schedule);
        // The first views after a start may wait for us, and show nothing about their leaders.
        let is_telling = self.watched.view > 0 && self.voice.endorses_in(view);
        self.watched = Watch {
            view,
            began_ms,
            patience_ms,
            due_ms,
            is_expected,
            is_telling,
            ..Watch::default()
        };
        self.cases = self.cases.split_off(&view.saturating_sub(NEAR_VIEWS));
        if self.is_proven(view) {
            self.report(view);
        } else if is_absent {
            self.complain(view);
        }
    }

    /// Learns from a certificate, if it is the one that ends the view.
    pub(super) fn watch_certificate(&mut self, About { view, kind, .. }: About) {
        if view >= self.watched.view && !std::mem::replace(&mut self.watched.is_over, true) {
            self.watched.due_ms = None;
            if view == self.watched.view && self.watched.is_telling {
                self.learn(kind != Kind::Nullify);
            }
        }
        // After a notarization, the engine goes on only once it has the block.
        if kind != Kind::Notarize {
            self.watch(view + 1);
        }
    }

    fn learn(&mut self, is_notarized: bool) {
        let Watch { view, began_ms, patience_ms, .. } = self.watched;
        let (mut schedule, timing) = (self.shared.schedule.lock(), self.shared.timing);
        let (is_hurried, lasted_ms) = (schedule.is_hurried(view), self.now_ms - began_ms);
        // An unhurried leader may have waited for work. The votes take about as long as the block.
        let (of_view, took_ms) = match is_hurried {
            true => (schedule.held.0, schedule.held.1.saturating_sub(began_ms)),
            false => (self.proposed.0, self.now_ms - self.proposed.1),
        };
        if is_notarized && of_view == view {
            schedule.hurry.note_arrival(took_ms);
        }
        if (is_hurried || self.is_proven(view)) && !is_notarized && lasted_ms >= patience_ms {
            self.cut_short = view;
            if patience_ms < schedule.deadline.ms() {
                schedule.hurry.note_cut_short();
            }
        }
        let is_late = self.cut_short == view || lasted_ms >= timing.late_ms();
        if is_late && schedule.deadline.ms() == timing.leader_ms() {
            schedule.hurry.note_late(view);
        }
    }

    /// Tells the collectors once our patience has run out, and more of them if nothing comes of it.
    pub(super) fn lose_patience(&mut self) {
        let Watch { view, patience_ms, is_overdue, has_complained, has_skipped, .. } = self.watched;
        if self.watched.due_ms.is_none_or(|due_ms| self.now_ms < due_ms) {
            return;
        }
        (self.watched.is_overdue, self.watched.attempt) = (true, is_overdue.into());
        self.watched.due_ms = (!is_overdue).then_some(self.now_ms + patience_ms / 2);
        self.cases.entry(view).or_default().told.clear();
        let is_held = self.shared.schedule.lock().held.0 == view;
        if has_complained || has_skipped || !is_held {
            self.watched.has_complained = false;
            self.complain(view);
            self.effects.push(Effect::Tell(News::Overdue(Some(view))));
        }
        self.report(view);
    }

    fn complain(&mut self, view: u64) {
        let schedule = self.shared.schedule.lock();
        let is_due =
            view == self.watched.view && (schedule.is_hurried(view) || self.watched.is_overdue);
        if !is_due || self.watched.has_complained || self.is_proven(view) {
            return;
        }
        let collectors = self.router.others(schedule.collectors(view, self.watched.attempt));
        drop(schedule);
        self.watched.has_complained = true;
        if self.voice.signs_in(view) {
            let signature = self.voice.complaint(view);
            self.send(vec![(collectors, EngineMessage::Complaint { view, signature })]);
            self.hear_complaint(self.shared.me, view, signature);
        }
    }

    fn is_proven(&self, view: u64) -> bool {
        self.cases.get(&view).is_some_and(Case::is_proven)
    }

    fn open_case(&mut self, view: u64) -> Option<&mut Case> {
        let is_near = view.abs_diff(self.watched.view) <= NEAR_VIEWS;
        is_near.then(|| self.cases.entry(view).or_default()).filter(|case| !case.is_proven())
    }

    pub(super) fn hear_complaint(&mut self, from: ValidatorIndex, view: u64, it: BlsSignature) {
        let set = self.shared.validator_set.clone();
        let Some(case) = self.open_case(view) else { return };
        let forgers = case.count(&set, view, (from, it));
        forgers.into_iter().for_each(|forger| self.blocks.block(forger, self.now_ms));
        if self.is_proven(view) {
            self.report(view);
        }
    }

    pub(super) fn hear_complaints(
        &mut self,
        from: ValidatorIndex,
        view: u64,
        signers: Signers,
        sum: BlsSignature,
    ) {
        let set = self.shared.validator_set.clone();
        match self.open_case(view).map(|case| case.check(&set, view, signers, sum)) {
            Some(true) => self.report(view),
            Some(false) => self.blocks.block(from, self.now_ms),
            None => {}
        }
    }

    /// A proposal at second hand.
    pub(super) fn hear_proposal(&mut self, from: ValidatorIndex, proposal: Bytes) {
        let Some(About { view, .. }) = About::read(&proposal) else { return };
        let is_first = self.open_case(view).is_some_and(|case| case.proposals.is_empty());
        if self.file_proposal(from, view, &proposal) {
            if is_first {
                let leader = self.shared.schedule.lock().leader(view);
                self.pass_in(Channel::Votes, leader, proposal);
            }
            self.report(view);
        }
    }

    /// Whether it is in the view's case, where only what the leader has signed comes.
    fn file_proposal(&mut self, from: ValidatorIndex, view: u64, proposal: &Bytes) -> bool {
        let (leader, voice) = (self.shared.schedule.lock().leader(view), self.voice.clone());
        // A peer that knows another order of leaders is no forger.
        let vote = Voice::proposal(proposal).filter(|(signer, _)| *signer == leader);
        let Some(((_, vote), case)) = vote.zip(self.open_case(view)) else { return false };
        // Another encoding or signature must not make one proposal pass for two.
        let is_same =
            |old: &&Bytes| Voice::proposal(old).is_some_and(|it| it.1.proposal == vote.proposal);
        if let Some(old) = case.proposals.iter().find(is_same) {
            return old == proposal;
        }
        let is_genuine = voice.is_genuine(vote);
        if is_genuine {
            case.proposals.push(proposal.clone());
        } else {
            case.has_forged |= from == leader;
            self.blocks.block(from, self.now_ms);
        }
        is_genuine
    }

    /// Whether the engine may have this vote of the view's leader. It would act on one whose
    /// signature is false, which nobody else could be shown, and give up at once on a vote to skip.
    pub(super) fn heeds_leader(
        &mut self,
        from: ValidatorIndex,
        about: About,
        vote: &Bytes,
    ) -> bool {
        let About { view, kind, .. } = about;
        if view.abs_diff(self.watched.view) > NEAR_VIEWS {
            return true;
        }
        if kind == Kind::Notarize && view == self.watched.view && view > self.proposed.0 {
            self.proposed = (view, self.now_ms);
        }
        let Watch { view: ours, has_skipped, .. } = self.watched;
        let is_open = view > ours || view == ours && !has_skipped && self.voice.signs_in(view);
        if !is_open || !self.shared.schedule.lock().is_hurried(view) {
            return true;
        }
        match kind {
            Kind::Notarize => {
                let has_forged = self.cases.get(&view).is_some_and(|case| case.has_forged);
                let is_genuine = !has_forged && self.file_proposal(from, view, vote);
                let is_overdue = view == ours && self.watched.is_overdue;
                if is_genuine && (is_overdue || self.is_proven(view)) {
                    self.report(view);
                }
                is_genuine
            }
            Kind::Nullify => {
                self.complain(view);
                false
            }
            Kind::Finalize => true,
        }
    }

    /// The engine has voted to skip `view`. If it found the block invalid, the others have not all seen it.
    pub(super) fn note_skip(&mut self, view: u64) {
        if view != self.watched.view || std::mem::replace(&mut self.watched.has_skipped, true) {
            return;
        }
        self.complain(view);
        // We have passed over its leader. If that does not end it, some may be hurried and waiting.
        let Watch { began_ms, patience_ms, has_complained, is_over, .. } = self.watched;
        if !has_complained
            && !is_over
            && !self.is_proven(view)
            && self.now_ms < began_ms + patience_ms / 2
        {
            self.watched.due_ms = Some(self.now_ms + self.shared.schedule.lock().deadline.ms() / 4);
        }
        let leader = self.shared.schedule.lock().leader(view);
        if let Some(vote) = self.sightings.vote(leader, view, Kind::Nullify) {
            self.pass_in(Channel::Votes, leader, vote);
        }
    }

    /// Passes on what is new, so that nothing is known to a few alone. Gives up if there is proof.
    fn report(&mut self, view: u64) {
        let Some(case) = self.cases.get_mut(&view) else { return };
        let attempt = if view == self.watched.view { self.watched.attempt } else { 0 };
        let collectors = self.shared.schedule.lock().collectors(view, attempt);
        // More complaints than the hostile can send mean that honest validators are waiting for us.
        let collects = collectors.contains(&self.shared.me)
            || case.complainers() > self.shared.validator_set.thresholds().faulty() + 1;
        let to = if collects { To::Others } else { To::Some(collectors) };
        let (news, is_proven) = (case.take_news(), case.is_proven());
        self.send(news.into_iter().map(|message| (to.clone(), message)).collect());
        let Watch { has_skipped, is_over, .. } = self.watched;
        if is_proven && view == self.watched.view && !has_skipped && !is_over {
            let counters = &self.shared.counters;
            if self.watched.is_expected { &counters.cut_short } else { &counters.skipped }.inc();
            self.watched.due_ms = None;
            self.effects.extend([Effect::GiveUp(view), Effect::Tell(News::Overdue(None))]);
        }
    }
}
