//! Finding the blocks that an earlier run had saved, and that this disk does not have.
//!
//! Such a block may not be on the relay chain yet. But two thirds signed for its chunks, so any
//! quorum has an honest validator that lists its header. The gateway signs nothing in that place
//! until it has the block back in its queue, or knows that the block is unsaved or invalid.
//!
//! Silent liars can keep that in doubt until the block's chunks expire, and a block whose holders
//! are out of reach looks the same. So no timer ends the wait. Only an operator may take the risk.
//!
//! A block that is listed only under a retired key may be this gateway's own, or that of the key's
//! thief. So it is waited for, and signed only if it is posted again. That goes even for one that
//! this disk records as `dropped`, since the disk may be a backup from before it was posted again.

mod lists;
mod retired;
mod rivals;

use super::{Gateway, accept::Post, ledger::Ledger};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::{Code, Draft, Error, RunError, blocking, describes, wire::ChainInfo};
use lattice_http::Problem;
use lattice_protocol::{SignedHeader, Tip};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

const RETRY: Duration = Duration::from_millis(500);
/// Siblings that are fetched and run at once. A producer may have left thousands.
const REBUILDS: usize = 16;
const WARN_EVERY: Duration = Duration::from_secs(30);
/// How often a retired key's block is looked for again, since its chunks expire.
const RECHECK: Duration = Duration::from_secs(600);

impl Gateway {
    /// Whether the block can be handed in with this signature.
    fn may_adopt(&self, terms: &ChainInfo, header: &SignedHeader) -> bool {
        terms.producers.contains(&header.key) && header.check(self.client.validator_set()).is_ok()
    }

    fn may_adopt_now(&self, ledger: &Ledger, header: &SignedHeader) -> bool {
        ledger.terms.as_ref().is_ok_and(|terms| self.may_adopt(terms, header))
    }

    /// It does not end: a held block may come into reach only when its parent is posted again.
    pub(super) async fn recover(self: &Arc<Self>) -> Infallible {
        loop {
            self.until(Duration::MAX, |ledger| !ledger.held_children().is_empty()).await;
            let mut children = self.ledger.borrow().held_children();
            let Some(draft) = self.rebuild_one(&mut children).await else { continue };
            let writing = self.writing.lock().await;
            if self.ledger.borrow().held_children() != children {
                continue;
            }
            if !self.may_adopt_now(&self.ledger.borrow(), &draft.header) {
                continue;
            }
            let (block, number) = (draft.id(), draft.header.body.number);
            tracing::info!(%block, number, "a block that this disk lacks was rebuilt");
            self.change(|ledger| ledger.resumed = ledger.resumed.max(number));
            if self.enqueue(draft).await.is_err() {
                drop(writing);
                sleep(RETRY * 4).await;
            }
        }
    }

    /// The first of `children` that can be taken up, unless the ledger gets other children first.
    /// Each that is unsaved or invalid is forgotten at once, since another may be waited for long.
    async fn rebuild_one(&self, children: &mut Vec<SignedHeader>) -> Option<Draft> {
        let turns = Semaphore::new(REBUILDS);
        let rebuild = async |child| (self.rebuild(&child, &turns).await, child);
        let mut rebuilds: FuturesUnordered<_> = children.clone().into_iter().map(rebuild).collect();
        loop {
            let (draft, child) = tokio::select! {
                rebuilt = rebuilds.next() => rebuilt?,
                _ = self.until(Duration::MAX, |ledger| ledger.held_children() != *children) => return None,
            };
            if draft.is_some() {
                return draft;
            }
            children.retain(|one| *one != child);
            self.change(|ledger| ledger.held.retain(|one| *one != child));
        }
    }

    /// The block, if it is saved and valid. While its key is no producer's, that does not end.
    async fn rebuild(&self, header: &SignedHeader, turns: &Semaphore) -> Option<Draft> {
        let mut warned = Instant::now();
        loop {
            let turn = turns.acquire().await;
            let tried = self.try_rebuild(header).await;
            drop(turn);
            match tried {
                Ok(None) => return None,
                Ok(draft) => {
                    self.until(RECHECK, |ledger| self.may_adopt_now(ledger, header)).await;
                    if self.may_adopt_now(&self.ledger.borrow(), header) {
                        return draft;
                    }
                }
                Err(error) if warned.elapsed() > WARN_EVERY => {
                    let (block, number) = (header.body.id(), header.body.number);
                    tracing::warn!(%block, number, %error, "waiting for a block that may be saved");
                    warned = Instant::now();
                }
                Err(_) => {}
            }
            sleep(RETRY).await;
        }
    }

    /// The block that is being rebuilt, if `post` repeats it. That ends the wait without a risk.
    pub(super) async fn repeated(
        &self,
        terms: &ChainInfo,
        is_fresh: bool,
        parent: Tip,
        post: &Post,
    ) -> Result<Option<Draft>, Problem> {
        // Of two, the other may be the one that is saved.
        let mut children = self.ledger.borrow().held_children();
        children.dedup_by(|a, b| a.body == b.body);
        let Ok([header]) = <[_; 1]>::try_from(children) else { return Ok(None) };
        let draft = Draft { header, bundle: post.bundle.clone(), chain_updates: None, key: None };
        let (validator_set, head) = (self.client.validator_set().clone(), post.head);
        let same = move |Draft { header: SignedHeader { body, .. }, bundle, .. }: &Draft| {
            body.extends(&parent)
                && head.is_none_or(|head| head == body.head)
                && describes(&validator_set, body, bundle)
        };
        let Some(mut draft) = blocking(move || Some(draft).filter(same)).await else {
            return Ok(None);
        };
        if !self.may_adopt(terms, &draft.header) {
            self.may_take(terms, is_fresh, parent, post)?;
            // Made anew, since the head under a retired key may be a thief's false one.
            let post = Post { bundle: post.bundle.clone(), ..*post };
            match self.draft(terms, parent, post).await {
                Ok(own) if own.id() == draft.id() => draft = own,
                _ => return Ok(None),
            }
        }
        self.change(|ledger| ledger.resumed = ledger.resumed.max(draft.header.body.number));
        Ok(Some(draft.built_from(terms)))
    }

    async fn try_rebuild(&self, signed: &SignedHeader) -> Result<Option<Draft>, Error> {
        let header = &signed.body;
        let flawed = || {
            self.change(|ledger| ledger.flawed.insert(header.id()));
            Ok(None)
        };
        let bundle = match self.client.bundle(header.id()).await {
            // A denial is the word of a third and one.
            Err(error) if error.code() == Some(Code::InvalidBlock) => return flawed(),
            Err(error) if error.is_lasting() => return Ok(None),
            bundle => bundle?,
        };
        let rules = self.client.rules(&self.chain, header.number, header.rules).await?;
        let (client, input, start) = (self.client.clone(), bundle.clone(), header.parent_head);
        match blocking(move || client.runner().run(&rules, start, input)).await {
            Ok(ran) if ran.head == header.head => {
                let chain_updates =
                    self.ledger.borrow().terms.as_ref().ok().map(ChainInfo::chain_updates);
                Ok(Some(Draft { header: signed.clone(), bundle, chain_updates, key: None }))
            }
            Ok(_) | Err(RunError::Invalid(_)) => flawed(),
            Err(fault @ RunError::Fault(_)) => Err(Code::Unavailable.because(fault).into()),
        }
    }
}
