//! R7 and R9.

use crate::{convict, rejection, rulings, votes};
use lattice_protocol::{
    RulingKind::{Final, Orphaned, Upheld},
    Verdict::{Invalid, Valid},
    *,
};
use lattice_relay::{
    Evidence, Offence, OffenceError, Rejection, Standing,
    testing::{Net, chain},
};

fn disabled(net: &Net) -> Vec<ValidatorIndex> {
    net.everyone().filter(|&v| net.state.is_disabled(v)).collect()
}

#[test]
fn an_invalid_block_costs_its_backers_approvers_and_defenders_but_not_the_silent() {
    let mut net = Net::new(12, 1);
    let [good, bad, child] = [0; 3].map(|_| net.include(&chain(0)));
    let backers = net.block(bad).backers;
    let rest: Vec<_> = net.everyone().filter(|v| !backers.contains(v)).collect();
    let (approver, defender, honest) = (rest[0], rest[1], &rest[2..]);
    net.draw(bad);
    net.approve(child);
    net.step(&votes(&net, honest[..7].to_vec(), bad, Invalid));
    net.step(&[Entry::Evidence(net.approvals(bad, &[approver]))]);
    net.step(&votes(&net, [defender], bad, Valid));
    assert!(net.block(bad).is_disputed() && disabled(&net).is_empty());

    let applied = net.step(&votes(&net, [honest[7]], bad, Invalid));
    assert_eq!(rulings(&applied), [(bad, RulingKind::Invalid), (child, Orphaned)]);
    let mut guilty = [backers[0], backers[1], approver, defender];
    guilty.sort();
    assert_eq!(disabled(&net), guilty, "the child's approvers did no wrong");
    let (proof, orphaned) = (net.proof(&applied, 0), net.proof(&applied, 1));
    for offence in net.state.offences() {
        let json: Offence = serde_json::from_str(&serde_json::to_string(offence).unwrap()).unwrap();
        assert_eq!(json.verify(&net.validator_set, &proof), Ok(()));
        assert_eq!(offence.verify(&net.validator_set, &orphaned), Err(OffenceError::OtherRuling));
        let framed = Offence { validator: honest[0], ..json };
        assert_eq!(framed.verify(&net.validator_set, &proof), Err(OffenceError::NotOnLosingSide));
    }

    let state = net.state.chain(&chain(0)).unwrap();
    assert_eq!(state.included, net.block(good).header.body.tip());
    assert!(state.is_suspect(&net.producer.public()));
    let replacement = net.include(&chain(0));
    net.approve(good);
    net.approve(replacement);
    assert_eq!(net.state.chain(&chain(0)).unwrap().finalized.number, 2);
}

#[test]
fn a_sum_without_it_or_a_signature_on_something_else_frames_nobody() {
    let mut net = Net::new(7, 1);
    net.include(&chain(0));
    let block = net.block(0).id;
    let mut fork = net.clone();
    fork.include(&chain(0));
    let [by_another, of_another] = [(0, 2), (1, 3)].map(|(at, by)| fork.approvals(at, &[by]));
    let applied = convict(&mut net, 0);
    let Entry::Votes(honest) = net.votes(3, &[(0, Invalid), (1, Valid)]) else { unreachable!() };
    let with_it = |signers: &[_]| Approvals {
        signers: signers.iter().copied().collect(),
        ..by_another.clone()
    };
    let frames = [
        Evidence::Approvals(with_it(&[3])),
        Evidence::Approvals(with_it(&[2, 3])),
        Evidence::Approvals(Approvals { serial: 0, ..of_another }),
    ];
    let forged = OffenceError::Signature(BadSignature("sum of approvals"));
    let others = [
        Evidence::Approvals(by_another),
        Evidence::Votes(honest),
        Evidence::Backing(net.backing(3, BlockId::ZERO)),
    ];
    let others = others.map(|evidence| (evidence, OffenceError::NotOnLosingSide));
    for (evidence, error) in frames.map(|evidence| (evidence, forged)).into_iter().chain(others) {
        let offence = Offence { validator: 3, block, serial: 0, height: 3, evidence };
        let verdict = offence.verify(&net.validator_set, &net.proof(&applied, 0));
        assert_eq!(verdict, Err(error));
    }
}

