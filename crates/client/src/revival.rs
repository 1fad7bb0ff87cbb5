//! Finding what has followed an epoch that has retired, or stopped for good. Its validators are gone,
//! and those of a later one are at their addresses.

use crate::{
    Client, Error, blocking, connections,
    epochs::{FORWARDERS, MOST_BYTES},
    remote::{carry, read},
};
use futures::{StreamExt, stream};
use lattice_protocol::{Closing, Digest, Genesis, Location, Member, ValidatorSet};
use rand::seq::SliceRandom;
use std::{future::ready, sync::Arc, time::Duration};

/// How many [`Client::any_descendant`] asks at once, and how long each has. Most are gone.
const KNOCKS: usize = 256;
const KNOCK_TIME: Duration = Duration::from_secs(3);

impl Client {
    /// A client of a later epoch, if any validator shows one. Quorums have signed the links that lead
    /// there, so one validator's answer is enough.
    pub async fn descendant(&self) -> Option<Self> {
        let known = self.at_known_locations();
        let mut order = known.genesis().apis();
        order.shuffle(&mut rand::rng());
        let asked = stream::iter(order).map(|api| self.descendant_at(api, known.clone()));
        asked.buffer_unordered(FORWARDERS).filter_map(ready).next().await.map(Self::new)
    }

    /// A later epoch with all its links, if even one validator of it runs. Its addresses are not to be trusted.
    pub async fn any_descendant(&self) -> Option<Arc<ValidatorSet>> {
        let ask = async |api: String| {
            let get = async |route| self.of_newest(&api, route).await;
            let (genesis, closing) = tokio::join!(get("genesis"), get("closing"));
            let genesis: Genesis = serde_json::from_slice(&genesis?).ok()?;
            Some((genesis, serde_json::from_slice::<Closing>(&closing?).ok()?))
        };
        let check = async |api| {
            let (genesis, closing) = tokio::time::timeout(KNOCK_TIME, ask(api)).await.ok()??;
            let judge = self.clone();
            let link = move || {
                judge.linked(genesis, &closing).filter(|it| it.learn_closing(&closing).is_ok())
            };
            blocking(link).await
        };
        let mut apis = self.at_known_locations().genesis().apis();
        apis.extend(self.former_apis());
        let asked = stream::iter(apis).map(check).buffer_unordered(KNOCKS);
        std::pin::pin!(asked.filter_map(ready)).next().await
    }

    /// It names no epoch, so the newest answers. `None` if that is this one.
    async fn of_newest(&self, api: &str, route: &str) -> Option<bytes::Bytes> {
        let url = format!("{}/v1/change/{route}", api.trim_end_matches('/'));
        let request = self.0.http.get(url).timeout(self.0.config.request_time);
        let response = carry(&self.0.reads, request).await.ok()?;
        self.is_own_network(&response).err()?;
        read(response, MOST_BYTES).await.ok()
    }

    /// A client of a revival of this epoch's successor, which had this `hash` and these `apis`.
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

    async fn descendant_at(
        &self,
        api: String,
        known: Arc<ValidatorSet>,
    ) -> Option<Arc<ValidatorSet>> {
        let get = |route| self.of_newest(&api, route);
        let genesis = serde_json::from_slice::<Genesis>(&get("genesis").await?).ok()?;
        if genesis.follows.as_ref()?.revival.is_some() {
            let claimed = genesis.clone();
            // Or its validators have changed since this epoch.
            if let Some(revival) = blocking(move || revival_of(&known, claimed)).await {
                return Some(revival);
            }
        }
        let closing: Closing = serde_json::from_slice(&get("closing").await?).ok()?;
        let judge = self.clone();
        let later = blocking(move || judge.linked(genesis, &closing)).await?;
        Self::unmoving(later).as_founded().await.ok()
    }

    /// `genesis` as a later epoch, with those of its URLs to which this one would follow a move.
    fn linked(&self, mut genesis: Genesis, closing: &Closing) -> Option<Arc<ValidatorSet>> {
        let known = self.at_known_locations().genesis().apis();
        for Member { api, .. } in &mut genesis.validators {
            let place = Location::new(0, 1, "unused:1".into(), api.clone());
            let is_plain = place.flaw().is_none() && !place.has_new_path("");
            if !(known.contains(api) || is_plain && self.may_follow(api)) {
                api.clear();
            }
        }
        let later = ValidatorSet::new(genesis.without_records()).ok()?;
        later.descends_from(self.validator_set(), closing).then_some(later)
    }

    /// This epoch's genesis as a third and one of its validators have it, in the parts that no hash covers.
    pub async fn as_founded(&self) -> Result<Arc<ValidatorSet>, Error> {
        let own = self.validator_set();
        let hints: Digest =
            self.agreed(self.certain(), |at| self.get(at, "/v1/change/hints")).await?;
        if hints == hints_of(own.genesis()) {
            return Ok(own.clone());
        }
        let ask = async |at| {
            let (genesis, hash) =
                (self.get::<Genesis>(at, "/v1/change/genesis").await?, own.hash());
            let is_it = move |it: &Genesis| hints_of(it) == hints && it.hash() == hash;
            let set = blocking(move || ValidatorSet::new(Some(genesis).filter(is_it)?).ok()).await;
            set.ok_or_else(|| Error::lie("most have another genesis"))
        };
        self.hasty().first(ask).await
    }
}

/// The digest of what a genesis may be changed in, or lack, and keep its hash.
pub fn hints_of(genesis: &Genesis) -> Digest {
    let places = Vec::from_iter(genesis.validators.iter().map(|it| (&it.address, &it.api)));
    let earlier = genesis.follows.as_ref().map(|it| (&it.predecessor_apis, it.shares.is_some()));
    Digest::of("hints", &(places, earlier))
}

fn revival_of(known: &ValidatorSet, mut genesis: Genesis) -> Option<Arc<ValidatorSet>> {
    // The hash leaves the URLs out, so only those that were known before count.
    for member in &mut genesis.validators {
        let before = known.member(known.index_of(&member.identity)?)?;
        (member.address, member.api) = (before.address.clone(), before.api.clone());
    }
    ValidatorSet::new(genesis.without_records()).ok().filter(|it| it.has_revived(known))
}
