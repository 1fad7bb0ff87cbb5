//! The genesis of a later epoch than the given one, for a data directory that was begun there.
//!
//! Only the given epoch's validators lead to it, and they will be switched off.

use crate::disk::{unsealed, vet_format, write_sealed};
use lattice_client::Client;
use lattice_protocol::ValidatorSet;
use std::path::Path;

const FILE: &str = "later-genesis";

/// The newest epoch that the network or `data` shows.
pub(crate) async fn find(given: &Client, data: &Path) -> Client {
    let newest = given.clone().newest().await;
    let file = std::fs::read(data.join(FILE)).unwrap_or_default();
    let kept = unsealed(&file).and_then(|json| ValidatorSet::from_json(json).ok());
    let shown = newest.validator_set().hash();
    kept.filter(|kept| kept.ancestry().skip(1).any(|it| it.hash() == shown))
        .map_or(newest, Client::new)
}

/// A full disk must not stop the start, and the next one tries again.
pub(crate) fn keep(epoch: &ValidatorSet, data: &Path) {
    let json = epoch.genesis().without_records().to_json();
    _ = vet_format(data).and_then(|()| write_sealed(&data.join(FILE), json.as_bytes()));
}
