//! How many validators are asked, when they are frozen or fail at once.

use crate::network::{Network, Request};
use axum::{Json, response::IntoResponse};
use futures::FutureExt;
use lattice_client::{
    Client, Code, Draft, Problem, Progress,
    wire::{HandInStep, SIGNED_HEADER},
};
use lattice_protocol::{Entry, encode};
use parking_lot::Mutex;
use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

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

/// Bug 4680. Validators save every block and hold every poll, and nothing ends.
#[tokio::test(start_paused = true)]
async fn a_backlog_of_saved_blocks_gets_only_a_few_polls() {
    let network = Network::new(10, "validators");
    let first = network.draft(network.info.included, 8);
    let line = std::iter::successors(Some(first), |it| Some(network.draft(it.tip(), 8)));
    let drafts = Vec::from_iter(line.take(20));
    let saved = Vec::from_iter(drafts.iter().map(|it| {
        let saved = HandInStep::Saved(Box::new(network.net.candidate(it.header.body.clone())));
        (hex::encode(encode(&it.header)), serde_json::to_string(&saved).unwrap() + "\n")
    }));
    let polls = Arc::new(Mutex::new(Vec::new()));
    let (noted, began) = (polls.clone(), Instant::now());
    let client = network.client(move |request: Request| {
        let wait_ms = request.query.split_once("wait_ms=").map_or(0, |it| it.1.parse().unwrap());
        let answer = match request.path()[..] {
            ["hand-in"] => {
                let own = saved.iter().find(|it| request.headers[SIGNED_HEADER] == it.0);
                own.unwrap().1.clone().into_response()
            }
            ["blocks", id, ..] => {
                noted.lock().extend((wait_ms > 0).then(|| (id.to_owned(), began.elapsed())));
                Code::NotFinal.because("yet").into_response()
            }
            _ => Code::Busy.because("later").into_response(),
        };
        sleep(Duration::from_millis(wait_ms)).map(|()| answer)
    });
    // Each delivery is given up after a minute, which its children take for its end.
    let deliver = async |(nth, draft)| {
        sleep(Duration::from_millis(1500) * nth).await;
        timeout(Duration::from_secs(60), client.deliver(draft, |_| ())).await.unwrap_err()
    };
    futures::future::join_all((0..).zip(&drafts).map(deliver)).await;
    let before = |draft: &Draft, end_s| {
        let is_its = |it: &&(String, Duration)| it.0 == draft.id().to_string();
        polls.lock().iter().filter(is_its).filter(|it| it.1.as_secs() < end_s).count()
    };
    for (nth, draft) in drafts.iter().enumerate() {
        let early = before(draft, 60);
        assert!(if nth < 3 { (20..70).contains(&early) } else { early == 0 }, "{nth}: {early}");
        assert!(before(draft, 100) >= 5, "block {nth} never came to the front");
    }
}

/// Bug 4680.
#[tokio::test(start_paused = true)]
async fn a_chains_deliveries_share_their_questions_to_slow_validators() {
    let (network, asked) = (Network::new(10, "validators"), Arc::new(Mutex::new([0, 0])));
    let (counted, info) = (asked.clone(), network.info.clone());
    let client = network.bare_client(move |request| {
        match request.path()[..] {
            ["chains", _] => counted.lock()[0] += 1,
            ["chains", _, "proof"] => counted.lock()[1] += 1,
            _ => {}
        }
        let answer = Json(&info).into_response();
        let delay = if request.path().len() == 2 { 3500 } else { 60_000 };
        sleep(Duration::from_millis(delay)).map(|()| answer).boxed()
    });
    let deliver = async |nth| {
        sleep(Duration::from_millis(100) * nth).await;
        client.deliver(&network.draft(network.info.included, 8 + nth as usize), |_| ()).await
    };
    let all = futures::future::join_all((0..20).map(deliver));
    assert!(timeout(Duration::from_millis(3900), all).await.is_err());
    let [groups, grants] = *asked.lock();
    assert!(groups == 10 && (1..=3).contains(&grants), "{groups}, {grants}");
}
