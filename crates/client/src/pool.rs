//! `reqwest` does not lend out its sockets. So its requests are handed to the connection pool of
//! `hyper` on which it is built, and that pool takes sockets of ours.

use crate::{Carrier, Error, IDLE_CONNECTIONS, IDLE_TIME};
use futures::{FutureExt, StreamExt, stream};
use hyper_util::{
    client::legacy::{Client, connect::Connect},
    rt::{TokioExecutor, TokioTimer},
};
use reqwest::{Body, Method, Request, Response};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// Stands in for a request that has no time limit.
const NO_LIMIT: Duration = Duration::from_secs(86_400);
const LATE: &str = "operation timed out";

/// A new pool of the connections that `connector` opens.
pub fn carrier(connector: impl Connect + Clone + Send + Sync + 'static) -> Carrier {
    let pool = Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_max_idle_per_host(IDLE_CONNECTIONS)
        .pool_idle_timeout(IDLE_TIME)
        .build(connector);
    Arc::new(move |request| send(pool.clone(), request).boxed())
}

async fn send(
    pool: Client<impl Connect + Clone + Send + Sync + 'static, Body>,
    request: Request,
) -> Result<Response, Error> {
    // As in `reqwest`, the time limit covers the answer's body too.
    let deadline = Instant::now() + request.timeout().copied().unwrap_or(NO_LIMIT);
    let attempt = async |request: Request| {
        let answer = timeout_at(deadline, pool.request(request.try_into()?)).await;
        answer.map_err(|_| Error::Unreachable(LATE.into()))?.map_err(|why| Error::unreachable(&why))
    };
    let again = (request.method() == Method::GET).then(|| request.try_clone()).flatten();
    let answer = match (attempt(request).await, again) {
        (Err(error), Some(again)) if error.is_cut() => attempt(again).await,
        (answer, _) => answer,
    };
    let (head, body) = answer?.into_parts();
    let pieces = Response::from(hyper::Response::new(Body::wrap(body))).bytes_stream();
    let pieces = stream::try_unfold(pieces, move |mut pieces| async move {
        let piece = timeout_at(deadline, pieces.next()).await.map_err(|_| LATE)?.transpose()?;
        Ok::<_, Box<dyn std::error::Error + Send + Sync>>(piece.map(|piece| (piece, pieces)))
    });
    Ok(hyper::Response::from_parts(head, Body::wrap_stream(pieces)).into())
}
