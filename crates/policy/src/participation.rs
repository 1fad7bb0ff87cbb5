//! When each validator checks a disputed block for itself.
//!
//! Of `faulty + 1` matching votes one is honest, so they prove the verdict. Checking by everybody
//! would triple the price of a false dispute, and a third of the validators can open one each. So
//! validators join in rounds, and those still waiting when the proof has come vote on it.

use crate::Config;
use lattice_protocol::{BlockId, Digest, Thresholds, ValidatorIndex};

/// By how many the votes that uphold a block are fewer, while so many liars are exposed.
pub fn spared_votes(config: &Config, thresholds: Thresholds, exposed: usize) -> usize {
    exposed.min((thresholds.faulty() + 1).saturating_sub(config.least_followed_votes.max(1)))
}

/// A validator's round in a block's dispute, from 0. It need not be secret: it decides only who
/// works first, and in the end everybody does. Those whose votes are spared wait for one round.
pub fn round(
    config: &Config,
    thresholds: Thresholds,
    block: BlockId,
    me: ValidatorIndex,
    exposed: usize,
) -> u64 {
    let least_percent = 100 * config.first_participants_least / thresholds.size() as u64;
    let first = config.first_participants_percent.max(least_percent);
    let lot = 1 + Digest::of("jury", &(block, me)).number() % 100;
    let spared = (100 * spared_votes(config, thresholds, exposed) / thresholds.two_thirds()) as u64;
    let round = lot.saturating_sub(first).div_ceil(config.later_participants_percent);
    round.max((spared > 0 && lot + spared > first).into())
}

/// Whether `round` has begun in a dispute of this age. The first round's votes get a double wait.
pub fn has_begun(config: &Config, round: u64, age_ms: u64) -> bool {
    round == 0 || age_ms >= (round + 1) * config.participation_round_ms
}
