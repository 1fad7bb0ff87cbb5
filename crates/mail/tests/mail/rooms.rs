//! What a producer lets its chain send, and what keepers then keep.

use crate::world::*;
use bytes::Bytes;
use lattice_client::Preparation;
use lattice_executor::mail::Outbox;
use lattice_mail::{Depot, Envelope, Mailbox, Opened, ROOM_BYTES, Room, Row, Source};
use lattice_relay::testing::chain;

const LARGE: usize = 250_000;

/// The child of a block with this mailbox.
fn sending(mailbox: &Mailbox, to: usize, count: usize, bytes: usize) -> Opened {
    let mut envelope = Envelope::new(mailbox.clone(), mailbox.time_ms + 1, Vec::new());
    let sent = [(chain(to).to_string(), vec![vec![7; bytes]; count])].into();
    envelope.record(Outbox { sent, ..Outbox::default() });
    Opened::new(&envelope.before(&Bytes::new())).unwrap()
}

/// Gives how many messages were let through.
fn fill(room: &mut Room, mailbox: &mut Mailbox, to: usize) -> usize {
    let mut sent = 0;
    while let block = sending(mailbox, to, 1, LARGE)
        && room.vet(&block).is_ok()
    {
        (*mailbox, sent) = (block.mailbox, sent + 1);
    }
    sent
}

#[test]
fn each_dead_receiver_takes_half_of_what_is_left_and_taking_frees_it() {
    let (mut room, mut mailbox) = (Room::default(), Mailbox::default());
    let sent = Vec::from_iter((1..=7).map(|to| fill(&mut room, &mut mailbox, to)));
    assert_eq!(sent, [67, 33, 17, 8, 4, 2, 1]);
    assert!(sent.iter().sum::<usize>() * (LARGE + 52) <= ROOM_BYTES);
    assert_eq!(room.vet(&sending(&mailbox, 8, 100, 100)), Ok(()));
    assert_eq!(room.vet(&sending(&mailbox, 1, 1, 1)).unwrap_err().to, chain(1));
    room.note_taken(&chain(1), 67);
    assert_eq!(fill(&mut room, &mut mailbox, 1), 34);
}

#[test]
fn a_small_sibling_does_not_stand_for_a_large_one() {
    let (mut room, empty) = (Room::default(), Mailbox::default());
    let (small, large) = (sending(&empty, 1, 40, 1), sending(&empty, 1, 40, LARGE));
    assert_eq!(room.vet(&small), Ok(()));
    assert_eq!(room.vet(&sending(&small.mailbox, 1, 40, LARGE)), Ok(()));
    assert!(room.vet(&sending(&large.mailbox, 1, 40, LARGE)).is_err());
}

#[test]
fn after_a_start_messages_count_as_the_largest_until_they_are_weighed() {
    let (mut world, mut room) = (World::new(4, 2), Room::default());
    let hundred = Vec::from_iter((0..100).flat_map(|_| send_to(chain(1).as_str(), [1])));
    let letters = [0; 2].map(|_| world.make(0, &hundred, &[]).letter(1));
    let queued = sending(&world.preparation(0, b"").mailbox, 1, 100, 1);
    let next = sending(&queued.mailbox, 1, 1, 1);
    assert!(room.vet(&queued).is_err() && room.vet(&next).is_err());
    room.weigh(&chain(1), &letters[1]);
    assert_eq!(room.unweighed(&chain(1)), 0);
    letters.iter().for_each(|letter| room.weigh(&chain(1), letter));
    assert_eq!(room.loads(&next)[&chain(1)], 301 * 53);
}

#[test]
fn no_new_message_pushes_out_a_kept_or_a_copied_one() {
    let (mut world, room) = (World::new(4, 3), 10 * 53);
    let [old, new] = [1, 2].map(|to| {
        let body = Vec::from_iter((0..8).flat_map(|_| send_to(chain(to).as_str(), [1])));
        let (letter, mut depot) = (world.make(0, &body, &[]).letter(to), Depot::default());
        depot.follow(&chain(to), letter.source.clone(), 0);
        depot.add(&chain(to), &letter);
        (depot, letter)
    });
    let kept = |depot: &Depot| Vec::from_iter(depot.backlogs().values().map(|it| it.kept()));

    let (mut keeper, firm) = (old.0.clone(), old.0.firm());
    keeper.follow(&chain(2), new.1.source, 0);
    keeper.adopt(new.0.clone());
    keeper.trim_beside(room, &firm);
    assert_eq!(kept(&keeper), [8, 2]);

    let mut new_disk = new.0;
    new_disk.follow(&chain(1), old.1.source, 0);
    new_disk.adopt_firmly(keeper, room, &mut Default::default());
    assert_eq!(kept(&new_disk), [8, 2]);
}

