//! The seeds from which validators shuffle the order of leaders.
//!
//! Validators must agree on a view's leader before they have all applied the same blocks. So a new
//! seed is announced in the state, and takes effect only a period later: as many views as the
//! backing groups last heights, which is a minute or more.
//!
//! The order is thus public for one to two periods. It stays as it is while no block is included.
//! Disagreement on it costs only time.
//!
//! At first it follows the genesis, of which a founder can try many. So no chain
//! is registered or arrives before the beacon of height 0, and that takes effect almost at once.

use crate::{Applied, State};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{Digest, ValidatorSet};

/// Enough for a finalization to spread, and all that a founder's choice of leaders can cost a block.
const FIRST_DELAY_VIEWS: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaderSeeds {
    /// For the views before `newer_from`.
    pub older: Digest,
    pub newer: Digest,
    pub newer_from: u64,
}

impl LeaderSeeds {
    pub fn genesis(validator_set: &ValidatorSet) -> Self {
        Self { older: validator_set.hash(), newer: validator_set.hash(), newer_from: 0 }
    }
}

impl State {
    pub fn leader_seeds(&self) -> LeaderSeeds {
        self.leaders
    }

    /// An epoch to which chains are handed over makes that beacon only once it is ready.
    pub(crate) fn awaits_first_beacon(&self, validator_set: &ValidatorSet) -> bool {
        validator_set.seats().is_none() && self.groups.newest_randomness() == validator_set.hash()
    }

    /// The views after which the next seed takes effect.
    pub(crate) fn seed_delay(&self, validator_set: &ValidatorSet) -> u64 {
        let is_first = self.leaders.newer == validator_set.hash();
        if is_first { FIRST_DELAY_VIEWS } else { validator_set.params().period_heights }
    }
}

impl Applied {
    /// Completes the state after a relay block of this view. The header commits to the result.
    #[must_use]
    pub fn in_view(mut self, view: u64) -> Self {
        let (seeds, beacon) = (self.state.leaders, self.state.groups.newest_randomness());
        if view >= seeds.newer_from && beacon != seeds.newer {
            let newer_from = view.saturating_add(self.seed_delay);
            self.state.leaders = LeaderSeeds { older: seeds.newer, newer: beacon, newer_from };
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Net, chain};

    /// Adds an empty block in `view`.
    fn seeds_after(net: &mut Net, view: u64) -> LeaderSeeds {
        let applied = net.state.apply(&net.validator_set, net.state.time_ms(), &[]).unwrap();
        net.state = applied.in_view(view).state;
        net.state.leader_seeds()
    }

    fn add_a_beacon(net: &mut Net) {
        let serial = net.include(&chain(0));
        net.approve(serial);
    }

    #[test]
    fn a_beacon_becomes_the_seed_after_a_delay_and_is_never_withdrawn() {
        let net = &mut Net::new(4, 1);
        let period = net.validator_set.params().period_heights;
        let early = seeds_after(net, 0);
        assert_eq!(early.newer_from, FIRST_DELAY_VIEWS);
        assert_eq!(seeds_after(net, 5), early);

        add_a_beacon(net);
        let first = seeds_after(net, 10);
        assert_eq!((first.older, first.newer_from), (early.newer, 10 + period));
        assert_ne!(first.newer, early.newer);

        add_a_beacon(net);
        assert_eq!(seeds_after(net, first.newer_from - 1), first);
        let second = seeds_after(net, first.newer_from);
        assert!(second.older == first.newer && second.newer != first.newer);
    }
}
