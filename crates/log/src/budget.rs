//! A token bucket for each peer, so that none can use up what the others need.

use lattice_protocol::ValidatorIndex;

pub struct Budgets {
    per_second: u64,
    /// Each peer's spending, in thousandths, and when it was last reduced.
    spent: Vec<(u64, u64)>,
}

impl Budgets {
    /// A peer may run up two seconds' worth.
    const BURST_MS: u64 = 2000;

    pub fn new(peers: usize, per_second: u64) -> Self {
        Self { per_second, spent: vec![(0, 0); peers] }
    }

    /// Charges `peer`, unless it is over its budget already.
    pub fn allow(&mut self, peer: ValidatorIndex, cost: u64, now_ms: u64) -> bool {
        let Some((spent, at_ms)) = self.spent.get_mut(usize::from(peer)) else { return false };
        let refund = now_ms.saturating_sub(*at_ms).saturating_mul(self.per_second);
        (*spent, *at_ms) = (spent.saturating_sub(refund), now_ms);
        let allowed = *spent < self.per_second * Self::BURST_MS;
        if allowed {
            self.charge(peer, cost);
        }
        allowed
    }

    /// Charges for work whose cost is known only afterwards.
    pub fn charge(&mut self, peer: ValidatorIndex, cost: u64) {
        if let Some((spent, _)) = self.spent.get_mut(usize::from(peer)) {
            *spent = spent.saturating_add(cost.saturating_mul(1000));
        }
    }
}
