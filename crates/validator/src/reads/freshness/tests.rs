use super::*;

const STALL_MS: u64 = 12_000;
const START_MS: u64 = 1 << 40;
const DAY_MS: u64 = 86_400_000;

/// One of 600, which has caught up.
struct Bench {
    evidence: Evidence,
    now: Moment,
    asked: Vec<u64>,
}

impl Bench {
    fn new(relay_ahead_ms: u64) -> Self {
        let now = Moment { monotonic_ms: START_MS, wall_ms: START_MS };
        let mut evidence = Evidence::new(401, STALL_MS, 1, START_MS + relay_ahead_ms, now);
        evidence.has_caught_up = true;
        Self { evidence, now, asked: Vec::new() }
    }

    /// Each second brings a block that is `step_ms` later than the last.
    fn feed(&mut self, seconds: u64, step_ms: u64) {
        for _ in 0..seconds {
            let Self { evidence, now, asked } = self;
            (now.monotonic_ms, now.wall_ms) = (now.monotonic_ms + 1000, now.wall_ms + 1000);
            evidence.on_state(evidence.height + 1, evidence.time_ms + step_ms, *now);
            asked.extend(evidence.ask(now.monotonic_ms, *now).then_some(now.monotonic_ms));
        }
    }

    fn answer(&mut self, peers: std::ops::Range<ValidatorIndex>, nonce: u64, ahead: u64) {
        let height = self.evidence.height + ahead;
        peers.for_each(|peer| self.evidence.on_answer(peer, nonce, height));
    }

    fn last_asked(&self) -> u64 {
        *self.asked.last().unwrap()
    }

    fn is_current(&self) -> bool {
        self.evidence.lag_ms(self.now) <= STALL_MS
    }
}

#[test]
fn nobody_is_asked_while_the_clocks_agree() {
    let mut bench = Bench::new(0);
    bench.feed(1000, 1000);
    assert!(bench.is_current() && bench.asked.is_empty());
}

#[test]
fn a_slow_feed_is_current_only_on_the_word_of_a_quorum() {
    let mut bench = Bench::new(DAY_MS);
    bench.feed(30, 500);
    let nonce = bench.last_asked();
    for _ in 0..3 {
        // The liars, and every honest validator that a quorum can do without.
        bench.answer(0..400, nonce, 0);
    }
    bench.answer(400..600, nonce, 1);
    assert!(!bench.is_current());
    bench.feed(1, 500);
    assert!(bench.is_current(), "it has reached the height that they named");
}

#[test]
fn answers_that_were_held_back_prove_nothing() {
    let mut bench = Bench::new(DAY_MS);
    bench.feed(15, 500);
    let nonce = bench.last_asked();
    bench.feed(30, 500);
    bench.answer(0..600, nonce, 0);
    assert!(!bench.is_current());
}

#[test]
fn a_jump_of_relay_time_does_not_make_old_blocks_new() {
    let mut bench = Bench::new(0);
    bench.feed(600, 500);
    bench.feed(1, DAY_MS);
    bench.feed(5, 1000);
    assert!(!bench.is_current());
}

#[test]
fn time_in_a_suspended_machine_counts() {
    let mut bench = Bench::new(0);
    bench.feed(15, 500);
    bench.answer(0..600, bench.last_asked(), 0);
    assert!(bench.is_current());
    bench.now.wall_ms += DAY_MS;
    assert!(!bench.is_current());
}

#[test]
fn time_in_a_suspended_machine_counts_although_relay_time_is_further_ahead() {
    let mut bench = Bench::new(DAY_MS);
    bench.feed(15, 1000);
    bench.now.wall_ms += DAY_MS / 2;
    assert!(!bench.is_current());
    bench.feed(5, 1000);
    assert!(!bench.is_current(), "these blocks have waited for half a day");
    bench.answer(0..600, bench.last_asked(), 0);
    bench.feed(100, 1000);
    assert!(bench.is_current());
}

#[test]
fn a_reader_is_not_served_by_a_question_from_before_it_came() {
    let mut bench = Bench::new(0);
    let first = bench.evidence.want();
    bench.feed(1, 1000);
    let second = bench.evidence.want();
    bench.answer(0..600, bench.last_asked(), 0);
    assert!((first..second).contains(&*bench.evidence.settled.borrow()));
    bench.feed(3, 1000);
    bench.answer(0..600, bench.last_asked(), 1);
    assert!(*bench.evidence.settled.borrow() < second, "it lacks a block that they named");
    bench.feed(1, 1000);
    assert_eq!(*bench.evidence.settled.borrow(), second);
}

#[test]
fn any_number_of_readers_cause_one_question_in_each_pause() {
    let mut bench = Bench::new(0);
    for _ in 0..60 {
        (0..1000).for_each(|_| _ = bench.evidence.want());
        bench.feed(1, 1000);
        bench.answer(0..600, bench.last_asked(), 0);
    }
    assert_eq!(bench.asked.len(), 20);
    bench.feed(100, 1000);
    assert_eq!(bench.asked.len(), 21, "it stops when they do");
}

/// How many questions it asks in ten minutes in which blocks are final 4 s apart, and 5 s late.
/// Everybody answers at once, and has voted for two more blocks.
fn questions_on_a_slow_relay_chain(is_starved: bool) -> usize {
    let mut bench = Bench::new(0);
    bench.evidence.is_starved = is_starved;
    for second in 1..=600 {
        let Bench { evidence, now, asked } = &mut bench;
        (now.monotonic_ms, now.wall_ms) = (now.monotonic_ms + 1000, now.wall_ms + 1000);
        if second % 4 == 0 {
            evidence.on_state(evidence.height + 1, now.wall_ms - 5000, *now);
        }
        if evidence.ask(now.monotonic_ms, *now) {
            asked.push(now.monotonic_ms);
            bench.answer(0..600, bench.last_asked(), 2);
        }
        assert!(bench.is_current());
    }
    bench.asked.len()
}

#[test]
fn a_starved_validator_asks_nobody_while_it_is_current_on_a_slow_relay_chain() {
    assert!(questions_on_a_slow_relay_chain(false) > 100);
    assert_eq!(questions_on_a_slow_relay_chain(true), 0);
}

#[test]
fn a_starved_validator_that_is_not_current_asks_and_repeats_itself_seldom() {
    let mut bench = Bench::new(DAY_MS);
    bench.evidence.is_starved = true;
    bench.feed(25, 500);
    assert!(!bench.is_current() && bench.asked.len() == 1);
    bench.feed(6, 500);
    assert_eq!(bench.asked.len(), 2, "nobody has answered");
    bench.answer(0..600, bench.last_asked(), 9);
    bench.feed(8, 500);
    assert_eq!(bench.asked.len(), 2, "it only waits for the blocks that they named");
    bench.feed(1, 500);
    assert!(bench.is_current());
}

#[test]
fn a_starved_validators_repair_asks_once_if_that_is_answered() {
    let mut bench = Bench::new(0);
    bench.evidence.is_starved = true;
    let serial = bench.evidence.want();
    bench.feed(1, 1000);
    bench.answer(0..600, bench.last_asked(), 5);
    while *bench.evidence.settled.borrow() < serial {
        bench.evidence.insist(serial, bench.now);
        bench.feed(1, 1000);
    }
    bench.feed(100, 1000);
    assert_eq!(bench.asked.len(), 1);
}
