//! Questions and jobs, by what they are about.
//!
//! Each pass works out from the state alone what it needs, and says so here. What is new gets asked, what
//! has failed gets asked again, and what nobody needs any more is forgotten. So no step waits on another,
//! and a restart needs no code of its own.

use lattice_http::Problem;
use std::collections::BTreeMap;

struct Want<V> {
    known: Option<Result<V, Problem>>,
    /// When to ask. It is `None` while the edge is at it, or for good.
    due_ms: Option<u64>,
    is_open: bool,
    is_wanted: bool,
    failures: u32,
}

impl<V> Want<V> {
    fn new() -> Self {
        Self { known: None, due_ms: Some(0), is_open: false, is_wanted: true, failures: 0 }
    }
}

pub(crate) struct Wants<K, V>(BTreeMap<K, Want<V>>);

impl<K, V> Default for Wants<K, V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Clone, V: Clone> Wants<K, V> {
    /// The newest answer. It is kept only for as long as every pass wants it.
    pub fn want(&mut self, key: K) -> Option<Result<V, Problem>> {
        let want = self.0.entry(key).or_insert_with(Want::new);
        want.is_wanted = true;
        want.known.clone()
    }

    /// Whether it has an answer that is no failure.
    pub fn is_answered(&self, key: &K) -> bool {
        self.0.get(key).is_some_and(|want| matches!(want.known, Some(Ok(_))))
    }

    /// Keeps an answer, if there is one, without asking.
    pub fn keep(&mut self, key: &K) {
        self.0.get_mut(key).into_iter().for_each(|want| want.is_wanted = true);
    }

    /// Asks again at once what has failed.
    pub fn hurry(&mut self, key: &K) {
        self.0
            .get_mut(key)
            .and_then(|want| want.due_ms.as_mut())
            .into_iter()
            .for_each(|it| *it = 0);
    }

    /// Supplies an answer that is at hand.
    pub fn give(&mut self, key: K, value: V) {
        let want = self.0.entry(key).or_insert_with(Want::new);
        (want.known, want.due_ms, want.is_wanted) = (Some(Ok(value)), None, true);
    }

    /// Takes the edge's answer. `again_ms` tells from the earlier failures when to ask again, if ever.
    pub fn answer(
        &mut self,
        key: &K,
        answer: Result<V, Problem>,
        again_ms: impl FnOnce(u32) -> Option<u64>,
    ) {
        let Some(want) = self.0.get_mut(key) else { return };
        want.is_open = false;
        if !matches!(want.known, Some(Ok(_))) {
            want.due_ms = answer.is_err().then(|| again_ms(want.failures)).flatten();
            (want.known, want.failures) = (Some(answer), want.failures.saturating_add(1));
        }
    }

    /// The answer has gone into the state, so whoever wants it again means a new question.
    pub fn close(&mut self, key: &K) {
        self.0.remove(key);
    }

    /// Ends a pass. Gives what is to be asked now, and when the next is due.
    pub fn sweep(&mut self, now_ms: u64) -> (Vec<K>, u64) {
        let (mut due, mut next_ms) = (Vec::new(), u64::MAX);
        self.0.retain(|key, want| {
            let is_wanted = std::mem::take(&mut want.is_wanted);
            if is_wanted && want.due_ms.take_if(|ms| *ms <= now_ms).is_some() {
                want.is_open = true;
                due.push(key.clone());
            }
            next_ms = next_ms.min(want.due_ms.filter(|_| is_wanted).unwrap_or(u64::MAX));
            is_wanted || want.is_open
        });
        (due, next_ms)
    }
}
