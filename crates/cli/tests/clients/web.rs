//! Plain HTTP, as any outside script would use it.

use crate::devnet::{FOR_EVER, until};
use reqwest::{
    blocking::{Client, RequestBuilder, Response},
    header::HeaderMap,
};
use serde_json::Value;
use std::{
    io::{BufRead, BufReader, Lines},
    sync::LazyLock,
};

pub const ZEROS: &str = "0000000000000000000000000000000000000000000000000000000000000000";

const EARLY: &str = "wait=received";

pub fn http() -> &'static Client {
    static CLIENT: LazyLock<Client> = LazyLock::new(|| {
        Client::builder().no_proxy().pool_max_idle_per_host(0).timeout(FOR_EVER).build().unwrap()
    });
    &CLIENT
}

pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Vec<u8>,
    /// The status that says that it has what it asked for.
    success: u16,
}

impl Answer {
    #[track_caller]
    pub fn bytes(self) -> Vec<u8> {
        assert_eq!(self.status, self.success, "{}", String::from_utf8_lossy(&self.body));
        self.body
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_slice(&self.bytes()).unwrap()
    }

    /// It must be an RFC 9457 document with this status, whose detail holds `words`.
    #[track_caller]
    pub fn problem(self, status: u16, words: &str) -> Value {
        let said = String::from_utf8_lossy(&self.body);
        assert_eq!(self.status, status, "{said}");
        assert_eq!(self.headers["content-type"], "application/problem+json");
        assert_eq!(self.headers.contains_key("retry-after"), [429, 503].contains(&status));
        let problem: Value = serde_json::from_slice(&self.body).unwrap();
        assert_eq!(problem["status"], status);
        assert!(problem["type"].is_string() && problem["title"].is_string(), "{said}");
        assert!(problem["detail"].as_str().unwrap().contains(words), "{said} lacks {words:?}");
        problem
    }
}

pub fn attempt(request: RequestBuilder) -> Option<Answer> {
    let response = request.send().ok()?;
    let (status, headers) = (response.status().as_u16(), response.headers().clone());
    let is_early = response.url().query().is_some_and(|it| it.contains(EARLY));
    let success = if is_early { 202 } else { 200 };
    Some(Answer { status, headers, success, body: response.bytes().ok()?.into() })
}

/// Asks again for as long as the server says to, as a loaded machine may make it.
pub fn patiently(request: RequestBuilder) -> Answer {
    until("the server takes the request", || {
        let answer = attempt(request.try_clone().unwrap()).expect("the server answers");
        (!answer.headers.contains_key("retry-after")).then_some(answer)
    })
}

pub fn get(server: &str, path: &str) -> Answer {
    patiently(http().get(format!("{server}{path}")))
}

/// Unless it names a wait, it asks for the early answer, so that a test meets the block on its way.
pub fn posting(gateway: &str, chain: &str, query: &str, bundle: &[u8]) -> RequestBuilder {
    let wait = if query.contains("wait") { "" } else { EARLY };
    http().post(format!("{gateway}/v1/chains/{chain}/blocks?{query}&{wait}")).body(bundle.to_vec())
}

pub fn post(gateway: &str, chain: &str, query: &str, bundle: &[u8]) -> Answer {
    patiently(posting(gateway, chain, query, bundle))
}

/// A block's status once it has ended.
pub fn ended(server: &str, block: &Value) -> Value {
    let id = block["id"].as_str().unwrap();
    get(server, &format!("/v1/blocks/{id}?wait_ms=60000")).json()
}

/// Server-sent events, as their ids and data.
pub struct Events(Lines<BufReader<Response>>);

impl Events {
    pub fn open(server: &str, path: &str, last: Option<&str>) -> Self {
        let response = until("the stream opens", || {
            let request = http().get(format!("{server}{path}"));
            let request = last.into_iter().fold(request, |r, id| r.header("Last-Event-ID", id));
            let response = request.send().unwrap();
            if response.content_length().is_none() {
                return Some(response);
            }
            // One who resumes gets the problem in a stream that ends at once.
            assert!(response.text().unwrap().contains(r#""status":503"#));
            None
        });
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Self(BufReader::new(response).lines())
    }
}

impl Iterator for Events {
    type Item = (Option<String>, Value);

    fn next(&mut self) -> Option<Self::Item> {
        let (mut id, mut data, start) = (None, None, std::time::Instant::now());
        while start.elapsed() < FOR_EVER {
            let line = self.0.next()?.ok()?;
            match line.split_once(": ") {
                Some(("id", value)) => id = Some(value.to_string()),
                Some(("data", value)) => data = Some(serde_json::from_str(value).unwrap()),
                None if line.is_empty() && data.is_some() => return Some((id, data?)),
                _ => {}
            }
        }
        None
    }
}
