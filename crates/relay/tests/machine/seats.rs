//! R25: seats that headers take ahead, and the free tries at the draw that they could give.

use crate::{certificate, convict, entry, rejection};
use lattice_protocol::{
    BadSignature, ChainUpdate, Change, Entry, Header, KeySigned, MOST_FORFEITS, Machines, Needs,
    Params, Seat, Serial, Verdict, decode, encode,
};
use lattice_relay::{
    Event, Pending, Pool, Refusal, Rejection, SEAT_MS, State,
    testing::{Net, chain, rules},
};
use std::sync::Arc;

/// Seats the header in a relay block of its own, and puts its beacon in the next.
fn seat(net: &mut Net, header: &Header) -> Arc<Pending> {
    let number = net.state.next_seat();
    net.step(&[net.seat(header)]);
    net.step(&[Entry::Beacon(net.beacon(net.state.height()))]);
    net.state.seated(number).expect("it is seated").clone()
}

fn include(net: &mut Net, header: &Header) -> Serial {
    net.step(&[entry(net.candidate(header.clone()))]);
    net.state.next_serial() - 1
}

fn forfeits(net: &Net) -> u8 {
    net.state.chain(&chain(0)).unwrap().forfeits()
}

/// Seats a header, and has a rival of it become final. Gives the seat.
fn abandon(net: &mut Net) -> Arc<Pending> {
    net.step(&net.commitments_due());
    let [abandoned, rival] = [0, 1].map(|salt| net.header(&chain(0), salt));
    let seated = seat(net, &abandoned);
    let serial = include(net, &rival);
    net.approve(serial);
    net.idle(3000);
    seated
}

fn row(net: &Net, count: u64) -> Vec<Header> {
    let child = |parent: &Header| Some(net.child(&chain(0), parent.tip(), 0));
    std::iter::successors(Some(net.header(&chain(0), 0)), child).take(count as usize).collect()
}

/// At one bit of soundness a third wins about one draw in fifty. It sees each draw of its chains
/// before it backs the block, and walks away from the bad ones.
#[test]
fn liars_who_abandon_every_bad_draw_win_no_more_often_than_one_try_may() {
    let mut net = Net::new(31, 8);
    net.validator_set = net.validator_set.simulated(1);
    let (set, names) = (net.validator_set.clone(), Vec::from_iter((0..8).map(chain)));
    let (faulty, mut wins, mut unhindered_wins) = (set.thresholds().faulty(), 0, 0);
    let usual = Needs::new(faulty, 1);
    for _ in 0..MOST_FORFEITS {
        let first = net.state.next_seat();
        let seats = names.iter().map(|name| net.seat(&net.header(name, 0)));
        net.step(&Vec::from_iter(seats.chain(net.commitments_due())));
        net.step(&[Entry::Beacon(net.beacon(net.state.height()))]);
        for block in net.state.seated_ahead(first) {
            let draw = block.draw().unwrap();
            let tranches = || net.tickets[..faulty].iter().map(|liar| liar.tranche(&draw));
            wins += usize::from(set.needs(&block.seat).certified(tranches()).is_some());
            unhindered_wins += usize::from(usual.certified(tranches()).is_some());
        }
        let serials = net.state.next_serial()..net.state.next_serial() + 8;
        net.step(&Vec::from_iter(names.iter().map(|it| entry(net.candidate(net.header(it, 1))))));
        net.draw(serials.start);
        net.step(&Vec::from_iter(serials.map(|serial| net.certificate(serial))));
        net.idle(3000);
    }
    println!("{wins} wins, and {unhindered_wins} if forfeits cost nothing");
    assert!(wins <= names.len() / 2 && unhindered_wins > names.len() / 2);
}

