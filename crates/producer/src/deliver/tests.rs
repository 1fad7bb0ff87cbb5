mod holding;

use super::machine::{Backlog, Event, Machine, State, Step, View};
use crate::deliver::Config;
use lattice_http::Code;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::collections::BTreeSet;

const GROUP: [u16; 10] = [10, 11, 12, 13, 14, 15, 16, 17, 18, 19];

/// A machine, played forward in steps of 10 ms. A block is overdue after a second.
struct Play {
    machine: Machine,
    view: View<'static>,
    rng: StdRng,
    now: u64,
    frozen: Vec<u16>,
    steps: Vec<(u64, Step)>,
}

impl Play {
    fn new() -> Self {
        let parent = State::Included;
        Self {
            machine: Machine::new(Config::default()),
            view: View {
                validators: 600,
                group: &GROUP,
                backers: 3,
                parent,
                backlog: Backlog::default(),
                round_trip_ms: 0,
                saving_ms: 250,
                upload_ms: 0,
                leads: true,
                awaits_turn: false,
                is_small: false,
            },
            rng: StdRng::seed_from_u64(0),
            now: 0,
            frozen: Vec::new(),
            steps: Vec::new(),
        }
    }

    /// One whose first three backers gave their certificates at 100 ms.
    fn saved() -> Self {
        let mut play = Self::new();
        play.until(100);
        (10..13).for_each(|backer| play.note(Event::Saved(backer)));
        play
    }

    /// Whom it asks, and when, before `end`. Backers that are not frozen send heartbeats.
    fn until(&mut self, end: u64) -> Vec<(u64, Vec<u16>)> {
        let seen = self.steps.len();
        while self.now < end {
            for backer in GROUP.into_iter().filter(|backer| !self.frozen.contains(backer)) {
                self.machine.note(Event::Heard(backer), self.now);
            }
            let steps = self.machine.step(self.view, self.now, &mut self.rng);
            self.steps.extend(steps.into_iter().map(|step| (self.now, step)));
            self.now += 10;
        }
        let asked = self.steps[seen..].iter().filter_map(|(at, step)| match step {
            Step::HandIn { to, .. } => Some((*at, to.clone())),
            _ => None,
        });
        asked.collect()
    }

    /// The same, while each backer answers at once.
    fn answering(&mut self, end: u64, answer: impl Fn(u16) -> Event) -> Vec<(u64, Vec<u16>)> {
        let mut asked = Vec::new();
        while self.now < end {
            for (at, to) in self.until(self.now + 10) {
                to.iter().for_each(|&backer| self.note(answer(backer)));
                asked.push((at, to));
            }
        }
        asked
    }

    fn note(&mut self, event: Event) {
        self.machine.note(event, self.now);
    }

    fn times(&self, is_wanted: impl Fn(&Step) -> bool) -> Vec<u64> {
        self.steps.iter().filter(|(_, step)| is_wanted(step)).map(|(at, _)| *at).collect()
    }

    fn offers(&self) -> Vec<u64> {
        self.times(|step| matches!(step, Step::Offer(_)))
    }
}

fn refusal(backer: u16, code: Code, retry_after_ms: u64) -> Event {
    Event::Failed { backer, code: Some(code), retry_after_ms: Some(retry_after_ms) }
}

#[test]
fn a_dead_backer_is_replaced_at_once_and_a_frozen_one_soon() {
    let mut play = Play::new();
    play.frozen = vec![11];
    assert_eq!(play.until(10), [(0, vec![10, 11, 12])]);
    play.note(Event::Failed { backer: 10, code: None, retry_after_ms: None });
    assert_eq!(play.until(900), [(10, vec![13]), (250, vec![14])]);
    assert_eq!(play.times(|step| *step == Step::Avoid(11)), [250]);
    let last = Step::HandIn { to: vec![14], team: vec![12, 13, 14] };
    assert_eq!(play.times(|step| *step == last), [250], "only those at work share the spreading");
}

