//! Certificates from far ahead.
//!
//! Given a notarization or a nullification, the engine opens a fetch for every view since its
//! newest finalization. After an absence it must therefore hear the newest finalization first.
//! Yet there may be none to wait for, if views have failed for long and a quorum needs our vote.
//! So a distant certificate starts a survey: a quorum shows its newest certificates, as in R11.

use super::*;

/// How far beyond our reach a notarization or a nullification may lead the engine.
const FAR_VIEWS: u64 = 256;

impl<R: CryptoRng> Bridge<R> {
    pub(super) fn is_distant(&self, about: About) -> bool {
        about.kind != Kind::Finalize && about.view > self.reach.max(self.record.floor) + FAR_VIEWS
    }

    /// Only a genuine certificate starts a survey, and afterwards it is no longer distant.
    pub(super) fn hear_distant(&mut self, from: ValidatorIndex, certificate: Bytes) {
        if self.handshake.is_some() || self.survey.is_some() {
            return;
        }
        self.survey = self.new_handshake().survey(&mut self.rng, certificate);
        if self.survey.is_none() {
            self.blocks.block(from, self.now_ms);
        }
    }

    pub(super) fn carry_on_survey(&mut self, now_ms: u64) {
        let connected = |peer| self.shared.links.connected(peer);
        if let Some(over) = self.survey.take_if(|it| it.is_over(now_ms, connected)) {
            let certificates = over.opening(&mut self.rng).certificates;
            self.take_newest(certificates);
        } else if let Some(survey) = &mut self.survey {
            let due = survey.due(now_ms, connected);
            self.greet(due);
        }
    }

    /// Gives the engine the newest certificates that a quorum has shown, a finalization first.
    pub(super) fn take_newest(&mut self, certificates: Vec<(About, Bytes)>) {
        for (about, certificate) in certificates {
            self.reach = self.reach.max(about.view);
            self.tell_finalization(about, &certificate);
            self.offer(about, certificate);
        }
    }
}
