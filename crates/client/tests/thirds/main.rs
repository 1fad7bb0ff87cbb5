//! What the library says among 600 validators, of whom 199 lie. Time is paused.

mod chain_updates;
mod chains;
mod epochs;
mod lagging;
mod lines;
mod locks;
#[allow(dead_code, reason = "the helpers are shared with `deliveries`")]
#[path = "../deliveries/network.rs"]
mod network;
mod proxy;
mod recency;
mod rules;
#[path = "../support/signing.rs"]
mod signing;
mod sizes;
mod stages;
mod vouchers;
mod words;

use axum::response::{IntoResponse, Response};
use futures::{FutureExt, future::BoxFuture};
use lattice_client::Client;
use network::{Network, ROUND_TRIP};
use std::{sync::LazyLock, time::Duration};
use tokio::time::sleep;

const LIARS: u16 = 199;
static NETWORK: LazyLock<Network> = LazyLock::new(|| Network::new(600, "validators"));

type Answer = BoxFuture<'static, Response>;

fn after(delay: Duration, answer: impl IntoResponse) -> Answer {
    let answer = answer.into_response();
    sleep(delay).map(|()| answer).boxed()
}

/// A new client. Both functions get the validator and the path, and the liars answer sooner.
fn among_liars(
    lie: impl Fn(u16, &[&str]) -> Response + Send + Sync + 'static,
    truth: impl Fn(u16, &[&str]) -> Response + Send + Sync + 'static,
) -> Client {
    NETWORK.bare_client(move |request| match request.to {
        liar @ ..LIARS => after(ROUND_TRIP / 10, lie(liar, &request.path())),
        honest => after(ROUND_TRIP, truth(honest, &request.path())),
    })
}
