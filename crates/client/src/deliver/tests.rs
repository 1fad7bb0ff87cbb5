use super::{
    lineage::Fate,
    plan::{DeliveryStep, Plan, Timeouts},
};
use crate::Code;
use std::time::Duration;

const GROUP: [u16; 10] = [10, 11, 12, 13, 14, 15, 16, 17, 18, 19];

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

/// A plan, played forward in steps of 10 ms.
struct Play {
    plan: Plan,
    now: u64,
    parent: Fate,
    frozen: Vec<u16>,
    steps: Vec<(u64, DeliveryStep)>,
}

impl Play {
    fn new() -> Self {
        let timeout = Timeouts { silence: ms(200), saving: ms(1000), including: ms(800) };
        let (frozen, steps) = (Vec::new(), Vec::new());
        Self { plan: Plan::new(timeout), now: 0, parent: Fate::Final, frozen, steps }
    }

    /// Whom it asks, and when, before `end`. Backers that are not frozen send heartbeats.
    fn until(&mut self, end: u64) -> Vec<(u64, Vec<u16>)> {
        let seen = self.steps.len();
        while self.now < end {
            for backer in GROUP.into_iter().filter(|backer| !self.frozen.contains(backer)) {
                self.plan.heard(backer, ms(self.now));
            }
            let steps = self.plan.step(&GROUP, self.parent, ms(self.now));
            self.steps.extend(steps.into_iter().map(|step| (self.now, step)));
            self.now += 10;
        }
        let asked = self.steps[seen..].iter().filter_map(|(at, step)| match step {
            DeliveryStep::HandIn { to, .. } => Some((*at, to.clone())),
            _ => None,
        });
        asked.collect()
    }

    fn fail(&mut self, backer: u16, code: Option<Code>, retry_after: Option<u64>) {
        self.plan.failed(backer, code, retry_after.map(ms), ms(self.now));
    }

    fn times(&self, wanted: &DeliveryStep) -> Vec<u64> {
        self.steps.iter().filter(|(_, step)| step == wanted).map(|(at, _)| *at).collect()
    }
}

#[test]
fn a_dead_backer_is_replaced_at_once_and_a_frozen_one_soon() {
    let mut play = Play::new();
    play.frozen = vec![11];
    assert_eq!(play.until(10), [(0, vec![10, 11, 12])]);
    play.fail(10, None, None);
    assert_eq!(play.until(900), [(10, vec![13]), (200, vec![14])]);
    assert_eq!(play.times(&DeliveryStep::Frozen(11)), [200]);
    let last = DeliveryStep::HandIn { to: vec![14], team: vec![12, 13, 14] };
    assert_eq!(play.times(&last), [200], "only those at work share the spreading");
}

#[test]
fn backers_that_only_pretend_to_work_are_outnumbered() {
    let asked = Play::new().until(60_000);
    let wider =
        [(1000, vec![13, 14]), (2000, vec![15, 16]), (3000, vec![17, 18]), (5000, vec![19])];
    assert_eq!(asked[1..], wider);
}

#[test]
fn a_block_behind_an_unsaved_parent_is_not_widened() {
    let mut play = Play::new();
    play.parent = Fate::Unsaved;
    assert_eq!(play.until(5000).len(), 1);
    play.parent = Fate::Saved;
    assert_eq!(play.until(5010), [(5000, vec![13, 14])]);
}

#[test]
fn busy_backers_are_left_alone_for_as_long_as_they_ask() {
    let mut play = Play::new();
    let mut asked = Vec::new();
    while play.now < 20_000 {
        for (at, to) in play.until(play.now + 10) {
            to.iter().for_each(|&backer| play.fail(backer, Some(Code::Busy), Some(4000)));
            asked.extend(to.into_iter().map(|backer| (backer, at)));
        }
    }
    asked.sort_unstable();
    assert!(asked.len() > GROUP.len(), "it never gives up");
    assert!(asked.windows(2).all(|pair| pair[0].0 != pair[1].0 || pair[1].1 >= pair[0].1 + 4000));
}

/// Plays a network that refuses the block until `open_ms`. Gives the hand-ins after that.
fn wait_for_a_turn(play: &mut Play, open_ms: u64) -> Vec<(u64, Vec<u16>)> {
    while play.now < open_ms {
        for (_, to) in play.until(play.now + 10) {
            to.iter().for_each(|&backer| play.fail(backer, Some(Code::Busy), Some(500)));
        }
    }
    play.until(open_ms + 900)
}

#[test]
fn a_turn_is_taken_within_the_time_to_retry_and_by_three_backers_only() {
    for open_ms in (9000..12_000).step_by(130) {
        let asked = wait_for_a_turn(&mut Play::new(), open_ms);
        let [(at, to)] = &asked[..] else { panic!("{asked:?} after {open_ms} ms") };
        assert!(*at <= open_ms + 500 && to.len() == 3, "{asked:?} after {open_ms} ms");
    }
}

