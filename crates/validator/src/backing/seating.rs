//! R25: a backer asks for a seat for a large block whose upload begins.

use crate::{Handle, recent::Recent};
use lattice_policy::Config;
use lattice_protocol::{ChainName, Entry, SignedHeader};
use lattice_relay::{SEAT_MS, Standing};
use parking_lot::Mutex;
use std::sync::Arc;

const ASKED_KEPT: usize = 4096;

pub struct Seating {
    policy: Arc<Config>,
    /// One header for each number, since a producer can sign any number of siblings for nothing.
    asked: Mutex<Recent<(ChainName, u64), ()>>,
}

impl Seating {
    pub fn new(policy: Arc<Config>) -> Self {
        Self { policy, asked: Mutex::new(Recent::new(ASKED_KEPT)) }
    }
}

impl Handle {
    /// Call it when the bundle of a header that [`Self::may_hand_in`] begins to come. The seat goes to
    /// the next leaders once, since a later one would gain nothing.
    pub fn ask_for_seat(&self, signed: &SignedHeader) {
        let (Seating { policy, asked }, header) = (&self.0.seating, &signed.body);
        if (header.bundle_bytes as usize) < policy.seat_bytes
            || self.validator_set().thresholds().size() < policy.seat_validators
            // It would be void before its backers had run it.
            || header.cpu_ms.is_some_and(|run_ms| u64::from(run_ms) > SEAT_MS * 3 / 4)
        {
            return;
        }
        let entry = Entry::Seat(Box::new(signed.clone()));
        let standing = self.state().standing(self.validator_set(), &entry);
        let (mut asked, place) = (asked.lock(), (header.chain.clone(), header.number));
        if !matches!(standing, Standing::Spent(_)) && !asked.contains(&place) {
            asked.insert(place, (), 1);
            self.0.meters.done("asked_for_seat");
            self.consensus().forward(entry);
        }
    }
}