#[test]
fn forfeits_raise_what_a_seated_block_needs_until_its_chain_gets_no_seat() {
    let mut net = Net::new(4, 1);
    for count in 0..MOST_FORFEITS {
        assert_eq!(abandon(&mut net).seat.forfeits, count);
    }
    assert_eq!(rejection(&net, net.seat(&net.header(&chain(0), 0))), Rejection::Obsolete);
    let serial = net.include(&chain(0));
    assert_eq!(net.block(serial).seat.forfeits, 0, "a punished try needs no more than before");
}

#[test]
fn after_two_forfeits_a_certificate_of_the_usual_size_is_refused() {
    let mut net = Net::new(100, 1);
    let _ = [0; 2].map(|_| abandon(&mut net));
    let header = net.header(&chain(0), 0);
    seat(&mut net, &header);
    let serial = include(&mut net, &header);
    let (tranches, usual) = (net.tranches(serial), net.validator_set.needs(&Seat::default()));
    let enough = net.approvers(serial, net.everyone()).unwrap();
    let suffice = |count: &usize| *count == usual.at(tranches[usize::from(enough[count - 1])]);
    let fewer = (1..enough.len()).find(suffice).expect("fewer would usually do");
    let forged = Rejection::Signature(BadSignature("approval certificate"));
    assert_eq!(rejection(&net, certificate(&net, serial, &enough[..fewer])), forged);
    net.step(&[certificate(&net, serial, &enough)]);
    assert_eq!(net.state.pending_count(), 0);
}

#[test]
fn a_block_takes_over_the_draw_of_its_seat() {
    let mut net = Net::new(25, 1);
    let header = net.header(&chain(0), 0);
    let seated = seat(&mut net, &header);
    assert!(!seated.is_included() && net.state.pending_count() == 0);
    let applied = net.step(&[entry(net.candidate(header))]);
    assert!(matches!(applied.events[..], [Event::Included { .. }, Event::Drawn { .. }]));
    let block = net.block(0);
    assert_eq!((block.seat, block.beacon), (seated.seat, seated.beacon));
    assert_eq!(block.timeline().drawn_ms, Some(block.timeline().included_ms));
    assert!(net.state.awaited_beacons(&net.validator_set).is_empty());
    net.step(&[net.certificate(0)]);
    assert_eq!((net.state.pending_count(), forfeits(&net)), (0, 0));
}

#[test]
fn a_block_that_comes_before_its_seats_beacon_waits_for_that_one() {
    for is_same_height in [false, true] {
        let mut net = Net::new(25, 1);
        let (header, height) = (net.header(&chain(0), 0), net.state.height() + 1);
        let entries = [net.seat(&header), entry(net.candidate(header))];
        entries.chunks(1 + usize::from(is_same_height)).for_each(|some| drop(net.step(some)));
        assert_eq!(net.state.awaited_beacons(&net.validator_set), [height]);
        assert_eq!((net.block(0).seat.size, net.block(0).tickets), (1, 25));
        net.approve(0);
        assert_eq!(net.state.pending_count(), 0);
    }
}

#[test]
fn a_seat_can_be_neither_approved_nor_accused() {
    let mut net = Net::new(7, 1);
    let header = net.header(&chain(0), 0);
    let serial = seat(&mut net, &header).serial;
    let mut later = net.clone();
    include(&mut later, &header);
    assert_eq!(rejection(&net, later.certificate(0)), Rejection::Awaits("its block"));
    for serial in [0, serial] {
        assert!(net.try_step(&[net.votes(1, &[(serial, Verdict::Invalid)])]).is_err());
    }
}

#[test]
fn a_late_block_gets_a_new_draw_and_never_a_second_seat() {
    for (wait_ms, is_void) in [(SEAT_MS - 500, false), (SEAT_MS - 250, true)] {
        let mut net = Net::new(7, 1);
        let header = net.header(&chain(0), 0);
        let seated = seat(&mut net, &header);
        net.idle(wait_ms);
        assert_eq!(rejection(&net, net.seat(&header)), Rejection::Obsolete);
        include(&mut net, &header);
        let block = net.block(0);
        assert_eq!((block.beacon.is_none(), block.seat != seated.seat), (is_void, is_void));
        assert_eq!(forfeits(&net), 0, "delay alone forfeits nothing");
        net.approve(0);
    }
}

