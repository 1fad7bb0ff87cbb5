//! Bugs 129 and 146: a loss of data sets the running time back, and files from before it outlast that.

use super::*;
use commonware_runtime::Storage;
use lattice_sim::{Setup, simulate};
use lattice_store::disk::Image;

async fn repair(world: &mut World) {
    world.machine(3).start();
    world.run_for(1000).await;
    world.expect("its repair is done", 120_000, |world| is_done(world, 3)).await;
}

/// Validator 3 is four days old, and has just extended a chunk, when it loses the `folders`. Later it
/// meets another `fault`, which is given the disk as it was.
fn a_young_block_stays(folders: &[&str], fault: impl AsyncFn(&mut Machine, &Image)) {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(129, 4) }, async |world| {
        world.run_heights(2).await;
        world.age(96 * HOUR_MS).await;
        let twice = orphan(world);
        save(world, &twice, &[0, 1]).await;
        world.run_for(60_000).await;
        world.age(2 * HOUR_MS).await;
        world.producers[0].hand_in_to(&twice, vec![0, 1]);
        world.run_for(60_000).await;

        world.machine(3).kill();
        let before = world.machine(3).disk.copy();
        for folder in folders {
            // A store that nobody has written to may have no bounds yet.
            _ = world.machine(3).disk.remove(folder, None).await;
        }
        repair(world).await;
        let truth = world.finalize_one(0).await;
        // It gives verdicts before and after, whichever blocks it backs.
        for age_ms in [0, 2 * HOUR_MS] {
            world.age(age_ms).await;
            for _ in 0..4 {
                world.finalize_one(0).await;
            }
        }
        world.run_heights(5 * PERIOD).await;
        world.machine(3).kill();
        fault(world.machine(3), &before).await;
        repair(world).await;
        world.run_heights(5 * PERIOD).await;
        let known = world.handle(3).unwrap().block(truth.id()).await;
        world.require(known.is_ok_and(|known| known.proof.is_some()), "it has the young proof");
        world.expect_intact(3, &truth).await;
    })
    .unwrap();
}

#[test]
fn bounds_that_outlast_their_stores_age_nothing() {
    a_young_block_stays(&["chunks", "archive", "verdicts"], async |machine, _| {
        for folder in ["chunks", "verdicts"] {
            let mut names = machine.disk.scan(folder).await.unwrap();
            names.sort();
            machine.disk.remove(folder, names.last().map(Vec::as_slice)).await.unwrap();
        }
    });
}

#[test]
fn chunks_from_before_a_loss_age_nothing() {
    let all =
        ["chunks", "chunks-bounds", "archive", "archive-bounds", "verdicts", "verdicts-bounds"];
    a_young_block_stays(&all, async |machine, before| {
        machine.disk.restore(&machine.disk.copy().with_part_of(before, "chunks"));
    });
}

/// Bug 146. The backup's segments have higher numbers, so they pass for the newer ones.
#[test]
fn a_backup_from_before_a_wipe_that_is_copied_over_the_new_disk_ages_nothing() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(145, 4) }, async |world| {
        for _ in 0..5 {
            world.finalize_one(0).await;
            world.age(20 * HOUR_MS).await;
        }
        world.machine(3).kill();
        let before = world.machine(3).disk.copy();
        world.machine(3).disk.wipe();
        repair(world).await;
        let truth = world.finalize_one(0).await;
        // A start that replayed the ruling would renew the block, so its relay block must be gone.
        world.age(2 * HOUR_MS).await;
        world.run_heights(150).await;
        let machine = world.machine(3);
        machine.kill();
        machine.disk.restore(&machine.disk.copy().overlaid_with(&before));
        repair(world).await;
        world.run_heights(5 * PERIOD).await;
        let known = world.handle(3).unwrap().block(truth.id()).await;
        world.require(known.is_ok_and(|known| known.proof.is_some()), "it has the young proof");
        world.expect_intact(3, &truth).await;
    })
    .unwrap();
}

