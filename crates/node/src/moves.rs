//! Following the validators that move.
//!
//! In time nobody may be where the genesis says. So a validator leaves the newest locations in its data
//! directory, where its operator's commands find them, also while it is stopped. It does the same for the
//! epochs before and after its own, and passes those on to clients.

use crate::Config;
use lattice_client::{Client, blocking};
use lattice_net::Links;
use lattice_protocol::{Genesis, Location, PhaseInfo, Signed, ValidatorIndex, ValidatorSet};
use lattice_validator::Handle;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    convert::Infallible,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

pub(crate) const FILE: &str = "locations.json";
pub(crate) const EARLIER_FILE: &str = "earlier-locations.json";
pub(crate) const LATER_FILE: &str = "later-locations.json";
const PAUSE: Duration = Duration::from_secs(2);

fn read<T: DeserializeOwned + Default>(path: &Path) -> T {
    serde_json::from_slice(&std::fs::read(path).unwrap_or_default()).unwrap_or_default()
}

async fn write(path: PathBuf, all: impl Serialize + Send + 'static) -> bool {
    blocking(move || crate::data::write(&path, &serde_json::to_vec(&all)?)).await.is_ok()
}

impl Config {
    /// A client that starts from all that this validator knows of moves. It checks their signatures,
    /// so a damaged or a foreign file is as good as none.
    pub fn client(&self, validator_set: Arc<ValidatorSet>) -> Client {
        let client = Client::new(validator_set);
        client.note_locations(read(&self.data.join(FILE)));
        client
    }
}