#[test]
fn backers_that_only_pretend_to_work_are_outnumbered_and_nobody_gets_a_second_copy() {
    let mut play = Play::new();
    let asked = play.until(60_000);
    let wider =
        [(1000, vec![13, 14]), (2000, vec![15, 16]), (4000, vec![17, 18]), (6000, vec![19])];
    assert_eq!(asked[1..], wider);
    assert_eq!(play.times(|step| *step == Step::Avoid(10))[0], 1000);
}

#[test]
fn no_measurement_puts_the_next_backers_off_beyond_the_cap() {
    let mut play = Play::new();
    (play.view.saving_ms, play.view.round_trip_ms) = (3_600_000, 3_600_000);
    let times: Vec<_> = play.until(60_000).into_iter().map(|(at, _)| at).collect();
    assert_eq!(times, [0, 4000, 8000, 12_000, 16_000]);
}

#[test]
fn backers_that_are_only_slow_to_be_heard_are_replaced_ever_more_slowly() {
    let mut play = Play::new();
    (play.frozen, play.view.saving_ms) = (GROUP.into(), 2000);
    let mut asked = play.until(700);
    play.frozen.clear();
    asked.extend(play.until(4000));
    assert_eq!(asked, [(0, vec![10, 11, 12]), (250, vec![13, 14, 15])]);
}

#[test]
fn a_busy_backer_is_left_alone_for_as_long_as_it_asks_up_to_the_cap() {
    for (asked_ms, rest_ms) in [(0, 250), (3000, 3000), (u64::MAX, 4000)] {
        let asked = Play::new().answering(20_000, |backer| refusal(backer, Code::Busy, asked_ms));
        for backer in GROUP {
            let own: Vec<_> = asked.iter().filter(|(_, to)| to.contains(&backer)).collect();
            assert!(own.len() >= 5, "it never gives up");
            let is_kept = |gap_ms| (rest_ms..rest_ms + 50).contains(&gap_ms);
            assert!(own.windows(2).all(|pair| is_kept(pair[1].0 - pair[0].0)), "{own:?}");
        }
    }
}

#[test]
fn a_block_that_one_backer_has_taken_asks_the_busy_again_sooner() {
    let mut play = Play::new();
    play.view.group = &GROUP[..3];
    play.until(20);
    [10, 11].into_iter().for_each(|backer| play.note(refusal(backer, Code::Busy, 3000)));
    assert_eq!(play.until(900), [(270, vec![10, 11])]);
}

#[test]
fn a_turn_is_taken_within_the_time_to_retry_and_by_three_backers_only() {
    for open_ms in (9000..12_000).step_by(130) {
        let mut play = Play::new();
        play.answering(open_ms, |backer| refusal(backer, Code::Busy, 500));
        let asked = play.until(open_ms + 900);
        assert_eq!(asked.iter().flat_map(|(_, to)| to).count(), 3, "{asked:?} after {open_ms} ms");
        assert!(asked.iter().all(|(at, _)| *at <= open_ms + 500), "{asked:?} after {open_ms} ms");
    }
}

#[test]
fn no_refusal_pauses_the_hand_ins_and_one_starts_no_inquiry() {
    for code in [Code::Busy, Code::UnknownChain, Code::AlreadyIncluded, Code::TooSlow] {
        let mut play = Play::new();
        play.until(10);
        play.note(refusal(10, code, u64::MAX));
        assert_eq!(play.until(900), [(10, vec![13])], "{code:?}");
        assert_eq!(play.times(|step| *step == Step::Inquire), [0; 0]);
        (11..14).for_each(|liar| play.note(refusal(liar, code, u64::MAX)));
        assert_eq!(play.until(910), [(900, vec![14, 15, 16])], "{code:?}");
    }
}

