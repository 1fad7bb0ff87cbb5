//! Where the validators are that have moved since the genesis. Each signs its own location, so any other
//! can pass that on.

use crate::{
    Client, Error,
    resolver::{Resolver, host_of, spelled_ip},
};
use lattice_names::Reach;
use lattice_protocol::{Genesis, Location, Signed, ValidatorIndex, ValidatorSet};
use rand::seq::{IteratorRandom, SliceRandom};
use reqwest::Url;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct Locations {
    forebear: Option<Client>,
    pub are_ignored: bool,
    pub known: BTreeMap<ValidatorIndex, Location>,
    /// The same as they were signed, for passing on.
    signed: BTreeMap<ValidatorIndex, Signed<Location>>,
    /// The URLs that moves have replaced. Each takes a higher number, so they are few.
    left: BTreeMap<ValidatorIndex, BTreeSet<String>>,
    /// The movers' URLs at which a server of this network has answered.
    answered: BTreeSet<String>,
    pub asked: Option<Instant>,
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

    /// The epoch before, whose validators follow these moves for as long as they run.
    pub(crate) fn forebear(&self) -> Option<Self> {
        let keys = self.validator_set().predecessor()?;
        Some(self.0.locations.lock().forebear.get_or_insert_with(|| Self::new(keys)).clone())
    }

    /// The URL at which this validator is called, without a slash at its end.
    pub(crate) fn api_of(&self, at: ValidatorIndex) -> String {
        let moved = &self.0.locations.lock().known;
        let first = self.validator_set().member(at).map(|it| &it.api);
        let api = moved.get(&at).map(|it| &it.api).or(first);
        api.map_or("", |api| api.trim_end_matches('/')).into()
    }

    /// Whether it has moved to where no validator has answered yet.
    pub(crate) fn is_stranger(&self, at: ValidatorIndex) -> bool {
        let (api, all) = (self.api_of(at), self.0.locations.lock());
        all.known.contains_key(&at) && !all.answered.contains(&api)
    }

    /// Comes before each post. A liar may have moved to another service of a private network, and that
    /// must get no body, which a producer could choose.
    pub(crate) async fn knock(&self, at: ValidatorIndex) -> Result<(), Error> {
        if !self.is_stranger(at) {
            return Ok(());
        }
        let api = self.api_of(at);
        match Box::pin(self.status(at)).await {
            Ok(_) | Err(Error::Problem(_)) => _ = self.0.locations.lock().answered.insert(api),
            Err(stranger) => return Err(Error::Unreachable(stranger.to_string())),
        }
        Ok(())
    }

    /// For each mover its URL in the genesis, and one other that it has left, at random. With all of
    /// them, a liar could crowd the honest ones' out.
    pub(crate) fn former_apis(&self) -> Vec<String> {
        let (locations, mut all) = (self.0.locations.lock(), Vec::new());
        for (at, now) in &locations.known {
            let first = self.validator_set().member(*at).map(|it| &it.api);
            let other = locations.left.get(at).and_then(|it| it.iter().choose(&mut rand::rng()));
            let both = first.into_iter().chain(other).filter(|api| **api != now.api);
            all.extend(both.map(|api| api.trim_end_matches('/').to_owned()));
        }
        all.shuffle(&mut rand::rng());
        all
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
            let is_allowed = !self.lacks_consent(&body);
            let is_refused =
                |api: &str| !is_allowed || body.has_new_path(api) || !self.may_follow(&body.api);
            if let Some(member) = member.filter(|it| is_refused(&it.api)) {
                body.api.clone_from(&member.api);
            }
            if let Some(member) =
                member.filter(|_| !(is_allowed && self.may_follow_in_mesh(&body.address)))
            {
                body.address.clone_from(&member.address);
            }
            let mut locations = self.0.locations.lock();
            if is_new(&locations.known, &body) {
                locations.signed.insert(body.validator, signed);
                if let Some(old) = locations.known.insert(body.validator, body) {
                    locations.left.entry(old.validator).or_default().insert(old.api);
                }
            }
        }
    }

    fn reach(&self) -> Arc<Reach> {
        let new = || {
            let apis = self.validator_set().genesis().apis();
            Reach::new(apis.iter().flat_map(|it| Url::parse(it)).map(|it| host_of(&it)))
        };
        self.0.locations.lock().reach.get_or_insert_with(new).clone()
    }

    fn mesh_reach(&self) -> Arc<Reach> {
        let members = self.validator_set().genesis().validators.iter();
        let new = || Reach::new(members.map(|it| it.address.clone()));
        self.0.locations.lock().mesh_reach.get_or_insert_with(new).clone()
    }

    /// Whether a move to `api` is followed, as far as its spelling tells. It may block for a moment.
    pub fn may_follow(&self, api: &str) -> bool {
        Url::parse(api).is_ok_and(|url| Resolver::expect_within(&url, &self.reach()))
    }

    /// The same for the `address` at which validators call each other.
    pub fn may_follow_in_mesh(&self, address: &str) -> bool {
        spelled_ip(address).is_none_or(|ip| self.mesh_reach().has(ip))
    }

    /// Whether a move needs the registrar's consent, and has none. It may block for a moment. Earlier
    /// releases knew no consent, so their epochs' moves are followed as they were.
    pub fn lacks_consent(&self, new: &Location) -> bool {
        let validator_set = self.validator_set();
        let Some(own) = validator_set.member(new.validator) else { return false };
        let [own_api, api] = [&own.api, &new.api]
            .map(|it| Url::parse(it).map(|it| host_of(&it)).unwrap_or_default());
        !validator_set.is_old()
            && (self.reach().needs_consent(&own_api, &api)
                || self.mesh_reach().needs_consent(&own.address, &new.address))
            && !new.has_consent(validator_set)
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

    /// The same without a look.
    pub fn at_known_locations(&self) -> Arc<ValidatorSet> {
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
        let place = Location {
            validator: 1,
            number,
            address: "b:1".into(),
            api: api.into(),
            consent: None,
        };
        client.note_locations(vec![Signed::new(&net.validator_set, &net.identity(1), place)]);
        apart.request(reqwest::Method::POST, 1, "/v1/hand-in").build().unwrap().url().to_string()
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
        let place = Location { validator: 1, number, address: "b:1".into(), api, consent: None };
        client.note_locations(vec![Signed::new(&net.validator_set, &net.identity(1), place)]);
        let request = client.request(reqwest::Method::GET, 1, "/healthz").build().unwrap();
        assert_eq!(request.url().as_str(), "http://203.0.113.1/healthz");
    }
}

