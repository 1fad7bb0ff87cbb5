//! When a start has got back the files that peers give it over HTTP: mailboxes and inherited proofs.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// How long a disk that seems whole waits for them. Peers' APIs may be out of its reach.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Restored(Mutex<(bool, Option<Instant>)>);

impl Restored {
    /// Once true, it stays so.
    pub fn follow(&self, has_all: bool, had_lost_data: bool) -> bool {
        let (is_restored, since) = &mut *self.0.lock();
        let has_waited = since.get_or_insert_with(Instant::now).elapsed() > PATIENCE;
        *is_restored |= has_all || has_waited && !had_lost_data;
        *is_restored
    }
}
