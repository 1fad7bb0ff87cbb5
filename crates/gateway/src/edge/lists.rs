//! Asking a quorum which of the chain's blocks they hold, and fetching those.

use crate::{Gateway, fates::if_known};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::{Client, Runner, blocking};
use lattice_http::{
    Code, Problem,
    wire::{ChainInfo, Stage},
};
use lattice_mail::Opened;
use lattice_producer::{
    Answer, Bundle,
    recover::{Lists, Page},
};
use lattice_protocol::{BlockId, Digest, Header, SignedHeader, ValidatorIndex, ValidatorSet};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const RETRY: Duration = Duration::from_millis(500);
const PAGE_TIME: Duration = Duration::from_secs(30);
const PAGE_BYTES: usize = 128 << 10;
/// How long lists may take that no start waits for.
const LIST_TIME: Duration = Duration::from_secs(20);
/// After a revival, a list may be empty because its disk was. So the others get this long after a quorum.
const STRAGGLERS_TIME: Duration = Duration::from_secs(2);
/// Relay blocks in which what an earlier run had on its way may still reach the relay chain.
const SETTLING_HEIGHTS: u32 = 4;

fn needless() -> Problem {
    Code::Expired.because("that epoch has retired, or has never had the chain")
}

/// A successor never denies a young bundle of which any chunk is left. But one that it cannot rebuild holds no place.
async fn unless_too_few_hold(heir: &Client, id: BlockId) -> Result<(), Problem> {
    let (thresholds, path) =
        (heir.validator_set().thresholds(), format!("/v1/blocks/{id}/header?revived=true"));
    let each = thresholds.indices().map(|at| heir.get::<Header>(at, &path));
    let (mut answers, mut holders, mut denials) = (FuturesUnordered::from_iter(each), 0, 0);
    while let Some(answer) = answers.next().await {
        holders += usize::from(answer.is_ok());
        denials += usize::from(answer.is_err_and(|no| no.code() == Some(Code::NoRecord)));
        if thresholds.includes_a_holder(denials) {
            return Err(Code::NoRecord.because("too few of its chunks have outlasted the revival"));
        } else if holders >= thresholds.data_chunks() {
            break;
        }
    }
    Ok(())
}

/// Who answers for an epoch's stored blocks.
enum Holders {
    Present(Client),
    /// With its successor's.
    Closed(Client, Client),
    /// The validators of its successor, and its own keys.
    Revived(Client, Arc<ValidatorSet>),
}

impl Gateway {
    async fn holders(&self, epoch: u32) -> Result<Holders, Problem> {
        let (mut client, mut later) = (self.client.clone(), None);
        while client.validator_set().epoch() > epoch {
            let own = client.validator_set();
            if let Some(revived) = own.revival().and(own.predecessor()) {
                // A header of versions 1 to 3 has no line, and its signature is of other bytes.
                let revived = Some(revived).filter(|it| !it.is_old()).ok_or_else(needless)?;
                return Ok(Holders::Revived(client, revived));
            }
            let earlier = match client.earlier().await {
                Err(_) if later.is_some() && self.client.has_retired(&client).await => None,
                earlier => earlier.map_err(|error| Code::Unavailable.because(error))?,
            };
            later = Some(std::mem::replace(&mut client, earlier.ok_or_else(needless)?));
        }
        Ok(match later {
            None => Holders::Present(client),
            Some(later) => Holders::Closed(client, later),
        })
    }

    /// It waits for as long as that epoch may hold a block.
    pub(super) async fn held_in(&self, epoch: u32) -> Result<Answer, Problem> {
        let terms = self.state.borrow().terms()?.clone();
        let headers = match self.holders(epoch).await? {
            Holders::Present(own) => {
                let block_time =
                    Duration::from_millis(own.validator_set().params().block_time_ms.into());
                let backers = own.prepare(&self.chain, terms.limits.bundle_bytes as usize);
                _ = tokio::join!(backers, sleep(block_time * SETTLING_HEIGHTS));
                self.list(&own, &terms).await
            }
            Holders::Revived(heir, revived) => {
                let lists = Lists::of_revived(revived, &terms);
                let headers = tokio::select! {
                    listed = self.read_lists(&heir, lists, true) => listed,
                    () = self.until_retired(&heir) => return Err(needless()),
                };
                return Ok(Answer::Held { headers, is_oldest: true });
            }
            Holders::Closed(earlier, later) => {
                let listed = tokio::select! {
                    listed = self.list(&earlier, &terms) => listed,
                    () = self.until_needless(&earlier, &later) => return Err(needless()),
                };
                match earlier.validator_set().is_old() {
                    true => self.with_lines(&earlier.down_to(epoch), listed).await?,
                    false => listed,
                }
            }
        };
        Ok(Answer::Held { headers, is_oldest: false })
    }

