//! Threads for work that would hold up the validator's event loop.

use crate::job_queue::JobQueue;
use futures::channel::oneshot;
use rustix::time::{ClockId, clock_gettime};
use std::{
    future::poll_fn,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::pin,
    sync::Arc,
    thread,
    time::Duration,
};
use tokio::runtime::{self, Handle, Runtime};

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

    /// The CPU time that the calling worker has used, unless its jobs never wait for a core.
    fn cpu_time(&self) -> Option<Duration> {
        None
    }

    /// Whose threads are to wait for the disk when peers ask for something. See [`read_apart`].
    fn readers(&self) -> Option<&Handle> {
        None
    }
}

/// Runs `job` so that its reads wait on the workers' threads for that. Peers decide how many such
/// reads there are, and on the runtime's own threads each vote's sync would queue behind them all.
pub async fn read_apart<T>(workers: Arc<dyn Workers>, job: impl Future<Output = T>) -> T {
    let mut job = pin!(job);
    poll_fn(|waiter| {
        let _entered = workers.readers().map(Handle::enter);
        job.as_mut().poll(waiter)
    })
    .await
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

/// Real threads.
pub struct Threads {
    prompt: JobQueue,
    check: JobQueue,
    checkers: usize,
    /// It has no tasks: only its threads for blocking work are used.
    readers: Option<Runtime>,
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.readers.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Threads {
    const READ_THREADS: usize = 16;
    const PROMPT_THREADS: usize = 2;
    const CHECK_NICENESS: i32 = 10;

    pub fn start(checkers: usize) -> io::Result<Self> {
        Self::with_niceness(checkers, 0, 0)
    }

    /// Its checks have a low priority, so they cannot starve the relay chain. But any busy
    /// program starves them.
    pub fn start_yielding(checkers: usize) -> io::Result<Self> {
        Self::with_niceness(checkers, 0, Self::CHECK_NICENESS)
    }

    /// Where hundreds of validators verify one relay block at once, those few who must collect or
    /// send hundreds of messages would wait behind them. So there prompt work gives way too.
    pub fn start_in_a_throng(checkers: usize) -> io::Result<Self> {
        Self::with_niceness(checkers, Self::CHECK_NICENESS / 2, Self::CHECK_NICENESS)
    }

    fn with_niceness(checkers: usize, prompt_niceness: i32, niceness: i32) -> io::Result<Self> {
        let checkers = checkers.max(1);
        let prompt = pool("prompt", Self::PROMPT_THREADS, prompt_niceness)?;
        let check = pool("check", checkers, niceness)?;
        let mut readers = runtime::Builder::new_multi_thread();
        readers.thread_name("read").worker_threads(1).max_blocking_threads(Self::READ_THREADS);
        Ok(Self { prompt, check, checkers, readers: Some(readers.enable_time().build()?) })
    }
}

impl Workers for Threads {
    fn submit(&self, urgency: Urgency, job: WorkerJob) {
        let pool = match urgency {
            Urgency::Prompt => &self.prompt,
            Urgency::Check => &self.check,
        };
        pool.push(job);
    }

    fn checkers(&self) -> usize {
        self.checkers
    }

    fn cpu_time(&self) -> Option<Duration> {
        clock_gettime(ClockId::ThreadCPUTime).try_into().ok()
    }

    fn readers(&self) -> Option<&Handle> {
        self.readers.as_ref().map(Runtime::handle)
    }
}

fn pool(name: &str, threads: usize, niceness: i32) -> io::Result<JobQueue> {
    let queue = JobQueue::default();
    for _ in 0..threads {
        let jobs = queue.taker();
        thread::Builder::new().name(name.into()).spawn(move || {
            lower_priority(niceness);
            for job in jobs {
                // A broken invariant must stop the validator, not leave it half alive.
                if catch_unwind(AssertUnwindSafe(job)).is_err() {
                    std::process::abort();
                }
            }
        })?;
    }
    Ok(queue)
}

fn lower_priority(niceness: i32) {
    // Only Linux keeps a priority for each thread.
    if cfg!(target_os = "linux") {
        // A thread that keeps its priority still does its work.
        let _ = rustix::process::nice(niceness);
    }
}

#[cfg(test)]
#[test]
fn reads_that_never_end_leave_the_runtime_its_threads_for_the_disk() {
    use futures::FutureExt;
    use tokio::{task::spawn_blocking, time::timeout};
    let workers: Arc<dyn Workers> = Arc::new(Threads::start(1).unwrap());
    let main = runtime::Builder::new_current_thread().max_blocking_threads(1).enable_time().build();
    main.unwrap().block_on(async {
        let (_release, held) = std::sync::mpsc::channel::<()>();
        let read = async { spawn_blocking(move || held.recv()).await };
        assert!(read_apart(workers.clone(), read).now_or_never().is_none());
        let synced = timeout(std::time::Duration::from_secs(60), spawn_blocking(|| ())).await;
        assert!(synced.is_ok(), "a sync waits behind a peer's read");
    });
}
