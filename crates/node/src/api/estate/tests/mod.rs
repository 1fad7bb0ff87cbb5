mod world;

use super::{peers::PAGE, *};
use crate::estate::{
    Summary,
    tests::{Block, change, write},
};
use lattice_relay::testing::chain;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::sleep;
use world::{DAY_MS, STOPPED_MS, World};

const YOUNG: Option<u64> = Some(STOPPED_MS - 60_000);
const ALL: [ValidatorIndex; 4] = [0, 1, 2, 3];

fn final_key_of(block: &Block) -> Key {
    final_key(&block.header.chain, block.header.number)
}

/// Bug 4014.
#[tokio::test(start_paused = true)]
async fn every_disk_can_be_replaced_in_turn_once_the_last_lacks_nothing() {
    let mut world = World::new(7);
    let finals = [1, 2, 300].map(|number| world.block(number, &[0, 1, 2, 3, 4], YOUNG));
    let stored = world.block(301, &[2, 3, 4, 5, 6], None);
    world.start(0..7);
    for at in 0..7 {
        world.replace_disk(at).await;
        assert!(world.at(at).missing() > 0 && world.gets_whole(at).await);
        assert!(finals.iter().chain([&stored]).all(|block| world.has_chunk(at, block)));
        assert!(finals.iter().all(|block| world.on_disk(at, final_key_of(block)).is_some()));
    }
    for block in finals.iter().chain([&stored]) {
        assert_eq!(world.bundle(0, block).await, "here");
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_of_several_pages_comes_back_whole() {
    let mut world = World::new(4);
    let rival = |salt| {
        let mut block = Block::new(&world.net, 1);
        block.header.head.0[..8].copy_from_slice(&(salt as u64).to_le_bytes());
        block
    };
    let rivals = Vec::from_iter((0..PAGE + 10).map(rival));
    for at in 1..4 {
        write(&world.data(at), &Vec::from_iter(rivals.iter().map(|it| it.chunk(&world.net, at))));
    }
    world.start(0..4);
    sleep(Duration::from_millis(100)).await;
    assert!(world.at(0).missing() >= PAGE as u64 && world.at(0).is_restoring());
    assert!(world.gets_whole(0).await);
    let summary = |at| world.at(at).own.lock().as_ref().unwrap().reader.index().summary.clone();
    assert_eq!(summary(0), summary(1));
}

/// Bug 4014. With the other holder silent, the next replacement would lose the block.
#[tokio::test(start_paused = true)]
async fn a_chunk_counts_as_missing_while_the_silent_could_make_up_the_difference() {
    let mut world = World::new(4);
    let block = world.block(1, &[1, 3], None);
    world.start(0..3);
    assert!(!world.gets_whole(0).await && !world.at(0).is_restoring() && world.at(0).is_damaged());
    assert_eq!(world.bundle(0, &block).await, "unsure");
    assert_eq!(world.at(0).header(block.id(), true).await.unwrap(), Some(block.header.clone()));
    world.start([3]);
    assert!(world.gets_whole(0).await && world.has_chunk(0, &block) && !world.at(0).is_damaged());
}

#[tokio::test(start_paused = true)]
async fn what_happens_to_the_files_of_a_running_validator_is_found_and_mended() {
    let faults: [fn(&std::path::Path); 3] = [
        |data| change(data, "records", |bytes| bytes.fill(0)),
        |data| std::fs::write(data.join("estate/records"), b"").unwrap(),
        |data| std::fs::remove_dir_all(data.join("estate")).unwrap(),
    ];
    for fault in faults {
        let mut world = World::new(4);
        let block = world.block(1, &ALL, YOUNG);
        world.start(0..4);
        assert!(world.gets_whole(0).await);
        world.stop(2).await;
        world.stop(3).await;
        fault(&world.data(0));
        assert!(world.at(0).ruling(block.id(), true).await.unwrap().is_some());
        sleep(Duration::from_secs(1)).await;
        assert!(!world.gets_whole(0).await && world.at(0).is_damaged());
        world.start([2, 3]);
        assert!(world.gets_whole(0).await && world.on_disk(0, ruling_key(block.id())).is_some());
        // Nobody has asked for these, so only a check finds them.
        world.at(0).read(|own| Ok(own.check(Key::default(), u64::MAX))).await.unwrap();
        assert!(world.gets_whole(0).await && world.has_chunk(0, &block));
    }
}

#[tokio::test(start_paused = true)]
async fn a_start_finds_damage_that_nobody_asks_for() {
    let mut world = World::new(4);
    let block = world.block(1, &ALL, YOUNG);
    change(&world.data(0), "records", |bytes| *bytes.last_mut().unwrap() ^= 1);
    world.start(0..4);
    assert!(world.gets_whole(0).await && world.has_chunk(0, &block));
}

/// Bug 4027. One disk has only the newest proofs, and has missed the last block that was stored.
#[tokio::test(start_paused = true)]
async fn a_validator_denies_only_what_its_peers_lack_too() {
    let mut world = World::new(4);
    let (first, _) = (world.block(1, &[1, 2, 3], YOUNG), world.block(2, &ALL, YOUNG));
    let (stored, never) = (world.block(3, &[1, 2, 3], None), Block::new(&world.net, 4));
    world.start([0]);
    sleep(Duration::from_secs(60)).await;
    let own = world.at(0);
    for thorough in [false, true] {
        assert!(own.ruling(first.id(), thorough).await.is_err());
        assert!(own.header(stored.id(), thorough).await.is_err());
    }
    world.start(1..4);
    sleep(Duration::from_millis(1)).await;
    let proof = own.final_block(&first.header.chain, 1).await.unwrap().unwrap();
    assert_eq!(proof.header, first.header);
    assert_eq!(own.header(stored.id(), true).await.unwrap(), Some(stored.header.clone()));

    sleep(Duration::from_secs(60)).await;
    let asked = world.shared.questions.load(Relaxed);
    assert!(own.ruling(never.id(), false).await.unwrap().is_none());
    assert_eq!(world.bundle(0, &never).await, "absent");
    assert_eq!(world.shared.questions.load(Relaxed), asked, "the lists have shown that");
}

#[tokio::test(start_paused = true)]
async fn empty_disks_that_make_a_quorum_wait_for_the_one_that_is_left() {
    let mut world = World::new(4);
    let blocks = [1, 300, 600, 900].map(|number| world.block(number, &[3], YOUNG));
    world.start(0..4);
    sleep(Duration::from_millis(30)).await;
    assert!(world.at(0).ruling(blocks[3].id(), true).await.unwrap().is_some());
    assert!(world.gets_whole(0).await);
    assert!(blocks.iter().all(|block| world.on_disk(0, final_key_of(block)).is_some()));
}

/// Bug 3032.
#[tokio::test(start_paused = true)]
async fn a_bundle_that_cannot_be_rebuilt_is_denied_only_once_its_day_is_over() {
    let mut world = World::new(4);
    let old = world.block(1, &[3], Some(STOPPED_MS - DAY_MS - 1));
    let (young, stored) = (world.block(2, &[3], YOUNG), world.block(4, &[3], None));
    let without_chunks = Block::new(&world.net, 3);
    write(&world.data(3), &[without_chunks.ruling(&world.net, RulingKind::Final, STOPPED_MS)]);
    world.start(0..4);
    assert!(world.gets_whole(0).await, "nobody can restore those");
    for (since_ms, expected) in [(0, "lost"), (DAY_MS - 60_000, "lost"), (DAY_MS + 1, "absent")] {
        world.shared.since_ms.store(since_ms, Relaxed);
        for block in [&young, &stored, &without_chunks] {
            assert_eq!(world.bundle(0, block).await, expected);
        }
        assert_eq!(world.bundle(0, &old).await, "absent");
    }
}

#[tokio::test(start_paused = true)]
async fn an_orphan_that_became_final_later_is_final_on_a_disk_that_missed_that() {
    let mut world = World::new(4);
    let block = world.block(1, &[1, 2, 3], YOUNG);
    write(&world.data(0), &[block.ruling(&world.net, RulingKind::Orphaned, 0)]);
    world.start(0..4);
    for _ in 0..2 {
        sleep(Duration::from_millis(1)).await;
        let proof = world.at(0).ruling(block.id(), true).await.unwrap().unwrap();
        assert_eq!(proof.ruling.kind, RulingKind::Final);
        assert!(world.gets_whole(0).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_liar_with_endless_lists_and_false_records_plants_nothing_and_holds_nobody_up() {
    let mut world = World::new(4);
    let (block, invented) = (world.block(1, &[1, 2], YOUNG), Block::new(&world.net, 2));
    let forged = invented.ruling(&lattice_relay::testing::Net::new(5, 1), RulingKind::Final, 0);
    let Record::Chunk(_, other) = invented.chunk(&world.net, 3) else { unreachable!() };
    let false_chunk = Record::Chunk(block.header.clone().into(), other);
    let records = [forged, false_chunk, invented.chunk(&world.net, 3)];
    let lie = move |question| match question {
        Question::Summary => Some(encode(&Summary::from([(0, (u32::MAX, 1))]))),
        Question::Page(..) => {
            Some(encode(&Vec::from_iter(records.iter().flat_map(Record::keys).cycle().take(PAGE))))
        }
        Question::Record(key) => records.iter().find(|it| it.keys().contains(&key)).map(encode),
    };
    world.shared.liars.lock().insert(3, Box::new(lie));
    world.start(0..3);
    assert!(world.gets_whole(0).await && world.has_chunk(0, &block));
    assert!(world.at(0).ruling(invented.id(), false).await.unwrap().is_none());
    assert!(!world.has_chunk(0, &invented));
}

/// Bug 4240.
#[tokio::test(start_paused = true)]
async fn a_chunk_that_was_given_up_is_restored_once_an_old_disk_brings_another() {
    let mut world = World::new(4);
    let block = world.block(1, &[2], YOUNG);
    world.start(0..4);
    assert!(world.gets_whole(0).await);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(world.bundle(0, &block).await, "lost");
    world.stop(3).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(world.at(0).missing(), 0);
    world.block(1, &[3], None);
    world.start([3]);
    sleep(Duration::from_secs(10)).await;
    assert!((0..4).all(|at| world.has_chunk(at, &block) && world.at(at).missing() == 0));
}

/// Bug 4020.
#[tokio::test(start_paused = true)]
async fn stored_blocks_are_listed_by_pages_and_a_damaged_list_denies_nothing() {
    let mut world = World::new(4);
    let sign = |salt| world.net.sign(world.net.header(&chain(0), salt));
    let mut all = Vec::from_iter((0..HELD_PAGE as u64 + 5).map(sign));
    [0, 1].iter().for_each(|at| held::write(&world.data(*at), &chain(0), all.clone()).unwrap());
    let damaged = world.data(1).join("estate/held").join(chain(0).as_str());
    std::fs::write(&damaged, &std::fs::read(&damaged).unwrap()[1..]).unwrap();
    world.start(0..4);
    assert!(world.gets_whole(0).await && world.gets_whole(1).await && world.gets_whole(2).await);

    all.sort_by_key(|it| it.body.id());
    let page = async |at, start| world.at(at).held(chain(0), start).await.ok();
    assert_eq!(page(0, (0, None)).await.unwrap(), all[..HELD_PAGE]);
    assert_eq!(page(0, (1, Some(all[HELD_PAGE - 1].body.id()))).await.unwrap(), all[HELD_PAGE..]);
    assert_eq!([page(0, (1, None)).await, page(2, (0, None)).await], [Some(vec![]), Some(vec![])]);
    assert_eq!(page(1, (0, None)).await, None);
}
