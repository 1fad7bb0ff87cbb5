//! When a validator may vote on the others' word (R7).

use crate::context::Context;
use lattice_protocol::{Thresholds, Verdict};
use lattice_relay::{Dispute, Pending};

/// The verdict that the votes on the relay chain prove, if any. The first `faulty + 1` votes for a
/// verdict hold an honest one, and that was first-hand, since there was no proof before them.
pub fn proven(thresholds: Thresholds, dispute: &Dispute) -> Option<Verdict> {
    let sides = [(Verdict::Invalid, &dispute.invalid), (Verdict::Valid, &dispute.valid)];
    sides.into_iter().find(|(_, voters)| voters.len() > thresholds.faulty()).map(|side| side.0)
}

/// Whether the votes prove the opposite of this validator's verdict. Then its machine computes
/// wrongly, or more than a third lie. To sign the verdict could only get it disabled.
pub fn is_refuted(ctx: &Context, block: &Pending, own: Verdict) -> bool {
    let proven = block.dispute.as_ref().and_then(|dispute| proven(ctx.thresholds(), dispute));
    proven.is_some_and(|proven| proven != own) && ctx.validation.is_sincere()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_third_proves_nothing_and_one_more_does() {
        let votes = |valid: u16, invalid: u16| {
            let (valid, invalid) = ((0..valid).collect(), (300..300 + invalid).collect());
            let dispute = Dispute { accuser: 300, opened_ms: 0, valid, invalid, outcome: None };
            proven(Thresholds::new(600), &dispute)
        };
        assert_eq!(votes(200, 200), None);
        assert_eq!(votes(201, 200), Some(Verdict::Valid));
        assert_eq!(votes(200, 201), Some(Verdict::Invalid));
    }
}
