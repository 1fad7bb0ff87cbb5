use super::{share::*, sweeper::Sweeper};
use crate::{harness::Harness, jobs::Job, repair::jobs::RepairJob, wire::Message};
use lattice_protocol::{Header, ValidatorIndex};
use lattice_relay::testing::chain;

#[test]
fn in_each_round_every_final_block_has_one_helper() {
    let mut h = Harness::of(lattice_relay::testing::Net::new(7, 1), 0);
    for _ in 0..16 {
        h.net.idle(60_000);
        let serial = h.net.include(&chain(0));
        h.net.approve(serial);
    }
    h.follow();
    let mut deals = Vec::new();
    for round in 0..ROUNDS {
        let mut numbers = Vec::new();
        for me in 0..7 {
            h.facts().me = me;
            let mut share = Share::new(&h.ctx, round);
            numbers.extend(std::iter::from_fn(|| Some(share.next(&h.ctx)?.place()?.1)));
        }
        assert!(!deals.contains(&numbers), "round {round} repeats an earlier one");
        deals.push(numbers.clone());
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq(0..21));
    }
}

/// How many blocks of 5 MiB a helper rebuilds in a minute for the first of `askers`.
fn rebuilt_in_a_minute(askers: ValidatorIndex, is_overloaded: bool) -> usize {
    let (mut h, mut sweeper, mut rebuilt) = (Harness::new(30), Sweeper::default(), 0);
    let (template, mut numbers) = (h.net.header(&chain(0), 0), 0..);
    for _ in 0..600 {
        h.pass(100);
        if is_overloaded {
            let now = h.ctx.now;
            h.ctx.overload.on_sign(now);
        }
        (1..=askers).for_each(|asker| sweeper.on_ask(&h.ctx, asker));
        for header in sweeper.on_tick(&mut h.ctx) {
            sweeper.on_rebuilt(&mut h.ctx, header.id(), Ok(Default::default()));
        }
        for job in h.jobs() {
            if let Job::Repair(RepairJob::CutChunks(_, _, wishers)) = job {
                assert_eq!(wishers.len(), usize::from(askers));
                rebuilt += 1;
                sweeper.on_cut(&mut h.ctx, Vec::new());
            } else {
                let header = |number| Header { number, bundle_bytes: 5 << 20, ..template.clone() };
                sweeper.on_read(&mut h.ctx, numbers.by_ref().take(16).map(header).collect(), &[]);
            }
        }
        for (to, message) in h.sent() {
            let Message::Offer(blocks) = message else { continue };
            to.into_iter().for_each(|asker| sweeper.on_wishes(&h.ctx, asker, &blocks));
        }
    }
    rebuilt
}

#[test]
fn a_third_that_wishes_for_everything_costs_no_more_rebuilds_and_delays_nobody() {
    let alone = rebuilt_in_a_minute(1, false);
    assert!((60..=72).contains(&alone), "50 Mbit/s allow 72, and it rebuilt {alone}");
    assert!(rebuilt_in_a_minute(10, false).abs_diff(alone) <= 1);
}

#[test]
fn an_overloaded_validator_helps_nobody() {
    assert_eq!(rebuilt_in_a_minute(1, true), 0);
}

/// Bug 1662. Validator 1 wishes for everything all day long, and 2 for one minute at noon.
#[test]
fn a_liar_gets_the_help_of_a_few_new_disks_in_a_day_and_uses_up_nobody_elses() {
    let (mut h, mut sweeper, mut rebuilt) = (Harness::new(7), Sweeper::default(), [0; 3]);
    let share = vec![h.net.header(&chain(0), 0)];
    for second in 0..86_400 {
        h.pass(1000);
        let askers = 1..=1 + ValidatorIndex::from((43_200..43_260).contains(&second));
        askers.for_each(|asker| sweeper.on_ask(&h.ctx, asker));
        for header in sweeper.on_tick(&mut h.ctx) {
            sweeper.on_rebuilt(&mut h.ctx, header.id(), Ok(Default::default()));
        }
        for job in h.jobs() {
            if let Job::Repair(RepairJob::CutChunks(_, _, wishers)) = job {
                wishers.iter().for_each(|wisher| rebuilt[usize::from(wisher)] += 1);
                sweeper.on_cut(&mut h.ctx, Vec::new());
            } else {
                sweeper.on_read(&mut h.ctx, share.clone(), &[]);
            }
        }
        for (to, message) in h.sent() {
            let Message::Offer(blocks) = message else { continue };
            to.into_iter().for_each(|asker| sweeper.on_wishes(&h.ctx, asker, &blocks));
        }
    }
    assert_eq!(rebuilt, [0, 8, 5], "how often the share was rebuilt for each");
}
