//! Finding the successor of an epoch that has stopped for good. Its validators are gone, and those
//! of the successor are at their addresses.

use crate::{
    Client, blocking, connections,
    epochs::{FORWARDERS, MOST_BYTES},
    remote::{carry, read},
};
use futures::{StreamExt, stream};
use lattice_protocol::{Digest, Genesis, ValidatorSet};
use rand::seq::SliceRandom;
use std::{future::ready, sync::Arc};

impl Client {
    /// A client of the epoch that has revived this one, if any validator shows it. Its genesis holds
    /// the signatures of this epoch's quorum, so one validator's answer is enough.
    pub async fn revived(&self) -> Option<Self> {
        let known = self.at_known_locations();
        let mut order = known.genesis().apis();
        order.shuffle(&mut rand::rng());
        let asked = stream::iter(order).map(|api| self.revived_at(api, known.clone()));
        asked.buffer_unordered(FORWARDERS).filter_map(ready).next().await.map(Self::new)
    }

    /// The same for this epoch's successor, which had this `hash` and these `apis`.
    pub(crate) async fn revived_heir(&self, hash: Digest, apis: &[String]) -> Option<Self> {
        let (pool, mut order) = (&connections::pool_for(apis), apis.to_vec());
        order.shuffle(&mut rand::rng());
        let fetch = async |api: String| {
            let mut genesis = self.next_genesis(pool, apis, &api, "").await?;
            genesis.follows.as_mut()?.predecessor_apis = apis.to_vec();
            let own = self.validator_set().clone();
            let is_it =
                move |it: &Arc<ValidatorSet>| it.has_revived(&own) && it.founding_hash() == hash;
            blocking(move || ValidatorSet::new(genesis).ok().filter(is_it)).await
        };
        let asked = stream::iter(order).map(fetch).buffer_unordered(FORWARDERS);
        asked.filter_map(ready).next().await.map(Self::new)
    }

    async fn revived_at(&self, api: String, known: Arc<ValidatorSet>) -> Option<Arc<ValidatorSet>> {
        let url = format!("{}/v1/change/genesis", api.trim_end_matches('/'));
        let request = self.0.http.get(url).timeout(self.0.config.request_time);
        let response = carry(&self.0.reads, request).await.ok()?;
        self.is_own_network(&response).err()?;
        let mut genesis: Genesis =
            serde_json::from_slice(&read(response, MOST_BYTES).await.ok()?).ok()?;
        // The hash leaves the URLs out, so only those that were known before count.
        for member in &mut genesis.validators {
            let before = known.member(known.index_of(&member.identity)?)?;
            (member.address, member.api) = (before.address.clone(), before.api.clone());
        }
        blocking(move || {
            ValidatorSet::new(genesis.without_records()).ok().filter(|it| it.has_revived(&known))
        })
        .await
    }
}
