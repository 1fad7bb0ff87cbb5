//! Levels. `examples/escalation` measures them at 600 validators.

use crate::entry;
use lattice_protocol::*;
use lattice_relay::testing::{Net, chain};

/// 150 validators, and one drawn block.
fn drawn_block() -> Net {
    let mut net = Net::new(150, 12);
    net.include(&chain(0));
    net.draw(0);
    net
}

fn claims(net: &Net, serial: Serial, validators: &[ValidatorIndex]) -> Vec<Entry> {
    validators.iter().map(|&v| net.claim(v, serial)).collect()
}

#[test]
fn small_networks_ask_everyone_at_once() {
    for size in [4, 7, 12] {
        let mut net = Net::new(size, 1);
        net.include(&chain(0));
        assert_eq!(net.block(0).level, TRANCHES);
    }
}

#[test]
fn a_shortfall_is_met_by_one_prompt_raise_which_is_given_time_to_show() {
    let mut net = drawn_block();
    let first = net.block(0).level;
    let few = net.drawn(0)[..net.validator_set.needs().at(first) - 6].to_vec();
    net.step(&claims(&net, 0, &few));
    assert_eq!(net.block(0).level, first, "claims are still coming in");
    net.step(&Vec::from_iter(few.iter().map(|&v| net.approval(v, 0))));
    let raised = net.block(0).level;
    assert!(raised > first && raised < 60);
    net.idle(1500);
    assert_eq!(net.block(0).level, raised);
}

#[test]
fn empty_blocks_and_gaps_in_the_log_raise_nothing_and_note_nobody() {
    let mut net = drawn_block();
    let (level, drawn) = (net.block(0).level, net.drawn(0));
    net.idle(1500);
    net.step(&claims(&net, 0, &drawn));
    net.state = net.state.apply(&net.validator_set, 3_600_000, &[]).unwrap().state;
    net.idle(750);
    assert_eq!((net.block(0).level, net.block(0).timeline().quiet), (level, 0));
    // Censors go on for long enough to make every claim quiet.
    net.idle(3000);
    assert!(net.block(0).level > level);
    let enough = &drawn[..drawn.len() - 3];
    let applied = net.step(&Vec::from_iter(enough.iter().map(|&v| net.approval(v, 0))));
    assert_eq!(applied.ruled.len(), 1, "late approvals are as good as any");
    assert!(net.everyone().all(|v| !net.state.is_quiet(v)));
}

#[test]
fn when_everyone_is_slow_the_level_stops_at_the_cap_and_then_only_creeps() {
    let mut net = drawn_block();
    let mut levels = Vec::new();
    for _ in 0..30 {
        net.step(&claims(&net, 0, &net.drawn(0)));
        net.idle(750);
        levels.push(net.block(0).level);
    }
    assert!(levels[9] > levels[0] && levels[9] < 85, "{levels:?}");
    assert!((2..=4).contains(&(levels[29] - levels[9])), "{levels:?}");
}

#[test]
fn no_shows_are_noted_but_not_punished_and_answers_clear_them() {
    let mut net = drawn_block();
    while net.state.pending_at(0).is_some() {
        let (no_shows, honest): (Vec<_>, Vec<_>) = net.drawn(0).iter().partition(|&&v| v < 49);
        net.step(
            &[claims(&net, 0, &no_shows), net.checks(0, &honest[..honest.len() * 9 / 10])].concat(),
        );
    }
    let noted = |net: &Net| Vec::from_iter(net.everyone().filter(|&v| net.state.is_quiet(v)));
    assert!(noted(&net).len() > 10 && noted(&net).iter().all(|&v| v < 49));
    assert_eq!(net.state.offences().count(), 0);
    assert!(net.state.expected_answerers(&net.validator_set) <= 150 - noted(&net).len());
    for turn in 0..24 {
        let serial = net.include(&chain(turn % 12));
        net.approve(serial);
    }
    assert!(noted(&net).is_empty());
}

#[test]
fn the_first_level_follows_a_quarter_vanishing_within_one_round() {
    let mut net = Net::new(150, 12);
    let next = |index| entry(net.candidate(net.header(&chain(index), 0)));
    net.step(&Vec::from_iter((0..12).map(next)));
    let healthy = net.block(0).level;
    net.draw(0);
    while net.state.pending().next().is_some() {
        let live = |serial| Vec::from_iter(net.drawn(serial).into_iter().filter(|&v| v >= 38));
        let checks = net.state.pending().flat_map(|b| net.checks(b.serial, &live(b.serial)));
        net.step(&Vec::from_iter(checks));
    }
    let expected = net.state.expected_answerers(&net.validator_set);
    assert!((105..135).contains(&expected), "{expected}");
    let serial = net.include(&chain(0));
    assert!(net.block(serial).level > healthy);
}

