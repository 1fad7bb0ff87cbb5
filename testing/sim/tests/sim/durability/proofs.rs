//! A final block's proof lasts 48 hours, whichever disks are replaced, and after that the block is
//! still not "unknown".

use super::*;
use lattice_protocol::BlockId;
use lattice_sim::{Setup, fuzz::get, simulate};
use lattice_validator::{
    BlockRecord,
    wire::{Found, Query},
};

fn setup(seed: u64) -> Setup {
    Setup { period_heights: PERIOD, ..Setup::new(seed, 4) }
}

/// Afterwards nothing is cached, and a new disk gets a snapshot in place of the old rulings.
pub async fn grow_old(world: &mut World, hours: u64) {
    world.age(hours * HOUR_MS).await;
    world.run_heights(270).await;
    world.machines.iter_mut().for_each(Machine::kill);
    world.machines.iter_mut().for_each(Machine::start);
    world.expect_health(60_000).await;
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
        grow_old(world, 30).await;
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
        grow_old(world, 30).await;
        let send = forge(world, |from, to, message| match (from, to, message) {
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
        grow_old(world, 30).await;
        while has_proof(world, 3, &truth).await {
            world.machine(3).disk.flip_bit_in("archive");
        }
        world.run_for(10_000).await;
        assert!(has_proof(world, 3, &truth).await && is_done(world, 3));
    })
    .unwrap();
}

/// Why `validator` gives no status, and no bundle.
fn answer(
    world: &World,
    validator: ValidatorIndex,
    block: BlockId,
) -> impl Future<Output = [Option<Missing>; 2]> + use<> {
    let (handle, client) = (world.handle(validator).unwrap(), [127, 0, 0, 1].into());
    async move { [handle.find(block).await.err(), handle.bundle(block, client).await.err()] }
}

pub async fn amid_forgeries<T>(
    world: &mut World,
    send: impl Fn(&World),
    asked: impl Future<Output = T>,
) -> T {
    let mut asked = pin!(asked);
    loop {
        if let Some(answer) = asked.as_mut().now_or_never() {
            return answer;
        }
        // Time stands still once a promise is broken.
        assert!(world.checker().is_content(), "a promise was broken before the answer came");
        send(world);
        world.run_for(50).await;
    }
}

#[test]
fn a_final_block_is_never_unknown_even_on_new_disks() {
    simulate(&setup(73), async |world| {
        let [first, tip] = [world.finalize_one(0).await.id(), world.finalize_one(0).await.id()];
        let invented = BlockId([7; 32]);
        world.age(47 * HOUR_MS).await;
        assert_eq!(answer(world, 0, invented).await, [Some(Missing::Unknown); 2]);
        grow_old(world, 5).await;
        for are_disks_new in [false, true] {
            if are_disks_new {
                replace_disks(world).await;
            }
            for validator in 0..4 {
                assert_eq!(answer(world, validator, tip).await, [None, Some(Missing::Expired)]);
                for block in [first, invented] {
                    assert_eq!(answer(world, validator, block).await, [Some(Missing::NoRecord); 2]);
                }
            }
            for part in ["", "/proof", "/bundle"] {
                assert_eq!(get(world, &format!("/v1/blocks/{first}{part}")).await, Some(410));
            }
        }
    })
    .unwrap();
}

#[test]
fn a_liar_who_kept_the_header_of_an_old_final_block_cannot_have_it_called_not_final() {
    simulate(&setup(74), async |world| {
        let first = world.finalize_one(0).await;
        world.finalize_one(0).await;
        grow_old(world, 52).await;
        let header = first.header.clone();
        let send = forge(world, move |_, to, message| match (to, message) {
            (0, Message::Lookup { nonce, query: Query::Block(_), .. }) => {
                let record = BlockRecord::unruled(header.clone());
                let record = Some(Box::new(record));
                Forgery::Reply(Message::Found(Found { nonce, record, released: false }))
            }
            _ => Forgery::None,
        });
        let asked = answer(world, 3, first.id());
        let answers = amid_forgeries(world, send, asked).await;
        assert_eq!(answers, [Some(Missing::Expired); 2]);
    })
    .unwrap();
}

/// Its peers are as good as validators that skipped the ruling by a snapshot.
#[test]
fn a_validator_that_still_lacks_proofs_calls_nothing_unknown_or_expired() {
    simulate(&setup(75), async |world| {
        let first = world.finalize_one(0).await;
        world.finalize_one(0).await;
        grow_old(world, 30).await;
        let send = forge(world, |from, _, message| match (from, message) {
            (3, Message::Lookup { nonce, .. }) => {
                Forgery::Reply(Message::Found(Found { nonce, record: None, released: true }))
            }
            _ => Forgery::None,
        });
        wipe(world, 3);
        forge_for(world, &send, 30_000, |_| false).await;
        let handle = world.handle(3).unwrap();
        let by_number = handle.final_block(&first.header.body.chain, 1);
        let asked = futures::future::join(answer(world, 3, first.id()), by_number);
        let (by_id, by_number) = amid_forgeries(world, send, asked).await;
        assert_eq!([by_id[0], by_id[1], by_number.err()], [Some(Missing::Unavailable); 3]);
    })
    .unwrap();
}
