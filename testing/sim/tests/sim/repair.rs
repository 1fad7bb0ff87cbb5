//! An operator wipes the next validator when repair says "done", so it must not say so early.

use crate::durability::{deny_or_ignore, spread};
use lattice_net::Lane;
use lattice_protocol::{BlockId, ChainUpdate, decode, encode};
use lattice_sim::{Conduct, Fate, Load, Packet, Setup, Truth, World, simulate};
use lattice_validator::wire::{Found, Message, Purpose};
use parking_lot::Mutex;
use std::sync::Arc;

const VICTIM: u16 = 3;

fn wipe(world: &mut World) {
    let machine = world.machine(VICTIM);
    machine.kill();
    machine.disk.wipe();
    machine.start();
}

fn to_victim(packet: &Packet) -> Option<Message> {
    let wanted = packet.to == VICTIM && matches!(packet.lane, Lane::Duty | Lane::Bulk);
    decode(&packet.bytes).ok().filter(|_| wanted)
}

/// Its parent is never handed in, so it is never included.
fn orphan(world: &World) -> Arc<Truth> {
    let producer = &world.producers[0];
    producer.make(producer.make(producer.tip(), None).header.body.tip(), None)
}

/// A block that only a held record will name.
async fn saved_only(world: &mut World) -> Arc<Truth> {
    world.run_heights(1).await;
    let truth = orphan(world);
    world.producers[0].hand_in(&truth);
    let before = world.checker().saved().len();
    world.expect("it is saved", 10_000, |world| world.checker().saved().len() > before).await;
    world.run_for(2000).await;
    truth
}

/// A gateway would take its list as a denial of the block.
#[test]
fn a_wiped_validator_lists_no_headers_until_it_has_the_saved_block_back() {
    simulate(&Setup::new(8, 4), async |world| {
        let truth = saved_only(world).await;
        let chain = &truth.header.body.chain;
        world.net().surrender(|packet| match to_victim(packet) {
            Some(Message::Chunk { .. }) => Fate::Lose,
            _ => Fate::Deliver,
        });
        wipe(world);
        let is_synced = |world: &World| world.handle(VICTIM).is_some_and(|it| it.status().synced);
        world.expect("it has caught up", 60_000, is_synced).await;
        world.run_for(60_000).await;
        let list = world.handle(VICTIM).unwrap().held(chain, 0, None).await;
        world.require(list.is_err(), "it gives no list");
        world.net().release();
        world.expect_health(60_000).await;
        let list = world.handle(VICTIM).unwrap().held(chain, 0, None).await;
        world.require(list.is_ok_and(|list| list.contains(&truth.header)), "it lists the block");
    })
    .unwrap();
}

/// A network whose relay chain has full pages of records, and is idle again.
fn with_pages(seed: u64, script: impl AsyncFnOnce(&mut World)) {
    let load = Load { interval_ms: 500, phase_ms: Some(0), active_ms: [0, 15_000], ..Load::TINY };
    let setup =
        Setup { chains: vec![Conduct::Honest; 10], loads: vec![load; 10], ..Setup::new(seed, 4) };
    simulate(&setup, async |world| {
        world.run_heights(2).await;
        world.produce();
        // A new disk must not find them by replaying the relay blocks.
        world.run_heights(330).await;
        world.require(world.handle(0).unwrap().state().records().number >= 2, "two pages are full");
        script(world).await;
        let saved = world.checker().saved();
        world.require(saved.iter().all(|truth| world.holds(VICTIM, truth)), "the chunks are back");
    })
    .unwrap();
}

/// For two minutes the wiped validator hears none of the messages that are `lost`.
async fn outlast_the_loss_of(world: &mut World, lost: fn(Message) -> bool) {
    world.net().surrender(move |packet| {
        if to_victim(packet).is_some_and(lost) { Fate::Lose } else { Fate::Deliver }
    });
    wipe(world);
    for _ in 0..120 {
        world.run_for(1000).await;
        world.require(!is_done(world), "repair is not done while the chunk is missing");
    }
    world.net().release();
    world.expect_health(60_000).await;
}

