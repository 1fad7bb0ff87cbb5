//! In which order a validator takes the checks that it owes.
//!
//! With time to spare it does them all. With a queue, those that will probably not be needed wait,
//! and most of them then never run. No approval waits for ever: its rank is a time, and ages.

use crate::scheduler::Share;
use lattice_policy::{Config, participation};
use lattice_protocol::{Level, ValidatorIndex, ValidatorSet};
use lattice_relay::{Pending, State};
use std::sync::Arc;

/// Lowest ticket first, with ageing: a tranche is worth this much time.
const TRANCHE_MS: u64 = 100;
/// And this much more for each one beyond the forecast. That is what a wrong forecast costs.
const SPARE_TRANCHE_MS: u64 = 500;
/// What a place in the disputes' queue adds to a rank.
const QUEUE_PLACE_MS: u64 = 1000;
/// Blocks that look invalid go first. Then earlier waves, blocks without a certificate, and earlier
/// places, in that order. These two are more than there can be of each.
const WAVES: u64 = 16;
const QUEUE_PLACES: u64 = 4096;

/// A block that needs this validator's verdict. Lower ranks go first.
pub struct Owed {
    pub pending: Arc<Pending>,
    pub share: Share,
    pub rank: u64,
    /// Its ticket is open, so the verdict is also an approval.
    pub drawn: bool,
    /// If not, a check that is under way carries on, but none begins.
    pub called: bool,
}

/// One validator's view of the relay chain.
pub struct Turns<'a> {
    pub policy: &'a Config,
    pub validator_set: &'a ValidatorSet,
    pub state: &'a State,
    pub me: ValidatorIndex,
}

impl Turns<'_> {
    /// `tranche` is that of an open ticket, and `place` the block's in the disputes' queue.
    pub fn owed(
        &self,
        pending: &Arc<Pending>,
        tranche: Option<Level>,
        place: Option<u64>,
    ) -> Option<Owed> {
        let participant = place.and_then(|place| self.as_participant(pending, place));
        let Some(tranche) = tranche else { return participant };
        let spare = tranche.saturating_sub(self.state.forecast(self.validator_set, pending));
        match participant {
            Some(participant) if spare > 0 && self.wave(pending) == 0 => {
                Some(Owed { drawn: true, ..participant })
            }
            // A needed checker keeps to the approvals' share: the certificate is what sends a false
            // dispute to the back of the queue.
            _ => {
                let wait_ms = u64::from(tranche) * TRANCHE_MS + u64::from(spare) * SPARE_TRANCHE_MS;
                let (pending, rank) = (pending.clone(), pending.timeline().included_ms + wait_ms);
                Some(Owed { pending, share: Share::Approval, rank, drawn: true, called: true })
            }
        }
    }

    fn wave(&self, pending: &Pending) -> u64 {
        participation::round(self.policy, self.validator_set.thresholds(), pending.id, self.me)
    }

    fn as_participant(&self, pending: &Arc<Pending>, place: u64) -> Option<Owed> {
        let dispute = pending.dispute.as_ref()?;
        let wave = self.wave(pending);
        let suspect = !pending.approved && dispute.invalid.len() > dispute.valid.len();
        let tier = if suspect { wave } else { WAVES + 2 * wave + u64::from(pending.approved) };
        let rank = (tier * QUEUE_PLACES + place) * QUEUE_PLACE_MS;
        let called =
            participation::has_begun(self.policy, wave, self.state.time_ms() - dispute.opened_ms);
        Some(Owed { pending: pending.clone(), share: Share::Dispute, rank, drawn: false, called })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::Verdict;
    use lattice_relay::testing::{Net, chain};

    /// Two drawn blocks, half a second apart. The first has all its claims, and some to spare.
    fn two_blocks() -> Net {
        let mut net = Net::new(150, 2);
        let claims = |net: &Net| Vec::from_iter(net.drawn(0).into_iter().map(|v| net.claim(v, 0)));
        net.include_drawn(&chain(0), |net| {
            let state = net.try_step(&claims(net)).unwrap().state;
            let block = state.pending_at(0).unwrap();
            state.forecast(&net.validator_set, block) + 2 <= block.level
        });
        net.include(&chain(1));
        net.draw(1);
        net.step(&claims(&net));
        net
    }

    fn owed(net: &Net, me: ValidatorIndex, serial: u64, tranche: Option<Level>) -> Owed {
        let block = net.block(serial);
        let place = block.is_disputed().then_some(0);
        Turns {
            policy: &Config::default(),
            validator_set: &net.validator_set,
            state: &net.state,
            me,
        }
        .owed(&block, tranche, place)
        .unwrap()
    }

    #[test]
    fn a_spare_ticket_gives_way_to_a_newer_blocks_needed_one() {
        let net = two_blocks();
        let forecast = net.state.forecast(&net.validator_set, &net.block(0));
        let rank = |serial, tranche| owed(&net, 0, serial, Some(tranche)).rank;
        assert!(forecast + 2 <= net.block(0).level);
        assert!(rank(0, forecast) < rank(1, forecast));
        assert!(rank(0, forecast + 2) > rank(1, forecast + 2));
    }

    #[test]
    fn a_spare_ticket_does_not_hold_back_a_participant_of_the_first_wave() {
        let mut net = two_blocks();
        net.step(&[net.votes(0, &[(0, Verdict::Invalid)])]);
        let wave = |v| {
            participation::round(
                &Config::default(),
                net.validator_set.thresholds(),
                net.block(0).id,
                v,
            )
        };
        let [first, later] = [0, 1].map(|of| net.everyone().find(|&v| wave(v) == of).unwrap());
        let spare = Some(net.block(0).level);
        assert_eq!(owed(&net, first, 0, spare).share, Share::Dispute);
        assert_eq!(owed(&net, later, 0, spare).share, Share::Approval);
        assert_eq!(owed(&net, first, 0, Some(1)).share, Share::Approval);
        assert!(owed(&net, first, 0, None).called && !owed(&net, later, 0, None).called);
        net.idle(4000);
        assert!(owed(&net, later, 0, None).called);

        let suspect = [first, later].map(|participant| owed(&net, participant, 0, None));
        net.step(&[net.votes(1, &[(0, Verdict::Valid)])]);
        let doubtful = [first, later].map(|participant| owed(&net, participant, 0, None));
        assert!(suspect.iter().chain(&doubtful).all(|owed| owed.share == Share::Dispute));
        assert!(suspect[1].rank < doubtful[0].rank, "a block that looks invalid goes first");
    }
}
