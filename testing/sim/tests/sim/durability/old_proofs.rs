//! What a new disk learns about old rulings, and what liars who kept them can do to it.

use super::*;
use lattice_adversary::Behaviour::{BackInvalid, BadEncoding};
use lattice_protocol::RulingKind;
use lattice_sim::{Flaw, Setup, simulate};
use lattice_validator::{BlockRecord, Stage, wire::Query};

/// No period ends, so nothing but the passing hours has a validator prune.
fn setup(seed: u64) -> Setup {
    Setup { period_heights: 10_000, ..Setup::new(seed, 4) }
}

fn restart_all(world: &mut World) {
    world.machines.iter_mut().for_each(Machine::kill);
    world.machines.iter_mut().for_each(Machine::start);
}

async fn outlive_the_proofs(world: &mut World) {
    pause_past_the_horizon(world).await;
    world.run_heights(270).await;
    restart_all(world);
    world.expect_health(60_000).await;
}

#[test]
fn new_disks_remember_which_proofs_are_over_when_all_restart_at_once() {
    simulate(&setup(76), async |world| {
        let (first, tip) = (world.finalize_one(0).await, world.finalize_one(0).await);
        outlive_the_proofs(world).await;
        for validator in 0..4 {
            // It gets the tip's proof only after its first relay blocks.
            world.net().surrender(|packet| match message_of(packet) {
                Some(Message::Found(_)) => Fate::Lose,
                _ => Fate::Deliver,
            });
            wipe(world, validator);
            world.run_for(30_000).await;
            assert!(!is_done(world, validator));
            world.net().release();
            world.expect("repair is done", 60_000, |world| is_done(world, validator)).await;
        }
        restart_all(world);
        let are_done = |world: &World| (0..4).all(|validator| is_done(world, validator));
        world.expect("nobody misses a proof that is over", 60_000, are_done).await;
        for validator in 0..4 {
            let handle = world.handle(validator).unwrap();
            let found = proofs::amid_forgeries(world, |_| {}, handle.find(tip.id())).await;
            assert_eq!(found.map(|known| known.stage), Ok(Stage::Final));
            let asked = handle.final_block(&first.header.body.chain, 1);
            let found = proofs::amid_forgeries(world, |_| {}, asked).await;
            assert_eq!(found.err(), Some(Missing::Expired));
        }
    })
    .unwrap();
}

#[test]
fn a_liar_cannot_fill_a_new_disk_with_proofs_that_are_over() {
    simulate(&setup(77), async |world| {
        let first = world.finalize_one(0).await;
        world.finalize_one(0).await;
        world.run_for(1000).await;
        let known = world.handle(0).unwrap().block(first.id()).await.unwrap();
        let record = BlockRecord { header: known.header, proof: known.proof, place: known.place };
        outlive_the_proofs(world).await;
        wipe(world, 3);
        world.expect("repair is done", 120_000, |world| is_done(world, 3)).await;
        assert!(world.handle(3).unwrap().block(first.id()).await.is_err());
        let send = forge(world, move |_, to, message| match (to, message) {
            (0, Message::Lookup { nonce, query: Query::Block(_), .. }) => {
                let record = Some(Box::new(record.clone()));
                Forgery::Reply(Message::Found(Found { nonce, record, released: false }))
            }
            _ => Forgery::None,
        });
        let handle = world.handle(3).unwrap();
        let found = proofs::amid_forgeries(world, send, handle.find(first.id())).await;
        assert_eq!(found.unwrap().stage, Stage::Final);
        assert!(handle.block(first.id()).await.is_err(), "it has kept the proof");
    })
    .unwrap();
}

#[test]
#[ignore = "slow"]
fn replacing_disks_in_turn_keeps_the_ruling_on_an_invalid_block() {
    let liars = Vec::from([0, 1].map(|liar| (liar, vec![BackInvalid, BadEncoding])));
    let mut stage = Ok(Stage::Invalid);
    simulate(&Setup { period_heights: PERIOD, liars, ..Setup::new(78, 7) }, async |world| {
        let truth = world.producers[0].make(world.producers[0].tip(), Some(Flaw::WrongHead));
        world.include(0, &truth).await;
        let ending = |world: &World| world.checker().ending(truth.id()).flatten();
        world.expect("a ruling", 120_000, |it| ending(it) == Some(RulingKind::Invalid)).await;
        proofs::grow_old(world, 30).await;
        let before = world.handle(6).unwrap().block(truth.id()).await;
        assert_eq!(before.unwrap().stage, Stage::Invalid);
        for validator in 0..7 {
            wipe(world, validator);
            world.expect("repair is done", 120_000, |world| is_done(world, validator)).await;
        }
        let handle = world.handle(6).unwrap();
        let after = proofs::amid_forgeries(world, |_| {}, handle.find(truth.id())).await;
        stage = after.map(|known| known.stage);
    })
    .unwrap();
    assert_eq!(stage, Ok(Stage::Invalid), "the ruling is lost");
}

