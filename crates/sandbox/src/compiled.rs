//! Which rules are compiled, and when.
//!
//! No verdict depends on the engine, so each machine decides this alone, and no run waits for it.
//! A hostile module can keep a compiler busy for ever. So rules earn their compiling by the time that
//! they are interpreted, which their chain pays for, and after a failure they must earn more.

use crate::{
    Rules,
    pool::Pool,
    wire::{Answer, Order},
};
use bytes::Bytes;
use lattice_executor::{Fault, MAX_CODE_BYTES};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

/// Compiling may take this many times as long as the rules have been interpreted.
const ALLOWANCE: u32 = 8;
pub(crate) const MOST_TIME: Duration = Duration::from_secs(30);
/// After a failure, rules must have been interpreted this many times as long.
const BACKOFF: u32 = 4;
const BETWEEN_LOOKS: Duration = Duration::from_millis(25);
/// A run holds its code, beside a stack, within [`lattice_executor::RUN_OVERHEAD_BYTES`].
const MOST_CODE_BYTES: usize = 24 << 20;
/// Ethereum's rules take 3 MiB. Those unused for longest make room.
const KEPT_BYTES: usize = 512 << 20;
/// Each entry counts as at least this large, which bounds their number.
const LEAST_BYTES: usize = 128 << 10;

/// With the allowance, this is about three times what an ordinary module takes to compile.
fn first_due(module: &Bytes) -> Duration {
    Duration::from_millis(5) + Duration::from_nanos(500) * module.len().min(MAX_CODE_BYTES) as u32
}

struct Entry {
    interpreted: Duration,
    /// The next attempt comes when they have been interpreted for this long.
    due: Duration,
    state: State,
    used_at: Instant,
}

enum State {
    Interpreted,
    /// Since when, and the module.
    Queued(Instant, Bytes),
    Compiling,
    Native(Bytes),
}

#[derive(Default)]
struct Book {
    entries: HashMap<[u8; 32], Entry>,
    /// A thread is working through the queue.
    is_compiling: bool,
}

impl Book {
    fn entry(&mut self, hash: [u8; 32], module: &Bytes) -> &mut Entry {
        if !self.entries.contains_key(&hash) {
            self.make_room();
        }
        let (interpreted, due, used_at) = (Duration::ZERO, first_due(module), Instant::now());
        let new = Entry { interpreted, due, state: State::Interpreted, used_at };
        self.entries.entry(hash).and_modify(|entry| entry.used_at = used_at).or_insert(new)
    }

    fn make_room(&mut self) {
        let bytes = |entry: &Entry| match &entry.state {
            State::Queued(_, bytes) | State::Native(bytes) => bytes.len().max(LEAST_BYTES),
            State::Interpreted | State::Compiling => LEAST_BYTES,
        };
        while self.entries.values().map(bytes).sum::<usize>() > KEPT_BYTES {
            let oldest = self.entries.values().map(|entry| entry.used_at).min();
            self.entries.retain(|_, entry| Some(entry.used_at) != oldest);
        }
    }

    /// The rules that have waited longest, with their module and the time that it may take.
    fn next(&mut self) -> Option<([u8; 32], Bytes, Duration)> {
        let queued = self.entries.iter_mut().filter_map(|(hash, entry)| match &entry.state {
            State::Queued(since, module) => Some((*since, *hash, module.clone(), entry)),
            _ => None,
        });
        let first = queued.min_by_key(|queued| queued.0);
        self.is_compiling = first.is_some();
        let (_, hash, module, entry) = first?;
        entry.state = State::Compiling;
        Some((hash, module, MOST_TIME.min(entry.interpreted * ALLOWANCE)))
    }
}

#[derive(Clone)]
pub(crate) struct Compiled {
    pool: Arc<Pool>,
    book: Arc<Mutex<Book>>,
}

impl Compiled {
    pub fn new(pool: Arc<Pool>) -> Self {
        Self { pool, book: Arc::default() }
    }

    pub fn code(&self, rules: &Rules) -> Option<Bytes> {
        match &self.book.lock().entry(rules.hash, &rules.module).state {
            State::Native(code) => Some(code.clone()),
            _ => None,
        }
    }

    pub fn on_interpreted(&self, rules: &Rules, time: Duration) {
        let mut book = self.book.lock();
        let entry = book.entry(rules.hash, &rules.module);
        entry.interpreted += time;
        if matches!(entry.state, State::Interpreted) && entry.interpreted >= entry.due {
            entry.state = State::Queued(Instant::now(), rules.module.clone());
        }
        if matches!(entry.state, State::Queued(..)) && !book.is_compiling {
            let (this, thread) = (self.clone(), thread::Builder::new().name("compile".into()));
            book.is_compiling = thread.spawn(move || this.work_through_queue()).is_ok();
        }
    }

    /// They could not be compiled, or their native code gave no verdict.
    pub fn on_failure(&self, hash: [u8; 32], module: &Bytes, why: &Fault) {
        let mut book = self.book.lock();
        let entry = book.entry(hash, module);
        entry.state = State::Interpreted;
        entry.due = entry.interpreted.max(first_due(module)) * BACKOFF;
        let rules = hex::encode(hash);
        tracing::warn!(rules, %why, "these rules are interpreted for now, which is slower");
    }

    fn work_through_queue(&self) {
        let next = || self.book.lock().next();
        while let Some((hash, module, time)) = next() {
            _ = self.compile(hash, &module, time);
        }
    }

    pub fn compile(&self, hash: [u8; 32], module: &Bytes, time: Duration) -> Result<(), Fault> {
        let code = self.in_a_worker(module, time).unwrap_or_else(|error| Err(Fault::new(error)));
        let code = code.inspect_err(|why| self.on_failure(hash, module, why))?;
        let mut book = self.book.lock();
        book.entry(hash, module).state = State::Native(code.into_boxed_slice().into());
        book.make_room();
        Ok(())
    }

    /// The worker serves nothing else, since the module may have taken it over.
    fn in_a_worker(&self, module: &Bytes, time: Duration) -> io::Result<Result<Vec<u8>, Fault>> {
        let mut worker = self.pool.start()?;
        let order = borsh::to_vec(&Order::Compile { module_bytes: module.len() })?;
        let memory_bytes = (128 << 20) + 192 * module.len().min(MAX_CODE_BYTES) as u64;
        worker.ask(vec![order.into(), module.clone()], memory_bytes, MOST_CODE_BYTES);
        while !worker.has_outrun(time) {
            if let Some(Answer { ending, .. }) = worker.listen(BETWEEN_LOOKS)? {
                return Ok(ending);
            }
        }
        Err(io::Error::other(format!("compiling them takes over {time:.1?}")))
    }
}

#[cfg(test)]
#[test]
fn the_code_that_was_unused_for_longest_makes_room() {
    let (mut book, code) = (Book::default(), Bytes::from(vec![0; MOST_CODE_BYTES]));
    for rules in 1..100 {
        book.entry([0; 32], &Bytes::new());
        book.entry([rules; 32], &Bytes::new()).state = State::Native(code.clone());
        book.make_room();
    }
    assert_eq!(book.entries.len(), 1 + KEPT_BYTES / MOST_CODE_BYTES);
    assert!([0, 99].iter().all(|&rules| book.entries.contains_key(&[rules; 32])));
}
