use super::*;
use crate::{
    disk::ages::{Milestones, SavedAges},
    harness::Harness,
};
use lattice_protocol::{Digest, Params};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const HOUR_MS: u64 = 3_600_000;

/// The true time. The relay block of height `h` becomes final at `h` ms.
#[derive(Clone, Default)]
struct Time(Arc<AtomicU64>);

impl Time {
    fn now_ms(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// One of seven starts with these milestones, at the running time `from_ms`.
    fn start(&self, (milestones, from_ms): (Milestones, u64)) -> Hearsay {
        let time = self.clone();
        let saved = SavedAges { milestones, now_ms: from_ms, ..SavedAges::default() };
        let clock = move || time.now_ms();
        Hearsay::new(Ages::resume(&Params::default(), saved, 0, Default::default(), clock), 2)
    }

    fn pass(&self, ms: u64, running: &[Hearsay]) {
        self.0.fetch_add(ms, Relaxed);
        for Hearsay { ages, .. } in running {
            let step_ms = step_ms(&ages.0.params);
            ages.0.milestones.lock().note(ages.now_ms(), step_ms, self.now_ms(), 0);
        }
    }
}

fn all(height: u64) -> Box<OldHeights> {
    Box::new(std::array::from_fn(|_| height))
}

fn disk(one: &Hearsay) -> (Milestones, u64) {
    (one.ages.to_save().milestones, one.ages.now_ms())
}

/// Five honest validators restart, lose their disks or get old copies in any order, from every few
/// seconds to every few hours. Answers come late, and two liars call every height old.
#[test]
fn no_age_grows_by_being_passed_on() {
    for most_ms in [10_000, HOUR_MS / 2, 4 * HOUR_MS] {
        let (time, mut draws) = (Time::default(), 0u64);
        let mut below = |limit: u64| {
            draws += 1;
            u64::from_le_bytes(*Digest::of("draw", &draws).0.first_chunk().unwrap()) % limit
        };
        let mut honest = [(); 5].map(|()| time.start(Default::default()));
        let (mut copies, mut oldest) = (honest.each_ref().map(disk), 0);
        (0..30).for_each(|_| time.pass(HOUR_MS, &honest));
        for _ in 0..500 {
            let one = below(5) as usize;
            let now = disk(&honest[one]);
            let copy = std::mem::replace(&mut copies[one], now.clone());
            honest[one] = time.start([now, copy, Default::default()][below(3) as usize].clone());
            [5, 6].into_iter().for_each(|liar| honest[one].on_answer(liar, all(u64::MAX)));
            for peer in (0..5).filter(|&peer| peer != one) {
                let answer = honest[peer].heights();
                time.pass(below(most_ms) * below(2) / 8, &honest);
                honest[one].on_answer(peer as ValidatorIndex, answer);
            }
            time.pass(below(most_ms), &honest);
            for age_ms in [0, below(25 * HOUR_MS), honest[one].ages.promised_ms()] {
                let height = honest[one].height_of_age(age_ms);
                assert!(height + age_ms <= time.now_ms(), "{height} is not {age_ms} ms old");
            }
            oldest = oldest.max(honest[one].height_of_age(24 * HOUR_MS));
        }
        assert!(oldest > 0, "no age was passed on");
    }
}

#[test]
fn a_third_is_not_believed_however_often_it_speaks() {
    let one = Time::default().start(Default::default());
    [5, 6, 5, 6].into_iter().for_each(|liar| one.on_answer(liar, all(u64::MAX)));
    assert_eq!(one.height_of_age(HOUR_MS), 0);
    one.on_answer(1, all(70));
    assert_eq!(one.height_of_age(HOUR_MS), 70);
}

#[test]
fn a_liars_late_answer_makes_nothing_younger() {
    let time = Time::default();
    let one = time.start(Default::default());
    let mut just_final = all(0);
    just_final[0] = 70;
    (1..4).for_each(|peer| one.on_answer(peer, just_final.clone()));
    time.pass(23 * HOUR_MS, &[]);
    one.on_answer(6, all(0));
    assert_eq!([23 * HOUR_MS, 23 * HOUR_MS + 1].map(|ms| one.height_of_age(ms)), [70, 0]);
}

#[test]
fn only_the_silent_are_asked_again_and_ever_more_rarely() {
    let mut h = Harness::new(7);
    let (one, mut asked) = (h.ctx.disk.hearsay.clone(), Vec::new());
    for _ in 0..24 * 3600 {
        one.on_tick(&mut h.ctx);
        asked.extend(h.sent().into_iter().map(|(to, _)| to));
        (1..6).for_each(|peer| one.on_answer(peer, all(0)));
        h.pass(1000);
    }
    assert_eq!(asked[0], [1, 2, 3, 4, 5, 6]);
    assert!(asked[1..].iter().all(|to| to == &[6]) && (10..50).contains(&asked.len()));
}

#[test]
fn a_peer_has_a_budget_of_questions_about_ages() {
    let mut h = Harness::new(7);
    let one = h.ctx.disk.hearsay.clone();
    [1; 100].into_iter().chain([2]).for_each(|from| one.on_ask(&mut h.ctx, from));
    assert_eq!(Vec::from_iter(h.sent().into_iter().flat_map(|(to, _)| to)), [1, 1, 1, 1, 2]);
}
