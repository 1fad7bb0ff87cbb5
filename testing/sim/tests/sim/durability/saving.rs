//! A block lasts a day from when it is saved, however long its saving took.

use super::*;
use lattice_adversary::Behaviour::WithholdChunks;
use lattice_sim::{Setup, simulate};
use lattice_validator::HandIn;

/// Who remembers the votes from before the outage.
#[derive(Clone, Copy, PartialEq)]
enum Memory {
    Holders,
    /// Honest ones do if they were frozen. One liar among them would in any case.
    Backers,
    Nobody,
}

/// Three of seven go down just as a block is handed in, so it gets four votes of the five that it
/// needs. One of the three comes back 20 hours later, and the producer hands the block in again.
/// From then on only two are faulty, and nobody lies.
fn is_saved_after_an_outage(memory: Memory) {
    const LONG_PERIOD: u64 = 20;
    simulate(&Setup { period_heights: LONG_PERIOD, ..Setup::new(51, 7) }, async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        world.machines[4..].iter_mut().for_each(Machine::crash);
        world.producers[0].hand_in_to(&truth, vec![0, 1]);
        // Backers give up after 30 s.
        world.run_for(if memory == Memory::Backers { 3000 } else { 60_000 }).await;
        world.require(!is_saved(world, &truth), "it is not saved yet");

        // The pause only spares the simulator 20 hours in which nothing happens.
        world.machines.iter().for_each(Machine::pause);
        world.skip(20 * HOUR_MS).await;
        world.machines.iter().for_each(Machine::resume);
        if memory == Memory::Nobody {
            world.machines.iter_mut().for_each(Machine::kill);
        }
        let unsaved_ms = world.now_ms();
        world.machines[..5].iter_mut().for_each(Machine::start);
        world.run_heights(3).await;
        save(world, &truth, &[0, 1]).await;

        sleep_until(world, 5, LONG_PERIOD, unsaved_ms + 6 * HOUR_MS).await;
        world.machines.iter_mut().for_each(Machine::start);
        world.expect_health(60_000).await;
        world.expect_intact(4, &truth).await;
    })
    .unwrap();
}

#[test]
fn a_block_whose_saving_an_outage_interrupted_lasts_a_day_from_its_end() {
    is_saved_after_an_outage(Memory::Holders);
}

#[test]
fn so_does_one_whose_backers_kept_the_votes_from_before_the_outage() {
    is_saved_after_an_outage(Memory::Backers);
}

#[test]
fn control_it_does_if_the_first_holders_have_restarted() {
    is_saved_after_an_outage(Memory::Nobody);
}

/// Validator 2 missed a block, and restores it with its old deadline just as it is handed in again.
/// The second certificate is signed by 0, 2 and the liar 3.
fn is_saved_again_during_repair(chunks_come_after_ms: u64) {
    let liars = vec![(3, vec![WithholdChunks])];
    simulate(&Setup { liars, period_heights: PERIOD, ..Setup::new(52, 4) }, async |world| {
        world.run_heights(2).await;
        world.net().surrender(|packet| match packet.lane == Lane::Bulk && packet.to == 2 {
            true => Fate::Lose,
            false => Fate::Deliver,
        });
        let truth = orphan(world);
        save(world, &truth, &[0, 1]).await;
        sleep_until(world, 4, PERIOD, world.now_ms() + 20 * HOUR_MS).await;

        // The network holds back the chunks that its repair has asked for.
        let (is_wanted, is_delivered) = (Arc::new(Mutex::new(false)), Arc::new(Mutex::new(false)));
        let (wanted, delivered) = (is_wanted.clone(), is_delivered.clone());
        world.net().surrender(move |packet| match (packet.to, message_of(packet)) {
            (2, Some(Message::Chunk { .. })) => (*wanted.lock() = true, Fate::Hold).1,
            (2, Some(Message::ChunkDelivery(_))) => (*delivered.lock() = true, Fate::Deliver).1,
            (1, Some(Message::ChunkDelivery(_) | Message::AskAvailabilityVote { .. })) => {
                Fate::Lose
            }
            _ => Fate::Deliver,
        });
        world.expect("repair asks for chunks", 300_000, |_| *is_wanted.lock()).await;
        world.machine(2).set_sync_ms(200);
        let saved_ms = world.now_ms();
        let hand_in = |backer| {
            let (header, bundle) = (truth.header.clone(), truth.bundle.clone());
            let handle = world.handle(backer).unwrap();
            let hand_in = lattice_validator::HandIn { header, backers: vec![0, 3], bundle };
            async move { handle.hand_in(hand_in).await }
        };
        let (first, second) = (hand_in(0), hand_in(3));
        let timing = async {
            world.expect("its chunk is sent", 5000, |_| *is_delivered.lock()).await;
            world.run_for(chunks_come_after_ms).await;
            world.net().release();
            world.net().surrender(|packet| match (packet.to, message_of(packet)) {
                (1, Some(Message::ChunkDelivery(_))) => Fate::Lose,
                _ => Fate::Deliver,
            });
            world.run_for(3000).await;
        };
        let (saved, ..) = futures::join!(first, second, timing);
        assert_eq!(saved.unwrap().saved.signers.iter().collect::<Vec<_>>(), [0, 2, 3]);
        world.machine(2).set_sync_ms(3);
        world.net().release();

        sleep_until(world, 4, PERIOD, saved_ms + 6 * HOUR_MS).await;
        world.expect_intact(0, &truth).await;
    })
    .unwrap();
}

