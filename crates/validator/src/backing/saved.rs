//! Saved blocks that wait for the relay chain, also after their backer's other work on them has ended.
//!
//! Their wait raises an alert, so it counts only what their own chain cannot bring about. All times
//! are relay time.

use lattice_protocol::{BlockId, Candidate, ChainName, Entry, ValidatorSet, WINDOW};
use lattice_relay::{Chain, Standing, State};
use std::collections::BTreeMap;

/// A saved block whose producer has not handed it in again for this long is forgotten.
const FORGET_MS: u64 = 120_000;

/// The blocks that were saved here and are not on the relay chain yet.
#[derive(Default)]
pub struct Saved(BTreeMap<ChainName, BTreeMap<(u64, BlockId), Block>>);

struct Block {
    candidate: Candidate,
    handed_in_ms: u64,
    /// Since when nothing of its own chain's has kept it off the relay chain.
    due_ms: Option<u64>,
    offered_again: bool,
}

fn is_due(state: &State, Candidate { header, .. }: &Candidate) -> bool {
    state.chain(&header.body.chain).is_some_and(|chain| {
        header.body.extends(&chain.included)
            && !chain.is_held_by_rate(&header.body, state.time_ms())
            && !chain.awaits_turn(header.body.number)
            && state.admit_held(header, true).is_ok()
    })
}

impl Saved {
    pub fn note(&mut self, state: &State, candidate: Candidate) {
        let header = &candidate.header.body;
        let blocks = self.0.entry(header.chain.clone()).or_default();
        let window = state.chain(&header.chain).map_or(WINDOW, Chain::window);
        let now_ms = state.time_ms();
        let key = (header.number, header.id());
        let due_ms = blocks.get(&key).and_then(|earlier| earlier.due_ms);
        blocks.insert(key, Block { candidate, handed_in_ms: now_ms, due_ms, offered_again: false });
        if blocks.len() as u64 > window {
            blocks.pop_last();
        }
    }

    /// Call it at each height. It returns what should be offered to the relay chain again: a chain
    /// can arrange that a block falls due only after its backers have given it up.
    pub fn follow(&mut self, validator_set: &ValidatorSet, state: &State) -> Vec<Entry> {
        let (now_ms, mut again) = (state.time_ms(), Vec::new());
        for blocks in self.0.values_mut() {
            blocks.retain(|_, block| {
                let entry = Entry::Candidate(Box::new(block.candidate.clone()));
                if matches!(state.standing(validator_set, &entry), Standing::Spent(_)) {
                    return false;
                }
                block.due_ms =
                    is_due(state, &block.candidate).then(|| block.due_ms.unwrap_or(now_ms));
                let late =
                    block.due_ms.is_some_and(|ms| ms + validator_set.params().stall_ms() < now_ms);
                if late && !block.offered_again {
                    again.push(entry);
                }
                block.offered_again = late;
                now_ms < block.handed_in_ms + FORGET_MS
            });
        }
        self.0.retain(|_, blocks| !blocks.is_empty());
        again
    }

    /// The longest that a block has been due and not included.
    pub fn inclusion_ms(&self, state: &State) -> u64 {
        let due = self.0.values().flat_map(BTreeMap::values).filter_map(|block| block.due_ms);
        due.min().map_or(0, |ms| state.time_ms().saturating_sub(ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_relay::testing::{Net, chain};

    #[test]
    fn a_saved_block_counts_while_only_the_log_keeps_it_waiting() {
        let (mut net, mut saved) = (Net::new(4, 1), Saved::default());
        let parent = net.candidate(net.header(&chain(0), 0));
        let child = net.candidate(net.child(&chain(0), parent.header.body.tip(), 0));
        let mut wait = |net: &mut Net, noted: &Candidate| {
            saved.note(&net.state, noted.clone());
            saved.follow(&net.validator_set, &net.state);
            net.idle(40_000);
            let again = saved.follow(&net.validator_set, &net.state);
            (saved.inclusion_ms(&net.state) >= 40_000, again.len())
        };
        assert_eq!(wait(&mut net, &child), (false, 0), "its chain withholds its parent");
        assert_eq!(wait(&mut net, &parent), (true, 1));
        net.step(&[Entry::Candidate(Box::new(parent))]);
        saved.follow(&net.validator_set, &net.state);
        assert_eq!(saved.inclusion_ms(&net.state), 0);
    }
}
