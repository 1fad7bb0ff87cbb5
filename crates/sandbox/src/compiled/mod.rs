//! Which rules are compiled, and when.
//!
//! No verdict depends on the engine, so each machine decides this alone, and no run waits for it.
//! A hostile module can keep a compiler busy for ever. So rules that are expected get one attempt, as
//! long as their size warrants, and their chain has paid for that size. Any other attempt they earn by
//! the time that they are interpreted, which their chain pays for too.

mod book;

pub(crate) use book::MOST_TIME;

use crate::{
    Rules,
    folder::Folder,
    health::Health,
    process::Process,
    wire::{Answer, Order},
    worker::Worker,
};
use book::{ADVANCE, Book, FULLY_EARNED, State, first_due};
use bytes::Bytes;
use lattice_executor::{Fault, MAX_CODE_BYTES};
use parking_lot::Mutex;
use std::{
    io,
    path::PathBuf,
    sync::{Arc, OnceLock},
    thread,
    time::{Duration, Instant},
};

/// After a failure, rules must have been interpreted this many times as long.
const BACKOFF: u32 = 4;
const BETWEEN_LOOKS: Duration = Duration::from_millis(25);
/// A run holds its code, beside a stack, within [`lattice_executor::RUN_OVERHEAD_BYTES`].
const MOST_CODE_BYTES: usize = 24 << 20;

pub(crate) struct Compiled {
    program: PathBuf,
    book: Mutex<Book>,
    folder: OnceLock<Folder>,
    health: Arc<Health>,
}

impl Compiled {
    pub fn new(program: PathBuf, health: Arc<Health>) -> Self {
        Self { program, book: Mutex::default(), folder: OnceLock::new(), health }
    }

    pub fn keep_in(&self, path: PathBuf) {
        self.folder.get_or_init(|| Folder::new(path, self.program.clone()));
    }

    pub fn code(&self, rules: &Rules) -> Option<Bytes> {
        let module = match self.book.lock().entry(rules) {
            book::Entry { state: State::Native(code), .. } => return Some(code.clone()),
            book::Entry { has_failed: true, .. } | book::Entry { was_sought: true, .. } => {
                return None;
            }
            entry => {
                entry.was_sought = true;
                entry.module
            }
        };
        Some(self.keep(rules, self.folder.get()?.code(module)?))
    }

    pub fn expect(self: &Arc<Self>, all: Vec<Rules>) {
        let mut book = self.book.lock();
        if book.expect(all) {
            self.wake(&mut book);
        }
    }

    pub fn wait_for(self: &Arc<Self>, rules: &Rules, patience: Duration) -> bool {
        let outcome = || match self.book.lock().entry(rules) {
            book::Entry { state: State::Native(_), .. } => Some(true),
            entry => entry.has_failed.then_some(false),
        };
        if outcome().is_none() {
            self.on_interpreted(rules, first_due(&rules.module) * ADVANCE);
        }
        let began = Instant::now();
        while outcome().is_none() && began.elapsed() < patience {
            thread::sleep(BETWEEN_LOOKS);
        }
        outcome() == Some(true)
    }

    pub fn on_interpreted(self: &Arc<Self>, rules: &Rules, time: Duration) {
        let mut book = self.book.lock();
        let entry = book.entry(rules);
        entry.interpreted += time;
        if matches!(entry.state, State::Interpreted) && entry.interpreted >= entry.due {
            entry.state = State::Queued(Instant::now(), rules.clone());
        }
        if matches!(entry.state, State::Queued(..)) {
            self.wake(&mut book);
        }
    }

    /// They could not be compiled, or their native code gave no verdict.
    pub fn on_failure(&self, rules: &Rules, why: &Fault) {
        self.health.doubt();
        let mut book = self.book.lock();
        let entry = book.entry(rules);
        (entry.state, entry.has_failed) = (State::Interpreted, true);
        entry.due = entry.interpreted.max(first_due(&rules.module)) * BACKOFF;
        if !entry.is_hopeless {
            // No block of theirs can be called late before an attempt has had all its time.
            entry.due = entry.due.min(entry.interpreted + FULLY_EARNED);
        }
        let rules = hex::encode(rules.hash);
        tracing::warn!(rules, %why, "these rules are interpreted for now, which is slower");
    }

    pub fn is_hopeless(&self, rules: &Rules) -> bool {
        self.book.lock().is_hopeless(rules)
    }

    fn wake(self: &Arc<Self>, book: &mut Book) {
        if !book.is_compiling {
            let (this, thread) = (self.clone(), thread::Builder::new().name("compile".into()));
            book.is_compiling = thread.spawn(move || this.work_through_queue()).is_ok();
        }
    }

    fn work_through_queue(&self) {
        let next = || self.book.lock().next();
        while let Some((rules, time)) = next() {
            _ = self.compile(&rules, time);
        }
    }

    pub fn compile(&self, rules: &Rules, time: Duration) -> Result<(), Fault> {
        let compile = || self.in_a_worker(&rules.module, time).map_err(Fault::new)?;
        let module = self.book.lock().entry(rules).module;
        let needed = || self.book.lock().expected_modules();
        let code = match self.folder.get() {
            Some(folder) => folder.get_or_compile((module, time), needed, compile),
            None => compile(),
        };
        if code.is_err() && time == MOST_TIME {
            let toy = self.in_a_worker(&Rules::toy().module, MOST_TIME);
            self.book.lock().entry(rules).is_hopeless = matches!(toy, Ok(Ok(_)));
        }
        self.keep(rules, code.inspect_err(|why| self.on_failure(rules, why))?);
        Ok(())
    }

    fn keep(&self, rules: &Rules, code: Vec<u8>) -> Bytes {
        let (code, mut book) = (Bytes::from(code.into_boxed_slice()), self.book.lock());
        let entry = book.entry(rules);
        entry.state = State::Native(code.clone());
        (entry.has_failed, entry.is_hopeless) = (false, false);
        book.make_room();
        code
    }

    /// The worker serves nothing else, since the module may have taken it over. It does not come from
    /// the pool, whose workers all get the priority of the thread that asks for the first.
    fn in_a_worker(&self, module: &Bytes, time: Duration) -> io::Result<Result<Vec<u8>, Fault>> {
        let mut worker = Worker::new(Process::worker(&self.program)?)?;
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
