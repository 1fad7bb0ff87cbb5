//! What a gateway says of itself.

use crate::stand_in::{Validators, until};
use axum::response::IntoResponse;
use lattice_client::{Code, wire::ChainInfo};
use std::time::Instant;

/// Bug 242.
#[tokio::test]
async fn it_is_not_ready_while_the_chains_terms_refuse_every_post() {
    let validators = Validators::start(4).await;
    let (gateway, usual) = (validators.gateway().await, validators.chain.lock().clone());
    let retired = ChainInfo { producers: Vec::new(), ..usual.clone() };
    let suspended = ChainInfo { suspended: true, ..usual.clone() };
    for (round, (terms, why)) in (0..).zip([(retired, "not a producer"), (suspended, "suspended")])
    {
        *validators.chain.lock() = ChainInfo { sequence: 2 * round, ..usual.clone() };
        until(async || (gateway.get("/readyz").await.0 == 200).then_some(())).await;
        *validators.chain.lock() = ChainInfo { sequence: 2 * round + 1, ..terms };
        assert_eq!(gateway.patiently("", "one").await.0, 403);
        let (status, body) = gateway.get("/readyz").await;
        assert!(status == 503 && body["detail"].to_string().contains(why), "{status} {body}");
    }
}

/// Bug 243. These validators take no block, and say that nothing waits.
#[tokio::test]
async fn its_status_counts_the_wait_of_its_own_queue() {
    let validators = Validators::start(4).await;
    let gateway = validators.gateway().await;
    gateway.patiently("", "one").await;
    let accepted = Instant::now();
    gateway.patiently("", "two").await;
    let (_, third) = gateway.patiently("", "three").await;
    let least_s = accepted.elapsed().as_secs_f64();
    let (_, status) = gateway.get("/v1/status").await;
    assert!(status["waiting_s"].as_f64() >= Some(least_s), "{status}");
    assert_eq!(status["queue"], serde_json::json!({"blocks": 3, "interval_ms": 6000, "burst": 16}));
    let words = third["waiting_for"].to_string();
    assert!(words.contains("the 2 before it") && words.contains("6000 ms"), "{words}");
}

#[tokio::test]
async fn a_blocks_status_names_the_limit_for_which_backers_refuse_it() {
    let validators = Validators::start(4).await;
    validators.script(|_, path| {
        let refusal = Code::Busy.because("the chain's credit is 4130 ms");
        matches!(path, ["hand-in" | "admission", ..]).then(|| refusal.into_response())
    });
    let gateway = validators.gateway().await;
    let (_, posted) = gateway.patiently("", "one").await;
    let path = format!("/v1/blocks/{}", posted["id"].as_str().unwrap());
    let names_it = async || gateway.get(&path).await.1["waiting_for"].to_string().contains("4130");
    until(async || names_it().await.then_some(())).await;
}

/// Bug 2821.
#[tokio::test]
async fn a_busy_backer_is_left_alone_for_as_long_as_it_asks() {
    let (validators, asked) =
        (Validators::start(4).await, std::sync::Arc::new(parking_lot::Mutex::new(Vec::new())));
    let times = asked.clone();
    validators.script(move |at, path| {
        times.lock().extend((at == 0 && path == ["hand-in"]).then(std::time::Instant::now));
        (path == ["hand-in"]).then(|| Code::Busy.because("later").retry_in(3000).into_response())
    });
    let gateway = validators.gateway().await;
    gateway.patiently("", "one").await;
    let [first, second] = until(async || asked.lock().first_chunk().copied()).await;
    assert!((second - first).as_millis() >= 2990, "{:?}", second - first);
}

/// Bugs 1022 and 1030. Each backer fails once, and is then busy.
#[tokio::test]
async fn a_burst_that_failed_runs_have_used_up_does_not_hide_them() {
    let names = async |code: Code| {
        let validators = Validators::start(4).await;
        let failed = parking_lot::Mutex::new(std::collections::BTreeSet::new());
        validators.script(move |at, path| {
            (path == ["hand-in"]).then(|| match failed.lock().insert(at) {
                true => code.because("the cause").into_response(),
                false => Code::Busy.because("the burst").into_response(),
            })
        });
        let gateway = validators.gateway().await;
        let (_, posted) = gateway.patiently("", "one").await;
        let path = format!("/v1/blocks/{}", posted["id"].as_str().unwrap());
        let words = async || Some(gateway.get(&path).await.1["waiting_for"].to_string());
        let words = until(async || words().await.filter(|it| it.contains("failed so"))).await;
        assert!(words.contains("the cause"), "{words}");
    };
    tokio::join!(names(Code::TooSlow), names(Code::Unavailable));
}

/// How many blocks a gateway takes before its 429. Nothing is included, so the chain still has its burst.
async fn room(interval_ms: u32, burst: u32) -> usize {
    let validators = Validators::start(4).await;
    validators.chain.lock().interval_ms = interval_ms;
    validators.chain.lock().allowance.interval_ms = interval_ms;
    validators.chain.lock().burst = burst;
    let (gateway, mut taken) = (validators.gateway().await, 0);
    while gateway.patiently("", "block").await.0 == 202 {
        taken += 1;
    }
    assert_eq!(gateway.patiently("", "block").await.0, 429);
    taken
}

/// Bug 1401.
#[tokio::test]
async fn it_takes_no_more_blocks_than_the_chains_rate_allows_in_half_a_minute() {
    for (interval_ms, burst, most) in [(1000, 1, 31), (6000, 16, 21), (60_000, 1, 64)] {
        assert_eq!(room(interval_ms, burst).await, most);
    }
}

#[tokio::test]
#[should_panic(expected = "its queue is shorter")] // Open bug 2180.
async fn it_queues_48_blocks_beyond_a_default_chains_window() {
    assert_eq!(room(6000, 16).await, 16 + 48, "its queue is shorter");
}