/// No store is damaged, so only the runs show that they do not belong together.
#[test]
fn an_archive_from_before_a_wipe_ages_no_chunk() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(146, 4) }, async |world| {
        world.run_heights(2).await;
        world.age(96 * HOUR_MS).await;
        world.machine(3).kill();
        let before = world.machine(3).disk.copy();
        world.machine(3).disk.wipe();
        repair(world).await;
        an_old_archive_leaves_one_life(world, &before).await;
    })
    .unwrap();
}

/// The disk is put back by four days, and later gets the archive that it had before that.
#[test]
fn an_archive_from_before_an_older_backup_was_restored_ages_no_chunk() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(147, 4) }, async |world| {
        world.run_heights(5 * PERIOD).await;
        let backup = world.machine(3).disk.copy();
        world.age(96 * HOUR_MS).await;
        world.machine(3).kill();
        let before = world.machine(3).disk.copy();
        world.machine(3).disk.restore(&backup);
        repair(world).await;
        an_old_archive_leaves_one_life(world, &before).await;
    })
    .unwrap();
}

/// The block is only saved, so no ruling renews its chunk. A restart must not give it another life.
async fn an_old_archive_leaves_one_life(world: &mut World, before: &Image) {
    let truth = orphan(world);
    save(world, &truth, &[0, 1]).await;
    world.expect("it holds its chunk", 30_000, |world| world.holds(3, &truth)).await;
    let machine = world.machine(3);
    machine.kill();
    machine.disk.restore(&machine.disk.copy().with_part_of(before, "archive"));
    // Nobody can restore its chunk.
    let send = forge(world, |from, _, message| match from == 3 && is_for_repair(&message) {
        true => Forgery::Loss,
        false => Forgery::None,
    });
    world.machine(3).start();
    forge_for(world, &send, 60_000, |_| false).await;
    world.age(20 * HOUR_MS).await;
    world.require(world.holds(3, &truth), "it keeps the young chunk");
    world.machine(3).crash();
    world.machine(3).start();
    world.age(10 * HOUR_MS).await;
    world.require(!world.holds(3, &truth), "it frees the chunk after one life");
}

/// Bug 149. The running time begins anew, and the deadlines are four days ahead of it.
#[test]
fn a_start_that_cannot_read_its_running_time_keeps_a_chunk_for_one_more_life_only() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(149, 4) }, async |world| {
        world.run_heights(2).await;
        world.age(96 * HOUR_MS).await;
        let truth = world.finalize_one(0).await;
        world.run_heights(5 * PERIOD).await;
        world.machine(3).kill();
        world.machine(3).disk.fail_reads(u64::MAX);
        world.machine(3).start();
        world.run_for(1000).await;
        world.machine(3).disk.fail_reads(0);
        world.run_for(70_000).await;
        world.age(20 * HOUR_MS).await;
        world.require(world.holds(3, &truth), "it keeps the young chunk");
        world.age(35 * HOUR_MS).await;
        world.require(!world.holds(3, &truth), "it frees the chunk");
    })
    .unwrap();
}

/// Validator 1 takes a chunk after 40 minutes of a stall, restarts, and is offered one after 80.
#[test]
fn a_restart_does_not_forget_how_long_a_stall_has_lasted() {
    simulate(&Setup { period_heights: 10_000, ..Setup::new(130, 4) }, async |world| {
        world.run_heights(2).await;
        let blocks = [orphan(world), orphan(world)];
        world.run_for(60_000).await;
        world.machines.iter_mut().for_each(Machine::kill);
        world.machines[..2].iter_mut().for_each(Machine::start);
        let mut is_taken = Vec::new();
        for truth in &blocks {
            world.run_for(1000).await;
            world.machines.iter().for_each(Machine::pause);
            world.skip(HOUR_MS * 2 / 3).await;
            world.machines.iter().for_each(Machine::resume);
            spread(world, truth, 0, 1);
            world.run_for(1000).await;
            is_taken.push(world.holds(1, truth));
            world.machine(1).crash();
            world.machine(1).start();
        }
        assert_eq!(is_taken, [true, false]);
    })
    .unwrap();
}
