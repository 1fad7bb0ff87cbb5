//! A gateway's HTTP interface (`docs/api.md`). [`crate::follow`] verifies what it says.

mod path;

pub use path::Path;

use crate::wait;
use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use ethrex_common::H256;
use lattice_protocol::{AnyProof, BlockId, ChainInfo, ChainName, Digest, Header, Proof};
use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, de::DeserializeOwned};
use std::time::{Duration, Instant};

/// How long the gateway holds a request for the next proof.
const WAIT_MS: u64 = 20_000;
/// Several times the largest bundle, or page of proofs.
const MAX_ANSWER_BYTES: usize = 64 << 20;

pub struct Gateway {
    path: Path,
    chain: ChainName,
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
pub struct Archived {
    pub header: Header,
    pub proof: Option<Proof>,
}

/// A block for the gateway.
pub struct Post {
    pub parent: BlockId,
    pub number: u64,
    pub head: H256,
    pub body: Bytes,
    pub cpu_ms: Option<u64>,
    pub has_failed: bool,
}

async fn send(request: RequestBuilder) -> Result<Bytes> {
    let (mut answer, mut body) = (request.send().await?, vec![]);
    while let Some(chunk) = answer.chunk().await? {
        ensure!(body.len() + chunk.len() <= MAX_ANSWER_BYTES, "the gateway's answer is too long");
        body.extend_from_slice(&chunk);
    }
    let status = answer.status();
    if status.is_success() {
        return Ok(body.into());
    }
    Err(serde_json::from_slice::<Problem>(&body).map_or(anyhow!("HTTP {status}"), Into::into))
}

impl Gateway {
    pub fn new(path: Path, chain: ChainName) -> Self {
        Self { path, chain }
    }

    pub fn chain(&self) -> &ChainName {
        &self.chain
    }

    async fn fetch(&self, route: String) -> Result<Bytes> {
        send(self.path.request(Method::GET, &route)?).await
    }

    fn get<T: DeserializeOwned>(&self, route: String) -> Result<T> {
        Ok(serde_json::from_slice(&wait(self.fetch(route))?)?)
    }

    pub fn info(&self) -> Result<ChainInfo> {
        self.get(format!("chains/{}", self.chain))
    }

    pub fn status(&self, id: BlockId) -> Result<Status> {
        self.get(format!("blocks/{id}"))
    }

    /// Safe to repeat. New rules that are only offered are passed over if they refuse the block,
    /// here or at its backers.
    pub fn post(&self, post: &Post) -> Result<Status> {
        let newest = match post.has_failed {
            true => None,
            false => match self.post_under(None, post) {
                Err(error) if code_of(&error) == "invalid-block" => Some(error),
                other => return other,
            },
        };
        let info = self.info()?;
        let module = info.rules_at(post.number).module;
        for older in info.choices(post.number).filter(|it| it.module != module) {
            match self.post_under(Some(older.module), post) {
                Err(error) if ["invalid-block", "wrong-rules"].contains(&code_of(&error)) => {}
                other => return other,
            }
        }
        newest.map_or_else(|| self.post_under(None, post), Err)
    }

    /// The first step adds the time, and runs the rules.
    fn post_under(&self, module: Option<Digest>, post: &Post) -> Result<Status> {
        let Post { parent, head, cpu_ms, .. } = post;
        let step = |name: &str| {
            let route = format!("chains/{}/{name}?parent={parent}&current=false", self.chain);
            let rules = [("rules", module.map(|it| it.to_string()))];
            self.path.request(Method::POST, &route).map(|request| request.query(&rules))
        };
        let bundle = wait(send(step("prepare")?.body(post.body.clone())))?;
        // The block is on our own disk until it is final, and its child must not wait for validators.
        let block = step("blocks")?.query(&[("head", &*format!("{head:x}")), ("wait", "received")]);
        let block = block.query(&[("cpu_ms", cpu_ms)]).body(bundle);
        Ok(serde_json::from_slice(&wait(send(block))?)?)
    }

    /// A block's bundle without its envelope. The caller checks it against the head.
    pub async fn body(&self, id: BlockId) -> Result<Bytes> {
        Ok(lattice_mail::Opened::new(&self.fetch(format!("blocks/{id}/bundle")).await?)?.body)
    }

    /// It waits a while for the block to become final.
    pub fn proof(&self, number: u64, quick: bool) -> Result<AnyProof> {
        let route = format!("chains/{}/final/{number}?quick={quick}&wait_ms={WAIT_MS}", self.chain);
        Ok(AnyProof::from_json(&wait(self.fetch(route))?)?)
    }

    /// Some blocks that follow each other, and the block `after` if its id is given.
    pub fn history(&self, after: u64, mut id: Option<BlockId>) -> Result<Vec<Archived>> {
        let page: Page = self.get(format!("chains/{}/history?after={after}", self.chain))?;
        for (Archived { header, .. }, number) in page.blocks.iter().zip(after + 1..) {
            let is_child = id.replace(header.id()).is_none_or(|parent| parent == header.parent);
            ensure!(
                is_child && header.number == number,
                "block {number} does not follow its parent"
            );
        }
        Ok(page.blocks)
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
