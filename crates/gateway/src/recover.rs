//! Finding the blocks that an earlier run had saved, and that this disk does not have.
//!
//! Such a block may not be on the relay chain yet. But two thirds signed for its chunks, so any
//! quorum has an honest validator that lists its header. The gateway signs nothing in that place
//! until it has the block back in its queue, or knows that the block is unsaved or invalid.

use super::Gateway;
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::{Code, Draft, Error, RunError, blocking, wire::ChainInfo};
use lattice_protocol::{SignedHeader, ValidatorIndex};
use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const RETRY: Duration = Duration::from_millis(500);
const LIST_TIME: Duration = Duration::from_secs(30);
const LIST_BYTES: usize = 128 << 10;
/// Silent liars can keep it in doubt for a day whether a block was saved. The chain must go on.
const PATIENCE: Duration = Duration::from_secs(30);

impl Gateway {
    /// The headers above the final tip that any of a quorum holds, and that a producer has signed.
    pub(super) async fn held_headers(&self, terms: &ChainInfo) -> Vec<SignedHeader> {
        let validator_set = self.client.validator_set();
        let (thresholds, after) = (validator_set.thresholds(), terms.finalized.number);
        let lists: FuturesUnordered<_> =
            thresholds.indices().map(|at| self.held_at(at, after)).collect();
        let (mut lists, mut found) = (lists.take(thresholds.quorum()), BTreeMap::new());
        while let Some(list) = lists.next().await {
            for header in list {
                let is_ours = header.body.chain == self.chain
                    && header.body.number > after
                    && (header.key == self.key.public() || terms.producers.contains(&header.key));
                let name = (header.body.id(), header.key.to_string());
                if is_ours && !found.contains_key(&name) {
                    // A liar gets one forgery checked.
                    let Ok(()) = header.check(validator_set) else { break };
                    found.insert(name, header);
                }
            }
        }
        found.into_values().collect()
    }

    async fn held_at(&self, at: ValidatorIndex, after: u64) -> Vec<SignedHeader> {
        let path = format!("/v1/chains/{}/held?after={after}", self.chain);
        loop {
            let json = self.client.get_bytes(at, &path, LIST_BYTES, LIST_TIME).await;
            if let Some(list) = json.ok().and_then(|json| serde_json::from_slice(&json).ok()) {
                return list;
            }
            sleep(RETRY).await;
        }
    }

    /// It does not end: a held block may come into reach only when its parent is posted again.
    pub(super) async fn recover(self: &Arc<Self>) -> Infallible {
        loop {
            self.until(Duration::MAX, |ledger| !ledger.held_children().is_empty()).await;
            let children = self.ledger.borrow().held_children();
            let rebuilds: FuturesUnordered<_> = children.iter().map(|c| self.rebuild(c)).collect();
            let mut rebuilt = rebuilds.filter_map(std::future::ready);
            let draft = tokio::select! {
                draft = rebuilt.next() => draft,
                _ = self.until(Duration::MAX, |ledger| ledger.held_children() != children) => continue,
            };
            drop(rebuilt);
            let writing = self.writing.lock().await;
            if self.ledger.borrow().held_children() != children {
                continue;
            }
            let Some(draft) = draft else {
                self.change(|ledger| ledger.held.retain(|one| !children.contains(one)));
                continue;
            };
            let (block, number) = (draft.id(), draft.header.body.number);
            tracing::info!(%block, number, "a block that this disk lacks was rebuilt");
            self.change(|ledger| ledger.resumed = ledger.resumed.max(number));
            if self.enqueue(draft).await.is_err() {
                drop(writing);
                sleep(RETRY * 4).await;
            }
        }
    }

    /// The block, if it is saved and valid.
    async fn rebuild(&self, header: &SignedHeader) -> Option<Draft> {
        let mut waited = Duration::ZERO;
        loop {
            let (began, was_moving) = (Instant::now(), self.ledger.borrow().is_moving());
            match self.try_rebuild(header).await {
                Ok(draft) => return draft,
                Err(error) if waited > PATIENCE => {
                    let block = header.body.id();
                    tracing::warn!(%block, %error, "going on without a block that may be saved");
                    return None;
                }
                Err(_) => sleep(RETRY).await,
            }
            // In an outage no block can be rebuilt, and the gateway could take no post anyway.
            if was_moving && self.ledger.borrow().is_moving() {
                waited += began.elapsed();
            }
        }
    }

    async fn try_rebuild(&self, signed: &SignedHeader) -> Result<Option<Draft>, Error> {
        let header = &signed.body;
        let bundle = match self.client.bundle(header.id()).await {
            // A denial is the word of a third and one.
            Err(error) if error.is_lasting() => return Ok(None),
            bundle => bundle?,
        };
        let rules = self.client.rules(&self.chain, header.number, header.rules).await?;
        let (client, input, start) = (self.client.clone(), bundle.clone(), header.parent_head);
        match blocking(move || client.runner().run(&rules, start, input)).await {
            Ok(ran) if ran.head == header.head => {
                let chain_updates = Some(self.ledger.borrow().terms.clone()?.chain_updates());
                Ok(Some(Draft { header: signed.clone(), bundle, chain_updates }))
            }
            Ok(_) | Err(RunError::Invalid(_)) => Ok(None),
            Err(fault @ RunError::Fault(_)) => Err(Code::Unavailable.because(fault).into()),
        }
    }
}