    pub(super) async fn held_now(&self) -> Result<Answer, Problem> {
        let terms = self.state.borrow().terms()?.clone();
        let listed = timeout(LIST_TIME, self.list(&self.client, &terms)).await;
        let why = "too few validators have listed the blocks that they hold";
        Ok(Answer::Held {
            headers: listed.or(Err(Code::Unavailable.because(why)))?,
            is_oldest: false,
        })
    }

    /// Returns once `earlier` has retired, or a third and one of its successor say that the chain began later.
    async fn until_needless(&self, earlier: &Client, later: &Client) {
        let path = format!("/v1/change/earlier?chain={}", self.chain);
        let ask = |at| later.get::<Option<Digest>>(at, &path);
        let said = async {
            sleep(RETRY).await;
            while !later.has_retired(earlier).await
                && later.agreed(later.certain(), ask).await != Ok(None)
            {
                sleep(RETRY * 4).await;
            }
        };
        tokio::select! {
            () = said => {}
            () = self.until_retired(later) => {}
        }
    }

    /// The present epoch never does.
    async fn until_retired(&self, epoch: &Client) {
        let is_past = epoch.validator_set().epoch() < self.client.validator_set().epoch();
        sleep(RETRY).await;
        while !(is_past && self.client.has_retired(epoch).await) {
            sleep(RETRY * 4).await;
        }
    }

    async fn list(&self, epoch: &Client, terms: &ChainInfo) -> Vec<SignedHeader> {
        self.read_lists(epoch, Lists::new(epoch.validator_set().clone(), terms), false).await
    }

    async fn read_lists(&self, epoch: &Client, lists: Lists, revived: bool) -> Vec<SignedHeader> {
        let (thresholds, lists) = (epoch.validator_set().thresholds(), Mutex::new(lists));
        let query = if revived { "revived=true&" } else { "" };
        let each = thresholds.indices().map(|at| self.list_at((epoch, at), query, &lists));
        let mut each = FuturesUnordered::from_iter(each);
        each.by_ref().take(thresholds.quorum()).count().await;
        if revived {
            _ = timeout(STRAGGLERS_TIME, each.by_ref().count()).await;
        }
        drop(each);
        lists.into_inner().into_headers()
    }

    async fn list_at(
        &self,
        (epoch, at): (&Client, ValidatorIndex),
        query: &str,
        lists: &Mutex<Lists>,
    ) {
        let mut next = Some(lists.lock().first_page());
        while let Some(page @ Page { after, past }) = next {
            let past = past.map(|id| format!("&past={id}")).unwrap_or_default();
            let path = format!("/v1/chains/{}/held?{query}after={after}{past}", self.chain);
            let json = epoch.get_words(at, &path, PAGE_BYTES, PAGE_TIME).await;
            match json.ok().and_then(|json| serde_json::from_slice(&json).ok()) {
                Some(headers) => next = lists.lock().read(page, headers),
                None => sleep(RETRY).await,
            }
        }
    }

    /// No other epoch has a part in this, and may be silent.
    pub(super) async fn stored(&self, epoch: u32, id: BlockId) -> Result<Bundle, Problem> {
        let (client, keys) = match self.holders(epoch).await? {
            Holders::Present(own) | Holders::Closed(own, _) => {
                (own.down_to(epoch), own.validator_set().clone())
            }
            Holders::Revived(heir, revived) => {
                unless_too_few_hold(&heir, id).await?;
                (heir.down_to(heir.validator_set().epoch()), revived)
            }
        };
        let stored_as = self.inheritance.original(id).filter(|_| client.validator_set().is_old());
        let id = stored_as.unwrap_or(id);
        let (bytes, header) = (client.bundle(id).await?, client.header_of(id).await?);
        // Holders list a lapsed block too, and a run would find it valid. Its parent is included.
        let is_next = self.state.borrow().terms()?.included.line == header.parent_line;
        if is_next
            && if_known(client.by_rulings().block(id).await)?
                .is_some_and(|it| it.stage > Stage::Final)
        {
            return Err(Code::BlockFailed.because("the relay chain has ended it"));
        }
        if header.mail.is_some() && stored_as.is_none() {
            self.check_envelope(keys, header, bytes.clone()).await?;
        }
        Ok(blocking(move || Bundle::new(bytes)).await)
    }

    /// A run of the rules takes the envelope as it is.
    async fn check_envelope(
        &self,
        validator_set: Arc<ValidatorSet>,
        header: Header,
        bundle: bytes::Bytes,
    ) -> Result<(), Problem> {
        let rules = self.rules_soon(header.number, header.rules).await?.rules;
        let check = move || {
            let opened =
                Opened::checked(&header, &bundle, rules.limits.fuel, || Runner::uses_mail(&rules))?;
            opened.envelope.verify(&validator_set, &header.chain)
        };
        blocking(check).await.map_err(|flaw| Code::InvalidBlock.because(flaw))
    }
}
