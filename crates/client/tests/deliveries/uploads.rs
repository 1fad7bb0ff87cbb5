//! What a hand-in sends, to whom and when.

use crate::network::{Network, ROUND_TRIP, Request};
use axum::{
    body::{Body, to_bytes},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use lattice_client::{
    Client, Code, Draft, Progress,
    wire::{ASK_BYTES, HEARTBEAT},
};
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
    let network = Network::new(16, "validators");
    let (client, pieces) = recording(&network, |_| Code::Busy.because("full").into_response());
    deliver_for(&client, &network.draft(network.info.included, BUNDLE_BYTES), 5000).await;
    let pieces = pieces.lock();
    assert!(pieces.len() > 10);
    assert!(pieces.iter().all(|&(_, bytes)| bytes == ASK_BYTES));
}

#[tokio::test(start_paused = true)]
async fn three_backers_that_agree_are_sent_the_whole_bundle() {
    let network = Network::new(16, "validators");
    let (client, pieces) = recording(&network, heartbeats);
    let draft = network.draft(network.info.included, BUNDLE_BYTES);
    deliver_for(&client, &draft, 500).await;
    let pieces = pieces.lock();
    assert_eq!(pieces.iter().map(|piece| piece.1).sum::<usize>(), 3 * (ASK_BYTES + BUNDLE_BYTES));
}

#[tokio::test(start_paused = true)]
async fn among_thirteen_a_first_block_goes_to_the_five_backers_that_make_a_certificate() {
    let network = Network::new(13, "validators");
    let (client, pieces) = recording(&network, heartbeats);
    deliver_for(&client, &network.draft(network.info.included, 8), 100).await;
    assert_eq!(pieces.lock().len(), 5);
}

#[tokio::test(start_paused = true)]
async fn backers_that_stalled_one_block_are_not_the_first_choice_for_the_next() {
    let network = Network::new(16, "validators");
    let (client, pieces) = recording(&network, heartbeats);
    let draft = network.draft(network.info.included, 8);
    deliver_for(&client, &draft, 1500).await;
    pieces.lock().clear();
    deliver_for(&client, &draft, 100).await;
    assert_eq!(*pieces.lock(), [(3, 8), (4, 8), (5, 8)]);
}

#[tokio::test(start_paused = true)]
async fn backers_that_accused_a_valid_block_are_not_the_first_choice_for_the_next() {
    let network = Network::new(16, "validators");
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
    let network = Network::new(16, "validators");
    let (client, pieces) = recording(&network, heartbeats);
    deliver_for(&client, &network.draft(network.info.included, 8), 100).await;
    assert_eq!(pieces.lock().len(), 3);
}

/// Bug 247. Whom a block is sent to within `ms`, if uploads are slow and only whole requests are
/// answered.
async fn sent_to(ms: u64, is_alive: bool) -> Vec<u16> {
    let (network, sent) = (Network::new(16, "validators"), Arc::new(Mutex::new(Vec::new())));
    let noted = sent.clone();
    let client = network.client(move |request: Request| {
        let (is_health, is_ask) = (request.path.is_empty(), request.is_ask);
        noted.lock().extend((request.path() == ["hand-in"] && !is_ask).then_some(request.to));
        async move {
            _ = to_bytes(request.body, BUNDLE_BYTES).await;
            sleep(if is_ask || is_health && is_alive {
                ROUND_TRIP
            } else {
                Duration::from_secs(60)
            })
            .await;
            StatusCode::NO_CONTENT.into_response()
        }
    });
    deliver_for(&client, &network.draft(network.info.included, BUNDLE_BYTES), ms).await;
    sent.lock().clone()
}

#[tokio::test(start_paused = true)]
async fn a_backer_is_replaced_during_a_slow_upload_only_if_it_is_frozen() {
    // After that time the block is overdue, and others are brought in anyway.
    assert_eq!(sent_to(1100, true).await, [0, 1, 2]);
    assert_eq!(sent_to(1100, false).await, [0, 1, 2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn proxies_end_no_delivery_and_are_blamed_if_they_leave_no_two_backers_and_are_not_all_liars()
{
    for (validators, limited, are_blamed) in
        [(10, 9, true), (10, 8, false), (31, 10, false), (100, 34, true), (100, 33, false)]
    {
        let network = Network::new(validators, "validators");
        let client = network.client(move |request: Request| async move {
            match request.path() == ["hand-in"] && request.to < limited {
                true => StatusCode::PAYLOAD_TOO_LARGE.into_response(),
                false => Code::Busy.because("later").into_response(),
            }
        });
        let draft = network.draft(network.info.included, 8);
        let is_told = Mutex::new(false);
        let note = |progress| {
            *is_told.lock() |= matches!(progress, Progress::TurnedAway(why) if why.contains("413"));
        };
        let ending = timeout(Duration::from_secs(3), client.deliver(&draft, note)).await;
        assert_eq!(
            (ending.is_ok(), *is_told.lock()),
            (false, are_blamed),
            "{limited} of {validators}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_stops_if_the_backer_refuses_after_all() {
    let (network, bodies) = (Network::new(16, "validators"), Arc::new(Mutex::new(Vec::new())));
    let unread = bodies.clone();
    let client = network.client(move |Request { is_ask, body, .. }| {
        unread.lock().push(body);
        async move { is_ask.then_some(()).ok_or(Code::Busy.because("full")).into_response() }
    });
    let draft = network.draft(network.info.included, BUNDLE_BYTES);
    client.hand_in(0, &draft.header, &[0], draft.bundle).await.unwrap_err();
    let sent = bodies.lock().remove(1);
    assert!(to_bytes(sent, BUNDLE_BYTES).await.is_err());
}
