//! Floods of cheap requests, which must leave room for everybody else's.

use futures::{FutureExt, StreamExt, future::join_all};
use lattice_net::Lane;
use lattice_protocol::{BlockId, decode, encode};
use lattice_sim::{Conduct, Fate, Packet, Setup, World, simulate};
use lattice_validator::{
    Missing,
    wire::{ChunkDelivery, Message, Purpose, Query},
};
use parking_lot::Mutex;
use std::sync::Arc;

const VICTIM: u16 = 3;

/// Saves blocks that are never included, so that none is pending.
async fn old_blocks(world: &mut World, count: usize) -> Vec<BlockId> {
    world.run_heights(1).await;
    let producer = world.producers[0].clone();
    let missing = producer.make(producer.tip(), None).header.body.tip();
    while world.checker().saved().len() < count {
        producer.hand_in(&producer.make(missing, None));
        world.run_for(1000).await;
    }
    world.checker().saved().iter().map(|truth| truth.id()).collect()
}

/// Empties the victim's caches.
async fn restart(world: &mut World) {
    world.machine(VICTIM).kill();
    world.machine(VICTIM).start();
    world.expect_health(60_000).await;
}

/// Keeps honest backers from asking the victim to sign again, until its budgets are full and none of
/// the votes in its cache is of use. Gives the tick.
async fn silence_backers(world: &mut World) -> u64 {
    lose(world, |message| matches!(message, Message::AskAvailabilityVote { .. }));
    world.run_for(40_000).await;
    world.handle(VICTIM).unwrap().state().tick()
}

fn read(lane: Lane, bytes: &[u8]) -> Option<Message> {
    decode(bytes).ok().filter(|_| matches!(lane, Lane::Duty | Lane::Bulk))
}

fn lose(world: &World, lost: fn(Message) -> bool) {
    world.net().surrender(move |packet| {
        if read(packet.lane, &packet.bytes).is_some_and(lost) { Fate::Lose } else { Fate::Deliver }
    });
}

/// Gives the victim all the requests at once. Returns the blocks of the chunks or availability
/// votes it sends.
async fn flood(world: &mut World, requests: Vec<(u16, Message)>) -> Vec<BlockId> {
    let answers = Arc::new(Mutex::new(Vec::new()));
    let heard = answers.clone();
    world.net().tap(move |from, lane, bytes| match read(lane, bytes).filter(|_| from == VICTIM) {
        Some(Message::Chunk { block, .. }) => heard.lock().push(block),
        Some(Message::AvailabilityVote(availability_vote)) => {
            heard.lock().push(availability_vote.saving.block)
        }
        _ => {}
    });
    for (from, request) in requests {
        let bytes = encode(&request).into();
        assert!(world.net().inject(Packet { from, to: VICTIM, lane: Lane::Duty, bytes }));
    }
    world.run_for(500).await;
    std::mem::take(&mut answers.lock())
}

#[test]
fn wants_for_old_chunks_leave_disk_reads_for_a_pending_block() {
    simulate(&Setup::new(21, 4), async |world| {
        let old = old_blocks(world, 40).await;
        // Without a beacon it stays pending.
        lose(world, |message| matches!(message, Message::Share(_) | Message::Beacon(_)));
        let pending = world.producers[0].make(world.producers[0].tip(), None);
        world.include(0, &pending).await;
        restart(world).await;

        let want = |&block| (0, Message::Want { block, purpose: Purpose::Approval, whole: false });
        let served = flood(world, old.iter().chain([&pending.id()]).map(want).collect()).await;
        assert!(served.contains(&pending.id()));
        assert_eq!(served.len(), 32 + 1);
    })
    .unwrap();
}

#[test]
fn one_peer_cannot_take_all_the_disk_reads() {
    simulate(&Setup::new(24, 4), async |world| {
        let old = old_blocks(world, 40).await;
        restart(world).await;
        let want = |&block| Message::Want { block, purpose: Purpose::Approval, whole: false };
        let askers = [0; 36].into_iter().chain([1; 4]);
        let served = flood(world, askers.zip(old.iter().map(want)).collect()).await;
        assert!(old[36..].iter().all(|block| served.contains(block)));
    })
    .unwrap();
}

