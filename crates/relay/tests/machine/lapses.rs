//! R19.

use crate::{entry, rejection, rulings, votes};
use lattice_protocol::{
    RulingKind::{Cleared, Convicted, Final, Lapsed, Orphaned},
    Verdict::{Invalid, Valid},
    *,
};
use lattice_relay::{
    Applied, GRACE_MS, OffenceError, Refusal, Rejection, Standing, State,
    testing::{Net, chain, rules},
};

fn disabled(net: &Net) -> Vec<ValidatorIndex> {
    net.everyone().filter(|&one| net.state.is_disabled(one)).collect()
}

fn trials(net: &Net) -> Vec<Serial> {
    net.state.trials().map(|block| block.serial).collect()
}

fn call_late(net: &mut Net, callers: std::ops::Range<ValidatorIndex>, serial: Serial) -> Applied {
    net.step(&Vec::from_iter(callers.map(|one| net.late(one, &[serial]))))
}

fn judge(net: &mut Net, serial: Serial, verdict: Verdict) -> Applied {
    let block = net.state.unjudged_at(serial).unwrap();
    net.step(&votes(net, net.everyone().filter(|&one| !block.has_voted(one)), serial, verdict))
}

fn next_block(net: &Net) -> Result<(), Refusal> {
    let header = net.header(&chain(0), net.state.height());
    let admitted = net.state.admit(&net.sign(header.clone()));
    let included = net.try_step(&[entry(net.candidate(header))]);
    assert_eq!(admitted.is_ok(), included.is_ok(), "backers and the relay chain differ");
    admitted
}

#[test]
fn it_takes_two_thirds_and_the_grace_to_end_a_block_and_nobody_is_punished() {
    let mut net = Net::new(12, 2);
    let [good, slow, child] = [0; 3].map(|_| net.include(&chain(0)));
    net.draw(slow);
    net.idle(GRACE_MS - 1000);
    assert_eq!(net.state.standing(&net.validator_set, &net.late(0, &[slow])), Standing::Early);
    net.idle(1000);
    call_late(&mut net, 0..7, slow);
    assert_eq!(rejection(&net, net.late(0, &[slow, slow])), Rejection::Duplicate);
    net.idle(600_000);
    assert!(trials(&net).is_empty(), "liars and three slow validators are not enough");

    let applied = call_late(&mut net, 7..8, slow);
    assert_eq!(rulings(&applied), [(slow, Lapsed), (child, Orphaned)]);
    assert_eq!((trials(&net), net.state.dropped()), (vec![slow, child], 2));
    assert!(disabled(&net).is_empty());
    let verified = net.proof(&applied, 0).verify(&net.validator_set);
    assert_eq!(verified, Err(ProofError::NotFinal(Lapsed)));
    assert_eq!(rulings(&net.approve(good)), [(good, Final)]);
    net.include(&chain(1));
}

#[test]
fn a_stall_is_no_part_of_the_grace() {
    let mut net = Net::new(4, 1);
    let serial = net.include(&chain(0));
    net.draw(serial);
    net.state = net.state.apply(&net.validator_set, 10 * GRACE_MS, &[]).unwrap().state;
    assert_eq!(net.state.standing(&net.validator_set, &net.late(0, &[serial])), Standing::Early);
}

#[test]
fn a_certificate_in_the_same_relay_block_comes_first_until_the_block_is_disputed() {
    let mut net = Net::new(12, 1);
    let [_, slow] = [0; 2].map(|_| net.include(&chain(0)));
    net.draw(slow);
    net.idle(GRACE_MS);
    let late = net.everyone().map(|one| net.late(one, &[slow]));
    let applied = net.step(&Vec::from_iter(late.chain([net.certificate(slow)])));
    assert!(applied.ruled.is_empty() && net.block(slow).approved);
    assert_eq!(rulings(&net.step(&votes(&net, [0], slow, Invalid))), [(slow, Lapsed)]);
}

#[test]
fn a_slow_valid_parent_does_not_shield_an_invalid_child() {
    let mut net = Net::new(12, 1);
    let [parent, approved, bad, moot] = [0; 4].map(|_| net.include(&chain(0)));
    let mut backers = net.block(bad).backers;
    backers.sort();
    net.approve(approved);
    let lapse = net.lapse(parent);
    assert_eq!(trials(&net), [parent, bad, moot]);

    assert_eq!(rulings(&judge(&mut net, parent, Valid)), [(parent, Cleared)]);
    assert_eq!((next_block(&net), disabled(&net)), (Err(Refusal::OnTrial), vec![]));
    let applied = judge(&mut net, bad, Invalid);
    assert_eq!((rulings(&applied), trials(&net)), (vec![(bad, Convicted)], vec![]));
    assert_eq!((disabled(&net), net.state.dropped()), (backers.to_vec(), 4));
    for offence in net.state.offences() {
        assert_eq!(offence.verify(&net.validator_set, &net.proof(&applied, 0)), Ok(()));
        let orphaned = offence.verify(&net.validator_set, &net.proof(&lapse, 2));
        assert_eq!(orphaned, Err(OffenceError::OtherRuling));
    }
    assert!(net.state.chain(&chain(0)).unwrap().is_suspect(&net.producer.public()));
    assert_eq!((next_block(&net), net.state.recent_disputes().count()), (Ok(()), 0));
}