#[test]
fn a_false_dispute_delays_a_certified_block_and_costs_its_supporters() {
    let mut net = Net::new(7, 1);
    net.include(&chain(0));
    net.draw(0);
    let entries =
        [vec![crate::certificate(&net, 0, &[2, 3, 4])], votes(&net, [0, 1], 0, Invalid)].concat();
    assert!(net.step(&entries).ruled.is_empty() && net.block(0).approved);
    net.idle(300_000);
    net.step(&votes(&net, 2..6, 0, Valid));
    assert_eq!(rejection(&net, net.votes(0, &[(0, Valid)])), Rejection::Duplicate);
    let applied = net.step(&votes(&net, [6], 0, Valid));
    assert_eq!(rulings(&applied), [(0, Upheld), (0, Final)]);
    assert_eq!(disabled(&net), [0, 1]);
    assert!(
        net.state.offences().all(|o| o.verify(&net.validator_set, &net.proof(&applied, 0)).is_ok())
    );
    assert_eq!(rejection(&net, net.votes(2, &[(0, Invalid)])), Rejection::Obsolete);
}

#[test]
fn an_upheld_block_is_approved_and_cannot_be_disputed_again() {
    let mut net = Net::new(7, 1);
    let [parent, child] = [0; 2].map(|_| net.include(&chain(0)));
    let entries = [votes(&net, [0], child, Invalid), votes(&net, 1..6, child, Valid)].concat();
    assert_eq!(rulings(&net.step(&entries)), [(child, Upheld)]);
    assert_eq!(rejection(&net, net.votes(6, &[(child, Invalid)])), Rejection::Obsolete);
    assert_eq!(rejection(&net, net.votes(0, &[(parent, Invalid)])), Rejection::Disabled(0));
    net.approve(parent);
    assert_eq!(net.state.chain(&chain(0)).unwrap().finalized.number, 2);
}

#[test]
fn a_dispute_outlives_its_accuser_and_the_disabled_still_vote() {
    let mut net = Net::new(7, 2);
    let [a, b] = [0, 1].map(|index| net.include(&chain(index)));
    net.step(&[net.votes(0, &[(a, Invalid)]), net.votes(1, &[(b, Invalid), (a, Invalid)])]);
    net.step(&votes(&net, 2..7, a, Valid));
    assert!(net.state.is_disabled(1) && net.block(b).is_disputed());
    let applied = net.step(&votes(&net, [0, 2, 3, 4], b, Invalid));
    assert_eq!(rulings(&applied), [(b, RulingKind::Invalid)]);
}

#[test]
fn a_dispute_on_an_orphan_is_moot_and_frees_its_accuser() {
    let mut net = Net::new(10, 1);
    let [parent, child] = [0; 2].map(|_| net.include(&chain(0)));
    let backers = net.block(parent).backers;
    let accuser = net.everyone().find(|v| !backers.contains(v)).unwrap();
    net.step(&[net.votes(accuser, &[(child, Invalid)])]);
    assert!(!net.state.may_accuse(accuser));
    convict(&mut net, parent);
    let ended = net.state.recent_disputes().map(|ended| (ended.serial, ended.dispute.outcome));
    assert_eq!(Vec::from_iter(ended), [(parent, Some(Invalid)), (child, None)]);
    assert!(net.state.may_accuse(accuser) && net.state.dispute_queue().is_empty());
}

#[test]
fn a_flood_is_one_dispute_for_each_accuser_and_the_real_one_comes_first() {
    let mut net = Net::new(12, 3);
    let serials = [0, 0, 0, 1, 2].map(|index| net.include(&chain(index)));
    let all = serials.map(|serial| (serial, Invalid));
    net.step(&[net.votes(0, &all)]);
    assert_eq!(net.state.pending().filter(|block| block.is_disputed()).count(), 1);
    assert_eq!(net.state.standing(&net.validator_set, &net.votes(0, &all)), Standing::Early);
    assert_eq!(rejection(&net, net.votes(5, &[(4, Valid)])), Rejection::Awaits("an accusation"));
    for accuser in 1..5 {
        net.step(&[net.votes(accuser, &[(accuser.into(), Invalid)])]);
    }
    assert_eq!(net.state.dispute_queue(), [0, 3, 4], "each chain's lowest");
    // Certificates come for all but the two invalid blocks, 2 and 4.
    [0, 1, 3].into_iter().for_each(|serial| drop(net.approve(serial)));
    assert_eq!(net.state.dispute_queue(), [2, 4, 0, 3]);
}