#[test]
fn objections_hasten_inquiries_at_a_bounded_rate_and_nothing_stops_them() {
    let mut play = Play::new();
    play.answering(12_000, |backer| refusal(backer, Code::NotBacker, 0));
    assert_eq!(play.times(|step| *step == Step::Inquire), [250, 750, 1750, 3750, 7750, 11_750]);

    let mut play = Play::saved();
    [1, 2].into_iter().for_each(|liar| play.note(Event::Included(liar)));
    play.until(25_000);
    assert_eq!(play.times(|step| *step == Step::Inquire), [12_000, 24_000]);
}

#[test]
fn a_backer_that_is_alone_gets_partners_once_unless_one_signs_meanwhile() {
    for is_joined in [false, true] {
        let mut play = Play::new();
        play.view.saving_ms = 2000;
        play.until(500);
        play.note(Event::Alone(10));
        assert_eq!(play.until(700), []);
        play.note(if is_joined { Event::Saved(11) } else { Event::Alone(11) });
        let expected = if is_joined { vec![] } else { vec![(750, vec![13, 14, 15])] };
        assert_eq!(play.until(3900), expected);
        assert_eq!(play.times(|step| *step == Step::Avoid(10)), [0; 0]);
        assert_eq!(play.times(|step| *step == Step::Avoid(12)).len(), usize::from(!is_joined));
    }
}

#[test]
fn a_child_leaves_scarce_room_to_its_parent() {
    let mut play = Play::new();
    play.view.parent = State::HandingIn;
    let asked = play.answering(9000, |backer| refusal(backer, Code::Busy, 500));
    assert_eq!(asked, [(0, vec![10, 11, 12])]);
    play.view.parent = State::Saved;
    assert_eq!(play.until(9010), [(9000, vec![13, 14, 15])]);
}

#[test]
fn a_child_that_was_overdue_behind_its_parent_brings_others_in_at_once() {
    let mut play = Play::new();
    play.view.parent = State::HandingIn;
    assert_eq!(play.until(9000), [(0, vec![10, 11, 12])]);
    play.view.parent = State::Saved;
    assert_eq!(play.until(9900), [(9000, vec![13, 14])]);
}

#[test]
fn a_child_is_not_handed_in_until_two_backers_have_taken_a_parent_that_many_were_too_busy_for() {
    let mut parent = Play::new();
    let states = [10, 10, 11, 12, 13, 14, 15, 16].map(|backer| {
        parent.note(refusal(backer, Code::Busy, 500));
        parent.machine.state()
    });
    assert_eq!(states[6..], [State::HandingIn, State::Waiting], "a few liars put off nothing");

    let mut child = Play::new();
    child.view.parent = State::Waiting;
    assert_eq!(child.until(9000), []);
    assert_eq!(child.machine.state(), State::Waiting, "so that its own child does not follow yet");
    child.view.parent = State::HandingIn;
    assert_eq!(child.until(9010), [(9000, vec![10, 11, 12])]);
    child.until(9020);
    assert_eq!(child.machine.state(), State::HandingIn);
}

#[test]
fn a_queued_block_whose_one_try_met_only_busy_backers_holds_its_child_back() {
    let mut play = Play::new();
    play.view.parent = State::HandingIn;
    assert_eq!(play.until(10), [(0, vec![10, 11, 12])]);
    let states = [10, 11, 12].map(|backer| {
        play.note(refusal(backer, Code::Busy, 500));
        play.machine.state()
    });
    assert_eq!(states, [State::HandingIn, State::HandingIn, State::Waiting]);
    play.view.parent = State::Saved;
    assert_eq!(play.until(30), [(10, vec![13, 14, 15])]);
    assert_eq!(play.machine.state(), State::HandingIn);
}

#[test]
fn a_saved_block_is_offered_to_others_again_and_again() {
    let mut play = Play::saved();
    assert_eq!(play.until(12_000), []);
    assert_eq!(play.offers(), [1100, 3100, 7100, 11_100]);
    let offered = play.steps.iter().flat_map(|(_, step)| match step {
        Step::Offer(to) => to.clone(),
        _ => Vec::new(),
    });
    assert_eq!(offered.collect::<BTreeSet<_>>().len(), 12);
}

