//! R17: this epoch tells the last one's validators that they may end.
//!
//! They mostly [find that out themselves](crate::retirement). This is for those that can call nobody,
//! and those that were down since before their closing. They may start at any time, so it never ends.

use super::Api;
use axum::{Json, body::Body, extract::State, http::StatusCode};
use futures::{StreamExt, stream};
use lattice_client::{Client, blocking};
use lattice_http::{
    Code, Problem,
    server::{Caller, receive},
};
use lattice_protocol::{Discharge, Signed, Waiver};
use std::{
    future::ready,
    sync::{Arc, Weak},
    time::Duration,
};

/// Room for an exchange of the most validators, and for their waivers.
const MOST_BYTES: usize = 1024 * lattice_protocol::MAX_VALIDATORS;
const FIRST_PAUSE: Duration = Duration::from_secs(2);
/// About so many validators look for old ones in each round.
const SENDERS: usize = 4;
const AT_ONCE: usize = 32;

/// This validator's signed word that it needs nothing more of the last epoch.
#[utoipa::path(get, path = "/v1/change/waiver",
    responses((status = 200, description = "Null until that is so", body = Option<Object>)))]
pub async fn waiver(State(api): State<Arc<Api>>) -> Json<Option<Signed<Waiver>>> {
    Json((api.predecessor.has_retired() && api.has_inherited()).then(|| api.validator.waiver()))
}

/// Takes the next epoch's word that this one may retire.
#[utoipa::path(post, path = "/v1/change/discharge", request_body = Object,
    responses((status = 202, description = "This validator will end by itself")))]
pub async fn discharge(State(api): State<Arc<Api>>, body: Body) -> Result<StatusCode, Problem> {
    let waiting = api.limits.waits.take(1)?;
    let (json, upload) = receive(&api.limits, body, MOST_BYTES).await?;
    let turn = waiting.hold(upload.hold(api.checking.wait(Caller::current()))).await??;
    let (own, data) = (api.validator.validator_set().clone(), api.data.clone());
    blocking(move || {
        let _turn = turn;
        let discharge: Discharge =
            serde_json::from_slice(&json).map_err(|why| Code::BadRequest.because(why))?;
        if !discharge.is_for(&own) {
            return Err(Code::BadSignature.because("no quorum of the next epoch has signed that"));
        }
        let noted =
            data.map_or(Ok(()), |data| crate::retirement::note_discharge(&data, own.hash()));
        noted.map(|()| StatusCode::ACCEPTED).map_err(|error| Code::Unavailable.because(error))
    })
    .await
}

pub async fn run(api: Weak<Api>, old: Client, peers: Client) {
    let mut pause = FIRST_PAUSE;
    while let Some(api) = api.upgrade() {
        let (own, state) = (peers.validator_set(), api.validator.state());
        let link = api.predecessor.has_retired().then(|| own.links_with(state.closing()).pop());
        let longest = crate::retirement::linger(&api.validator);
        drop((api, state));
        if let Some(link) = link.flatten() {
            pause = (2 * pause).min(longest);
            if rand::random_range(0..own.thresholds().size()) < SENDERS {
                tell(&old, &peers, Discharge { link, waivers: Vec::new() }).await;
            }
        }
        tokio::time::sleep(pause).await;
    }
}

async fn tell(old: &Client, peers: &Client, mut discharge: Discharge) {
    let everybody = |epoch: &Client| stream::iter(epoch.validator_set().thresholds().indices());
    let is_up = |at| async move { old.status(at).await.is_ok().then_some(at) };
    let running: Vec<_> =
        everybody(old).map(is_up).buffer_unordered(AT_ONCE).filter_map(ready).collect().await;
    if running.is_empty() {
        return;
    }
    let waiver = |at| async move {
        let waiver: Option<Signed<Waiver>> = peers.get(at, "/v1/change/waiver").await.ok()?;
        waiver.filter(|it| it.body.validator == at && it.check(peers.validator_set()).is_ok())
    };
    let quorum = peers.validator_set().thresholds().quorum();
    let waivers = everybody(peers).map(waiver).buffer_unordered(AT_ONCE).filter_map(ready);
    discharge.waivers = waivers.take(quorum).collect().await;
    discharge.waivers.sort_by_key(|it| it.body.validator);
    if discharge.waivers.len() == quorum {
        let post = |at| old.post(at, "/v1/change/discharge", &discharge);
        stream::iter(running).map(post).buffer_unordered(AT_ONCE).count().await;
    }
}

#[cfg(test)]
#[test]
fn only_a_quorum_of_the_true_successor_discharges_an_epoch() {
    let mut old = lattice_relay::testing::Net::new(4, 1);
    let new = old.hand_over(&old.charter(0..4, &[], old.validator_set.params().clone()));
    let by = |net: &lattice_relay::testing::Net, signers: &[u16]| Discharge {
        link: new.validator_set.links_with(new.state.closing()).pop().unwrap(),
        waivers: Vec::from_iter(signers.iter().map(|&validator| {
            Signed::new(&net.validator_set, &net.identity(validator), Waiver { validator })
        })),
    };
    let sound = by(&new, &[0, 1, 3]);
    assert!(sound.is_for(&old.validator_set) && !sound.is_for(&new.validator_set));
    let (mut unclosed, mut numberless) = (sound.clone(), sound);
    (unclosed.link.closing, numberless.link.epoch) = (None, 0);
    for forged in
        [by(&new, &[0, 1]), by(&new, &[0, 1, 1]), by(&old, &[0, 1, 3]), unclosed, numberless]
    {
        assert!(!forged.is_for(&old.validator_set), "{forged:?}");
    }
}
