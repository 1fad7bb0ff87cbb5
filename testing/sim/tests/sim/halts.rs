//! Liars who try to stop the relay chain, or to keep a validator out of it, for good.

use lattice_adversary::Behaviour::{NeverFinalize, ReplayNonces};
use lattice_consensus::wire::ConsensusMessage;
use lattice_net::Lane;
use lattice_protocol::Entry;
use lattice_sim::{Machine, Setup, World, fuzz::Server, simulate};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

#[test]
fn the_network_recovers_from_a_liar_who_never_finalizes() {
    let setup = Setup { liars: vec![(0, vec![NeverFinalize])], ..Setup::new(1, 4) };
    simulate(&setup, async |world| {
        world.finalize_one(0).await;
        // Now a quorum needs the liar.
        world.machine(3).crash();
        world.run_for(2000).await;
        let height = world.checker().height();
        world.run_for(90_000).await;
        world.require(world.checker().height() == height, "the liar stops finality");

        let stalled_until_ms = world.now_ms();
        world.machines[..3].iter_mut().for_each(Machine::crash);
        world.machines.iter_mut().for_each(Machine::start);
        let caught_up = |world: &World| world.checker().height() > height + 32;
        world.expect("the notarized blocks are final", 30_000, caught_up).await;
        world.finalize_one(0).await;

        // The halt needed a pile of over 1,024 blocks, so what prevents it is that the pile stops.
        let handle = world.handle(1).unwrap();
        let (beyond, _) = handle.consensus().block(height + 33).await.unwrap();
        world.require(beyond.header.time_ms > stalled_until_ms, "only 32 blocks piled up");
    })
    .unwrap();
}

#[test]
fn a_liar_who_replays_nonces_fences_nobody() {
    let setup = Setup { liars: vec![(0, vec![ReplayNonces])], ..Setup::new(1, 7) };
    simulate(&setup, async |world| {
        let replayed = Arc::new(AtomicBool::new(false));
        let seen = replayed.clone();
        world.net().tap(move |from, lane, message| {
            if (from, lane) == (0, Lane::Log)
                && let Some(ConsensusMessage::Entries(entries)) = ConsensusMessage::decode(message)
                && matches!(entries[..], [Entry::Nonce(_), Entry::Nonce(_)])
            {
                seen.store(true, Relaxed);
            }
        });
        for _ in 0..3 {
            world.run_heights(2).await;
            world.machine(6).crash();
            world.machine(6).disk.wipe();
            world.machine(6).start();
            let height = world.checker().height();
            let votes = |one: lattice_validator::Handle| {
                one.status().synced && one.status().height >= height
            };
            let all_vote = |world: &World| (1..7).all(|one| world.handle(one).is_some_and(votes));
            world.expect("every honest validator votes", 20_000, all_vote).await;
            // Its repair ends only when its old disk's votes have lapsed.
            world.expect_health(40_000).await;
        }
        world.require(replayed.load(Relaxed), "the liar replays two old nonces");
        let number = world.handle(1).map(|handle| handle.state().nonce_number(6));
        world.require(number == Some(3), "the newest nonce stands");
    })
    .unwrap();
}

/// Two of four have lost their disks, so the network has stopped for good.
#[test]
fn a_stopped_network_still_serves_its_bundles_and_proofs_after_restarts() {
    simulate(&Setup::new(4, 4), async |world| {
        let truth = world.finalize_one(0).await;
        let (id, chain) = (truth.id(), truth.header.body.chain.clone());
        world.run_heights(2).await;
        for machine in &mut world.machines[2..] {
            machine.kill();
            machine.disk.wipe();
            machine.start();
        }
        world.run_for(30_000).await;
        world.expect_intact(0, &truth).await;
        assert!(world.handle(0).unwrap().block(id).await.unwrap().proof.is_some());
        assert!(world.handle(2).unwrap().consensus().lacks_a_quorum());

        world.machines.iter_mut().for_each(Machine::crash);
        world.machines.iter_mut().for_each(Machine::start);
        world.run_for(5000).await;
        let server = Server::new(world).unwrap();
        for (path, status) in [
            (format!("/v1/blocks/{id}/proof"), 200),
            (format!("/v1/blocks/{id}/bundle"), 200),
            (format!("/v1/chains/{chain}/final/1"), 200),
            (format!("/v1/chains/{chain}/final/2"), 503),
            ("/readyz".into(), 503),
        ] {
            let request = format!("GET {path} HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\r\n");
            let answer = server.ask(world, request.into(), 12).await.unwrap();
            assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{path}: {answer}");
        }
    })
    .unwrap();
}
