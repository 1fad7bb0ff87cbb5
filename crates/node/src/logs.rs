//! Log lines for people, on standard error.
//!
//! Whoever reads them may stop reading, and a write then waits for ever. So one thread does all the
//! writing, and lines that find its queue full are counted and dropped.

use parking_lot::{Condvar, Mutex};
use std::{
    backtrace::{Backtrace, BacktraceStatus},
    io::{self, IsTerminal, Write, stderr},
    mem::take,
    sync::{LazyLock, Once},
    thread,
    time::Duration,
};
use tracing_subscriber::EnvFilter;

/// The engine and the runtime report every timeout of a peer, which is routine here.
// `lattice::block=debug` adds each decision about each block. It is off because that is over 250
// lines a second at 50 blocks a second; its cost in time was not measured. Turn it on with
// `LATTICE_LOG` to follow one block. No journal entry covers it: see `docs/operating.md`.
const DEFAULT_FILTER: &str = "info,commonware=error";

pub(crate) const NO_THREADS: &str =
    "this host can start no more threads; allow more process ids, and start again";

const QUEUE_BYTES: usize = 1 << 20;
const FLUSH_TIME: Duration = Duration::from_secs(2);

struct Queue {
    text: Vec<u8>,
    dropped: u64,
    /// Until all that was queued is written.
    is_busy: bool,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue { text: Vec::new(), dropped: 0, is_busy: false });
static CHANGED: Condvar = Condvar::new();
/// A service's validators share its log.
static PREFIX: LazyLock<String> = LazyLock::new(|| {
    std::env::var(crate::hatch::EPOCH).map(|epoch| format!("[epoch {epoch}] ")).unwrap_or_default()
});
static STARTED: Once = Once::new();

/// Starts logging, filtered by `LATTICE_LOG` (such as `debug`). A second call does nothing. Call
/// [`flush`] before the process ends.
pub fn init() {
    STARTED.call_once(|| {
        if thread::Builder::new().name("log".into()).spawn(keep_writing).is_err() {
            let _ = writeln!(stderr(), "error: {NO_THREADS}");
            std::process::exit(1);
        }
        let filter =
            EnvFilter::try_from_env("LATTICE_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
        let lines = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Queued);
        let _ = lines.with_ansi(stderr().is_terminal()).log_internal_errors(false).try_init();
        std::panic::set_hook(Box::new(|panic| {
            say(&format!("thread '{}' {panic}", thread::current().name().unwrap_or_default()));
            let trace = Backtrace::capture();
            if trace.status() == BacktraceStatus::Captured {
                say(&trace.to_string());
            }
        }));
    });
}

/// Writes a line that no filter applies to, after those logged so far, and then does as [`flush`].
pub fn say(line: &str) {
    let line = format!("{line}\n");
    let out: &mut dyn Write = if STARTED.is_completed() { &mut Queued } else { &mut stderr() };
    let _ = out.write_all(line.as_bytes());
    flush();
}

/// Gives the reader a short time to take what has been logged.
pub fn flush() {
    CHANGED.wait_while_for(&mut QUEUE.lock(), |queue| queue.is_busy, FLUSH_TIME);
}

/// Each write is one whole line.
struct Queued;

impl Write for Queued {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if queue.text.len() < QUEUE_BYTES {
            queue.text.extend_from_slice(PREFIX.as_bytes());
            queue.text.extend_from_slice(line);
        } else {
            queue.dropped += 1;
        }
        queue.is_busy = true;
        CHANGED.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn keep_writing() {
    loop {
        let mut queue = QUEUE.lock();
        queue.is_busy = !queue.text.is_empty();
        CHANGED.notify_all();
        CHANGED.wait_while(&mut queue, |queue| queue.text.is_empty());
        let (text, dropped) = (take(&mut queue.text), take(&mut queue.dropped));
        drop(queue);
        if dropped > 0 {
            tracing::warn!(dropped, "log lines were lost, since they were not read in time");
        }
        // A full log disk or a closed pipe must not stop the validator either.
        let _ = stderr().write_all(&text);
    }
}
