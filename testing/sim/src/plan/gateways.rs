//! Plans that spend their time on gateways.

use super::Plan;
use crate::{Conduct, Load, Setup};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MOST_VALIDATORS: u16 = 7;
const STORM_MS: u64 = 40_000;

impl Plan {
    /// A small network with few other chains, and a long storm. Every other seed changes its validators.
    pub fn for_gateways(seed: u64) -> Self {
        let is_small =
            |plan: &Self| plan.setup.validators <= MOST_VALIDATORS && plan.storm_ms < STORM_MS;
        let mut plans = ChaCha8Rng::seed_from_u64(seed).random_iter().map(Self::new);
        let mut plan = plans.find(is_small).expect("most plans are small");
        plan.setup.seed = seed;
        let teams = plan.setup.loads.pop().expect("the last chain has the gateways");
        (plan.setup.chains, plan.storm_ms) = (vec![Conduct::Honest], STORM_MS);
        plan.setup.loads = vec![Load { interval_ms: 6000, ..Load::TINY }];
        plan.setup.add_gateways(teams);
        if seed.is_multiple_of(2) { plan.with_changes() } else { plan }
    }

    /// Four validators, and gateways that lose, roll back and damage their disks while blocks are stored.
    /// Every other seed changes its validators.
    pub fn for_lost_disks(seed: u64) -> Self {
        let mut setup = Setup { has_frail_gateways: true, ..Setup::new(seed, 4) };
        (setup.chains, setup.loads) =
            (vec![Conduct::Honest], vec![Load { interval_ms: 6000, ..Load::TINY }]);
        setup.add_gateways(Load::TINY);
        let (episodes, changes) = Default::default();
        let plan = Self {
            setup,
            lies_from_ms: 0,
            liars_repent: false,
            episodes,
            changes,
            storm_ms: STORM_MS,
        };
        if seed.is_multiple_of(2) { plan.with_changes() } else { plan }
    }
}