/// Has the mesh call each peer where the relay chain says that it is, unless the operator knows better.
pub(crate) async fn follow(validator: &Handle, mesh: &dyn Links, config: &Config) -> Infallible {
    let members = &validator.validator_set().genesis().validators;
    let reach = lattice_names::Reach::new(members.iter().map(|it| it.address.clone()));
    let judge = Client::new(validator.validator_set().clone());
    let (mut numbers, mut is_written) = (BTreeMap::new(), true);
    let mut earlier = Vec::new();
    loop {
        let path = config.data.join(EARLIER_FILE);
        let now: Vec<Signed<Location>> = blocking(move || read(&path)).await;
        if now != earlier {
            let judge = judge.clone();
            earlier = now.clone();
            for (peer, address) in blocking(move || inherited(&judge, &now)).await {
                if !numbers.contains_key(&peer) && !config.peers.contains_key(&peer) {
                    mesh.readdress(peer, reach.confine(address));
                }
            }
        }
        for (peer, Signed { body, .. }) in validator.state().locations() {
            if numbers.insert(*peer, body.number) < Some(body.number) {
                is_written = false;
                let (judge, place) = (judge.clone(), body.clone());
                if blocking(move || judge.lacks_consent(&place)).await {
                    tracing::warn!(
                        peer,
                        "a move lacks the registrar's consent, and is not followed"
                    );
                } else if !config.peers.contains_key(peer) {
                    tracing::info!(peer, address = body.address, "a validator has moved");
                    mesh.readdress(*peer, reach.confine(body.address.clone()));
                }
            }
        }
        if !is_written {
            let all = Vec::from_iter(validator.state().locations().values().cloned());
            is_written = write(config.data.join(FILE), all).await;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Where to call those who have moved in the epoch before. A turn's genesis lacks late moves, and some others. Services
/// file the others again, but without those validators the epoch may have no quorum for that.
fn inherited(judge: &Client, earlier: &[Signed<Location>]) -> Vec<(ValidatorIndex, String)> {
    let epoch = judge.validator_set();
    let Some((old, seats)) =
        epoch.predecessor().zip(epoch.seats()).filter(|_| epoch.inherits_places())
    else {
        return Vec::new();
    };
    let moved = |(validator, was): (ValidatorIndex, &Option<ValidatorIndex>)| {
        let signed = earlier.iter().find(|it| Some(it.body.validator) == *was)?;
        let (first, to) =
            (&epoch.member(validator)?.address, Location { validator, ..signed.body.clone() });
        let is_followed =
            to.flaw().is_none() && signed.check(&old).is_ok() && !judge.lacks_consent(&to);
        Some((validator, if is_followed { to.address } else { first.clone() }))
    };
    (0..).zip(&seats.was).filter_map(moved).collect()
}

/// Keeps the client of the `peers` up with their moves, for as long as `state` gives any. To ask only
/// after a failure would be too late once all have moved.
pub(crate) async fn follow_peers(
    peers: Client,
    state: impl Fn() -> Option<Arc<lattice_relay::State>>,
) {
    while let Some(all) = state().map(|it| Vec::from_iter(it.locations().values().cloned())) {
        if !all.is_empty() {
            let peers = peers.clone();
            blocking(move || peers.note_locations(all)).await;
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// The same for the client of an epoch before `own`.
pub(crate) async fn follow_earlier(
    old: Client,
    own: Arc<ValidatorSet>,
    data: Option<PathBuf>,
    state: impl Fn() -> Option<Arc<lattice_relay::State>>,
) {
    let (path, mut written) = (data.map(|data| data.join(EARLIER_FILE)), Vec::new());
    if let Some((path, old)) = path.clone().zip(Some(old.clone())) {
        blocking(move || old.note_locations(read(&path))).await;
    }
    while let Some(state) = state() {
        let has_retired = crate::courier::has_retired(&own, &state);
        drop(state);
        if !has_retired {
            old.learn_locations().await;
        }
        let all = old.locations();
        if let Some(path) = path.clone().filter(|_| all != written)
            && write(path, all.clone()).await
        {
            written = all;
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// Finds the `heir` once the epoch `own` has closed, and keeps up with its moves. The closing names only the
/// URLs that were endorsed, and a client of this epoch may come when nobody is there any more.
pub(crate) async fn follow_later(
    own: Arc<ValidatorSet>,
    heir: Arc<OnceLock<Client>>,
    data: Option<PathBuf>,
    state: impl Fn() -> Option<Arc<lattice_relay::State>>,
) {
    let (path, mut written) = (data.map(|data| data.join(LATER_FILE)), None);
    while let Some(state) = state() {
        if heir.get().is_none()
            && let Some(found) = find_heir(&own, &state, path.clone()).await
        {
            _ = heir.set(found);
        }
        drop(state);
        if let Some(heir) = heir.get() {
            heir.learn_locations().await;
            let all = heir.locations();
            if let Some(path) = path.clone().filter(|_| Some(&all) != written.as_ref())
                && write(path, (heir.validator_set().genesis().clone(), all.clone())).await
            {
                written = Some(all);
            }
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// A client of the next epoch, if `own` has closed. `kept` is the path of [`LATER_FILE`].
pub(crate) async fn find_heir(
    own: &Arc<ValidatorSet>,
    state: &lattice_relay::State,
    kept: Option<PathBuf>,
) -> Option<Client> {
    let hash = state.moved_to()?;
    let PhaseInfo::Closed { apis, .. } = state.change_info(own).phase else { return None };
    let own = Client::new(own.clone());
    let (peers, moved) = (own.clone(), state.locations().values().cloned().collect());
    let restore = move || {
        peers.note_locations(moved);
        let (mut genesis, moved) = read::<Option<(Genesis, _)>>(&kept?)?;
        genesis.follows.as_mut()?.predecessor_apis = peers.at_known_locations().genesis().apis();
        let heir = Client::new(ValidatorSet::new(genesis).ok().filter(|it| it.hash() == hash)?);
        heir.note_locations(moved);
        Some(heir)
    };
    match blocking(restore).await {
        None => own.successor_at(hash, &apis).await.ok(),
        restored => restored,
    }
}

/// Bug 4560.
#[cfg(test)]
#[test]
fn a_turn_inherits_a_move_of_the_port_that_its_charter_lacks() {
    use lattice_protocol::{Digest, Succession, turn::SealedShares};
    let old = lattice_relay::testing::Net::new(4, 0);
    let place = |at| (at, (format!("11.0.0.{at}:1"), format!("http://11.0.0.{at}:2")));
    let placed = old.validator_set.at((0..4).map(place));
    let shares =
        SealedShares { attempt: Digest::ZERO, locks: Vec::new(), sums: Default::default() };
    let nonce = shares.digest();
    let follows = Succession {
        shares: Some(shares),
        ..Succession::after(&placed, (0..4).map(Some).collect())
    };
    let turned = Genesis { nonce, follows: Some(follows), ..placed.genesis().clone() };
    let to = Location::new(2, 1, "11.0.0.2:3".into(), "http://elsewhere.test".into());
    let moved = Signed::new(&old.validator_set, &old.identity(2), to);
    let judge = Client::new(ValidatorSet::new(turned).unwrap());
    assert_eq!(inherited(&judge, &[moved]), [(2, "11.0.0.2:3".into())]);
}
