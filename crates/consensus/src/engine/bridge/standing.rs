//! When a validator that has started may sign again (R11), and when it is fenced (R12).

use super::*;

/// After this long without a new view, a fenced validator asks whether a quorum is left.
pub(super) const FENCED_STALL_MS: u64 = 15_000;

impl<R: CryptoRng> Bridge<R> {
    pub(super) fn shake_hands(&mut self, now_ms: u64) {
        let links = self.shared.links.clone();
        let connected = |peer| links.connected(peer);
        self.ask_anew_if_stuck(now_ms);
        if let Some(over) = self.handshake.take_if(|it| it.is_over(now_ms, connected)) {
            // It then votes while it is fenced, so that the nonces can become final.
            let is_needed = over.can_do_without_a_quorum();
            let Opening { certificates, skips_from, endorses_from, cannot_settle } =
                over.opening(&mut self.rng);
            // The others skip the view at its deadline.
            self.stall_ms =
                if is_needed { self.shared.timing.leader_timeout_ms } else { FENCED_STALL_MS };
            self.shaken_ms = now_ms;
            if skips_from == 1 && self.record.signs_from.is_some() {
                self.shared.started_at_genesis.store(true, Relaxed);
            }
            self.take_newest(certificates);
            if let Some(first) =
                self.record.signs_from.or((is_needed && cannot_settle).then_some(0))
            {
                let open = Held::Open(first.max(skips_from), first.max(endorses_from));
                self.held.push_back((self.version, open));
            }
        } else if let Some(handshake) = &mut self.handshake {
            let due = handshake.due(now_ms, connected);
            self.greet(due);
        }
    }

    pub(super) fn greet(&mut self, peers: Vec<ValidatorIndex>) {
        if !peers.is_empty() {
            self.effects.push(Effect::Send(To::Some(peers), EngineMessage::Hello));
        }
    }

    pub(super) fn new_handshake(&self) -> Handshake {
        let thresholds = self.shared.validator_set.thresholds();
        Handshake::new(thresholds, self.shared.me, self.voice.clone(), self.record.clone())
    }

    /// Others may have been fenced since it last asked, or have been slow to answer.
    fn ask_anew_if_stuck(&mut self, now_ms: u64) {
        let voice = &self.voice;
        let is_mute = self.record.signs_from.is_none() && !voice.signs_in(self.entered.0);
        let is_stalled = now_ms >= self.shaken_ms.max(self.entered.1) + self.stall_ms;
        if is_mute && is_stalled && self.handshake.is_none() {
            self.handshake = Some(self.new_handshake().patient());
        }
    }

    pub(super) fn shown(&mut self, from: ValidatorIndex, mut shown: Shown) {
        if let Some(survey) = &mut self.survey {
            survey.hear(from, &shown);
        }
        let Some(handshake) = &mut self.handshake else { return };
        if self.record.signs_from.is_none() {
            shown = Shown { votes: Vec::new(), certificates: Vec::new(), ..shown };
        }
        let is_rolled_back = handshake.shows_rollback(&mut self.rng, from, shown);
        if handshake.lacks_a_quorum() && !self.shared.lacks_a_quorum.swap(true, Relaxed) {
            tracing::error!(
                "a third or more of the validators say that they have lost their record of votes, \
                 so nothing can become final; see \"A third has lost its disks\" in docs/operating.md"
            );
        }
        if is_rolled_back {
            self.fence("a peer holds a signature of its own that is not in its record");
        }
    }

    /// R12. It is written down, so that a crash does not lift it.
    pub(super) fn fence(&mut self, why: &str) {
        tracing::warn!("this validator is fenced until a nonce of its own is final: {why}");
        self.record.fence();
        self.handshake.iter_mut().for_each(Handshake::fence);
        self.version += 1;
        self.held.push_back((self.version, Held::Fenced));
    }
}
