//! Finds the transaction for which the relay has refused a block, by halving.
//!
//! The budget should keep out whatever would fail. This is for what it misses, such as a difference
//! between the node's EVM and that of the rules. Otherwise that transaction would stop the chain.

use ethrex_common::H256;

#[derive(Default)]
pub enum Inquiry {
    #[default]
    Closed,
    /// In their block's order, so that any first few can run.
    Suspects(Vec<H256>),
    /// It has failed alone. It is to blame only if an empty block passes.
    Accused(H256),
}

impl Inquiry {
    pub fn is_open(&self) -> bool {
        !matches!(self, Self::Closed)
    }

    /// All that the next block may hold, unless it is free.
    pub fn next_trial(&mut self) -> Option<Vec<H256>> {
        match self {
            Self::Closed => None,
            Self::Accused(_) => Some(vec![]),
            Self::Suspects(all) => Some(all.drain(..all.len().div_ceil(2)).collect()),
        }
    }

    pub fn refused(&mut self, transactions: Vec<H256>) {
        match transactions[..] {
            [] => {}
            [only] => *self = Self::Accused(only),
            _ => *self = Self::Suspects(transactions),
        }
    }

    /// Gives the culprit, if this has shown it.
    pub fn accepted(&mut self, was_empty: bool) -> Option<H256> {
        let culprit = match self {
            Self::Accused(accused) if was_empty => Some(*accused),
            Self::Suspects(rest) if rest.is_empty() => None,
            _ => return None,
        };
        *self = Self::Closed;
        culprit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The culprit and the number of blocks, after a block of 1,000 has been refused.
    fn inquire(passes: impl Fn(&[H256]) -> bool) -> (Option<H256>, usize) {
        let mut inquiry = Inquiry::Suspects((0..1000).map(H256::from_low_u64_be).collect());
        for blocks in 0..100 {
            let Some(trial) = inquiry.next_trial() else { return (None, blocks) };
            if !passes(&trial) {
                inquiry.refused(trial);
            } else if let Some(culprit) = inquiry.accepted(trial.is_empty()) {
                return (Some(culprit), blocks + 1);
            }
        }
        (None, 100)
    }

    #[test]
    fn any_culprit_is_found_in_a_few_blocks() {
        for culprit in (0..1000).map(H256::from_low_u64_be) {
            let (found, blocks) = inquire(|trial| !trial.contains(&culprit));
            assert_eq!(found, Some(culprit));
            assert!(blocks <= 12, "{blocks}");
        }
    }

    #[test]
    fn nobody_is_blamed_for_a_block_that_was_only_too_large() {
        let (found, blocks) = inquire(|trial| trial.len() < 600);
        assert!(found.is_none() && blocks < 100);
    }

    #[test]
    fn nobody_is_blamed_while_every_block_fails() {
        assert_eq!(inquire(|_| false), (None, 100));
    }
}
