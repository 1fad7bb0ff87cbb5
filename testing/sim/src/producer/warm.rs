//! What the real client's `warm.rs` sends over a producer's link, with the same [`Config`].
//!
//! It is simpler in two ways. It always pads for the chain's largest bundle, and it does
//! not stop after a quiet spell.

use super::Producer;
use commonware_runtime::Clock;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use lattice_client::Config;
use lattice_net::now_ms;
use lattice_protocol::ValidatorIndex;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// One byte in HTTP's chunked encoding.
const KEEP_ALIVE_BYTES: usize = 6;
const FIRST_PADDING_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Connection {
    /// So many bytes of padding have been sent.
    Open(usize),
    HandingIn,
    /// Until this time.
    Resting(u64),
}

const PADDED: Connection = Connection::Open(usize::MAX);

#[derive(Default)]
pub(crate) struct Warm {
    /// The backers that the next block would go to.
    first: Mutex<Vec<ValidatorIndex>>,
    /// With the time at which each was last among the first backers.
    backers: Mutex<BTreeMap<ValidatorIndex, (Connection, u64)>>,
    /// Each hand-in that is under way holds a clone.
    pub hand_ins: Arc<()>,
}

impl Warm {
    pub fn aim_at(&self, first: Vec<ValidatorIndex>) {
        *self.first.lock() = first;
    }

    pub fn ready(&self) -> Vec<ValidatorIndex> {
        self.backers.lock().iter().filter(|(_, it)| it.0 == PADDED).map(|(at, _)| *at).collect()
    }

    /// Whether there was a request open for this hand-in. A chain that `is_fast` has others too.
    pub fn take(&self, backer: ValidatorIndex, is_fast: bool) -> bool {
        let mut backers = self.backers.lock();
        let open = backers.get_mut(&backer).filter(|entry| matches!(entry.0, Connection::Open(_)));
        open.map(|entry| entry.0 = if is_fast { PADDED } else { Connection::HandingIn }).is_some()
    }

    pub fn ended(&self, backer: ValidatorIndex, is_saved: bool, was_warm: bool, now_ms: u64) {
        let mut backers = self.backers.lock();
        let Some((connection, _)) = backers.get_mut(&backer) else { return };
        let rest_ms = Config::default().warm_rest_time.as_millis() as u64;
        *connection = match *connection {
            _ if !is_saved => Connection::Resting(now_ms + rest_ms),
            _ if was_warm => PADDED,
            Connection::Resting(_) => Connection::Resting(now_ms),
            other => other,
        };
    }
}

impl Producer {
    fn largest_bytes(&self) -> usize {
        self.load.bundle_bytes[1] as usize * self.site.setup.bundle_scale()
    }

    pub(crate) fn is_fast(&self) -> bool {
        Config::default().warm_lanes(self.load.interval_ms) > 1
    }

    pub(crate) fn is_worth_warming(&self) -> bool {
        self.conduct == super::Conduct::Honest
            && Config::default().is_worth_warming(self.largest_bytes(), self.site.round_trip())
    }

    pub(crate) async fn keep_warm(&self, goes_on: impl Fn() -> bool) {
        let config = Config::default();
        let mut sending = FuturesUnordered::new();
        while goes_on() {
            for (backer, bytes) in self.next_writes(&config) {
                sending.push(self.site.net.upload_unscaled(self.index, backer, bytes));
            }
            while let Some(Some(_)) = sending.next().now_or_never() {}
            self.site.context.sleep(config.warm_gap).await;
        }
    }

    fn next_writes(&self, config: &Config) -> Vec<(ValidatorIndex, usize)> {
        let (now_ms, first) = (now_ms(&self.site.context), self.warm.first.lock().clone());
        let mut backers = self.warm.backers.lock();
        for backer in first {
            let entry = backers.entry(backer).or_insert((Connection::Open(0), now_ms));
            let is_rested = matches!(entry.0, Connection::Resting(until_ms) if until_ms <= now_ms);
            // A hand-in that was dropped tells nobody.
            let is_dropped = entry.0 == Connection::HandingIn && self.is_idle();
            *entry = (if is_rested || is_dropped { Connection::Open(0) } else { entry.0 }, now_ms);
        }
        backers.retain(|_, entry| now_ms < entry.1 + config.warm_overlap_time.as_millis() as u64);
        let write = |(&backer, (connection, _)): (_, &mut (Connection, _))| match *connection {
            Connection::Resting(_) => None,
            // A socket takes about twice what it has sent, as its window grows.
            Connection::Open(sent)
                if sent < self.largest_bytes() && (self.is_idle() || self.is_fast()) =>
            {
                let left = self.largest_bytes() - sent;
                let bytes = (2 * sent).max(FIRST_PADDING_BYTES).min(left);
                *connection = if bytes == left { PADDED } else { Connection::Open(sent + bytes) };
                Some((backer, bytes))
            }
            _ => Some((backer, KEEP_ALIVE_BYTES)),
        };
        backers.iter_mut().filter_map(write).collect()
    }

    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.warm.hand_ins) == 1
    }
}
