//! Asking a quorum which of the chain's blocks they hold.

use super::RETRY;
use crate::{Gateway, ledger::waits_for};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::{Client, Code, wire::ChainInfo};
use lattice_producer::recover::{Lists, Page};
use lattice_protocol::{SignedHeader, ValidatorIndex};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const PAGE_TIME: Duration = Duration::from_secs(30);
/// A force frees one number. Lists that come in this time keep the places of the blocks above it.
const FORCED_TIME: Duration = Duration::from_secs(10);
const PAGE_BYTES: usize = 128 << 10;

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
            let (own, earlier) = tokio::join!(
                timeout(FORCED_TIME, self.list_held(&self.client, terms)),
                timeout(FORCED_TIME, self.list_earlier(terms))
            );
            let (mut own, mut earlier) = (own.unwrap_or_default(), earlier.unwrap_or_default());
            own.retain(|it| it.body.number != next);
            earlier.retain(|it| it.number != next);
            self.change(|ledger| ledger.earlier = earlier);
            return own;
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
        let thresholds = epoch.validator_set().thresholds();
        let lists = Mutex::new(Lists::new(epoch.validator_set().clone(), terms));
        let each = thresholds.indices().map(|at| self.list_at(epoch, at, &lists));
        FuturesUnordered::from_iter(each).take(thresholds.quorum()).count().await;
        lists.into_inner().into_headers()
    }

    async fn list_at(&self, epoch: &Client, at: ValidatorIndex, lists: &Mutex<Lists>) {
        let mut next = Some(lists.lock().first_page());
        while let Some(page) = next {
            let headers = self.page_at(epoch, at, page).await;
            next = lists.lock().read(page, headers);
        }
    }

    async fn page_at(
        &self,
        epoch: &Client,
        at: ValidatorIndex,
        Page { after, past }: Page,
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
