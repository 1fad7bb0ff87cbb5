//! Bug 207. Orchestrators replace the next disk as soon as `/readyz` passes.

use super::*;
use lattice_sim::{Setup, fuzz::Server, simulate};
use lattice_store::disk::Image;

/// Restarts validator 0 on this disk, and waits until it votes.
async fn start_on(world: &mut World, image: &Image) -> Server {
    let machine = world.machine(0);
    machine.kill();
    machine.disk.restore(image);
    machine.start();
    let votes = |world: &World| world.handle(0).is_some_and(|it| it.status().synced);
    world.expect("it votes", 60_000, votes).await;
    Server::new(world).unwrap()
}

async fn is_ready_within(world: &mut World, server: &Server, seconds: u64) -> bool {
    for _ in 0..seconds {
        if crate::denials::status(world, server, "/readyz").await == 200 {
            return true;
        }
        world.run_for(1000).await;
    }
    false
}

#[test]
fn a_new_disk_or_an_old_copy_is_ready_only_with_its_chunks() {
    // The part of the disk that is from before the blocks. No peer notices the last.
    for (is_empty, part) in [(true, ""), (false, ""), (false, "chunks")] {
        simulate(&Setup::new(207, 4), async |world| {
            world.run_heights(1).await;
            let old = if is_empty { Image::default() } else { world.machine(0).disk.copy() };
            let producer = world.producers[0].clone();
            let blocks = [orphan(world), producer.make(producer.tip(), None)];
            for truth in &blocks {
                save(world, truth, &[0, 1, 2]).await;
            }
            world.run_for(60_000).await;
            let image = world.machine(0).disk.copy().with_part_of(&old, part);
            let server = start_on(world, &image).await;
            assert!(is_ready_within(world, &server, 60).await);
            let holds_all = blocks.iter().all(|truth| world.holds(0, truth));
            world.require(holds_all, "it is ready only with its chunks");
        })
        .unwrap();
    }
}

/// Validator 1 has given a block only to 2, and tells the others nothing. A saved block whose other
/// holder is slow looks the same, so a disk that has lost data must wait.
#[test]
fn a_liars_doubt_keeps_only_a_disk_unready_that_has_lost_data() {
    simulate(&Setup::new(90, 4), async |world| {
        world.run_heights(1).await;
        let lie = |from, to, message| match (from, to, message) {
            (1, 0 | 3, _) => Forgery::Loss,
            (_, 0 | 3, Message::ChunkDelivery(_) | Message::Whole { .. }) => Forgery::Loss,
            _ => Forgery::None,
        };
        let (_, truth) = (forge(world, lie), orphan(world));
        [1, 2].into_iter().for_each(|to| spread(world, &truth, 3 - to, to));
        world.run_for(60_000).await;
        world.machine(0).kill();
        let image = world.machine(0).disk.copy();
        let server = start_on(world, &image).await;
        assert!(is_ready_within(world, &server, 35).await && !is_done(world, 0));

        let server = start_on(world, &Image::default()).await;
        assert!(!is_ready_within(world, &server, 150).await);
        assert_eq!(crate::denials::status(world, &server, "/v1/chains").await, 200);
        world.net().release();
        assert!(is_ready_within(world, &server, 120).await && world.holds(0, &truth));
    })
    .unwrap();
}

/// Bug 4033.
#[test]
fn a_running_validator_is_not_ready_while_its_disk_is_dead_damaged_or_full() {
    for fault in ["dead", "damaged", "full"] {
        simulate(&Setup::new(4033, 4), async |world| {
            world.run_heights(2).await;
            let truth = orphan(world);
            save(world, &truth, &[0, 1]).await;
            let (server, disk) = (Server::new(world).unwrap(), world.machine(0).disk.clone());
            assert!(is_ready_within(world, &server, 60).await);
            // It cannot get its chunk back while no peer sends one.
            _ = forge(world, |_, _, message| match message {
                Message::Chunk { .. } | Message::Whole { .. } => Forgery::Loss,
                _ => Forgery::None,
            });
            match fault {
                "dead" => disk.fail_reads(u64::MAX),
                "damaged" => disk.fail_reads_of_files_with("chunks", &truth.id().0),
                _ => disk.set_capacity(Some(disk.used_bytes() + (200 << 10))),
            }
            world.run_for(10_000).await;
            drop(world.handle(0).unwrap().block(truth.id()).await);
            world.run_for(10_000).await;
            assert!(world.handle(0).is_some_and(|it| it.status().synced), "{fault}");
            assert!(!is_ready_within(world, &server, 20).await, "{fault}");

            disk.fail_reads(0);
            disk.set_capacity(None);
            world.net().release();
            assert!(is_ready_within(world, &server, 120).await && world.holds(0, &truth));
        })
        .unwrap();
    }
}
