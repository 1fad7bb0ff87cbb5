//! Validators who contradict each other in one dispute spare votes in another. Of 25, eight may lie.

use super::{
    exposed::{EXPOSED_MS, Exposed},
    participation::followed,
};
use lattice_policy::Config;
use lattice_protocol::{Digest, Serial, ValidatorIndex, Verdict};
use lattice_relay::testing::{Net, chain};

const CHAINS: usize = 4;

/// Each chain has two approved blocks behind one that is not, so an accusation disputes both.
fn approved() -> (Net, [[Serial; 2]; CHAINS]) {
    let mut net = Net::new(25, CHAINS);
    let serials = std::array::from_fn(|index| {
        let [_, approved @ ..] = [0; 3].map(|_| net.include(&chain(index)));
        approved.map(|serial| (net.approve(serial), serial).1)
    });
    (net, serials)
}

/// Casts the vote, if the relay chain takes it.
fn vote(net: &mut Net, voter: ValidatorIndex, serial: Serial, verdict: Verdict) {
    let entries = [net.votes(voter, &[(serial, verdict)])];
    if net.try_step(&entries).is_ok() {
        net.step(&entries);
    }
}

fn is_followed(net: &Net, exposed: &mut Exposed, serial: Serial) -> bool {
    let thresholds = net.validator_set.thresholds();
    let config = Config { least_followed_votes: 2, ..Config::default() };
    exposed.follow(thresholds, &net.state);
    let verdict = |block| followed(&config, thresholds, exposed, &net.state, block);
    net.state.pending_at(serial).and_then(|block| verdict(block)) == Some(Verdict::Valid)
}

#[test]
fn each_other_dispute_spares_a_vote_if_it_has_a_pair_of_its_own() {
    let (start, serials) = approved();
    // Validator N accuses chain N's first block. Then one validator votes for each other chain's.
    let needed = |opponents: [ValidatorIndex; 3], nth: usize, first_voter: ValidatorIndex| {
        let (mut net, mut exposed) = (start.clone(), Exposed::default());
        (0..).zip(serials).for_each(|(it, all)| vote(&mut net, it, all[0], Verdict::Invalid));
        let others = opponents.into_iter().zip(&serials[1..]);
        others.for_each(|(it, all)| vote(&mut net, it, all[nth], Verdict::Valid));
        (first_voter..20).position(|voter| {
            vote(&mut net, voter, serials[0][0], Verdict::Valid);
            is_followed(&net, &mut exposed, serials[0][0])
        })
    };
    let cases = [
        ([20, 21, 22], 0, 5, 6, "three pairs"),
        ([20, 20, 20], 0, 5, 8, "one liar may oppose three honest accusers"),
        ([5, 6, 7], 0, 5, 9, "the block's own voters may all lie"),
        ([20, 21, 22], 0, 1, 9, "an accuser that votes for the block counts once"),
        ([2, 3, 1], 0, 5, 9, "accusers oppose each other"),
        ([20, 21, 22], 1, 5, 9, "nobody has accused a block that was only joined"),
    ];
    for (opponents, nth, first_voter, votes, why) in cases {
        assert_eq!(needed(opponents, nth, first_voter), Some(votes - 1), "{why}");
    }
}

/// The liars have won every draw, and vote as they please. Honest validators never err.
#[test]
fn no_order_of_votes_makes_an_invalid_block_followed() {
    let (start, serials) = approved();
    let (serials, mut spared) = (serials.as_flattened(), 0);
    for seed in 0..40_u64 {
        let random = |what: &str, nth: u64| Digest::of("test", &(seed, what, nth)).number();
        let is_invalid = |serial: Serial| random("block", serial) % 2 == 0;
        let (mut net, mut exposed) = (start.clone(), Exposed::default());
        for nth in 0..200 {
            let serial = serials[random("serial", nth) as usize % serials.len()];
            // The liars are 0 to 7, and come up more often.
            let voter = (random("voter", nth) % 25).min(random("other", nth) % 25) as u16;
            let says_invalid = match voter {
                0..8 => !is_invalid(serial) && random("lie", nth) % 4 == 0,
                _ => is_invalid(serial),
            };
            vote(
                &mut net,
                voter,
                serial,
                [Verdict::Valid, Verdict::Invalid][says_invalid as usize],
            );
            for &serial in serials.iter().filter(|&&it| is_followed(&net, &mut exposed, it)) {
                assert!(!is_invalid(serial), "seed {seed}, vote {nth}");
                spared += usize::from(net.block(serial).dispute.as_ref().unwrap().valid.len() <= 8);
            }
        }
    }
    assert!(spared > 0);
}

#[test]
fn a_flood_lasts_while_eight_accusations_are_open_and_for_a_minute_once_half_the_liars_are_disabled()
 {
    // Of 60, twenty may lie.
    for (liars, lasts) in [(9, false), (10, true)] {
        let (mut net, mut exposed) = (Net::new(60, 1), Exposed::default());
        let mut is_flood = |net: &Net| {
            exposed.follow(net.validator_set.thresholds(), &net.state);
            exposed.is_flood()
        };
        let serials = Vec::from_iter((0..liars).map(|liar| {
            assert_eq!(is_flood(&net), liar >= 8);
            let serial = net.include(&chain(0));
            vote(&mut net, liar, serial, Verdict::Invalid);
            serial
        }));
        let verdicts = Vec::from_iter(serials.into_iter().map(|serial| (serial, Verdict::Valid)));
        net.step(&Vec::from_iter((20..60).map(|voter| net.votes(voter, &verdicts))));
        assert_eq!((net.state.disputed().count(), is_flood(&net)), (0, lasts));
        net.idle(EXPOSED_MS);
        assert!(!is_flood(&net));
    }
}