#[test]
fn a_rival_takes_no_seat_and_wins_as_ever() {
    let mut net = Net::new(7, 1);
    let (headers, rival) = (row(&net, 3), net.header(&chain(0), 1));
    net.step(&Vec::from_iter(headers.iter().map(|it| net.seat(it))));
    for wait_ms in [0, 2 * SEAT_MS] {
        let mut net = net.clone();
        net.idle(wait_ms);
        assert_eq!(rejection(&net, net.seat(&rival)), Rejection::Obsolete);
        include(&mut net, &rival);
        assert_eq!((forfeits(&net), net.state.seated_ahead(0).count()), (1, 0));
        assert!(net.block(0).beacon.is_none());
        net.step(&[net.seat(&net.header(&chain(0), 0))]);
    }
}

/// Break 9 of the design's review.
#[test]
fn a_full_window_of_abandoned_seats_takes_nothing_from_its_chain() {
    let mut net = Net::new(7, 1);
    let (mut calm, window) = (net.clone(), net.state.chain(&chain(0)).unwrap().window());
    let seats = Vec::from_iter(row(&net, window + 1).iter().map(|it| net.seat(it)));
    let (beyond, seats) = seats.split_last().unwrap();
    net.step(seats);
    calm.step(&[]);
    assert_eq!(rejection(&net, beyond.clone()), Refusal::WindowFull { window }.into());
    for net in [&mut net, &mut calm] {
        (0..window).for_each(|_| _ = net.include(&chain(0)));
    }
    let info = |net: &Net| net.state.chain(&chain(0)).unwrap().info();
    assert_eq!((info(&net), forfeits(&net)), (info(&calm), 1));
}

#[test]
fn a_row_of_ever_smaller_blocks_keeps_to_its_chains_credit() {
    let params = Params { machines: Machines::AMPLE, ..Params::with_block_time(250) };
    let mut net = Net::founded(7, 1, params, |_| {}).started();
    let (mut parent, mut bytes) = (net.state.chain(&chain(0)).unwrap().included, 0);
    let largest = net.state.chain(&chain(0)).unwrap().limits.bundle_bytes;
    for number in 1..=16 {
        let bundle_bytes = if number <= 5 { largest } else { 4 * largest / number };
        let header = Header { bundle_bytes, cpu_ms: Some(1), ..net.child(&chain(0), parent, 0) };
        let Ok(applied) = net.try_step(&[net.seat(&header)]) else { break };
        (net.state, parent, bytes) = (applied.state, header.tip(), bytes + bundle_bytes);
    }
    assert_eq!(bytes, 5 * largest, "its credit is the five blocks of 30 s");
}

#[test]
fn seats_that_state_no_time_share_no_stratum_with_blocks_that_are_known_to_be_cheap() {
    let mut net = Net::new(7, 2);
    let cheap = Header { cpu_ms: Some(1), ..net.header(&chain(1), 0) };
    net.step(&[net.seat(&net.header(&chain(0), 0)), net.seat(&cheap)]);
    assert_eq!(Vec::from_iter(net.state.seated_ahead(0).map(|it| it.seat.size)), [1, 1]);
}

#[test]
fn seats_behind_a_dropped_block_are_forfeited() {
    for lapses in [false, true] {
        let mut net = Net::new(7, 1);
        let parent = net.include(&chain(0));
        net.step(&[net.seat(&net.header(&chain(0), 0))]);
        drop(if lapses { net.lapse(parent) } else { convict(&mut net, parent) });
        assert_eq!((forfeits(&net), net.state.seated_ahead(0).count()), (1, 0));
    }
}

