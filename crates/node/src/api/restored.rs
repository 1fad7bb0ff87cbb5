//! When a start has got back the files that peers give it over HTTP: mailboxes, messages, and inherited
//! proofs and chunks.

use super::Api;
use lattice_client::blocking;
use parking_lot::Mutex;
use std::{
    path::{Path, PathBuf},
    sync::Weak,
    time::{Duration, Instant},
};

/// This disk has lost data, and has not got it all back. The chunks can be whole long before the rest.
pub const MARK: &str = "restoring";
/// How long a disk that seems whole waits for them. Peers' APIs may be out of its reach.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);

pub struct Restored {
    was_marked: bool,
    progress: Mutex<(bool, Option<Instant>)>,
}

impl Restored {
    pub fn new(data: Option<&Path>) -> Self {
        let was_marked = data.is_some_and(|data| data.join(MARK).try_exists().unwrap_or(true));
        Self { was_marked, progress: Mutex::default() }
    }
}

impl Api {
    /// Each reason why an orchestrator must not count on this disk.
    pub(super) fn lacks(&self) -> impl Iterator<Item = &'static str> {
        let status = self.validator.status();
        let (disk, is_current) = (status.repair.disk, self.validator.is_current(&status));
        let causes = [
            (
                is_current && self.halt_reason().is_none() && !self.is_restored(),
                "this validator votes, but is still restoring its data; replace no other disk yet",
            ),
            (disk.is_out, "this validator's disk fails to read; replace no other disk yet"),
            (
                disk.is_damaged,
                "this validator's disk has lost data that is not back yet; replace no other disk",
            ),
            (disk.is_full, "this validator's disk is full, so it stores no new chunk"),
        ];
        causes.into_iter().filter_map(|(holds, why)| holds.then_some(why))
    }

    /// Once true, it stays so.
    pub(super) fn is_restored(&self) -> bool {
        let repair = self.validator.status().repair;
        if !repair.is_restored {
            return false;
        }
        let state = self.validator.state();
        let has_all = self.idle_mailboxes.are_restored()
            && self.depots.missing(&state) == 0
            && self.predecessor.missing(&state) == 0;
        let (is_restored, since) = &mut *self.restored.progress.lock();
        let has_waited = since.get_or_insert_with(Instant::now).elapsed() > PATIENCE
            && !self
                .predecessor
                .kept_estate()
                .is_some_and(|it| it.is_restoring() || it.is_damaged());
        *is_restored |= has_all || has_waited && !repair.had_lost_data && !self.restored.was_marked;
        *is_restored
    }
}

/// Keeps the [`MARK`] from when a loss is known until all is back.
pub async fn mark(api: Weak<Api>, data: PathBuf) {
    while let Some(api) = api.upgrade() {
        let path = data.join(MARK);
        if api.is_restored() {
            // One that stays only has the next start wait without a limit.
            return blocking(move || _ = crate::data::remove(&path)).await;
        }
        let has_lost_an_estate = api.predecessor.kept_estate().is_some_and(|it| it.has_lost_data());
        if api.validator.status().repair.had_lost_data || has_lost_an_estate {
            blocking(move || path.exists() || crate::data::write(&path, b"").is_ok()).await;
        }
        drop(api);
        tokio::time::sleep(PAUSE).await;
    }
}