#[test]
fn one_peers_lookups_leave_reads_for_others_and_its_own_budget_for_chunks() {
    simulate(&Setup::new(25, 4), async |world| {
        let block = old_blocks(world, 1).await[0];
        let answers = Arc::new(Mutex::new([0; 3]));
        let heard = answers.clone();
        world.net().surrender(move |packet| {
            match (packet.from, packet.to, read(packet.lane, &packet.bytes)) {
                (VICTIM, 1, Some(Message::Found(_))) => heard.lock()[0] += 1,
                (VICTIM, 1, Some(Message::Pages(_))) => heard.lock()[1] += 1,
                (VICTIM, 0, Some(Message::Chunk { .. })) => heard.lock()[2] += 1,
                _ => {}
            }
            Fate::Deliver
        });
        world.machine(VICTIM).set_read_ms(50);
        let lookup = |from| (from, Message::Lookup { nonce: 0, query: Query::Block(block) });
        for _ in 0..20 {
            let mut requests = vec![lookup(0); 400];
            requests.extend([lookup(1), (1, Message::AskPages { number: 0 })]);
            requests.push((0, Message::Want { block, purpose: Purpose::Client(0), whole: false }));
            for (from, request) in requests {
                let bytes = encode(&request).into();
                assert!(world.net().inject(Packet { from, to: VICTIM, lane: Lane::Duty, bytes }));
            }
            world.run_for(100).await;
        }
        world.run_for(500).await;
        assert_eq!(*answers.lock(), [20; 3]);
    })
    .unwrap();
}

/// Each denial takes a message to every validator.
#[test]
fn clients_who_ask_for_blocks_that_do_not_exist_leave_lookups_for_repair() {
    simulate(&Setup::new(26, 4), async |world| {
        old_blocks(world, 2).await;
        world.machine(VICTIM).kill();
        world.machine(VICTIM).disk.wipe();
        world.machine(VICTIM).start();
        let is_synced = |world: &World| world.handle(VICTIM).is_some_and(|one| one.status().synced);
        lose(world, |message| matches!(message, Message::Found(_)));
        world.expect("it catches up", 60_000, is_synced).await;
        // Its old votes lapse meanwhile, so that only its lookups keep repair from being done.
        world.run_for(45_000).await;
        // One silent peer keeps every lookup open for a second.
        world.net().surrender(|packet| match read(packet.lane, &packet.bytes) {
            Some(Message::Found(_)) if packet.from == 0 => Fate::Lose,
            _ => Fate::Deliver,
        });
        let handle = world.handle(VICTIM).unwrap();
        let mut asked = futures::stream::FuturesUnordered::new();
        let mut answers = Vec::new();
        for round in 0..100_u8 {
            let id = |nth: u8| BlockId([[round, nth]; 16].concat().try_into().unwrap());
            let is_repaired = handle.status().repair.missing == 0;
            let note = move |answer: Result<_, _>| (is_repaired, answer.err());
            asked.extend((0..100).map(|nth| handle.find(id(nth)).map(note)));
            let ended = asked.by_ref().take_until(world.run_for(100));
            answers.extend(ended.collect::<Vec<_>>().await);
        }
        for (_, answer) in answers.iter().filter(|(is_repaired, _)| *is_repaired) {
            assert!(matches!(answer, Some(Missing::Unknown | Missing::Busy)), "{answer:?}");
        }
        let denied = answers.iter().filter(|one| **one == (true, Some(Missing::Unknown))).count();
        assert!(denied >= 1000, "only {denied} lookups were served after the repair");
        let answers: Vec<_> = answers.into_iter().map(|(_, answer)| answer).collect();
        let count = |missing| answers.iter().filter(|one| **one == Some(missing)).count();
        // It denies nothing until it is repaired, and the silent peer makes its word needed.
        let served = count(Missing::Unavailable) + count(Missing::Unknown);
        assert!((3000..5600).contains(&served), "{served}");
        let newest = answers.iter().rev().filter(|one| **one != Some(Missing::Busy)).take(1000);
        assert!(newest.into_iter().all(|one| *one == Some(Missing::Unknown)));
        assert!(count(Missing::Busy) > 3000);
        assert_eq!(handle.status().repair.missing, 0);
        assert!(world.checker().saved().iter().all(|truth| world.holds(VICTIM, truth)));
    })
    .unwrap();
}