#[test]
fn repair_is_not_done_while_no_chunk_arrives() {
    simulate(&Setup::new(8, 4), async |world| {
        let truth = world.finalize_one(0).await;
        world.run_for(5000).await;
        outlast_the_loss_of(world, |message| matches!(message, Message::Chunk { .. })).await;
        world.require(world.holds(VICTIM, &truth), "the chunk is back");
    })
    .unwrap();
}

#[test]
#[ignore = "slow"]
fn repair_is_not_done_while_no_page_arrives() {
    with_pages(8, async |world| {
        outlast_the_loss_of(world, |message| matches!(message, Message::Pages(_))).await;
    });
}

/// The first two peers that are asked leave a record out or invent one, and the third gives one page.
#[test]
#[ignore = "slow"]
fn false_pages_hide_no_real_block_and_hold_no_repair_up() {
    with_pages(9, async |world| {
        let answers = Arc::new(Mutex::new(0));
        let counted = answers.clone();
        let send = forge(world, move |_, to, message| match (to, message) {
            (VICTIM, Message::Pages(mut pages)) => {
                *counted.lock() += 1;
                match *counted.lock() {
                    1 => drop(pages[0].records.remove(0)),
                    2 => pages[0].records[0].block = BlockId([7; 32]),
                    _ => pages.truncate(1),
                }
                Forgery::Swap(Message::Pages(pages))
            }
            _ => Forgery::None,
        });
        wipe(world);
        world.expect("repair is done", 60_000, |world| (send(world), is_done(world)).1).await;
        assert!(*answers.lock() >= 4);
    });
}

#[test]
fn a_saved_block_outlives_its_producers_key() {
    simulate(&Setup::new(10, 4), async |world| {
        let (truth, producer) = (saved_only(world).await, world.producers[0].clone());
        let (chain, successor) = (producer.chain.name.clone(), world.registrar.identity().public());
        let chain_update =
            ChainUpdate::SetProducers { chain, sequence: 0, producers: vec![successor] };
        let handle = world.handle(0).unwrap();
        handle.submit_chain_update(producer.sign(chain_update)).unwrap();
        let replaced = |_: &World| handle.state().chains().all(|chain| chain.sequence == 1);
        world.expect("the key is replaced", 10_000, replaced).await;

        wipe(world);
        world.expect_health(120_000).await;
        world.require(world.holds(VICTIM, &truth), "the chunk is back");
        world.expect_intact(VICTIM, &truth).await;
    })
    .unwrap();
}

fn is_done(world: &World) -> bool {
    world.handle(VICTIM).is_some_and(|one| one.status().repair.missing == 0)
}

/// Whether repair has done all that it can without further answers.
fn is_idle(world: &World) -> bool {
    let repair = world.handle(VICTIM).map(|one| one.status().repair);
    repair.is_some_and(|repair| repair.missing == repair.in_doubt)
}

/// What is put in a packet's place.
enum Forgery {
    None,
    Loss,
    /// Sent instead, as if by the same validator.
    Swap(Message),
    /// Sent back, as if by the validator that the packet never reaches.
    Reply(Message),
}

/// Lets `forger` see every message. The function that it returns sends what was forged.
fn forge<F>(world: &World, mut forger: F) -> impl Fn(&World) + use<F>
where
    F: FnMut(u16, u16, Message) -> Forgery + Send + 'static,
{
    let forged = Arc::new(Mutex::new(Vec::new()));
    let outbox = forged.clone();
    world.net().surrender(move |&Packet { from, to, lane, ref bytes }| {
        let message = decode(bytes).ok().filter(|_| matches!(lane, Lane::Duty | Lane::Bulk));
        let (from, to, message) = match message.map(|message| forger(from, to, message)) {
            None | Some(Forgery::None) => return Fate::Deliver,
            Some(Forgery::Loss) => return Fate::Lose,
            Some(Forgery::Swap(message)) => (from, to, message),
            Some(Forgery::Reply(message)) => (to, from, message),
        };
        outbox.lock().push(Packet { from, to, lane, bytes: encode(&message).into() });
        Fate::Lose
    });
    move |world| forged.lock().drain(..).for_each(|packet| _ = world.net().inject(packet))
}

