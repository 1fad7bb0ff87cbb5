//! Following the validators that move.
//!
//! In time nobody may be where the genesis says. So a validator leaves the newest locations in its data
//! directory, where its operator's commands find them, also while it is stopped.

use crate::Config;
use lattice_client::{Client, blocking};
use lattice_files as files;
use lattice_net::Links;
use lattice_protocol::{Signed, ValidatorSet};
use lattice_validator::Handle;
use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

pub(crate) const FILE: &str = "locations.json";

impl Config {
    /// A client that starts from all that this validator knows of moves. It checks their signatures,
    /// so a damaged or a foreign file is as good as none.
    pub fn client(&self, validator_set: Arc<ValidatorSet>) -> Client {
        let json = std::fs::read(self.data.join(FILE)).unwrap_or_default();
        let client = Client::new(validator_set);
        client.note_locations(serde_json::from_slice(&json).unwrap_or_default());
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
            let path = config.data.join(FILE);
            let write = move || files::replace(&path, &serde_json::to_vec(&all)?, files::PUBLIC);
            is_written = blocking(write).await.is_ok();
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
