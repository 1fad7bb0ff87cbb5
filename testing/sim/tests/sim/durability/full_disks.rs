//! A disk that is too small for the load costs chunks, but never stops its validator.

use super::*;
use lattice_sim::{Load, Setup, simulate};

/// Each chunk takes 256 KiB, so 20 blocks would fill the disk of 4 MiB.
#[test]
fn a_disk_that_fills_refuses_chunks_and_takes_them_again_once_old_ones_expire() {
    let loads = vec![Load { bundle_bytes: [512 << 10; 2], ..Load::TINY }];
    simulate(&Setup { period_heights: PERIOD, loads, ..Setup::new(67, 4) }, async |world| {
        world.machine(3).disk.set_capacity(Some(4 << 20));
        let mut blocks = Vec::new();
        for _ in 0..20 {
            blocks.push(world.finalize_one(0).await);
        }
        world.require(world.holds(3, &blocks[0]), "it has taken the first chunk");
        world.require(!world.holds(3, &blocks[19]), "it has refused the last");
        world.require(!is_done(world, 3), "it says that chunks are missing");

        // It restarts on that disk, and then its votes are needed for a quorum.
        world.machine(3).crash();
        world.machine(3).start();
        world.run_heights(10).await;
        world.machine(0).crash();
        world.run_heights(10).await;
        world.expect_intact(3, &blocks[0]).await;
        world.machine(0).start();

        world.age(27 * HOUR_MS).await;
        world.expect("it misses nothing", 120_000, |world| is_done(world, 3)).await;
        let truth = world.finalize_one(0).await;
        world.require(world.holds(3, &truth), "it takes chunks again");
    })
    .unwrap();
}

#[test]
fn refused_chunks_are_restored_once_there_is_room_and_not_fetched_before() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(68, 4) }, async |world| {
        world.finalize_one(0).await;
        let disk = world.machine(3).disk.clone();
        disk.set_capacity(Some(disk.used_bytes() + (900 << 10)));
        let truth = world.finalize_one(0).await;
        world.run_for(2000).await;
        let wants = Arc::new(Mutex::new(0));
        let counted = wants.clone();
        world.net().surrender(move |packet| {
            let is_want = matches!(message_of(packet), Some(Message::Want { .. }));
            *counted.lock() += usize::from(is_want && packet.from == 3);
            Fate::Deliver
        });
        world.run_for(20_000).await;
        world.require(!world.holds(3, &truth) && *wants.lock() == 0, "repair waits for room");
        disk.set_capacity(None);
        world.expect("repair is done", 60_000, |world| is_done(world, 3)).await;
        world.require(world.holds(3, &truth), "the chunk is restored");
    })
    .unwrap();
}
