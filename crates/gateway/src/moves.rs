//! Remembering where validators have moved. A restart may else find nobody where the genesis says.

use crate::{Gateway, folder::unsealed};
use lattice_client::{Client, blocking};
use lattice_protocol::{decode, encode};
use std::{convert::Infallible, path::Path, time::Duration};

const FILE: &str = "locations";
const PAUSE: Duration = Duration::from_secs(1);
/// A gateway may not call a mover for long, and by then all others may have moved too.
const ROUNDS_BETWEEN_ASKS: u32 = 10;

/// They are signed, so a damaged or a foreign file is as good as none.
pub(super) async fn recall(client: &Client, folder: &Path) {
    let (client, path) = (client.clone(), folder.join(FILE));
    let read = move || decode(unsealed(&std::fs::read(path).ok()?)?).ok();
    blocking(move || client.note_locations(read().unwrap_or_default())).await;
}

/// Until `client` has reached its epoch, tells it what a command would find with the `given` genesis.
/// That may be of any earlier epoch, and have newer addresses than the disk.
pub(super) async fn trace(given: Client, client: Client) -> Infallible {
    let ask = async |at| client.status(at).await.map(drop);
    while given.validator_set().epoch() < client.validator_set().epoch()
        && client.agreed(client.certain(), &ask).await.is_err()
    {
        let (client, found) = (client.clone(), given.clone().newest().await.locations());
        blocking(move || client.note_locations(found)).await;
        tokio::time::sleep(2 * PAUSE).await;
    }
    std::future::pending().await
}

impl Gateway {
    pub(super) async fn remember_moves(&self) -> Infallible {
        let mut written = Vec::new();
        loop {
            for _ in 0..ROUNDS_BETWEEN_ASKS {
                tokio::time::sleep(PAUSE).await;
                let all = self.client.locations();
                let (path, bytes) = (self.home.join(FILE), encode(&all));
                if all != written && self.on_disk(move |it| it.write(&path, &bytes)).await.is_ok() {
                    written = all;
                }
            }
            self.client.learn_locations().await;
        }
    }
}
