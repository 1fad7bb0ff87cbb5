//! What keeps a hand-in's connection warm, and when nothing should.

use crate::network::{Network, ROUND_TRIP, Request};
use axum::{
    Json, Router,
    body::Body,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use lattice_client::{
    Client, Code, Config,
    wire::{DIRECT, HandInStep},
};
use lattice_http::server::serve_over;
use lattice_relay::testing::chain;
use parking_lot::Mutex;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    net::TcpListener,
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

const BUNDLE_BYTES: usize = 1 << 20;

/// What one request to a backer has carried so far.
#[derive(Clone, Default, Debug)]
struct Seen {
    to: u16,
    is_ahead: bool,
    /// Zeros before the block, and the bytes from its first on.
    padding: usize,
    rest: usize,
    longest_gap: Duration,
    has_ended: bool,
}

/// With the line that says that the block of `hand_in` is saved.
#[derive(Clone)]
struct Backers(Arc<Mutex<Vec<Seen>>>, String);

impl Backers {
    fn of(network: &Network) -> Self {
        let header = network.draft(network.info.included, BUNDLE_BYTES).header.body;
        let step = HandInStep::Saved(Box::new(network.net.candidate(header)));
        Self(Arc::default(), serde_json::to_string(&step).unwrap() + "\n")
    }

    fn seen(&self) -> Vec<Seen> {
        self.0.lock().clone()
    }

    /// Reads a piece each `pause`. It refuses a block at its first byte, or saves it after its last.
    async fn answer(self, request: Request, pause: Duration, refuses: bool) -> Response {
        if request.path().first() != Some(&"hand-in") {
            return direct_but_busy(&request);
        }
        let (to, is_ahead) = (request.to, request.path() == ["hand-in", "ahead"]);
        let (index, line) = (self.0.lock().len(), self.1.clone());
        self.0.lock().push(Seen { to, is_ahead, ..Seen::default() });
        let [(began, has_begun), (arrived, has_arrived)] =
            [(); 2].map(|()| oneshot::channel::<()>());
        let (mut began, mut arrived) = (is_ahead.then_some(began), Some(arrived));
        tokio::spawn(async move {
            let (mut body, mut last) = (request.body.into_data_stream(), Instant::now());
            while let Some(Ok(piece)) = body.next().await {
                {
                    let seen = &mut self.0.lock()[index];
                    let is_padding = |byte: &&u8| is_ahead && seen.rest == 0 && **byte == 0;
                    let zeros = piece.iter().take_while(is_padding).count();
                    (seen.padding, seen.rest) =
                        (seen.padding + zeros, seen.rest + piece.len() - zeros);
                    seen.longest_gap = seen.longest_gap.max(last.elapsed());
                    began.take_if(|_| seen.rest > 0);
                    arrived.take_if(|_| seen.rest >= BUNDLE_BYTES);
                }
                last = Instant::now();
                sleep(pause).await;
            }
            self.0.lock()[index].has_ended = true;
        });
        let _ = has_begun.await;
        if refuses {
            return Code::Busy.because("full").into_response();
        }
        let saved = async {
            let _ = has_arrived.await;
            sleep(Duration::from_millis(500)).await;
            Ok::<_, Infallible>(line)
        };
        Body::from_stream(stream::once(saved)).into_response()
    }
}

fn direct_but_busy(request: &Request) -> Response {
    match request.path[..] {
        [] => [("connection", DIRECT)].into_response(),
        _ => Code::Busy.because("later").into_response(),
    }
}

async fn prepared(bundle_bytes: usize, pause_ms: u64, refuses: bool) -> (Network, Client, Backers) {
    let network = Network::new(16, "validators");
    let backers = Backers::of(&network);
    let (shared, pause) = (backers.clone(), Duration::from_millis(pause_ms));
    let client = network.client(move |request| shared.clone().answer(request, pause, refuses));
    client.prepare(&chain(0), bundle_bytes).await.unwrap();
    (network, client, backers)
}

async fn hand_in(network: &Network, client: &Client, to: u16) -> bool {
    let draft = network.draft(network.info.included, BUNDLE_BYTES);
    client.hand_in(to, &draft.header, &[0, 1, 2], draft.bundle).await.is_ok()
}

async fn until(is_so: impl Fn() -> bool) {
    let poll = async {
        while !is_so() {
            sleep(ROUND_TRIP).await;
        }
    };
    timeout(Duration::from_secs(60), poll).await.expect("it never came about");
}

#[tokio::test]
async fn on_real_sockets_a_block_takes_the_padded_request_and_opens_no_connection() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let network = Network::new(16, &listener.local_addr().unwrap().to_string());
    let (backers, connections) = (Backers::of(&network), Arc::new(Mutex::new(0)));
    let (shared, info, count) = (backers.clone(), network.info.clone(), connections.clone());
    let answer = async move |request: axum::extract::Request| {
        let (head, body) = request.into_parts();
        let request = Request::new(head.uri.path(), body);
        if request.path().first() != Some(&"chains") {
            return shared.answer(request, Duration::ZERO, false).await;
        }
        sleep(ROUND_TRIP).await;
        Json(info).into_response()
    };
    let counted = move |stream| (*count.lock() += 1, stream).1;
    let routes = crate::signing::Signing::of(&network.net).routes(Router::new().fallback(answer));
    tokio::spawn(serve_over(counted, listener, routes));
    let client = Client::new(network.validator_set.clone());
    client.prepare(&chain(0), BUNDLE_BYTES).await.unwrap();
    let is_warm = |seen: &&Seen| seen.padding > BUNDLE_BYTES + 2;
    until(|| backers.seen().iter().filter(is_warm).count() == 3).await;

    let opened = *connections.lock();
    assert!(hand_in(&network, &client, 1).await);
    until(|| backers.seen().get(3).is_some_and(|next| next.padding > 0)).await;
    let seen = backers.seen();
    assert!(seen[..3].iter().all(|seen| (seen.rest > BUNDLE_BYTES) == (seen.to == 1)), "{seen:?}");
    assert!(seen[3].is_ahead && seen[3].padding < 1000, "{seen:?}");
    assert_eq!(*connections.lock(), opened);
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_never_idle_for_200_ms_until_its_chain_has_gone_quiet() {
    let (network, client, backers) = prepared(BUNDLE_BYTES, 0, false).await;
    sleep(Duration::from_secs(5)).await;
    assert!(hand_in(&network, &client, 0).await);
    sleep(Config::default().warm_time * 2).await;
    let seen = backers.seen();
    assert_eq!(seen.len(), 4);
    assert!(
        seen.iter().all(|seen| seen.longest_gap.as_millis() < 200 && seen.has_ended),
        "{seen:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn small_bundles_and_near_backers_get_no_padding() {
    let (_network, _client, backers) = prepared(50_000, 0, false).await;
    sleep(Duration::from_secs(5)).await;
    assert!(backers.seen().is_empty());
    assert!(!Config::default().is_worth_warming(BUNDLE_BYTES, Duration::from_millis(2)));
}

#[tokio::test(start_paused = true)]
async fn on_a_thin_link_all_padding_stops_for_a_hand_in() {
    let (network, client, backers) = prepared(BUNDLE_BYTES, 20, false).await;
    sleep(Duration::from_millis(210)).await;
    let before = backers.seen();
    assert!(hand_in(&network, &client, 0).await);
    assert_eq!(before.len(), 3);
    for (before, after) in before.iter().zip(backers.seen()) {
        assert!(before.padding > 0 && after.padding < before.padding + 100, "{before:?} {after:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_refusal_a_backer_is_sent_nothing_unasked() {
    let (network, client, backers) = prepared(BUNDLE_BYTES, 0, true).await;
    for _ in 0..10 {
        sleep(Duration::from_secs(4)).await;
        assert!(!hand_in(&network, &client, 0).await);
    }
    let later = &backers.seen()[3..];
    assert_eq!(later.len(), 9);
    assert!(
        later.iter().all(|seen| !seen.is_ahead && seen.rest <= Config::default().unasked_bytes)
    );
}

#[tokio::test(start_paused = true)]
async fn a_block_whose_open_request_breaks_goes_the_usual_way_at_once() {
    let network = Network::new(16, "validators");
    let backers = Backers::of(&network);
    let shared = backers.clone();
    let client = network.client(move |request: Request| {
        let (is_ahead, shared) = (request.path() == ["hand-in", "ahead"], shared.clone());
        async move {
            let response = shared.answer(request, Duration::ZERO, false).await;
            if is_ahead {
                std::panic::resume_unwind(Box::new("the connection breaks"))
            } else {
                response
            }
        }
    });
    client.prepare(&chain(0), BUNDLE_BYTES).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert!(hand_in(&network, &client, 0).await);
    assert!(!backers.seen()[3].is_ahead);
}

#[tokio::test(start_paused = true)]
async fn the_last_group_takes_a_block_while_the_next_is_being_padded() {
    let network = Network::new(16, "validators");
    let backers = Backers::of(&network);
    let (shared, info) = (backers.clone(), Arc::new(Mutex::new(network.info.clone())));
    let (told, pause) = (info.clone(), Duration::from_millis(20));
    let client = network.client_told(
        move || told.lock().clone(),
        move |request| shared.clone().answer(request, pause, false),
    );
    client.prepare(&chain(0), BUNDLE_BYTES).await.unwrap();
    until(|| backers.seen().iter().filter(|seen| seen.padding > BUNDLE_BYTES).count() == 3).await;
    info.lock().backers = (5..10).collect();
    info.lock().spare_backers = (0..5).collect();
    client.prepare(&chain(0), BUNDLE_BYTES).await.unwrap();
    until(|| backers.seen().iter().any(|seen| seen.to == 5)).await;

    let draft = network.draft(network.info.included, 8);
    assert!(timeout(Duration::from_millis(200), client.deliver(&draft, |_| ())).await.is_err());
    let handed = backers.seen().into_iter().filter(|seen| seen.rest > 0);
    assert_eq!(Vec::from_iter(handed.map(|seen| seen.to)), [0, 1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_backer_that_refuses_padding_is_left_alone_for_a_while() {
    let (network, requests) = (Network::new(16, "validators"), Arc::new(Mutex::new(0)));
    let counted = requests.clone();
    let client = network.client(move |request: Request| {
        *counted.lock() += usize::from(request.path() == ["hand-in", "ahead"]);
        async move { direct_but_busy(&request) }
    });
    client.prepare(&chain(0), BUNDLE_BYTES).await.unwrap();
    sleep(Config::default().warm_rest_time).await;
    assert_eq!(*requests.lock(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_warm_chains_group_is_fetched_without_a_delivery() {
    let network = Network::new(16, "validators");
    let backers = Backers::of(&network);
    let shared = backers.clone();
    let client =
        network.client(move |request| shared.clone().answer(request, Duration::ZERO, false));
    // It is dropped before it has learnt the group.
    let draft = network.draft(network.info.included, BUNDLE_BYTES);
    assert!(timeout(ROUND_TRIP / 2, client.deliver(&draft, |_| ())).await.is_err());
    until(|| backers.seen().iter().any(|seen| seen.is_ahead)).await;
}

#[tokio::test(start_paused = true)]
async fn every_block_of_a_fast_chain_finds_a_warm_request_although_its_hand_ins_overlap() {
    let network = Network::new(10, "validators");
    let (backers, mut info) = (Backers::of(&network), network.info.clone());
    info.interval_ms = 250;
    let shared = backers.clone();
    let client = network.client_told(
        move || info.clone(),
        move |request| shared.clone().answer(request, Duration::ZERO, false),
    );
    client.prepare(&chain(0), BUNDLE_BYTES).await.unwrap();
    let block = async |number: u64| {
        sleep(Duration::from_millis(2000 + 250 * number)).await;
        assert!(hand_in(&network, &client, 0).await);
    };
    futures::future::join_all((0..12).map(block)).await;
    let seen = Vec::from_iter(backers.seen().into_iter().filter(|seen| seen.to == 0));
    assert!(seen.iter().all(|seen| seen.is_ahead), "{seen:?}");
    assert_eq!(seen.iter().filter(|seen| seen.padding >= BUNDLE_BYTES).count(), 3);
}