/// Of six validators, the victim and a liar are the faulty third. Two more never got their chunks.
/// The two honest holders' answers of the kind that is `slow` come only well after repair has done
/// all that it can, and after a restart that could make it forget so.
fn outlasts_slow_holders(slow: fn(&Message) -> bool) {
    const LIAR: u16 = 4;
    simulate(&Setup::new(18, 6), async |world| {
        let over = Arc::new(Mutex::new(false));
        let is_over = over.clone();
        let send = forge(world, move |from, to, message| match (from, to, message) {
            (_, 2 | 5, Message::ChunkDelivery(_) | Message::Chunk { .. }) => Forgery::Loss,
            (LIAR, VICTIM, Message::Chunk { block, .. }) => {
                Forgery::Swap(Message::Lack { block, whole: false })
            }
            (LIAR, VICTIM, Message::Found(found)) => {
                Forgery::Swap(Message::Found(Found { record: None, released: true, ..found }))
            }
            (0 | 1, VICTIM, answer) if slow(&answer) && !*is_over.lock() => Forgery::Loss,
            _ => Forgery::None,
        });
        let follows =
            |world: &World, backer| world.handle(backer).is_some_and(|one| one.status().height > 0);
        world
            .expect("both backers follow the log", 25_000, |world| {
                follows(world, 0) && follows(world, 1)
            })
            .await;
        let truth = orphan(world);
        world.producers[0].hand_in_to(&truth, vec![0, 1]);
        world.expect("it is saved", 10_000, |world| !world.checker().saved().is_empty()).await;

        wipe(world);
        for _ in 0..2 {
            world.expect("repair idles", 120_000, |world| (send(world), is_idle(world)).1).await;
            let until_ms = world.now_ms() + 30_000;
            let waited = |world: &World| {
                send(world);
                world.require(!is_done(world), "repair is not done while the chunk is missing");
                world.now_ms() > until_ms
            };
            world.expect("time passes", 60_000, waited).await;
            world.require(!world.holds(VICTIM, &truth), "it could not get the block");
            world.machine(VICTIM).crash();
            world.machine(VICTIM).start();
        }
        *over.lock() = true;
        let back = |world: &World| (send(world), world.holds(VICTIM, &truth)).1;
        world.expect("the chunk is back", 120_000, back).await;
        world.expect("repair is done", 120_000, |world| (send(world), is_done(world)).1).await;
    })
    .unwrap();
}

#[test]
fn a_denied_block_comes_back_after_its_holders_chunks_were_slow() {
    outlasts_slow_holders(|answer| matches!(answer, Message::Chunk { .. }));
}

#[test]
fn a_denied_block_comes_back_after_its_holders_records_were_slow() {
    outlasts_slow_holders(|answer| matches!(answer, Message::Found { .. }));
}

/// Of 22 validators, only the eight that a saved block needs admit to holding it, and they are slow.
/// The first start is on a copy from before the block, and the second on an empty disk.
#[test]
#[ignore = "slow"]
fn denials_that_may_include_no_holder_end_no_repair() {
    simulate(&Setup::new(36, 22), async |world| {
        // Until a backer has seen a relay block, it declines the one hand-in.
        world.run_heights(1).await;
        let copy = world.machine(VICTIM).disk.copy();
        let truth = saved_only(world).await;
        for is_wiped in [false, true] {
            let send = deny_or_ignore(world, VICTIM);
            if is_wiped {
                wipe(world);
            } else {
                world.machine(VICTIM).crash();
                world.machine(VICTIM).disk.restore(&copy);
                world.machine(VICTIM).start();
            }
            let until_ms = world.now_ms() + 90_000;
            let is_over =
                |world: &World| (send(world), is_done(world) || world.now_ms() > until_ms).1;
            world.expect("time passes", 100_000, is_over).await;
            world.require(!is_done(world), "repair is not done while the chunk is missing");
            world.net().release();
            world.expect("repair is done", 60_000, is_done).await;
            world.require(world.holds(VICTIM, &truth), "the chunk is back");
        }
    })
    .unwrap();
}

