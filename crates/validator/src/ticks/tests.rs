use super::{
    timers::{GRAINS, steps},
    *,
};
use crate::{harness::Harness, jobs::Job};
use lattice_protocol::{Attestation, Entry};

/// Takes the votes that were sent, and how many collectors they went to.
fn votes(h: &mut Harness) -> Vec<(usize, Attestation)> {
    let of = |(to, message): (Vec<_>, _)| match message {
        Message::Attest(votes) => votes.into_iter().map(move |vote| (to.len(), vote.attestation)),
        other => panic!("{other:?}"),
    };
    h.sent().into_iter().flat_map(of).collect()
}

fn pass(h: &mut Harness, ticker: &mut Ticker, ms: u64) -> Vec<(usize, Attestation)> {
    h.pass(ms);
    h.age(ms);
    ticker.on_tick(&mut h.ctx);
    votes(h)
}

fn step(h: &mut Harness, ticker: &mut Ticker, attestation: Attestation) {
    h.net.step(&[h.net.attested(attestation)]);
    h.follow();
    ticker.on_tick(&mut h.ctx);
}

#[test]
fn a_tick_is_voted_for_only_after_its_time_and_again_only_while_the_relay_chain_moves() {
    let (mut h, mut ticker) = (Harness::new(20), Ticker::default());
    let (tick_ms, first) =
        (h.ctx.validator_set.params().tick_ms(), Attestation::Tick { number: 1 });
    assert_eq!(pass(&mut h, &mut ticker, 9 * tick_ms), [], "an earlier run may have seen it");
    assert_eq!(pass(&mut h, &mut ticker, tick_ms - 1), []);
    assert_eq!(pass(&mut h, &mut ticker, 1), [(3, first.clone())]);
    assert_eq!(pass(&mut h, &mut ticker, tick_ms), []);
    h.net.step(&[]);
    h.follow();
    assert_eq!(pass(&mut h, &mut ticker, 0), [(6, first.clone())]);
    step(&mut h, &mut ticker, first);
    assert_eq!(pass(&mut h, &mut ticker, tick_ms - 1), []);
    assert_eq!(pass(&mut h, &mut ticker, 1), [(3, Attestation::Tick { number: 2 })]);
}

#[test]
fn the_clock_is_never_voted_further_than_time_has_gone() {
    for grains in (GRAINS..5000).chain([1 << 31]) {
        assert_eq!((steps(grains).next(), steps(grains).last()), (Some(grains), Some(GRAINS)));
        assert!(steps(grains).count() <= 64);
        for less in 1..(grains - GRAINS).min(9) {
            let common = steps(grains).find(|step| steps(grains - less).any(|it| it == *step));
            assert!(common.unwrap() + 4 * less >= grains, "{grains} and {less} less");
        }
    }
}

#[test]
fn a_collector_sums_the_longest_step_of_a_quorum_and_no_forgery_stops_it() {
    let (mut h, mut ticker) = (Harness::new(4), Ticker::default());
    let least_ms = h.ctx.validator_set.params().clock_step_ms();
    let clock = |steps| Attestation::Clock { from_ms: 0, to_ms: steps * least_ms };
    // Validator 3 signs with another's key.
    for (from, key, longest) in [(3, 0, 3), (0, 0, 3), (1, 1, 3), (2, 2, 2)] {
        let vote = |steps| clock(steps).vote(&h.net.validator_set, &h.net.keys[key]);
        let votes = (1..=longest).rev().map(vote).collect();
        ticker.on_message(&mut h.ctx, from, Message::Attest(votes));
        while let Some(Job::Sum(votes)) = h.jobs().pop() {
            let result = votes.certify(&h.net.validator_set);
            ticker.collector.on_summed(&mut h.ctx, votes.attestation, result);
        }
    }
    let submitted = h.submitted();
    assert!(matches!(&submitted[..], [Entry::Attested(it)] if it.attestation == clock(2)));
    assert_eq!(h.net.step(&submitted).state.clock_ms(), 2 * least_ms);
}

#[test]
fn held_votes_begin_after_a_whole_tick_grow_rare_and_meet_those_of_younger_holders() {
    let block = lattice_protocol::BlockId([7; 32]);
    let ticks =
        |saved: u64| (saved..15_000).filter(move |&tick| held::is_due(&block, tick, tick - saved));
    assert!(ticks(0).take(6).eq(2..8));
    assert!((30..70).contains(&ticks(0).count()), "votes in a day");
    for saved in [1, 100, 5000] {
        let younger = Vec::from_iter(ticks(saved));
        assert!(ticks(0).filter(|&tick| tick >= saved + 2).all(|tick| younger.contains(&tick)));
    }
}

/// Bug 542.
#[test]
fn a_validator_that_runs_through_a_stall_lets_the_old_votes_lapse_before_the_clock_counts_it() {
    let (mut h, mut ticker) = (Harness::new(4), Ticker::default());
    let step_ms = h.ctx.validator_set.params().clock_step_ms();
    for _ in 0..200 {
        pass(&mut h, &mut ticker, step_ms);
    }
    let settling = 2 * lattice_protocol::VOTE_TICKS + 1;
    for number in 1..=settling {
        step(&mut h, &mut ticker, Attestation::Tick { number });
        let is_clock = |(_, it): &(_, _)| matches!(it, Attestation::Clock { .. });
        assert_eq!(pass(&mut h, &mut ticker, 5000).iter().any(is_clock), number == settling);
    }
}

#[test]
fn a_validator_says_that_it_is_busy_only_if_it_is_and_blocks_are_queued_too() {
    for (is_overloaded, blocks) in [(true, 4), (false, 4), (true, 0)] {
        let (mut h, mut ticker) = (Harness::new(20), Ticker::default());
        h.net.idle(lattice_protocol::BUSY_SLOT_MS);
        (0..blocks).for_each(|_| _ = h.net.include(&lattice_relay::testing::chain(0)));
        h.follow();
        let now = h.ctx.now;
        is_overloaded.then(|| h.ctx.overload.on_sign(now));
        let busy = (3, Attestation::Busy { slot: h.net.state.busy_slot() });
        assert_eq!(pass(&mut h, &mut ticker, 0) == [busy], is_overloaded && blocks > 0);
    }
}

/// Bug 2940.
#[test]
fn one_with_room_says_so_only_in_a_shortage_or_once_blocks_are_very_late() {
    for (is_short, age_ms) in [(false, 0), (true, 0), (false, 10_000)] {
        let (mut h, mut ticker) = (Harness::new(20), Ticker::default());
        h.net.idle(lattice_protocol::BUSY_SLOT_MS);
        let serials = [0; 4].map(|_| h.net.include(&lattice_relay::testing::chain(0)));
        serials.into_iter().for_each(|serial| h.net.draw(serial));
        if is_short {
            h.net.step(&[h.net.attested(Attestation::Busy { slot: h.net.state.busy_slot() })]);
            h.net.idle(lattice_protocol::BUSY_SLOT_MS);
        }
        let until_ms = h.net.state.time_ms() + age_ms;
        while h.net.state.time_ms() < until_ms {
            h.net.step(&[]);
        }
        h.follow();
        let now = h.ctx.now;
        h.ctx.overload.on_sign(now);
        h.ctx.overload.has_room = true;
        let busy = (3, Attestation::Busy { slot: h.net.state.busy_slot() });
        assert_eq!(pass(&mut h, &mut ticker, 0) == [busy], is_short || age_ms > 0);
    }
}
