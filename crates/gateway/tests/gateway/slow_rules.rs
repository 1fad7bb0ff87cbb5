//! A post without a head, while the chain's rules are slow to come. Bug 157.

use crate::stand_in::{Validators, until};
use axum::{body::Body, response::IntoResponse};
use lattice_relay::testing::rules;
use tokio::sync::watch;

#[tokio::test]
async fn rules_that_are_slow_to_come_hold_up_no_other_post_and_are_not_given_up() {
    let (validators, mut new) = (Validators::start(4).await, rules(0));
    new.limits.fuel -= 1;
    let new = lattice_protocol::TimedRules { rules: new, cpu_ms: 800 };
    validators.chain.lock().rules = new.hash();
    let (release, json) = (watch::Sender::new(false), serde_json::to_vec(&new).unwrap());
    let gate = release.clone();
    // Each answer begins, and ends only once it is released.
    validators.script(move |_, path| {
        let (mut gate, json) =
            (path.ends_with(&["rules"]).then(|| gate.subscribe())?, json.clone());
        let body = async move { gate.wait_for(|&is_open| is_open).await.map(|_| json) };
        Some(Body::from_stream(futures::stream::once(body)).into_response())
    });
    let gateway = validators.gateway().await;
    let headless = async || gateway.post_as_is("", "\0\0\0\0\0\0\0\0").await;
    // A post is answered only when it has let go of its turn.
    until(async || {
        let (status, body) = headless().await;
        assert_eq!(status, 503, "{body}");
        body["detail"].to_string().contains("still fetching").then_some(())
    })
    .await;
    assert_eq!(gateway.patiently("", "another").await.0, 202);
    assert!(release.receiver_count() > 0, "the fetch has ended");
    release.send_replace(true);
    let (status, body) =
        until(async || Some(headless().await).filter(|answer| answer.0 != 503)).await;
    assert_eq!(status, 202, "{body}");
}
