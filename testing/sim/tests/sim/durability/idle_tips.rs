//! The proof of a chain's newest final block lasts for as long as the chain is idle.

use super::*;
use lattice_sim::{Setup, simulate};

/// By number and by id, while no peer's record reaches the validator.
async fn expect_proof(world: &mut World, validator: ValidatorIndex, truth: &Truth) {
    lose_records(world);
    let (handle, header) = (world.handle(validator).unwrap(), &truth.header.body);
    let asked = async {
        [handle.final_block(&header.chain, header.number).await, handle.find(truth.id()).await]
    };
    for known in proofs::amid_forgeries(world, |_| {}, asked).await {
        let proof = known.expect("the tip is known").proof.unwrap();
        assert!(proof.header == *header && proof.verify_ruling(handle.validator_set()).is_ok());
    }
    assert_eq!(fetch(world, validator, truth).await, Some(Missing::Expired));
    world.net().release();
}

async fn expect_expired(world: &mut World, truth: &Truth) {
    let (handle, header) = (world.handle(3).unwrap(), &truth.header.body);
    let answer = handle.final_block(&header.chain, header.number).await;
    assert_eq!(answer.err(), Some(Missing::Expired));
}

fn lose_records(world: &World) {
    world.net().surrender(|packet| match message_of(packet) {
        Some(Message::Found(_)) => Fate::Lose,
        _ => Fate::Deliver,
    });
}

#[test]
fn the_proof_of_an_idle_chains_tip_outlasts_other_proofs_and_every_disk() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(216, 4) }, async |world| {
        let (parent, tip) = (world.finalize_one(0).await, world.finalize_one(0).await);
        for _ in 0..2 {
            proofs::grow_old(world, 52).await;
            expect_proof(world, 3, &tip).await;
            expect_expired(world, &parent).await;
        }
        for validator in 0..4 {
            lose_records(world);
            wipe(world, validator);
            world.run_for(60_000).await;
            assert!(!is_done(world, validator), "the next disk may not be replaced yet");
            world.net().release();
            world.expect("repair is done", 120_000, |world| is_done(world, validator)).await;
            expect_proof(world, validator, &tip).await;
        }
        proofs::grow_old(world, 52).await;
        expect_proof(world, 3, &tip).await;
        world.finalize_one(0).await;
        world.run_heights(2).await;
        expect_expired(world, &tip).await;
    })
    .unwrap();
}

/// Bug 1500.
#[test]
fn it_outlasts_an_outage_of_reads_in_which_the_horizon_passes_it() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(1500, 4) }, async |world| {
        let tip = world.finalize_one(0).await;
        proofs::grow_old(world, 47).await;
        for validator in 0..4 {
            world.machine(validator).disk.fail_reads_of_files_with("archive", &tip.id().0);
        }
        for validator in 0..4 {
            let handle = world.handle(validator).unwrap();
            let asked = handle.final_block(&tip.header.body.chain, 1);
            assert!(proofs::amid_forgeries(world, |_| {}, asked).await.is_err());
        }
        world.age(5 * HOUR_MS).await;
        world.run_heights(5 * PERIOD).await;
        world.machines.iter().for_each(|machine| machine.disk.fail_reads(0));
        world.run_for(70_000).await;
        expect_proof(world, 3, &tip).await;
    })
    .unwrap();
}