/// One new disk restores it, and a later one learns that it is over and does not wait for it.
#[test]
#[ignore = "slow"]
fn the_ruling_on_an_invalid_block_is_missed_until_it_is_over() {
    let liars = Vec::from([0, 1].map(|liar| (liar, vec![BackInvalid, BadEncoding])));
    simulate(&Setup { period_heights: PERIOD, liars, ..Setup::new(79, 7) }, async |world| {
        let truth = world.producers[0].make(world.producers[0].tip(), Some(Flaw::WrongHead));
        world.include(0, &truth).await;
        let ending = |world: &World| world.checker().ending(truth.id()).flatten();
        world.expect("a ruling", 120_000, |it| ending(it) == Some(RulingKind::Invalid)).await;
        proofs::grow_old(world, 30).await;
        world.net().surrender(|packet| match message_of(packet) {
            Some(Message::Found(_)) => Fate::Lose,
            _ => Fate::Deliver,
        });
        wipe(world, 6);
        world.run_for(60_000).await;
        // The ruling, and its copy as evidence against the backers.
        assert_eq!(world.handle(6).unwrap().status().repair.missing, 2);
        world.net().release();
        world.expect("repair is done", 60_000, |world| is_done(world, 6)).await;
        assert_eq!(world.handle(6).unwrap().block(truth.id()).await.unwrap().stage, Stage::Invalid);

        proofs::grow_old(world, 52).await;
        wipe(world, 5);
        world.expect("repair is done", 120_000, |world| is_done(world, 5)).await;
        assert!(world.handle(5).unwrap().block(truth.id()).await.is_err(), "it is kept for ever");
    })
    .unwrap();
}

/// Validator 6 has the chunk, is down during the dispute, and comes back by a snapshot.
#[test]
#[ignore = "slow"]
fn a_holder_that_skipped_the_ruling_on_an_invalid_block_does_not_call_it_received() {
    let liars = Vec::from([0, 1].map(|liar| (liar, vec![BackInvalid, BadEncoding])));
    simulate(&Setup { period_heights: PERIOD, liars, ..Setup::new(80, 10) }, async |world| {
        world.run_heights(2).await;
        let truth = world.producers[0].make(world.producers[0].tip(), Some(Flaw::WrongHead));
        world.producers[0].hand_in(&truth);
        world.expect("it has its chunk", 30_000, |world| world.holds(6, &truth)).await;
        world.machine(6).kill();
        world.include(0, &truth).await;
        let ending = |world: &World| world.checker().ending(truth.id()).flatten();
        world.expect("a ruling", 120_000, |it| ending(it) == Some(RulingKind::Invalid)).await;
        world.run_heights(280).await;
        // Its peers seem to know only the header.
        let header = truth.header.clone();
        let send = forge(world, move |from, _, message| match (from, message) {
            (6, Message::Lookup { nonce, .. }) => {
                let record = BlockRecord::unruled(header.clone());
                let record = Some(Box::new(record));
                Forgery::Reply(Message::Found(Found { nonce, record, released: false }))
            }
            _ => Forgery::None,
        });
        world.machine(6).start();
        let is_synced = |world: &World| world.handle(6).is_some_and(|it| it.status().synced);
        world.expect("it has caught up", 60_000, is_synced).await;
        let handle = world.handle(6).unwrap();
        let found = proofs::amid_forgeries(world, send, handle.find(truth.id())).await;
        assert_eq!(found.map(|known| known.stage), Err(Missing::Unavailable));
        world.net().release();
        world.expect("repair is done", 120_000, |world| is_done(world, 6)).await;
        assert_eq!(handle.block(truth.id()).await.unwrap().stage, Stage::Invalid);
    })
    .unwrap();
}

