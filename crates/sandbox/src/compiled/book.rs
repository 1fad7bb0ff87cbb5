//! What is known of each set of rules, and whose turn it is to be compiled.

use crate::Rules;
use bytes::Bytes;
use lattice_executor::MAX_CODE_BYTES;
use std::{
    collections::{HashMap, HashSet, VecDeque},
    time::{Duration, Instant},
};

/// Compiling may take this many times as long as the rules have been interpreted.
const ALLOWANCE: u32 = 8;
pub(crate) const MOST_TIME: Duration = Duration::from_secs(30);
/// Rules that have been interpreted for this long get all of that.
pub(super) const FULLY_EARNED: Duration = MOST_TIME.checked_div(ALLOWANCE).expect("it is not zero");
/// Ethereum's rules take 3 MiB. Those unused for longest make room.
const KEPT_BYTES: usize = 512 << 20;
/// Each entry counts as at least this large, which bounds their number.
const LEAST_BYTES: usize = 128 << 10;

/// With the allowance, this is about three times what an ordinary module takes to compile.
pub(super) fn first_due(module: &Bytes) -> Duration {
    Duration::from_millis(5) + Duration::from_nanos(500) * module.len().min(MAX_CODE_BYTES) as u32
}

/// Expected rules count as interpreted for this many times [`first_due`], which suits slow machines too.
pub(super) const ADVANCE: u32 = 3;

pub(super) struct Entry {
    pub module: blake3::Hash,
    pub interpreted: Duration,
    /// The next attempt comes when they have been interpreted for this long.
    pub due: Duration,
    pub state: State,
    /// Its last attempt failed, or its code did. Code on disk would do no better.
    pub has_failed: bool,
    /// Compiling has failed with all the time that there is, although this machine compiles other rules.
    pub is_hopeless: bool,
    /// A run has looked for its code on disk. Later ones do not wait for that.
    pub was_sought: bool,
    used_at: Instant,
}

pub(super) enum State {
    Interpreted,
    /// Since when.
    Queued(Instant, Rules),
    Compiling,
    Native(Bytes),
}

#[derive(Default)]
pub(super) struct Book {
    entries: HashMap<[u8; 32], Entry>,
    /// The rules that blocks may name. Each has its module's hash once its turn has come.
    expected: HashMap<[u8; 32], Option<blake3::Hash>>,
    /// The expected rules whose turn has not come, in the order of their arrival.
    ahead: VecDeque<Rules>,
    /// A thread is working through the queues.
    pub is_compiling: bool,
}

impl Book {
    pub fn entry(&mut self, rules: &Rules) -> &mut Entry {
        if !self.entries.contains_key(&rules.hash) {
            self.make_room();
        }
        let used_at = Instant::now();
        let new = || Entry {
            module: blake3::hash(&rules.module),
            interpreted: Duration::ZERO,
            due: first_due(&rules.module),
            state: State::Interpreted,
            has_failed: false,
            is_hopeless: false,
            was_sought: false,
            used_at,
        };
        self.entries.entry(rules.hash).and_modify(|it| it.used_at = used_at).or_insert_with(new)
    }

    pub fn is_hopeless(&self, rules: &Rules) -> bool {
        self.entries.get(&rules.hash).is_some_and(|entry| entry.is_hopeless)
    }

    pub fn make_room(&mut self) {
        let bytes = |entry: &Entry| match &entry.state {
            State::Queued(_, Rules { module: bytes, .. }) | State::Native(bytes) => {
                bytes.len().max(LEAST_BYTES)
            }
            State::Interpreted | State::Compiling => LEAST_BYTES,
        };
        while self.entries.values().map(bytes).sum::<usize>() > KEPT_BYTES {
            let oldest = self.entries.values().map(|entry| entry.used_at).min();
            self.entries.retain(|_, entry| Some(entry.used_at) != oldest);
        }
    }

    /// These take the place of all that were expected. Says whether any wait for their turn.
    pub fn expect(&mut self, all: Vec<Rules>) -> bool {
        let hashes = HashSet::<_>::from_iter(all.iter().map(|rules| rules.hash));
        self.expected.retain(|hash, _| hashes.contains(hash));
        self.ahead.retain(|rules| hashes.contains(&rules.hash));
        for rules in all {
            self.expected.entry(rules.hash).or_insert_with(|| {
                self.ahead.push_back(rules);
                None
            });
        }
        !self.ahead.is_empty()
    }

    pub fn expected_modules(&self) -> Vec<blake3::Hash> {
        self.expected.values().flatten().copied().collect()
    }

    /// The next rules, with the time that they may take. Those that are being interpreted go first.
    pub fn next(&mut self) -> Option<(Rules, Duration)> {
        let queued = self.entries.values().filter_map(|entry| match &entry.state {
            State::Queued(since, rules) => Some((*since, rules)),
            _ => None,
        });
        let earned = queued.min_by_key(|queued| queued.0).map(|queued| queued.1.clone());
        let next = earned.or_else(|| self.next_expected());
        self.is_compiling = next.is_some();
        let rules = next?;
        let advance = self.expected.contains_key(&rules.hash).then(|| first_due(&rules.module));
        let entry = self.entry(&rules);
        entry.state = State::Compiling;
        let earned = entry.interpreted.max(advance.unwrap_or_default() * ADVANCE);
        Some((rules, MOST_TIME.min(earned * ALLOWANCE)))
    }

    fn next_expected(&mut self) -> Option<Rules> {
        loop {
            let rules = self.ahead.pop_front()?;
            let Entry { module, ref state, has_failed, .. } = *self.entry(&rules);
            let is_untried = matches!(state, State::Interpreted) && !has_failed;
            self.expected.insert(rules.hash, Some(module));
            if is_untried {
                return Some(rules);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_executor::Limits;

    fn rules(number: u8) -> Rules {
        Rules {
            hash: [number; 32],
            module: Bytes::new(),
            limits: Limits { fuel: 0, memory_bytes: 0 },
        }
    }

    #[test]
    fn the_code_that_was_unused_for_longest_makes_room() {
        let (mut book, code) = (Book::default(), Bytes::from(vec![0; 24 << 20]));
        for number in 1..100 {
            book.entry(&rules(0));
            book.entry(&rules(number)).state = State::Native(code.clone());
            book.make_room();
        }
        assert_eq!(book.entries.len(), 1 + KEPT_BYTES / code.len());
        assert!([0, 99].iter().all(|&number| book.entries.contains_key(&[number; 32])));
    }

    #[test]
    fn expected_rules_get_one_turn_after_those_in_use_and_none_once_replaced() {
        let mut book = Book::default();
        book.expect([1, 2, 3].map(rules).into());
        book.expect([4, 3, 1].map(rules).into());
        book.entry(&rules(5)).state = State::Queued(Instant::now(), rules(5));
        let turns = Vec::from_iter(std::iter::from_fn(|| book.next()).map(|turn| turn.0.hash[0]));
        assert_eq!(turns, [5, 1, 3, 4]);
        assert!(!book.expect([4, 3, 1].map(rules).into()));
    }
}
