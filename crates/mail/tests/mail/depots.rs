//! What validators keep of untaken messages, and what receivers keep of strangers' letters.

use crate::world::*;
use lattice_mail::{Backlog, Depot, Letter, Spares, keepers};
use lattice_protocol::{decode, encode};
use lattice_relay::testing::{Net, chain};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, ops::Range};

const PAYLOAD: usize = 148;
/// What each message takes of a depot's room.
const WEIGHT: usize = 200;

fn payload(number: u64) -> [u8; PAYLOAD] {
    [number as u8; PAYLOAD]
}

fn letter(world: &mut World, to: usize, numbers: Range<u64>) -> Letter {
    let body = numbers.flat_map(|number| send_to(chain(to).as_str(), payload(number)));
    world.make(0, &Vec::from_iter(body), &[]).letter(to)
}

fn letters(world: &mut World) -> Vec<Letter> {
    [0..1, 1..4, 4..8, 8..15, 15..17, 17..18, 18..32, 32..61].map(|it| letter(world, 1, it)).into()
}

fn depot<'a>(newest: &Letter, taken: u64, all: impl IntoIterator<Item = &'a Letter>) -> Depot {
    let mut depot = Depot::default();
    depot.follow(&chain(1), newest.source.clone(), taken);
    all.into_iter().for_each(|letter| depot.add(&chain(1), letter));
    depot
}

fn backlog(depot: &Depot) -> &Backlog {
    &depot.backlogs()[&chain(1)]
}

#[test]
fn the_first_messages_are_kept_and_any_later_run_can_be_proven() {
    let (mut world, mut rng) = (World::new(4, 2), ChaCha8Rng::seed_from_u64(1));
    let all = letters(&mut world);
    let verifies = |it: &Letter| it.verify(&world.net.validator_set, &chain(1)) == Ok(());
    for _ in 0..30 {
        let (taken, fitting) = (rng.random_range(0..61), rng.random_range(36..50));
        let (mut depot, mut order) = (depot(&all[7], taken, []), all.clone());
        order.shuffle(&mut rng);
        for letter in &order {
            depot.add(&chain(1), letter);
            depot.trim(fitting * WEIGHT);
        }
        let (backlog, end) = (backlog(&depot), 61.min(taken + fitting as u64));
        let whole = backlog.letter(0, usize::MAX).unwrap();
        assert!(
            verifies(&whole)
                && whole.messages.iter().eq((taken..end)
                    .map(payload)
                    .collect::<Vec<_>>()
                    .iter()
                    .map(|it| &it[..]))
        );
        assert_eq!((backlog.kept(), backlog.letter(end, usize::MAX)), (end - taken, None));
        assert_eq!(backlog.letter(taken, 0).unwrap().numbers(), taken..taken + 1);
        for old in all.iter().filter(|it| it.numbers().start >= taken) {
            let anchor = backlog.anchor(old.numbers().end).unwrap();
            assert!(verifies(
                &Letter::join([old, &anchor], &anchor.source, old.numbers()).unwrap()
            ));
        }
    }
}

#[test]
fn hashes_beyond_their_room_grow_coarser() {
    let mut world = World::new(4, 2);
    let all = [0..1000, 1000..1999].map(|it| letter(&mut world, 1, it));
    let (mut depot, room) = (depot(&all[1], 0, &all), 60 * WEIGHT);
    depot.trim(room);
    let provable = Vec::from_iter((61..1984).filter(|end| backlog(&depot).anchor(*end).is_some()));
    assert_eq!(provable, Vec::from_iter((64..1984).step_by(32)));
    assert!(encode(&depot).len() < room + room / 4 + encode(&all[1].source).len() + 100);
}

