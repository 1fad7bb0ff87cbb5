//! A block is not reported saved on a certificate whose chunks have had most of their day.

use crate::{NETWORK, among_liars};
use axum::{
    Json,
    response::{IntoResponse, Response},
};
use lattice_client::{
    Client, Code, Progress,
    wire::{HandInStep, NodeStatus, ValidatorStatus},
};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const HOUR: Duration = Duration::from_secs(3600);

fn tick_after(time: Duration) -> u64 {
    time.as_millis() as u64 / NETWORK.validator_set.params().tick_ms()
}

/// Every backer gives the same certificate of tick 0.
fn replaying(liars_tick: u64, truth: impl Fn() -> NodeStatus + Send + Sync + 'static) -> Client {
    let candidate = NETWORK.net.candidate(NETWORK.draft(NETWORK.info.included, 8).header.body);
    let line = serde_json::to_string(&HandInStep::Saved(Box::new(candidate))).unwrap() + "\n";
    let answer = move |status: NodeStatus, path: &[&str]| -> Response {
        match path {
            ["status"] => Json(status).into_response(),
            ["chains", _] => Json(&NETWORK.info).into_response(),
            ["hand-in"] => line.clone().into_response(),
            _ => Code::Busy.because("later").into_response(),
        }
    };
    let lie = answer.clone();
    among_liars(move |_, path| lie(at(liars_tick), path), move |_, path| answer(truth(), path))
}

fn at(tick: u64) -> NodeStatus {
    NodeStatus {
        validator: Some(ValidatorStatus { tick, ..Default::default() }),
        synced: true,
        ..Default::default()
    }
}

async fn is_reported_saved(client: &Client) -> bool {
    let (draft, is_saved) = (NETWORK.draft(NETWORK.info.included, 8), Mutex::new(false));
    let note = |progress| *is_saved.lock() |= matches!(progress, Progress::Stored(_));
    client.prepare(&NETWORK.info.name, 8).await.unwrap();
    timeout(Duration::from_secs(3), client.deliver(&draft, note)).await.unwrap_err();
    is_saved.into_inner()
}

#[tokio::test(start_paused = true)]
async fn an_old_certificate_that_is_shown_again_is_not_reported() {
    assert!(!is_reported_saved(&replaying(0, || at(tick_after(20 * HOUR)))).await);
    assert!(!is_reported_saved(&replaying(0, NodeStatus::default)).await, "nobody is synced");
    assert!(is_reported_saved(&replaying(u64::MAX, || at(5))).await);
}

#[tokio::test(start_paused = true)]
async fn a_certificate_that_was_recent_once_does_not_stay_so() {
    let start = Instant::now();
    let client = replaying(0, move || at(tick_after(start.elapsed())));
    assert!(is_reported_saved(&client).await);
    // Bug 540. Of the floor's 40 minutes, holders who sign again may have used 30.
    sleep(HOUR / 6).await;
    assert!(!is_reported_saved(&client).await);
}

/// Bug 540. Few ticks have passed, but a stall may have taken hours of the certificate's day.
#[tokio::test(start_paused = true)]
async fn a_certificate_whose_day_has_begun_is_not_reported() {
    let after_a_step = || {
        let own = ValidatorStatus { tick: 6, unaged_tick: 1, ..Default::default() };
        NodeStatus { validator: Some(own), ..at(6) }
    };
    assert!(!is_reported_saved(&replaying(0, after_a_step)).await);
}
