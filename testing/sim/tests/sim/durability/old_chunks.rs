//! Old copies of a disk, or of its chunks alone, that no peer notices. Nobody fences them.

use super::*;
use lattice_sim::{Setup, simulate};
use lattice_store::disk::Image;
use lattice_validator::HandIn;

fn setup(seed: u64) -> Setup {
    Setup { period_heights: PERIOD, ..Setup::new(seed, 4) }
}

async fn pass(world: &mut World, hours: u64) {
    world.run_for(60_000).await;
    world.age(hours * HOUR_MS).await;
    world.run_heights(5 * PERIOD).await;
}

async fn save_again(world: &mut World, truth: &Truth) {
    let ask = async |backer| {
        let (header, bundle) = (truth.header.clone(), truth.bundle.clone());
        world.handle(backer).unwrap().hand_in(HandIn { header, backers: vec![1, 2], bundle }).await
    };
    assert!(futures::join!(ask(1), ask(2)).0.is_ok(), "it is saved again");
}

async fn start_on(world: &mut World, validator: ValidatorIndex, image: &Image) {
    world.machine(validator).disk.restore(image);
    world.machine(validator).start();
    world.run_for(1000).await;
    world.expect("its repair is done", 60_000, |world| is_done(world, validator)).await;
}

/// Puts back the folders whose names begin with `prefix`. The record of votes stays as it is.
async fn put_back(world: &mut World, validator: ValidatorIndex, copy: &Image, prefix: &str) {
    world.machine(validator).crash();
    let image = world.machine(validator).disk.copy().with_part_of(copy, prefix);
    start_on(world, validator, &image).await;
}

fn copies(world: &World) -> Vec<Image> {
    world.machines.iter().map(|machine| machine.disk.copy()).collect()
}

fn holders(world: &World, truth: &Truth) -> usize {
    (0..4).filter(|&one| world.holds(one, truth)).count()
}

/// With their archives, the validators forget the second saving altogether. The last one can learn of
/// it only from those who have learnt of it themselves. None passes on more than it heard.
#[test]
#[ignore = "slow"]
fn old_chunks_that_are_put_back_everywhere_in_turn_last_for_the_second_saving_and_then_go() {
    for forgets_all in [false, true] {
        simulate(&setup(121), async |world| {
            world.run_heights(2).await;
            let truth = orphan(world);
            save(world, &truth, &[0, 1]).await;
            pass(world, 20).await;
            let copies = copies(world);
            save_again(world, &truth).await;
            world.run_for(60_000).await;
            for (one, copy) in (0..).zip(&copies) {
                world.machine(one).crash();
                let mut image = world.machine(one).disk.copy().with_part_of(copy, "chunks");
                if forgets_all {
                    image = image.with_part_of(copy, "archive");
                }
                start_on(world, one, &image).await;
            }
            pass(world, 20).await;
            world.require(holders(world, &truth) == 4, "it lasts a day from its second saving");
            for one in 0..4 {
                put_back(world, one, &Image::default(), "no folder").await;
            }
            pass(world, 7).await;
            world.require(holders(world, &truth) == 0, "plain restarts give it no more");
        })
        .unwrap();
    }
}

/// The other holders restored their chunks just before the second saving, so it moves no deadline of
/// theirs. They must remember it all the same, also over a power cut.
#[test]
fn holders_tell_of_a_saving_that_moved_none_of_their_deadlines() {
    simulate(&setup(122), async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        save(world, &truth, &[0, 1]).await;
        pass(world, 20).await;
        for one in 1..4 {
            wipe(world, one);
            world.run_for(1000).await;
            world.expect("its repair is done", 60_000, |world| is_done(world, one)).await;
        }
        let copies = copies(world);
        save_again(world, &truth).await;
        world.run_for(60_000).await;
        world.machines.iter_mut().for_each(Machine::crash);
        world.machines[1..].iter_mut().for_each(Machine::start);
        put_back(world, 0, &copies[0], "chunks").await;
        pass(world, 20).await;
        world.require(holders(world, &truth) == 4, "it lasts a day from its second saving");
    })
    .unwrap();
}

/// Peers tell of no saving of a final block. The archive has its ruling.
#[test]
fn old_chunks_last_for_a_day_after_a_ruling_that_they_forgot() {
    simulate(&setup(123), async |world| {
        world.run_heights(2).await;
        let producer = world.producers[0].clone();
        let parent = producer.make(producer.tip(), None);
        let truth = producer.make(parent.header.body.tip(), None);
        save(world, &truth, &[0, 1]).await;
        pass(world, 20).await;
        let copies = copies(world);
        save(world, &parent, &[1, 2]).await;
        save_again(world, &truth).await;
        world.expect("it is final", 60_000, |world| world.checker().is_final(truth.id())).await;
        world.run_for(60_000).await;
        put_back(world, 0, &copies[0], "chunks").await;
        pass(world, 20).await;
        world.require(holders(world, &truth) == 4, "it lasts a day from its ruling");
        pass(world, 7).await;
        world.require(holders(world, &truth) == 0, "its space is freed");
    })
    .unwrap();
}

/// The copy is taken in a stall. It has the note that the chunk had its life, and not the chunk.
#[test]
fn an_unnoticed_old_disk_restores_a_block_that_it_had_let_go_before_it_was_saved_again() {
    simulate(&setup(124), async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        save(world, &truth, &[0, 1]).await;
        pass(world, 27).await;
        world.require(holders(world, &truth) == 0, "all have let it go");
        world.net().surrender(|packet| match packet.lane {
            Lane::Duty | Lane::Bulk => Fate::Deliver,
            _ => Fate::Lose,
        });
        world.run_for(4000).await;
        let copies = copies(world);
        world.producers[0].hand_in_to(&truth, vec![1, 2]);
        world.run_for(1000).await;
        world.require(holders(world, &truth) == 4, "all hold it again");
        world.machine(0).crash();
        world.net().release();
        start_on(world, 0, &copies[0]).await;
        world.require(world.holds(0, &truth), "the chunk is back");
    })
    .unwrap();
}
