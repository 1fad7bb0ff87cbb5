//! Limits for each peer, so that none can use up what the others need.

use lattice_protocol::ValidatorIndex;

/// A token bucket for each peer.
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
        let allowed = self.wait_ms(peer, now_ms) == 0;
        if allowed {
            self.charge(peer, cost);
        }
        allowed
    }

    /// How long it takes until `peer` is within its budget again.
    pub fn wait_ms(&mut self, peer: ValidatorIndex, now_ms: u64) -> u64 {
        (self.debt(peer, now_ms) / self.per_second).saturating_sub(Self::BURST_MS - 1)
    }

    /// What `peer` has spent beyond its rate, in thousandths.
    pub fn debt(&mut self, peer: ValidatorIndex, now_ms: u64) -> u64 {
        let Some((spent, at_ms)) = self.spent.get_mut(usize::from(peer)) else { return u64::MAX };
        let refund = now_ms.saturating_sub(*at_ms).saturating_mul(self.per_second);
        (*spent, *at_ms) = (spent.saturating_sub(refund), now_ms);
        *spent
    }

    /// Charges for work whose cost is known only afterwards.
    pub fn charge(&mut self, peer: ValidatorIndex, cost: u64) {
        if let Some((spent, _)) = self.spent.get_mut(usize::from(peer)) {
            *spent = spent.saturating_add(cost.saturating_mul(1000));
        }
    }
}

/// Peers that sent the engine something invalid. For a while it hears only those of their votes
/// that it needs. Each forgery costs a signature check, so the while doubles.
pub struct BanList {
    /// Until when, and for how long the next time.
    peers: Vec<(u64, u64)>,
}

impl BanList {
    const FIRST_MS: u64 = 10_000;
    const LONGEST_MS: u64 = 320_000;

    pub fn new(peers: usize) -> Self {
        Self { peers: vec![(0, Self::FIRST_MS); peers] }
    }

    pub fn is_blocked(&self, peer: ValidatorIndex, now_ms: u64) -> bool {
        self.peers.get(usize::from(peer)).is_some_and(|(until_ms, _)| *until_ms > now_ms)
    }

    pub fn block(&mut self, peer: ValidatorIndex, now_ms: u64) {
        let free = self.peers.get_mut(usize::from(peer)).filter(|peer| peer.0 <= now_ms);
        if let Some((until_ms, next_ms)) = free {
            (*until_ms, *next_ms) = (now_ms + *next_ms, Self::LONGEST_MS.min(*next_ms * 2));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_peer_uses_up_only_its_own_budget() {
        let mut budgets = Budgets::new(2, 10);
        assert_eq!((0..100).filter(|_| budgets.allow(0, 1, 5000)).count(), 20);
        assert!(budgets.allow(1, 1, 5000));
        assert_eq!((0..100).filter(|_| budgets.allow(0, 1, 5500)).count(), 5);
    }

    #[test]
    fn a_block_ends_and_the_next_is_longer() {
        let mut blocks = BanList::new(2);
        blocks.block(0, 0);
        blocks.block(0, 5);
        assert!(blocks.is_blocked(0, 9_999) && !blocks.is_blocked(0, 10_000));
        blocks.block(0, 10_000);
        assert!(blocks.is_blocked(0, 29_999) && !blocks.is_blocked(1, 29_999));
    }
}
