//! What is said of blocks without a ruling, once the ruling on an invalid block has had its life.

use super::*;
use commonware_runtime::Storage;
use lattice_adversary::Behaviour::{BackInvalid, BadEncoding};
use lattice_protocol::{RulingKind, WINDOW};
use lattice_sim::{Flaw, Setup, simulate};
use lattice_validator::Stage;

fn setup(seed: u64, validators: ValidatorIndex, period_heights: u64) -> Setup {
    let liars = Vec::from([0, 1].map(|liar| (liar, vec![BackInvalid, BadEncoding])));
    Setup { period_heights, liars, ..Setup::new(seed, validators) }
}

fn invalid(world: &World) -> Arc<Truth> {
    world.producers[0].make(world.producers[0].tip(), Some(Flaw::WrongHead))
}

async fn rule_on(world: &mut World, truth: &Arc<Truth>) {
    world.include(0, truth).await;
    let ending = |world: &World| world.checker().ending(truth.id()).flatten();
    world.expect("a ruling", 120_000, |it| ending(it) == Some(RulingKind::Invalid)).await;
}

async fn forget_a_ruling(world: &mut World, truth: &Arc<Truth>) {
    rule_on(world, truth).await;
    world.age(52 * HOUR_MS).await;
    world.run_heights(280).await;
}

async fn stage(world: &mut World, at: ValidatorIndex, truth: &Truth) -> Result<Stage, Missing> {
    let handle = world.handle(at).unwrap();
    proofs::amid_forgeries(world, |_| {}, handle.find(truth.id())).await.map(|known| known.stage)
}

/// Validator 6 has no chunk, so it needs the header from the others.
#[test]
#[ignore = "slow"]
fn a_saved_block_is_served_after_every_holder_has_lost_its_archive() {
    simulate(&setup(83, 7, PERIOD), async |world| {
        forget_a_ruling(world, &invalid(world)).await;
        world.machine(6).kill();
        let truth = orphan(world);
        save(world, &truth, &[2, 3, 4]).await;
        world.machine(6).start();
        world.net().surrender(|packet| match message_of(packet) {
            Some(Message::ChunkDelivery(_) | Message::Unrecorded { .. }) if packet.to == 6 => {
                Fate::Lose
            }
            Some(Message::Attest(votes)) if votes.iter().any(is_for_a_record) => Fate::Lose,
            _ => Fate::Deliver,
        });
        world.run_for(60_000).await;
        for validator in 0..6 {
            world.machine(validator).kill();
            world.machine(validator).disk.remove("archive", None).await.unwrap();
            world.machine(validator).start();
            world.expect("repair is done", 120_000, |world| is_done(world, validator)).await;
        }
        assert!(world.holds(5, &truth) && !world.holds(6, &truth));
        let header = world.handle(5).unwrap().header(truth.id()).await;
        assert_eq!(header.as_ref(), Some(&truth.header.body));
        for validator in [5, 6] {
            assert_eq!(fetch(world, validator, &truth).await, None, "at {validator}");
            // The state shows that it has had no ruling.
            assert_eq!(stage(world, validator, &truth).await, Ok(Stage::Received));
        }
    })
    .unwrap();
}

/// The state alone rules out that the block had a ruling.
#[test]
#[ignore = "slow"]
fn a_saved_block_is_served_and_has_its_stage_before_any_archive_is_back() {
    simulate(&setup(83, 7, PERIOD), async |world| {
        forget_a_ruling(world, &invalid(world)).await;
        world.machine(6).kill();
        let truth = orphan(world);
        save(world, &truth, &[2, 3, 4]).await;
        world.net().surrender(|packet| match message_of(packet) {
            Some(Message::ChunkDelivery(_) | Message::Unrecorded { .. }) if packet.to == 6 => {
                Fate::Lose
            }
            Some(Message::Attest(votes)) if votes.iter().any(is_for_a_record) => Fate::Lose,
            _ => Fate::Deliver,
        });
        for validator in (0..7).rev() {
            world.machine(validator).kill();
            world.machine(validator).disk.remove("archive", None).await.unwrap();
            world.machine(validator).start();
            world.run_for(20_000).await;
        }
        assert!(world.holds(5, &truth) && !world.holds(6, &truth));
        for validator in [5, 6] {
            assert_eq!(fetch(world, validator, &truth).await, None, "at {validator}");
            assert_eq!(stage(world, validator, &truth).await, Ok(Stage::Received));
        }
    })
    .unwrap();
}

