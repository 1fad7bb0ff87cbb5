//! Rules with a large module reach a client on a modest link.

use crate::NETWORK;
use axum::{
    body::{Body, Bytes},
    response::IntoResponse,
};
use futures::{FutureExt, StreamExt, future::join_all, stream};
use lattice_client::{Client, Config};
use lattice_protocol::{Rules, TimedRules};
use lattice_relay::testing::{chain, rules};
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

const PIECE: usize = 1 << 16;

fn large() -> TimedRules {
    TimedRules { rules: Rules { module: vec![0; 4_000_000].into(), ..rules(0) }, cpu_ms: 800 }
}

/// All answers share one link fairly. It counts the requests.
fn on_a_link(mbit: u64) -> (Client, Arc<AtomicUsize>) {
    let json = Bytes::from(serde_json::to_vec(&large()).unwrap());
    let (link, asked) = (Arc::new(Mutex::new(())), Arc::new(AtomicUsize::new(0)));
    let counted = asked.clone();
    let client = NETWORK.bare_client(move |_| {
        counted.fetch_add(1, Relaxed);
        let (json, link) = (json.clone(), link.clone());
        let pieces = stream::iter((0..json.len()).step_by(PIECE)).then(move |at| {
            let (piece, link) = (json.slice(at..json.len().min(at + PIECE)), link.clone());
            async move {
                let _turn = link.lock().await;
                sleep(Duration::from_micros(piece.len() as u64 * 8 / mbit)).await;
                Ok::<_, Infallible>(piece)
            }
        });
        std::future::ready(Body::from_stream(pieces).into_response()).boxed()
    });
    (client, asked)
}

#[tokio::test(start_paused = true)]
async fn large_rules_are_fetched_once_for_all_who_need_them() {
    let ((client, asked), name, hash) = (on_a_link(25), chain(0), large().hash());
    for _ in 0..2 {
        let fetched = join_all((0..3).map(|_| client.timed_rules(&name, 1, hash))).await;
        assert!(fetched.iter().all(|rules| rules.as_ref().is_ok_and(|it| it.hash() == hash)));
        assert_eq!(asked.load(Relaxed), 1, "copies shared the link");
    }
}

#[tokio::test(start_paused = true)]
async fn silent_validators_do_not_get_the_time_of_a_transfer() {
    let client = NETWORK.bare_client(|_| std::future::pending().boxed());
    let began = Instant::now();
    assert!(client.rules(&chain(0), 1, large().hash()).await.is_err());
    assert!(began.elapsed() < Config::default().transfer_time, "{:?}", began.elapsed());
}