#[test]
fn liars_who_claim_one_after_another_put_off_a_raise_only_for_a_while() {
    let one_short = |net: &Net| {
        let mut honest = net.drawn(0);
        while net.validator_set.needs().certified(tranches_of(net, &honest)).is_some() {
            honest.pop();
        }
        honest
    };
    let mut net = Net::new(150, 12);
    net.include_drawn(&chain(0), |net| net.drawn(0).len() >= one_short(net).len() + 6);
    let (level, drawn, honest) = (net.block(0).level, net.drawn(0), one_short(&net));
    let mut liars = drawn[honest.len()..].iter();
    assert!(liars.len() >= 6);
    net.step(&[net.checks(0, &honest), vec![net.claim(*liars.next().unwrap(), 0)]].concat());
    // Each claim lands just before the last one goes quiet.
    for &liar in liars.take(2) {
        net.idle(1500);
        assert_eq!(net.block(0).level, level);
        net.step(&[net.claim(liar, 0)]);
    }
    net.idle(1000);
    assert!(net.block(0).level > level);
}

fn tranches_of(net: &Net, validators: &[ValidatorIndex]) -> Vec<Level> {
    let tranches = net.tranches(0);
    validators.iter().map(|&v| tranches[usize::from(v)]).collect()
}

#[test]
fn the_forecast_is_the_lowest_level_with_claims_to_spare_and_nobody_above_it_is_noted() {
    let mut net = drawn_block();
    let (level, drawn) = (net.block(0).level, net.drawn(0));
    let forecast = |net: &Net| net.state.forecast(&net.validator_set, &net.block(0));
    assert_eq!(forecast(&net), level, "until the claims are in, all are needed");
    net.step(&claims(&net, 0, &drawn));
    let lowest = net.validator_set.needs().exceeded(tranches_of(&net, &drawn), 2).unwrap();
    assert_eq!(forecast(&net), lowest);

    let tranches = net.tranches(0);
    let mut by_ticket = drawn;
    by_ticket.sort_by_key(|&v| tranches[usize::from(v)]);
    let certifies = |&count: &usize| {
        net.validator_set.needs().certified(tranches_of(&net, &by_ticket[..count])).is_some()
    };
    let needed = (1..).find(certifies).unwrap();
    let (first, last) = by_ticket[..needed].split_at(needed - 1);
    net.step(&Vec::from_iter(first.iter().map(|&v| net.approval(v, 0))));
    net.idle(3000);
    assert!(forecast(&net) > lowest, "quiet claims are not counted on");
    assert_eq!(net.step(&[net.approval(last[0], 0)]).ruled.len(), 1);
    let tranche = |v: &ValidatorIndex| tranches[usize::from(*v)];
    let mut spares = by_ticket.iter().filter(|v| tranche(v) > tranche(&last[0])).peekable();
    assert!(spares.peek().is_some() && spares.all(|&v| !net.state.is_quiet(v)));
}

#[test]
fn when_answers_usually_take_long_a_claim_that_takes_longer_is_still_counted_on() {
    let mut net = Net::new(150, 18);
    let next = |index| entry(net.candidate(net.header(&chain(index), 0)));
    net.step(&Vec::from_iter((0..18).map(next)));
    net.draw(0);
    let drawn = Vec::from_iter((0..18).map(|serial| (serial, net.drawn(serial))));
    net.step(&Vec::from_iter(drawn.iter().flat_map(|(serial, all)| claims(&net, *serial, all))));
    net.idle(10_000);
    let answers = drawn.iter().flat_map(|(serial, all)| all.iter().map(move |&v| (v, *serial)));
    net.step(&Vec::from_iter(answers.map(|(v, serial)| net.approval(v, serial))));

    let serial = net.include(&chain(0));
    net.draw(serial);
    net.step(&claims(&net, serial, &net.drawn(serial)));
    net.idle(17_000);
    assert_eq!(net.block(serial).timeline().quiet, 0);
    net.idle(1500);
    assert!(net.block(serial).timeline().quiet > 0, "but not for ever");
}

/// Inclusion guarantees only `faulty + 1` honest tickets, and the other holders never answer.
#[test]
fn a_block_that_many_honest_books_missed_is_approved_within_a_minute() {
    let is_liar = |v: u16| v.is_multiple_of(3) && v < 597;
    let mut net = Net::at_genesis(600, 1, lattice_protocol::Params::default());
    let late: Vec<_> = net.everyone().filter(|&v| !is_liar(v)).take(199).collect();
    let early = net.everyone().filter(|v| !late.contains(v)).map(|v| net.book(v, 0));
    net.step(&Vec::from_iter(early));
    let serial = net.include(&chain(0));
    net.step(&net.books_due());
    net.draw(serial);
    let since_ms = net.state.time_ms();
    while net.state.pending_at(serial).is_some() {
        let (liars, honest): (Vec<_>, Vec<_>) =
            net.drawn(serial).iter().partition(|&&v| is_liar(v));
        let mut entries = net.checks(serial, &honest);
        entries.extend(liars.iter().map(|&v| net.claim(v, serial)));
        net.step(&entries);
        assert!(net.state.time_ms() < since_ms + 60_000);
    }
}
