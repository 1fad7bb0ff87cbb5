//! What a trial holds up, since it has no clock (bugs 1151 and 1600 to 1602).

use crate::{entry, rejection, votes};
use lattice_protocol::{
    Verdict::{Invalid, Valid},
    *,
};
use lattice_relay::{
    Refusal, Rejection,
    testing::{Net, chain, rules},
};

/// A successor that has chain 0, and waits for the trial of chain 1.
fn waiting() -> Net {
    let mut old = Net::new(4, 2);
    let slow = old.include(&chain(1));
    old.lapse(slow);
    let new = old.hand_over(&old.charter(0..4, &[], old.validator_set.params().clone()));
    assert!(new.state.is_away(&chain(1)));
    new
}

/// Gives chain 0 all the room that chain 1 leaves, and so many bytes more.
fn grant(net: &Net, excess: u32) -> Entry {
    let all = net.validator_set.params().total_module_bytes;
    crate::terms::grant(net, None, |it| it.module_quota = all - it.module_quota + excess)
}

#[test]
fn a_trial_in_the_last_epoch_holds_up_no_other_chains_limits_and_keeps_its_own_room() {
    let mut net = waiting();
    assert!(matches!(rejection(&net, grant(&net, 1)), Rejection::Limit { .. }));
    net.step(&[grant(&net, 0)]);
}

#[test]
fn a_trial_in_the_last_epoch_holds_up_no_registration() {
    let register = |net: &Net, index| {
        let new = Registration::new(chain(index), net.producer.public(), rules(0));
        net.chain_update(&net.registrar, lattice_relay::testing::register(new))
    };
    let mut net = waiting();
    assert_eq!([1, 2].map(|index| net.state.knows_of(&chain(index))), [false, true]);
    assert_eq!(rejection(&net, register(&net, 1)), Refusal::Away.into());
    assert!(net.try_step(&[register(&net, 2)]).is_ok(), "it waits for the trial");
    net.step(&[grant(&net, 0)]);
    assert!(matches!(rejection(&net, register(&net, 2)), Rejection::Limit { .. }));
}

#[test]
#[should_panic(expected = "it waits for the trial")] // Open bug 1600.
fn a_trial_in_the_last_epoch_holds_up_no_further_change() {
    let mut net = waiting();
    net.adopt(&net.charter(0..4, &[], net.validator_set.params().clone()).0, 0);
    assert!(net.state.frozen_opening().is_some(), "it waits for the trial");
}

/// If a trial counted as its accuser's open accusation, nobody could open this last dispute.
#[test]
fn one_chains_trials_cannot_tie_up_every_honest_accuser() {
    let (mut net, honest) = (Net::new(10, 2), 0..7);
    let slow = Vec::from_iter(honest.clone().map(|_| net.include(&chain(0))));
    for (accuser, &serial) in honest.clone().zip(&slow) {
        net.step(&votes(&net, [accuser], serial, Invalid));
    }
    net.lapse(slow[0]);
    assert!(net.state.open_disputes().iter().map(|(_, it)| it.accuser).eq(honest.clone()));
    let invalid = net.include(&chain(1));
    let applied = net.step(&votes(&net, honest, invalid, Invalid));
    assert_eq!(crate::rulings(&applied), [(invalid, RulingKind::Invalid)]);
}

#[test]
#[should_panic(expected = "it has lost its place")] // Open bug 1601.
fn a_lapsed_block_that_was_valid_can_still_become_final() {
    let mut net = Net::new(4, 1);
    let slow = net.include(&chain(0));
    let header = net.block(slow).header.body.clone();
    net.lapse(slow);
    net.step(&votes(&net, 0..4, slow, Valid));
    assert!(net.try_step(&[entry(net.candidate(header))]).is_ok(), "it has lost its place");
}

/// Validator 3 has used up the room for its votes, and has yet to vote in the first two trials.
fn padded() -> (Net, [Serial; 10]) {
    let mut net = Net::new(4, 1);
    let slow = [0; 10].map(|_| net.include(&chain(0)));
    net.lapse(slow[0]);
    for &serial in &slow[2..] {
        net.step(&[net.votes(3, &[(serial, Valid); MAX_VOTES])]);
    }
    (net, slow)
}

#[test]
fn beyond_the_limit_nothing_may_make_a_ballot_large_or_keep_it_for_longer() {
    let (net, slow) = padded();
    for padding in [slow[0], slow[1], slow[2], Serial::MAX] {
        let padded = net.votes(3, &[(slow[0], Invalid), (padding, Invalid)]);
        assert!(matches!(rejection(&net, padded), Rejection::OutOfRange(_)));
    }
}

fn a_false_vote_is_punished((mut net, slow): (Net, [Serial; 10])) {
    net.step(&votes(&net, [3], slow[0], Invalid));
    net.step(&votes(&net, 0..3, slow[0], Valid));
    assert!(net.state.is_disabled(3), "it goes unpunished");
}

#[test]
fn a_liar_that_pads_its_votes_is_punished_for_a_false_one() {
    a_false_vote_is_punished(padded());
}
