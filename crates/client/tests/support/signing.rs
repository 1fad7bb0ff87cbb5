//! Has a test's stand-ins sign their answers as validators do. Each one's URL must end in its index.

#![allow(dead_code, reason = "no test program needs all of it")]

use axum::{
    Router,
    body::{Body, Bytes, to_bytes},
    extract::Request,
    http::{HeaderMap, Method, Uri},
    middleware::{Next, from_fn},
    response::{IntoResponse, Response},
};
use lattice_client::{
    Carrier, Client, Code, Error,
    wire::{HandInStep, SIGNED_HEADER},
};
use lattice_http::{
    question::{Question, RUN_NONCE_HEADER, nonce, overrun},
    server::signed,
};
use lattice_protocol::{
    BlockId, Digest, Signature, SignedHeader, ValidatorKeys, ValidatorSet, Word, decode,
};
use lattice_relay::testing::Net;
use std::sync::Arc;

#[derive(Clone)]
pub struct Signing(pub Arc<ValidatorSet>, pub Arc<[ValidatorKeys]>);

/// The validator that a request is for, and its question.
pub fn addressed(method: &Method, uri: &Uri, headers: &HeaderMap) -> (usize, Option<Question>) {
    let whole = uri.path_and_query().unwrap().as_str();
    let (at, target) = whole[1..].split_at(whole[1..].find('/').unwrap());
    (at.parse().unwrap(), Question::new(method, target, headers))
}

/// The nonce and the block of a hand-in.
pub fn run_asked(headers: &HeaderMap) -> Option<(Digest, BlockId)> {
    let header: SignedHeader = decode(&hex::decode(headers.get(SIGNED_HEADER)?).ok()?).ok()?;
    Some((nonce(headers, RUN_NONCE_HEADER)?, header.body.id()))
}

pub fn last_line(step: &HandInStep) -> Response {
    (serde_json::to_string(step).unwrap() + "\n").into_response()
}

impl Signing {
    pub fn of(net: &Net) -> Self {
        Self(net.validator_set.clone(), net.keys.clone())
    }

    pub fn sign(&self, at: usize, word: &Word) -> Signature {
        word.sign(&self.0, &self.1[at].seed.identity())
    }

    pub fn overran(&self, at: usize, (nonce, block): (Digest, BlockId)) -> Response {
        let signature = self.sign(at, &overrun(nonce, block));
        last_line(&HandInStep::Overrun { detail: "the cause".into(), signature })
    }

    /// A stand-in's `too-slow` to a hand-in, as a backer gives it.
    fn as_backer(&self, at: usize, run: Option<(Digest, BlockId)>, answer: Response) -> Response {
        let run = run.filter(|_| answer.extensions().get() == Some(&Code::TooSlow));
        run.map_or(answer, |run| self.overran(at, run))
    }

    /// Signs `answer` for a request whose body was `sent`.
    pub async fn answer(
        self,
        (at, question): (usize, Option<Question>),
        sent: Bytes,
        answer: impl Future<Output = Response>,
    ) -> Response {
        let route = async |request: Request| {
            to_bytes(request.into_body(), usize::MAX).await.unwrap();
            answer.await
        };
        signed(question, Request::new(sent.into()), route, |word| self.sign(at, word)).await
    }

    pub fn routes(self, routes: Router) -> Router {
        routes.layer(from_fn(move |request: Request, next: Next| {
            let signing = self.clone();
            async move {
                let asked = addressed(request.method(), request.uri(), request.headers());
                if asked.1.is_none() {
                    let run = run_asked(request.headers());
                    return signing.as_backer(asked.0, run, next.run(request).await);
                }
                let (head, body) = request.into_parts();
                let sent = to_bytes(body, usize::MAX).await.unwrap();
                let answer = next.run(Request::from_parts(head, Body::from(sent.clone())));
                signing.answer(asked, sent, answer).await
            }
        }))
    }

    /// A client that uses no sockets, so a test may pause the clock.
    pub fn client<F: Future<Output = Response> + Send + 'static>(
        self,
        answer: impl Fn(reqwest::Request) -> F + Send + Sync + 'static,
    ) -> Client {
        let validator_set = self.0.clone();
        let carrier: Carrier = Arc::new(move |request| {
            let uri = request.url().as_str().parse().unwrap();
            let asked = addressed(request.method(), &uri, request.headers());
            let sent = request.body().and_then(|body| body.as_bytes()).unwrap_or_default().to_vec();
            let limit = *request.timeout().expect("a time limit");
            let (signing, run) = (self.clone(), run_asked(request.headers()));
            let answer = self.clone().answer(asked, sent.into(), answer(request));
            let answer = tokio::time::timeout(limit, answer);
            Box::pin(async move {
                let answer = answer.await.map_err(|_| Error::Unreachable("timed out".into()))?;
                let answer = signing.as_backer(asked.0, run, answer);
                Ok(answer.map(|body| reqwest::Body::wrap_stream(body.into_data_stream())).into())
            })
        });
        Client::over(validator_set, || carrier.clone())
    }
}
