//! The stamps of outgoing rules, where a state cannot simply be taken at its word.

use crate::{Chain, State, outgoing::FIRM_STAMP};
use lattice_protocol::{ChainName, Digest};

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