#[test]
fn once_one_backer_has_taken_a_block_the_busy_are_replaced_at_once() {
    let mut play = Play::new();
    play.until(20);
    // Its next heartbeat is a while off.
    play.frozen = vec![12];
    [10, 11].into_iter().for_each(|backer| play.fail(backer, Some(Code::Busy), Some(500)));
    assert!(!play.plan.is_overloaded(GROUP.len()));
    assert_eq!(play.until(300), [(20, vec![13, 14])]);
}

#[test]
fn one_backer_can_neither_pause_a_delivery_nor_start_an_diagnosis() {
    for code in [Code::Busy, Code::UnknownChain, Code::AlreadyIncluded] {
        let mut play = Play::new();
        play.until(10);
        play.fail(10, Some(code), Some(u64::MAX));
        assert_eq!(play.until(900), [(10, vec![13])], "{code:?}");
        assert_eq!(play.times(&DeliveryStep::Inquire), [0; 0]);
    }
}

#[test]
fn a_saved_block_is_nudged_and_sent_again_only_once_it_has_lapsed() {
    let mut play = Play::new();
    play.parent = Fate::Saved;
    play.until(100);
    GROUP.into_iter().for_each(|backer| play.plan.saved(backer, ms(100)));
    assert_eq!(play.until(3000), []);
    play.parent = Fate::Included;
    assert_eq!(play.until(11_500), []);
    assert_eq!(play.times(&DeliveryStep::Rebroadcast), [3790, 4590, 6190, 7790, 10_990]);
    assert_eq!(play.until(60_000), []);
    [1, 2].into_iter().for_each(|witness| play.plan.lapsed(witness, ms(60_000)));
    assert_eq!(play.until(60_010), [(60_000, vec![13, 14, 15])]);
}

#[test]
fn false_witnesses_do_not_stop_the_hand_ins() {
    let mut play = Play::new();
    play.until(10);
    [10, 11, 12].into_iter().for_each(|liar| play.fail(liar, Some(Code::AlreadyIncluded), None));
    let asked = play.until(3000);
    assert_eq!(asked.first().map(|(_, to)| &to[..]), Some(&[13, 14, 15][..]));
}

#[test]
fn a_block_that_two_backers_saved_without_the_third_is_nudged_at_once() {
    let mut play = Play::new();
    play.until(100);
    [10, 11].into_iter().for_each(|backer| play.plan.saved(backer, ms(100)));
    play.until(1000);
    assert_eq!(play.times(&DeliveryStep::Rebroadcast), [150, 900]);
    assert_eq!(play.times(&DeliveryStep::Neglected), [900]);
}

#[test]
fn in_an_outage_only_the_oldest_block_knocks() {
    let (mut parent, mut child) = (Play::new(), Play::new());
    parent.frozen = GROUP.into();
    parent.until(10);
    assert!(!parent.plan.is_blocked());
    [10, 11, 12]
        .into_iter()
        .for_each(|backer| parent.fail(backer, Some(Code::NotSynced), Some(1000)));
    parent.until(20);
    assert!(parent.plan.is_blocked());
    child.parent = Fate::Blocked;
    assert_eq!(child.until(60_000), []);

    parent.frozen.clear();
    parent.until(30);
    assert!(!parent.plan.is_blocked());
    child.parent = Fate::Unsaved;
    assert_eq!(child.until(60_010), [(60_000, vec![10, 11, 12])]);
}

#[test]
fn a_child_leaves_scarce_room_to_its_parent() {
    let mut play = Play::new();
    play.parent = Fate::Unsaved;
    play.until(10);
    [10, 11, 12].into_iter().for_each(|backer| play.fail(backer, Some(Code::Busy), Some(500)));
    assert_eq!(play.until(9000), []);
    play.parent = Fate::Saved;
    assert_eq!(play.until(9010), [(9000, vec![13, 14, 15])]);
}

#[test]
fn a_lapsed_candidate_is_handed_in_again_while_its_parent_is_still_waiting() {
    let mut play = Play::new();
    play.parent = Fate::Saved;
    play.until(100);
    (10..13).for_each(|backer| play.plan.saved(backer, ms(100)));
    assert!(play.until(4200).is_empty());
    assert!(play.steps.iter().any(|(_, step)| *step == DeliveryStep::Rebroadcast));
    play.plan.lapsed(1, ms(4200));
    assert!(play.until(4300).is_empty(), "one may be lying");
    play.plan.lapsed(2, ms(4300));
    assert_eq!(play.until(4400).len(), 1);
}

#[test]
fn two_false_witnesses_do_not_keep_a_lapsed_block_from_being_sent_again() {
    let mut play = Play::new();
    play.until(100);
    (10..13).for_each(|backer| play.plan.saved(backer, ms(100)));
    [1, 2].into_iter().for_each(|liar| play.plan.included(liar));
    [3, 4].into_iter().for_each(|witness| play.plan.lapsed(witness, ms(100)));
    assert_eq!(play.until(20_500), [(20_100, vec![13, 14, 15])]);
}

#[test]
fn backers_that_are_only_slow_to_be_heard_are_not_outnumbered() {
    let mut play = Play::new();
    play.frozen = GROUP.into();
    let mut asked = play.until(500);
    play.frozen.clear();
    asked.extend(play.until(7000));
    assert_eq!(asked, [(0, vec![10, 11, 12]), (200, vec![13, 14, 15])]);
}
