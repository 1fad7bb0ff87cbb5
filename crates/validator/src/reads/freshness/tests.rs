use super::*;

const STALL_MS: u64 = 12_000;
const START_MS: u64 = 1 << 40;
const DAY_MS: u64 = 86_400_000;

/// One of 600, which has caught up.
struct Bench {
    evidence: Evidence,
    now: Moment,
    asked: Vec<Digest>,
    /// The root that the next block has.
    root: Option<Digest>,
}

impl Bench {
    fn new(relay_ahead_ms: u64) -> Self {
        let now = Moment { monotonic_ms: START_MS, wall_ms: START_MS };
        let mut evidence = Evidence::new(
            Questions::new([1; 32], 600),
            STALL_MS,
            1,
            START_MS + relay_ahead_ms,
            now,
        );
        evidence.has_caught_up = true;
        Self { evidence, now, asked: Vec::new(), root: None }
    }

    /// Each second brings a block that is `step_ms` later than the last.
    fn feed(&mut self, seconds: u64, step_ms: u64) {
        for _ in 0..seconds {
            let Self { evidence, now, asked, root } = self;
            (now.monotonic_ms, now.wall_ms) = (now.monotonic_ms + 1000, now.wall_ms + 1000);
            evidence.on_state(evidence.height + 1, evidence.time_ms + step_ms, *root, *now);
            let is_doubtful = evidence.is_doubtful(*now);
            asked.extend(
                evidence.questions.ask(is_doubtful, *now).filter(|new| !asked.contains(new)),
            );
        }
    }

    /// The next block has this root.
    fn answer(&mut self, root: Digest) {
        self.root = Some(root);
        self.feed(1, 500);
    }

    fn last_asked(&self) -> Digest {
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
fn a_slow_feed_is_current_only_once_it_brings_a_root_of_its_own() {
    let mut bench = Bench::new(DAY_MS);
    bench.feed(20, 500);
    bench.answer(Digest([7; 32]));
    bench.feed(4, 500);
    assert!(!bench.is_current());
    bench.answer(bench.last_asked());
    assert!(bench.is_current());
}

#[test]
fn answers_that_were_held_back_prove_nothing() {
    let mut bench = Bench::new(DAY_MS);
    bench.feed(15, 500);
    let root = bench.last_asked();
    bench.feed(30, 500);
    bench.answer(root);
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
    bench.answer(bench.last_asked());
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
    bench.answer(bench.last_asked());
    bench.feed(100, 1000);
    assert!(bench.is_current());
}

#[test]
fn a_reader_is_not_served_by_a_question_from_before_it_came() {
    let (mut bench, nonce) = (Bench::new(0), Digest([2; 32]));
    let mut first = bench.evidence.questions.wait(nonce);
    bench.feed(1, 1000);
    let mut second = bench.evidence.questions.wait(nonce);
    bench.answer(bench.last_asked());
    assert!(first.try_recv().is_ok() && second.try_recv().is_err());
    bench.answer(bench.last_asked());
    let Answer { root, branch, height } = second.try_recv().unwrap();
    assert_eq!((root, height), (bench.last_asked(), bench.evidence.height));
    let leaf = Readers::nonce_leaf(nonce);
    assert_eq!(
        lattice_protocol::merkle::climb(leaf, branch.index as usize, &branch.path),
        Some(root)
    );
    assert_ne!(bench.asked[0], root, "whoever knows the readers' nonces must not know the root");
}

#[test]
fn any_number_of_readers_cause_one_question_in_each_pause() {
    let (mut bench, mut waiting) = (Bench::new(0), Vec::new());
    for _ in 0..60 {
        for _ in 0..1000 {
            waiting.push(bench.evidence.questions.wait(Digest::ZERO));
            bench.asked.extend(bench.evidence.questions.ask(false, bench.now));
        }
        bench.root = Some(bench.last_asked());
        bench.feed(1, 1000);
    }
    bench.answer(bench.last_asked());
    bench.feed(100, 1000);
    assert_eq!(bench.asked.len(), 61, "it stops when they do");
    assert!(waiting.iter_mut().all(|reader| reader.try_recv().is_ok()));
}

/// Readers keep coming, and the relay chain takes a minute over each root.
#[test]
fn a_slow_relay_chain_is_asked_little_and_answers_in_the_end() {
    let (mut bench, mut waiting) = (Bench::new(0), Vec::new());
    for _ in 0..60 {
        waiting.push(bench.evidence.questions.wait(Digest::ZERO));
        bench.feed(1, 1000);
    }
    assert_eq!(bench.asked.len(), 4);
    bench.answer(bench.last_asked());
    bench.feed(60, 1000);
    bench.answer(bench.last_asked());
    assert!(waiting.iter_mut().all(|reader| reader.try_recv().is_ok()));
}
