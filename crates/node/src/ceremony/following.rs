//! R13: what a plan has if it founds the next epoch of a running network.

use super::Card;
use crate::Config;
use anyhow::{Context, ensure};
use lattice_protocol::{
    Digest, Genesis, PublicKey, Seats, Succession, ValidatorIndex, ValidatorSet,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
};

/// The URLs go onto the old relay chain in one entry.
pub const MOST_URL_BYTES: usize = 100 << 10;
/// A card stands for three pairs of ports, so far apart. Epochs use them in turn.
const PORT_STEP: u16 = 100;
const TURNS: u16 = 3;

#[derive(Clone, Debug, borsh::BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Following {
    pub epoch: u32,
    pub predecessor: Digest,
    pub version_since: u32,
    pub predecessor_apis: Vec<String>,
    pub seats: Seats,
    /// Each validator's address and URL in the new epoch.
    pub places: Vec<(String, String)>,
}

/// The scheme, the authority and the path of a `place`, which is `host:port` or a URL.
fn parts(place: &str) -> [&str; 3] {
    let (scheme, rest) = place.split_at(place.find("://").map_or(0, |at| at + 3));
    let (authority, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    [scheme, authority, path]
}

/// What two servers cannot share. A proxy tells paths apart, and schemes only by their default ports.
fn claim(place: &str) -> String {
    let [scheme, authority, path] = parts(place);
    let has_port = authority.rsplit_once(':').is_some_and(|it| it.1.parse::<u16>().is_ok());
    let port = match scheme {
        _ if has_port => "",
        "https://" => ":443",
        _ => ":80",
    };
    format!("{}{port}{}", authority.to_ascii_lowercase(), path.trim_end_matches('/'))
}

/// `place` with its port so many turns on.
fn shifted(place: &str, turn: u16) -> Option<String> {
    if turn == 0 {
        return Some(place.into());
    }
    let [scheme, authority, path] = parts(place);
    let (host, port) = authority.rsplit_once(':')?;
    let port = port.parse::<u16>().ok()?.checked_add(turn * PORT_STEP)?;
    Some(format!("{scheme}{host}:{port}{path}"))
}

fn turn_of(card: &str, in_use: &str) -> Option<u16> {
    (0..TURNS).find(|&turn| shifted(card, turn).is_some_and(|it| claim(&it) == claim(in_use)))
}

/// The card's places, from the one whose turn comes after that `in_use`. A new place has the first turn.
fn next_places(card: &str, in_use: Option<&String>) -> impl Iterator<Item = String> {
    let next = in_use.and_then(|in_use| turn_of(card, in_use)).map_or(0, |turn| turn + 1);
    (next..next + TURNS).filter_map(move |turn| shifted(card, turn % TURNS))
}

impl Card {
    /// Whether it names an address or a URL that its validator had at `first`, and has left by `now`.
    pub fn is_outdated(&self, first: &ValidatorSet, now: &ValidatorSet) -> bool {
        let names = |set: &ValidatorSet| {
            let member = set.member(set.index_of(&self.identity)?)?;
            let has_scheme = parts(&self.api)[0] == parts(&member.api)[0];
            let api = turn_of(&self.api, &member.api).filter(|_| has_scheme);
            Some([turn_of(&self.address, &member.address), api])
        };
        let mut both = names(first).into_iter().flatten().zip(names(now).into_iter().flatten());
        both.any(|(first, now)| first.is_some() && now.is_none())
    }
}

impl Following {
    /// Where a validator behind a proxy serves its API. That port takes turns too.
    pub fn default_api(&self) -> SocketAddr {
        let (first, turn) =
            (Config::default_api(), self.epoch.saturating_sub(1) % u32::from(TURNS));
        SocketAddr::new(first.ip(), first.port() + turn as u16 * PORT_STEP)
    }

    /// `cards` are the next epoch's validators. `replaced` gives the index that a new key takes over,
    /// with any punishment. The `pardoned` are rid of theirs. The `earlier` epochs still hold their ports.
    /// Without them, services share their ports among the epochs.
    pub fn new(
        old: &ValidatorSet,
        earlier: Option<&[Arc<ValidatorSet>]>,
        cards: &[Card],
        replaced: &BTreeMap<PublicKey, ValidatorIndex>,
        pardoned: &[ValidatorIndex],
    ) -> anyhow::Result<Self> {
        let mut cards = Vec::from_iter(cards);
        cards.sort_by_key(|card| card.identity);
        let former =
            |card: &Card| old.index_of(&card.identity).or(replaced.get(&card.identity).copied());
        let formers = Vec::from_iter(cards.iter().map(|card| former(card)));
        for index in replaced.values().chain(pardoned) {
            ensure!(old.member(*index).is_some(), "the last epoch has no validator {index}");
            let heirs = formers.iter().filter(|it| **it == Some(*index)).count();
            ensure!(heirs == 1, "{heirs} cards stand for validator {index}, and one must");
        }
        let running = earlier.into_iter().flatten().map(|it| it.genesis()).chain([old.genesis()]);
        let members = running.flat_map(|genesis| &genesis.validators);
        let mut taken =
            BTreeSet::from_iter(members.flat_map(|it| [claim(&it.address), claim(&it.api)]));
        let mut places = Vec::new();
        for (card, former) in cards.iter().zip(&formers) {
            if earlier.is_none() {
                places.push((card.address.clone(), card.api.clone()));
                continue;
            }
            let member = former.and_then(|index| old.member(index));
            let mut next = |place: &String, in_use| {
                next_places(place, in_use).find(|next| taken.insert(claim(next))).with_context(|| {
                    format!(
                        "epochs run side by side, and the card of {} has no free port in turn after \
                         {place:?}; wait until the oldest has retired, or have its owner print a \
                         card with another address or URL",
                        card.identity
                    )
                })
            };
            let address = next(&card.address, member.map(|it| &it.address))?;
            places.push((address, next(&card.api, member.map(|it| &it.api))?));
        }
        let url_bytes: usize = places.iter().map(|(_, api)| api.len() + 4).sum();
        ensure!(url_bytes <= MOST_URL_BYTES, "the URLs may have {MOST_URL_BYTES} bytes in all");
        let was = formers.into_iter().map(|it| it.filter(|index| !pardoned.contains(index)));
        let Succession { epoch, predecessor, predecessor_apis, seats, .. } =
            Succession::after(old, was.collect());
        let seats = seats.expect("a charter has them");
        let version_since = old.version_since_after();
        Ok(Self { epoch, predecessor, version_since, predecessor_apis, seats, places })
    }

    /// Whether it says of its predecessor what `old` does. Only the URLs may differ.
    pub fn follows(&self, old: &ValidatorSet) -> bool {
        (self.predecessor, self.epoch) == (old.hash(), old.epoch() + 1)
            && self.version_since == old.version_since_after()
            && self.seats.predecessor_keys == old.genesis().keys()
    }

    /// Makes a charter of what the ceremony has founded.
    pub(super) fn charter(&self, mut genesis: Genesis) -> Genesis {
        let Self { epoch, predecessor, version_since, predecessor_apis, seats, places } =
            self.clone();
        for (member, place) in genesis.validators.iter_mut().zip(places) {
            (member.address, member.api) = place;
        }
        let (seats, opening, records) = (Some(seats), Default::default(), Default::default());
        let version_since = Some(version_since);
        let follows = Succession {
            epoch,
            predecessor,
            version_since,
            predecessor_apis,
            revival: None,
            forebear: None,
            shares: None,
            seats,
            opening,
            records,
        };
        Genesis { follows: Some(follows), ..genesis }
    }
}

#[cfg(test)]
#[test]
fn ports_are_used_in_turn() {
    let after =
        |card, in_use: &str| next_places(card, Some(&in_use.into())).find(|it| it != in_use);
    assert_eq!(after("a:7400", "a:7400").unwrap(), "a:7500");
    assert_eq!(after("[::1]:7400", "[::1]:7500").unwrap(), "[::1]:7600");
    assert_eq!(after("a:7400", "a:7600").unwrap(), "a:7400");
    assert_eq!(after("b:7400", "a:7400").unwrap(), "b:7400");
    assert_eq!(after("https://a:7480/x:1", "https://a:7480/x:1").unwrap(), "https://a:7580/x:1");
    for stuck in ["https://a", "https://[::1]/relay", "a:65500"] {
        assert_eq!(after(stuck, stuck), None);
    }
}

/// Bug 861.
#[cfg(test)]
#[test]
fn behind_a_proxy_three_epochs_in_a_row_have_ports_of_their_own() {
    let place = |index| (format!("{index}:1"), format!("http://{index}:2"));
    let founded =
        lattice_protocol::deal(&mut rand::rng(), 4, Default::default(), Vec::new(), place);
    let old = ValidatorSet::new(founded.genesis).unwrap();
    let second = Following::new(&old, Some(&[]), &[], &BTreeMap::new(), &[]).unwrap();
    let port = |epoch| Following { epoch, ..second.clone() }.default_api().port();
    assert_eq!([1, 2, 3, 4].map(port), [Config::default_api().port(), 7580, 7680, 7480]);
}
