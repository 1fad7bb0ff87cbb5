//! Simulated time in logs.

use crate::{machine::Site, world::START_MS};
use lattice_net::now_ms;
use std::{
    cell::RefCell,
    fmt,
    sync::{Arc, Weak},
};
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};

thread_local! {
    static SITE: RefCell<Weak<Site>> = const { RefCell::new(Weak::new()) };
}

pub fn follow(site: &Arc<Site>) {
    SITE.set(Arc::downgrade(site));
}

/// Stamps each line of a log with the milliseconds since this thread's run began.
pub struct Stamp;

impl FormatTime for Stamp {
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        let site = SITE.with_borrow(Weak::upgrade);
        write!(line, "{:6}", site.map_or(0, |site| now_ms(&site.context) - START_MS))
    }
}
