//! The stamps of outgoing rules, where a state cannot simply be taken at its word.

use crate::{
    Chain, State,
    outgoing::{FIRM_STAMP, keeps_queues},
};
use lattice_protocol::{ChainName, Digest, ValidatorSet};

/// No order's stamp gets this high.
const INHERITED_STAMP: u64 = u64::MAX / 2;

impl Chain {
    pub(crate) fn stamp_on_arrival(&mut self, validator_set: &ValidatorSet, steady_ms: u64) {
        let mut order = INHERITED_STAMP;
        for at in 0..self.outgoing.len() {
            order += u64::from(at > 0 && !self.shares_an_upgrade(at));
            let stamp = &mut self.outgoing[at].stamp;
            if *stamp < FIRM_STAMP {
                *stamp = if keeps_queues(validator_set) { order } else { steady_ms };
            }
        }
    }

    /// Whether one upgrade displaced these outgoing rules and those before them. Version 2 does not
    /// tell. But only an upgrade takes a module away, and what it displaces begins at the next block.
    fn shares_an_upgrade(&self, at: usize) -> bool {
        let [before, own, later @ ..] = &self.outgoing[at - 1..] else { return false };
        let mut later = later.iter().map(|it| &it.rules).chain(self.schedule().map(|it| it.1));
        own.first_number > before.last_number
            && own.rules.module_hash == before.rules.module_hash
            && own.rules.hash != before.rules.hash
            && later.all(|rules| rules.module_hash != own.rules.module_hash)
    }
}

impl State {
    /// What the root of version 2 leaves out: each chain's stamps, with the digest of the rest of it.
    /// They never change while that digest stays, so states of different heights can be compared.
    pub fn loose_stamps(&self) -> impl Iterator<Item = (&ChainName, Digest, Vec<u64>)> {
        let is_loose = |chain: &Chain| chain.outgoing.iter().any(|it| it.stamp < FIRM_STAMP);
        self.chains.iter().filter(move |(_, chain)| is_loose(chain)).map(|(name, chain)| {
            (name, chain.hash(), chain.outgoing.iter().map(|it| it.stamp).collect())
        })
    }

    /// Replaces those of one of these chains. The root stays.
    pub fn restamp(&mut self, name: &ChainName, stamps: &[u64]) {
        for (it, &stamp) in self.edit_chain(name).outgoing.iter_mut().zip(stamps) {
            it.stamp = stamp.min(FIRM_STAMP - 1);
        }
    }
}
