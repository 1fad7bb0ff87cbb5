//! What `chunks_missing` says during and after a long time in which a disk reads nothing.

use super::*;
use lattice_sim::{Setup, simulate};

/// Saves a block that is never included, and has `victims` find that their disks read nothing.
async fn begin_outage(world: &mut World, victims: &[ValidatorIndex]) -> Arc<Truth> {
    world.run_heights(2).await;
    let truth = orphan(world);
    save(world, &truth, &[0, 1]).await;
    world.run_for(30_000).await;
    victims.iter().for_each(|&at| world.machine(at).disk.fail_reads(u64::MAX));
    for &at in victims {
        drop(world.handle(at).unwrap().block(truth.id()).await);
    }
    world.run_for(1000).await;
    truth
}

fn is_not_done_while_the_disk_is_out(victims: &[ValidatorIndex]) {
    simulate(&Setup::new(183, 4), async |world| {
        let truth = begin_outage(world, victims).await;
        for _ in 0..150 {
            assert!(!victims.iter().any(|&at| is_done(world, at)), "done while no read works");
            world.run_for(1000).await;
        }
        victims.iter().for_each(|&at| world.machine(at).disk.fail_reads(0));
        for &at in victims {
            world.expect("repair is done", 30_000, |world| is_done(world, at)).await;
            let known = world.handle(at).unwrap().block(truth.id()).await;
            assert!(known.is_ok_and(|known| known.saved_ms.is_some()), "done without the chunk");
        }
    })
    .unwrap();
}

/// Bug 183. Each hears from all the others that they lack their chunks too, and writes its own off.
#[test]
fn repair_is_not_done_while_no_disk_reads() {
    is_not_done_while_the_disk_is_out(&[0, 1, 2, 3]);
}

/// Bug 183. The chunk is restored from peers, since writes still work.
#[test]
fn repair_is_not_done_while_its_own_disk_does_not_read() {
    is_not_done_while_the_disk_is_out(&[3]);
}

/// Bug 182. The examination of a segment gives up after 16 failed reads. Peers restore what it dropped,
/// so nothing in the segment is tried again, and the next pruning is far off.
#[test]
fn repair_is_done_soon_after_an_outage_in_which_peers_restored_the_chunks() {
    simulate(&Setup { period_heights: 10_000, ..Setup::new(182, 4) }, async |world| {
        for _ in 0..24 {
            world.finalize_one(0).await;
        }
        let truth = begin_outage(world, &[3]).await;
        world.run_for(60_000).await;
        world.machine(3).disk.fail_reads(0);
        world.expect("repair is done", 30_000, |world| is_done(world, 3)).await;
        assert!(world.holds(3, &truth));
    })
    .unwrap();
}

/// Bug 206. The others used to write their chunks off, and then to list and deny as whole disks do.
#[test]
fn a_new_disk_is_not_done_while_no_other_reads() {
    simulate(&Setup::new(206, 4), async |world| {
        let truth = begin_outage(world, &[0, 1, 2, 3]).await;
        world.run_for(20_000).await;
        world.machine(0).disk.fail_reads(0);
        wipe(world, 0);
        for _ in 0..150 {
            world.run_for(1000).await;
            assert!(!is_done(world, 0), "it has proven that nothing is missing");
        }
        (1..4).for_each(|at| world.machine(at).disk.fail_reads(0));
        world.expect("repair is done", 90_000, |world| is_done(world, 0)).await;
        assert!(world.holds(0, &truth), "done without the chunk");
    })
    .unwrap();
}
