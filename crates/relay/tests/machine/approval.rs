//! R5, R6 and R8.

use crate::{convict, rejection, rulings};
use lattice_protocol::{RulingKind::Final, *};
use lattice_relay::{
    Rejection, Standing,
    testing::{Net, chain},
};

#[test]
fn one_relay_block_carries_beacon_claims_and_approvals_and_finalizes() {
    let mut net = Net::new(4, 1);
    net.include(&chain(0));
    let (block, beacon) = (net.block(0), Entry::Beacon(net.beacon(2)));
    assert_eq!(net.state.awaited_beacons(), [2]);
    let applied = net.step(&[vec![beacon], net.checks(0, &block.backers)].concat());
    assert_eq!(net.proof(&applied, 0).verify(&net.validator_set), Ok(block.id));
    assert_eq!(net.state.chain(&chain(0)).unwrap().finalized, block.header.body.tip());
    assert_eq!((net.state.pending().count(), net.state.awaited_beacons().len()), (0, 0));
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
    assert_eq!(rejection(&net, net.claim(0, 0)), Rejection::Awaits("the beacon"));
    net.draw(0);
    assert_eq!(rejection(&net, Entry::Beacon(net.beacon(2))), Rejection::Obsolete);
}

#[test]
fn a_certificate_takes_exactly_its_need_from_open_tranches() {
    let mut net = Net::new(150, 1);
    net.include_drawn(&chain(0), |net| {
        net.drawn(0).len() >= net.validator_set.needs().at(net.block(0).level)
    });
    let (tranches, mut drawn) = (net.tranches(0), net.drawn(0));
    let outsider = net.everyone().find(|v| !drawn.contains(v)).unwrap();
    assert_eq!(net.state.standing(&net.validator_set, &net.claim(outsider, 0)), Standing::Early);
    assert!(net.try_step(&[net.claim(outsider, 0)]).is_err());
    // Highest ticket first, but in some draws a lower level is still met on the way.
    drawn.sort_by_key(|&v| std::cmp::Reverse(tranches[usize::from(v)]));
    let level = |v: &ValidatorIndex| tranches[usize::from(*v)];
    let suffices = |some: &[ValidatorIndex]| {
        let up_to = |top| some.iter().filter(|v| level(v) <= top).count();
        some.iter().map(level).any(|top| up_to(top) >= net.validator_set.needs().at(top))
    };
    let need = (1..=drawn.len()).find(|&count| suffices(&drawn[..count])).unwrap();
    assert!(net.step(&net.checks(0, &drawn[..need - 1])).ruled.is_empty());
    assert!(net.try_step(&net.checks(0, &drawn[..1])).is_err(), "nobody counts twice");
    assert_eq!(rulings(&net.step(&net.checks(0, &drawn[need - 1..need]))), [(0, Final)]);
}

#[test]
fn nobody_can_claim_or_approve_for_another() {
    let mut net = Net::new(4, 1);
    net.include(&chain(0));
    net.draw(0);
    let [own, other] = [0, 1].map(|v| net.tickets[v].claim(0));
    let forgeries = [
        Claim { validator: 0, ..other.clone() },
        Claim { secret: other.secret, ..own.clone() },
        Claim { lock: other.lock, ..own.clone() },
        Claim { serial: 0, ..net.tickets[0].claim(1) },
    ];
    for claim in forgeries {
        assert_eq!(rejection(&net, Entry::Claim(Box::new(claim))), BadSignature("claim").into());
    }
    assert_eq!(rejection(&net, net.approval(0, 0)), Rejection::Awaits("its claim"));
    net.step(&[net.claim(0, 0)]);
    for secret in [own.secret, net.tickets[0].approval(1).secret, net.tickets[1].approval(0).secret]
    {
        let forged = Entry::Approval(Approval { validator: 0, serial: 0, secret });
        assert_eq!(rejection(&net, forged), BadSignature("approval").into());
    }
}

#[test]
fn approvals_by_the_disabled_do_not_count() {
    let mut net = Net::new(10, 2);
    let (bad, other) = (net.include(&chain(0)), net.include(&chain(1)));
    let [first, second] = net.block(bad).backers;
    let honest: Vec<_> = net.everyone().filter(|v| ![first, second].contains(v)).collect();
    net.draw(other);
    net.step(&net.checks(other, &[first]));
    convict(&mut net, bad);
    assert_eq!(rejection(&net, net.claim(second, other)), Rejection::Disabled(second));
    assert!(net.step(&net.checks(other, &honest[..3])).ruled.is_empty());
    assert_eq!(rulings(&net.step(&net.checks(other, &honest[3..4]))), [(other, Final)]);
}

#[test]
fn a_block_waits_for_its_parent_and_for_no_other_chain_and_no_timeout_finalizes() {
    let mut net = Net::new(7, 2);
    let [parent, child, other] = [0, 0, 1].map(|index| net.include(&chain(index)));
    net.approve(child);
    net.approve(other);
    net.draw(parent);
    net.step(&net.checks(parent, &[0, 1]));
    net.idle(600_000);
    assert_eq!(Vec::from_iter(net.state.pending().map(|block| block.serial)), [parent, child]);
    assert_eq!(rulings(&net.step(&net.checks(parent, &[2]))), [(parent, Final), (child, Final)]);
}

#[test]
fn books_come_ahead_of_need_and_the_state_stays_small() {
    let mut net = Net::new(4, 40);
    let stalled = net.include(&chain(0));
    let mut sizes = Vec::new();
    while net.state.next_serial() < 2 * BOOK_TICKETS + 50 {
        let first = net.state.next_serial();
        let next = |index| crate::entry(net.candidate(net.header(&chain(index), 0)));
        net.step(&Vec::from_iter((1..40).map(next)));
        net.draw(first);
        let serials = first..net.state.next_serial();
        let checks = serials.flat_map(|serial| net.checks(serial, &[0, 1, 2, 3]));
        net.step(&Vec::from_iter(checks.chain(net.books_due())));
        net.idle(3000);
        sizes.push(encode(&net.state).len());
    }
    assert!(!net.state.has_ticket(0, BOOK_TICKETS), "no pending block needs that book");
    assert!(sizes.iter().all(|size| *size < sizes[0] + 8 * 600), "{sizes:?}");
    net.approve(stalled);
    assert!(!net.state.has_ticket(0, stalled));
}
