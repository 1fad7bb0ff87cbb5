//! Finding the blocks that an earlier run had stored, and that this disk does not have.
//!
//! One that is not included was never called saved. But validators give its status for a day, so its
//! poster would wait for it that long, and a new block in its place would race it. Two thirds signed
//! for its chunks, so any quorum has an honest validator that lists its header. The gateway signs
//! nothing in that place until it has the block back in its queue, or knows it as lost or invalid.
//!
//! Silent liars can keep that in doubt until the block's chunks expire, and a block whose holders
//! are out of reach looks the same. So no timer ends the wait. Only an operator may take the risk.
//!
//! Of several siblings any will do, since the relay chain decides between them. A block under a
//! retired key holds no place, just as when it is dropped.

pub(crate) mod earlier;
mod lists;
pub(crate) mod strays;

use super::{Gateway, accept::Post, grafts::if_known};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::{Code, Draft, Error, RunError, blocking, wire::ChainInfo};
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

impl Gateway {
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
    /// Each that is lost or invalid is forgotten at once, since another may be waited for long.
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

    /// The block, if it is stored and valid.
    async fn rebuild(&self, header: &SignedHeader, turns: &Semaphore) -> Option<Draft> {
        let mut warned = Instant::now();
        loop {
            let turn = turns.acquire().await;
            let tried = self.try_rebuild(header).await;
            drop(turn);
            match tried {
                Ok(draft) => return draft,
                Err(error) if warned.elapsed() > WARN_EVERY => {
                    let (block, number) = (header.body.id(), header.body.number);
                    tracing::warn!(%block, number, %error, "waiting for a block that may be stored");
                    warned = Instant::now();
                }
                Err(_) => {}
            }
            sleep(RETRY).await;
        }
    }

    /// A block that is being rebuilt, if `post` repeats it. That ends the wait without a risk.
    pub(super) async fn repeated(
        &self,
        terms: &ChainInfo,
        parent: Tip,
        post: Post,
    ) -> Option<Draft> {
        self.hold_if_repeated(post.clone()).await;
        let children = Some(self.ledger.borrow().held_children()).filter(|all| !all.is_empty())?;
        let (validator_set, bundle) = (self.client.validator_set().clone(), post.bundle.clone());
        let is_same = move |SignedHeader { body, .. }: &SignedHeader| {
            body.extends(&parent) && post.repeats(&validator_set, body)
        };
        let header = blocking(move || children.into_iter().find(is_same)).await?;
        let draft = Draft { header, bundle, chain_updates: None, key: None };
        self.change(|ledger| ledger.resumed = ledger.resumed.max(draft.header.body.number));
        Some(draft.built_from(terms))
    }

    async fn try_rebuild(&self, signed: &SignedHeader) -> Result<Option<Draft>, Error> {
        let header = &signed.body;
        let flawed = || {
            self.change(|ledger| ledger.flawed.insert(header.id()));
            Ok(None)
        };
        let stored_as = self.epoch.originals.lock().get(&header.id()).copied();
        let bundle = match self.client.bundle(stored_as.unwrap_or(header.id())).await {
            // A denial is the word of a third and one.
            Err(error) if error.code() == Some(Code::InvalidBlock) => return flawed(),
            Err(error) if error.is_lasting() => return Ok(None),
            bundle => bundle?,
        };
        // Holders list a lapsed block too, and a run would find it valid. Its parent is included,
        // and to ask about any other block would take the earlier epochs.
        let terms = self.ledger.borrow().terms.clone();
        if stored_as.is_none()
            && terms.is_ok_and(|terms| terms.included.id == header.parent)
            && if_known(self.client.block(header.id()).await)?.is_some_and(|it| it.stage.is_dead())
        {
            return flawed();
        }
        let rules = self.client.rules(&self.chain, header.number, header.rules).await?;
        let (client, input, own) = (self.client.clone(), bundle.clone(), header.clone());
        match blocking(move || client.run_block(&rules, &own, input)).await {
            Ok(ran) if ran.head == header.head => {
                let chain_updates =
                    self.ledger.borrow().terms.as_ref().ok().map(ChainInfo::chain_updates);
                Ok(Some(Draft { header: signed.clone(), bundle, chain_updates, key: None }))
            }
            Ok(_) | Err(RunError::Invalid(_)) => flawed(),
            Err(fault) => Err(Code::Unavailable.because(fault).into()),
        }
    }
}
