//! Finding the validators that have moved since the genesis. Each signs its own location, so any other can
//! pass that on.

use crate::{
    Client, Error, blocking,
    remote::{carry, parse, read},
    resolver::{Resolver, host_of, spelled_ip},
};
use futures::{StreamExt, future::OptionFuture, stream};
use lattice_names::Reach;
use lattice_protocol::{Genesis, Location, MAX_VALIDATORS, Signed, ValidatorIndex, ValidatorSet};
use reqwest::{Method, Url};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};

const ASK_AGAIN: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 3;
const MOST_BYTES: usize = MAX_VALIDATORS << 10;

#[derive(Default)]
pub(crate) struct Locations {
    /// The epoch before, whose validators follow these moves for as long as they run.
    forebear: Option<Client>,
    are_ignored: bool,
    pub known: BTreeMap<ValidatorIndex, Location>,
    /// The same as they were signed, for passing on.
    signed: BTreeMap<ValidatorIndex, Signed<Location>>,
    asked: Option<Instant>,
    reach: Option<Arc<Reach>>,
    mesh_reach: Option<Arc<Reach>>,
}

impl Client {
    /// A client that never looks for a validator anywhere but at its URL in the genesis.
    pub fn unmoving(validator_set: Arc<ValidatorSet>) -> Self {
        let client = Self::new(validator_set);
        client.0.locations.lock().are_ignored = true;
        client
    }

    /// A client of the `successor`, which also asks this epoch where its validators have moved.
    pub fn after(&self, successor: Arc<ValidatorSet>) -> Self {
        let (client, forebear) = (Self::new(successor), Self::new(self.at_known_locations()));
        client.0.locations.lock().forebear = Some(forebear);
        client
    }

    /// A validator does not answer, and may have moved.
    pub(crate) fn look_for_movers(&self) {
        let Locations { asked, are_ignored, .. } = &mut *self.0.locations.lock();
        if !*are_ignored && asked.is_none_or(|at| at.elapsed() >= ASK_AGAIN) {
            *asked = Some(Instant::now());
            let client = self.clone();
            tokio::spawn(async move { client.learn_locations().await });
        }
    }

    /// Takes what the first validator to answer knows, and gives up soon. A liar can leave locations out.
    /// Returns whether any has answered.
    pub async fn learn_locations(&self) -> bool {
        let forebear = self.0.locations.lock().forebear.clone();
        let earlier =
            OptionFuture::from(forebear.as_ref().map(|it| self.learn_from(it, "later=true&")));
        tokio::join!(self.learn_from(self, ""), self.learn_from_heir(), earlier).0
    }

    pub(crate) async fn learn_from_heir(&self) {
        if let Some(heir) = &self.0.heir {
            self.learn_from(heir, "earlier=true&").await;
        }
    }

    async fn learn_from(&self, source: &Self, query: &str) -> bool {
        let known = Location::digest_of(self.0.locations.lock().signed.values().map(|it| &it.body));
        let path = &format!("/v1/change/locations?{query}known={known}");
        let ask = |at| async move {
            let answer =
                carry(&source.0.reads, source.request(Method::GET, at, path)).await.ok()?;
            parse::<Vec<Signed<Location>>>(&read(answer, MOST_BYTES).await.ok()?).ok()
        };
        let answers =
            stream::iter(source.some(usize::MAX)).map(ask).buffer_unordered(ASKED_AT_ONCE);
        let mut answers = answers.filter_map(std::future::ready);
        let Ok(Some(all)) = timeout(ASK_AGAIN, answers.next()).await else { return false };
        if !all.is_empty() {
            let client = self.clone();
            blocking(move || client.note_locations(all)).await;
        }
        true
    }

    /// Takes those that are new, up to the first that is forged.
    pub fn note_locations(&self, all: Vec<Signed<Location>>) {
        let is_new = |known: &BTreeMap<_, Location>, new: &Location| {
            known.get(&new.validator).is_none_or(|old| old.number < new.number)
        };
        let new = all.into_iter().filter(|it| is_new(&self.0.locations.lock().known, &it.body));
        let is_genuine = |it: &Signed<Location>| {
            it.body.flaw().is_none() && it.check(self.validator_set()).is_ok()
        };
        for signed in new.take_while(is_genuine) {
            let mut body = signed.body.clone();
            let member = self.validator_set().member(body.validator);
            let is_refused = |api: &str| body.has_new_path(api) || !self.may_follow(&body.api);
            if let Some(member) = member.filter(|it| is_refused(&it.api)) {
                body.api.clone_from(&member.api);
            }
            if let Some(member) = member.filter(|_| !self.may_follow_in_mesh(&body.address)) {
                body.address.clone_from(&member.address);
            }
            let mut locations = self.0.locations.lock();
            if is_new(&locations.known, &body) {
                locations.signed.insert(body.validator, signed);
                locations.known.insert(body.validator, body);
            }
        }
    }

