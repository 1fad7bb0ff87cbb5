//! JSON-RPC 2.0 over HTTP, with WebSocket on the same port.

use super::{Error, Node, Result, doors::Doors, params::Params, socket};
use axum::extract::{DefaultBodyLimit, State, WebSocketUpgrade, rejection::BytesRejection};
use axum::http::{StatusCode, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::{Router, routing::post};
use bytes::Bytes;
use serde_json::{Value, json};
use std::{panic::AssertUnwindSafe, sync::Arc};
use tokio::{net::TcpListener, sync::Semaphore};

/// These three are geth's.
const MAX_REQUEST_BYTES: usize = 5 << 20;
const MAX_BATCH: usize = 1000;
pub const MAX_ANSWER_BYTES: usize = 25 << 20;
/// Each takes a thread.
static WORKING: Semaphore = Semaphore::const_new(64);

pub async fn serve(listener: TcpListener, node: Arc<Node>) -> anyhow::Result<()> {
    let routes = Router::new()
        .route("/", post(over_http).get(upgrade))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        // The node holds no key, so any page may ask it.
        .layer(tower_http::cors::CorsLayer::permissive());
    Ok(axum::serve(Doors::new(listener), routes.with_state(node)).await?)
}

async fn over_http(
    State(node): State<Arc<Node>>,
    body: std::result::Result<Bytes, BytesRejection>,
) -> Response {
    let (status, text) = match body {
        Ok(body) if is_one_send(&body) && node.standing.was_ever_current() => {
            (StatusCode::OK, node.respond(&body).unwrap_or_default())
        }
        Ok(body) => (StatusCode::OK, work(move || node.respond(&body)).await.unwrap_or_default()),
        Err(refusal) => {
            let error = Error::new(Error::INVALID_REQUEST, refusal.body_text());
            (refusal.status(), reply(&Value::Null, Err(error)))
        }
    };
    (status, [(CONTENT_TYPE, "application/json")], text).into_response()
}

/// Most requests are, and checking one takes less than handing it to another thread.
fn is_one_send(body: &[u8]) -> bool {
    #[derive(serde::Deserialize)]
    struct Request<'a> {
        method: &'a str,
    }
    let sends = |request: Request<'_>| request.method == "eth_sendRawTransaction";
    body.len() < 4096 && serde_json::from_slice(body).is_ok_and(sends)
}

async fn upgrade(State(node): State<Arc<Node>>, request: WebSocketUpgrade) -> Response {
    let request = request.max_message_size(MAX_REQUEST_BYTES);
    request.on_upgrade(|socket| socket::converse(socket, node))
}

/// Keeps its turn even if the client has gone.
pub async fn work<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    let turn = WORKING.acquire().await.expect("it is never closed");
    let done = tokio::task::spawn_blocking(move || (job(), turn).0).await;
    done.unwrap_or_else(|failure| std::panic::resume_unwind(failure.into_panic()))
}

/// None if no request has asked for an answer.
pub fn respond(text: &[u8], mut answer: impl FnMut(&str, &Params) -> Result) -> Option<String> {
    let refuse = |code, why: &str| Some(reply(&Value::Null, Err(Error::new(code, why))));
    match serde_json::from_slice(text) {
        Err(_) => refuse(Error::PARSE, "parse error"),
        Ok(Value::Array(all)) if all.is_empty() => refuse(Error::INVALID_REQUEST, "empty batch"),
        Ok(Value::Array(all)) if all.len() > MAX_BATCH => {
            refuse(Error::INVALID_REQUEST, "batch too large")
        }
        Ok(Value::Array(all)) => {
            let (mut answers, mut bytes) = (vec![], 0);
            for request in all {
                let one = match bytes > MAX_ANSWER_BYTES {
                    true => {
                        one(request, |_, _| Err(Error::new(Error::LIMIT, "response too large")))
                    }
                    false => one(request, &mut answer),
                };
                bytes += one.as_ref().map_or(0, String::len);
                answers.extend(one);
            }
            (!answers.is_empty()).then(|| format!("[{}]", answers.join(",")))
        }
        Ok(request) => one(request, answer),
    }
}

fn one(mut request: Value, answer: impl FnOnce(&str, &Params) -> Result) -> Option<String> {
    let params = request.get_mut("params").map(Value::take).unwrap_or_default();
    let Some(method) = request["method"].as_str() else {
        return Some(reply(
            &request["id"],
            Err(Error::new(Error::INVALID_REQUEST, "invalid request")),
        ));
    };
    let outcome = match params {
        Value::Null => Ok(vec![]),
        Value::Array(all) => Ok(all),
        _ => Err(Error::params("the parameters must be a list")),
    };
    let outcome = outcome.and_then(|all| {
        let caught = std::panic::catch_unwind(AssertUnwindSafe(|| answer(method, &Params(all))));
        caught.unwrap_or_else(|_| Err(Error::new(Error::INTERNAL, "internal error")))
    });
    Some(reply(request.get("id")?, outcome))
}

fn reply(id: &Value, outcome: Result) -> String {
    match outcome {
        Ok(result) => format!(r#"{{"jsonrpc":"2.0","id":{id},"result":{result}}}"#),
        Err(error) => json!({ "jsonrpc": "2.0", "id": id, "error": error }).to_string(),
    }
}
