//! Work on a folder that may hang, as a network mount does while its server is away.

use parking_lot::Mutex;
use std::{
    io::{self, ErrorKind::TimedOut},
    sync::mpsc,
    thread::{self, JoinHandle},
    time::Duration,
};

#[derive(Default)]
pub(super) struct Errands {
    /// Nothing can end these threads, so no more begin until they have returned.
    overdue: Mutex<Vec<JoinHandle<()>>>,
}

impl Errands {
    pub fn run<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let mut overdue = self.overdue.lock();
        overdue.retain(|thread| !thread.is_finished());
        if !overdue.is_empty() {
            return Err(TimedOut.into());
        }
        drop(overdue);
        let (reply, result) = mpsc::channel();
        let thread = thread::Builder::new().name("folder".into());
        let thread = thread.spawn(move || drop(reply.send(work())))?;
        let Ok(result) = result.recv_timeout(patience) else {
            tracing::warn!(
                "the folder of compiled code does not answer, and is not used until it does"
            );
            self.overdue.lock().push(thread);
            return Err(TimedOut.into());
        };
        // To detach a thread that is just ending can crash (bug 840).
        _ = thread.join();
        result
    }
}
