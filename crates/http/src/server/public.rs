//! What browsers and caches are told about each answer.
//!
//! Any page may read, since no read goes by a cookie or changes anything. No page is given leave to
//! post: a gateway signs whatever it is sent.

use crate::wire::GENESIS_HEADER;
use axum::{
    extract::Request,
    http::{HeaderValue, Method, StatusCode, header::*},
    middleware::Next,
    response::{IntoResponse, Response},
};

const LEAVE_TO_READ: [(HeaderName, &str); 3] = [
    (ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    (ACCESS_CONTROL_ALLOW_HEADERS, "*, authorization"),
    (ACCESS_CONTROL_MAX_AGE, "86400"),
];

pub(super) fn is_read(method: &[u8]) -> bool {
    matches!(method, b"GET" | b"HEAD")
}

pub(super) async fn label(request: Request, next: Next) -> Response {
    // These tell of the machine, which may be the very one that the browser runs on.
    let is_public = request.uri().path() != "/metrics";
    if request.method() == Method::OPTIONS
        && let Some(method) = request.headers().get(ACCESS_CONTROL_REQUEST_METHOD)
        && is_public
        && is_read(method.as_bytes())
    {
        return (StatusCode::NO_CONTENT, LEAVE_TO_READ).into_response();
    }
    let is_open = is_public && is_read(request.method().as_str().as_bytes());
    let life = life(request.uri().path());
    let mut response = next.run(request).await;
    let life = life.filter(|_| response.status() == StatusCode::OK);
    let headers = response.headers_mut();
    headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static(life.unwrap_or("no-store")));
    if life.is_some() && headers.contains_key(GENESIS_HEADER) {
        headers.entry(VARY).or_insert(HeaderValue::from_static(GENESIS_HEADER));
    }
    if is_open {
        headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        headers.insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
    }
    response
}

/// A block's id fixes its bundle. A proof is one network's, and another may come to have its URL.
fn life(path: &str) -> Option<&'static str> {
    match Vec::from_iter(path.strip_prefix("/v1/")?.splitn(5, '/'))[..] {
        ["blocks", _, "bundle"] => Some("max-age=86400, immutable"),
        ["blocks", _, "proof" | "ruling"] | ["chains", _, "final", _] => Some("max-age=60"),
        _ => None,
    }
}
