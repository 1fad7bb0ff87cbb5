//! Any run of messages is proven by any later log.

use crate::world::*;
use lattice_mail::{Lacks, Letter, Pile};
use lattice_relay::testing::chain;

/// 37 messages, each of which is its own number.
fn letters(world: &mut World) -> Vec<Letter> {
    let block = |numbers: std::ops::Range<u8>| {
        world
            .make(0, &Vec::from_iter(numbers.flat_map(|number| send_to("chain-1", [number]))), &[])
            .letter(1)
    };
    [0..1, 1..4, 4..8, 8..15, 15..17, 17..18, 18..32, 32..37].map(block).into()
}

#[test]
fn every_run_verifies_under_the_first_and_the_last_proof_that_has_it() {
    let mut world = World::new(4, 2);
    let all = letters(&mut world);
    let pile = &piles(&all)[&chain(0)];
    for numbers in (0..37).flat_map(|start| (start + 1..=37).map(move |end| start..end)) {
        let soonest = pile.letter(numbers.clone(), &(1..=1)).unwrap();
        for letter in [soonest, Letter::join(&all, &all[7].source, numbers.clone()).unwrap()] {
            assert_eq!(letter.verify(&world.net.validator_set, &chain(1)), Ok(()));
            assert!(letter.messages.iter().map(|it| u64::from(it[0])).eq(numbers.clone()));
        }
    }
}

#[test]
fn a_few_later_letters_bridge_any_backlog() {
    let mut world = World::new(4, 2);
    let all = letters(&mut world);
    for old in &all {
        let mut known = vec![old];
        while let Err(Lacks(number)) =
            Letter::join(known.iter().copied(), &all[7].source, old.numbers())
        {
            known.extend(all.iter().find(|letter| letter.numbers().contains(&number)));
            assert!(known.len() <= 5);
        }
        let renewed = Letter::join(known, &all[7].source, old.numbers()).unwrap();
        assert_eq!(renewed.verify(&world.net.validator_set, &chain(1)), Ok(()));
    }
}

#[test]
fn a_pile_keeps_each_message_once_within_its_room_and_across_gaps() {
    let mut world = World::new(4, 2);
    let all = letters(&mut world);
    let (whole, mut pile) = (Letter::join(&all, &all[7].source, 0..37).unwrap(), Pile::default());
    let mut add = |letter, first, room| pile.add(letter, first, room).map(|part| part.numbers());
    assert_eq!(add(&all[3], 10, 1), Some(10..11));
    assert_eq!(add(&all[3], 10, 1), None);
    assert_eq!(add(&all[6], 2, usize::MAX), Some(18..32));
    let filled = Vec::from_iter(std::iter::from_fn(|| add(&whole, 2, usize::MAX)));
    assert_eq!(filled, [2..10, 11..18, 32..37]);
    assert_eq!([0, 2, 20, 37, 40].map(|first| pile.lacks(first)), [0, 37, 37, 37, 40]);
    assert_eq!(pile.letter(5..30, &(1..=1)), Some(whole.only(5..30)));
    assert_eq!((pile.letter(1..3, &(1..=1)), pile.letter(36..38, &(1..=1))), (None, None));
    assert_eq!(pile.prune(17), [2, 10]);
    assert_eq!((pile.prune(37), pile.bytes()), (vec![11, 18, 32], 0));
}
