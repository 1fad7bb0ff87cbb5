//! Compiled rules, kept by chain so that one chain's upgrades cannot push out another's code.

use lattice_protocol::{ChainName, Digest};
use std::collections::{BTreeMap, VecDeque};

/// The rules of a chain's blocks under way, of its coming blocks, and one more.
const MOST_OF_ONE_CHAIN: usize = 3;

struct Entry<T> {
    rules: Digest,
    program: T,
    bytes: usize,
}

pub struct Programs<T> {
    /// Each chain's, least recently used first.
    chains: BTreeMap<ChainName, VecDeque<Entry<T>>>,
    most_bytes: usize,
}

impl<T: Clone> Programs<T> {
    pub fn new(most_bytes: usize) -> Self {
        Self { chains: BTreeMap::new(), most_bytes }
    }

    pub fn get(&mut self, chain: &ChainName, rules: &Digest) -> Option<T> {
        let entry = self.take(chain, rules)?;
        let program = entry.program.clone();
        self.chains.get_mut(chain)?.push_back(entry);
        Some(program)
    }

    pub fn remove(&mut self, chain: &ChainName, rules: &Digest) {
        self.take(chain, rules);
    }

    /// At the limit, the other chain that holds most loses its least recently used program.
    pub fn insert(&mut self, chain: &ChainName, rules: Digest, program: T, bytes: usize) {
        let own = self.chains.entry(chain.clone()).or_default();
        if own.len() == MOST_OF_ONE_CHAIN {
            own.pop_front();
        }
        own.push_back(Entry { rules, program, bytes });
        let held = |entries: &VecDeque<Entry<T>>| entries.iter().map(|e| e.bytes).sum::<usize>();
        while self.chains.values().map(held).sum::<usize>() > self.most_bytes {
            // The new program stays, or the check that waits for it would never run.
            let spare = self.chains.iter_mut().filter(|(c, e)| e.len() > usize::from(*c == chain));
            let Some((_, largest)) = spare.max_by_key(|(_, entries)| held(entries)) else { return };
            largest.pop_front();
        }
    }

    fn take(&mut self, chain: &ChainName, rules: &Digest) -> Option<Entry<T>> {
        let entries = self.chains.get_mut(chain)?;
        entries.remove(entries.iter().position(|entry| entry.rules == *rules)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_relay::testing::chain;

    #[test]
    fn upgrades_of_large_modules_stay_within_the_limit_and_push_out_no_small_one() {
        let mut programs = Programs::new(100);
        programs.insert(&chain(0), Digest([0; 32]), (), 5);
        for upgrade in 1..50 {
            let (owner, rules) = (chain(1 + usize::from(upgrade % 4)), Digest([upgrade; 32]));
            programs.insert(&owner, rules, (), 30);
            assert!(programs.get(&owner, &rules).is_some());
            assert!(programs.chains.values().flatten().map(|e| e.bytes).sum::<usize>() <= 100);
        }
        assert!(programs.get(&chain(0), &Digest([0; 32])).is_some());
    }
}