#[test]
#[ignore = "slow"]
fn a_holder_that_skipped_a_ruling_misleads_no_peer() {
    simulate(&setup(80, 10, PERIOD), async |world| {
        world.run_heights(2).await;
        let truth = invalid(world);
        world.producers[0].hand_in(&truth);
        world.expect("it has its chunk", 30_000, |world| world.holds(6, &truth)).await;
        world.machine(6).kill();
        forget_a_ruling(world, &truth).await;
        world.machine(6).start();
        world.run_for(30_000).await;
        // Its chunk has gone with the others, and a liar brings it back.
        spread(world, &truth, 0, 6);
        world.run_for(1000).await;
        assert!(world.holds(6, &truth));
        assert_eq!(stage(world, 5, &truth).await, Err(Missing::Expired));
    })
    .unwrap();
}

/// A liar then brings its chunks back.
async fn outlive_its_ruling(world: &mut World, truth: &Truth) {
    pause_past_the_horizon(world).await;
    (2..7).for_each(|to| spread(world, truth, 0, to));
    world.run_for(1000).await;
}

#[test]
fn a_chunk_that_outlives_its_ruling_gives_no_stage() {
    simulate(&setup(84, 7, 10_000), async |world| {
        let truth = invalid(world);
        rule_on(world, &truth).await;
        world.run_heights(5).await;
        outlive_its_ruling(world, &truth).await;
        for validator in 2..7 {
            assert!(world.holds(validator, &truth));
            assert_eq!(stage(world, validator, &truth).await, Err(Missing::Expired));
            let known = world.handle(validator).unwrap().block(truth.id()).await;
            assert_eq!(known.err(), Some(Missing::Unavailable));
        }
    })
    .unwrap();
}

#[test]
fn a_block_that_cannot_have_had_a_forgotten_ruling_is_still_received() {
    simulate(&setup(85, 7, PERIOD), async |world| {
        forget_a_ruling(world, &invalid(world)).await;
        // A single backer spreads a block, but cannot have it included.
        let next = world.producers[0].make(world.producers[0].tip(), None);
        world.producers[0].hand_in_to(&next, vec![2]);
        world.expect("it has its chunk", 30_000, |world| world.holds(6, &next)).await;
        assert_eq!(stage(world, 6, &next).await, Ok(Stage::Received));

        for _ in 0..WINDOW {
            world.finalize_one(0).await;
        }
        let early = orphan(world);
        save(world, &early, &[2, 3, 4]).await;
        assert_eq!(stage(world, 6, &early).await, Ok(Stage::Received));
    })
    .unwrap();
}

#[test]
fn a_block_that_lost_to_its_sibling_keeps_its_stage() {
    let mut answer = None;
    simulate(&setup(85, 7, PERIOD), async |world| {
        forget_a_ruling(world, &invalid(world)).await;
        world.finalize_one(0).await;
        let loser = world.producers[0].make(world.producers[0].tip(), None);
        world.producers[0].hand_in_to(&loser, vec![2]);
        world.expect("it has its chunk", 30_000, |world| world.holds(6, &loser)).await;
        world.run_for(40_000).await;
        world.finalize_one(0).await;
        world.run_heights(2).await;
        answer = Some(stage(world, 6, &loser).await);
    })
    .unwrap();
    assert_eq!(answer, Some(Ok(Stage::Received)), "the loser has no stage");
}

/// Both have the same final parent, and both rulings would be gone.
#[test]
fn a_loser_is_told_from_its_invalid_sibling_once_their_number_is_final() {
    simulate(&setup(84, 7, 10_000), async |world| {
        let truth = invalid(world);
        rule_on(world, &truth).await;
        world.run_heights(5).await;
        outlive_its_ruling(world, &truth).await;
        let loser = world.producers[0].make(world.producers[0].tip(), None);
        assert_eq!(loser.header.body.number, truth.header.body.number);
        world.producers[0].hand_in_to(&loser, vec![2]);
        world.expect("it has its chunk", 30_000, |world| world.holds(6, &loser)).await;
        world.run_for(40_000).await;
        world.finalize_one(0).await;
        world.run_heights(2).await;
        assert!(world.holds(6, &truth));
        assert_eq!(stage(world, 6, &loser).await, Ok(Stage::Received));
        assert_eq!(stage(world, 6, &truth).await, Err(Missing::Expired));
    })
    .unwrap();
}