#[test]
fn padded_votes_cannot_swell_the_state_and_still_count() {
    let mut net = Net::new(31, 30);
    for v in 1..31 {
        let serial = net.include(&chain(usize::from(v) - 1));
        net.step(&[net.votes(v, &[(serial, Invalid)])]);
    }
    let before = encode(&net.state).len();
    let mut all = Vec::from_iter((0..30).map(|serial| net.votes(0, &[(serial, Valid); MAX_VOTES])));
    // It keeps every vote, so it takes no padding beyond the limit.
    assert!(matches!(net.try_step(&all[..9]), Err(Rejection::OutOfRange(_))));
    all.truncate(8);
    net.step(&all);
    let padded = encode(&net.state).len();
    assert!(padded < before + 20_000);
    let rest = (0..30).skip(all.len()).map(|serial| net.votes(0, &[(serial, Valid)]));
    let rest = Vec::from_iter(rest);
    net.step(&rest);
    assert!(net.state.pending().all(|block| block.has_voted(0)));
    assert!(encode(&net.state).len() < (padded + encode(&rest).len()).min(before + 21_000));
}

#[test]
fn an_approved_block_that_is_accused_in_time_is_never_final() {
    let mut net = Net::new(10, 1);
    let [parent, child] = [0, 0].map(|index| net.include(&chain(index)));
    net.approve(child);
    net.step(&[net.votes(1, &[(child, Invalid)])]);
    assert_eq!(rulings(&net.approve(parent)), [(parent, Final)]);
    let applied = net.step(&votes(&net, 2..8, child, Invalid));
    assert_eq!(rulings(&applied), [(child, RulingKind::Invalid)]);
}

#[test]
fn an_honest_accuser_is_not_punished_for_the_blocks_that_its_accusation_joins() {
    let mut net = Net::new(10, 1);
    let [first, good, bad] = [0; 3].map(|index| net.include(&chain(index)));
    [good, bad].into_iter().for_each(|block| _ = net.approve(block));
    let block = net.block(bad);
    let is_clean = |one: &_| !block.backers.contains(one) && !block.has_approved(*one);
    let accuser = net.everyone().find(is_clean).unwrap();
    net.step(&[net.votes(accuser, &[(bad, Invalid)])]);
    assert!(net.block(good).is_disputed() && net.block(first).dispute.is_none());

    let others = Vec::from_iter(net.everyone().filter(|&one| one != accuser));
    assert_eq!(
        rulings(&net.step(&votes(&net, others[..7].to_vec(), good, Valid))),
        [(good, Upheld)]
    );
    net.step(&votes(&net, others[..6].to_vec(), bad, Invalid));
    assert_eq!(rulings(&net.approve(first)), [(first, Final), (good, Final)]);
    assert!(net.state.may_accuse(accuser));
}

/// Liars accuse whatever they can, just as the disputes that are open end.
#[test]
fn approved_blocks_cannot_be_disputed_one_after_another() {
    for first_accused in 1..5 {
        let mut net = Net::new(10, 2);
        let blocks = [0; 5].map(|index| net.include(&chain(index)));
        let [_, other] = [1; 2].map(|index| net.include(&chain(index)));
        net.step(&[net.votes(0, &[(blocks[0], Invalid)])]);
        blocks[1..].iter().chain([&other]).for_each(|&block| _ = net.approve(block));

        let mut entries = votes(&net, 3..10, blocks[0], Valid);
        entries.push(net.votes(1, &[(blocks[first_accused], Invalid)]));
        net.step(&entries);
        assert!(net.block(other).dispute.is_none(), "another chain pays nothing");

        let verdicts = Vec::from_iter(blocks[1..].iter().map(|&block| (block, Valid)));
        net.step(&Vec::from_iter((3..10).map(|voter| net.votes(voter, &verdicts))));
        assert_eq!(net.state.chain(&chain(0)).unwrap().finalized.number, 5);
        assert_eq!(disabled(&net), [0, 1]);
    }
}
