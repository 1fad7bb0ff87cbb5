//! A final block's proof lasts 48 hours, whichever disks are replaced, and after that the block is
//! still not "unknown".

use super::*;
use lattice_sim::{Setup, simulate};

fn setup(seed: u64) -> Setup {
    Setup { period_heights: PERIOD, ..Setup::new(seed, 4) }
}

async fn replace_disks(world: &mut World) {
    for validator in 0..4 {
        wipe(world, validator);
        world.expect("repair is done", 120_000, |world| is_done(world, validator)).await;
    }
}

/// Whether it has the proof by itself.
async fn has_proof(world: &World, validator: ValidatorIndex, truth: &Truth) -> bool {
    let known = world.handle(validator).unwrap().block(truth.id()).await;
    known.is_ok_and(|known| known.proof.is_some())
}

#[test]
fn replacing_disks_in_turn_keeps_the_proofs_that_outlive_their_chunks_and_no_older_one() {
    simulate(&setup(70), async |world| {
        let expired = world.finalize_one(0).await;
        world.age(22 * HOUR_MS).await;
        let kept = [world.finalize_one(0).await, world.finalize_one(0).await];
        world.age(30 * HOUR_MS).await;
        assert!(!world.holds(0, &kept[0]));
        replace_disks(world).await;
        for validator in 0..4 {
            for truth in &kept {
                assert!(has_proof(world, validator, truth).await, "{validator} lacks a proof");
            }
            assert!(!has_proof(world, validator, &expired).await);
        }
    })
    .unwrap();
}

#[test]
fn repair_is_not_done_while_a_proof_is_missing() {
    simulate(&setup(71), async |world| {
        let truth = world.finalize_one(0).await;
        world.age(30 * HOUR_MS).await;
        // Validator 0 says that it has expired, and the others' answers are slow.
        let chain = truth.header.body.chain.clone();
        let send = forge(world, move |from, to, message| match (from, to, message) {
            (3, 0, Message::AskExpired) => {
                Forgery::Reply(Message::Expired(vec![(chain.clone(), 1)]))
            }
            (_, 3, Message::Found(_)) => Forgery::Loss,
            _ => Forgery::None,
        });
        wipe(world, 3);
        forge_for(world, &send, 60_000, |world| is_done(world, 3)).await;
        assert_eq!(world.handle(3).unwrap().status().repair.missing, 1);
        world.net().release();
        world.expect("repair is done", 60_000, |world| is_done(world, 3)).await;
        assert!(has_proof(world, 3, &truth).await);
    })
    .unwrap();
}

#[test]
fn a_damaged_proof_comes_back_although_its_chunk_is_gone() {
    simulate(&setup(72), async |world| {
        let truth = world.finalize_one(0).await;
        world.age(30 * HOUR_MS).await;
        while has_proof(world, 3, &truth).await {
            world.machine(3).disk.flip_bit_in("archive");
        }
        world.run_for(10_000).await;
        assert!(has_proof(world, 3, &truth).await && is_done(world, 3));
    })
    .unwrap();
}
