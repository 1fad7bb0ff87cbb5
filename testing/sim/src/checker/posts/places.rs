//! A gateway signs nothing new in the place of a block that it has forgotten, if that block was stored
//! before its start or has a damaged record there.

use super::{Posts, Story};
use crate::machine::Site;
use lattice_producer::{Key, Record};
use lattice_protocol::{BlockId, Candidate, ChainInfo, Header};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Default)]
pub(super) struct Places {
    /// Blocks with a certificate under a producer's key, and the chain's count of orders then.
    stored: BTreeMap<BlockId, (Header, u64)>,
    /// The block of each record that has been written.
    records: BTreeMap<Key, BlockId>,
    runs: BTreeMap<usize, Run>,
}

/// A gateway since its last start.
#[derive(Default)]
struct Run {
    stored: Vec<(Header, u64)>,
    damaged: Vec<BlockId>,
    /// The posts that it has had in its queue. It answers for those in other ways.
    known: BTreeSet<Story>,
    forced: Option<u64>,
}

impl Posts {
    pub(super) fn sites(&self) -> impl Iterator<Item = Arc<Site>> {
        std::iter::successors(Some(self.site.clone()), |it| it.next.borrow().clone())
    }

    fn chain_now(&self) -> Option<ChainInfo> {
        self.sites().filter_map(|site| Some(site.checker.state().chain(&self.chain)?.info())).last()
    }

    pub fn certified(&mut self, Candidate { header, .. }: &Candidate) {
        if let Some(chain) = self.chain_now().filter(|it| it.producers.contains(&header.key)) {
            self.places.stored.insert(header.body.id(), (header.body.clone(), chain.sequence));
        }
    }

    pub fn is_certified(&self, block: BlockId) -> bool {
        self.places.stored.contains_key(&block)
    }

    pub fn wrote(&mut self, record: &Record) {
        if let Record::Signed(signed) = record {
            self.places.records.insert(record.key(), signed.header.id());
        }
    }

    pub fn started(&mut self, gateway: usize, records: &[Record], forced: Option<u64>) {
        let mut damaged = Vec::new();
        for record in records {
            if let Record::Lacks(key) = record
                && !records.contains(&Record::GivenUp(*key))
            {
                damaged.extend(self.places.records.get(key));
            }
        }
        // It has freed that parent, or has another record of that post.
        let is_known = |block: &BlockId| {
            records.iter().any(|record| match record {
                Record::Signed(signed) => self.stories[&signed.header.id()] == self.stories[block],
                Record::Dropped { post, .. } => post.number == self.stories[block].number,
                _ => false,
            })
        };
        damaged.retain(|block| !is_known(block));
        let stored = self.places.stored.values().cloned().collect();
        self.places.runs.insert(gateway, Run { stored, damaged, known: BTreeSet::new(), forced });
    }

    /// Returns whether that is news in this run.
    pub(super) fn note_known(&mut self, gateway: usize, story: Story) -> bool {
        self.places.runs.entry(gateway).or_default().known.insert(story)
    }

    pub(super) fn was_stored_before(&self, gateway: usize, block: BlockId) -> bool {
        self.places.runs[&gateway].stored.iter().any(|(header, _)| header.id() == block)
    }

    /// For a post that no gateway has signed before.
    pub(super) fn check_place(&self, gateway: usize, block: BlockId, new: Story) {
        let run = &self.places.runs[&gateway];
        let is_forgotten_sibling = |id: BlockId| {
            let old = self.stories[&id];
            (old.number, old.before) == (new.number, new.before) && !run.known.contains(&old)
        };
        if run.forced == Some(new.number) {
            return self.count("forced");
        }
        for (header, sequence) in run.stored.iter().filter(|it| is_forgotten_sibling(it.0.id())) {
            self.require(!self.may_be_included(header, *sequence), || {
                format!(
                    "gateway {gateway} has signed {block:?}, a sibling of the stored {:?}",
                    header.id()
                )
            });
        }
        for damaged in run.damaged.iter().filter(|id| is_forgotten_sibling(**id)) {
            self.require(false, || {
                format!(
                    "gateway {gateway} has signed {block:?} in the place of the damaged {damaged:?}"
                )
            });
        }
    }

    /// Any order since may have shut it out, if only for a while.
    fn may_be_included(&self, header: &Header, sequence: u64) -> bool {
        let is_void = |site: Arc<Site>| {
            site.checker.ending(header.id()).is_some()
                || site.checker.truth(header.id()).is_some_and(|it| it.flaw.is_some())
        };
        let allows = |chain: ChainInfo| {
            chain.sequence == sequence
                && chain.choices(header.number).any(|it| it.hash == header.rules)
        };
        self.chain_now().is_some_and(allows) && !self.sites().any(is_void)
    }
}
