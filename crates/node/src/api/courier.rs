//! The [`Courier`]'s rounds, over HTTP.

use super::{Api, doors::Doors};
use crate::courier::{Courier, OldEpoch};
use lattice_client::{Client, Code};
use lattice_protocol::{
    Arrival, Change, ChangeInfo, PhaseInfo, READY_HEIGHT, Signal, ValidatorSet,
};
use std::sync::{Arc, Weak};

struct OverHttp {
    old: Client,
    own: Arc<ValidatorSet>,
    doors: Doors,
}

impl OldEpoch for OverHttp {
    async fn handover(&self, known: Option<usize>) -> Option<Arrival> {
        self.old.handover(&self.own, known).await.ok()?
    }

    async fn send(&self, mut signal: Signal) {
        if signal.beacon.height == READY_HEIGHT {
            if !self.doors.are_open().await {
                return;
            }
        } else if let Ok(PhaseInfo::Closed { apis, .. }) =
            self.old.glance().await.map(|it| it.phase)
        {
            // A signal must name the URLs that were endorsed, and this genesis file may have newer ones.
            signal.apis = apis;
        }
        let sent = self.old.send_change(&Change::Signal(signal)).await;
        if let Some(why) = sent.err().filter(|no| no.code() == Some(Code::BadRequest)) {
            tracing::warn!(%why, "the last epoch refuses a signal; restore any URL that was edited in the genesis");
        }
    }

    async fn has_receipt(&self) -> bool {
        let has_it = |info: ChangeInfo| {
            matches!(info.phase, PhaseInfo::Closed { receipt_age_ms: Some(_), .. })
        };
        self.old.polling().change(None, has_it).await == Ok(true)
    }
}

pub async fn run(api: Weak<Api>, old: Client, peers: Client) {
    let (own, doors) = (peers.validator_set().clone(), Doors::new(peers));
    let (mut courier, old) = (Courier::default(), OverHttp { old, own, doors });
    while let Some(api) = api.upgrade() {
        let pause = courier.round(&api.validator, &old, rand::random()).await;
        // `change join` waits for this, whether or not any client comes.
        let _ = api.link();
        drop(api);
        let Some(pause) = pause else { return };
        tokio::time::sleep(pause).await;
    }
}

#[cfg(test)]
#[path = "../../../client/tests/support/signing.rs"]
mod signing;

/// Bug 1648.
#[cfg(test)]
#[tokio::test]
async fn a_receipt_is_taken_although_a_url_in_the_genesis_was_edited() {
    use axum::{Json, http::Method, response::IntoResponse};
    let mut old = lattice_relay::testing::Net::new(4, 1);
    let mut new = old.hand_over(&old.charter(0..4, &[], old.validator_set.params().clone()));
    new.signal();
    let own = new.validator_set.at([(1, ("moved:1".into(), "http://moved".into()))].into_iter());
    let (info, (sent, mut posts)) =
        (old.state.change_info(&old.validator_set), tokio::sync::mpsc::unbounded_channel());
    let places = (0..4).map(|at| (at, (String::new(), format!("http://old/{at}"))));
    let client =
        signing::Signing(old.validator_set.at(places), old.keys.clone()).client(move |request| {
            if request.method() == Method::POST {
                _ = sent.send(
                    serde_json::from_slice::<Change>(request.body().unwrap().as_bytes().unwrap())
                        .unwrap(),
                );
            }
            std::future::ready(Json(&info).into_response())
        });
    let signal = new.state.signal(&own).unwrap();
    OverHttp { old: client.clone(), own, doors: Doors::new(client) }.send(signal).await;
    assert_eq!(old.state.check_change(&old.validator_set, &posts.recv().await.unwrap()), Ok(()));
}
