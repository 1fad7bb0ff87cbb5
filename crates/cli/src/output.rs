//! Results go to standard output, for a person or as JSON. Progress goes to standard error.

use lattice_client::wire::BlockStatus;
use serde::Serialize;
use std::{
    fmt::Display,
    io::{IsTerminal, Write},
    time::{Duration, Instant},
};

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    pub fn print(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        let mut stdout = std::io::stdout().lock();
        if self.json {
            writeln!(stdout, "{}", serde_json::to_string(value)?)?
        } else {
            writeln!(stdout, "{text}")?
        }
        Ok(())
    }

    /// A block on one line.
    pub fn block(self, status: &BlockStatus) -> anyhow::Result<()> {
        let BlockStatus { chain, number, stage, id, .. } = status;
        let reason = status.reason.as_ref().map(|why| format!("  ({why})")).unwrap_or_default();
        self.print(status, format_args!("{chain} #{number}  {stage}  {id}{reason}"))
    }
}

/// Runs `work`. If it takes long, says what is being waited for: on a terminal in one line that
/// is then cleared, and otherwise now and then.
pub async fn waiting<T>(what: impl Fn() -> String, work: impl Future<Output = T>) -> T {
    let (start, terminal) = (Instant::now(), std::io::stderr().is_terminal());
    let every = Duration::from_millis(if terminal { 200 } else { 5000 });
    let mut work = std::pin::pin!(work);
    loop {
        let done = tokio::time::timeout(every, &mut work).await;
        if terminal {
            eprint!("\r\x1b[K");
        }
        match done {
            Ok(value) => return value,
            Err(_) if terminal => eprint!("{} ({:.1} s)", what(), start.elapsed().as_secs_f64()),
            Err(_) => eprintln!("{} ({} s)", what(), start.elapsed().as_secs()),
        }
    }
}
