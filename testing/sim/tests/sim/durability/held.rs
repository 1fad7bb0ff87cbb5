//! A block that two thirds have stored lasts its day on new disks, although it is never included.

use super::*;
use lattice_adversary::Behaviour::Censor;
use lattice_sim::{Setup, simulate};

async fn replace_in_turn(world: &mut World, validators: std::ops::Range<ValidatorIndex>) {
    for validator in validators {
        wipe(world, validator);
        world.expect("its repair is done", 90_000, |world| is_done(world, validator)).await;
    }
}

/// No backer sees it saved, and five of seven hold it. The first disk goes before any vote for a record.
#[test]
fn it_needs_no_backer_and_outlasts_every_disk() {
    simulate(&Setup::new(460, 7), async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        (2..7).for_each(|to| spread(world, &truth, 0, to));
        world.run_for(500).await;
        replace_in_turn(world, 2..7).await;
        world.require((0..7).all(|one| world.holds(one, &truth)), "everybody holds it");
        world.expect_intact(0, &truth).await;
    })
    .unwrap();
}

/// Bug 521. Three of four hold it. One loses its disk and one is paused, so the third cannot make a record.
#[test]
fn a_new_disk_is_not_done_while_a_slow_holder_keeps_it_from_having_a_record() {
    simulate(&Setup::new(461, 4), async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        (0..3).for_each(|to| spread(world, &truth, 3, to));
        world.run_for(500).await;
        world.require((0..3).all(|one| world.holds(one, &truth)), "it is saved");
        wipe(world, 0);
        let votes = |world: &World| world.handle(0).is_some_and(|one| one.status().synced);
        world.expect("its fence ends", 5000, votes).await;
        world.machine(1).pause();
        for _ in 0..120 {
            world.run_for(1000).await;
            world.require(!is_done(world, 0), "it is not done without its chunk");
        }
        let records = world.handle(0).unwrap().state().records().end();
        world.require(records == 0, "the block has no record");
        world.machine(1).resume();
        world.expect("its repair is done", 60_000, |world| is_done(world, 0)).await;
        replace_in_turn(world, 1..3).await;
        world.expect_intact(3, &truth).await;
    })
    .unwrap();
}

#[test]
fn a_power_cut_makes_no_holder_forget_that_it_has_no_record() {
    simulate(&Setup::new(461, 4), async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        (1..4).for_each(|to| spread(world, &truth, 0, to));
        world.run_for(500).await;
        world.machines.iter_mut().for_each(Machine::crash);
        world.machines.iter_mut().for_each(Machine::start);
        world.run_heights(2).await;
        replace_in_turn(world, 1..4).await;
        world.expect_intact(0, &truth).await;
    })
    .unwrap();
}

/// The liars sign for it, and then help no record on. The three honest holders are just enough.
#[test]
fn a_third_that_censors_keeps_no_record_out() {
    let liars = vec![(0, vec![Censor]), (1, vec![Censor])];
    simulate(&Setup { liars, ..Setup::new(462, 7) }, async |world| {
        world.run_heights(2).await;
        let _ = forge(world, move |from, to, message| match message {
            Message::Attest(votes) if to < 2 || from < 2 && is_for_a_record(&votes[0]) => {
                Forgery::Loss
            }
            _ => Forgery::None,
        });
        let truth = orphan(world);
        (0..5).for_each(|to| spread(world, &truth, 0, to));
        let are_back = |world: &World| world.holds(5, &truth) && world.holds(6, &truth);
        world.expect("the others restore it", 30_000, are_back).await;
    })
    .unwrap();
}

#[test]
fn an_included_block_gets_no_held_record_and_a_waiting_one_gets_one() {
    simulate(&Setup::new(463, 4), async |world| {
        let included = world.finalize_one(0).await;
        let waiting = orphan(world);
        save(world, &waiting, &[0, 1]).await;
        world.run_for(200_000).await;
        let state = world.handle(0).unwrap().state();
        let records = state.records().records.iter().map(|it| (it.block, it.is_ruled));
        assert!(records.eq([(included.id(), true), (waiting.id(), false)]));
    })
    .unwrap();
}

/// Bug 198. Holders forget their buckets at each start, so a chain can save more than its rate.
#[test]
#[ignore = "slow"]
fn more_blocks_than_a_chain_has_room_for_are_all_restored() {
    simulate(&Setup::new(464, 4), async |world| {
        world.run_heights(2).await;
        let blocks = Vec::from_iter((0..150).map(|_| orphan(world)));
        for burst in blocks.chunks(50) {
            burst.iter().for_each(|truth| (0..4).for_each(|to| spread(world, truth, 0, to)));
            world.run_for(1000).await;
            world.machines.iter_mut().for_each(Machine::crash);
            world.machines.iter_mut().for_each(Machine::start);
            world.run_heights(3).await;
        }
        let records = |world: &World| world.handle(0).unwrap().state().records().end();
        world.expect("each gets a record", 300_000, |world| records(world) >= 150).await;
        replace_in_turn(world, 0..4).await;
        world.require(blocks.iter().all(|truth| world.holds(3, truth)), "they are all back");
    })
    .unwrap();
}
