//! What peers send, and how little of it the engine need check.

use super::*;

/// The engine's largest message is a certificate inside a resolver's answer.
const MAX_MESSAGE_BYTES: usize = 4096;

impl<R: CryptoRng> Bridge<R> {
    pub fn hear(&mut self, now_ms: u64, from: ValidatorIndex, message: &[u8]) {
        self.now_ms = now_ms;
        let allowed = message.len() <= MAX_MESSAGE_BYTES && self.budgets.allow(from, 1, now_ms);
        let Some(message) = allowed.then(|| EngineMessage::decode(message)).flatten() else {
            self.shared.counters.refused.inc();
            return;
        };
        self.shared.schedule.lock().note_heard(from);
        let blocked = self.blocks.is_blocked(from, now_ms);
        match message {
            EngineMessage::Hello => {
                let shown = self.sightings.show(from, self.record.signs_from.is_none());
                self.effects.push(Effect::Send(To::One(from), EngineMessage::Shown(shown)));
            }
            EngineMessage::Shown(shown) => self.shown(from, shown),
            EngineMessage::Ready { view } => self.shared.schedule.lock().note_ready(from, view),
            EngineMessage::Vote { vote, again } => self.hear_vote(from, vote, again, blocked),
            EngineMessage::Certificate(certificate) => {
                let Some(about) = About::read(&certificate) else { return };
                // A forger that has been mended may be the only one who can end a view, since the
                // engine takes no second vote from it.
                let is_needed = self.router.is_overdue(about);
                if blocked && !(is_needed && self.forgers_budgets.allow(from, 1, now_ms)) {
                    self.shared.counters.refused.inc();
                } else if self.is_distant(about) {
                    self.hear_distant(from, certificate);
                } else if self.is_news(about) {
                    self.pass_in(Channel::Certificates, from, certificate);
                }
            }
            EngineMessage::Intent { view, signature, again } => {
                self.hear_intent(from, view, signature, again);
            }
            _ if blocked => drop(self.shared.counters.refused.inc()),
            EngineMessage::Intents { view, signers, signature } => {
                let heard = self.intents.check(from, view, signers, signature);
                self.act_on(heard, now_ms);
            }
            EngineMessage::Complaint { view, signature } => {
                self.hear_complaint(from, view, signature)
            }
            EngineMessage::Complaints { view, signers, signature } => {
                self.hear_complaints(from, view, signers, signature);
            }
            EngineMessage::Hurry { view } => {
                if self.shared.schedule.lock().note_urged(view) {
                    self.effects.push(Effect::Tell(News::Entered));
                }
            }
            EngineMessage::Proposal(proposal) => self.hear_proposal(from, proposal),
            EngineMessage::Resolver(message) => {
                // The engine takes any later notarization as the answer to a fetch.
                if !wire::fetched(&message).is_some_and(|about| self.is_distant(about)) {
                    self.pass_in(Channel::Resolver, from, message);
                }
            }
        }
    }

    /// A genuine certificate costs a pairing and earns no ban, so none may be checked twice. If the
    /// engine should ever need a forgotten one, it asks for it.
    pub(super) fn is_news(&self, about: About) -> bool {
        let is_forgotten = about.kind != Kind::Finalize && about.view < self.oldest_kept;
        !(is_forgotten || self.router.knows(about) || self.record.has_certificate(about))
    }

    fn hear_vote(&mut self, from: ValidatorIndex, vote: Bytes, again: bool, has_forged: bool) {
        let Some(about) = About::read(&vote) else { return };
        self.sightings.note_vote(from, about, &vote);
        let mut schedule = self.shared.schedule.lock();
        let sends = self.router.heard(&schedule, from, about, again);
        let leads = schedule.leader(about.view) == from;
        if leads && about.kind == Kind::Notarize {
            schedule.note_leaders_vote(about.view);
        }
        drop(schedule);
        self.send(sends);
        if self.router.knows(about) || leads && !self.heeds_leader(from, about, &vote) {
            return;
        }
        // Finding a forgery is costly, so a forger's vote counts only when the others have not
        // sufficed. It cannot be ignored: a bare quorum needs even one who has been mended.
        if has_forged && !leads && !self.router.is_overdue(about) {
            self.shared.counters.votes_set_aside.inc();
            let view = self.shared.schedule.lock().view();
            self.aside.entry((about.view, about.kind)).or_default().insert(from, vote);
            self.aside.retain(|(of, _), _| of.abs_diff(view) <= NEAR_VIEWS);
        } else {
            self.pass_in(Channel::Votes, from, vote);
        }
    }

    fn hear_intent(&mut self, from: ValidatorIndex, view: u64, intent: BlsSignature, again: bool) {
        let now_ms = self.now_ms;
        if again {
            self.send(Vec::from_iter(self.intents.answer(view).map(|sum| (To::One(from), sum))));
            self.send(self.router.newest_from(view, from));
        }
        let is_needed = self.router.is_overdue(About { view, kind: Kind::Finalize, payload: None });
        let sets_aside = !is_needed && self.blocks.is_blocked(from, now_ms);
        let heard = self.intents.count(view, (from, intent), sets_aside);
        self.act_on(heard, now_ms);
    }

    pub(super) fn admit_votes_set_aside(&mut self, (view, kind): (u64, Kind), now_ms: u64) {
        if kind == Kind::Finalize {
            let heard = self.intents.admit_those_set_aside(view);
            self.act_on(heard, now_ms);
        }
        for (peer, vote) in self.aside.remove(&(view, kind)).unwrap_or_default() {
            self.pass_in(Channel::Votes, peer, vote);
        }
    }
}
