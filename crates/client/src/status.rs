//! The network's status, as a third and one of the validators vouch for it.

use crate::{Client, Error, wire::NodeStatus};
use std::{cmp::Ordering, time::Duration};

impl Client {
    /// [`Self::network_status`] of the first quorum to answer, or of those who do so within `limit`.
    pub async fn survey_status(&self, limit: Duration) -> Option<NodeStatus> {
        let (quorum, mut all) = (self.validator_set().thresholds().quorum(), Vec::new());
        let judge = |answer: Result<NodeStatus, Error>| {
            all.extend(answer.map(|status| NodeStatus { validator: None, ..status }));
            (all.len() >= quorum).then_some(())
        };
        let _ = tokio::time::timeout(limit, self.survey(quorum, |at| self.status(at), judge)).await;
        self.network_status(&all)
    }

    /// What `all`, each from another validator, show together, if they are enough to show anything.
    /// Each figure is the best that a third and one reach, so an honest validator has said at least
    /// that. If two thirds have answered, an honest one has also said no more.
    pub fn network_status(&self, all: &[NodeStatus]) -> Option<NodeStatus> {
        let certain = self.certain();
        let reached = |by: fn(&NodeStatus, &NodeStatus) -> Ordering| {
            let mut sorted: Vec<_> = all.iter().collect();
            sorted.sort_by(|one, other| by(one, other));
            sorted.get(certain - 1).copied()
        };
        let is_vouched = |says: &dyn Fn(&NodeStatus) -> bool| {
            all.iter().filter(|status| says(status)).count() >= certain
        };
        let relay_age_s = reached(|a, b| a.relay_age_s.total_cmp(&b.relay_age_s))?.relay_age_s;
        let waiting_s = reached(|a, b| b.waiting_s.total_cmp(&a.waiting_s))?.waiting_s;
        let everyone = self.validator_set().thresholds().indices();
        Some(NodeStatus {
            height: reached(|a, b| b.height.cmp(&a.height))?.height,
            synced: is_vouched(&|status| status.synced),
            lag_s: relay_age_s.max(waiting_s),
            relay_age_s,
            waiting_s,
            waiting_chains: reached(|a, b| b.waiting_chains.cmp(&a.waiting_chains))?.waiting_chains,
            disabled: everyone.filter(|one| is_vouched(&|it| it.disabled.contains(one))).collect(),
            genesis: Some(self.validator_set().hash()),
            validator: None,
            queue: None,
        })
    }
}
