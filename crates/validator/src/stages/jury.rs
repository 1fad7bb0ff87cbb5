//! Who checks a disputed block for itself, and who may vote on the others' word (R7).
//!
//! Of `faulty + 1` matching votes one is honest, so they prove the verdict. Checking by everybody
//! would triple the price of a false dispute, and a third of the validators can open one each. So
//! validators join in waves, and those still waiting when the proof is on the log vote on it.

use lattice_protocol::{Committee, Digest, ValidatorIndex, Verdict};
use lattice_relay::{Dispute, Pending};

/// With the block's approvers, this many make `faulty + 1` even if a third never vote.
const FIRST_WAVE_PERCENT: u64 = 44;
/// In a small network waiting saves little, so everybody is in the first wave.
const FIRST_WAVE_LEAST: u64 = 32;
const LATER_WAVE_PERCENT: u64 = 8;
const WAVE_MS: u64 = 2000;

/// The verdict that the votes on the log prove, if any. The first `faulty + 1` votes for a verdict
/// hold an honest one, and that was first-hand, since there was no proof before them.
pub fn proven(committee: Committee, dispute: &Dispute) -> Option<Verdict> {
    let sides = [(Verdict::Invalid, &dispute.invalid), (Verdict::Valid, &dispute.valid)];
    sides.into_iter().find(|(_, voters)| voters.len() > committee.faulty()).map(|side| side.0)
}

/// A validator's wave in a block's dispute, from 0. It need not be secret: it decides only who
/// works first, and in the end everybody does.
pub fn wave(committee: Committee, block: &Pending, validator: ValidatorIndex) -> u64 {
    let first = FIRST_WAVE_PERCENT.max(100 * FIRST_WAVE_LEAST / committee.size() as u64);
    let lot = 1 + Digest::of("jury", &(block.id, validator)).number() % 100;
    lot.saturating_sub(first).div_ceil(LATER_WAVE_PERCENT)
}

/// Whether `wave` may begin at this log time. The first one's votes get a double wait to land.
pub fn is_called(wave: u64, dispute: &Dispute, time_ms: u64) -> bool {
    wave == 0 || time_ms >= dispute.opened_ms + (wave + 1) * WAVE_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_third_proves_nothing_and_one_more_does() {
        let votes = |valid: u16, invalid: u16| {
            let (valid, invalid) = ((0..valid).collect(), (300..300 + invalid).collect());
            let dispute = Dispute { accuser: 300, opened_ms: 0, valid, invalid, outcome: None };
            proven(Committee::new(600), &dispute)
        };
        assert_eq!(votes(200, 200), None);
        assert_eq!(votes(201, 200), Some(Verdict::Valid));
        assert_eq!(votes(200, 201), Some(Verdict::Invalid));
    }
}
