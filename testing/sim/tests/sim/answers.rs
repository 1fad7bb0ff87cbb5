//! "Unknown" and "expired" are said only when they are proven, and then they are said.

use lattice_adversary::Behaviour::WithholdChunks;
use lattice_net::Lane;
use lattice_protocol::{BlockId, decode, encode};
use lattice_sim::{Fate, Machine, Packet, Setup, Truth, World, simulate};
use lattice_validator::{
    Missing,
    wire::{Message, Purpose},
};
use parking_lot::Mutex;
use std::sync::Arc;

const HOUR_MS: u64 = 3_600_000;

fn read(lane: Lane, bytes: &[u8]) -> Option<Message> {
    decode(bytes).ok().filter(|_| matches!(lane, Lane::Duty | Lane::Bulk))
}

fn lose(world: &World, is_lost: impl Fn(u16, u16, Message) -> bool + Send + 'static) {
    world.net().surrender(move |packet| match read(packet.lane, &packet.bytes) {
        Some(message) if is_lost(packet.from, packet.to, message.clone()) => Fate::Lose,
        _ => Fate::Deliver,
    });
}

/// A block that is saved, and never included because its parent is missing.
async fn saved_only(world: &mut World, backers: Vec<u16>) -> Arc<Truth> {
    world.run_heights(2).await;
    let (producer, before) = (world.producers[0].clone(), world.checker().saved().len());
    let truth = producer.make(producer.make(producer.tip(), None).header.body.tip(), None);
    producer.hand_in_to(&truth, backers);
    world.expect("it is saved", 10_000, |world| world.checker().saved().len() > before).await;
    world.run_for(1000).await;
    truth
}

async fn restart(world: &mut World, validator: u16) {
    world.machine(validator).crash();
    world.machine(validator).start();
    let is_synced = |world: &World| world.handle(validator).is_some_and(|one| one.status().synced);
    world.expect("it catches up", 60_000, is_synced).await;
}

fn refusal(
    world: &World,
    at: u16,
    block: BlockId,
) -> impl Future<Output = Option<Missing>> + use<> {
    let handle = world.handle(at).unwrap();
    async move { handle.bundle(block, [127, 0, 0, 1].into()).await.err() }
}

/// Of ten validators, three never had a chunk, three have lost their disks, and four are slow.
#[test]
fn a_validator_that_cannot_reach_the_holders_says_try_again() {
    simulate(&Setup::new(31, 10), async |world| {
        lose(world, |_, to, message| {
            to >= 7 && matches!(message, Message::ChunkDelivery(_) | Message::Chunk { .. })
        });
        let truth = saved_only(world, vec![0, 1, 2]).await;
        lose(world, |from, _, message| match message {
            Message::Found { .. } => from < 4,
            other => matches!(other, Message::ChunkDelivery(_) | Message::Chunk { .. }),
        });
        for validator in 4..7 {
            world.machine(validator).kill();
            world.machine(validator).disk.wipe();
            restart(world, validator).await;
        }
        let status = world.handle(9).unwrap().find(truth.id()).await;
        assert_eq!(status.err(), Some(Missing::Unavailable));
        assert_eq!(refusal(world, 9, truth.id()).await, Some(Missing::Unavailable));
        world.net().release();
        world.expect_intact(9, &truth).await;
    })
    .unwrap();
}

/// There are more validators than a lookup's sample.
#[test]
fn a_block_is_unknown_once_over_two_thirds_deny_it() {
    simulate(&Setup::new(32, 25), async |world| {
        world.run_heights(2).await;
        for (silent, answer) in [(8, Missing::Unknown), (9, Missing::Unavailable)] {
            lose(world, move |from, _, one| from < silent && matches!(one, Message::Found { .. }));
            assert_eq!(refusal(world, 24, BlockId([7; 32])).await, Some(answer));
        }
    })
    .unwrap();
}

