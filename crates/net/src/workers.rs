//! Threads for work that would hold up the validator's event loop.

use futures::channel::oneshot;
use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, mpsc},
    thread,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Milliseconds of cryptography that the relay chain or a certificate waits for.
    Prompt,
    /// A slice of a check: coding, or running a chain's rules.
    Check,
}

pub type WorkerJob = Box<dyn FnOnce() + Send>;

/// A job that does its work, and returns the small job that hands over the result.
pub type Staged = Box<dyn FnOnce() -> WorkerJob + Send>;

/// Runs jobs in the order given. Callers bound how many they have under way.
pub trait Workers: Send + Sync + 'static {
    fn submit(&self, urgency: Urgency, job: WorkerJob);

    /// Does both stages in a row. Only simulated workers let time pass between them.
    fn submit_staged(&self, urgency: Urgency, job: Staged) {
        self.submit(urgency, Box::new(move || job()()));
    }

    /// How many [`Urgency::Check`] jobs run at once.
    fn checkers(&self) -> usize;
}

/// Starts `work` at once. The result is `None` if the workers have stopped.
pub fn run<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
    workers: &dyn Workers,
    urgency: Urgency,
    work: W,
) -> impl Future<Output = Option<T>> + Send + use<T, W> {
    let (done, result) = oneshot::channel();
    let staged = move || -> WorkerJob {
        let output = work();
        Box::new(move || drop(done.send(output)))
    };
    workers.submit_staged(urgency, Box::new(staged));
    async move { result.await.ok() }
}

/// Real threads. Checks run at a low priority, so that they never starve the relay chain.
pub struct Threads {
    prompt: mpsc::Sender<WorkerJob>,
    check: mpsc::Sender<WorkerJob>,
    checkers: usize,
}

impl Threads {
    const PROMPT_THREADS: usize = 2;
    const CHECK_NICENESS: i32 = 10;

    pub fn start(checkers: usize) -> io::Result<Self> {
        let checkers = checkers.max(1);
        let prompt = pool("prompt", Self::PROMPT_THREADS, 0)?;
        let check = pool("check", checkers, Self::CHECK_NICENESS)?;
        Ok(Self { prompt, check, checkers })
    }
}

impl Workers for Threads {
    fn submit(&self, urgency: Urgency, job: WorkerJob) {
        let pool = match urgency {
            Urgency::Prompt => &self.prompt,
            Urgency::Check => &self.check,
        };
        // The threads end only when this sender is dropped.
        let _ = pool.send(job);
    }

    fn checkers(&self) -> usize {
        self.checkers
    }
}

fn pool(name: &str, threads: usize, niceness: i32) -> io::Result<mpsc::Sender<WorkerJob>> {
    let (sender, receiver) = mpsc::channel::<WorkerJob>();
    let receiver = Arc::new(parking_lot::Mutex::new(receiver));
    for _ in 0..threads {
        let receiver = receiver.clone();
        thread::Builder::new().name(name.into()).spawn(move || {
            lower_priority(niceness);
            let next = || receiver.lock().recv().ok();
            while let Some(job) = next() {
                // A broken invariant must stop the validator, not leave it half alive.
                if catch_unwind(AssertUnwindSafe(job)).is_err() {
                    std::process::abort();
                }
            }
        })?;
    }
    Ok(sender)
}

fn lower_priority(niceness: i32) {
    // Only Linux keeps a priority for each thread.
    if cfg!(target_os = "linux") {
        // A thread that keeps its priority still does its work.
        let _ = rustix::process::nice(niceness);
    }
}
