//! One proxy lies in front of all validators. It has no key, or only one validator's.

use crate::{
    NETWORK,
    signing::{Signing, addressed},
};
use axum::{Json, response::IntoResponse};
use lattice_client::{Carrier, Client, Code, Error};
use lattice_http::question::{NONCE_HEADER, Question};
use lattice_protocol::{BlockId, Digest};
use reqwest::Request;
use std::{future::ready, sync::Arc};

/// What the proxy does to a request, and which validator it then gives it to, if any.
type Meddling = fn(&mut Request, usize) -> Option<usize>;

/// Validators deny every block and refuse every post. They have nothing else to say.
fn behind(meddle: Meddling) -> Client {
    let carrier: Carrier = Arc::new(move |mut request| {
        let asked = |it: &Request| {
            addressed(it.method(), &it.url().as_str().parse().unwrap(), it.headers())
        };
        let at = asked(&request).0;
        let (signer, question) = (meddle(&mut request, at), asked(&request).1);
        let asked: (_, Option<Question>) = (signer.unwrap_or(0), signer.and(question));
        let sent = request.body().and_then(|body| body.as_bytes()).unwrap_or_default().to_vec();
        let answer = match request.url().path().rsplit('/').next() {
            Some("orders") => Code::OrderRejected.because("no").into_response(),
            Some("inherited") => Json(true).into_response(),
            _ => Code::UnknownBlock.because("no").into_response(),
        };
        let answer = Signing::of(&NETWORK.net).answer(asked, sent.into(), ready(answer));
        Box::pin(async {
            Ok(answer.await.map(|body| reqwest::Body::wrap_stream(body.into_data_stream())).into())
        })
    });
    Client::over(NETWORK.validator_set.clone(), || carrier.clone())
}

/// Whether the client believes a denial, a "yes" that a quorum must give, and the refusal of a post.
async fn believes(meddle: Meddling) -> [bool; 3] {
    let client = behind(meddle);
    let code = |error: Option<Error>| error.and_then(|it| it.code());
    let refusal = client.agreed(client.certain(), |at| client.post(at, "/v1/orders", &1)).await;
    [
        code(client.proof(BlockId([1; 32])).await.err()) == Some(Code::UnknownBlock),
        client.has_inherited().await,
        code(refusal.err()) == Some(Code::OrderRejected),
    ]
}

/// Bug 2380.
#[tokio::test(start_paused = true)]
async fn a_proxy_cannot_speak_for_the_validators() {
    assert_eq!(believes(|_, at| Some(at)).await, [true; 3], "an honest proxy");
    let lies: [(&str, Meddling); 5] = [
        ("it answers by itself", |_, _| None),
        ("it has one validator answer for all", |_, _| Some(7)),
        ("it replays answers to an earlier nonce", |request, at| {
            request.headers_mut().insert(NONCE_HEADER, Digest::ZERO.to_string().parse().unwrap());
            Some(at)
        }),
        ("it asks another question", |request, at| {
            request.url_mut().query_pairs_mut().append_pair("alone", "true");
            Some(at)
        }),
        ("it sends another body", |request, at| {
            *request.body_mut() = Some("2".into());
            Some(at)
        }),
    ];
    for (lie, meddle) in lies {
        assert_eq!(believes(meddle).await, [false; 3], "{lie}");
    }
}
