//! When a validator may vote on the others' word (R7).

use super::exposed::{EXPOSED_MS, Exposed};
use crate::context::Context;
use lattice_policy::{Config, participation::spared_votes};
use lattice_protocol::{Thresholds, Verdict};
use lattice_relay::{Dispute, Pending, State};

/// The verdict that the votes on the relay chain prove, if any. The first `faulty + 1` votes for a
/// verdict hold an honest one, and that was first-hand, since there was no proof before them.
pub fn proven(thresholds: Thresholds, dispute: &Dispute) -> Option<Verdict> {
    let sides = [(Verdict::Invalid, &dispute.invalid), (Verdict::Valid, &dispute.valid)];
    sides.into_iter().find(|(_, voters)| voters.len() > thresholds.faulty()).map(|side| side.0)
}

/// The verdict that this validator takes over without a check. With some liars known to be elsewhere,
/// fewer votes hold an honest one, and whoever first follows them has only first-hand ones before it.
/// That serves only to uphold an approved block, so whoever beats it must have won the draw too.
pub fn followed(
    config: &Config,
    thresholds: Thresholds,
    exposed: &Exposed,
    state: &State,
    block: &Pending,
) -> Option<Verdict> {
    let dispute = block.dispute.as_ref().filter(|_| block.is_disputed())?;
    let suffice = |votes: usize, liars_beside| {
        votes + spared_votes(config, thresholds, liars_beside) > thresholds.faulty()
    };
    let (valid, disabled) = (&dispute.valid, exposed.count());
    let is_upheld = block.approved
        && !state.is_on_trial(block.serial)
        && state.time_ms() < dispute.opened_ms + EXPOSED_MS
        && suffice(valid.len(), exposed.expected() + 1)
        && suffice(valid.len() - exposed.among(valid), disabled + exposed.pairs_beside(valid));
    proven(thresholds, dispute).or(is_upheld.then_some(Verdict::Valid))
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
    use crate::harness::Harness;
    use lattice_relay::testing::{Net, chain};

    /// Among 25, nine votes prove a verdict. Validators 1 to 3 have just accused valid blocks.
    fn after_three_false_disputes() -> Harness {
        let mut h = Harness::of(Net::new(25, 5), 0);
        h.facts().policy = Config { least_followed_votes: 2, ..Config::default() }.into();
        look(&mut h);
        for liar in 1..=3 {
            let serial = h.net.include(&chain(liar.into()));
            h.net.step(&[h.net.votes(liar, &[(serial, Verdict::Invalid)])]);
            for voter in 5..22 {
                vote(&mut h, voter, serial);
            }
            look(&mut h);
        }
        h
    }

    fn look(h: &mut Harness) {
        h.follow();
        h.ctx.exposed.follow(h.net.validator_set.thresholds(), &h.net.state);
    }

    fn vote(h: &mut Harness, voter: u16, serial: u64) {
        let is_open = |it: &Pending| it.is_disputed() && !it.has_voted(voter);
        if h.net.state.pending_at(serial).is_some_and(|it| is_open(it)) {
            h.net.step(&[h.net.votes(voter, &[(serial, Verdict::Valid)])]);
        }
    }

    /// Eight may lie. So the three and five more can have made a certificate, and all uphold its block.
    #[test]
    fn all_liars_together_are_one_vote_short_of_being_followed() {
        let mut h = after_three_false_disputes();
        assert_eq!(h.ctx.exposed.count(), 3);
        h.net.include(&chain(0));
        let serial = h.net.include(&chain(0));
        h.net.approve(serial);
        h.net.step(&[h.net.votes(4, &[(serial, Verdict::Invalid)])]);
        for voter in (1..4).chain(5..25) {
            vote(&mut h, voter, serial);
            look(&mut h);
            let (ctx, block) = (&h.ctx, h.net.block(serial));
            let others = block.dispute.iter().flat_map(|it| it.valid.iter());
            let others = others.filter(|it| !(1..4).contains(it)).count();
            let verdict = followed(&ctx.policy, ctx.thresholds(), &ctx.exposed, &ctx.state, &block);
            assert_eq!(verdict, (others > 5).then_some(Verdict::Valid));
            if verdict.is_some() {
                return;
            }
        }
        unreachable!("all have voted")
    }

    #[test]
    fn no_vote_is_spared_without_a_certificate_or_in_a_small_network_or_after_a_minute_or_a_restart()
     {
        let [unapproved, mut small, mut later, mut restarted] =
            [(); 4].map(|()| after_three_false_disputes());
        small.facts().policy = Default::default();
        later.net.idle(EXPOSED_MS);
        restarted.ctx.exposed = Exposed::default();
        let cases = [(unapproved, false), (small, true), (later, true), (restarted, true)];
        for (nth, (mut h, is_approved)) in cases.into_iter().enumerate() {
            h.net.include(&chain(4));
            look(&mut h);
            assert_eq!(h.ctx.exposed.count(), [3, 3, 0, 0][nth]);
            let serial = h.net.include(&chain(4));
            if is_approved {
                h.net.approve(serial);
            }
            h.net.step(&[h.net.votes(4, &[(serial, Verdict::Invalid)])]);
            for voter in 5..25 {
                vote(&mut h, voter, serial);
                look(&mut h);
                let (ctx, Some(block)) =
                    (&h.ctx, h.net.state.pending_at(serial).filter(|it| it.is_disputed()))
                else {
                    break;
                };
                let proof = proven(ctx.thresholds(), block.dispute.as_ref().unwrap());
                assert_eq!(
                    followed(&ctx.policy, ctx.thresholds(), &ctx.exposed, &ctx.state, block),
                    proof
                );
            }
        }
    }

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
