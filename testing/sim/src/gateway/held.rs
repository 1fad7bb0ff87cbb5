//! What the library would answer about the blocks that validators hold.
//!
//! Liars list nothing, and at once. So a quorum has as few honest validators as it can.

use super::{
    answers::silence,
    edge::{Edge, GRAIN},
};
use crate::{Producer, shards::across};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::{Code, Problem};
use lattice_producer::{
    Answer, Bundle,
    recover::{Lists, Page},
};
use lattice_protocol::{BlockId, ChainInfo, RulingKind, SignedHeader, ValidatorIndex};
use lattice_validator::Missing;
use parking_lot::Mutex;
use std::net::Ipv4Addr;

impl Edge {
    pub(super) async fn held(&self, epoch: u32, chain: &ChainInfo) -> Result<Answer, Problem> {
        let home = self.in_epoch(epoch);
        if home.site.checker.has_retired() {
            return Err(Code::Expired.because("that epoch has retired"));
        }
        let (validator_set, thresholds) =
            (&home.site.validator_set, home.site.validator_set.thresholds());
        let lists = Mutex::new(Lists::new(validator_set.clone(), chain));
        let read = async |at| {
            let mut next = Some(lists.lock().first_page());
            while let Some(page) = next {
                let headers = self.page(&home, at, page).await;
                next = lists.lock().read(page, headers);
            }
        };
        FuturesUnordered::from_iter(thresholds.indices().map(read))
            .take(thresholds.quorum())
            .count()
            .await;
        Ok(Answer::Held { headers: lists.into_inner().into_headers(), is_oldest: false })
    }

    async fn page(&self, home: &Producer, at: ValidatorIndex, page: Page) -> Vec<SignedHeader> {
        while home.site.checker.honest().contains(&at) {
            if let Some(handle) = home.site.handle(at)
                && let Ok(headers) =
                    across(handle.held(&home.chain.name, page.after, page.past)).await
            {
                return headers;
            }
            self.sleep(GRAIN).await;
        }
        Vec::new()
    }

    pub(super) async fn stored(&self, epoch: u32, id: BlockId) -> Result<Answer, Problem> {
        let home = self.in_epoch(epoch);
        let checker = &home.site.checker;
        if checker.has_retired() {
            return Err(Code::Expired.because("that epoch has retired"));
        } else if checker.ending(id).flatten().is_some_and(RulingKind::is_drop) {
            return Err(Code::BlockFailed.because("the relay chain has ended it"));
        }
        let honest = Vec::from_iter(home.site.honest_handles());
        let handle = honest.get(home.draw(honest.len().max(1))).ok_or_else(silence)?;
        match across(handle.bundle(id, Ipv4Addr::LOCALHOST.into())).await {
            Ok(bytes) => Ok(Answer::Bundle(Bundle::new(bytes))),
            Err(Missing::Unavailable | Missing::NotSynced | Missing::Busy) => Err(silence()),
            Err(denial) => Err(Code::NoRecord.because(denial)),
        }
    }
}
