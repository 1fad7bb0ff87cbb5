//! How many validators are asked, when they are frozen or fail at once.

use crate::network::{Network, Request};
use axum::response::IntoResponse;
use lattice_client::{Client, Code};
use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::timeout;

/// A client that counts its reads of blocks. Validators are frozen, or else refuse at once.
fn counting(network: &Network, are_frozen: bool) -> (Client, Arc<AtomicUsize>) {
    let polls = Arc::new(AtomicUsize::new(0));
    let counted = polls.clone();
    let client = network.client(move |request: Request| {
        let is_poll = request.path().first() == Some(&"blocks");
        assert!(counted.fetch_add(is_poll.into(), Relaxed) < 1000, "it spins");
        async move {
            if are_frozen {
                pending::<()>().await;
            }
            Code::Busy.because("later").into_response()
        }
    });
    (client, polls)
}

async fn polls_in_ten_seconds(are_frozen: bool) -> usize {
    let network = Network::new(10, "validators");
    let (client, polls) = counting(&network, are_frozen);
    let watch = client.wait_ruling(network.info.included.id);
    assert!(timeout(Duration::from_secs(10), watch).await.is_err());
    polls.load(Relaxed)
}

#[tokio::test(start_paused = true)]
async fn one_watcher_soon_moves_on_from_a_frozen_validator() {
    assert!(polls_in_ten_seconds(true).await >= 7);
}

#[tokio::test(start_paused = true)]
async fn polls_that_fail_at_once_are_repeated_only_a_few_times_a_second() {
    assert!((50..70).contains(&polls_in_ten_seconds(false).await));
}

#[tokio::test(start_paused = true)]
async fn a_block_behind_one_that_is_stuck_holds_no_polls() {
    let network = Network::new(10, "validators");
    let (client, polls) = counting(&network, true);
    let parent = network.draft(network.info.included, 8);
    let child = network.draft(parent.header.body.tip(), 8);
    let both =
        futures::future::join(client.deliver(&parent, |_| ()), client.deliver(&child, |_| ()));
    assert!(timeout(Duration::from_secs(3), both).await.is_err());
    assert_eq!(polls.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn a_query_goes_on_to_others_when_those_who_were_asked_are_frozen() {
    let (client, asked) = counting(&Network::new(10, "validators"), true);
    let ask = async |_| if asked.fetch_add(1, Relaxed) < 3 { pending().await } else { Ok(()) };
    assert!(timeout(Duration::from_secs(2), client.agreed(1, ask)).await.is_ok());
}
