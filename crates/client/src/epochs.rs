//! Following a network from one epoch to the next (R17).
//!
//! The successor is named by a third and one of the epoch that the client trusts. Its genesis may then
//! come from anybody, since the hash is known.

use crate::{
    Carrier, Client, Code, Error, blocking, connections,
    remote::{carry, read},
    sizes::Size,
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use lattice_protocol::{
    Arrival, Change, ChangeInfo, Digest, Genesis, PhaseInfo, ValidatorIndex, ValidatorSet, decode,
};
use rand::seq::SliceRandom;
use serde::de::IgnoredAny;
use std::{future::ready, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const GLANCE_PAUSE: Duration = Duration::from_millis(250);
/// After a survey that found nothing. Any liar can cause one.
const SURVEY_PAUSE: Duration = Duration::from_secs(1);
/// Another validator is asked for a long answer after this.
const LONG_SILENCE: Duration = Duration::from_secs(10);
/// The keys of the most validators, the links of many epochs, or the records of the most chains.
pub(crate) const MOST_BYTES: usize = 32 << 20;
/// Twice the most modules, since a genesis has them in hex.
const MOST_OPENING_BYTES: usize = (1 << 30) + MOST_BYTES;
pub(crate) const FORWARDERS: usize = 8;

impl Client {
    /// For a caller that has asked the later epochs itself. A closed epoch gives it denials too.
    pub fn of_past(validator_set: Arc<ValidatorSet>) -> Self {
        let pool = connections::pool(&validator_set);
        let mut client = Self::over(validator_set, || pool.clone());
        Arc::get_mut(&mut client.0).expect("it has no clone yet").is_past = true;
        client
    }

    /// As [`Self::of_past`], for this epoch wherever this client finds it.
    pub(crate) fn as_past(&self) -> Self {
        let mut client = Self::of_past(self.validator_set().clone());
        Arc::get_mut(&mut client.0).expect("it has no clone yet").locations =
            self.0.locations.clone();
        client
    }

    /// The part of a query that spares a proof the links which this client has, and its anchor.
    pub(crate) fn since(&self) -> String {
        match self.validator_set().epoch() {
            epoch @ 2.. if self.validator_set().is_linked() => {
                format!("since={epoch}&anchor=false&")
            }
            2.. => "anchor=false&".into(),
            _ => String::new(),
        }
    }

    /// One validator's word. `query` must be empty, or end in `&`.
    pub async fn change_at(&self, at: ValidatorIndex, query: &str) -> Result<ChangeInfo, Error> {
        self.get_state(Size::Long, at, &format!("/v1/change?{query}")).await
    }

    /// The `part` of how far a change has come that a third and one give alike. Of the endorsements
    /// it is given only that of `endorser`.
    pub async fn change<P: PartialEq>(
        &self,
        endorser: Option<ValidatorIndex>,
        part: impl Fn(ChangeInfo) -> P,
    ) -> Result<P, Error> {
        let endorser = endorser.map(|index| format!("endorser={index}&")).unwrap_or_default();
        let query = format!("brief=true&{endorser}");
        self.agreed(self.certain(), async |at| self.change_at(at, &query).await.map(&part)).await
    }

    /// The word of any one validator that is synced.
    pub async fn glance(&self) -> Result<ChangeInfo, Error> {
        let client = self.hasty();
        client.first(|at| client.change_at(at, "brief=true&")).await
    }

    /// Waits, through any outage, until a third and one give the same `part`.
    pub async fn wait_change<P: PartialEq>(&self, part: impl Fn(ChangeInfo) -> Option<P>) -> P {
        loop {
            if self.glance().await.ok().and_then(&part).is_none() {
                sleep(GLANCE_PAUSE).await;
            } else if let Ok(Some(part)) = self.polling().change(None, &part).await {
                return part;
            } else {
                sleep(SURVEY_PAUSE).await;
            }
        }
    }

    /// Gives a change to a few validators. `Ok` claims nothing: repeat it until it shows.
    pub async fn send_change(&self, change: &Change) -> Result<(), Error> {
        let enough = self.certain().min(FORWARDERS);
        self.agreed(enough, |at| self.post(at, "/v1/change", change)).await
    }

    /// All that this closed epoch has handed over to `successor`, verified, if it has more than the
    /// `known` chains. Any one validator may deny that.
    pub async fn handover(
        &self,
        successor: &Arc<ValidatorSet>,
        known: Option<usize>,
    ) -> Result<Option<Arrival>, Error> {
        let query = known.map(|count| format!("?known={count}")).unwrap_or_default();
        let path = &format!("/v1/change/handover{query}");
        let ask = |at| async move {
            let bytes = self.get_bytes(at, path, MOST_BYTES, self.0.config.request_time).await?;
            let arrival: Option<Arrival> = decode(&bytes).map_err(Error::lie)?;
            let successor = successor.clone();
            // A list that repeats a chain would pass for a longer one.
            let is_true = move |it: &Arrival| {
                Some(it.leaves.len()) > known
                    && it.leaves.is_sorted_by(|one, next| one.chain < next.chain)
                    && it.is_for(&successor)
            };
            let checked = blocking(move || arrival.iter().all(is_true).then_some(arrival));
            checked.await.ok_or_else(|| Error::lie("that is not what was handed over"))
        };
        self.hasty().first(ask).await
    }

    /// The genesis with this hash that `charter` has become, with all that a validator needs.
    pub async fn opened(&self, charter: &Genesis, hash: Digest) -> Result<Genesis, Error> {
        self.opened_by(self.successor().await?.as_ref(), charter, hash).await
    }

    /// The same from the successor, if this epoch has `closed`.
    pub async fn opened_by(
        &self,
        closed: Option<&Self>,
        charter: &Genesis,
        hash: Digest,
    ) -> Result<Genesis, Error> {
        let (source, path) = match closed {
            None => (self, "/v1/change/opening"),
            Some(successor) => (successor, "/v1/genesis"),
        };
        let open = |bytes: Bytes| match closed {
            None => charter.clone().opened(&bytes),
            Some(_) => {
                let theirs = serde_json::from_slice::<Genesis>(&bytes).ok()?.follows?;
                charter.clone().opened(&lattice_protocol::encode(&(theirs.opening, theirs.records)))
            }
        };
        let ask = async |at| {
            let time = self.0.config.transfer_time;
            let genesis = open(source.get_bytes(at, path, MOST_OPENING_BYTES, time).await?);
            let genesis = genesis.filter(|it| it.hash() == hash && it.awaited().is_some());
            genesis.ok_or_else(|| Error::lie("that is not the adopted opening"))
        };
        source.hasty().first_among(source.some(usize::MAX), LONG_SILENCE, ask).await
    }

    /// A client of the next epoch, if this one has closed.
    pub async fn successor(&self) -> Result<Option<Self>, Error> {
        let closed = |info: ChangeInfo| match info.phase {
            PhaseInfo::Closed { successor, apis, .. } => Some((successor, apis)),
            _ => None,
        };
        let (hash, apis) = match self.polling().change(None, closed).await {
            Ok(Some(closed)) => closed,
            Ok(None) => return Ok(None),
            Err(silence) => return self.descendant().await.map(Some).ok_or(silence),
        };
        let next = match self.successor_at(hash, &apis).await {
            Ok(next) => next,
            Err(silence) => {
                // The successor may have been revived, and that revival may have a successor too.
                let heir = self.revived_heir(hash, &apis).await;
                let later = if heir.is_some() { heir } else { self.descendant().await };
                return later.map(Some).ok_or(silence);
            }
        };
        // Anybody on the path could have given unsigned words, and named keys of its own.
        if !self.validator_set().signs_words()
            && self.handover(next.validator_set(), None).await?.is_none()
        {
            return Err(Code::Unavailable
                .because("no validator has proven the closing yet")
                .into());
        }
        Ok(Some(next))
    }

    /// The same for a caller that knows the closing.
    pub async fn successor_at(&self, hash: Digest, apis: &[String]) -> Result<Self, Error> {
        // One port may serve several epochs.
        let epoch = self.validator_set().epoch();
        let (of_next, of_own) =
            (format!("?epoch={}", epoch + 1), format!("?later=true&epoch={epoch}"));
        if let Some(next) =
            self.next_from(&connections::pool_for(apis), apis, &of_next, hash, apis).await
        {
            return Ok(Self::new(next));
        }
        // All may have moved since they were endorsed. This epoch's validators follow them.
        let own = self.at_known_locations().genesis().apis();
        if let Some(next) = self.next_from(&self.0.reads, &own, &of_own, hash, apis).await {
            let next = Self::new(next);
            // The first round can only bring this epoch's word, which may be a liar's.
            if next.learn_locations().await || next.learn_locations().await {
                return Ok(next);
            }
        }
        let why = format!("no validator of the next epoch gives its genesis {hash} in this format");
        Err(Code::Unavailable.because(why).into())
    }

    /// The next epoch with this hash and these `apis`, from any of the `sources`.
    async fn next_from(
        &self,
        pool: &Carrier,
        sources: &[String],
        query: &str,
        hash: Digest,
        apis: &[String],
    ) -> Option<Arc<ValidatorSet>> {
        let mut order = sources.to_vec();
        order.shuffle(&mut rand::rng());
        let fetch = async |source: String| {
            let genesis = self.next_genesis(pool, apis, &source, query).await?;
            (genesis.hash() == hash).then(|| ValidatorSet::new(genesis).ok())?
        };
        stream::iter(order).map(fetch).buffer_unordered(FORWARDERS).filter_map(ready).next().await
    }

    /// What `api` calls the genesis of the next epoch, whose URLs are `apis`.
    pub(crate) async fn next_genesis(
        &self,
        pool: &Carrier,
        apis: &[String],
        api: &str,
        query: &str,
    ) -> Option<Genesis> {
        let url = format!("{}/v1/change/genesis{query}", api.trim_end_matches('/'));
        let request = self.0.http.get(url).timeout(self.0.config.request_time);
        let json = read(carry(pool, request).await.ok()?, MOST_BYTES).await.ok()?;
        let mut genesis: Genesis = serde_json::from_slice(&json).ok()?;
        // The hash leaves the URLs out.
        genesis.validators.iter_mut().zip(apis).for_each(|(it, api)| it.api.clone_from(api));
        genesis.follows.as_mut()?.predecessor_apis = self.at_known_locations().genesis().apis();
        Some(genesis.without_records())
    }

    /// A client of the epoch that `charter` has become, once a third and one of that have seen this
    /// one close. It needs nothing of this epoch, which may have retired.
    pub async fn wait_heir(&self, charter: &ValidatorSet) -> Self {
        let (apis, digest) = (charter.genesis().apis(), charter.genesis().proposal());
        let pool = connections::pool_for(&apis);
        loop {
            sleep(SURVEY_PAUSE).await;
            let api = &apis[rand::random_range(0..apis.len())];
            let query = format!("?linked=true&epoch={}", charter.epoch());
            let genesis = self.next_genesis(&pool, &apis, api, &query).await;
            if let Some(Ok(heir)) =
                genesis.filter(|it| it.proposal() == digest).map(ValidatorSet::new)
                && let heir = Self::new(heir)
                && heir.has_seen_closing().await
            {
                return heir;
            }
        }
    }

    /// Whether a third and one of this epoch have seen the one before it close.
    async fn has_seen_closing(&self) -> bool {
        let ask =
            async |at| self.get::<IgnoredAny>(at, "/v1/change/genesis?linked=true").await.map(drop);
        self.agreed(self.certain(), &ask).await.is_ok()
    }

    /// Waits for [`Self::successor`]. It asks only once some request has been answered `moved`, or for
    /// another genesis.
    pub async fn wait_successor(&self) -> Self {
        loop {
            let _ = self.0.has_moved.subscribe().wait_for(|has_moved| *has_moved).await;
            match self.successor().await {
                Ok(Some(successor)) => return successor,
                Ok(None) => drop(self.0.has_moved.send_replace(false)),
                Err(error) => tracing::warn!(%error, "cannot find the next epoch"),
            }
            sleep(SURVEY_PAUSE).await;
        }
    }

    /// A genesis exists before its predecessor closes, and its adoption may lapse. If this one has,
    /// this gives the epoch that took its place. Otherwise it never ends.
    pub async fn wait_rival(&self) -> Self {
        let (own, mut pause, mut old) = (self.validator_set(), SURVEY_PAUSE, None);
        loop {
            sleep(pause).await;
            pause = LONG_SILENCE.min(pause + pause / 4);
            if own.is_linked() || self.has_seen_closing().await {
                break;
            }
            let Some(old) = old.get_or_insert_with(|| self.predecessor()) else { break };
            let Ok(Some(next)) = old.successor().await else { continue };
            if next.validator_set().hash() == own.hash() {
                break;
            }
            // Its URLs may be anybody's by now, so only its quorum's signature counts.
            if let Ok(Some(_)) = old.handover(next.validator_set(), None).await {
                let (lapsed, genesis) = (own.hash(), next.validator_set().hash());
                tracing::warn!(%lapsed, %genesis, "another genesis has taken the given one's place");
                return next;
            }
        }
        std::future::pending().await
    }

    /// The epochs before this one of which a validator still answers, each at its newest addresses.
    /// Those are one validator's word, so they are not for calling.
    pub async fn running_before(&self) -> Vec<Arc<ValidatorSet>> {
        let (mut all, mut next) = (Vec::new(), self.predecessor());
        while let Some(epoch) = next.take() {
            epoch.learn_locations().await;
            let Ok(served) = epoch.as_served().await else { break };
            let moves = epoch.locations().into_iter().map(|it| it.body);
            all.push(served.at(moves.map(|it| (it.validator, (it.address, it.api)))));
            let ask = async |at| {
                let follows = epoch.get::<Genesis>(at, "/v1/change/genesis").await?.follows;
                Ok(follows.map(|it| it.predecessor_apis))
            };
            if let Some(keys) = epoch.validator_set().predecessor()
                && let Ok(Some(apis)) = epoch.agreed(epoch.certain(), ask).await
            {
                let places = apis.into_iter().map(|api| (String::new(), api));
                next = Some(epoch.before(keys.at((0..).zip(places))));
            }
        }
        all
    }

    async fn as_served(&self) -> Result<Arc<ValidatorSet>, Error> {
        let is_first = self.validator_set().genesis().is_first_release();
        let path = if is_first { "/v1/genesis" } else { "/v1/change/genesis" };
        let ask = async |at| {
            let json = self.get_bytes(at, path, MOST_BYTES, self.0.config.request_time).await?;
            let served = ValidatorSet::from_json(&json).map_err(Error::lie)?;
            let is_own = served.hash() == self.validator_set().hash();
            is_own.then_some(served).ok_or_else(|| Error::lie("that is another genesis"))
        };
        self.first(ask).await
    }

    /// A client of the newest epoch that a quick look finds. It may be this one.
    pub async fn newest(mut self) -> Self {
        let is_closed = |info: ChangeInfo| matches!(info.phase, PhaseInfo::Closed { .. });
        loop {
            let (look, moves) = (|| timeout(SURVEY_PAUSE, self.glance()), self.locations());
            let mut info = tokio::join!(self.learn_locations(), look()).1;
            if !matches!(info, Ok(Ok(_))) && self.locations() != moves {
                info = look().await;
            }
            let is_gone = !matches!(info, Ok(Ok(_))) && *self.0.has_moved.borrow();
            if (is_gone || info.is_ok_and(|info| info.is_ok_and(is_closed)))
                && let Ok(Some(successor)) = self.successor().await
            {
                self = successor;
            } else {
                return self;
            }
        }
    }

    /// Waits, through any outage, for an epoch of which a third and one say that it has not closed.
    pub async fn wait_newest(mut self) -> Self {
        loop {
            match self.successor().await {
                Ok(None) => return self,
                Ok(Some(successor)) => self = successor,
                Err(error) => {
                    tracing::warn!(%error, "cannot find the newest epoch");
                    sleep(SURVEY_PAUSE).await;
                }
            }
        }
    }
}
