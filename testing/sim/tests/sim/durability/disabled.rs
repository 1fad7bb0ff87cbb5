//! A validator that was disabled long ago and has been mended still holds chunks and signs for
//! them (R9). So nobody may take its silence, let alone its "I hold it", for a denial.

use super::*;
use lattice_adversary::Behaviour::FalseDispute;
use lattice_sim::{Setup, simulate};

const VICTIM: u16 = 4;

/// Of seven validators, 0 and 1 were disabled if `were_disabled`, and have been honest since. A
/// block is saved by 0 to 4. Then the disk of 4 is replaced, which is the only fault at that time.
/// For as long as `script` runs, the holders' chunks are slow.
fn after_a_replaced_disk(were_disabled: bool, script: impl AsyncFnOnce(&mut World, &Truth)) {
    let lies = if were_disabled { vec![FalseDispute] } else { vec![] };
    let liars = vec![(0, lies.clone()), (1, lies)];
    simulate(&Setup { liars, ..Setup::new(59, 7) }, async |world| {
        world.run_heights(2).await;
        world.produce();
        let disabled = |world: &World| world.checker().tally().disabled == 2 * were_disabled as u64;
        world.expect("both are disabled", 120_000, disabled).await;
        world.producers[0].retire();
        (0..2).for_each(|liar| world.machine(liar).lie_from_ms(u64::MAX));
        world.run_for(10_000).await;
        world.expect("all is final", 60_000, |world| world.checker().is_settled()).await;

        let truth = orphan(world);
        let block = truth.id();
        world.net().surrender(move |packet| match message_of(packet) {
            Some(Message::ChunkDelivery(_)) if packet.to > VICTIM => Fate::Lose,
            Some(Message::Chunk { block: of, .. }) if of == block => Fate::Lose,
            _ => Fate::Deliver,
        });
        save(world, &truth, &[2, 3]).await;
        wipe(world, VICTIM);
        let is_synced = |world: &World| world.handle(VICTIM).is_some_and(|one| one.status().synced);
        world.expect("it has caught up", 60_000, is_synced).await;
        script(world, &truth).await;
        world.net().release();
        world.expect_intact(2, &truth).await;
    })
    .unwrap();
}

async fn is_not_called_unknown(world: &mut World, truth: &Truth) {
    let answer = fetch(world, 2, truth).await;
    assert_eq!(answer, Some(Missing::Unavailable), "validator 2 holds a chunk of it");
}

async fn is_not_given_up(world: &mut World, truth: &Truth) {
    world.run_for(60_000).await;
    let is_true = !is_done(world, VICTIM) || world.holds(VICTIM, truth);
    world.require(is_true, "repair is not done while the chunk is missing");
}

#[test]
fn a_block_that_four_of_seven_hold_is_not_called_unknown() {
    after_a_replaced_disk(true, is_not_called_unknown);
}

#[test]
fn a_block_that_four_of_seven_hold_is_not_given_up_by_repair() {
    after_a_replaced_disk(true, is_not_given_up);
}

#[test]
fn control_neither_happens_if_nobody_was_ever_disabled() {
    after_a_replaced_disk(false, async |world, truth| {
        is_not_called_unknown(world, truth).await;
        is_not_given_up(world, truth).await;
    });
}

/// "A node that comes back with an empty disk catches up before it answers."
#[test]
fn a_validator_with_an_empty_disk_denies_nothing_before_it_is_repaired() {
    simulate(&Setup::new(60, 4), async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        save(world, &truth, &[0, 1]).await;
        world.run_for(2000).await;
        let denied = Arc::new(Mutex::new(false));
        let has_denied = denied.clone();
        world.net().surrender(move |packet| match (packet.from, packet.to, message_of(packet)) {
            (_, 3, Some(Message::Chunk { .. })) => Fate::Lose,
            (3, _, Some(Message::Released { .. })) => (*has_denied.lock() = true, Fate::Deliver).1,
            _ => Fate::Deliver,
        });
        wipe(world, 3);
        for _ in 0..20 {
            world.run_for(500).await;
            let purpose = lattice_validator::wire::Purpose::Client(0);
            let bytes = encode(&Message::Want { block: truth.id(), purpose, whole: false }).into();
            world.net().inject(Packet { from: 0, to: 3, lane: Lane::Duty, bytes });
        }
        world.require(!*denied.lock(), "it does not deny a block that it has signed for");
    })
    .unwrap();
}
