//! Backing groups. Each chain has a new one every period, and the last one is still accepted.

use crate::State;
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{Beacon, ChainName, Digest, ValidatorIndex, ValidatorSet};

pub const GROUP_SIZE: usize = 10;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Groups {
    period: u64,
    seed: Digest,
    last_seed: Digest,
    /// The height and the randomness of the newest beacon on the relay chain.
    newest: (u64, Digest),
}

impl Groups {
    pub fn new(validator_set: &ValidatorSet) -> Self {
        let seed = Digest::of("groups", &(validator_set.hash(), 0u64));
        Self { period: 0, seed, last_seed: validator_set.hash(), newest: (0, validator_set.hash()) }
    }

    pub fn observe(&mut self, beacon: &Beacon) {
        if beacon.height >= self.newest.0 {
            self.newest = (beacon.height, beacon.seed());
        }
    }

    /// The genesis hash, until there is a beacon.
    pub fn newest_randomness(&self) -> Digest {
        self.newest.1
    }

    pub fn advance(&mut self, validator_set: &ValidatorSet, height: u64) {
        let period = height / validator_set.params().period_heights;
        if period != self.period {
            // With the period mixed in, groups change even if a bad one stopped all inclusions.
            let seed = Digest::of("groups", &(self.newest.1, period));
            *self = Self { period, seed, last_seed: self.seed, newest: self.newest };
        }
    }
}

impl State {
    pub fn period(&self) -> u64 {
        self.groups.period
    }

    /// This period's group, without the disabled.
    pub fn backers(&self, validator_set: &ValidatorSet, chain: &ChainName) -> Vec<ValidatorIndex> {
        self.group(validator_set, &self.groups.seed, chain)
    }

    /// Those who may still back because they were in the last period's group. With a third of the
    /// validators silent, one group in 3,000 has no two that answer; then ask these.
    pub fn spare_backers(
        &self,
        validator_set: &ValidatorSet,
        chain: &ChainName,
    ) -> Vec<ValidatorIndex> {
        let current = self.backers(validator_set, chain);
        let mut spare = self.group(validator_set, &self.groups.last_seed, chain);
        spare.retain(|validator| !current.contains(validator));
        spare
    }

    pub fn may_back(
        &self,
        validator_set: &ValidatorSet,
        chain: &ChainName,
        validator: ValidatorIndex,
    ) -> bool {
        let seeds = [&self.groups.seed, &self.groups.last_seed];
        seeds.iter().any(|seed| self.group(validator_set, seed, chain).contains(&validator))
    }

    fn group(
        &self,
        validator_set: &ValidatorSet,
        seed: &Digest,
        chain: &ChainName,
    ) -> Vec<ValidatorIndex> {
        let mut group =
            validator_set.thresholds().draw(&Digest::of("group", &(seed, chain)), GROUP_SIZE);
        group.retain(|&validator| !self.is_disabled(validator));
        group
    }
}
