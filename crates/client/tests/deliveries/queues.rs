//! A chain's queued blocks must not each wait anew for backers who only pretend to work.

use crate::network::{Network, Request};
use axum::{
    Json,
    body::{Body, to_bytes},
    response::IntoResponse,
};
use futures::{StreamExt, future::join_all, stream};
use lattice_client::{
    Code, Progress,
    wire::{HEARTBEAT, HandInStep, NodeStatus},
};
use lattice_protocol::{Candidate, WINDOW};
use parking_lot::Mutex;
use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// One block alone may take four steps of 4 s. A window takes no more, but for its own saving.
const LONGEST: Duration = Duration::from_secs(25);

/// Two backers, and how long they take to save the block with a number, once both have it.
type Pair = ([u16; 2], fn(usize) -> Duration);

/// When the last of a window of blocks is saved. All backers take them and send heartbeats, and
/// only `pairs` do more.
async fn last_saved(pairs: Vec<Pair>) -> Duration {
    let network = Network::new(31, "validators");
    let mut drafts = vec![network.draft(network.info.included, 1)];
    for bytes in 2..=WINDOW as usize {
        drafts.push(network.draft(drafts[bytes - 2].tip(), bytes));
    }
    let saved = drafts.iter().map(|draft| network.net.candidate(draft.header.body.clone()));
    let taken = Mutex::new(BTreeMap::new());
    let shared = Arc::new((Vec::from_iter(saved), taken, pairs, network.net.clone()));
    let client = network.client(move |request: Request| {
        let shared = shared.clone();
        async move {
            if request.path() == ["status"] {
                return Json(NodeStatus { synced: true, ..Default::default() }).into_response();
            }
            if request.path() != ["hand-in"] {
                return Code::Busy.because("later").into_response();
            }
            // A bundle's length is its block's number.
            let (to, number) = (request.to, to_bytes(request.body, 99).await.unwrap().len());
            shared.1.lock().entry((to, number)).or_insert(Instant::now());
            let beats = stream::repeat(()).then(|()| sleep(HEARTBEAT)).map(move |()| {
                let (saved, taken, pairs, net) = &*shared;
                let had = |one| taken.lock().get(&(one, number)).map(Instant::elapsed);
                let is_done = |(pair, time): &&Pair| {
                    pair.contains(&to) && pair.iter().all(|&one| had(one) >= Some(time(number)))
                };
                let step = pairs.iter().find(is_done).map_or(HandInStep::Working, |(pair, _)| {
                    let saved = saved[number - 1].clone();
                    let backings = pair.map(|one| net.backing(one, saved.header.body.id()));
                    HandInStep::Saved(Box::new(Candidate { backings, ..saved }))
                });
                Ok::<_, Infallible>(serde_json::to_string(&step).unwrap() + "\n")
            });
            Body::from_stream(beats).into_response()
        }
    });
    client.prepare(&network.info.name, 1).await.unwrap();
    let (start, times) = (Instant::now(), Mutex::new(Vec::new()));
    let note = |progress| {
        times.lock().extend(matches!(progress, Progress::Stored(_)).then(|| start.elapsed()));
    };
    let all = join_all(drafts.iter().map(|draft| client.deliver(draft, note)));
    timeout(Duration::from_secs(120), all).await.unwrap_err();
    *times.lock().get(drafts.len() - 1).expect("every block is saved")
}

#[tokio::test(start_paused = true)]
async fn eight_idle_backers_in_a_group_of_ten_delay_a_whole_window_only_once() {
    for honest in [[3, 4], [5, 6], [8, 9], [0, 9], [4, 7]] {
        let last = last_saved(vec![(honest, |_| Duration::ZERO)]).await;
        assert!(last < LONGEST, "{honest:?}: {last:?}");
    }
}

/// Three liars are idle, and two more save each block just before it would be overdue again.
#[tokio::test(start_paused = true)]
async fn backers_who_are_always_just_in_time_delay_a_whole_window_only_once() {
    let late = |number: usize| Duration::from_millis(250 * number.min(14) as u64);
    let last = last_saved(vec![([3, 4], late), ([5, 6], |_| Duration::ZERO)]).await;
    assert!(last < LONGEST, "the waits add up: {last:?}");
}

/// Bug 852. Backer 0 gives a certificate after 2.5 s, and the others need 10 s to read a bundle.
#[tokio::test(start_paused = true)]
async fn uploads_to_added_backers_end_once_the_block_is_saved() {
    let network = Network::new(31, "validators");
    let draft = network.draft(network.info.included, 1 << 20);
    let saved = HandInStep::Saved(Box::new(network.net.candidate(draft.header.body.clone())));
    let saved = serde_json::to_string(&saved).unwrap() + "\n";
    let is_whole = Arc::new(Mutex::new(BTreeMap::new()));
    let shared = (is_whole.clone(), saved);
    let client = network.client(move |request: Request| {
        let (is_whole, saved) = shared.clone();
        async move {
            if request.path() != ["hand-in"] || request.is_ask {
                return ().into_response();
            }
            if request.to == 0 {
                sleep(Duration::from_millis(2500)).await;
                return saved.into_response();
            }
            tokio::spawn(async move {
                sleep(Duration::from_secs(10)).await;
                let bundle = to_bytes(request.body, usize::MAX).await;
                is_whole.lock().insert(request.to, bundle.is_ok());
            });
            std::future::pending().await
        }
    });
    timeout(Duration::from_secs(13), client.deliver(&draft, |_| ())).await.unwrap_err();
    let is_whole = Vec::from_iter(is_whole.lock().clone());
    assert_eq!(is_whole[..4], [(1, true), (2, true), (3, false), (4, false)]);
}
