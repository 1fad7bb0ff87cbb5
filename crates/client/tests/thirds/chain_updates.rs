//! A chain update is "rejected" only under the terms that its sender knows.

use crate::{
    NETWORK, after, among_liars,
    network::{Network, ROUND_TRIP},
};
use axum::response::IntoResponse;
use lattice_client::{Basis, Code, Problem};
use lattice_protocol::{ChainUpdate, SignedChainUpdate};
use lattice_relay::testing::chain;
use std::time::Duration;

const VERSION: u64 = 3;

/// Whether a rejection is believed. The liars give the one that would be, two honest validators
/// give this one, and the others are busy.
async fn is_believed(basis: Basis, code: Code, chain_updates: Option<u64>) -> bool {
    let rejection = move |chain_updates| Problem { chain_updates, ..code.because("no") };
    let client = among_liars(
        move |_, _| rejection(Some(VERSION)).into_response(),
        move |at, _| match at {
            598.. => rejection(chain_updates).into_response(),
            _ => Code::Busy.because("later").into_response(),
        },
    );
    let update = ChainUpdate::SetSuspended { chain: chain(0), sequence: 1, suspended: true };
    let signed = SignedChainUpdate::new(&NETWORK.validator_set, &NETWORK.net.registrar, update);
    // Those who are asked first may all be busy, so it is sent again, as a command does.
    for _ in 0..20 {
        if client.chain_update(&signed, basis).await.unwrap_err().is_lasting() {
            return true;
        }
    }
    false
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_lags_or_has_seen_the_effect_does_not_count() {
    let basis = Basis::new(VERSION);
    assert!(is_believed(basis, Code::OrderRejected, Some(VERSION)).await);
    assert!(!is_believed(basis, Code::OrderRejected, Some(VERSION - 1)).await);
    assert!(!is_believed(basis, Code::OrderRejected, Some(VERSION + 1)).await);
    assert!(!is_believed(basis, Code::Stale, None).await);
}

#[tokio::test(start_paused = true)]
async fn a_rejection_without_a_version_counts_only_after_the_longest_lag() {
    let client = among_liars(rejecting, rejecting);
    let update = ChainUpdate::SetSuspended { chain: chain(0), sequence: 1, suspended: true };
    let signed = SignedChainUpdate::new(&NETWORK.validator_set, &NETWORK.net.registrar, update);
    let basis = Basis::new(VERSION);
    assert!(!client.chain_update(&signed, basis).await.unwrap_err().is_lasting());
    tokio::time::sleep(Duration::from_millis(NETWORK.validator_set.params().stall_ms())).await;
    assert!(client.chain_update(&signed, basis).await.unwrap_err().is_lasting());
}

fn rejecting(_: u16, _: &[&str]) -> axum::response::Response {
    Code::OrderRejected.because("the network is full").into_response()
}

/// Bug 2101. The answers are given within the longest lag, and read after it.
#[tokio::test(start_paused = true)]
async fn a_rejection_is_as_old_as_its_request() {
    let slowly = |request: crate::network::Request| after(ROUND_TRIP, rejecting(request.to, &[]));
    let network = Network::new(4, "validators");
    let (client, basis) = (network.bare_client(slowly), Basis::new(VERSION));
    let update = ChainUpdate::SetSuspended { chain: chain(0), sequence: 1, suspended: true };
    let signed = SignedChainUpdate::new(&network.validator_set, &network.net.registrar, update);
    let longest_lag = Duration::from_millis(network.validator_set.params().stall_ms());
    tokio::time::sleep(longest_lag - ROUND_TRIP / 2).await;
    let asked = tokio::time::Instant::now();
    let is_believed = client.chain_update(&signed, basis).await.unwrap_err().is_lasting();
    assert!(!is_believed || asked.elapsed() >= ROUND_TRIP * 2, "the first answers were believed");
}