#[test]
fn repair_does_not_shorten_the_life_of_a_chunk_that_is_being_signed_for() {
    is_saved_again_during_repair(25);
}

#[test]
fn control_it_does_not_once_that_chunk_is_synced() {
    is_saved_again_during_repair(500);
}

/// The second certificate is signed by 0, 1 and 2. The first two then come back, in turn, on copies
/// from just before it.
#[test]
fn an_old_disk_keeps_a_chunk_for_a_day_after_a_saving_that_it_forgot() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(53, 4) }, async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        save(world, &truth, &[0, 1]).await;
        world.run_for(60_000).await;
        world.age(20 * HOUR_MS).await;
        world.run_heights(5 * PERIOD).await;
        let copies = [0, 1].map(|one| (one, world.machine(one).disk.copy()));
        world.net().surrender(|packet| match message_of(packet) {
            Some(Message::ChunkDelivery(_)) if packet.to == 3 => Fate::Lose,
            _ => Fate::Deliver,
        });
        let (header, bundle) = (truth.header.clone(), truth.bundle.clone());
        let ask = async |backer| {
            let hand_in =
                HandIn { header: header.clone(), backers: vec![0, 1], bundle: bundle.clone() };
            world.handle(backer).unwrap().hand_in(hand_in).await
        };
        assert!(futures::join!(ask(0), ask(1)).0.is_ok(), "it is saved again");
        world.run_for(60_000).await;
        for (one, copy) in copies {
            world.machine(one).crash();
            world.machine(one).disk.restore(&copy);
            world.machine(one).start();
            world.run_for(1000).await;
            world.expect("its repair is done", 60_000, |world| is_done(world, one)).await;
        }
        world.age(20 * HOUR_MS).await;
        world.run_heights(5 * PERIOD).await;
        world.require((0..3).all(|one| world.holds(one, &truth)), "its signers hold it");
    })
    .unwrap();
}

/// The same for one validator. Its copy is taken in a stall, in which it casts no vote on the relay
/// chain that could give the copy away. So nobody fences it.
#[test]
fn so_does_one_that_nobody_notices() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(53, 4) }, async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        save(world, &truth, &[0, 1]).await;
        world.run_for(60_000).await;
        world.age(20 * HOUR_MS).await;
        world.run_heights(5 * PERIOD).await;
        world.net().surrender(|packet| match packet.lane {
            Lane::Duty | Lane::Bulk => Fate::Deliver,
            _ => Fate::Lose,
        });
        world.run_for(4000).await;
        let copy = world.machine(0).disk.copy();
        world.producers[0].hand_in_to(&truth, vec![1, 2]);
        world.run_for(1000).await;
        world.machine(0).crash();
        world.machine(0).disk.restore(&copy);
        world.net().release();
        world.machine(0).start();
        world.run_for(1000).await;
        world.expect("its repair is done", 60_000, |world| is_done(world, 0)).await;
        world.age(20 * HOUR_MS).await;
        world.run_heights(5 * PERIOD).await;
        world.require((1..4).all(|one| world.holds(one, &truth)), "it was saved again");
        world.require(world.holds(0, &truth), "the old disk holds it too");
    })
    .unwrap();
}

/// The copy has the note that the chunk had its life, and not the chunk of the second saving.
#[test]
fn an_old_disk_restores_a_block_that_it_had_let_go_before_it_was_saved_again() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(54, 4) }, async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        save(world, &truth, &[0, 1]).await;
        world.run_for(60_000).await;
        world.age(27 * HOUR_MS).await;
        world.run_heights(5 * PERIOD).await;
        world.require((0..4).all(|one| !world.holds(one, &truth)), "all have let it go");
        let copy = world.machine(0).disk.copy();
        world.producers[0].hand_in_to(&truth, vec![1, 2]);
        world.expect("all hold it", 10_000, |it| (0..4).all(|one| it.holds(one, &truth))).await;
        world.run_for(60_000).await;
        world.machine(0).crash();
        world.machine(0).disk.restore(&copy);
        world.machine(0).start();
        world.run_for(1000).await;
        world.expect("its repair is done", 60_000, |world| is_done(world, 0)).await;
        world.require(world.holds(0, &truth), "the chunk is back");
    })
    .unwrap();
}
