//! A block's day counts from its saving and from its ruling, however long either was held up.

use super::*;
use lattice_sim::{Setup, simulate};

const LONG_PERIOD: u64 = 20;

async fn pause(world: &mut World, ms: u64) {
    world.machines.iter().for_each(Machine::pause);
    world.skip(ms).await;
    world.machines.iter().for_each(Machine::resume);
    world.run_for(2000).await;
}

fn restart(machine: &mut Machine) {
    machine.crash();
    machine.start();
}

/// Four of seven vote, and the fifth votes after a stall of 20 hours. Relay time is a year ahead all
/// the while, so it shows no stall. The first four sign nothing anew, and the power fails twice.
#[test]
fn votes_from_before_a_stall_keep_their_chunks_whatever_relay_time_says() {
    simulate(&Setup { period_heights: LONG_PERIOD, ..Setup::new(61, 7) }, async |world| {
        world.run_heights(2).await;
        clocks::jump(world, 365 * 24 * HOUR_MS).await;
        clocks::set_clocks(world, 0);
        world.run_heights(2).await;
        let truth = orphan(world);
        world.machines[4..].iter_mut().for_each(Machine::crash);
        world.producers[0].hand_in_to(&truth, vec![0, 1]);
        world.run_for(3000).await;
        world.require(!is_saved(world, &truth), "it is not saved yet");
        world.machines[2..4].iter_mut().for_each(restart);
        world.run_for(1000).await;
        pause(world, 20 * HOUR_MS).await;

        let unsaved_ms = world.now_ms();
        world.machine(4).start();
        world.run_heights(3).await;
        save(world, &truth, &[0, 1]).await;
        world.run_heights(2).await;
        world.machines[..5].iter_mut().for_each(restart);
        world.run_heights(2).await;
        world.age_until(unsaved_ms + 24 * HOUR_MS - 600_000).await;
        world.require((0..5).all(|one| world.holds(one, &truth)), "every signer has its chunk");
        world.expect_intact(4, &truth).await;
        world.age(3 * HOUR_MS).await;
        world.require(!(0..5).any(|one| world.holds(one, &truth)), "its space is freed");
    })
    .unwrap();
}

/// A liar can keep a certificate back, and a client takes it until half an hour after its periods.
#[test]
fn a_certificate_that_is_shown_half_an_hour_late_still_has_a_day() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(65, 4) }, async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        save(world, &truth, &[0, 1]).await;
        // Until here, votes may be asked for again without a write.
        pause(world, HOUR_MS).await;
        let shown_ms = world.now_ms() + HOUR_MS / 2;
        world.run_heights(5 * PERIOD).await;
        pause(world, shown_ms + 24 * HOUR_MS - 60_000 - world.now_ms()).await;
        world.run_heights(5 * PERIOD).await;
        world.require((0..4).all(|one| world.holds(one, &truth)), "every signer has its chunk");
        world.age(HOUR_MS / 2).await;
        world.require(!(0..4).any(|one| world.holds(one, &truth)), "its space is freed");
    })
    .unwrap();
}

/// Nothing is pruned during a stall, and a producer can make blocks without end for a liar to give
/// out. Relay time is a year ahead, so the holder's wall clock shows no stall either.
#[test]
fn a_holder_takes_no_chunk_once_it_has_seen_no_relay_block_for_an_hour() {
    simulate(&Setup { period_heights: LONG_PERIOD, ..Setup::new(64, 4) }, async |world| {
        world.run_heights(2).await;
        clocks::jump(world, 365 * 24 * HOUR_MS).await;
        clocks::set_clocks(world, 0);
        world.run_heights(2).await;
        let (truth, caught) = (orphan(world), Arc::new(Mutex::new(None)));
        let catcher = caught.clone();
        let send = forge(world, move |from, to, message| match message {
            Message::ChunkDelivery(_) if (from, to) == (0, 1) => {
                *catcher.lock() = Some(message);
                Forgery::Loss
            }
            Message::ChunkDelivery(_) => Forgery::Loss,
            _ => Forgery::None,
        });
        world.producers[0].hand_in_to(&truth, vec![0, 3]);
        forge_for(world, &send, 20_000, |_| caught.lock().is_some()).await;
        let delivery = caught.lock().take().expect("its chunk was sent");
        let deliver = async |world: &mut World| {
            let (lane, bytes) = (delivery.lane(), encode(&delivery).into());
            world.net().inject(Packet { from: 0, to: 1, lane, bytes });
            world.run_for(1000).await;
        };
        world.machines[2..].iter_mut().for_each(Machine::crash);
        // Backers give up after 30 s.
        world.run_for(60_000).await;
        world.net().surrender(|_| Fate::Deliver);

        pause(world, 2 * HOUR_MS).await;
        deliver(world).await;
        world.require(!world.holds(1, &truth), "a stall does not fill its disk");
        world.machines.iter_mut().for_each(Machine::start);
        world.run_heights(2).await;
        deliver(world).await;
        world.require(world.holds(1, &truth), "it takes chunks again after the stall");
    })
    .unwrap();
}