    /// Whether a move to `api` is followed, as far as its spelling tells. It may block for a moment.
    pub fn may_follow(&self, api: &str) -> bool {
        let new = || {
            let apis = self.validator_set().genesis().apis();
            Reach::new(apis.iter().flat_map(|it| Url::parse(it)).map(|it| host_of(&it)))
        };
        let reach = self.0.locations.lock().reach.get_or_insert_with(new).clone();
        Url::parse(api).is_ok_and(|url| Resolver::expect_within(&url, &reach))
    }

    /// The same for the `address` at which validators call each other.
    pub fn may_follow_in_mesh(&self, address: &str) -> bool {
        let members = self.validator_set().genesis().validators.iter();
        let new = || Reach::new(members.map(|it| it.address.clone()));
        let reach = self.0.locations.lock().mesh_reach.get_or_insert_with(new).clone();
        spelled_ip(address).is_none_or(|ip| reach.has(ip))
    }

    /// The same validators, with those who have moved where a third and one's genesis files have them.
    /// This client's own file may have been saved after the moves.
    pub async fn before_moves(&self) -> Result<Arc<ValidatorSet>, Error> {
        let movers = &Vec::from_iter(self.0.locations.lock().known.keys().copied());
        let ask = async |at| {
            let members = self.get::<Genesis>(at, "/v1/change/genesis").await?.validators;
            let places = (0..=ValidatorIndex::MAX)
                .zip(members)
                .map(|(index, it)| (index, (it.address, it.api)));
            Ok(Vec::from_iter(places.filter(|(index, _)| movers.contains(index))))
        };
        let places =
            if movers.is_empty() { Vec::new() } else { self.agreed(self.certain(), ask).await? };
        Ok(self.validator_set().at(places.into_iter()))
    }

    /// The newest location that it has of each validator that has moved.
    pub fn locations(&self) -> Vec<Signed<Location>> {
        self.0.locations.lock().signed.values().cloned().collect()
    }

    /// The same validators, each at the newest location that a quick look finds.
    pub async fn located(&self) -> Arc<ValidatorSet> {
        self.learn_locations().await;
        self.at_known_locations()
    }

    pub(crate) fn at_known_locations(&self) -> Arc<ValidatorSet> {
        let known = self.0.locations.lock().known.clone().into_iter();
        self.validator_set().at(known.map(|(index, it)| (index, (it.address, it.api))))
    }
}

/// Bug 880.
#[cfg(test)]
#[test]
fn a_mover_chooses_no_path_and_clients_that_are_apart_follow_together() {
    let net = lattice_relay::testing::Net::new(4, 0);
    let reviewed = (1, ("a:1".into(), "http://a/relay".into()));
    let client = Client::new(net.validator_set.at([reviewed].into_iter()));
    let apart = client.apart();
    let follow = |number, api: &str| {
        let place = Location { validator: 1, number, address: "b:1".into(), api: api.into() };
        client.note_locations(vec![Signed::new(&net.validator_set, &net.identity(1), place)]);
        apart.request(Method::POST, 1, "/v1/hand-in").build().unwrap().url().to_string()
    };
    assert_eq!(follow(1, "http://b:2/relay/"), "http://b:2/relay/v1/hand-in");
    assert_eq!(follow(2, "http://c/"), "http://c/v1/hand-in");
    assert_eq!(follow(3, "http://c/admin"), "http://a/relay/v1/hand-in");
    assert_eq!(follow(4, "http://c/relay/../admin"), "http://a/relay/v1/hand-in");
}

/// Bug 880.
#[cfg(test)]
#[test]
fn a_mover_in_a_public_network_has_nobody_call_their_own_machine() {
    let net = lattice_relay::testing::Net::new(4, 0);
    let public = |at| (at, ("203.0.113.1:1".into(), "http://203.0.113.1".into()));
    let client = Client::new(net.validator_set.at((0..4).map(public)));
    for (number, host) in (1..).zip(["127.0.0.1", "0x7f.1", "[::ffff:127.0.0.1]", "localhost"]) {
        let api = format!("http://{host}:8080");
        let place = Location { validator: 1, number, address: "b:1".into(), api };
        client.note_locations(vec![Signed::new(&net.validator_set, &net.identity(1), place)]);
        let request = client.request(Method::GET, 1, "/healthz").build().unwrap();
        assert_eq!(request.url().as_str(), "http://203.0.113.1/healthz");
    }
}

/// Bug 1644.
#[cfg(test)]
#[test]
fn a_saved_genesis_has_no_mesh_address_that_validators_would_not_follow() {
    let net = lattice_relay::testing::Net::new(4, 0);
    let (first, api) = ("203.0.113.1:1", "http://203.0.113.1");
    let client =
        Client::new(net.validator_set.at((0..4).map(|at| (at, (first.into(), api.into())))));
    for (number, address) in
        (1..).zip(["127.0.0.1:1", "localhost:1", "10.0.0.1:1", "203.0.113.2:1"])
    {
        let place = Location { validator: 1, number, address: address.into(), api: api.into() };
        client.note_locations(vec![Signed::new(&net.validator_set, &net.identity(1), place)]);
        let saved = client.at_known_locations();
        assert_eq!(saved.member(1).unwrap().address, if number < 4 { first } else { address });
    }
}
