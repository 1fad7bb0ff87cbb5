//! A block that was never saved must not keep repair in doubt, where anybody honest can prevent it.

use super::*;
use lattice_adversary::Behaviour::{CorruptChunks, WithholdChunks};
use lattice_sim::{Flaw, Setup, simulate};

/// Of ten validators, four rebuild a block and seven deny it. Two lie, and neither ever denies.
fn with_two_liars(seed: u64) -> Setup {
    let liars = vec![(8, vec![CorruptChunks]), (9, vec![WithholdChunks])];
    Setup { liars, ..Setup::new(seed, 10) }
}

async fn expect_a_new_disk_to_be_done(world: &mut World) {
    wipe(world, 2);
    world.expect("its repair is done", 90_000, |world| is_done(world, 2)).await;
}

/// The first backer is slow. The other two give out their shares, to 2, 3, 4, 7, 8 and 9, and find the
/// block invalid before they have noticed that the first gives out nothing.
#[test]
fn backers_that_refuse_a_block_do_not_leave_it_half_spread() {
    simulate(&with_two_liars(84), async |world| {
        world.run_heights(2).await;
        world.machine(0).pause();
        let truth = world.producers[0].make(world.producers[0].tip(), Some(Flaw::WrongHead));
        world.producers[0].hand_in_to(&truth, vec![0, 1, 4]);
        world.run_for(1000).await;
        world.machine(0).kill();
        world.machine(0).start();
        world.require(world.holds(3, &truth), "it was spread");
        expect_a_new_disk_to_be_done(world).await;
    })
    .unwrap();
}

/// Two honest validators and both liars hold it, so six deny it, and one more is seen to lie.
#[test]
fn a_holder_that_serves_a_wrong_chunk_keeps_no_block_in_doubt() {
    simulate(&with_two_liars(85), async |world| {
        world.run_heights(2).await;
        let _ = forge(world, |_, to, message| match (to, message) {
            (0..=5, Message::ChunkDelivery(_)) => Forgery::Loss,
            _ => Forgery::None,
        });
        let truth = orphan(world);
        world.producers[0].hand_in_to(&truth, vec![6]);
        world.run_for(1000).await;
        world.require((6..10).all(|one| world.holds(one, &truth)), "four hold it");
        expect_a_new_disk_to_be_done(world).await;
    })
    .unwrap();
}
