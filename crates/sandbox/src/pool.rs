//! The idle workers, and the thread that starts and ends them all.
//!
//! The kernel kills a worker when the thread that started it ends, so that must be one that stays.
//! Ending a worker takes a wait, which is no work for an event loop that drops a run.
//!
//! A worker keeps to one chain and one program, so that a flaw in an engine does not let an owner or
//! a producer forge other chains' verdicts.

use crate::{
    os,
    process::{Piped, Process, Starter},
    worker::{Held, Worker},
};
use parking_lot::Mutex;
use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread,
    time::{Duration, Instant},
};

const IDLE_LIFE: Duration = Duration::from_secs(8);
const MOST_IDLE: usize = 8;

/// Each with the time of its last run, the latest last.
type Idle = Mutex<Vec<(Instant, Worker)>>;

enum Chore {
    Prepare,
    Start(Sender<io::Result<Worker>>),
    End(Box<Worker>),
}

pub(crate) struct Pool {
    program: PathBuf,
    idle: Arc<Idle>,
    /// Only the keeper makes one. Its copies are the keeper's children, whoever asks for them.
    starter: Arc<Mutex<Option<Starter>>>,
    /// `None` until its first chore.
    keeper: Mutex<Option<Sender<Chore>>>,
}

impl Pool {
    pub fn new(program: PathBuf) -> Self {
        Self { program, idle: Arc::default(), starter: Arc::default(), keeper: Mutex::default() }
    }

    pub fn prepare(&self) {
        _ = self.order(Chore::Prepare);
    }

    /// An idle worker that holds this, or a new one.
    pub fn take(&self, wanted: &Held) -> io::Result<Worker> {
        let find =
            |idle: &[(_, Worker)]| idle.iter().rposition(|it| it.1.holds.as_ref() == Some(wanted));
        let mut idle = self.idle.lock();
        while let Some(at) = find(&idle) {
            let (_, mut worker) = idle.remove(at);
            if worker.is_alive() {
                return Ok(worker);
            }
        }
        drop(idle);
        self.start()
    }

    /// On a busy machine each thread on the way must first wait for a core, so the keeper is left out.
    fn start(&self) -> io::Result<Worker> {
        if let Some(copy) = copy(&mut self.starter.lock()) {
            return Worker::new(copy);
        }
        let (reply, started) = mpsc::channel();
        self.order(Chore::Start(reply))?;
        started.recv().map_err(io::Error::other)?
    }

    pub fn give_back(&self, mut worker: Worker) {
        if !worker.settle() {
            return self.end(worker);
        }
        let mut idle = self.idle.lock();
        idle.push((Instant::now(), worker));
        if idle.len() > MOST_IDLE {
            self.end(idle.remove(0).1);
        }
    }

    pub fn end(&self, worker: Worker) {
        _ = self.order(Chore::End(worker.into()));
    }

    fn order(&self, chore: Chore) -> io::Result<()> {
        let mut keeper = self.keeper.lock();
        let keeper = match &mut *keeper {
            Some(keeper) => keeper,
            none => {
                let (sender, chores) = mpsc::channel();
                let (program, idle, starter) =
                    (self.program.clone(), self.idle.clone(), self.starter.clone());
                let thread = thread::Builder::new().name("keeper".into());
                thread.spawn(move || keep(&program, &idle, &starter, &chores))?;
                none.insert(sender)
            }
        };
        keeper.send(chore).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

/// A copy of the starter, if that is ready. One that fails is given up.
fn copy(starter: &mut Option<Starter>) -> Option<Piped> {
    starter.as_mut()?.worker().inspect_err(|_| *starter = None).ok()?
}

fn keep(program: &Path, idle: &Idle, starter: &Mutex<Option<Starter>>, chores: &Receiver<Chore>) {
    let prepare = || {
        let mut starter = starter.lock();
        *starter = starter.take().or_else(|| os::COPIES.then(|| Starter::spawn(program).ok())?);
    };
    loop {
        match chores.recv_timeout(IDLE_LIFE / 4) {
            Ok(Chore::Prepare) => prepare(),
            // While no starter is ready, the program is loaded anew.
            Ok(Chore::Start(reply)) => {
                prepare();
                _ = reply.send(Process::worker(program).and_then(Worker::new))
            }
            Ok(Chore::End(worker)) => drop(worker),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        let is_old = |(since, _): &mut (Instant, Worker)| since.elapsed() > IDLE_LIFE;
        // They end only once the lock is free again.
        let old = Vec::from_iter(idle.lock().extract_if(.., is_old));
        drop(old);
    }
}
