//! The idle workers, and the thread that starts and ends them all.
//!
//! The kernel kills a worker when the thread that started it ends, so that must be one that stays.
//! Ending a worker takes a wait, which is no work for an event loop that drops a run.

use crate::worker::Worker;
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

const IDLE_LIFE: Duration = Duration::from_secs(60);

/// Each with the time of its last run, the latest last.
type Idle = Mutex<Vec<(Instant, Worker)>>;

enum Chore {
    Start(Sender<io::Result<Worker>>),
    End(Worker),
}

pub(crate) struct Pool {
    program: PathBuf,
    idle: Arc<Idle>,
    /// `None` until a worker is first needed.
    keeper: Mutex<Option<Sender<Chore>>>,
}

impl Pool {
    pub fn new(program: PathBuf) -> Self {
        Self { program, idle: Arc::default(), keeper: Mutex::default() }
    }

    /// An idle worker that has prepared these rules, or else the one that ran last, or a new one.
    pub fn take(&self, rules: [u8; 32]) -> io::Result<Worker> {
        let mut idle = self.idle.lock();
        while let Some(last) = idle.len().checked_sub(1) {
            let prepared = idle.iter().rposition(|(_, worker)| worker.holds == Some(rules));
            let (_, mut worker) = idle.remove(prepared.unwrap_or(last));
            if worker.is_alive() {
                return Ok(worker);
            }
        }
        drop(idle);
        let (reply, started) = mpsc::channel();
        self.order(Chore::Start(reply))?;
        started.recv().map_err(io::Error::other)?
    }

    pub fn give_back(&self, mut worker: Worker) {
        match worker.settle() {
            true => self.idle.lock().push((Instant::now(), worker)),
            false => self.end(worker),
        }
    }

    pub fn end(&self, worker: Worker) {
        _ = self.order(Chore::End(worker));
    }

    fn order(&self, chore: Chore) -> io::Result<()> {
        let mut keeper = self.keeper.lock();
        let keeper = match &mut *keeper {
            Some(keeper) => keeper,
            none => {
                let (sender, chores) = mpsc::channel();
                let (program, idle) = (self.program.clone(), self.idle.clone());
                let thread = thread::Builder::new().name("keeper".into());
                thread.spawn(move || keep(&program, &idle, &chores))?;
                none.insert(sender)
            }
        };
        keeper.send(chore).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

fn keep(program: &Path, idle: &Idle, chores: &Receiver<Chore>) {
    loop {
        match chores.recv_timeout(IDLE_LIFE / 8) {
            Ok(Chore::Start(reply)) => _ = reply.send(Worker::spawn(program)),
            Ok(Chore::End(worker)) => drop(worker),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        // They end only once the lock is free again.
        let old = Vec::from_iter(idle.lock().extract_if(.., |it| it.0.elapsed() > IDLE_LIFE));
        drop(old);
    }
}
