//! Finds the transactions for which the relay has refused a block, by halving.
//!
//! The budget should keep out whatever would fail. This is for what it misses, which would otherwise
//! stop the chain. Every other block is for those under no suspicion, so they do not wait for it.

use ethrex_common::H256;
use std::collections::{HashSet, VecDeque};

#[derive(Default)]
pub struct Inquiry {
    /// Still to be tried, each in its block's order.
    groups: VecDeque<Vec<H256>>,
    /// Each has failed alone, in a block of this number. That counts once the next try there is final.
    accused: Vec<(H256, u64)>,
    /// It has counted once against these. The second time convicts.
    warned: HashSet<H256>,
    turn: Turn,
}

#[derive(Default, Clone, Copy, PartialEq)]
enum Turn {
    #[default]
    Suspects,
    Others,
    /// An empty block shows whether the transactions matter at all.
    Nobody,
}

/// What the next block may hold.
pub enum Admitted {
    Only(HashSet<H256>),
    AllBut(HashSet<H256>),
}

impl Admitted {
    pub fn has(&self, hash: &H256) -> bool {
        match self {
            Self::Only(these) => these.contains(hash),
            Self::AllBut(these) => !these.contains(hash),
        }
    }
}

impl Inquiry {
    pub fn is_open(&self) -> bool {
        !self.groups.is_empty() || !self.accused.is_empty() || self.turn != Turn::Suspects
    }

    pub fn next(&mut self) -> Admitted {
        match std::mem::take(&mut self.turn) {
            Turn::Nobody => Admitted::Only(HashSet::new()),
            Turn::Suspects if let Some(group) = self.groups.pop_front() => {
                self.turn = Turn::Others;
                Admitted::Only(group.into_iter().collect())
            }
            _ => {
                let accused = self.accused.iter().map(|it| &it.0);
                Admitted::AllBut(self.groups.iter().flatten().chain(accused).copied().collect())
            }
        }
    }

    pub fn refused(&mut self, number: u64, mut transactions: Vec<H256>) {
        // The block in their place has failed too, so their own failure shows nothing.
        let excused = self.accused.extract_if(.., |(_, at)| *at >= number);
        self.groups.extend(excused.map(|(hash, _)| vec![hash]));
        let was_trial = self.turn == Turn::Others;
        match transactions[..] {
            [] => return *self = Self::default(),
            [only] => self.accused.push((only, number)),
            _ => {
                // The first half may be needed for the second to run.
                let at = if was_trial { 0 } else { self.groups.len() };
                self.groups.insert(at, transactions.split_off(transactions.len() / 2));
                self.groups.insert(at, transactions);
            }
        }
        if !was_trial {
            self.turn = Turn::Nobody;
        }
    }

    /// The culprits that the blocks up to this final one have shown.
    pub fn convict(&mut self, finalized: u64, is_pooled: impl Fn(H256) -> bool) -> Vec<H256> {
        self.warned.retain(|hash| is_pooled(*hash));
        let mut culprits = vec![];
        for (hash, _) in self.accused.extract_if(.., |(_, number)| *number <= finalized) {
            if self.warned.insert(hash) {
                self.groups.push_back(vec![hash]);
            } else {
                culprits.push(hash);
            }
        }
        culprits
    }
}

#[cfg(test)]
mod tests;