#[test]
fn a_block_that_two_backers_saved_without_the_third_is_offered_sooner() {
    let mut play = Play::new();
    play.until(100);
    [10, 11].into_iter().for_each(|backer| play.note(Event::Saved(backer)));
    play.until(1000);
    assert_eq!(play.offers(), [600]);
}

#[test]
fn a_saved_block_is_handed_in_again_whatever_anybody_says() {
    for parent in [State::Saved, State::Included] {
        let mut play = Play::saved();
        play.view.parent = parent;
        (0..600).for_each(|liar| play.note(Event::Included(liar)));
        let asked = play.answering(21_000, |backer| refusal(backer, Code::AlreadyIncluded, 0));
        let again = [(12_100, vec![13, 14, 15]), (16_100, vec![16, 17]), (20_100, vec![18, 19])];
        assert_eq!(asked, again);
        assert_eq!(play.offers(), [4100, 8100, 12_100, 16_100, 20_100]);
    }
}

#[test]
fn claims_that_it_has_lapsed_hasten_a_hand_in_at_a_bounded_rate() {
    let mut play = Play::saved();
    [1, 2].into_iter().for_each(|liar| play.note(Event::Included(liar)));
    play.note(Event::Lapsed(3));
    assert_eq!(play.until(1000), [], "one may be lying");
    let mut times = Vec::new();
    while play.now < 10_000 {
        [3, 4].into_iter().for_each(|witness| play.note(Event::Lapsed(witness)));
        times.extend(play.answering(play.now + 10, Event::Saved).into_iter().map(|(at, _)| at));
    }
    assert_eq!(times, [1000, 5000, 9000]);
}

/// Two backers are honest, and at work once asked. The others say anything at any time. The machine
/// is stepped only when it is told something or has asked to be woken, as its owners do.
#[test]
fn eight_liars_in_a_group_of_ten_cannot_keep_the_honest_two_waiting_beyond_four_caps() {
    let codes = [Code::Busy, Code::AlreadyIncluded, Code::TooSlow, Code::NotSynced, Code::Stale];
    for seed in 0..500 {
        let Play { mut machine, mut view, .. } = Play::new();
        let rng = &mut StdRng::seed_from_u64(seed);
        (view.saving_ms, view.round_trip_ms) =
            (rng.random_range(0..9000), rng.random_range(0..2000));
        view.parent = [State::Saved, State::Included][seed as usize % 2];
        let (mut now, mut open) = (0, BTreeSet::new());
        let gap_ms = rng.random_range(10..9000);
        while !(open.contains(&18) && open.contains(&19)) {
            assert!(now <= 16_000, "seed {seed}");
            for step in machine.step(view, now, rng) {
                if let Step::HandIn { to, .. } = step {
                    assert!(to.into_iter().all(|backer| open.insert(backer)), "a second copy");
                }
            }
            now = machine.wake_ms().min(now + rng.random_range(1..gap_ms));
            let liar = rng.random_range(10..18);
            let event = match rng.random_range(0..9) {
                0 => Event::Included(liar),
                1 => Event::Lapsed(liar),
                2 if open.remove(&liar) => {
                    refusal(liar, codes[rng.random_range(0..5)], rng.random_range(0..9000))
                }
                _ => Event::Heard(liar),
            };
            machine.note(event, now);
        }
    }
}

/// How many copies each block of a queue sends, if all fall due at once. A block is saved when its
/// turn has lasted `turn_ms`, which is told how many have been sent. Returns when the last was, too.
fn queue(turn_ms: impl Fn(usize) -> u64) -> (Vec<usize>, u64) {
    uneven_queue(|_, sent| turn_ms(sent))
}

/// The same, but `turn_ms` is first told the block's place in the queue.
fn uneven_queue(turn_ms: impl Fn(usize, usize) -> u64) -> (Vec<usize>, u64) {
    queue_of(false, turn_ms)
}

