//! A proof must reach a producer whose own link is slow, and whatever a few validators do.

use crate::validators::Validators;
use futures::{FutureExt, future};
use lattice_client::{Carrier, Client, Error};
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

/// Watches for a final block. `delay` says how long the nth request's answer takes, or that it is
/// held for ever. A request whose own time limit is shorter fails. Gives the number of requests.
async fn requests_for_a_proof(delay: fn(usize) -> Option<Duration>) -> usize {
    let validators = Validators::start().await;
    let proof = &validators.proof;
    let (json, count) = (serde_json::to_vec(proof).unwrap(), Arc::new(AtomicUsize::new(0)));
    let counter = count.clone();
    let carrier: Carrier = Arc::new(move |request| {
        let number = counter.fetch_add(1, Ordering::Relaxed);
        assert!(number < 20, "no request outlasts the delay");
        let Some(delay) = delay(number) else { return future::pending().boxed() };
        let answer = match request.timeout() {
            Some(&limit) if limit < delay => Err(Error::Unreachable("timed out".into())),
            _ => Ok(axum::http::Response::new(json.clone()).into()),
        };
        future::ready(answer).boxed()
    });
    let client = Client::over(validators.validator_set.clone(), || carrier.clone());
    assert_eq!(client.wait_ruling(proof.ruling.block).await, *proof);
    count.load(Ordering::Relaxed)
}

#[tokio::test]
async fn answers_that_queue_for_seconds_on_the_producers_link_are_waited_for() {
    // A new connection takes two round trips, here of four seconds each.
    assert!(requests_for_a_proof(|_| Some(Duration::from_secs(8))).await < 20);
}

#[tokio::test]
async fn two_validators_that_hold_their_polls_for_ever_delay_nothing() {
    assert_eq!(requests_for_a_proof(|number| (number >= 2).then_some(Duration::ZERO)).await, 3);
}