#[test]
fn receivers_share_a_senders_room_and_give_it_back() {
    let mut world = World::new(4, 4);
    let all =
        [(1, 100), (2, 100), (3, 4)].map(|(to, count)| (to, letter(&mut world, to, 0..count)));
    let mut depot = Depot::default();
    for (to, letter) in &all {
        depot.follow(&chain(*to), letter.source.clone(), 0);
        depot.add(&chain(*to), letter);
        depot.trim(50 * WEIGHT);
    }
    assert_eq!(Vec::from_iter(depot.backlogs().values().map(Backlog::kept)), [23, 23, 4]);
    all.iter().for_each(|(to, it)| depot.follow(&chain(*to), it.source.clone(), it.source.sent()));
    assert_eq!(depot, Depot::default());
}

#[test]
fn an_older_copy_fills_a_gap_and_no_changed_one_adds_anything_false() {
    let mut world = World::new(4, 2);
    let all = [0..3, 3..5, 5..7].map(|it| letter(&mut world, 1, it));
    let (own, mut copy) = (depot(&all[2], 0, &all[2..]), depot(&all[1], 0, &all[..2]));
    copy.trim(usize::MAX);
    let after = |copy| {
        let mut own = own.clone();
        own.adopt(copy);
        own.trim(usize::MAX);
        own
    };
    let truth = backlog(&after(copy.clone())).letter(0, usize::MAX).unwrap();
    assert_eq!(truth, Letter::join(&all, &all[2].source, 0..7).unwrap());
    let bytes = encode(&copy);
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        let Ok(changed) = decode(&changed) else { continue };
        let depot = after(changed);
        assert_eq!(backlog(&depot).letter(5, usize::MAX), Some(truth.only(5..7)), "byte {at}");
        for letter in (0..5).filter_map(|first| backlog(&depot).letter(first, usize::MAX)) {
            assert_eq!(letter, truth.only(letter.numbers()), "byte {at}");
        }
    }
}

#[test]
fn twenty_validators_keep_each_sender_and_all_of_a_small_network() {
    let of = |net: &Net, index| BTreeSet::from_iter(keepers(&net.validator_set, &chain(index)));
    assert_eq!(of(&Net::new(4, 0), 0), BTreeSet::from([0, 1, 2, 3]));
    let (large, mut duties) = (Net::new(40, 0), [0; 40]);
    for all in (0..400).map(|index| of(&large, index)) {
        assert_eq!(all.len(), 20);
        all.into_iter().for_each(|keeper| duties[usize::from(keeper)] += 1);
    }
    assert!(duties.iter().all(|count| (140..260).contains(count)), "{duties:?}");
}

#[test]
fn a_stranger_who_fills_the_spare_room_pushes_out_only_its_own_last_letters() {
    let (mut spares, room) = (Spares::default(), 10 * 4096);
    let mut fill = |from, count| {
        let mut pushed_out = Vec::new();
        for number in 0..count {
            if spares.has_room(&chain(from), room) {
                spares.add(chain(from), number..number + 1, 1);
                pushed_out.extend(spares.make_room(room));
            }
        }
        pushed_out
    };
    assert_eq!(fill(0, 100), []);
    assert_eq!(fill(1, 2), [(chain(0), 9..10), (chain(0), 8..9)]);
    assert!(fill(2, 100).iter().all(|(from, _)| *from == chain(0)));
    assert_eq!((spares.bytes(), spares.with(&chain(1), 1)), (room, Some(1..2)));
    assert_eq!(spares.prune(|from| u64::from(*from == chain(1))), [(chain(1), 0..1)]);
}

#[test]
fn no_spare_letter_hides_another() {
    let mut spares = Spares::default();
    let mut add =
        |numbers| Vec::from_iter(spares.add(chain(0), numbers, 1).into_iter().map(|it| it.1));
    assert!([3..5, 3..5, 6..12, 20..21].map(&mut add).iter().all(Vec::is_empty));
    assert_eq!([add(0..10), add(7..9), add(0..11)], [3..5, 7..9, 0..10].map(|it| vec![it]));
    let found = [0, 5, 11, 12, 21].map(|least| spares.next(&chain(0), least));
    assert_eq!(found, [Some(0..11), Some(0..11), Some(6..12), Some(20..21), None]);
    assert_eq!(spares.bytes(), 3 * 4096);
}
