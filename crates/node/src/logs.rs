//! Log lines for people, on standard error.

use std::io::{IsTerminal, stderr};
use tracing_subscriber::EnvFilter;

/// The engine and the runtime report every timeout of a peer, which is routine here.
// `lattice::block=debug` adds each decision about each block. It is off because that is over 250
// lines a second at 50 blocks a second; its cost in time was not measured. Turn it on with
// `LATTICE_LOG` to follow one block. No journal entry covers it: see `docs/operating.md`.
const DEFAULT_FILTER: &str = "info,commonware=error";

/// Starts logging, filtered by `LATTICE_LOG` (such as `debug`). A second call does nothing.
pub fn init() {
    let filter = EnvFilter::try_from_env("LATTICE_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let lines = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
    // A full log disk or a closed pipe must not stop the validator.
    let _ = lines.with_ansi(stderr().is_terminal()).log_internal_errors(false).try_init();
}
