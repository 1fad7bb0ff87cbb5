//! The network's status, as a third and one of the validators vouch for it. No I/O.
//!
//! A sample of a few can be all liars. So every validator is asked in turn, its last word is kept,
//! and each figure is the one that `faulty + 1` reach: an honest validator has said at least that.

use lattice_http::wire::NodeStatus;
use lattice_protocol::{ValidatorIndex, ValidatorSet};
use std::{
    cmp::Ordering,
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

/// A gateway asks for about 75 statuses a second at most, however large the network.
const ASK_EVERY: Duration = Duration::from_millis(13);
const SHORTEST_ROUND: Duration = Duration::from_millis(500);
/// A validator's word counts for a round, and this much longer.
const GRACE: Duration = Duration::from_millis(2500);

/// How often each validator is asked.
pub(super) fn round(validator_set: &ValidatorSet) -> Duration {
    SHORTEST_ROUND.max(ASK_EVERY * validator_set.thresholds().size() as u32)
}

pub(super) struct Pulse {
    validator_set: Arc<ValidatorSet>,
    said: BTreeMap<ValidatorIndex, (NodeStatus, Instant)>,
    /// When each last said that it was synced, with a new relay block.
    moving: BTreeMap<ValidatorIndex, Instant>,
    height: u64,
    started: Instant,
}

impl Pulse {
    pub fn new(validator_set: Arc<ValidatorSet>) -> Self {
        let (said, moving) = Default::default();
        Self { validator_set, said, moving, height: 0, started: Instant::now() }
    }

    pub fn note(&mut self, from: ValidatorIndex, mut status: NodeStatus) {
        let (params, thresholds) = (self.validator_set.params(), self.validator_set.thresholds());
        let longest_gap_ms = 2000 + 2 * (params.block_time_ms + params.leader_timeout_ms);
        if status.synced && status.relay_age_s * 1000.0 <= longest_gap_ms.into() {
            self.moving.insert(from, Instant::now());
        }
        // A liar chooses how long these are, and could name one validator many times.
        status.disabled.sort_unstable();
        let is_named = |one: &_| status.disabled.binary_search(one).is_ok();
        let disabled = thresholds.indices().filter(is_named).collect();
        let status = NodeStatus { disabled, validator: None, ..status };
        self.said.insert(from, (status, Instant::now()));
        let height = self.vouched(self.said.values().map(|(status, _)| status.height));
        self.height = self.height.max(height.unwrap_or(0));
    }

    /// Until when the relay chain counts as moving.
    pub fn moving_until(&self) -> Option<Instant> {
        Some(self.vouched(self.moving.values().copied())? + self.patience())
    }

    /// `synced` is left to the caller.
    pub fn status(&self) -> NodeStatus {
        let all = || self.said.values();
        let recent = || all().filter(|(_, at)| at.elapsed() < self.patience()).map(|said| &said.0);
        let youth = all().map(|(status, at)| -(status.relay_age_s + at.elapsed().as_secs_f64()));
        let relay_age_s = self.vouched(youth).map_or(self.started.elapsed().as_secs_f64(), |s| -s);
        let waiting_s = self.vouched(recent().map(|status| status.waiting_s)).unwrap_or(0.0);
        let mut named = BTreeMap::<_, usize>::new();
        for &one in all().flat_map(|(status, _)| &status.disabled) {
            *named.entry(one).or_default() += 1;
        }
        named.retain(|_, voices| *voices > self.validator_set.thresholds().faulty());
        NodeStatus {
            height: self.height,
            synced: false,
            lag_s: relay_age_s.max(waiting_s),
            relay_age_s,
            waiting_s,
            waiting_chains: self.vouched(recent().map(|one| one.waiting_chains)).unwrap_or(0),
            disabled: named.into_keys().collect(),
            genesis: Some(self.validator_set.hash()),
            validator: None,
            queue: None,
        }
    }

    fn patience(&self) -> Duration {
        round(&self.validator_set) + GRACE
    }

    /// The greatest value that a third and one reach. JSON has no NaN, so the order is total.
    fn vouched<T: PartialOrd>(&self, values: impl Iterator<Item = T>) -> Option<T> {
        let mut values: Vec<_> = values.collect();
        values.sort_unstable_by(|a, b| b.partial_cmp(a).unwrap_or(Ordering::Equal));
        values.into_iter().nth(self.validator_set.thresholds().faulty())
    }
}
