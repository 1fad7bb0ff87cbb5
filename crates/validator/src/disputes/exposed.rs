//! Validators that have just been disabled, and so leave room for fewer liars among the rest.
//!
//! Each false dispute exposes its accuser. So a flood of them makes its own later disputes cheaper.

use lattice_protocol::{Signers, Thresholds, ValidatorIndex};
use lattice_relay::State;
use std::collections::BTreeMap;

/// A liar can be mended while another is corrupted. So it counts for only this long in relay time, and
/// only in disputes that are no older.
pub const EXPOSED_MS: u64 = 60_000;

#[derive(Default)]
pub struct Exposed {
    /// The time of the last state, and who was disabled by then.
    last: Option<(u64, Signers)>,
    /// A time at which each had not been found out yet.
    since: BTreeMap<ValidatorIndex, u64>,
}

impl Exposed {
    /// Call it with each newer settled state.
    pub fn follow(&mut self, thresholds: Thresholds, state: &State) {
        let liars = Signers::from_iter(thresholds.indices().filter(|&it| state.is_disabled(it)));
        self.since.retain(|_, since| state.time_ms() < *since + EXPOSED_MS);
        let (last_ms, mut known) = self.last.take().unwrap_or((0, liars.clone()));
        let is_recent = state.time_ms() < last_ms + EXPOSED_MS;
        let new = liars.iter().filter(|&liar| known.insert(liar) && is_recent);
        self.since.extend(new.map(|liar| (liar, last_ms)));
        self.last = Some((state.time_ms(), known));
    }

    pub fn count(&self) -> usize {
        self.since.len()
    }

    pub fn among(&self, voters: &Signers) -> usize {
        self.since.keys().filter(|&&liar| voters.contains(liar)).count()
    }
}
