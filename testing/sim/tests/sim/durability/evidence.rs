//! The evidence against a validator lasts as long as it is disabled, which is for good.

use super::*;
use lattice_adversary::Behaviour::{BackInvalid, BadEncoding, FalseDispute};
use lattice_protocol::{Proof, RulingKind};
use lattice_relay::Offence;
use lattice_sim::{Flaw, Setup, simulate};
use lattice_validator::Stage;

/// What `validator` gives for each offence, while no peer's record reaches it.
async fn expect_evidence(world: &mut World, validator: ValidatorIndex) {
    world.net().surrender(|packet| match message_of(packet) {
        Some(Message::Found(_)) => Fate::Lose,
        _ => Fate::Deliver,
    });
    let handle = world.handle(validator).unwrap();
    let offences: Vec<Offence> = handle.state().offences().cloned().collect();
    assert!(!offences.is_empty());
    for offence in offences {
        let asked = handle.evidence(offence.serial);
        let proof: Proof = proofs::amid_forgeries(world, |_| {}, asked).await.expect("evidence");
        assert_eq!(offence.verify(handle.validator_set(), &proof), Ok(()));
    }
    world.net().release();
}

async fn replace_disks(world: &mut World) {
    for validator in world.validator_set().thresholds().indices() {
        wipe(world, validator);
        world.expect("repair is done", 120_000, |world| is_done(world, validator)).await;
    }
}

async fn outlasts_proofs_and_disks(world: &mut World, truth: &Truth) {
    proofs::grow_old(world, 52).await;
    let (handle, header) = (world.handle(3).unwrap(), &truth.header.body);
    let is_an_old_tip = handle.state().horizon().finalized(&header.chain) == header.number;
    assert!(is_an_old_tip || handle.block(truth.id()).await.is_err(), "its ruling is over");
    expect_evidence(world, 3).await;
    replace_disks(world).await;
    expect_evidence(world, 3).await;
    proofs::grow_old(world, 52).await;
    expect_evidence(world, 3).await;
}

async fn throw_out(world: &mut World, flaw: Flaw) -> Arc<Truth> {
    let truth = world.producers[0].make(world.producers[0].tip(), Some(flaw));
    world.include(0, &truth).await;
    let ending = |world: &World| world.checker().ending(truth.id()).flatten();
    world.expect("a ruling", 120_000, |it| ending(it) == Some(RulingKind::Invalid)).await;
    truth
}

fn with_lying_backers(seed: u64) -> Setup {
    let liars = Vec::from([0, 1].map(|liar| (liar, vec![BackInvalid, BadEncoding])));
    Setup { period_heights: PERIOD, liars, ..Setup::new(seed, 7) }
}

fn with_a_false_accuser(seed: u64) -> Setup {
    Setup { period_heights: PERIOD, liars: vec![(0, vec![FalseDispute])], ..Setup::new(seed, 4) }
}

#[test]
#[ignore = "slow"]
fn the_evidence_against_backers_outlasts_proofs_and_disks() {
    simulate(&with_lying_backers(80), async |world| {
        let truth = throw_out(world, Flaw::WrongHead).await;
        outlasts_proofs_and_disks(world, &truth).await;
    })
    .unwrap();
}

async fn disable_the_accuser(world: &mut World) -> Arc<Truth> {
    for _ in 0..20 {
        let truth = world.finalize_one(0).await;
        if world.checker().tally().disabled > 0 {
            return truth;
        }
    }
    panic!("no accusation came in time");
}

#[test]
#[ignore = "slow"]
fn the_evidence_against_an_accuser_outlasts_proofs_and_disks() {
    simulate(&with_a_false_accuser(81), async |world| {
        let truth = disable_the_accuser(world).await;
        outlasts_proofs_and_disks(world, &truth).await;
    })
    .unwrap();
}

#[test]
fn repair_is_not_done_while_evidence_is_missing() {
    simulate(&with_a_false_accuser(82), async |world| {
        disable_the_accuser(world).await;
        proofs::grow_old(world, 52).await;
        world.net().surrender(|packet| match message_of(packet) {
            Some(Message::Found(_)) => Fate::Lose,
            _ => Fate::Deliver,
        });
        wipe(world, 3);
        world.run_for(60_000).await;
        // The evidence, and the proof of the chain's tip.
        assert_eq!(world.handle(3).unwrap().status().repair.missing, 2);
        world.net().release();
        world.expect("repair is done", 60_000, |world| is_done(world, 3)).await;
        expect_evidence(world, 3).await;
    })
    .unwrap();
}

/// No chunk of it can be restored, so its ruling must come back without one. Once too few chunks
/// are left to show the bad encoding, repair waits for the block until its day is over.
#[test]
#[ignore = "slow"]
fn replacing_disks_in_turn_keeps_the_ruling_on_a_badly_encoded_block() {
    simulate(&with_lying_backers(83), async |world| {
        let truth = throw_out(world, Flaw::BadEncoding).await;
        proofs::grow_old(world, 1).await;
        for validator in 0..7 {
            wipe(world, validator);
            world.run_for(60_000).await;
            if !is_done(world, validator) {
                world.age(26 * HOUR_MS).await;
            }
            world.expect("repair is done", 120_000, |world| is_done(world, validator)).await;
            let known = world.handle(validator).unwrap().block(truth.id()).await;
            assert_eq!(known.map(|known| known.stage), Ok(Stage::Invalid));
        }
    })
    .unwrap();
}

#[test]
#[ignore = "slow"]
fn replacing_disks_in_turn_does_not_wait_for_a_badly_encoded_block() {
    simulate(&with_lying_backers(83), async |world| {
        throw_out(world, Flaw::BadEncoding).await;
        proofs::grow_old(world, 1).await;
        for validator in 0..7 {
            wipe(world, validator);
            world.expect("repair does not wait", 180_000, |it| is_done(it, validator)).await;
        }
    })
    .unwrap();
}
