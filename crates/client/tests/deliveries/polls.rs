//! How many validators are asked, when they are frozen or fail at once.

use crate::network::{Network, Request};
use axum::{Json, response::IntoResponse};
use lattice_client::{Client, Code, Problem, Progress, wire::HandInStep};
use lattice_protocol::Entry;
use parking_lot::Mutex;
use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, timeout};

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

/// Each such poll makes a validator ask all the others about the block.
#[tokio::test(start_paused = true)]
async fn a_block_that_backers_are_too_busy_for_is_polled_rarely_but_for_ever() {
    let (network, polls) = (Network::new(10, "validators"), Arc::new(AtomicUsize::new(0)));
    let counted = polls.clone();
    let client = network.client(move |request: Request| {
        counted.fetch_add((request.path().first() == Some(&"blocks")).into(), Relaxed);
        let busy = Problem { retry_after_ms: Some(500), ..Code::Busy.because("later") };
        async move { busy.into_response() }
    });
    let draft = network.draft(network.info.included, 8);
    assert!(timeout(Duration::from_secs(120), client.deliver(&draft, |_| ())).await.is_err());
    let polls = polls.load(Relaxed);
    assert!((3..10).contains(&polls), "{polls}");
}

/// The drill would otherwise count the time for which the block was refused.
#[tokio::test(start_paused = true)]
async fn acceptance_is_reported_although_the_proof_comes_before_any_certificate() {
    let mut network = Network::new(10, "validators");
    let draft = network.draft(network.info.included, 8);
    let net = &mut network.net;
    net.step(&net.commitments_due());
    let serial = net.state.next_serial();
    net.step(&[Entry::Candidate(Box::new(net.candidate(draft.header.body.clone())))]);
    let applied = net.approve(serial);
    let proof = net.proof(&applied, 0);
    let opens = Instant::now() + Duration::from_secs(20);
    let client = network.client(move |request: Request| {
        let answer = match request.path()[..] {
            ["hand-in"] if Instant::now() >= opens => {
                let included = HandInStep::Declined(Code::AlreadyIncluded.because("by another"));
                (serde_json::to_string(&included).unwrap() + "\n").into_response()
            }
            ["chains", _, ..] if opens.elapsed().as_secs() > 5 => Json(&proof).into_response(),
            _ => Code::Busy.because("later").into_response(),
        };
        async move { answer }
    });
    let accepted = Mutex::new(None);
    let note = |progress| {
        if let Progress::Accepted(at) = progress {
            *accepted.lock() = Some(at);
        }
    };
    timeout(Duration::from_secs(120), client.deliver(&draft, note)).await.unwrap().unwrap();
    assert!(accepted.into_inner().is_some_and(|at| at >= opens));
}
