//! Asking a quorum which of the chain's blocks they hold.

use super::RETRY;
use crate::{Gateway, ledger::waits_for};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::{Client, Code, wire::ChainInfo};
use lattice_protocol::{BlockId, SignedHeader, ValidatorIndex};
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::sleep;

const PAGE_TIME: Duration = Duration::from_secs(30);
const PAGE_BYTES: usize = 128 << 10;

/// Only what a producer has signed is kept, and once for all lists, so liars add nothing.
type Signed = Mutex<BTreeMap<BlockId, SignedHeader>>;

impl Gateway {
    /// The headers above the final tip that any of a quorum holds, and a producer has signed.
    pub(crate) async fn held_headers(
        &self,
        terms: &ChainInfo,
        force_block: Option<u64>,
    ) -> Vec<SignedHeader> {
        let next = self.ledger.borrow().newest(terms).unwrap_or(terms.included).number + 1;
        if force_block == Some(next) {
            tracing::warn!(
                number = next,
                "forced: the next block may be a sibling of a stored one"
            );
            if self.ledger.borrow().alive.range(next..).next().is_none() {
                self.give_up_damaged(next).await;
            }
            return Vec::new();
        }
        let why = "the gateway waits for a quorum of validators with whole disks to list the blocks \
                   that they hold; `lattice status` names those that do not answer";
        self.change(|ledger| ledger.terms = Err(Code::NotSynced.because(why)));
        let own = async {
            let own = self.list_held(&self.client, terms).await;
            if self.client.validator_set().epoch() > 1 {
                let what = "a quorum of each earlier epoch to list the blocks that they hold";
                self.change(|ledger| ledger.terms = Err(waits_for(what, next)));
            }
            own
        };
        let (own, earlier) = tokio::join!(own, self.list_earlier(terms));
        self.change(|ledger| ledger.earlier = earlier);
        own
    }

    pub(super) async fn list_held(&self, epoch: &Client, terms: &ChainInfo) -> Vec<SignedHeader> {
        let (thresholds, signed) = (epoch.validator_set().thresholds(), Signed::default());
        let lists = thresholds.indices().map(|at| self.list_at(epoch, at, terms, &signed));
        FuturesUnordered::from_iter(lists).take(thresholds.quorum()).count().await;
        signed.into_inner().into_values().collect()
    }

    /// Reads one validator's list to its end. A liar's need not have one.
    async fn list_at(
        &self,
        epoch: &Client,
        at: ValidatorIndex,
        terms: &ChainInfo,
        signed: &Signed,
    ) {
        let mut start = (terms.finalized.number, None);
        loop {
            let mut end = None;
            for header in self.page_at(epoch, at, start).await {
                let (number, id) = (header.body.number, header.body.id());
                let is_new =
                    number > start.0 || number == start.0 && start.1.is_some_and(|past| id > past);
                if header.body.chain != self.chain || !is_new {
                    continue;
                }
                end = end.max(Some((number, Some(id))));
                if terms.producers.contains(&header.key) && !signed.lock().contains_key(&id) {
                    // A liar gets one forgery checked.
                    let Ok(()) = header.check(epoch.validator_set()) else { return };
                    signed.lock().insert(id, header);
                }
            }
            let Some(end) = end else { return };
            start = end;
        }
    }

    async fn page_at(
        &self,
        epoch: &Client,
        at: ValidatorIndex,
        (after, past): (u64, Option<BlockId>),
    ) -> Vec<SignedHeader> {
        let past = past.map(|id| format!("&past={id}")).unwrap_or_default();
        let path = format!("/v1/chains/{}/held?after={after}{past}", self.chain);
        loop {
            let json = epoch.get_words(at, &path, PAGE_BYTES, PAGE_TIME).await;
            if let Some(page) = json.ok().and_then(|json| serde_json::from_slice(&json).ok()) {
                return page;
            }
            sleep(RETRY).await;
        }
    }
}
