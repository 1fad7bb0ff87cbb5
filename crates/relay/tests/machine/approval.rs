//! R5, R6 and R8.

use crate::{certificate, convict, rejection, rulings};
use lattice_protocol::{RulingKind::Final, *};
use lattice_relay::{
    Rejection, Standing,
    testing::{Net, chain},
};

#[test]
fn one_relay_block_carries_beacon_and_certificate_and_finalizes() {
    let mut net = Net::new(4, 1);
    net.include(&chain(0));
    let (block, beacon) = (net.block(0), Entry::Beacon(net.beacon(2)));
    assert_eq!(net.state.awaited_beacons(&net.validator_set), [2]);
    let applied = net.step(&[beacon, certificate(&net, 0, &block.backers)]);
    assert_eq!(net.proof(&applied, 0).verify(&net.validator_set), Ok(block.id));
    assert_eq!(net.state.chain(&chain(0)).unwrap().finalized, block.header.body.tip());
    assert_eq!(
        (net.state.pending().count(), net.state.awaited_beacons(&net.validator_set).len()),
        (0, 0)
    );
}

#[test]
fn only_the_beacon_of_the_including_height_draws_a_block() {
    let mut net = Net::new(4, 1);
    let candidate = crate::entry(net.candidate(net.header(&chain(0), 0)));
    assert!(net.try_step(&[candidate, Entry::Beacon(net.beacon(2))]).is_err());
    net.include(&chain(0));
    net.step(&[]);
    assert_eq!(rejection(&net, Entry::Beacon(net.beacon(3))), Rejection::Obsolete);
    let relabelled = Entry::Beacon(Beacon { height: 2, ..net.beacon(3) });
    assert_eq!(rejection(&net, relabelled), BadSignature("beacon").into());
    assert_eq!(rejection(&net, net.certificate(0)), Rejection::Awaits("the beacon"));
    net.draw(0);
    assert_eq!(rejection(&net, Entry::Beacon(net.beacon(2))), Rejection::Obsolete);
}

const FORGED: Rejection = Rejection::Signature(BadSignature("approval certificate"));

#[test]
fn a_certificate_has_exactly_what_its_highest_tranche_needs() {
    let mut net = Net::new(150, 1);
    net.include(&chain(0));
    net.draw(0);
    let (tranches, signers) = (net.tranches(0), net.approvers(0, net.everyone()).unwrap());
    let highest = net.everyone().max_by_key(|&v| tranches[usize::from(v)]).unwrap();
    assert!(signers.len() <= 50, "the draw must matter");
    let with = |last: &[ValidatorIndex]| certificate(&net, 0, &[&signers[1..], last].concat());
    assert_eq!(rejection(&net, with(&[])), FORGED);
    assert_eq!(rejection(&net, with(&[highest])), FORGED);
    let mut twice = net.certificate_of(0, &signers[1..]);
    twice.assignments.insert(0, twice.assignments[0].clone());
    let twice = rejection(&net, Entry::Certificate(twice));
    assert_eq!(twice, Rejection::OutOfRange("the list of secrets"));
    let whole = with(&signers[..1]);
    assert_eq!(net.try_step(&[whole.clone(), whole.clone()]).unwrap_err(), Rejection::Duplicate);
    assert_eq!(rulings(&net.step(&[whole])), [(0, Final)]);
}

#[test]
fn one_more_than_a_third_always_suffices() {
    let mut net = Net::new(150, 1);
    net.include(&chain(0));
    net.draw(0);
    let (tranches, mut all) = (net.tranches(0), Vec::from_iter(net.everyone()));
    all.sort_by_key(|&v| std::cmp::Reverse(tranches[usize::from(v)]));
    assert_eq!(rejection(&net, certificate(&net, 0, &all[..50])), FORGED);
    assert_eq!(rulings(&net.step(&[certificate(&net, 0, &all[..51])])), [(0, Final)]);
}

#[test]
fn nobody_can_approve_for_another() {
    let mut net = Net::new(4, 1);
    net.include(&chain(0));
    net.draw(0);
    let later = net.include(&chain(0));
    let real = net.certificate_of(0, &[0, 1]);
    let mut disputed = net.clone();
    disputed.step(&[net.votes(2, &[(0, Verdict::Invalid)])]);
    // A collector knows the secrets, but they do not give the approval away.
    for other in [net.approvals(0, &[1]), net.approvals(0, &[1, 2]), net.approvals(later, &[0, 1])]
    {
        let approvals = Approvals { signature: other.signature, ..real.approvals.clone() };
        let forged = ApprovalCertificate { approvals: approvals.clone(), ..real.clone() };
        let bad_sum = BadSignature("sum of approvals").into();
        assert_eq!(rejection(&net, Entry::Certificate(forged)), bad_sum);
        assert_eq!(rejection(&disputed, Entry::Evidence(approvals)), bad_sum);
    }
}

