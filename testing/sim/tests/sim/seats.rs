//! R25 in whole networks. The checker reads the seats for itself, and holds each certificate to them.

use crate::play::{Times, add_chains, add_hostile_chains, load, play, state, with_liars};
use lattice_adversary::Behaviour::{ApproveBlindly, BackInvalid};
use lattice_net::Lane;
use lattice_protocol::{BlockId, RulingKind, ValidatorIndex, decode};
use lattice_relay::SEAT_MS;
use lattice_sim::{Fate, Flaw, Setup, Truth, World, simulate};
use lattice_validator::wire::Message;
use std::sync::Arc;

const BUNDLE_BYTES: u32 = 1 << 20;
const HONEST: ValidatorIndex = 15;

/// The smallest network whose backers ask for seats by default, with a third that backs anything.
fn sixteen() -> Setup {
    let mut setup = Setup { quick: false, ..with_liars(16, &[BackInvalid, ApproveBlindly]) };
    add_hostile_chains(&mut setup, 1, load(6000, BUNDLE_BYTES, 100.0));
    setup
}

/// Backers then hear no availability votes, so a block is seated and spread, but not saved.
fn hold_votes(world: &World) {
    world.net().surrender(|packet| match decode(&packet.bytes) {
        Ok(Message::AvailabilityVote(_)) if packet.lane == Lane::Duty => Fate::Hold,
        _ => Fate::Deliver,
    });
}

fn is_seated(world: &World, id: BlockId) -> bool {
    state(world, HONEST).seated_ahead(0).any(|block| block.id == id)
}

async fn seat(world: &mut World, flaw: Option<Flaw>) -> Arc<Truth> {
    world.run_heights(3).await;
    hold_votes(world);
    let producer = world.producers[0].clone();
    let truth = producer.make(producer.tip(), flaw);
    producer.hand_in(&truth);
    world.expect("it is seated", 2000, |it| is_seated(it, truth.id())).await;
    truth
}

async fn expect_checks(world: &mut World) {
    world.expect("it is checked ahead", 2500, |it| it.counts().get("done:checked") >= 5).await;
    world.require(state(world, HONEST).next_serial() == 0, "it is not included yet");
}

async fn expect_end(world: &mut World, id: BlockId, kind: RulingKind) {
    world.expect("it ends", 30_000, |it| it.checker().ending(id) == Some(Some(kind))).await;
}

#[test]
fn seats_shorten_the_wait_of_large_blocks() {
    let [without, with] = [usize::MAX, BUNDLE_BYTES as usize].map(|seat_bytes| {
        let mut setup = crate::play::network(16);
        setup.policy.seat_bytes = seat_bytes;
        add_chains(&mut setup, 2, load(3000, 4 * BUNDLE_BYTES, 100.0));
        play(&setup, Times { lies_from_s: 0, duration_s: 9 }, async |_, _| {}).mean_ms()
    });
    assert!(with + 150 < without, "{with} ms with seats, and {without} without");
}

#[test]
fn a_block_that_was_checked_ahead_is_final_only_once_it_is_included() {
    simulate(&sixteen(), async |world| {
        let id = seat(world, None).await.id();
        expect_checks(world).await;
        world.run_for(500).await;
        assert!(world.checker().ending(id).is_none() && !world.checker().is_provable(id));
        world.net().release();
        expect_end(world, id, RulingKind::Final).await;
        assert_eq!(world.counts().get("relay:drawn_ahead"), 1);
    })
    .unwrap();
}

#[test]
fn an_invalid_block_that_was_checked_ahead_is_accused_by_either_draw() {
    for (wait_ms, drawn_ahead) in [(0, 1), (SEAT_MS + 1000, 0)] {
        simulate(&sixteen(), async |world| {
            let id = seat(world, Some(Flaw::WrongHead)).await.id();
            expect_checks(world).await;
            world.run_for(wait_ms).await;
            world.net().release();
            expect_end(world, id, RulingKind::Invalid).await;
            assert_eq!(world.counts().get("relay:drawn_ahead"), drawn_ahead);
            assert!(world.checker().tally().disabled >= 2, "its backers pay for the try");
        })
        .unwrap();
    }
}

/// Its producer gives out the chunks, and the holders never answer.
#[test]
fn an_abandoned_seat_leaves_no_work_behind_and_its_rival_is_final() {
    simulate(&sixteen(), async |world| {
        let abandoned = seat(world, Some(Flaw::WrongHead)).await.id();
        world.net().surrender(|packet| match decode(&packet.bytes) {
            Ok(Message::AvailabilityVote(_) | Message::Chunk { .. }) => Fate::Lose,
            _ => Fate::Deliver,
        });
        let checks = |it: &World| -> usize {
            (5..=HONEST).map(|one| it.handle(one).unwrap().status().checks_waiting).sum()
        };
        world.expect("a check is begun", 2000, |it| checks(it) > 0).await;
        world.expect("it is given up", SEAT_MS + 2000, |it| checks(it) == 0).await;
        world.net().surrender(|_| Fate::Deliver);
        let producer = world.producers[0].clone();
        let rival = producer.make(producer.tip(), None);
        producer.hand_in(&rival);
        expect_end(world, rival.id(), RulingKind::Final).await;
        world.require(world.checker().ending(abandoned).is_none(), "it was never included");
        let forfeits = state(world, HONEST).chains().next().unwrap().forfeits();
        world.require(forfeits == 1, "its chain has forfeited it");
    })
    .unwrap();
}

#[test]
fn checkers_that_lose_their_power_or_their_disks_behind_a_seat_delay_no_block_for_long() {
    let mut setup = sixteen();
    setup.liars.clear();
    simulate(&setup, async |world| {
        let id = seat(world, None).await.id();
        expect_checks(world).await;
        for one in 0..5 {
            world.machine(one).crash();
            if one < 3 {
                world.machine(one).disk.wipe();
            }
            world.machine(one).start();
        }
        world.net().release();
        expect_end(world, id, RulingKind::Final).await;
    })
    .unwrap();
}