#[test]
fn a_false_accuser_does_not_escape_by_a_lapse_and_an_honest_one_is_not_tied_up() {
    let mut net = Net::new(12, 2);
    let (slow, other) = (net.include(&chain(0)), net.include(&chain(1)));
    net.step(&votes(&net, [11], slow, Invalid));
    net.lapse(slow);
    assert!(net.state.may_accuse(11));
    // The end of another dispute must not cost the trial its evidence.
    net.step(&votes(&net, [10], other, Invalid));
    judge(&mut net, other, Valid);
    let applied = judge(&mut net, slow, Valid);
    assert_eq!(disabled(&net), [10, 11]);
    let offence = net.state.offences().last().unwrap();
    assert_eq!(offence.verify(&net.validator_set, &net.proof(&applied, 0)), Ok(()));
}

#[test]
fn a_lapsed_block_never_comes_again_and_each_lapse_in_a_row_costs_a_longer_wait() {
    let mut net = Net::new(4, 1);
    for wait_ms in [0, 30_000, 90_000] {
        let serial = net.include(&chain(0));
        let header = net.block(serial).header.body.clone();
        net.lapse(serial);
        judge(&mut net, serial, Valid);
        assert_eq!(rejection(&net, entry(net.candidate(header))), Refusal::Lapsed.into());
        if wait_ms > 0 {
            net.idle(wait_ms - 1000);
            assert!(matches!(next_block(&net), Err(Refusal::LapsedAgain { .. })));
            net.idle(1000);
        }
        assert_eq!(next_block(&net), Ok(()));
    }
    let serial = net.include(&chain(0));
    net.approve(serial);
    assert_eq!(net.state.chain(&chain(0)).unwrap().barred().count(), 0);
}

#[test]
fn no_chain_update_ends_a_trial_or_changes_its_rules_and_a_snapshot_keeps_them() {
    let mut net = Net::new(4, 1);
    let serial = net.include(&chain(0));
    net.lapse(serial);
    let upgrade = ChainUpdate::upgrade(chain(0), 0, rules(7), Some(1));
    let lift = ChainUpdate::SetSuspended { chain: chain(0), sequence: 0, suspended: false };
    net.step(&[net.chain_update(&net.producer, upgrade)]);
    net.step(&[net.chain_update(&net.registrar, lift)]);
    assert_eq!(next_block(&net), Err(Refusal::OnTrial));

    let restored: State = decode(&encode(&net.state)).unwrap();
    assert_eq!(restored.root(), net.state.root());
    let block = restored.unjudged_at(serial).unwrap();
    assert_eq!(restored.rules_of(block).unwrap().rules, rules(0));
}

#[test]
fn a_parent_can_lapse_after_its_child() {
    let mut net = Net::new(12, 1);
    let [parent, child] = [0; 2].map(|_| net.include(&chain(0)));
    net.lapse(child);
    assert_eq!(rulings(&net.lapse(parent)), [(parent, Lapsed)]);
    assert_eq!(rulings(&judge(&mut net, parent, Invalid)), [(parent, Convicted)]);
    assert!(trials(&net).is_empty() && !net.state.chain(&chain(0)).unwrap().is_on_trial());
}

#[test]
fn a_forged_or_overlong_statement_is_rejected() {
    let mut net = Net::new(4, 1);
    let serial = net.include(&chain(0));
    net.draw(serial);
    net.idle(GRACE_MS);
    let Entry::Late(mut forged) = net.late(0, &[serial]) else { unreachable!() };
    forged.body.validator = 1;
    assert_eq!(rejection(&net, Entry::Late(forged)), BadSignature("late").into());
    let long = net.late(0, &[serial; MAX_LATE + 1]);
    assert!(matches!(rejection(&net, long), Rejection::OutOfRange(_)));
}

#[test]
#[should_panic(expected = "a second accusation is open")] // Open bug 1151.
fn a_lapse_gives_an_accuser_no_second_accusation() {
    let mut net = Net::new(12, 2);
    let (slow, other) = (net.include(&chain(0)), net.include(&chain(1)));
    net.step(&votes(&net, [11], slow, Invalid));
    net.lapse(slow);
    assert_eq!(trials(&net), [slow]);
    let second = net.try_step(&votes(&net, [11], other, Invalid));
    assert!(second.is_err(), "a second accusation is open");
}
