//! A bundle that comes over several connections, since random loss slows each one by itself.
//!
//! Only the hand-in's own request is admitted, and pays for the bundle. The others wait unread until it
//! takes their bodies, and are then read in turn, so nothing is buffered beside the bundle.

use super::Api;
use axum::{
    body::{Body, BodyDataStream},
    extract::State,
    http::StatusCode,
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use lattice_http::{
    Code, Problem,
    server::{Binary, Query},
    wire::{STRIPE_PIECE_BYTES, STRIPES},
};
use lattice_protocol::Digest;
use serde::Deserialize;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::{oneshot, watch},
    time::timeout,
};
use utoipa::IntoParams;

/// How long each kind of request waits for the other. A lost handshake takes seconds.
const MEETING_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Name {
    /// The hand-in's `lattice-run-nonce`.
    #[param(value_type = String)]
    nonce: Digest,
    /// From 1 to 15.
    index: usize,
}

/// A body, and what tells its request when it is no longer read.
type Stripe = (Body, Option<oneshot::Sender<()>>);

#[derive(Default)]
pub struct Waiting {
    all: parking_lot::Mutex<BTreeMap<Name, Stripe>>,
    news: watch::Sender<()>,
}

/// Takes its stripe away when its request ends.
struct Parked<'a>(&'a Waiting, Name);

impl Drop for Parked<'_> {
    fn drop(&mut self) {
        self.0.all.lock().remove(&self.1);
    }
}

impl Waiting {
    fn park(&self, name: Name, stripe: Stripe) -> Parked<'_> {
        self.all.lock().insert(name, stripe);
        self.news.send_replace(());
        Parked(self, name)
    }

    async fn take(&self, name: Name) -> Result<Stripe, Problem> {
        let (mut news, mut found) = (self.news.subscribe(), None);
        let has_come = |_: &()| {
            found = self.all.lock().remove(&name);
            found.is_some()
        };
        _ = timeout(MEETING_TIME, news.wait_for(has_come)).await;
        found
            .ok_or_else(|| Code::SlowRequest.because(format!("stripe {} has not come", name.index)))
    }

    /// The bundle of `length` bytes whose `first` stripe this is.
    pub fn join(self: Arc<Self>, nonce: Digest, first: Body, length: usize) -> Body {
        let open = |(body, done): Stripe| (body.into_data_stream(), Bytes::new(), done);
        let next = move |(mut all, at): (Vec<(BodyDataStream, Bytes, _)>, usize)| {
            let this = self.clone();
            async move {
                let index = at / STRIPE_PIECE_BYTES % STRIPES;
                if at == length {
                    // Only a connection that was read to its end can be used again.
                    for (body, rest, _) in &mut all {
                        if !rest.is_empty() || body.next().await.is_some() {
                            return Err(Code::WrongBundle.because("a stripe is too long"));
                        }
                    }
                    return Ok(None);
                } else if index == all.len() {
                    all.push(open(this.take(Name { nonce, index }).await?));
                }
                let (body, rest, _) = &mut all[index];
                while rest.is_empty() {
                    let short = || Code::WrongBundle.because(format!("stripe {index} broke off"));
                    *rest = body.next().await.and_then(Result::ok).ok_or_else(short)?;
                }
                let due = (STRIPE_PIECE_BYTES - at % STRIPE_PIECE_BYTES).min(length - at);
                let piece = rest.split_to(due.min(rest.len()));
                let at = at + piece.len();
                Ok(Some((piece, (all, at))))
            }
        };
        Body::from_stream(stream::try_unfold((vec![open((first, None))], 0), next))
    }
}

/// One stripe of a bundle whose hand-in has `striped=true`.
#[utoipa::path(post, path = "/v1/hand-in/stripe", params(Name),
    request_body(content = Binary, content_type = "application/octet-stream",
        description = "Every sixteenth of the bundle's pieces of 16 KiB, from the one with this index"),
    responses((status = 204, description = "It is no longer read. The hand-in's answer tells why")))]
pub async fn stripe(
    State(api): State<Arc<Api>>,
    Query(name): Query<Name>,
    body: Body,
) -> Result<StatusCode, Problem> {
    if !(1..STRIPES).contains(&name.index) {
        return Err(Code::BadRequest.because(format!("index is from 1 to {}", STRIPES - 1)));
    }
    let (done, mut read) = oneshot::channel();
    // It holds only its connection, as a slow request's head does. Strangers can fill the places for polls.
    let parked = api.stripes.park(name, (body, Some(done)));
    if timeout(MEETING_TIME, &mut read).await.is_err() {
        drop(parked);
        _ = read.await;
    }
    Ok(StatusCode::NO_CONTENT)
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_http::wire::stripe_of;

    async fn joined(
        bundle: &Bytes,
        spoil: impl Fn(usize, Vec<u8>) -> Option<Vec<u8>>,
    ) -> Option<Bytes> {
        let (waiting, nonce) = (Arc::<Waiting>::default(), Digest::ZERO);
        let body = |index| spoil(index, stripe_of(bundle, index).concat()).map(Body::from);
        let park = |index| Some(waiting.park(Name { nonce, index }, (body(index)?, None)));
        let _parked = Vec::from_iter((1..STRIPES).rev().filter_map(park));
        let whole = waiting.clone().join(nonce, body(0)?, bundle.len());
        axum::body::to_bytes(whole, usize::MAX).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn stripes_make_their_bundle_and_a_missing_short_or_long_one_is_an_error() {
        for length in [40_000, STRIPES * STRIPE_PIECE_BYTES, 1_000_003] {
            let bundle = Bytes::from_iter((0..length).map(|at| (at % 251) as u8));
            assert_eq!(joined(&bundle, |_, it| Some(it)).await, Some(bundle.clone()));
            assert_eq!(joined(&bundle, |index, it| (index != 2).then_some(it)).await, None);
            assert_eq!(joined(&bundle, |_, it| Some(it.into_iter().skip(1).collect())).await, None);
            assert_eq!(joined(&bundle, |_, it| Some([it, vec![0]].concat())).await, None);
        }
    }
}
