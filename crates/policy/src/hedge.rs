//! Ask some peers, wait, and ask others. [`Latency`](crate::Latency) says how long to wait.

use crate::Config;
use lattice_protocol::ValidatorIndex;
use std::collections::BTreeMap;

/// The requests of one task, which needs a number of answers from any peers.
#[derive(Clone, Debug)]
pub struct Hedge {
    needed: usize,
    missing: usize,
    /// When each peer that is still counted on was asked.
    awaited: BTreeMap<ValidatorIndex, u64>,
    failures: usize,
}

impl Hedge {
    pub fn new(needed: usize) -> Self {
        Self { needed, missing: needed, awaited: BTreeMap::new(), failures: 0 }
    }

    /// How many requests are counted on.
    pub fn awaited(&self) -> usize {
        self.awaited.len()
    }

    pub fn awaits(&self, peer: ValidatorIndex) -> bool {
        self.awaited.contains_key(&peer)
    }

    /// How many more peers to ask. Without a few spares the slowest of hundreds would set the time.
    /// Once some have failed, some of their replacements will too.
    pub fn wanted(&self, config: &Config) -> usize {
        let first = self.needed * config.first_spare_percent / 100;
        let spare =
            (self.failures * config.spare_percent).div_ceil(100).max(first).min(self.missing);
        (self.missing + spare).saturating_sub(self.awaited.len())
    }

    pub fn on_asked(&mut self, peer: ValidatorIndex, now: u64) {
        self.awaited.insert(peer, now);
    }

    /// A good answer. A late one counts too.
    pub fn on_answer(&mut self, peer: ValidatorIndex) {
        self.awaited.remove(&peer);
        self.missing = self.missing.saturating_sub(1);
    }

    /// A refusal, or a false answer.
    pub fn on_failure(&mut self, peer: ValidatorIndex) {
        self.failures += usize::from(self.awaited.remove(&peer).is_some());
    }

    /// Stops counting on the peers that are late, and gives them.
    pub fn expire(&mut self, timeout_ms: u64, now: u64) -> Vec<ValidatorIndex> {
        let late = self.awaited.extract_if(.., |_, asked_at| now >= *asked_at + timeout_ms);
        let late: Vec<_> = late.map(|(peer, _)| peer).collect();
        self.failures += late.len();
        late
    }
}

#[cfg(test)]
#[test]
fn silent_peers_are_replaced_with_some_to_spare() {
    let (config, mut hedge) = (Config::default(), Hedge::new(100));
    assert_eq!(hedge.wanted(&config), 105);
    (0..105).for_each(|peer| hedge.on_asked(peer, 0));
    (0..90).for_each(|peer| hedge.on_answer(peer));
    assert_eq!((hedge.expire(400, 300).len(), hedge.wanted(&config)), (0, 0));
    assert_eq!((hedge.expire(400, 400).len(), hedge.wanted(&config)), (15, 18));
}
