//! Signing the answers to requests that have a nonce.
//!
//! It lies around all routes, so that none can be forgotten. Bundles, streams and other bytes are not
//! signed, since a hash or a proof shows what they are.

use super::body::Sent;
use crate::question::{MAX_WORD_BYTES, Question, SIGNATURE_HEADER};
use axum::{
    body::{Body, HttpBody, to_bytes},
    extract::Request,
    http::{HeaderValue, header::CONTENT_TYPE},
    response::Response,
};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use lattice_protocol::{Digest, Signature, Word};
use parking_lot::Mutex;
use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

/// Answers `request` by `route`. If it puts a `question`, the answer is signed with `sign`.
pub async fn signed<F: Future<Output = Response>>(
    question: Option<Question>,
    request: Request,
    route: impl FnOnce(Request) -> F,
    sign: impl FnOnce(&Word) -> Signature,
) -> Response {
    let Some(question) = question else { return route(request).await };
    let read = Arc::new(Mutex::new(blake3::Hasher::new()));
    let request = request.map(|body| Body::new(Hashed { body, read: read.clone() }));
    let (mut response, body) = with_words(route(request).await).await;
    if let Some(body) = body {
        let sent = Digest(read.lock().finalize().into());
        let signature = sign(&question.answered(sent, response.status(), &body));
        let value = HeaderValue::try_from(signature.to_string()).expect("hex is a header's value");
        response.headers_mut().insert(SIGNATURE_HEADER, value);
    }
    response
}

/// The same answer, with its body if that is JSON or empty, and is at hand.
async fn with_words(response: Response) -> (Response, Option<Bytes>) {
    let kind = response.headers().get(CONTENT_TYPE);
    let is_json = kind.is_none_or(|kind| kind.as_bytes().ends_with(b"json"));
    let sent = response.extensions().get().map(|Sent(bytes)| bytes.clone());
    let length = sent.as_ref().map(|it| it.len() as u64).or(response.body().size_hint().exact());
    if !is_json || length.is_none_or(|length| length > MAX_WORD_BYTES as u64) {
        return (response, None);
    }
    if sent.is_some() {
        return (response, sent);
    }
    let (head, body) = response.into_parts();
    let body = to_bytes(body, MAX_WORD_BYTES).await.ok();
    (Response::from_parts(head, body.clone().unwrap_or_default().into()), body)
}

/// A request's body. An answer that rests on only a part of it is signed for that part.
struct Hashed {
    body: Body,
    read: Arc<Mutex<blake3::Hasher>>,
}

impl HttpBody for Hashed {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if let Some(piece) = frame.as_ref().and_then(|it| it.as_ref().ok()?.data_ref()) {
            self.read.lock().update(piece);
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