#[test]
fn asks_for_availability_votes_are_dear_and_get_a_quarter_of_the_queue() {
    simulate(&Setup { period_heights: 10_000, ..Setup::new(22, 4) }, async |world| {
        old_blocks(world, 90).await;
        let old = Vec::from_iter(world.checker().saved().iter().map(|it| it.header.saving()));
        let asks = |peers: u16, tick: u64| {
            let ask =
                |tick| old.iter().map(move |&saving| Message::AskAvailabilityVote { saving, tick });
            (0..peers).cycle().zip(ask(tick).chain(ask(tick + 1))).collect()
        };
        let tick = silence_backers(world).await;
        let signed = flood(world, asks(1, tick)).await.len();
        assert!((60..80).contains(&signed), "one peer got {signed} of 180");

        // Each of three is within its budget. On a disk that takes no time, no queue would form.
        let tick = silence_backers(world).await;
        world.machine(VICTIM).set_read_ms(5);
        let signed = flood(world, asks(3, tick)).await.len();
        assert!((128..140).contains(&signed), "three peers got {signed} of 180");
    })
    .unwrap();
}

#[test]
fn a_client_that_has_every_rebuild_place_must_share_them() {
    simulate(&Setup::new(23, 4), async |world| {
        let blocks = old_blocks(world, 56).await;
        // No rebuild ends while the clients ask.
        world.net().surrender(|packet| match read(packet.lane, &packet.bytes) {
            Some(Message::Chunk { .. }) => Fate::Hold,
            _ => Fate::Deliver,
        });
        let handle = world.handle(VICTIM).unwrap();
        let ask = |client: u8, blocks: &[BlockId]| {
            let bundles = blocks.iter().map(|&id| handle.bundle(id, [10, 0, 0, client].into()));
            join_all(bundles).boxed().shared()
        };
        // The hog fills the 32 places, and the queue of one block. Then it tries to get them back.
        let (hogged, wanted) = blocks.split_at(36);
        let turns = [
            ask(1, &hogged[..1].repeat(16)),
            ask(1, &hogged[1..32]),
            ask(2, wanted),
            ask(1, &hogged[32..]),
            ask(3, &hogged[..1]),
        ];
        for turn in &turns {
            futures::future::select(turn.clone(), world.run_for(100).boxed_local()).await;
        }
        world.net().release();
        let answers = join_all(turns).await;
        assert!(answers.iter().flatten().all(|one| matches!(one, Ok(_) | Err(Missing::Busy))));
        let served = answers.iter().map(|turn| turn.iter().flatten().count());
        assert_eq!(served.collect::<Vec<_>>(), [16, 15, 16, 0, 1]);
    })
    .unwrap();
}

#[test]
#[ignore = "slow"]
fn replayed_spreads_are_as_dear_as_asks() {
    const VICTIM: u16 = 3;
    let setup =
        Setup { period_heights: 10_000, chains: vec![Conduct::Honest; 10], ..Setup::new(22, 4) };
    simulate(&setup, async |world| {
        world.run_heights(1).await;
        while world.checker().saved().len() < 600 {
            for producer in &world.producers[1..] {
                let missing = producer.make(producer.tip(), None).header.body.tip();
                producer.hand_in(&producer.make(missing, None));
            }
            world.run_for(1000).await;
        }
        let tick = silence_backers(world).await;
        let thresholds = world.validator_set().thresholds();
        let delivery = |truth: &lattice_sim::Truth, tick| {
            let chunk = truth.chunks.chunk(thresholds.chunk_of(&truth.id(), VICTIM));
            let delivery =
                ChunkDelivery { header: truth.header.clone(), tick, backers: vec![], chunk };
            encode(&Message::ChunkDelivery(Box::new(delivery))).into()
        };
        let signed = Arc::new(Mutex::new(Vec::new()));
        let heard = signed.clone();
        world.net().tap(move |from, lane, bytes| {
            if let (VICTIM, Lane::Duty, Ok(Message::AvailabilityVote(availability_vote))) =
                (from, lane, decode(bytes))
            {
                heard.lock().push(availability_vote.saving.block);
            }
        });
        // One liar, within its budget. With more keys than `AVAILABILITY_VOTES_KEPT`, each is
        // signed afresh.
        let old = world.checker().saved();
        let mut replays = [tick + 1, tick]
            .into_iter()
            .cycle()
            .flat_map(|tick| old.iter().map(move |truth| (truth, tick)));
        for _ in 0..100 {
            for (truth, tick) in replays.by_ref().take(20) {
                world.net().inject(Packet {
                    from: 0,
                    to: VICTIM,
                    lane: Lane::Bulk,
                    bytes: delivery(truth, tick),
                });
            }
            world.run_for(100).await;
        }
        let count = signed.lock().len();
        assert!(
            count <= 280,
            "one liar got {count} receipts for old blocks in 10 s; asks allow 280"
        );
    })
    .unwrap();
}
