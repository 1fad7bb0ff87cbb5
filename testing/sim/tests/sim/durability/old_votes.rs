//! An availability vote does not outlive the disk that it vouches for.

use super::*;
use commonware_runtime::Storage;
use lattice_sim::{Setup, simulate};

/// Loses every chunk that a backer sends, unless it is for one of these holders.
fn deliver_only_to(world: &World, holders: &'static [ValidatorIndex]) {
    world.net().surrender(|packet| match message_of(packet) {
        Some(Message::ChunkDelivery(_)) if !holders.contains(&packet.to) => Fate::Lose,
        _ => Fate::Deliver,
    });
}

/// Backer 6 gets the votes of 0 and 1, and is paused while they lose their chunks in turn. Then it
/// reaches 2 and 5. That makes five votes, but only three chunks.
fn is_saved_only_on_enough_disks(lose: impl AsyncFn(&mut World, ValidatorIndex)) {
    simulate(&Setup { period_heights: 10_000, ..Setup::new(80, 7) }, async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        let holders = |world: &World| (0..7).filter(|&one| world.holds(one, &truth)).count();
        deliver_only_to(world, &[0, 1, 6]);
        world.producers[0].hand_in_to(&truth, vec![6]);
        world.run_for(1000).await;
        world.require(holders(world) == 3, "three have voted");
        world.machine(6).pause();
        for validator in [0, 1] {
            lose(world, validator).await;
            world.expect("its repair is done", 60_000, |world| is_done(world, validator)).await;
        }

        deliver_only_to(world, &[2, 5, 6]);
        world.machine(6).resume();
        world.producers[0].hand_in_to(&truth, vec![6, 5]);
        let end_ms = world.now_ms() + 10_000;
        let is_over = |world: &World| is_saved(world, &truth) || world.now_ms() >= end_ms;
        world.expect("it is saved, or time passes", 20_000, is_over).await;
        let is_earned = !is_saved(world, &truth) || holders(world) >= 5;
        world.require(is_earned, "votes of lost disks do not save it");

        world.net().release();
        save(world, &truth, &[6, 5]).await;
        world.require(holders(world) >= 5, "it is saved on five disks");
    })
    .unwrap();
}

#[test]
fn votes_of_replaced_disks_complete_no_certificate() {
    is_saved_only_on_enough_disks(async |world, validator| wipe(world, validator));
}

#[test]
fn nor_do_those_of_disks_that_lost_only_their_chunks() {
    is_saved_only_on_enough_disks(async |world, validator| {
        let machine = world.machine(validator);
        machine.crash();
        machine.disk.remove("chunks", None).await.unwrap();
        machine.start();
    });
}

/// A disk is replaced while the backers have some votes and wait for more.
#[test]
fn a_block_that_is_being_saved_when_a_disk_is_replaced_is_saved_without_another_hand_in() {
    simulate(&Setup { period_heights: 10_000, ..Setup::new(81, 7) }, async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        deliver_only_to(world, &[1, 2, 5, 6]);
        world.producers[0].hand_in_and_listen(
            &truth,
            vec![5, 6],
            std::time::Duration::from_secs(40),
        );
        world.run_for(500).await;
        wipe(world, 0);
        let has_moved_on = |world: &World| world.handle(5).unwrap().state().nonce_number(0) == 1;
        world.expect("its fence ends", 20_000, has_moved_on).await;
        world.net().release();
        world.expect("it is saved", 15_000, |world| is_saved(world, &truth)).await;
    })
    .unwrap();
}

/// The same, but 0 and 1 come back on copies that were taken during a stall. They have forgotten no
/// vote on the relay chain, so nobody fences them.
#[test]
fn nor_do_those_of_old_disks_that_nobody_notices() {
    simulate(&Setup { period_heights: 10_000, ..Setup::new(80, 7) }, async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        let holders = |world: &World| (0..7).filter(|&one| world.holds(one, &truth)).count();
        [2, 3, 4].into_iter().for_each(|one| world.machine(one).pause());
        world.run_for(4000).await;
        let copies = [0, 1].map(|one| (one, world.machine(one).disk.copy()));
        deliver_only_to(world, &[0, 1, 6]);
        world.producers[0].hand_in_to(&truth, vec![6]);
        world.run_for(1000).await;
        world.require(holders(world) == 3, "three have voted");
        world.machine(6).pause();
        for (one, copy) in copies {
            let machine = world.machine(one);
            machine.crash();
            machine.disk.restore(&copy);
            machine.start();
        }
        [2, 3, 4].into_iter().for_each(|one| world.machine(one).resume());
        world.run_for(2000).await;
        let are_done = |world: &World| is_done(world, 0) && is_done(world, 1);
        world.expect("their repairs are done", 60_000, are_done).await;

        deliver_only_to(world, &[2, 5, 6]);
        world.machine(6).resume();
        world.producers[0].hand_in_to(&truth, vec![6, 5]);
        let end_ms = world.now_ms() + 10_000;
        let is_over = |world: &World| is_saved(world, &truth) || world.now_ms() >= end_ms;
        world.expect("it is saved, or time passes", 20_000, is_over).await;
        let is_earned = !is_saved(world, &truth) || holders(world) >= 5;
        world.require(is_earned, "votes of old disks do not save it");
    })
    .unwrap();
}

#[test]
fn the_founding_start_waits_for_no_vote_to_lapse_and_a_restart_does() {
    simulate(&Setup::new(82, 4), async |world| {
        world.run_heights(5).await;
        let state = |world: &World| world.handle(1).unwrap().state();
        world.require(is_done(world, 0), "the founders have nothing to prove");
        let voted = state(world).tick() + 1;
        world.machine(0).kill();
        world.machine(0).start();
        world.expect("its repair is done", 60_000, |world| is_done(world, 0)).await;
        world.require(state(world).has_lapsed(voted), "its old votes have lapsed");
    })
    .unwrap();
}

/// Its parent comes only after the block's first certificate has lapsed.
#[test]
fn a_block_that_waits_for_longer_than_its_votes_last_needs_no_other_hand_in() {
    simulate(&Setup { period_heights: 10_000, ..Setup::new(83, 7) }, async |world| {
        world.run_heights(2).await;
        let producer = world.producers[0].clone();
        let parent = producer.make(producer.tip(), None);
        let truth = producer.make(parent.header.body.tip(), None);
        save(world, &truth, &[0, 1]).await;
        world.run_for(80_000).await;
        world.include(0, &parent).await;
        world.expect("it is final", 10_000, |world| world.checker().is_final(truth.id())).await;
    })
    .unwrap();
}
