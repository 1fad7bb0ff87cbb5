//! Which peers are worth asking, judged by how they have answered. Only speed depends on this.

use crate::Config;

/// The better to ask, the lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerScore {
    Reliable,
    /// The network has gone on without it. A frozen peer keeps its connection, but shows up here.
    Absent,
    /// It owes an answer that a healthy peer would have given.
    Overdue,
    /// It has owed that answer for longer than congestion explains.
    Mute,
    /// It has lately sent wrong data.
    Distrusted,
    Disconnected,
}

/// What one peer has lately done. Times are milliseconds on the caller's clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerHistory {
    owes_since: Option<u64>,
    asked_at: u64,
    seen_at: u64,
    lied_at: Option<u64>,
}

impl PeerHistory {
    /// The score of a connected peer. The network last showed who is at work at `progress_at`.
    pub fn score(&self, config: &Config, now: u64, progress_at: u64) -> PeerScore {
        let owed_ms = self.owes_since.map_or(0, |since| now.saturating_sub(since));
        if self.lied_at.is_some_and(|at| now < at + config.distrust_ms) {
            PeerScore::Distrusted
        } else if owed_ms > config.silence_ms {
            PeerScore::Mute
        } else if owed_ms > config.answer_ms {
            PeerScore::Overdue
        } else if self.seen_at + config.absent_ms < progress_at {
            PeerScore::Absent
        } else {
            PeerScore::Reliable
        }
    }

    /// Whether a peer that is no longer asked should get a chance to show that it is back.
    pub fn is_due_a_probe(&self, config: &Config, now: u64) -> bool {
        now > self.asked_at + config.silence_ms
    }

    pub fn seen(&mut self, now: u64) {
        self.seen_at = now;
    }

    pub fn asked(&mut self, now: u64) {
        self.asked_at = now;
        self.owes_since.get_or_insert(now);
    }

    pub fn answered(&mut self) {
        self.owes_since = None;
    }

    pub fn lied(&mut self, now: u64) {
        self.lied_at = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_answer_clears_a_debt() {
        let (config, mut peer) = (Config::default(), PeerHistory::default());
        peer.asked(0);
        assert_eq!(peer.score(&config, config.answer_ms, 0), PeerScore::Reliable);
        peer.asked(config.answer_ms);
        peer.seen(config.answer_ms);
        assert_eq!(peer.score(&config, config.answer_ms + 1, 0), PeerScore::Overdue);
        assert_eq!(peer.score(&config, config.silence_ms + 1, 0), PeerScore::Mute);
        peer.answered();
        assert_eq!(peer.score(&config, config.silence_ms + 1, 0), PeerScore::Reliable);
    }

    #[test]
    fn a_quiet_peer_is_absent_only_if_the_network_went_on_without_it() {
        let (config, peer) = (Config::default(), PeerHistory::default());
        let later = config.absent_ms + 1;
        assert_eq!(peer.score(&config, later, 0), PeerScore::Reliable);
        assert_eq!(peer.score(&config, later, later), PeerScore::Absent);
    }

    #[test]
    fn a_lie_is_forgiven_by_time_alone() {
        let (config, mut peer) = (Config::default(), PeerHistory::default());
        peer.lied(0);
        peer.answered();
        assert_eq!(peer.score(&config, config.distrust_ms - 1, 0), PeerScore::Distrusted);
        assert_eq!(peer.score(&config, config.distrust_ms, 0), PeerScore::Reliable);
    }
}
