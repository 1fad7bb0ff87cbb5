//! Once its day is over, a bundle has expired and its space is freed. See `journal/bugs/bug-85-kept-too-long.md`.

use super::*;

/// A block becomes final, and then the whole network is switched off for 26 hours.
async fn after_an_outage(world: &mut World) -> Arc<Truth> {
    let truth = world.finalize_one(0).await;
    world.machines.iter_mut().for_each(Machine::crash);
    world.skip(26 * HOUR_MS).await;
    world.machines.iter_mut().for_each(Machine::start);
    world.run_heights(PRUNING_HEIGHTS).await;
    truth
}

#[test]
#[should_panic(expected = "it has expired")] // Open bug 85.
fn a_bundle_expires_while_the_network_is_off() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(14, 4) }, async |world| {
        let block = after_an_outage(world).await.id();
        let status = get(world, &format!("/v1/blocks/{block}/bundle")).await;
        world.require(status == Some(410), "it has expired");
    })
    .unwrap();
}

#[test]
#[should_panic(expected = "its space is freed")] // Open bug 85.
fn space_is_freed_after_an_outage() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(13, 4) }, async |world| {
        let truth = after_an_outage(world).await;
        world.require(holders(world, &truth).is_empty(), "its space is freed");
    })
    .unwrap();
}

/// The liars' silence leaves no denial to spare.
#[test]
fn a_block_that_was_only_saved_is_gone_although_a_holder_was_switched_off_for_hours() {
    let liars = vec![(0, vec![WithholdChunks]), (1, vec![WithholdChunks])];
    simulate(&Setup { liars, period_heights: PERIOD, ..Setup::new(21, 7) }, async |world| {
        let truth = saved_only(world).await;
        world.run_for(1000).await;
        world.machine(6).kill();
        world.age(HOUR_MS).await;
        switch_off_for(world, 6, HOUR_MS).await;
        world.age(24 * HOUR_MS).await;
        expect_freed(world, &truth).await;
        let answers = futures::join!(refusal(world, 6, &truth), refusal(world, 2, &truth));
        assert_eq!(answers, (Some(Missing::Unknown), Some(Missing::Unknown)));
    })
    .unwrap();
}

#[test]
fn replacing_the_disks_again_and_again_keeps_no_bundle_alive() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(28, 4) }, async |world| {
        let truth = world.finalize_one(0).await;
        for _ in 0..3 {
            world.age(20 * HOUR_MS).await;
            for validator in 0..4 {
                wipe_and_repair(world, validator).await;
            }
        }
        let answer = refusal(world, 0, &truth).await;
        world.require(answer == Some(Missing::Expired), "it has expired");
    })
    .unwrap();
}
