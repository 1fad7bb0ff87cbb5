//! Bug 114: a store loses segments together with the bounds that say which it must have.

use super::{proofs::grow_old, *};
use commonware_runtime::Storage;
use lattice_sim::{Setup, simulate};

fn setup(seed: u64) -> Setup {
    Setup { period_heights: PERIOD, ..Setup::new(seed, 4) }
}

#[test]
fn proofs_that_are_lost_with_the_archives_bounds_are_restored() {
    simulate(&setup(114), async |world| {
        let truth = world.finalize_one(0).await;
        // A segment that is mostly dead would be copied forward.
        for _ in 0..12 {
            world.finalize_one(0).await;
        }
        grow_old(world, 30).await;
        let machine = world.machine(3);
        machine.kill();
        let mut names = machine.disk.scan("archive").await.unwrap();
        names.sort();
        for name in &names[..(names.len() - 1).max(1)] {
            machine.disk.remove("archive", Some(name)).await.unwrap();
        }
        machine.disk.remove("archive-bounds", None).await.unwrap();
        machine.start();
        world.expect("repair is done", 120_000, |world| is_done(world, 3)).await;
        let known = world.handle(3).unwrap().block(truth.id()).await;
        assert!(known.is_ok_and(|known| known.proof.is_some()), "the proof is not restored");
    })
    .unwrap();
}

/// A lost segment may have given any chunk a new life, and only the bounds said until when.
#[test]
fn chunks_last_one_more_life_after_the_loss_of_their_bounds_and_no_longer() {
    simulate(&setup(115), async |world| {
        let truth = world.finalize_one(0).await;
        world.age(20 * HOUR_MS).await;
        let machine = world.machine(3);
        machine.kill();
        machine.disk.remove("chunks-bounds", None).await.unwrap();
        machine.start();
        world.expect("repair is done", 120_000, |world| is_done(world, 3)).await;
        grow_old(world, 20).await;
        assert_eq!([0, 3].map(|validator| world.holds(validator, &truth)), [false, true]);
        world.age(10 * HOUR_MS).await;
        assert!(!world.holds(3, &truth));
    })
    .unwrap();
}