#[test]
fn only_its_producer_can_seat_a_header_and_only_behind_its_parent() {
    let net = Net::new(7, 1);
    let [first, second] = &row(&net, 2)[..] else { panic!() };
    assert_eq!(rejection(&net, net.seat(second)), Rejection::Awaits("its parent"));
    let mut signed = KeySigned::new(&net.validator_set, &net.registrar, first.clone());
    let stranger = rejection(&net, Entry::Seat(Box::new(signed.clone())));
    assert_eq!(stranger, Refusal::UnknownProducer.into());
    signed.key = net.producer.public();
    assert!(matches!(rejection(&net, Entry::Seat(Box::new(signed))), Rejection::Signature(_)));
}

/// A verdict by other rules would get an honest validator punished.
#[test]
fn a_seat_holds_no_order_up_and_has_no_rules_once_its_terms_are_gone() {
    let mut net = Net::new(7, 1);
    let header = net.header(&chain(0), 0);
    let seated = seat(&mut net, &header);
    assert_eq!(net.state.rules_of(&seated).unwrap().hash, header.rules);
    let upgrade = ChainUpdate::upgrade(chain(0), 0, rules(1), Some(1));
    net.step(&[net.chain_update(&net.producer, upgrade)]);
    assert!(net.state.rules_of(&seated).is_none());
    assert_eq!(rejection(&net, entry(net.candidate(header))), Refusal::WrongRules.into());
}

#[test]
fn forfeits_cross_a_change_and_a_revival_with_the_seats_that_were_left() {
    let mut old = Net::new(4, 2);
    abandon(&mut old);
    old.step(&[old.seat(&old.header(&chain(0), 0))]);
    let chartered = old.charter(0..4, &[None], old.validator_set.params().clone());

    let mut adopting = old.clone();
    adopting.adopt(&chartered.0, 0);
    let seat = adopting.seat(&adopting.header(&chain(1), 0));
    assert_eq!(rejection(&adopting, seat), Rejection::Obsolete);

    let mut calm = old.clone();
    let header = calm.header(&chain(0), 0);
    let mut rival = old.clone();
    include(&mut calm, &header);
    rival.include(&chain(0));
    old.step(&[]);
    let bequest = |net: &Net| net.state.bequest(&net.validator_set).1;
    assert!(bequest(&old) == bequest(&rival), "a revival counts the seat that was left");
    assert!(bequest(&old) != bequest(&calm));

    let mut new = old.close(&chartered);
    new.step(&[Change::Arrival(old.arrival()).into()]);
    assert_eq!(forfeits(&new), 2);
    assert_eq!(self::seat(&mut new.clone(), &new.header(&chain(0), 0)).seat.forfeits, 2);
}

#[test]
fn a_snapshot_keeps_the_seats_and_the_tickets_that_they_need() {
    let mut net = Net::new(7, 2);
    while !(net.state.next_seat() + 1).is_multiple_of(lattice_protocol::COMMITMENT_DRAWS) {
        let serial = net.include(&chain(1));
        net.approve(serial);
        net.idle(3000);
        net.step(&net.commitments_due());
    }
    let header = net.header(&chain(0), 0);
    seat(&mut net, &header);
    let restored: State = decode(&encode(&net.state)).unwrap();
    assert_eq!(restored.root(), net.state.root());
    net.state = restored;
    let serial = include(&mut net, &header);
    net.approve(serial);
    assert_eq!(net.state.pending_count(), 0);
}

#[test]
fn a_leader_seats_a_row_in_order_and_no_block_that_it_includes() {
    let net = Net::new(7, 1);
    let (mut pool, headers) = (Pool::new(net.validator_set.clone()), row(&net, 8));
    headers.iter().for_each(|header| pool.add(&net.state, 0, net.seat(header)));
    pool.add(&net.state, 1, entry(net.candidate(headers[0].clone())));
    let (_, applied) = pool.build(&net.state, net.state.time_ms() + 250);
    assert_eq!((applied.state.pending_count(), applied.state.seated_ahead(0).count()), (1, 7));
}
