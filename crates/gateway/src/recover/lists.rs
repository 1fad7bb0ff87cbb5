//! Asking a quorum which of the chain's blocks they hold.

use super::{RETRY, retired::Retired, rivals::Queued};
use crate::{Gateway, ledger::waits_for};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::wire::ChainInfo;
use lattice_protocol::{BlockId, Header, SignedHeader, ValidatorIndex};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::sleep;

const PAGE_TIME: Duration = Duration::from_secs(30);
const PAGE_BYTES: usize = 128 << 10;
/// Headers that no producer has signed, of which each list gets an equal share. A liar can invent any
/// number of them. A list with more is not cut short, but counts as not given.
const MOST_UNSIGNED: usize = 600 * 512;
/// Such a list is read again after this long, since chunks expire.
const RELIST: Duration = Duration::from_secs(10);

/// The headers that a producer has signed.
type Signed = Mutex<BTreeMap<BlockId, SignedHeader>>;

impl Gateway {
    /// The headers above the final tip that any of a quorum holds and a producer has signed, and
    /// those by other keys that may be saved. Queued blocks that must give way to one are dropped.
    pub(crate) async fn held_headers(
        self: &Arc<Self>,
        terms: &ChainInfo,
        force_block: Option<u64>,
    ) -> Vec<SignedHeader> {
        // Any of the blocks that are alive now may be dropped later, which frees its place.
        let (next, lowest) = {
            let ledger = self.ledger.borrow();
            let next = ledger.newest(terms).unwrap_or(terms.included).number + 1;
            (next, ledger.alive.values().map(|block| block.header.number).fold(next, u64::min))
        };
        if force_block == Some(next) {
            tracing::warn!(number = next, "forced: the next block may be a sibling of a saved one");
            return Vec::new();
        }
        let lists = "a quorum of validators with whole disks to list the blocks that they hold";
        self.change(|ledger| ledger.terms = Err(waits_for(lists, next)));
        let (thresholds, signed) = (self.client.validator_set().thresholds(), Signed::default());
        let queued = Queued::of(&self.ledger.borrow(), terms);
        let retired = Mutex::new(Retired::new(thresholds));
        let count = |header: &SignedHeader, at| {
            if queued.has_place_of(&header.body) {
                retired.lock().note(header.clone(), at);
            }
        };
        let list = async |at| (at, self.list_at(at, terms, &signed, &count).await);
        let mut lists: FuturesUnordered<_> = thresholds.indices().map(list).collect();
        let (mut contests, mut heard) = (Vec::new(), 0);
        let is_unsigned = |header: &Header| !signed.lock().contains_key(&header.id());
        while let Some((at, unsigned)) = lists.next().await {
            let mut retired = retired.lock();
            unsigned.into_iter().for_each(|header| retired.note(header, at));
            heard += 1;
            if heard >= thresholds.quorum() {
                let mut doubtful = retired.doubtful(heard).map(|header| &header.body);
                let matters = |body: &&Header| body.number >= lowest && is_unsigned(body);
                let doubt;
                (contests, doubt) = queued.contests(&retired, heard, is_unsigned);
                let Some(id) = doubtful.find(matters).map(Header::id).or(doubt) else { break };
                let what = format!("more validators to say whether they hold block {id}");
                self.change(|ledger| ledger.terms = Err(waits_for(&what, next)));
            }
        }
        drop(lists);
        let mut found: Vec<_> = signed.lock().values().cloned().collect();
        found.extend(retired.lock().held().filter(|header| is_unsigned(&header.body)).cloned());
        // A liar may list a loser, and serve its bundle.
        let losers = self.settle(contests, next).await;
        found.retain(|header| !losers.contains(&header.body.id()));
        found
    }

    /// Reads one validator's list to its end. What a producer has signed goes to `signed`, so that
    /// it is kept once for all lists, and to `count`. Returns the headers by other keys.
    async fn list_at(
        &self,
        at: ValidatorIndex,
        terms: &ChainInfo,
        signed: &Signed,
        count: &(impl Fn(&SignedHeader, ValidatorIndex) + Sync),
    ) -> Vec<SignedHeader> {
        // The gateway's own key may be no producer's.
        let may_adopt = |header: &SignedHeader| terms.producers.contains(&header.key);
        let is_better = |new: &SignedHeader, old: Option<&SignedHeader>| {
            old.is_none_or(|old| may_adopt(new) && !may_adopt(old))
        };
        let most = MOST_UNSIGNED / self.client.validator_set().thresholds().size();
        let first = (terms.finalized.number, None);
        let (mut start, mut unsigned) = (first, Vec::new());
        loop {
            let mut end = None;
            for header in self.page_at(at, start).await {
                let (number, id) = (header.body.number, header.body.id());
                let is_new =
                    number > start.0 || number == start.0 && start.1.is_some_and(|past| id > past);
                if header.body.chain != self.chain || !is_new {
                    continue;
                }
                end = end.max(Some((number, Some(id))));
                if header.key != self.key.public() && !may_adopt(&header) {
                    unsigned.push(header);
                    continue;
                }
                if is_better(&header, signed.lock().get(&id)) {
                    // A liar gets one forgery checked.
                    let Ok(()) = header.check(self.client.validator_set()) else { return unsigned };
                    signed.lock().insert(id, header.clone());
                }
                count(&header, at);
            }
            if unsigned.len() > most {
                tracing::warn!(validator = at, "it lists too many blocks that no producer signed");
                (start, unsigned) = (first, Vec::new());
                sleep(RELIST).await;
                continue;
            }
            let Some(end) = end else { return unsigned };
            start = end;
        }
    }

    async fn page_at(
        &self,
        at: ValidatorIndex,
        (after, past): (u64, Option<BlockId>),
    ) -> Vec<SignedHeader> {
        let past = past.map(|id| format!("&past={id}")).unwrap_or_default();
        let path = format!("/v1/chains/{}/held?after={after}{past}", self.chain);
        loop {
            let json = self.client.get_bytes(at, &path, PAGE_BYTES, PAGE_TIME).await;
            if let Some(page) = json.ok().and_then(|json| serde_json::from_slice(&json).ok()) {
                return page;
            }
            sleep(RETRY).await;
        }
    }
}
