//! How long blocks wait although the relay chain moves.
//!
//! The figure raises an alert, so it counts only waits that a single chain or a single liar
//! cannot bring about. All times are relay time.

use lattice_http::wire::{BlockStatus, SHORTAGE_IN_WORDS, Stage, rate_in_words};
use lattice_relay::State;
use std::collections::BTreeMap;

/// The workers serve chains with longer checks last, so such a chain can make itself wait.
const SLOW_CHECK_MS: u32 = 500;

/// Names the chain's rate or a shortage, if that is what keeps the block off the relay chain.
pub fn with_rate(state: &State, mut status: BlockStatus) -> BlockStatus {
    let Some(chain) = state.chain(&status.chain).filter(|_| status.stage < Stage::Included) else {
        return status;
    };
    if chain.awaits_turn(status.header.number) {
        status.waiting_for = Some(SHORTAGE_IN_WORDS.into());
    } else if chain.is_held_by_rate(&status.header, state.time_ms()) {
        status.waiting_for = Some(rate_in_words(chain.interval_ms, chain.burst));
    }
    status
}

/// The wait for finality that more than half of the chains with pending blocks share, and two at
/// least. Chains with a disputed block are left out, since any one validator can open a dispute.
/// So are those whose own checks are slow, or one owner could page every operator.
pub fn finality_ms(state: &State) -> u64 {
    let mut chains = BTreeMap::<_, Option<u64>>::new();
    for block in state.pending() {
        let wait_ms = state.time_ms().saturating_sub(block.timeline().included_ms);
        let longest = chains.entry(&block.header.body.chain).or_insert(Some(0));
        let is_slow = block.beacon.is_some() && block.highest_cost_ms() > SLOW_CHECK_MS;
        *longest =
            longest.filter(|_| block.dispute.is_none() && !is_slow).map(|ms| ms.max(wait_ms));
    }
    let mut waits: Vec<_> = chains.into_values().flatten().collect();
    waits.sort_unstable_by(|a, b| b.cmp(a));
    waits.get((waits.len() / 2).max(1)).copied().unwrap_or(0)
}

/// The longest wait of any pending block. One chain can raise it, so it warns and does not page.
pub fn longest_ms(state: &State) -> u64 {
    let first = state.pending().map(|block| block.timeline().included_ms).min();
    first.map_or(0, |included_ms| state.time_ms().saturating_sub(included_ms))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Backing, Entry, Signed};
    use lattice_relay::testing::{Net, chain};

    #[test]
    fn chains_whose_own_checks_are_slow_count_only_until_their_checkers_are_drawn() {
        let mut net = Net::new(4, 2);
        for index in 0..2 {
            let mut candidate = net.candidate(net.header(&chain(index), 0));
            // The other backer's figure is small, as a liar's would be.
            let backing = Backing { cost_ms: 3000, ..candidate.backings[0].body.clone() };
            let key = net.identity(backing.validator);
            candidate.backings[0] = Signed::new(&net.validator_set, &key, backing);
            net.step(&[Entry::Candidate(Box::new(candidate))]);
        }
        net.idle(40_000);
        assert!(finality_ms(&net.state) >= 40_000);
        (0..2).for_each(|serial| net.draw(serial));
        assert_eq!(finality_ms(&net.state), 0);
        assert!(longest_ms(&net.state) >= 40_000, "bug 1945");
    }

    #[test]
    fn slow_finality_counts_once_most_chains_share_it() {
        let mut net = Net::new(4, 4);
        let mut wait_after = |index, idle_ms| {
            net.include(&chain(index));
            net.idle(idle_ms);
            finality_ms(&net.state)
        };
        assert_eq!(wait_after(0, 40_000), 0, "one chain alone");
        assert!(wait_after(1, 0) < 30_000);
        assert!(wait_after(2, 40_000) >= 40_000);
    }
}
