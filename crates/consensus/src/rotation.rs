//! Whose turn it is to lead a view, and to collect its votes.

use lattice_protocol::{Digest, Thresholds, ValidatorIndex, ValidatorSet};
use lattice_relay::LeaderSeeds;

/// Two independent shuffles, so that a run of hostile leaders does not collect its own votes.
#[derive(Clone, Debug)]
struct Shuffles {
    leaders: Vec<ValidatorIndex>,
    collectors: Vec<ValidatorIndex>,
}

impl Shuffles {
    fn new(thresholds: Thresholds, seed: Digest) -> Self {
        let shuffle = |role| {
            let mut order: Vec<_> = thresholds.indices().collect();
            order.sort_by_cached_key(|index| Digest::of(role, &(seed, index)));
            order
        };
        Self { leaders: shuffle("leader"), collectors: shuffle("vote collector") }
    }
}

/// The turns that follow from one state's seeds. They hold from that state's view on.
#[derive(Clone, Debug)]
pub struct Rotation {
    thresholds: Thresholds,
    seeds: LeaderSeeds,
    older: Shuffles,
    newer: Shuffles,
}

impl Rotation {
    /// The turns until the first beacon has taken effect.
    pub fn new(validator_set: &ValidatorSet) -> Self {
        let (thresholds, seeds) = (validator_set.thresholds(), LeaderSeeds::genesis(validator_set));
        let shuffles = Shuffles::new(thresholds, seeds.newer);
        Self { thresholds, seeds, older: shuffles.clone(), newer: shuffles }
    }

    /// Goes over to a later state's seeds. Returns whether they were new.
    pub fn follow(&mut self, seeds: LeaderSeeds) -> bool {
        let is_new = seeds != self.seeds;
        if is_new {
            self.older = Shuffles::new(self.thresholds, seeds.older);
            self.newer = Shuffles::new(self.thresholds, seeds.newer);
            self.seeds = seeds;
        }
        is_new
    }

    pub fn leader(&self, view: u64) -> ValidatorIndex {
        self.shuffles(view).leaders[self.place(view)]
    }

    /// The first choice for collecting the votes of `view`. The next views' are the other choices,
    /// so each collects for a few views in a row.
    pub fn collector(&self, view: u64) -> ValidatorIndex {
        self.shuffles(view).collectors[self.place(view)]
    }

    fn shuffles(&self, view: u64) -> &Shuffles {
        if view < self.seeds.newer_from { &self.older } else { &self.newer }
    }

    fn place(&self, view: u64) -> usize {
        (view % self.thresholds.size() as u64) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Params, deal};
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    /// Whoever has the last word on the genesis can try it out with many nonces.
    #[test]
    #[should_panic(expected = "the founder chose")] // Open bug 46.
    fn a_founder_cannot_choose_the_first_leaders() {
        let (rng, place) =
            (&mut ChaCha8Rng::seed_from_u64(1), |i| (format!("v{i}:1"), format!("http://v{i}")));
        let mut genesis = deal(rng, 10, Params::default(), Vec::new(), place).genesis;
        for nonce in 0..1000u32 {
            genesis.nonce = Digest::of("nonce", &nonce);
            let rotation = Rotation::new(&ValidatorSet::new(genesis.clone()).unwrap());
            assert!(
                (1..=3).any(|view| rotation.leader(view) >= 3),
                "the founder chose three liars"
            );
        }
    }
}