#[test]
fn approvals_by_the_disabled_do_not_count_even_from_the_same_relay_block() {
    let mut net = Net::new(10, 2);
    let (bad, other) = (net.include(&chain(0)), net.include(&chain(1)));
    let backers = net.block(bad).backers;
    let honest: Vec<_> = net.everyone().filter(|v| !backers.contains(v)).collect();
    net.draw(other);
    let tainted = certificate(&net, other, &[&honest[..3], &backers[..1]].concat());
    let mut entries = crate::votes(&net, honest.clone(), bad, Verdict::Invalid);
    entries.push(tainted.clone());
    assert_eq!(rulings(&net.step(&entries)), [(bad, RulingKind::Invalid)]);
    assert_eq!(rejection(&net, tainted), Rejection::Disabled(backers[0]));
    assert_eq!(rulings(&net.step(&[certificate(&net, other, &honest[..4])])), [(other, Final)]);
}

#[test]
fn loose_approvals_are_taken_only_as_evidence_and_approve_nothing() {
    let mut net = Net::new(7, 1);
    net.include(&chain(0));
    net.draw(0);
    let evidence = Entry::Evidence(net.approvals(0, &[0, 1, 2]));
    assert_eq!(net.state.standing(&net.validator_set, &evidence), Standing::Early);
    net.step(&[net.votes(3, &[(0, Verdict::Invalid)]), evidence.clone()]);
    assert!(net.block(0).has_approved(0) && !net.block(0).approved);
    assert_eq!(rejection(&net, evidence), Rejection::Duplicate);
    convict(&mut net, 0);
    assert!((0..3).all(|approver| net.state.is_disabled(approver)));
}

#[test]
fn a_blocks_age_leaves_out_a_stall() {
    let mut net = Net::new(4, 1);
    net.include(&chain(0));
    net.idle(5000);
    net.draw(0);
    net.idle(1000);
    assert_eq!(net.state.age_ms(&net.block(0)), 1000);
    net.state =
        net.state.apply(&net.validator_set, net.state.time_ms() + 600_000, &[]).unwrap().state;
    assert!(net.state.age_ms(&net.block(0)) <= 3000);
}

#[test]
fn a_block_waits_for_its_parent_and_for_no_other_chain_and_no_timeout_finalizes() {
    let mut net = Net::new(7, 2);
    let [parent, child, other] = [0, 0, 1].map(|index| net.include(&chain(index)));
    net.approve(child);
    net.approve(other);
    net.draw(parent);
    assert_eq!(rejection(&net, certificate(&net, parent, &[0, 1])), FORGED);
    net.idle(600_000);
    assert_eq!(Vec::from_iter(net.state.pending().map(|block| block.serial)), [parent, child]);
    assert_eq!(rulings(&net.approve(parent)), [(parent, Final), (child, Final)]);
}

#[test]
fn commitments_come_ahead_of_need_and_the_state_stays_small() {
    let mut net = Net::new(4, 2);
    let stalled = net.include(&chain(0));
    let stalled = net.block(stalled);
    let (mut sizes, mut blocks) = (Vec::new(), Vec::new());
    for _ in 0..2 * COMMITMENT_DRAWS + 5 {
        let serial = net.include(&chain(1));
        blocks.push(net.block(serial));
        assert_eq!(net.block(serial).tickets, 4);
        net.approve(serial);
        net.step(&net.commitments_due());
        net.idle(6000);
        let page = net.state.records();
        assert!(page.records.len() < 128 + 40, "a page of records ends");
        sizes.push(encode(&net.state).len() - encode(&**page).len());
    }
    let between = &blocks[COMMITMENT_DRAWS as usize];
    assert!(!net.state.has_ticket(0, between), "no pending block needs that commitment");
    assert!(sizes.iter().all(|size| *size < sizes[0] + 8 * 60), "{sizes:?}");
    net.approve(stalled.serial);
    assert!(!net.state.has_ticket(0, &stalled));
}