/// Validator 2 is cut off for 20 hours while a block is pending, and passes its ruling by a snapshot.
#[test]
fn a_holder_that_skips_a_ruling_keeps_its_chunk_for_a_day_past_it() {
    const OVER_A_JUMP: u64 = 270;
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(62, 4) }, async |world| {
        world.run_heights(3).await;
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        world.net().surrender(|packet| match message_of(packet) {
            Some(Message::Approvals(_)) => Fate::Hold,
            _ => Fate::Deliver,
        });
        world.producers[0].hand_in_to(&truth, vec![0, 1, 3]);
        world.run_for(3000).await;
        world.require(world.holds(2, &truth), "it has its chunk");
        world.net().cut_off(&[2], false);
        pause(world, 20 * HOUR_MS).await;
        world.require(!world.checker().is_final(truth.id()), "it is still pending");

        let pending_ms = world.now_ms();
        world.net().release();
        world.expect("it is final", 60_000, |world| world.checker().is_final(truth.id())).await;
        world.run_heights(OVER_A_JUMP).await;
        world.net().heal();
        world.expect_health(60_000).await;
        let ruling = world.handle(2).unwrap().block(truth.id()).await;
        world.require(ruling.is_err(), "it has skipped the ruling");

        // No repair may hide a deletion.
        world.net().surrender(|packet| match packet.lane == Lane::Bulk && packet.to == 2 {
            true => Fate::Lose,
            false => Fate::Deliver,
        });
        world.age_until(pending_ms + 24 * HOUR_MS - 60_000).await;
        world.require(world.holds(2, &truth), "its chunk is still there");
        world.age(3 * HOUR_MS).await;
        world.require(!world.holds(2, &truth), "its space is freed");
    })
    .unwrap();
}

/// The relay block with the ruling is notarized before an outage of 26 hours, and finalized after it.
#[test]
fn a_ruling_that_an_outage_held_up_does_not_end_a_blocks_day_at_once() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(63, 4) }, async |world| {
        world.run_heights(3).await;
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        world.net().surrender(|packet| match message_of(packet) {
            Some(Message::Approvals(_)) => Fate::Hold,
            _ => Fate::Deliver,
        });
        world.producers[0].hand_in_to(&truth, vec![0, 1, 3]);
        world.run_for(3000).await;
        world.net().release();
        world
            .net()
            .surrender(|packet| if is_finalize(packet) { Fate::Hold } else { Fate::Deliver });
        world.run_for(5000).await;
        pause(world, 26 * HOUR_MS).await;
        world.require(!world.checker().is_final(truth.id()), "it is still pending");

        let pending_ms = world.now_ms();
        world.net().release();
        world.expect("it is final", 60_000, |world| world.checker().is_final(truth.id())).await;
        world.age_until(pending_ms + 24 * HOUR_MS - 60_000).await;
        let proof = world.handle(0).unwrap().block(truth.id()).await.unwrap().proof.unwrap();
        let ruled_ms = proof.finality_certificate.headers[0].time_ms;
        world.require(ruled_ms + 26 * HOUR_MS < pending_ms, "the ruling has the old relay time");
        world.expect_intact(0, &truth).await;
    })
    .unwrap();
}

fn is_finalize(packet: &Packet) -> bool {
    use lattice_consensus::wire::{About, EngineMessage, Kind};
    let about = match EngineMessage::decode(&packet.bytes).filter(|_| packet.lane == Lane::Engine) {
        Some(EngineMessage::Vote { vote, .. }) => About::read(&vote),
        Some(EngineMessage::Certificate(certificate)) => About::read(&certificate),
        _ => None,
    };
    about.is_some_and(|about| about.kind == Kind::Finalize)
}

/// Its chunks' day ends while its disk is full, so it could free them and go on by itself.
#[test]
fn a_validator_whose_disk_is_full_goes_on_once_its_chunks_are_old() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(66, 4) }, async |world| {
        world.finalize_one(0).await;
        world.age(HOUR_MS).await;
        let disk = world.machine(3).disk.clone();
        disk.set_capacity(Some(disk.used_bytes()));
        world.run_heights(5 * PERIOD).await;
        world.age(26 * HOUR_MS).await;
        world.machine(3).start();
        world.run_for(60_000).await;
        world.require(is_done(world, 3), "it is back");
    })
    .unwrap();
}
