//! A chunk that is found damaged is restored, and a lost folder counts as a lost disk.

use super::*;
use commonware_runtime::Storage;
use lattice_protocol::encode;
use lattice_sim::{Setup, simulate};

const VICTIM: u16 = 3;

#[derive(Clone, Copy)]
enum Finder {
    /// It asks for the block's status, proof or bundle.
    Client,
    PeersFetch,
}

fn is_restored_when_found_by(finder: Finder) {
    simulate(&Setup::new(58, 4), async |world| {
        let truth = world.finalize_one(0).await;
        world.expect_health(60_000).await;
        // Nothing is cached after this.
        world.machine(VICTIM).kill();
        world.machine(VICTIM).start();
        world.expect_health(60_000).await;
        while world.holds(VICTIM, &truth) && world.checker().is_content() {
            world.machine(VICTIM).disk.flip_bit_in("chunks");
        }
        let ask = |message| {
            let bytes = encode(&message).into();
            world.net().inject(Packet { from: 0, to: VICTIM, lane: Lane::Duty, bytes });
        };
        let block = truth.id();
        match finder {
            Finder::Client => drop(world.handle(VICTIM).unwrap().block(block).await),
            Finder::PeersFetch => {}
        }
        // Whoever found it, a peer's fetch comes after that.
        ask(Message::Want { block, purpose: Purpose::Client(0), whole: false });
        world.expect("the chunk is back", 300_000, |world| world.holds(VICTIM, &truth)).await;
    })
    .unwrap();
}

#[test]
fn a_damaged_chunk_that_a_clients_read_finds_is_restored() {
    is_restored_when_found_by(Finder::Client);
}

#[test]
fn control_a_damaged_chunk_that_a_peers_fetch_finds_is_restored() {
    is_restored_when_found_by(Finder::PeersFetch);
}

/// The disk refuses to read a chunk, under the running validator or at its start. While the chunk
/// is missing the status says so.
fn an_unreadable_chunk_is_restored(restarts: bool) {
    simulate(&Setup::new(58, 4), async |world| {
        let truth = world.finalize_one(0).await;
        world.expect_health(60_000).await;
        world.expect("repair is done", 60_000, |world| is_done(world, VICTIM)).await;
        assert!(world.machine(VICTIM).disk.spoil_sector_at("chunks", 100));
        if restarts {
            world.machine(VICTIM).kill();
            world.machine(VICTIM).start();
        } else {
            drop(world.handle(VICTIM).unwrap().block(truth.id()).await);
        }
        let repair = |world: &World| world.handle(VICTIM).map(|handle| handle.status().repair);
        let counts = |world: &World| repair(world).is_some_and(|repair| repair.missing > 0);
        world.expect("the chunk counts as missing", 1000, counts).await;
        world.expect("repair is done", 120_000, |world| is_done(world, VICTIM)).await;
        world.require(repair(world).is_some_and(|it| it.restored > 0), "the chunk is restored");
        let known = world.handle(VICTIM).unwrap().block(truth.id()).await;
        world.require(known.is_ok_and(|known| known.saved_ms.is_some()), "the chunk reads back");
    })
    .unwrap();
}

#[test]
fn a_chunk_on_a_bad_sector_is_counted_and_restored() {
    an_unreadable_chunk_is_restored(false);
}

#[test]
fn a_bad_sector_does_not_stop_a_start() {
    an_unreadable_chunk_is_restored(true);
}

/// As in `denials_that_may_include_no_holder_end_no_repair`, but only the
/// folder `chunks` is lost, as when an operator makes room on a full disk.
#[test]
fn done_needs_its_proof_after_the_folder_of_chunks_was_lost() {
    simulate(&Setup::new(36, 22), async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        world.producers[0].hand_in(&truth);
        world.expect("the victim has its chunk", 10_000, |world| world.holds(VICTIM, &truth)).await;
        world.run_for(3000).await;
        world.require(is_saved(world, &truth), "it is saved");
        let send = deny_or_ignore(world, VICTIM);
        world.machine(VICTIM).crash();
        world.machine(VICTIM).disk.remove("chunks", None).await.unwrap();
        world.machine(VICTIM).start();
        forge_for(world, &send, 60_000, |world| is_done(world, VICTIM)).await;
        world.require(!is_done(world, VICTIM), "repair is not done while the chunk is missing");
    })
    .unwrap();
}

/// Bug 153. Each validator's repair hears from all the others that they lack their chunks too.
#[test]
fn a_saved_block_is_not_denied_while_no_disk_can_read_it() {
    let mut answers = Vec::new();
    simulate(&Setup::new(153, 4), async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        save(world, &truth, &[0, 1]).await;
        world.run_for(30_000).await;
        world.machines.iter().for_each(|machine| machine.disk.fail_reads(u64::MAX));
        for round in 0..40 {
            let handle = world.handle(round % 4).unwrap();
            answers
                .push(proofs::amid_forgeries(world, |_| {}, handle.find(truth.id())).await.err());
            answers.push(fetch(world, round % 4, &truth).await);
            world.run_for(3000).await;
        }
        world.machines.iter().for_each(|machine| machine.disk.fail_reads(0));
        world.run_for(90_000).await;
        assert_eq!(fetch(world, 0, &truth).await, None);
    })
    .unwrap();
    answers.retain(|answer| !matches!(answer, None | Some(Missing::Unavailable | Missing::Busy)));
    assert_eq!(answers, []);
}