/// The asker restarts, and the second rebuild is timed to get the first one's number, if numbers
/// follow the uptime. Only then do the denials of the first arrive.
#[test]
fn denials_from_before_a_restart_do_not_count() {
    simulate(&Setup::new(33, 4), async |world| {
        let truth = saved_only(world, vec![0, 1, 2]).await;
        let (block, probe) = (truth.id(), saved_only(world, vec![0, 1, 2]).await.id());
        let newest = Arc::new(Mutex::new(0));
        let overheard = newest.clone();
        world.net().tap(move |_, lane, bytes| {
            if let Some(Message::Want { purpose: Purpose::Client(nonce), .. }) = read(lane, bytes) {
                *overheard.lock() = nonce;
            }
        });
        world.run_for(20_000).await;
        assert_eq!(refusal(world, 3, block).await, None);
        let rebuild = *newest.lock();

        restart(world, 3).await;
        let at_ms = world.now_ms();
        assert_eq!(refusal(world, 3, probe).await, None);
        let nonce = *newest.lock();
        let due_ms = at_ms + rebuild.wrapping_sub(nonce).min(60_000);
        world.run_for(due_ms - 100 - world.now_ms()).await;
        lose(world, |_, _, message| matches!(message, Message::Chunk { .. }));
        world.skip(due_ms - world.now_ms()).await;
        let (answer, ()) = futures::join!(refusal(world, 3, block), async {
            world.run_for(500).await;
            // As if there had been a rebuild in each millisecond around the first.
            for (from, rebuild) in
                (0..3).flat_map(|from| (rebuild - 30..rebuild + 30).map(move |one| (from, one)))
            {
                let bytes = encode(&Message::Released { block, rebuild }).into();
                world.net().inject(Packet { from, to: 3, lane: Lane::Duty, bytes });
            }
        });
        assert_eq!(answer, Some(Missing::Unavailable));
    })
    .unwrap();
}

#[test]
fn a_validator_that_restarts_in_every_period_still_prunes() {
    // Longer than the stretch of the relay chain that a restart replays.
    const PERIOD: u64 = 70;
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(34, 4) }, async |world| {
        let truth = saved_only(world, vec![0, 1, 2]).await;
        // A stall would keep the chunk, so the relay chain goes on after the first of 26 hours.
        for hours in [1, 25] {
            world.machines.iter().for_each(Machine::pause);
            world.skip(hours * HOUR_MS).await;
            world.machines.iter().for_each(Machine::resume);
            restart_in_each_of_five_periods(world, &truth).await;
        }
        assert!(!world.holds(0, &truth));
        assert!(!world.holds(3, &truth));
    })
    .unwrap();

    async fn restart_in_each_of_five_periods(world: &mut World, truth: &Truth) {
        world.run_heights(2).await;
        for _ in 0..5 {
            assert!(world.holds(3, truth) || !world.holds(0, truth), "it prunes no sooner");
            restart(world, 3).await;
            world.run_heights(PERIOD).await;
        }
    }
}

/// With a third silent, every honest validator's denial is needed.
#[test]
fn a_clock_that_was_a_year_ahead_does_not_keep_a_block_from_being_gone() {
    let liars = vec![(0, vec![WithholdChunks]), (1, vec![WithholdChunks])];
    simulate(&Setup { liars, period_heights: 3, ..Setup::new(35, 7) }, async |world| {
        world.run_heights(3).await;
        world.machine(6).set_skew_ms(365 * 24 * HOUR_MS as i64);
        let truth = saved_only(world, vec![2, 3, 4]).await;
        // A chunk that arrived only after the pause would rightly get a later life.
        world.run_for(35_000).await;
        world.machine(6).set_skew_ms(0);
        world.age(26 * HOUR_MS).await;
        // A restart empties the caches.
        world.machines.iter_mut().for_each(Machine::crash);
        world.machines.iter_mut().for_each(Machine::start);
        world.run_heights(15).await;
        for validator in [2, 6] {
            assert_eq!(refusal(world, validator, truth.id()).await, Some(Missing::Unknown));
        }
    })
    .unwrap();
}
