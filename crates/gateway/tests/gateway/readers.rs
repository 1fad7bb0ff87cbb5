//! Bug 230. Readers cost the network, and the gateway's sockets, far less than a question each.

use crate::stand_in::{Validators, until};
use axum::{body::Body, response::IntoResponse};
use futures::future::join_all;
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};
use tokio::sync::watch;

const READERS: usize = 100;

/// Validators hold their answers back until every reader waits, and a post has passed them.
#[tokio::test]
async fn readers_share_their_questions_and_hold_up_no_post() {
    let validators = Validators::start(4).await;
    let (gateway, info) = (validators.gateway().await, validators.chain.lock().clone());
    let (asked, (release, released)) = (Arc::new(AtomicUsize::new(0)), watch::channel(false));
    let count = asked.clone();
    validators.script(move |_, path| {
        let (info, mut released) = (info.clone(), released.clone());
        let late = async move {
            _ = released.wait_for(|&yes| yes).await;
            serde_json::to_vec(&info)
        };
        matches!(path, ["chains", _]).then(|| count.fetch_add(1, Relaxed))?;
        Some(Body::from_stream(futures::stream::once(late)).into_response())
    });
    assert_eq!(gateway.patiently("", "first").await.0, 202);
    let post = async {
        let all_wait = format!("http_seats_taken{{of=\"waits\"}} {READERS}");
        let metrics = || gateway.http.get(format!("{}/metrics", gateway.url)).send();
        until(async || metrics().await.ok()?.text().await.ok()?.find(&all_wait)).await;
        assert_eq!(gateway.post("", "second").await.0, 202);
        release.send_replace(true);
    };
    let reads = join_all((0..READERS).map(|_| gateway.get("/v1/chains/chain-0")));
    assert!(tokio::join!(reads, post).0.iter().all(|answer| answer.0 == 200));
    assert!(asked.load(Relaxed) < READERS / 2, "{asked:?} requests");
}
