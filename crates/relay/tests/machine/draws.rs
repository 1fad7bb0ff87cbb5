//! Attacks on what makes a sum and a bitmap as sound as a list of tickets (R5, R6, R9).

use crate::{certificate, convict, entry, rejection, rulings};
use lattice_protocol::{RulingKind::Final, *};
use lattice_relay::{
    MAX_SUMS, Pool, Rejection, entry_bytes,
    testing::{Net, chain},
};

const FORGED: Rejection = Rejection::Signature(BadSignature("approval certificate"));

/// Includes and draws, at one height, a block of each size.
fn burst(net: &mut Net, sizes: &[u32]) -> Vec<Serial> {
    let first = net.state.next_serial();
    let header = |(at, &bundle_bytes)| Header { bundle_bytes, ..net.header(&chain(at), 0) };
    let headers = sizes.iter().enumerate().map(header);
    net.step(&Vec::from_iter(headers.map(|header| entry(net.candidate(header)))));
    net.draw(first);
    (first..net.state.next_serial()).collect()
}

fn lead(net: &Net, entries: &[Entry]) -> Vec<Entry> {
    let mut pool = Pool::new(net.validator_set.clone());
    (0..).zip(entries).for_each(|(from, one)| pool.add(&net.state, from, one.clone()));
    pool.build(&net.state, 0).0
}

fn secrets(entry: &Entry) -> usize {
    let Entry::Certificate(certificate) = entry else { panic!("{entry:?}") };
    certificate.assignments.len()
}

#[test]
fn a_bitmap_proves_no_ticket_whether_the_secrets_are_carried_or_known() {
    let mut net = Net::new(150, 4);
    burst(&mut net, &[1000; 4]);
    // They hold the lowest tickets of a neighbour, and do approve this block.
    let drawn_elsewhere = net.approvers(0, net.everyone()).unwrap();
    let misplaced = net.certificate_of(1, &drawn_elsewhere);
    assert!(drawn_elsewhere.len() <= 50, "the draw must matter");
    assert_eq!(rejection(&net, Entry::Certificate(misplaced.clone())), FORGED);
    net.step(&[net.certificate(0)]);
    let bare = net.state.stripped(&misplaced);
    assert_eq!(bare.assignments, []);
    assert_eq!(rejection(&net, Entry::Certificate(bare)), FORGED);
}

#[test]
fn each_validator_draws_its_share_of_the_large_blocks_however_sizes_are_mixed() {
    let mut net = Net::new(30, 20);
    let serials = burst(&mut net, &[1000, 5_000_000].repeat(10));
    for parity in [0, 1] {
        let alike = serials.iter().skip(parity).step_by(2);
        let tranches = Vec::from_iter(alike.map(|&serial| net.tranches(serial)));
        for (validator, level) in (0..30).flat_map(|v| [10, 20, 70].map(|level| (v, level))) {
            let drawn = tranches.iter().filter(|all| all[validator] <= level).count();
            assert_eq!(drawn, usize::from(level) / 10);
        }
    }
}

#[test]
fn a_liar_has_one_secret_for_a_draw_whatever_it_has_shown_or_committed_to_since() {
    let mut net = Net::new(4, 1);
    for _ in 0..3 {
        net.include(&chain(0));
        net.idle(1000);
    }
    assert_eq!([0, 1, 2].map(|serial| net.block(serial).seat.draw), [0, 1, 2]);
    (0..3).for_each(|serial| net.draw(serial));
    let secret = |serial| net.assignment(0, &net.draw_of(serial)).secret;
    let others = [secret(0), secret(2), net.tickets[0].commitment(0).end, TicketSecret::ZERO];
    for shown in [None, Some(0), Some(2)] {
        let mut net = net.clone();
        net.step(&Vec::from_iter(shown.map(|serial| certificate(&net, serial, &[0, 1]))));
        let again = TicketCommitment { end: secret(1), ..net.tickets[0].commitment(0) };
        let again = Signed::new(&net.validator_set, &net.identity(0), again);
        assert_eq!(rejection(&net, Entry::Commitment(Box::new(again))), Rejection::Duplicate);
        for other in others {
            let mut forged = net.certificate_of(1, &[0, 1]);
            forged.assignments[0].secret = other;
            assert_eq!(rejection(&net, Entry::Certificate(forged)), FORGED);
        }
        net.step(&[certificate(&net, 1, &[0, 1])]);
    }
}

