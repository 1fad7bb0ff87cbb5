//! When a queued block stays with its producer, and when it leaves.

use super::*;

/// A block behind a slow ancestor. So many of the group say that they are busy, and so many others
/// that they are not.
fn behind_a_slow_one(busy: usize, free: usize) -> Play {
    let mut play = Play::new();
    play.view.backlog.is_slow = true;
    assert_eq!(play.until(100), []);
    assert_eq!(play.steps, [(0, Step::AskForRoom(GROUP.into()))]);
    for (place, &backer) in GROUP[..busy + free].iter().enumerate() {
        play.note(Event::Room { backer, is_busy: place < busy });
    }
    play
}

/// Bug 1320.
#[test]
fn a_block_stays_while_most_backers_are_busy_but_not_once_its_parent_is_final() {
    let mut play = behind_a_slow_one(7, 3);
    assert_eq!(play.until(20_000), []);
    assert_eq!(play.machine.state(), State::Waiting);
    let questions = play.times(|step| matches!(step, Step::AskForRoom(_)));
    assert_eq!(questions, [0, 1000], "nobody has two open questions");
    play.view.backlog = Backlog::default();
    assert_eq!(play.until(20_010), [(20_000, vec![10, 11, 12])]);
}

#[test]
fn after_its_parent_is_final_a_block_stays_for_a_while_if_the_busy_cannot_all_lie() {
    let mut play = behind_a_slow_one(7, 3);
    play.view = View { validators: 19, backlog: Backlog::default(), ..play.view };
    assert_eq!(play.until(30_100), [(30_090, vec![10, 11, 12])]);
}

/// The producer sees the same if the five who are busy lie, and the network is healthy.
#[test]
#[should_panic(expected = "a liar is given it")] // Open bug 1320.
fn a_block_stays_while_all_honest_backers_are_busy_although_half_of_its_group_are_lax() {
    let asked = behind_a_slow_one(5, 5).answering(1000, |backer| match backer {
        ..15 => refusal(backer, Code::Busy, 1000),
        _ => Event::Heard(backer),
    });
    assert!(asked.iter().flat_map(|(_, to)| to).all(|&backer| backer < 15), "a liar is given it");
}

#[test]
fn a_block_leaves_once_enough_have_room_and_silence_delays_it_by_a_second() {
    assert_eq!(behind_a_slow_one(5, 5).until(110), [(100, vec![10, 11, 12])]);
    assert_eq!(behind_a_slow_one(0, 5).until(110), [(100, vec![10, 11, 12])]);
    assert_eq!(behind_a_slow_one(5, 0).until(1010), [(1000, vec![10, 11, 12])]);
    let mut play = behind_a_slow_one(10, 0);
    play.until(3000);
    (15..20).for_each(|backer| play.note(Event::Room { backer, is_busy: false }));
    assert_eq!(play.until(3010), [(3000, vec![10, 11, 12])]);
}

/// Bug 1320. Its age does not count, or a chain that is behind could save only one block at a time.
#[test]
fn a_block_that_backers_have_had_for_a_step_holds_its_child_back() {
    let mut parent = Play::new();
    parent.now = 30_000;
    parent.until(34_000);
    assert_eq!(parent.machine.state(), State::HandingIn);
    parent.until(34_100);
    assert_eq!(parent.machine.state(), State::Late);

    let mut child = Play::new();
    child.view.parent = State::Late;
    assert_eq!(child.until(9000), []);
    child.view.parent = State::Saved;
    assert_eq!(child.until(9010), [(9000, vec![10, 11, 12])]);
}

/// Bug 1680.
#[test]
fn only_the_first_of_a_convoy_holds_its_child_until_it_is_taken() {
    for (leads, state) in [(true, State::Waiting), (false, State::HandingIn)] {
        let mut play = Play::new();
        play.view = View { parent: State::Waiting, leads, ..play.view };
        play.until(100);
        assert_eq!(play.machine.state(), State::Waiting);
        play.view.parent = State::HandingIn;
        assert_eq!(play.until(110), [(100, vec![10, 11, 12])]);
        assert_eq!(play.machine.state(), state);
    }
}

/// Bug 1680.
#[test]
fn a_queued_block_has_another_try_once_its_stuck_parent_moves() {
    let mut play = Play::new();
    play.view.parent = State::HandingIn;
    play.answering(1000, |backer| Event::Failed { backer, code: None, retry_after_ms: None });
    assert_eq!(play.machine.state(), State::Waiting);
    play.view.parent = State::Waiting;
    assert_eq!(play.until(2000), []);
    play.view.parent = State::HandingIn;
    assert_eq!(play.until(9000), [(2000, vec![13, 14, 15])]);
}
