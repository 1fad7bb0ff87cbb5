//! JSON-RPC 2.0 over HTTP, with WebSocket on the same port.

use super::{Error, Node, Result, doors::Doors, params::Params, socket};
use axum::extract::{State, WebSocketUpgrade};
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::{Router, body::Body, routing::post};
use futures::StreamExt;
use serde_json::{Value, json};
use std::{panic::AssertUnwindSafe, sync::Arc};
use tokio::{net::TcpListener, sync::Semaphore};

/// These three are geth's.
const MAX_REQUEST_BYTES: usize = 5 << 20;
const MAX_BATCH: usize = 1000;
pub const MAX_ANSWER_BYTES: usize = 25 << 20;
/// So much of a request that is too large is read and dropped. To hang up on a client that is still
/// sending can lose the refusal, or the request that it sends next.
const MOST_DROPPED_BYTES: usize = 64 << 20;
/// Each takes a thread.
static WORKING: Semaphore = Semaphore::const_new(64);

pub async fn serve(listener: TcpListener, node: Arc<Node>) -> anyhow::Result<()> {
    let routes = Router::new()
        .route("/", post(over_http).get(upgrade))
        // The node holds no key, so any page may ask it.
        .layer(tower_http::cors::CorsLayer::permissive());
    Ok(axum::serve(Doors::new(listener), routes.with_state(node)).await?)
}

async fn over_http(State(node): State<Arc<Node>>, body: Body) -> Response {
    let text = match receive(body).await {
        Ok(body) if is_one_send(&body) && node.standing.was_ever_current() => node.respond(&body),
        Ok(body) => work(move || node.respond(&body)).await,
        Err((status, why)) => {
            let text = reply(&Value::Null, Err(Error::new(Error::INVALID_REQUEST, why)));
            let headers = [(CONTENT_TYPE, "application/json"), (CONNECTION, "close")];
            return (status, headers, text).into_response();
        }
    };
    ([(CONTENT_TYPE, "application/json")], text.unwrap_or_default()).into_response()
}

async fn receive(body: Body) -> std::result::Result<Vec<u8>, (StatusCode, &'static str)> {
    let (mut pieces, mut kept, mut bytes) = (body.into_data_stream(), Vec::new(), 0);
    while bytes <= MOST_DROPPED_BYTES
        && let Some(piece) = pieces.next().await
    {
        let piece = piece.map_err(|_| (StatusCode::BAD_REQUEST, "the request broke off"))?;
        bytes += piece.len();
        if bytes <= MAX_REQUEST_BYTES {
            kept.extend_from_slice(&piece);
        }
    }
    let too_large = (StatusCode::PAYLOAD_TOO_LARGE, "a request may have at most 5 MiB");
    (bytes <= MAX_REQUEST_BYTES).then_some(kept).ok_or(too_large)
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
