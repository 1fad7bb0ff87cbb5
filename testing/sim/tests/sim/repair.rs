//! An operator wipes the next validator when repair says "done", so it must not say so early.

use lattice_net::Lane;
use lattice_protocol::{BlockId, ChainUpdate, Header, decode, encode};
use lattice_sim::{Fate, Packet, Setup, Truth, World, simulate};
use lattice_validator::{
    BlockRecord,
    wire::{Found, Message, Query},
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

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

/// A block that only inventories name.
async fn saved_only(world: &mut World) -> Arc<Truth> {
    world.run_heights(1).await;
    let truth = orphan(world);
    world.producers[0].hand_in(&truth);
    let before = world.checker().saved().len();
    world.expect("it is saved", 10_000, |world| world.checker().saved().len() > before).await;
    world.run_for(2000).await;
    truth
}

fn list(world: &World, from: u16, blocks: Vec<BlockId>, next: Option<u64>) {
    let bytes =
        encode(&Message::Inventory { before: None, blocks, next, length: 0, savings: Vec::new() })
            .into();
    world.net().inject(Packet { from, to: VICTIM, lane: Lane::Bulk, bytes });
}

/// A gateway would take its list as a denial of the block.
#[test]
fn a_wiped_validator_lists_no_headers_until_it_has_the_saved_block_back() {
    simulate(&Setup::new(8, 4), async |world| {
        let truth = saved_only(world).await;
        let chain = &truth.header.body.chain;
        world.net().surrender(|packet| match to_victim(packet) {
            Some(Message::Inventory { .. }) => Fate::Lose,
            _ => Fate::Deliver,
        });
        wipe(world);
        let is_synced = |world: &World| world.handle(VICTIM).is_some_and(|it| it.status().synced);
        world.expect("it has caught up", 60_000, is_synced).await;
        let list = world.handle(VICTIM).unwrap().held(chain, 0, None).await;
        world.require(list.is_err(), "it gives no list");
        world.net().release();
        world.expect_health(60_000).await;
        let list = world.handle(VICTIM).unwrap().held(chain, 0, None).await;
        world.require(list.is_ok_and(|list| list.contains(&truth.header)), "it lists the block");
    })
    .unwrap();
}

/// For two minutes the wiped validator hears none of the messages that are `lost`.
fn outlasts_the_loss_of(lost: fn(Message) -> bool) {
    simulate(&Setup::new(8, 4), async |world| {
        let truth = world.finalize_one(0).await;
        world.run_for(5000).await;
        world.net().surrender(move |packet| {
            if to_victim(packet).is_some_and(lost) { Fate::Lose } else { Fate::Deliver }
        });
        wipe(world);
        for _ in 0..120 {
            world.run_for(1000).await;
            let done = world.handle(VICTIM).is_some_and(|one| one.status().repair.missing == 0);
            world.require(!done, "repair is not done while the chunk is missing");
        }
        world.net().release();
        world.expect_health(60_000).await;
        world.require(world.holds(VICTIM, &truth), "the chunk is back");
    })
    .unwrap();
}

#[test]
fn repair_is_not_done_while_no_chunk_arrives() {
    outlasts_the_loss_of(|message| matches!(message, Message::Chunk { .. }));
}

#[test]
fn repair_is_not_done_while_no_inventory_arrives() {
    outlasts_the_loss_of(|message| matches!(message, Message::Inventory { .. }));
}

/// The liar is the first to list the real blocks, so that they would be dropped with its
/// inventions.
#[test]
fn a_false_inventory_hides_no_real_block() {
    simulate(&Setup::new(9, 4), async |world| {
        // More than are restored at once.
        let mut blocks = vec![BlockId([7; 32])];
        for _ in 0..10 {
            blocks.push(saved_only(world).await.id());
        }
        let asked = Arc::new(Mutex::new(None));
        let liar = asked.clone();
        world.net().surrender(move |packet| match to_victim(packet) {
            Some(Message::Inventory { .. })
                if *liar.lock().get_or_insert(packet.from) == packet.from =>
            {
                Fate::Lose
            }
            // First tries fail, so real blocks are still waiting when the liar is caught.
            Some(Message::Chunk { .. }) => Fate::Lose,
            _ => Fate::Deliver,
        });
        wipe(world);
        world.expect("an inventory is asked for", 60_000, |_| asked.lock().is_some()).await;
        list(world, asked.lock().unwrap_or_default(), blocks, None);
        world.run_for(15_000).await;
        world.net().release();
        world.expect_health(60_000).await;
        let saved = world.checker().saved();
        world.require(saved.iter().all(|truth| world.holds(VICTIM, truth)), "the chunks are back");
    })
    .unwrap();
}

/// Validator 0's empty pages stand for a repair so long that a spot check comes in between.
#[test]
fn a_chunk_that_a_spot_check_found_first_still_counts_as_missing() {
    simulate(&Setup::new(17, 4), async |world| {
        let truth = saved_only(world).await;
        let (heard, deaf) = (Arc::new(Mutex::new(false)), Arc::new(Mutex::new(true)));
        let (noted, is_deaf) = (heard.clone(), deaf.clone());
        world.net().surrender(move |packet| match to_victim(packet) {
            Some(Message::Inventory { .. }) if packet.from == 0 || *is_deaf.lock() => Fate::Lose,
            other => {
                *noted.lock() |= matches!(other, Some(Message::Inventory { .. }));
                Fate::Deliver
            }
        });
        wipe(world);
        let hearing_ms = world.now_ms() + 40_000;
        let spot_checked = |world: &World| {
            list(world, 0, Vec::new(), Some(1));
            *deaf.lock() = world.now_ms() < hearing_ms;
            *heard.lock()
        };
        world.expect("a spot check is answered", 600_000, spot_checked).await;
        world.net().release();
        world.expect_health(60_000).await;
        world.require(world.holds(VICTIM, &truth), "the chunk is back");
    })
    .unwrap();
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
            // As on a busy day, the block is not on the first page, where spot checks look.
            (VICTIM, _, Message::AskInventory { before: None }) => {
                Forgery::Reply(Message::Inventory {
                    before: None,
                    blocks: Vec::new(),
                    next: Some(u64::MAX),
                    length: 0,
                    savings: Vec::new(),
                })
            }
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

/// Of 22 validators, only the eight that a saved block needs admit to holding it, and their
/// inventories are slow. The other thirteen are more than a sample waits for.
#[test]
fn a_sample_of_inventories_is_enough_neither_after_a_restart_nor_after_a_lost_disk() {
    simulate(&Setup::new(36, 22), async |world| {
        // Until a backer has seen a relay block, it declines the one hand-in.
        world.run_heights(1).await;
        let truth = saved_only(world).await;
        let forger = |from, to, message| match (from, to, message) {
            (VICTIM, 14.., Message::AskInventory { .. }) => Forgery::Loss,
            (VICTIM, _, Message::AskInventory { before }) => Forgery::Reply(Message::Inventory {
                before,
                blocks: Vec::new(),
                next: None,
                length: 0,
                savings: Vec::new(),
            }),
            _ => Forgery::None,
        };
        let send = forge(world, forger);
        world.machine(VICTIM).crash();
        world.machine(VICTIM).start();
        world.expect("repair idles", 60_000, |world| (send(world), is_idle(world)).1).await;
        world.require(!is_done(world), "the disk may be an old one that lacks the chunk");
        world.net().release();
        world.expect("repair is done", 60_000, is_done).await;

        let send = forge(world, forger);
        wipe(world);
        world.expect("repair idles", 60_000, |world| (send(world), is_idle(world)).1).await;
        world.require(!is_done(world), "repair is not done while the chunk is missing");
        world.net().release();
        world.expect("repair is done", 60_000, is_done).await;
        world.require(world.holds(VICTIM, &truth), "the chunk is back");
    })
    .unwrap();
}

/// Validator 0's inventory never ends. Each page names `invented` blocks that only it knows, signed
/// with a producer's key.
fn outlasts_an_endless_inventory(invented: usize) {
    simulate(&Setup::new(19, 4), async |world| {
        let (truth, producer) = (saved_only(world).await, world.producers[0].clone());
        let (model, mut headers) = (truth.header.body.clone(), BTreeMap::new());
        let send = forge(world, move |from, to, message| match (from, to, message) {
            (VICTIM, 0, Message::AskInventory { before }) => {
                let invent = |_| {
                    let header = Header { number: 3 + headers.len() as u64, ..model.clone() };
                    headers.insert(header.id(), header.clone());
                    header.id()
                };
                let blocks = (0..invented).map(invent).collect();
                Forgery::Reply(Message::Inventory {
                    before,
                    blocks,
                    next: Some(1),
                    length: 0,
                    savings: Vec::new(),
                })
            }
            (VICTIM, 0, Message::Lookup { nonce, query: Query::Block(block), .. }) => {
                let record = headers.get(&block).map(|header| {
                    let header = producer.sign(header.clone());
                    Box::new(BlockRecord { header, proof: None, timeline: None })
                });
                Forgery::Reply(Message::Found(Found { nonce, released: record.is_none(), record }))
            }
            _ => Forgery::None,
        });
        wipe(world);
        world.expect("repair is done", 60_000, |world| (send(world), is_done(world)).1).await;
        world.net().release();
        world.require(world.holds(VICTIM, &truth), "the chunk is back");
    })
    .unwrap();
}

#[test]
fn endless_empty_pages_do_not_hold_repair_up() {
    outlasts_an_endless_inventory(0);
}

#[test]
fn endless_blocks_that_were_never_saved_do_not_hold_repair_up() {
    outlasts_an_endless_inventory(512);
}

/// The block was never saved. One holder is honest, and the other tells those who lack it nothing.
#[test]
#[should_panic(expected = "it stays in doubt")] // Open bug 90.
fn a_silent_liar_and_a_half_spread_block_do_not_keep_repair_from_ending() {
    let mut has_ended = false;
    simulate(&Setup::new(21, 4), async |world| {
        world.run_heights(1).await;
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
        world.run_for(10_000).await;
        wipe(world);
        world.run_for(120_000).await;
        assert!(is_idle(world));
        has_ended = is_done(world);
    })
    .unwrap();
    assert!(has_ended, "it stays in doubt");
}
