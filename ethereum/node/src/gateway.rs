//! A gateway's HTTP interface (`docs/api.md`). Nothing counts as final on the gateway's word.

use crate::wait;
use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use ethrex_common::H256;
use lattice_protocol::{AnyProof, BlockId, ChainInfo, ChainName, Header, Proof, ValidatorSet};
use reqwest::{RequestBuilder, StatusCode, Url};
use serde::{Deserialize, de::DeserializeOwned};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// How long the gateway holds a request for the next proof.
const WAIT_MS: u64 = 20_000;

pub struct Gateway {
    http: reqwest::Client,
    url: String,
    token: Option<String>,
    chain: ChainName,
    validators: Arc<ValidatorSet>,
}

/// A gateway's error. Any other error says nothing about the request.
#[derive(Debug, Deserialize)]
pub struct Problem {
    pub status: u16,
    pub code: String,
    detail: String,
}

impl std::fmt::Display for Problem {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {}: {}", self.status, self.code.escape_debug(), self.detail.escape_debug())
    }
}

impl std::error::Error for Problem {}

pub fn code_of(error: &anyhow::Error) -> &str {
    error.downcast_ref().map_or("", |problem: &Problem| &problem.code)
}

#[derive(Deserialize)]
pub struct Status {
    pub id: BlockId,
    stage: String,
    reason: Option<String>,
}

impl Status {
    /// Why the gateway has stopped offering the block, if it has.
    pub fn failure(&self) -> Option<String> {
        let failed = ["refused", "invalid", "orphaned", "dropped"].contains(&&*self.stage);
        let reason = self.reason.as_deref().unwrap_or_default().escape_debug();
        failed.then(|| format!("{}: {reason}", self.stage))
    }
}

#[derive(Deserialize)]
struct Page {
    blocks: Vec<Archived>,
}

#[derive(Deserialize)]
struct Archived {
    header: Header,
    proof: Option<Proof>,
}

impl Gateway {
    pub fn new(
        url: &Url,
        token: Option<String>,
        chain: ChainName,
        validators: Arc<ValidatorSet>,
    ) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().tcp_nodelay(true);
        let http = http.timeout(Duration::from_millis(2 * WAIT_MS)).build()?;
        let url = format!("{}/v1", url.as_str().trim_end_matches('/'));
        Ok(Self { http, url, token, chain, validators })
    }

    fn send(&self, mut request: RequestBuilder) -> Result<Bytes> {
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        let (status, body): (StatusCode, _) = wait(async {
            let answer = request.send().await?;
            reqwest::Result::Ok((answer.status(), answer.bytes().await?))
        })?;
        if status.is_success() {
            return Ok(body);
        }
        Err(serde_json::from_slice::<Problem>(&body).map_or(anyhow!("HTTP {status}"), Into::into))
    }

    fn get<T: DeserializeOwned>(&self, path: std::fmt::Arguments<'_>) -> Result<T> {
        Ok(serde_json::from_slice(&self.send(self.http.get(format!("{}/{path}", self.url)))?)?)
    }

    pub fn info(&self) -> Result<ChainInfo> {
        self.get(format_args!("chains/{}", self.chain))
    }

    pub fn status(&self, id: BlockId) -> Result<Status> {
        self.get(format_args!("blocks/{id}"))
    }

    /// Safe to repeat. The first step adds the time, and runs the rules.
    pub fn post(
        &self,
        parent: BlockId,
        body: Bytes,
        head: H256,
        cpu_ms: Option<u64>,
    ) -> Result<Status> {
        let chain = format!("{}/chains/{}", self.url, self.chain);
        let prepare = self.http.post(format!("{chain}/prepare?parent={parent}&current=false"));
        let bundle = self.send(prepare.body(body))?;
        let url = format!("{chain}/blocks?parent={parent}&head={head:x}&current=false");
        let post = self.http.post(url).query(&[("cpu_ms", cpu_ms)]);
        Ok(serde_json::from_slice(&self.send(post.body(bundle))?)?)
    }

    /// A block's bundle without its envelope. The caller checks it against the head.
    pub fn body(&self, id: BlockId) -> Result<Bytes> {
        let bundle = self.send(self.http.get(format!("{}/blocks/{id}/bundle", self.url)))?;
        Ok(lattice_mail::Opened::new(&bundle)?.body)
    }

    /// The header of a final block, once it has a proof.
    pub fn proven(&self, number: u64) -> Result<Header> {
        let url = format!(
            "{}/chains/{}/final/{number}?quick=true&wait_ms={WAIT_MS}",
            self.url, self.chain
        );
        self.verified(AnyProof::from_json(&self.send(self.http.get(url))?)?, number)
    }

    /// The next final blocks from an archive, up to one that has a proof. That proves the others.
    pub fn archived(&self, after: u64) -> Result<Vec<Header>> {
        let mut headers: Vec<Header> = vec![];
        loop {
            let (chain, last) = (&self.chain, after + headers.len() as u64);
            let page: Page = self.get(format_args!("chains/{chain}/history?after={last}"))?;
            ensure!(!page.blocks.is_empty(), "the archive ends at block {last}");
            for Archived { header, proof } in page.blocks {
                let (number, is_proven) = (after + headers.len() as u64 + 1, proof.is_some());
                let header = proof
                    .map_or(Ok(header), |proof| self.verified(AnyProof::Ruled(proof), number))?;
                let linked = headers.last().is_none_or(|parent| parent.id() == header.parent);
                ensure!(linked, "the archive's block {number} does not follow its parent");
                headers.push(header);
                if is_proven {
                    return Ok(headers);
                }
            }
        }
    }

    fn verified(&self, proof: AnyProof, number: u64) -> Result<Header> {
        let invalid =
            || format!("the proof of block {number} is not valid under the given genesis");
        proof.verify(&self.validators).with_context(invalid)?;
        let asked = proof.header().chain == self.chain && proof.header().number == number;
        ensure!(asked, "the proof of block {number} is that of another block");
        Ok(proof.header().clone())
    }
}

/// Pauses after an error that may pass. It logs one only now and then.
#[derive(Default)]
pub struct Patience(Option<Instant>);

impl Patience {
    pub fn bear(&mut self, doing: &str, error: &anyhow::Error) {
        if self.0.is_none_or(|logged| logged.elapsed() > Duration::from_secs(10)) {
            tracing::warn!("cannot {doing}, and will try again: {error:#}");
            self.0 = Some(Instant::now());
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}
