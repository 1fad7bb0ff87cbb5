//! Listed headers whose key is no producer's.
//!
//! A holder keeps the first signature that it sees. So a block that this gateway had saved can be
//! listed under a key that is now retired. But a liar can sign any number of headers with a key of
//! its own, so the signature says nothing. The number of lists does: the honest holders of a saved
//! block are at least `data_chunks`, and each of them lists it.
//!
//! The same count tells which of a queued block and its siblings may be saved, whoever signed them.

use lattice_protocol::{BlockId, SignedHeader, Signers, Thresholds, ValidatorIndex};
use std::collections::BTreeMap;

pub(super) struct Retired {
    thresholds: Thresholds,
    listed: BTreeMap<BlockId, (SignedHeader, Signers)>,
}

impl Retired {
    pub fn new(thresholds: Thresholds) -> Self {
        Self { thresholds, listed: BTreeMap::new() }
    }

    pub fn note(&mut self, header: SignedHeader, lister: ValidatorIndex) {
        self.listed
            .entry(header.body.id())
            .or_insert((header, Signers::default()))
            .1
            .insert(lister);
    }

    /// The blocks that may be saved, now that `lists` lists are in, and how many list each.
    pub fn possible(&self, lists: usize) -> impl Iterator<Item = (&SignedHeader, usize)> {
        let unheard = self.thresholds.size() - lists;
        let counted = self.listed.values().map(|(header, listers)| (header, listers.len()));
        counted.filter(move |(_, listers)| listers + unheard >= self.thresholds.data_chunks())
    }

    /// Those that only further lists can tell from a liar's invention.
    pub fn doubtful(&self, lists: usize) -> impl Iterator<Item = &SignedHeader> {
        let few = self.possible(lists).filter(|(_, listers)| *listers < self.enough());
        few.map(|(header, _)| header)
    }

    /// Those that are held widely enough to be saved. Their signatures are not checked.
    pub fn held(&self) -> impl Iterator<Item = &SignedHeader> {
        let many = self.listed.values().filter(|(_, listers)| listers.len() >= self.enough());
        many.map(|(header, _)| header)
    }

    /// Whether so many listers are neither all liars, nor too few to rebuild a block.
    pub fn is_widely(&self, listers: usize) -> bool {
        listers >= self.enough().max(self.thresholds.data_chunks())
    }

    /// Liars who are that many could stop the relay chain too.
    pub fn enough(&self) -> usize {
        self.thresholds.size() - self.thresholds.quorum() + 1
    }
}