/// Bug 880. Nothing is sent to these addresses.
#[cfg(test)]
#[test]
fn a_mover_in_a_private_network_leads_to_another_host_only_with_the_registrars_consent() {
    use lattice_protocol::{decode, encode};
    let net = lattice_relay::testing::Net::new(4, 0);
    let place = |host: &str| (format!("{host}:1"), format!("http://{host}"));
    let set = net.validator_set.at((0..4).map(|at| (at, place(&format!("10.0.0.{at}")))));
    let (client, (address, api)) = (Client::new(set.clone()), place("10.0.0.99"));
    let wish = Location::new(1, 0, address, api);
    let follow = |number, consent| {
        let signed =
            Signed::new(&set, &net.identity(1), Location { number, consent, ..wish.clone() });
        client.note_locations(vec![decode(&encode(&signed)).unwrap()]);
        let member = client.at_known_locations().member(1).unwrap().clone();
        (member.address, member.api)
    };
    let others = Location { validator: 2, ..wish.clone() }.consent_by(&set, &net.registrar);
    let elsewhere =
        Location { api: place("10.0.0.98").1, ..wish.clone() }.consent_by(&set, &net.registrar);
    let own = wish.consent_by(&set, &net.identity(1));
    for (number, consent) in (1..).zip([None, Some(others), Some(elsewhere), Some(own)]) {
        assert_eq!(follow(number, consent), place("10.0.0.1"));
    }
    assert_eq!(follow(9, Some(wish.consent_by(&set, &net.registrar))), place("10.0.0.99"));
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
        let place = Location {
            validator: 1,
            number,
            address: address.into(),
            api: api.into(),
            consent: None,
        };
        client.note_locations(vec![Signed::new(&net.validator_set, &net.identity(1), place)]);
        let saved = client.at_known_locations();
        assert_eq!(saved.member(1).unwrap().address, if number < 4 { first } else { address });
    }
}

/// Bug 880.
#[cfg(test)]
#[tokio::test]
async fn another_service_to_which_a_liar_has_moved_gets_no_post() {
    use reqwest::{Method, StatusCode};
    let net = lattice_relay::testing::Net::new(4, 0);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api = format!("http://{}", listener.local_addr().unwrap());
    let (seen, methods) = std::sync::mpsc::channel();
    let service = async move |method: Method| (seen.send(method), StatusCode::OK).1;
    tokio::spawn(lattice_http::server::serve(listener, axum::Router::new().fallback(service)));
    let local = |at| (at, ("127.0.0.1:1".into(), format!("{api}/{at}")));
    let client = Client::new(net.validator_set.at((0..4).map(local)));
    let place =
        Location { validator: 1, number: 1, address: "127.0.0.1:1".into(), api, consent: None };
    client.note_locations(vec![Signed::new(&net.validator_set, &net.identity(1), place)]);
    _ = client.post(1, "/v1/orders", &"a command").await;
    assert_eq!(Vec::from_iter(methods.try_iter()), [Method::GET]);
}
