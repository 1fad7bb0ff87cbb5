//! Following the validators that move.
//!
//! In time nobody may be where the genesis says. So a validator leaves the newest locations in its data
//! directory, where its operator's commands find them, also while it is stopped. It does the same for the
//! epoch before its own, and passes those on to clients.

use crate::Config;
use lattice_client::{Client, blocking};
use lattice_files as files;
use lattice_net::Links;
use lattice_protocol::{Location, Signed, ValidatorSet};
use lattice_validator::Handle;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

pub(crate) const FILE: &str = "locations.json";
pub(crate) const EARLIER_FILE: &str = "earlier-locations.json";
const EARLIER_PAUSE: Duration = Duration::from_secs(2);

fn read(path: &Path) -> Vec<Signed<Location>> {
    serde_json::from_slice(&std::fs::read(path).unwrap_or_default()).unwrap_or_default()
}

async fn write(path: PathBuf, all: Vec<Signed<Location>>) -> bool {
    blocking(move || files::replace(&path, &serde_json::to_vec(&all)?, files::PUBLIC)).await.is_ok()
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
    let (mut numbers, mut is_written) = (BTreeMap::new(), true);
    loop {
        for (peer, Signed { body, .. }) in validator.state().locations() {
            if numbers.insert(*peer, body.number) < Some(body.number) {
                is_written = false;
                if !config.peers.contains_key(peer) {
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

/// Keeps the clients of the last epoch and of the `peers` up with their moves, for as long as `state`
/// gives any. To ask only after a failure would be too late once all have moved.
pub(crate) async fn follow_earlier(
    old: Client,
    peers: Client,
    data: Option<PathBuf>,
    state: impl Fn() -> Option<Arc<lattice_relay::State>>,
) {
    let (path, mut written) = (data.map(|data| data.join(EARLIER_FILE)), Vec::new());
    if let Some((path, old)) = path.clone().zip(Some(old.clone())) {
        blocking(move || old.note_locations(read(&path))).await;
    }
    while let Some(state) = state() {
        let (peers, has_retired) =
            (peers.clone(), crate::courier::has_retired(peers.validator_set(), &state));
        blocking(move || peers.note_locations(state.locations().values().cloned().collect())).await;
        if !has_retired {
            old.learn_locations().await;
        }
        let all = old.locations();
        if let Some(path) = path.clone().filter(|_| all != written)
            && write(path, all.clone()).await
        {
            written = all;
        }
        tokio::time::sleep(EARLIER_PAUSE).await;
    }
}
