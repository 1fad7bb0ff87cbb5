//! Crashes, old disks and empty disks (R10 to R12).

use lattice_adversary::Behaviour::WithholdChunks;
use lattice_consensus::{
    Mode, Rotation,
    wire::{About, EngineMessage, Kind},
};
use lattice_net::Lane;
use lattice_sim::{Fate, Machine, Packet, Setup, World, simulate};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

const VICTIM: u16 = 0;

#[derive(Clone, Copy, Debug)]
enum Point {
    /// Just before its nth open, write or sync.
    Disk(u64),
    /// At the instant of its nth message: synced, and either just lost or just sent.
    Message(u64),
}

/// Cuts the victim's power at `point` of one block's life, and then everyone else's, so that no
/// peer remembers its votes for it. Says whether the point came before the block was final.
fn crash_at(point: Point) -> bool {
    let mut struck = false;
    simulate(&Setup::new(2, 4), async |world| {
        world.run_heights(1).await;
        // That has waited up to 5 s for all to begin, but gives up in silence.
        let has_begun = |one| {
            let status = world.handle(one).map(|handle| handle.status());
            status.is_some_and(|status| status.synced && status.height > 0)
        };
        world.require((0..4).all(has_begun), "all have begun");
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        world.producers[0].hand_in_to(&truth, vec![0, 1]);
        let victim = world.machine(VICTIM);
        (victim.disk_fails, victim.supervised) = (true, false);
        let (disk, sent) = (victim.disk.clone(), Arc::new(AtomicU64::new(0)));
        let (watched, counted) = (disk.clone(), sent.clone());
        match point {
            Point::Disk(n) => disk.crash_at(n),
            Point::Message(n) => world.net().tap(move |from, _, _| {
                if from == VICTIM && counted.fetch_add(1, Relaxed) + 1 == n {
                    watched.crash();
                }
            }),
        }
        let has_struck =
            || disk.is_down() || matches!(point, Point::Message(n) if sent.load(Relaxed) >= n);
        let ended = |world: &World| has_struck() || world.checker().is_final(truth.id());
        world.expect("the power fails, or the block is final", 20_000, ended).await;
        struck = has_struck();
        // If it has not struck yet, it still will.
        world.machine(VICTIM).supervised = true;

        world.machines.iter_mut().for_each(Machine::crash);
        world.machines.iter_mut().for_each(Machine::start);
        world.include(0, &truth).await;
        world.expect("the block is final", 30_000, |w| w.checker().is_final(truth.id())).await;
        world.run_heights(1).await;
        world.expect_intact(VICTIM, &truth).await;
    })
    .unwrap_or_else(|failure| panic!("at {point:?}, {failure:?}"));
    struck
}

#[test]
fn a_crash_before_any_write_or_sync_brings_no_contradiction() {
    let points = (1..).take_while(|&n| crash_at(Point::Disk(n))).count();
    assert!(points > 20, "only {points} points");
}

#[test]
fn a_crash_at_any_sending_brings_no_contradiction() {
    let points = (1..).take_while(|&n| crash_at(Point::Message(n))).count();
    assert!(points > 10, "only {points} points");
}

fn vote_in(lane: Lane, message: &[u8]) -> Option<About> {
    match EngineMessage::decode(message).filter(|_| lane == Lane::Engine)? {
        EngineMessage::Vote { vote, .. } => About::read(&vote),
        _ => None,
    }
}

/// The relay chain stalls in a view whose leader has proposed, and the leader then forgets that it
/// did.
fn forgets_in_a_stalled_view(wiped: bool) {
    const VIEW: u64 = 6;
    simulate(&Setup::new(3, 4), async |world| {
        let leader = Rotation::new(world.validator_set()).leader(VIEW);
        let proposals = Arc::new(AtomicU64::new(0));
        let counted = proposals.clone();
        world.net().surrender(move |&Packet { from, lane, ref bytes, .. }| {
            match vote_in(lane, bytes).filter(|vote| vote.view >= VIEW) {
                Some(_) if from != leader => return Fate::Lose,
                Some(About { kind: Kind::Notarize, .. }) => _ = counted.fetch_add(1, Relaxed),
                _ => {}
            }
            Fate::Deliver
        });
        world.run_heights(2).await;
        let old = if wiped { Default::default() } else { world.machine(leader).disk.copy() };
        world.expect("the leader proposes", 20_000, |_| proposals.load(Relaxed) > 0).await;
        world.run_for(100).await;

        let machine = world.machine(leader);
        machine.kill();
        machine.disk.restore(&old);
        machine.start();
        world.run_for(15_000).await;
        let mode = world.handle(leader).map(|handle| handle.status().mode);
        world.require(mode == Some(Mode::Fenced), "the leader is fenced while the view lasts");
        world.net().release();
        world.expect_health(60_000).await;
        world.finalize_one(0).await;
    })
    .unwrap();
}

#[test]
fn a_validator_rolled_back_in_a_stalled_view_does_not_sign_twice() {
    forgets_in_a_stalled_view(false);
}

#[test]
fn a_validator_wiped_in_a_stalled_view_does_not_sign_twice() {
    forgets_in_a_stalled_view(true);
}

#[test]
fn wiping_every_validator_in_turn_loses_no_block() {
    simulate(&Setup::new(4, 5), async |world| {
        for _ in 0..3 {
            world.finalize_one(0).await;
        }
        // Its parent is never handed in, so it is saved but never included.
        let producer = world.producers[0].clone();
        let parent = producer.make(producer.tip(), None);
        producer.hand_in(&producer.make(parent.header.body.tip(), None));
        world.expect("it is saved", 10_000, |world| world.checker().saved().len() == 4).await;

        for validator in 0..5 {
            let machine = world.machine(validator);
            machine.kill();
            machine.disk.wipe();
            machine.start();
            world.expect_health(120_000).await;
        }
        for truth in world.checker().saved() {
            world.require((0..5).all(|one| world.holds(one, &truth)), "all have their chunks");
            world.expect_intact(0, &truth).await;
        }
    })
    .unwrap();
}

/// Found by random plans: a few chunks of blocks that were never saved kept repair busy for ever.
#[test]
fn repair_ends_although_a_silent_holder_might_have_what_it_seeks() {
    let setup = Setup { liars: vec![(0, vec![WithholdChunks])], ..Setup::new(7, 4) };
    simulate(&setup, async |world| {
        world.run_heights(1).await;
        world.net().surrender(|packet| {
            if packet.lane == Lane::Bulk && packet.to > 1 { Fate::Lose } else { Fate::Deliver }
        });
        let producer = world.producers[0].clone();
        let unsaved: Vec<_> = (0..12).map(|_| producer.make(producer.tip(), None)).collect();
        for truth in &unsaved {
            producer.hand_in_to(truth, vec![0]);
            world.run_for(200).await;
        }
        world.require(unsaved.iter().all(|one| world.holds(1, one)), "one honest holder has each");
        world.machines.iter_mut().for_each(Machine::crash);
        world.net().release();
        world.machines.iter_mut().for_each(Machine::start);
        world.expect_health(50_000).await;
    })
    .unwrap();
}
