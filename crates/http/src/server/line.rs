//! The order in which tenants get room that is too small for all.
//!
//! The age of a permit cannot decide that, since a tenant can give one up and take another just before
//! it is due. So a tenant goes to the back of a line whenever it has had its turn. One that is refused,
//! or is cut off by a tenant ahead of it, keeps its place, and so comes to the front.

use lattice_protocol::MAX_BUNDLE_BYTES;
use std::collections::BTreeMap;

/// The room that a turn is good for.
pub(super) const TURN_SIZE: usize = MAX_BUNDLE_BYTES as usize;

#[derive(Default)]
pub(super) struct Line {
    places: BTreeMap<usize, u64>,
    last_place: u64,
}

impl Line {
    /// Lower is further ahead.
    pub fn place(&self, tenant: usize) -> u64 {
        self.places.get(&tenant).copied().unwrap_or(u64::MAX)
    }

    pub fn join(&mut self, tenant: usize) {
        if !self.places.contains_key(&tenant) {
            self.send_back(tenant);
        }
    }

    pub fn send_back(&mut self, tenant: usize) {
        self.last_place += 1;
        self.places.insert(tenant, self.last_place);
    }
}