fn queue_of(is_small: bool, turn_ms: impl Fn(usize, usize) -> u64) -> (Vec<usize>, u64) {
    let (mut backlog, mut began_ms, mut copies) = (Backlog::default(), 10, Vec::new());
    for place in 0..16 {
        let mut play = Play::new();
        let sent_until = |play: &mut Play, end| -> usize {
            play.until(end).iter().map(|(_, to)| to.len()).sum()
        };
        play.view = View { parent: State::HandingIn, saving_ms: 4000, is_small, ..play.view };
        let mut sent = sent_until(&mut play, began_ms);
        (play.view.parent, play.view.backlog) = (State::Saved, backlog);
        while play.now < began_ms + turn_ms(place, sent) {
            let end = play.now + 10;
            sent += sent_until(&mut play, end);
        }
        play.note(Event::Saved(10));
        (backlog, began_ms) = (play.machine.backlog(), play.now);
        copies.push(sent);
    }
    (copies, began_ms)
}

/// Liars give way only when everybody has been asked, so no record of who was quick can help.
#[test]
fn however_long_liars_make_a_turn_they_cost_a_queue_only_four_steps() {
    for liars_ms in [1000, 2000, 3900, 4100, 7900, 11_900, 100_000] {
        let (_, last_ms) = queue(|sent| if sent < GROUP.len() { liars_ms } else { 500 });
        assert!(last_ms <= 16_010 + 16 * 500, "{liars_ms}: {last_ms}");
    }
}

/// Even the honest backers need 5 s for the sixth block, which must not pass for congestion.
#[test]
fn one_slow_block_does_not_leave_the_rest_of_its_queue_to_liars() {
    let (_, last_ms) = uneven_queue(|place, sent| match place {
        5 => 5000,
        _ if sent < GROUP.len() => 3900,
        _ => 500,
    });
    assert!(last_ms <= 16_010 + 16 * 500 + 5000, "the waits add up: {last_ms} ms");
}

/// When the last block is saved, if the `slow` ones take `slow_ms` whoever is asked.
fn among_liars(liars_ms: u64, slow: &[usize], slow_ms: u64) -> u64 {
    let turn_ms = |place, sent| match place {
        _ if slow.contains(&place) => slow_ms,
        _ if sent < GROUP.len() => liars_ms,
        _ => 500,
    };
    uneven_queue(turn_ms).1
}

#[test]
fn outages_cost_a_queue_among_liars_only_their_own_length_wherever_they_fall() {
    for (liars_ms, slow_ms) in [(3900, 5000), (3900, 30_000), (7900, 5000), (100_000, 30_000)] {
        for first in 0..14 {
            let last_ms = among_liars(liars_ms, &[first, first + 2], slow_ms);
            let most_ms = 16_010 + 16 * 500 + 2 * slow_ms;
            assert!(last_ms <= most_ms, "{liars_ms}, {slow_ms}, {first}: {last_ms}");
        }
    }
}

#[test]
fn a_queue_that_took_itself_for_congested_tries_again() {
    let last_ms = among_liars(11_900, &[5, 6], 5000);
    assert!(last_ms <= 16_010 + 16 * 500 + 2 * 5000 + 48_000, "{last_ms}");
}

/// Until it tries again, the producer sees just what it would see in a congested network.
#[test]
#[should_panic(expected = "the waits add up")] // Open bug 39.
fn two_slow_blocks_in_a_row_do_not_leave_the_next_to_liars() {
    let last_ms = among_liars(3900, &[5, 6], 5000);
    assert!(last_ms <= 16_010 + 16 * 500 + 2 * 5000, "the waits add up: {last_ms} ms");
}

