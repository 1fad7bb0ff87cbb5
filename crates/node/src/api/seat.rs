//! Whether this validator has missed a change of validators. Its closed epoch goes on voting, and looks healthy.

use super::Api;
use futures::future::join_all;
use lattice_client::Client;
use lattice_http::{server::metrics::metric, wire::ValidatorInfo};
use lattice_protocol::ValidatorIndex;
use std::{
    sync::{
        Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

pub const EMPTY: &str = "lattice_seat_empty";
const PAUSE: Duration = Duration::from_secs(5);
/// Only the operator is told, so a liar among them can do no more than raise or delay an alert.
const ASKED: usize = 5;

#[derive(Default)]
pub struct Seat {
    is_empty: AtomicBool,
}

impl Api {
    pub(super) fn seat_metrics(&self) -> String {
        let is_closed = self.validator.state().moved_to().is_some();
        let is_empty = self.seat.is_empty.load(Relaxed);
        metric("lattice_epoch", "The number of its epoch", self.validator.validator_set().epoch())
            + &metric(
                "lattice_epoch_closed",
                "Whether a later one has the chains",
                u8::from(is_closed),
            )
            + &metric(
                EMPTY,
                "Whether its key has a seat in the next epoch, and has not taken it",
                u8::from(is_empty),
            )
    }
}

/// Watches until the next epoch has seen this key's validator, whose own alerts then take over.
pub async fn watch(api: Weak<Api>) -> Option<()> {
    loop {
        tokio::time::sleep(PAUSE).await;
        let Some(heir) = api.upgrade()?.heir.get().cloned() else { continue };
        let own = api.upgrade()?.validator.clone();
        let key = own.validator_set().genesis().validators[usize::from(own.index())].identity;
        let seat = heir.validator_set().index_of(&key)?;
        let Some(is_taken) = is_taken(&heir, seat).await else { continue };
        let was_empty = api.upgrade()?.seat.is_empty.swap(!is_taken, Relaxed);
        if is_taken {
            return None;
        }
        if !was_empty {
            tracing::warn!(
                "this key has a seat in the next epoch, and is absent there; use `lattice run`, or after a ceremony `lattice change join`"
            );
        }
    }
}

async fn is_taken(heir: &Client, seat: ValidatorIndex) -> Option<bool> {
    let size = heir.validator_set().thresholds().size();
    let asked = rand::seq::index::sample(&mut rand::rng(), size, ASKED.min(size));
    let ask = async |at| {
        let all: Vec<ValidatorInfo> =
            heir.get(at as ValidatorIndex, "/v1/validators?hint=true").await.ok()?;
        Some(all.get(usize::from(seat))?.live)
    };
    let words = Vec::from_iter(join_all(asked.into_iter().map(ask)).await.into_iter().flatten());
    (!words.is_empty()).then(|| 2 * words.iter().filter(|is_live| **is_live).count() > words.len())
}