/// A producer and a lying backer give blocks to one honest holder each, as fast as it takes them. The
/// liar's vote completes their held records, and it then says that it lacks them.
#[test]
fn endless_blocks_that_were_never_saved_do_not_hold_repair_up() {
    simulate(&Setup::new(19, 4), async |world| {
        let truth = saved_only(world).await;
        let send = forge(world, |from, to, message| match (from, to, message) {
            (_, 0, Message::Want { block, purpose: Purpose::Repair(rebuild), .. }) => {
                Forgery::Reply(Message::Released { block, rebuild })
            }
            _ => Forgery::None,
        });
        let mut due_ms = 0;
        let mut flood = |world: &World| {
            send(world);
            if world.now_ms() >= due_ms {
                let junk = orphan(world);
                [0, 1].into_iter().for_each(|to| spread(world, &junk, 0, to));
                due_ms = world.now_ms() + 1000;
            }
        };
        let records = |world: &World| world.handle(0).unwrap().state().records().end();
        world
            .expect("they get records", 60_000, |world| (flood(world), records(world) > 20).1)
            .await;
        wipe(world);
        world.expect("repair is done", 60_000, |world| (flood(world), is_done(world)).1).await;
        world.require(world.holds(VICTIM, &truth), "the chunk is back");
    })
    .unwrap();
}

enum Start {
    SameDisk,
    CopyFromBefore,
    NewDisk,
}

/// The block was never saved. One holder is honest, and the other tells those who lack it nothing.
fn ends_beside_a_silent_liar(start: Start, ms: u64) -> bool {
    let mut has_ended = false;
    simulate(&Setup::new(21, 4), async |world| {
        world.run_heights(1).await;
        world.expect("its start is over", 60_000, is_done).await;
        world.run_for(12_000).await;
        let copy = world.machine(VICTIM).disk.copy();
        let _ = forge(world, |from, to, message| match (from, to, message) {
            (1, 2 | VICTIM, _) => Forgery::Loss,
            (_, 2 | VICTIM, Message::ChunkDelivery(_) | Message::Whole { .. }) => Forgery::Loss,
            _ => Forgery::None,
        });
        let truth = orphan(world);
        world.producers[0].hand_in_to(&truth, vec![0, 1]);
        world.expect("a backer holds its chunk", 10_000, |world| world.holds(0, &truth)).await;
        world.run_for(40_000).await;
        // It forgets the bundle.
        world.machine(0).kill();
        world.machine(0).start();
        world.run_for(70_000).await;
        world.machine(VICTIM).kill();
        match start {
            Start::SameDisk => {}
            Start::CopyFromBefore => world.machine(VICTIM).disk.restore(&copy),
            Start::NewDisk => world.machine(VICTIM).disk.wipe(),
        }
        world.machine(VICTIM).start();
        world.run_for(ms).await;
        assert!(is_idle(world) && world.handle(VICTIM).unwrap().status().repair.unsure == 1);
        has_ended = is_done(world);
        world.net().release();
        let is_back = |world: &World| is_done(world) && world.holds(VICTIM, &truth);
        world.expect("the doubt ends once the silent one answers", 120_000, is_back).await;
    })
    .unwrap();
    has_ended
}

/// Bugs 90 and 1009. They hear just what they would of a saved block whose other holder is slow.
#[test]
fn a_silent_holder_keeps_an_old_copy_and_a_new_disk_in_doubt_until_it_answers() {
    assert!(!ends_beside_a_silent_liar(Start::CopyFromBefore, 60_000));
    assert!(!ends_beside_a_silent_liar(Start::NewDisk, 120_000));
}

/// Bug 90.
#[test]
fn a_restart_forgets_no_half_spread_block_that_the_validator_never_signed_for() {
    assert!(ends_beside_a_silent_liar(Start::SameDisk, 60_000), "it stays in doubt");
}
