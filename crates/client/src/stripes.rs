//! Sending a bundle over many connections. Without BBR, one that loses 0.5% of its packets over 100 ms
//! carries only 250 kB a second, however wide its link.

use crate::{
    Client, Code, Error,
    remote::{carry, read},
    sockets,
    wire::{STRIPES, stripe_of},
};
use bytes::Bytes;
use futures::{FutureExt, future::try_join_all, stream};
use lattice_protocol::{Digest, ValidatorIndex};
use reqwest::{Body, Method, RequestBuilder, Response, header::CONTENT_LENGTH};
use std::{convert::Infallible, future::pending};
use tokio::task::JoinSet;

/// A smaller bundle gains less than the new connections cost.
const LEAST_BYTES: usize = 256 << 10;

/// Ends once stripes pay for a hand-in that `may_stripe`.
pub(crate) async fn begin_to_pay(may_stripe: bool) {
    if may_stripe { sockets::until_lossy().await } else { pending().await }
}

impl Client {
    /// A backer reserves only one connection for a hand-in, and a proxy may not pass stripes. So after a
    /// failure the next try takes the one way that nobody can close.
    pub(crate) fn may_stripe(&self, to: ValidatorIndex, bundle_bytes: usize) -> bool {
        bundle_bytes >= LEAST_BYTES && !self.0.unstriped.lock().remove(&to)
    }

    /// Notes the failure of a hand-in that [`Self::may_stripe`].
    pub(crate) fn note_failed_stripes(&self, to: ValidatorIndex, why: &Error) {
        let is_the_way = matches!(why.code(), None | Some(Code::BadRequest | Code::SlowRequest));
        if is_the_way && sockets::is_lossy() {
            self.0.unstriped.lock().insert(to);
        }
    }

    /// Sends the hand-in `request` with the first stripe, and the others beside it.
    pub(crate) async fn upload_striped(
        &self,
        to: ValidatorIndex,
        (request, nonce): (RequestBuilder, Digest),
        bundle: &Bytes,
    ) -> Result<Response, Error> {
        let with_stripe = |request: RequestBuilder, index| {
            let pieces = stripe_of(bundle, index);
            let request =
                request.header(CONTENT_LENGTH, pieces.iter().map(Bytes::len).sum::<usize>());
            request
                .body(Body::wrap_stream(stream::iter(pieces.into_iter().map(Ok::<_, Infallible>))))
        };
        let others = (1..STRIPES).map(|index| {
            let path = format!("/v1/hand-in/stripe?nonce={nonce}&index={index}");
            let request =
                self.request(Method::POST, to, &path).timeout(self.0.config.transfer_time);
            let (request, pool) = (with_stripe(request, index), self.0.uploads.clone());
            async move { read(carry(&pool, request).await?.error_for_status()?, 0).await }
        });
        let mut others = JoinSet::from_iter([try_join_all(others).map(|all| all.map(drop))]);
        let first = carry(&self.0.uploads, with_stripe(request, 0));
        let answer = tokio::select! {
            biased;
            answer = first => self.judge(to, answer).await?,
            Some(Ok(Err(error))) = others.join_next() => return Err(error),
        };
        // Their answers are on the way, and their connections serve the next bundle.
        others.detach_all();
        Ok(answer)
    }
}
