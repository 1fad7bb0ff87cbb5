//! The explorer: a page built into the binary, and the one summary that it polls.
//!
//! The summary is for that page alone, so it is not in the OpenAPI document and may change.

mod history;
mod view;

use axum::{Json, Router, http::header, routing::get};
use history::History;
use lattice_validator::Handle;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::broadcast::error::RecvError;
use view::View;

macro_rules! asset {
    ($name:literal) => {
        (concat!("/explorer/", $name), include_str!(concat!("../../../explorer/", $name)))
    };
}

const FILES: [(&str, &str); 11] = [
    ("/", include_str!("../../../explorer/index.html")),
    asset!("style.css"),
    asset!("main.js"),
    asset!("block.js"),
    asset!("chain.js"),
    asset!("disputes.js"),
    asset!("dom.js"),
    asset!("lanes.js"),
    asset!("search.js"),
    asset!("validators.js"),
    asset!("waits.js"),
];

/// The page may load nothing from anywhere else.
const POLICY: &str = "default-src 'self'; img-src 'self' data:";

/// The explorer's routes. It follows `validator` on the current tokio runtime from now on.
pub(crate) fn router(validator: Handle) -> Router {
    let history = Arc::new(Mutex::new(History::default()));
    let (mut finalized, recorder) = (validator.subscribe(), Arc::downgrade(&history));
    tokio::spawn(async move {
        loop {
            match (finalized.recv().await, recorder.upgrade()) {
                (Ok(next), Some(history)) => history.lock().record(&next.ruled),
                (Err(RecvError::Lagged(_)), Some(_)) => {}
                _ => return,
            }
        }
    });
    let summary = async move || Json(View::new(&validator, &history.lock()));
    FILES.into_iter().fold(Router::new().route("/v1/explorer", get(summary)), serve_file)
}

fn serve_file(router: Router, (path, text): (&str, &'static str)) -> Router {
    let kind = match path.rsplit_once('.') {
        Some((_, "js")) => "text/javascript; charset=utf-8",
        Some((_, "css")) => "text/css; charset=utf-8",
        _ => "text/html; charset=utf-8",
    };
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    router.route(path, get((headers, text)))
}