#[test]
fn the_read_that_finds_a_ruling_damaged_does_not_call_the_block_received() {
    let liars = Vec::from([0, 1].map(|liar| (liar, vec![BackInvalid, BadEncoding])));
    simulate(&Setup { period_heights: PERIOD, liars, ..Setup::new(81, 7) }, async |world| {
        let truth = world.producers[0].make(world.producers[0].tip(), Some(Flaw::WrongHead));
        world.include(0, &truth).await;
        let ending = |world: &World| world.checker().ending(truth.id()).flatten();
        world.expect("a ruling", 120_000, |it| ending(it) == Some(RulingKind::Invalid)).await;
        world.run_for(2000).await;
        assert!(world.holds(6, &truth));
        let handle = world.handle(6).unwrap();
        for _ in 0..40 {
            world.machine(6).disk.flip_bit_in("archive");
            let found = proofs::amid_forgeries(world, |_| {}, handle.find(truth.id())).await;
            let stage = found.map(|known| known.stage);
            assert!(matches!(stage, Ok(Stage::Invalid) | Err(Missing::Unavailable)), "{stage:?}");
            world.run_for(1000).await;
        }
    })
    .unwrap();
}

/// The same, but it stays down until the ruling has had its life. A liar then brings its chunk back.
#[test]
#[ignore = "slow"]
fn a_chunk_that_outlasts_a_skipped_ruling_makes_nobody_call_its_block_received() {
    let liars = Vec::from([0, 1].map(|liar| (liar, vec![BackInvalid, BadEncoding])));
    simulate(&Setup { period_heights: PERIOD, liars, ..Setup::new(80, 10) }, async |world| {
        world.run_heights(2).await;
        let truth = world.producers[0].make(world.producers[0].tip(), Some(Flaw::WrongHead));
        world.producers[0].hand_in(&truth);
        world.expect("it has its chunk", 30_000, |world| world.holds(6, &truth)).await;
        world.machine(6).kill();
        world.include(0, &truth).await;
        let ending = |world: &World| world.checker().ending(truth.id()).flatten();
        world.expect("a ruling", 120_000, |it| ending(it) == Some(RulingKind::Invalid)).await;
        world.age(52 * HOUR_MS).await;
        world.run_heights(280).await;
        for _ in 0..2 {
            world.machine(6).start();
            world.expect("repair is done", 120_000, |world| is_done(world, 6)).await;
            spread(world, &truth, 0, 6);
            world.run_for(10_000).await;
            assert!(world.holds(6, &truth));
            for validator in [6, 5] {
                let handle = world.handle(validator).unwrap();
                let found = proofs::amid_forgeries(world, |_| {}, handle.find(truth.id())).await;
                assert_eq!(found.map(|known| known.stage), Err(Missing::Expired));
            }
            world.machine(6).kill();
        }
    })
    .unwrap();
}

#[test]
fn a_liars_header_does_not_revive_an_invalid_block_whose_ruling_is_over() {
    let liars = Vec::from([0, 1].map(|liar| (liar, vec![BackInvalid, BadEncoding])));
    let mut stage = Err(Missing::Unavailable);
    simulate(&Setup { period_heights: PERIOD, liars, ..Setup::new(82, 7) }, async |world| {
        let truth = world.producers[0].make(world.producers[0].tip(), Some(Flaw::WrongHead));
        world.include(0, &truth).await;
        let ending = |world: &World| world.checker().ending(truth.id()).flatten();
        world.expect("a ruling", 120_000, |it| ending(it) == Some(RulingKind::Invalid)).await;
        world.age(52 * HOUR_MS).await;
        world.run_heights(280).await;
        let header = truth.header.clone();
        let send = forge(world, move |_, to, message| match (to, message) {
            (0, Message::Lookup { nonce, query: Query::Block(_), .. }) => {
                let record = BlockRecord::unruled(header.clone());
                let record = Some(Box::new(record));
                Forgery::Reply(Message::Found(Found { nonce, record, released: false }))
            }
            _ => Forgery::None,
        });
        let handle = world.handle(5).unwrap();
        let found = proofs::amid_forgeries(world, send, handle.find(truth.id())).await;
        stage = found.map(|known| known.stage);
    })
    .unwrap();
    assert_ne!(stage, Ok(Stage::Received), "it is called received");
}
