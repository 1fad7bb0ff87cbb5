//! When each validator checks a disputed block for itself.
//!
//! Of `faulty + 1` matching votes one is honest, so they prove the verdict. Checking by everybody
//! would triple the price of a false dispute, and a third of the validators can open one each. So
//! validators join in rounds, and those still waiting when the proof has come vote on it.
//!
//! They join in the order of their tickets. So the first are those whose approvals the block needs
//! anyway, and each validator gets an even share of a flood. The order decides only who works first.

use crate::{Config, assignment::at_least};
use lattice_protocol::{Level, Needs, TRANCHES, Thresholds};

/// By how many the votes that uphold a block are fewer, while there are so many liars among the others.
pub fn spared_votes(config: &Config, thresholds: Thresholds, liars: usize) -> usize {
    liars.min((thresholds.faulty() + 1).saturating_sub(config.least_followed_votes.max(1)))
}

/// The highest tranche of the first round. Even if a third never vote, it gives the block its certificate,
/// and the votes that the rest follow.
pub fn first_level(config: &Config, thresholds: Thresholds, needs: &Needs, liars: usize) -> Level {
    let votes = thresholds.faulty() + 1 - spared_votes(config, thresholds, liars);
    let suffices = |&level: &Level| {
        let chance = f64::from(level) / f64::from(TRANCHES);
        let expected = at_least(thresholds.two_thirds(), chance, config.participants_margin);
        expected >= votes.max(needs.at(level)) as f64
            && chance * thresholds.size() as f64 >= config.first_participants_least as f64
    };
    (1..TRANCHES).find(suffices).unwrap_or(TRANCHES)
}

/// The round of a tranche, from 0.
pub fn round(config: &Config, first: Level, tranche: Level) -> u64 {
    u64::from(tranche.saturating_sub(first)).div_ceil(config.later_participants_percent)
}

/// Whether `round` has begun in a dispute of this age. The first round's votes get a double wait.
pub fn has_begun(config: &Config, round: u64, age_ms: u64) -> bool {
    round == 0 || age_ms >= (round + 1) * config.participation_round_ms
}

#[cfg(test)]
#[test]
fn the_first_round_shrinks_with_the_liars_that_are_known_but_still_makes_a_certificate() {
    let first = |size: usize, liars| {
        let needs = Needs::new(size / 3, lattice_protocol::SOUNDNESS_BITS);
        first_level(&Config::default(), Thresholds::new(size), &needs, liars)
    };
    assert_eq!([0, 60, 120, 200].map(|liars| first(600, liars)), [58, 43, 39, 39]);
    assert!((4..=32).all(|size| first(size, 0) == TRANCHES));
}