/// A block of the first chain that sends one large message to the second, with a mailbox in which so many
/// were sent before and are not known to be taken.
fn after_large_ones(world: &mut World, count: usize) -> Preparation {
    world.mailboxes[0] = sending(&Mailbox::default(), 1, count, LARGE).mailbox;
    world.preparation(0, &send_to(chain(1).as_str(), vec![7; LARGE]))
}

#[test]
fn checkers_hold_a_producer_that_ignores_the_room_to_it() {
    let mut world = World::new(4, 2);
    let mut verdict_after = |count| {
        let prepared = after_large_ones(&mut world, count).with_all(&RUNNER, Vec::new()).unwrap();
        world.verdict(&world.honest(0, &prepared))
    };
    assert_eq!(verdict_after(66), Ok(()));
    assert!(verdict_after(67).unwrap_err().contains("no room for more messages"));
}

#[test]
fn an_envelope_that_counts_nothing_is_valid_only_in_an_earlier_releases_queue() {
    let world = World::new(4, 2);
    let body = send(1, &["hello"]);
    let mut front = world.prepare(0, &body, &[]).unwrap().opened.envelope.before(&[]).to_vec();
    front[15] = 0;
    front.truncate(front.len() - 4);
    let old = Opened::new(&front.into()).unwrap();
    assert!(old.mailbox.ledger.is_empty() && old.mailbox.sent(&chain(1)) == 1);
    let block = world.crafted(0, &old.envelope, &body);
    world.rejects(&block, "does not count its messages");
    assert_eq!(world.verdict_if(&block, |case| case.may_be_old = true), Ok(()));
}

#[test]
fn only_a_true_receipt_makes_room() {
    let mut world = World::new(4, 3);
    let small = Vec::from_iter((0..8).flat_map(|_| send(1, &["hello"])));
    let letter = world.make(0, &small, &[]).letter(1);
    let taken = world.make(1, &send(2, &["hello"]), &[&letter]);
    let (receipt, anothers) = (taken.letter(0).source, taken.letter(2).source);
    let block = after_large_ones(&mut world, 67);
    let with = |receipt: Source| {
        let prepared = block.with_receipts(&RUNNER, Vec::new(), &|_, _| vec![receipt.clone()]);
        let prepared = prepared.unwrap();
        world.verdict(&world.honest(0, &prepared)).map(|()| prepared.opened)
    };
    let opened = with(receipt.clone()).unwrap();
    // Of the second run of five, two are left, which count as the largest.
    let left = 58 * (LARGE as u64 + 52) + 2 * ((256 << 10) + 52);
    assert_eq!(opened.mailbox.ledger.loads()[&chain(1)], left);
    assert_eq!(opened.mail().epoch, Some(1), "the relay chain refuses retired keys' receipts");

    let row = Row { received: 67, ..receipt.row.clone() };
    for forged in [Source { row: row.clone(), ..receipt }, Source { row, ..anothers }] {
        assert!(with(forged).unwrap_err().contains("is not what"));
    }
}

/// Bug 4229. Each receipt frees only a little.
#[test]
fn a_block_shows_as_many_receipts_as_it_needs() {
    const RECEIVERS: usize = 48;
    let mut world = World::new(4, 1 + RECEIVERS);
    let receipts = Vec::from_iter((1..=RECEIVERS).map(|to| {
        let letter = world.make(0, &send_to(chain(to).as_str(), vec![7; 60_000]), &[]).letter(to);
        world.make(to, b"", &[&letter]).letter(0).source
    }));
    // Chains that take nothing have the rest of the room.
    for (to, count) in [(100, 60), (101, 30), (102, 15), (103, 7), (104, 4)] {
        world.mailboxes[0] = sending(&world.mailboxes[0], to, count, LARGE).mailbox;
    }
    let body = send_to(chain(1).as_str(), vec![7; LARGE]).repeat(8);
    let block = Preparation { time_ms: world.mailboxes[0].time_ms, ..world.preparation(0, &body) };
    let prepared = block.with_receipts(&RUNNER, Vec::new(), &|_, _| receipts.clone()).unwrap();
    assert_eq!(prepared.opened.vet_room(), Ok(()));
    assert_eq!(
        prepared.opened.envelope.proofs(),
        40,
        "2,394,980 bytes lack, and each frees 60,052"
    );
    assert_eq!(world.verdict(&world.honest(0, &prepared)), Ok(()));
}
