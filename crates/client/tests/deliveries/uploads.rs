//! What a hand-in sends, to whom and when.

use crate::network::{Network, ROUND_TRIP, Request};
use axum::{
    body::Body,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use lattice_client::{Client, Code, Config, Draft, wire::HEARTBEAT};
use parking_lot::Mutex;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const BUNDLE_BYTES: usize = 1 << 20;

/// Each piece of a bundle that was sent, in order: to whom, and its length.
type Pieces = Arc<Mutex<Vec<(u16, usize)>>>;

/// Backers take whatever they are sent, a piece each millisecond, and answer after a round trip.
fn recording(network: &Network, answer: fn(u16) -> Response) -> (Client, Pieces) {
    let pieces = Pieces::default();
    let shared = pieces.clone();
    let client = network.client(move |request: Request| {
        let (pieces, to, is_hand_in) = (shared.clone(), request.to, request.path() == ["hand-in"]);
        async move {
            if !is_hand_in {
                return Code::Busy.because("later").into_response();
            }
            let mut body = request.body.into_data_stream();
            tokio::spawn(async move {
                while let Some(Ok(piece)) = body.next().await {
                    pieces.lock().push((to, piece.len()));
                    sleep(Duration::from_millis(1)).await;
                }
            });
            sleep(ROUND_TRIP).await;
            answer(to)
        }
    });
    (client, pieces)
}

fn heartbeats(_: u16) -> Response {
    let beat = async |()| {
        sleep(HEARTBEAT).await;
        Some((Ok::<_, Infallible>("\"working\"\n"), ()))
    };
    Body::from_stream(stream::unfold((), beat)).into_response()
}

async fn deliver_for(client: &Client, draft: &Draft, ms: u64) {
    assert!(timeout(Duration::from_millis(ms), client.deliver(draft, |_| ())).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_refusal_costs_no_upload() {
    let network = Network::new(10, "validators");
    let (client, pieces) = recording(&network, |_| Code::Busy.because("full").into_response());
    deliver_for(&client, &network.draft(network.info.included, BUNDLE_BYTES), 5000).await;
    let pieces = pieces.lock();
    assert!(pieces.len() > 10);
    assert!(pieces.iter().all(|&(_, bytes)| bytes == Config::default().unasked_bytes));
}

#[tokio::test(start_paused = true)]
async fn three_backers_that_agree_are_sent_the_whole_bundle() {
    let network = Network::new(10, "validators");
    let (client, pieces) = recording(&network, heartbeats);
    let draft = network.draft(network.info.included, BUNDLE_BYTES);
    deliver_for(&client, &draft, 500).await;
    let pieces = pieces.lock();
    assert_eq!(pieces.iter().map(|piece| piece.1).sum::<usize>(), 3 * BUNDLE_BYTES);
}

#[tokio::test(start_paused = true)]
async fn backers_that_stalled_one_block_are_not_the_first_choice_for_the_next() {
    let network = Network::new(10, "validators");
    let (client, pieces) = recording(&network, heartbeats);
    let draft = network.draft(network.info.included, 8);
    deliver_for(&client, &draft, 1500).await;
    pieces.lock().clear();
    deliver_for(&client, &draft, 100).await;
    assert_eq!(*pieces.lock(), [(3, 8), (4, 8), (5, 8)]);
}

#[tokio::test(start_paused = true)]
async fn backers_that_accused_a_valid_block_are_not_the_first_choice_for_the_next() {
    let network = Network::new(10, "validators");
    let (client, pieces) = recording(&network, |to| match to {
        0..3 => Code::WrongBundle.because("a lie").into_response(),
        _ => heartbeats(to),
    });
    let draft = network.draft(network.info.included, 8);
    deliver_for(&client, &draft, 200).await;
    pieces.lock().clear();
    deliver_for(&client, &draft, 10).await;
    assert_eq!(*pieces.lock(), [(3, 8), (4, 8), (5, 8)]);
}

#[tokio::test(start_paused = true)]
async fn a_delivery_without_a_fresh_group_fetches_one_at_once() {
    let network = Network::new(10, "validators");
    let (client, pieces) = recording(&network, heartbeats);
    deliver_for(&client, &network.draft(network.info.included, 8), 100).await;
    assert_eq!(pieces.lock().len(), 3);
}
