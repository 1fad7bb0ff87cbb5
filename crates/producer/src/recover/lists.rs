//! Reading validators' lists of the blocks whose chunks they hold.
//!
//! Two thirds have signed for a stored block, so any quorum has an honest validator who lists it. Only
//! what a producer has signed is kept, and once for all lists, so liars add nothing.

use lattice_protocol::{BlockId, ChainInfo, ChainName, PublicKey, SignedHeader, ValidatorSet};
use std::{collections::BTreeMap, sync::Arc};

/// Where a page of a list begins: above number `after`, or at that number above the id `past`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Page {
    pub after: u64,
    pub past: Option<BlockId>,
}

/// What the lists of one epoch have shown so far. It takes a quorum of them, each to its end.
pub struct Lists {
    epoch: Arc<ValidatorSet>,
    /// How many epochs' signatures count, from that one back.
    depth: usize,
    chain: ChainName,
    producers: Vec<PublicKey>,
    final_number: u64,
    signed: BTreeMap<(BlockId, PublicKey), SignedHeader>,
}

impl Lists {
    pub fn new(epoch: Arc<ValidatorSet>, chain: &ChainInfo) -> Self {
        let (producers, final_number) = (chain.producers.clone(), chain.finalized.number);
        let (chain, signed) = (chain.name.clone(), BTreeMap::new());
        Self { epoch, depth: 1, chain, producers, final_number, signed }
    }

    /// For an epoch that was revived. Its successor lists its blocks, and those that it had inherited so.
    pub fn of_revived(epoch: Arc<ValidatorSet>, chain: &ChainInfo) -> Self {
        Self { depth: usize::MAX, ..Self::new(epoch, chain) }
    }

    pub fn first_page(&self) -> Page {
        Page { after: self.final_number, past: None }
    }

    /// Takes one validator's answer, and gives its next page unless its list has ended. A liar's need
    /// not end, but it has only one forgery checked.
    pub fn read(&mut self, page: Page, headers: Vec<SignedHeader>) -> Option<Page> {
        let mut last = None;
        for header in headers {
            let (number, id) = (header.body.number, header.body.id());
            let is_past = page.past.is_some_and(|past| id > past);
            let is_new = number > page.after || number == page.after && is_past;
            if header.body.chain != self.chain || !is_new {
                continue;
            }
            last = last.max(Some((number, id)));
            if self.producers.contains(&header.key) && !self.signed.contains_key(&(id, header.key))
            {
                self.epoch.ancestry().take(self.depth).find(|it| header.check(it).is_ok())?;
                self.signed.insert((id, header.key), header);
            }
        }
        last.map(|(after, past)| Page { after, past: Some(past) })
    }

    pub fn into_headers(self) -> Vec<SignedHeader> {
        self.signed.into_values().collect()
    }
}