/// Bug 39.
#[test]
fn no_run_of_slow_blocks_leaves_a_queue_of_small_ones_to_liars() {
    for (first, count) in [(3, 2), (4, 2), (5, 2), (4, 6)] {
        let (_, last_ms) = queue_of(true, |place, sent| match place {
            _ if (first..first + count).contains(&place) => 5000,
            _ if sent < GROUP.len() => 3900,
            _ => 500,
        });
        let most_ms = 16_010 + 16 * 500 + count as u64 * 5000;
        assert!(last_ms <= most_ms, "{count} from {first}: the waits add up to {last_ms} ms");
    }
}

/// The first try begins in the middle of a turn, and so may pass for quick.
#[test]
fn a_congested_queue_tries_the_whole_group_at_most_twice_and_a_quick_one_never() {
    let tries = |(copies, _): (Vec<usize>, _)| copies.iter().filter(|&&sent| sent == 10).count();
    assert!((1..=2).contains(&tries(queue(|sent| 700 * sent as u64))));
    assert_eq!(tries(queue(|_| 900)), 0);
}

#[test]
fn backers_whose_hand_ins_were_withdrawn_keep_their_turn() {
    let mut play = Play::new();
    (play.view.group, play.now) = (&GROUP[..5], 10);
    assert_eq!(play.until(1100), [(10, vec![10, 11, 12]), (1010, vec![13, 14])]);
    (10..13).for_each(|liar| play.note(Event::Saved(liar)));
    (13..15).for_each(|honest| play.note(Event::Withdrawn(honest)));
    assert_eq!(play.until(13_200), [(13_100, vec![13, 14, 10])]);
}

/// Bug 851.
#[test]
fn a_held_block_lets_its_parents_copies_leave_first() {
    for (parent, at_ms) in [(State::HandingIn, 12_000), (State::Saved, 9000)] {
        let mut play = Play::new();
        (play.view.parent, play.view.upload_ms) =
            (State::Waiting, Config::default().upload_ms(2 << 20, 3000, 6000));
        play.until(9000);
        play.view.parent = parent;
        assert_eq!(play.until(at_ms + 10), [(at_ms, vec![10, 11, 12])]);
    }
}

/// When the last of 16 queued blocks is saved. Two liars refuse each one's first try, and the two who
/// replace them save it just before it is overdue.
fn among_four_liars(upload_ms: u64) -> u64 {
    let (mut backlog, mut began_ms) = (Backlog::default(), 20);
    for _ in 0..16 {
        let mut play = Play::new();
        play.view = View { parent: State::HandingIn, saving_ms: 4000, upload_ms, ..play.view };
        play.until(10);
        (11..13).for_each(|liar| play.note(refusal(liar, Code::Busy, 0)));
        play.until(began_ms);
        (play.view.parent, play.view.backlog) = (State::Saved, backlog);
        let mut saved_ms = began_ms + 3900;
        while play.now < saved_ms {
            if play.until(play.now + 10).iter().any(|(_, to)| to.contains(&15)) {
                saved_ms = saved_ms.min(play.now + 1400);
            }
        }
        play.note(Event::Saved(13));
        (backlog, began_ms) = (play.machine.backlog(), play.now);
    }
    began_ms
}

/// Bug 902.
#[test]
fn liars_who_refuse_the_first_tries_cost_a_queue_of_large_blocks_no_more_than_one_of_small() {
    let [small_ms, large_ms] = [100_000, 1 << 20]
        .map(|bytes| among_four_liars(Config::default().upload_ms(bytes, 1400, 6000)));
    assert!(small_ms <= 16_010 + 16 * 1400, "{small_ms}");
    assert!(large_ms <= small_ms, "the waits add up: {large_ms} ms, and not {small_ms}");
}

/// Bug 903.
#[test]
fn held_blocks_leave_at_least_twice_as_fast_as_their_chain_makes_them() {
    let gap_ms = |interval_ms| Config::default().upload_ms(10 << 20, 60_000, interval_ms);
    assert_eq!([100, 1000, 2000, 6000, 60_000].map(gap_ms), [0, 0, 1000, 3000, 4000]);
}
