//! Queued blocks of which validators hold a sibling.
//!
//! An old disk may have a block queued that never left the machine, while a run on another disk has
//! had its sibling saved. Handing it in would fork the chain. So a queued block that the lists prove
//! unsaved gives way to a valid sibling that may be saved. One that is widely held goes on.

use super::{REBUILDS, RETRY, retired::Retired};
use crate::{
    Gateway,
    ledger::{Ledger, waits_for},
};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::wire::ChainInfo;
use lattice_protocol::{BlockId, Header, SignedHeader};
use std::sync::Arc;
use tokio::{sync::Semaphore, time::sleep};

/// A queued block that is not saved, and its siblings that may be.
pub(super) struct Contest {
    own: BlockId,
    rivals: Vec<SignedHeader>,
}

/// The queued blocks whose numbers are still open, oldest first.
pub(super) struct Queued<'a> {
    blocks: Vec<Header>,
    /// Blocks that this disk knows can never be final.
    dead: Vec<BlockId>,
    terms: &'a ChainInfo,
}

impl<'a> Queued<'a> {
    pub fn of(ledger: &Ledger, terms: &'a ChainInfo) -> Self {
        let included = ledger.alive(terms.included.id).map_or(0, |block| block.header.number);
        let settled = included.max(terms.finalized.number);
        let open = ledger.alive.values().filter(|block| block.header.number > settled);
        let blocks = open.map(|block| block.header.clone()).collect();
        Self { blocks, dead: ledger.never_final().collect(), terms }
    }

    pub fn has_place_of(&self, header: &Header) -> bool {
        self.blocks.iter().any(|own| place(own) == place(header))
    }

    fn may_be_final(&self, header: &Header) -> bool {
        let rules = self.terms.rules_at(header.number);
        header.rules == rules.hash
            && header.bundle_bytes <= rules.limits.bundle_bytes
            && !self.dead.contains(&header.id())
    }

    /// The contests that `lists` lists show, and a block about which it takes more lists to tell.
    pub fn contests(
        &self,
        listed: &Retired,
        lists: usize,
        is_unsigned: impl Fn(&Header) -> bool,
    ) -> (Vec<Contest>, Option<BlockId>) {
        let (mut contests, mut doubt) = (Vec::new(), None);
        for own in &self.blocks {
            let here = listed.possible(lists).filter(|(one, _)| place(&one.body) == place(own));
            let (same, mut others): (Vec<_>, Vec<_>) = here.partition(|(one, _)| one.body == *own);
            others.retain(|(one, _)| self.may_be_final(&one.body));
            let is_few = |listers: usize| listers < listed.enough();
            if others.is_empty() || same.iter().any(|&(_, listers)| listed.is_widely(listers)) {
                continue;
            }
            // Either it is saved, or liars list it to have it handed in.
            if !same.is_empty() {
                doubt = doubt.or(Some(own.id()));
                continue;
            }
            let mut rivals = Vec::new();
            for (one, listers) in others {
                if is_few(listers) && is_unsigned(&one.body) {
                    doubt = doubt.or(Some(one.body.id()));
                } else {
                    rivals.push(one.clone());
                }
            }
            contests.push(Contest { own: own.id(), rivals });
        }
        (contests, doubt)
    }
}

fn place(header: &Header) -> impl PartialEq {
    (header.number, header.parent, header.parent_head)
}

impl Gateway {
    /// Drops each queued block that has a valid rival, and returns their ids. The rival is then
    /// taken up, or waited for, like any held block that this disk lacks.
    pub(super) async fn settle(
        self: &Arc<Self>,
        contests: Vec<Contest>,
        next: u64,
    ) -> Vec<BlockId> {
        let (mut losers, turns) = (Vec::new(), Semaphore::new(REBUILDS));
        for Contest { own, rivals } in contests {
            // It may have ended with an ancestor.
            if self.ledger.borrow().alive(own).is_none() {
                continue;
            }
            let mut checks = FuturesUnordered::new();
            checks.extend(rivals.iter().map(|rival| self.if_valid(rival, &turns, next)));
            while let Some(valid) = checks.next().await {
                if let Some(rival) = valid {
                    drop(checks);
                    self.give_way(own, rival).await;
                    losers.push(own);
                    break;
                }
            }
        }
        losers
    }

    /// The id of `rival`, unless it is unsaved or invalid, or the chain has moved on so that it has
    /// nothing to win. In doubt this waits.
    async fn if_valid(
        &self,
        rival: &SignedHeader,
        turns: &Semaphore,
        next: u64,
    ) -> Option<BlockId> {
        let id = rival.body.id();
        let what = format!("block {id}, a sibling of one in its queue, to be rebuilt");
        loop {
            let turn = turns.acquire().await;
            self.change(|ledger| ledger.terms = Err(waits_for(&what, next)));
            let rebuilt = self.try_rebuild(rival).await;
            // The queued block itself may be final by now, and validators keep no old rules.
            if let Ok(terms) = self.client.certain_chain(&self.chain).await {
                let Header { number, rules, .. } = rival.body;
                if number <= terms.finalized.number || rules != terms.rules_at(number).hash {
                    return None;
                }
                if let Ok(draft) = rebuilt {
                    return draft.map(|_| id);
                }
            }
            drop(turn);
            sleep(RETRY).await;
        }
    }
}
