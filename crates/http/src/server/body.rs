//! Large bodies, in and out, each on a permit and against a deadline.

use super::{Limits, Permit};
use crate::{Code, Problem};
use axum::{
    Extension,
    body::{Body, HttpBody},
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::StreamExt;
use std::{convert::Infallible, time::Duration};
use tokio::{sync::mpsc, time::timeout};

const TRANSFER_TIME: Duration = Duration::from_secs(60);
const PIECE_BYTES: usize = 64 << 10;

/// The request's `Content-Length`, if it has one.
pub fn declared_length(body: &Body) -> Option<u64> {
    body.size_hint().exact()
}

/// Reads a body of at most `limit` bytes. Keep the permit for as long as the bytes.
pub async fn receive(
    limits: &Limits,
    body: Body,
    limit: usize,
) -> Result<(Bytes, Permit), Problem> {
    let permit = limits.uploads.take(0)?;
    Ok((receive_on(&permit, body, limit).await?, permit))
}

/// Like [`receive`], on an empty permit that the caller has taken.
pub async fn receive_on(permit: &Permit, body: Body, limit: usize) -> Result<Bytes, Problem> {
    let too_large = || Code::TooLarge.because(format!("the body may have at most {limit} bytes"));
    let size = declared_length(&body).unwrap_or(limit as u64);
    if size > limit as u64 {
        return Err(too_large());
    }
    // The permit grows with what arrives, so that promising a large body costs the server nothing.
    let size = size as usize;
    let read = async {
        let (mut pieces, mut all) = (body.into_data_stream(), Vec::new());
        while let Some(piece) = pieces.next().await {
            let piece = piece.map_err(|error| Code::BadRequest.because(error))?;
            let needed = all.len() + piece.len();
            if needed > size {
                return Err(too_large());
            }
            if needed > all.capacity() {
                let capacity = size.min(needed * 2);
                permit.grow(capacity - all.capacity())?;
                all.reserve_exact(capacity - all.len());
            }
            all.extend_from_slice(&piece);
        }
        Ok(Bytes::from(all))
    };
    let read = permit.hold(timeout(TRANSFER_TIME, read)).await?;
    let too_slow = || format!("a body may take at most {} s", TRANSFER_TIME.as_secs());
    read.map_err(|_| Code::SlowRequest.because(too_slow()))?
}

/// The body of an answer from [`send`], among its extensions.
#[derive(Clone)]
pub(super) struct Sent(pub Bytes);

/// Answers with `bytes`. A client that reads slowly holds only copies of a few pieces for long.
pub fn send(limits: &Limits, bytes: Bytes) -> Result<Response, Problem> {
    let permit = limits.downloads.take(bytes.len())?;
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_string()),
        (header::CONTENT_LENGTH, bytes.len().to_string()),
    ];
    let whole = Extension(Sent(bytes.clone()));
    let (pieces, mut queue) = mpsc::channel(2);
    tokio::spawn(async move {
        let feed = async {
            for piece in bytes.chunks(PIECE_BYTES) {
                pieces.send(Ok::<_, Infallible>(Bytes::copy_from_slice(piece))).await.ok()?;
            }
            Some(())
        };
        let _ = permit.hold(timeout(TRANSFER_TIME, feed)).await;
    });
    let body = Body::from_stream(futures::stream::poll_fn(move |cx| queue.poll_recv(cx)));
    Ok((headers, whole, body).into_response())
}
