//! When a queued block stays with its producer, and when it leaves.

use super::*;

/// Bug 1320. No backer's word comes into it, so it does not matter how many are lax.
#[test]
fn a_block_stays_until_it_has_a_grant_and_then_leaves_at_once() {
    let mut play = Play::new();
    play.view.awaits_turn = true;
    assert_eq!(play.until(90_000), []);
    assert_eq!(play.machine.state(), State::Waiting);
    play.view.awaits_turn = false;
    assert_eq!(play.until(90_010), [(90_000, vec![10, 11, 12])]);
}

/// Bug 1320.
#[test]
fn a_block_that_a_shortage_overtakes_goes_on_only_if_a_backer_has_taken_it() {
    for is_taken in [false, true] {
        let mut play = Play::new();
        assert_eq!(play.until(10), [(0, vec![10, 11, 12])]);
        is_taken.then(|| play.note(Event::Heard(10)));
        (10..13).for_each(|backer| play.note(refusal(backer, Code::Busy, 500)));
        play.view.awaits_turn = true;
        assert_eq!(play.until(9000).is_empty(), !is_taken);
    }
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