#[test]
fn a_liar_that_withholds_its_secret_is_in_no_certificate_and_is_still_punished() {
    let mut net = Net::new(7, 1);
    net.include(&chain(0));
    net.draw(0);
    let liar = net.everyone().find(|one| !net.block(0).backers.contains(one)).unwrap();
    let signers = [liar, (liar + 1) % 7, (liar + 2) % 7];
    let mut without = net.certificate_of(0, &signers);
    without.assignments.retain(|one| one.validator != liar);
    let refusal = rejection(&net, Entry::Certificate(without));
    assert_eq!(refusal, Rejection::OutOfRange("the list of secrets"));
    let accusation = net.votes((liar + 3) % 7, &[(0, Verdict::Invalid)]);
    net.step(&[accusation, Entry::Evidence(net.approvals(0, &[liar]))]);
    convict(&mut net, 0);
    assert!(net.state.is_disabled(liar));
}

#[test]
fn a_leader_sends_each_secret_once_and_a_later_one_serves_for_earlier_draws() {
    let mut net = Net::new(4, 3);
    let early = net.include(&chain(2));
    net.draw(early);
    let late = burst(&mut net, &[1000; 2]);
    let signed = [(late[0], [0, 1]), (late[1], [1, 2])];
    let built = lead(&net, &signed.map(|(serial, signers)| certificate(&net, serial, &signers)));
    assert_eq!(Vec::from_iter(built.iter().map(secrets)), [2, 1]);
    assert_eq!(rulings(&net.step(&built)).len(), 2);
    let built = lead(&net, &[certificate(&net, early, &[0, 2])]);
    assert_eq!((secrets(&built[0]), entry_bytes(&built[0])), (0, 66));
    assert_eq!(rulings(&net.step(&built)), [(early, Final)]);
}

#[test]
fn a_leader_cannot_shift_value_between_two_sums() {
    let mut net = Net::new(4, 2);
    burst(&mut net, &[1000; 2]);
    let [mut first, mut second] = [0, 1].map(|serial| net.certificate_of(serial, &[0, 1]));
    // Together they still add up to what the signers signed.
    std::mem::swap(&mut first.approvals.signature, &mut second.approvals.signature);
    let shifted = [first, second].map(Entry::Certificate);
    assert_eq!(net.try_step(&shifted).unwrap_err(), BadSignature("sum of approvals").into());
    let real = certificate(&net, 1, &[2, 3]);
    assert_eq!(lead(&net, &[&shifted[..], std::slice::from_ref(&real)].concat()), [real]);
}

#[test]
fn nor_between_a_sum_and_a_saved_certificate() {
    let mut net = Net::new(4, 2);
    burst(&mut net, &[1000]);
    let (mut sum, mut candidate) =
        (net.certificate_of(0, &[0, 1]), net.candidate(net.header(&chain(1), 0)));
    assert!(net.try_step(&[Entry::Certificate(sum.clone()), entry(candidate.clone())]).is_ok());
    std::mem::swap(&mut sum.approvals.signature, &mut candidate.saved.signature);
    let shifted = net.try_step(&[Entry::Certificate(sum), entry(candidate)]).unwrap_err();
    assert_eq!(shifted, BadSignature("saved certificate or sum of approvals").into());
}

#[test]
fn a_sum_convicts_each_of_its_signers_before_anybody_who_has_the_genesis() {
    let mut net = Net::new(10, 1);
    let [_, child] = [0; 2].map(|_| net.include(&chain(0)));
    let backers = net.block(child).backers;
    let others = Vec::from_iter(net.everyone().filter(|one| !backers.contains(one)));
    net.draw(child);
    net.step(&[certificate(&net, child, &others[..4])]);
    let applied = convict(&mut net, child);
    let fresh = ValidatorSet::new(net.validator_set.genesis().clone()).unwrap();
    let proven =
        net.state.offences().filter(|it| it.verify(&fresh, &net.proof(&applied, 0)).is_ok());
    let proven = Signers::from_iter(proven.map(|offence| offence.validator));
    assert_eq!(proven, others[..4].iter().chain(&backers).copied().collect());
}

#[test]
fn a_relay_block_with_too_many_sums_is_refused_unchecked() {
    let mut net = Net::new(4, 1);
    burst(&mut net, &[1000]);
    let [evidence, certificate] = [Entry::Evidence(net.approvals(0, &[0])), net.certificate(0)];
    for flood in [vec![evidence; MAX_SUMS / 4 + 1], vec![certificate; MAX_SUMS + 1]] {
        assert_eq!(net.try_step(&flood).unwrap_err(), Rejection::BlockFull);
    }
}
