//! Answers that never end take little memory, however many are open.

use crate::{LIARS, NETWORK, among_liars};
use axum::{
    Json,
    body::{Body, Bytes},
    response::{IntoResponse, Response},
};
use futures::{StreamExt, future::join_all, stream};
use lattice_client::Code;
use lattice_protocol::Entry;
use lattice_relay::testing::chain;
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::timeout;

static PIECE: [u8; 1 << 14] = [b' '; 1 << 14];

/// Just under 16 MiB, and then silence. It counts the bytes that the client takes.
fn unfinished(taken: &Arc<AtomicUsize>) -> Response {
    let taken = taken.clone();
    let pieces = stream::iter(0..1023).map(move |_| {
        taken.fetch_add(PIECE.len(), Relaxed);
        Ok::<_, Infallible>(Bytes::from_static(&PIECE))
    });
    Body::from_stream(pieces.chain(stream::pending())).into_response()
}

#[tokio::test(start_paused = true)]
async fn liars_park_little_in_a_client() {
    // One liar with many polls, many liars with one, and many liars with short answers.
    for (liars, each, is_proof, most_mib) in
        [(1, 40, true, 20), (40, 1, true, 110), (40, 1, false, 8)]
    {
        let taken = Arc::new(AtomicUsize::new(0));
        let counted = taken.clone();
        let busy = |_, _: &[&str]| Code::Busy.because("later").into_response();
        let client = &among_liars(move |_, _| unfinished(&counted), busy);
        let ask = |at| async move {
            if is_proof {
                _ = client.ruling_at(at, NETWORK.info.included.id, Duration::from_secs(4)).await;
            } else {
                _ = client.status(at).await;
                _ = client.chain_at(at, &chain(0)).await;
            }
        };
        let all = (0..liars).flat_map(|at| std::iter::repeat_n(at, each)).map(ask);
        _ = timeout(Duration::from_secs(1), join_all(all)).await;
        let mib = taken.load(Relaxed) >> 20;
        assert!(mib <= most_mib, "{liars} liars, asked {each} times each, parked {mib} MiB");
    }
}

#[tokio::test(start_paused = true)]
async fn long_proofs_are_still_read() {
    let (header, mut net) =
        (NETWORK.draft(NETWORK.info.included, 8).header.body, NETWORK.net.clone());
    net.step(&net.commitments_due());
    net.step(&[Entry::Candidate(Box::new(net.candidate(header.clone())))]);
    let ruled = net.approve(0);
    let padded = serde_json::to_string(&net.proof(&ruled, 0)).unwrap() + &" ".repeat(2 << 20);
    let client =
        among_liars(|_, _| Json(()).into_response(), move |_, _| padded.clone().into_response());
    let asked = (0..12).map(|turn| client.ruling_at(LIARS + turn % 6, header.id(), Duration::ZERO));
    assert!(join_all(asked).await.iter().all(Result::is_ok));
}
