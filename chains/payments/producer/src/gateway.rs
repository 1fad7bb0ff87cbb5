//! The chain as its gateway shows it. The gateway verifies proofs and bundles, so we trust it.

mod mail;
mod news;
mod path;

pub use mail::{Inbox, Peer};
pub use news::News;

use std::time::Duration;

use lattice_protocol::BlockId;
use reqwest::{Client, Method, RequestBuilder, Response, StatusCode, header::RETRY_AFTER};
use serde::Deserialize;

use crate::{Error, Receipt};

const TRIES: u32 = 30;
const LONGEST_PAUSE_S: u64 = 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// One chain, at one gateway.
pub struct Gateway {
    http: Client,
    url: String,
    chain: String,
    token: Option<String>,
    allows_plain_http: bool,
}

/// The chain's newest final block.
#[derive(Clone, Debug, Deserialize)]
pub struct Tip {
    /// Its number; zero before the first block.
    pub number: u64,
    /// Its id.
    pub id: String,
    /// The head that it leaves.
    pub head: String,
}

/// How far a block has come.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// The block's id.
    pub id: String,
    /// Its number.
    pub number: u64,
    /// Its parent's id.
    pub parent: String,
    /// The head that it claims.
    pub head: String,
    /// `final`, `refused` and so on.
    pub stage: String,
    /// Why, if it was refused or found invalid.
    pub reason: Option<String>,
}

impl Gateway {
    /// The chain's newest final block.
    ///
    /// # Errors
    /// If the gateway fails.
    pub async fn tip(&self) -> Result<Tip, Error> {
        #[derive(Deserialize)]
        struct Chain {
            r#final: Tip,
        }
        Ok(self.get(&format!("chains/{}", self.chain)).await?.json::<Chain>().await?.r#final)
    }

    /// What proves the transfer with this index in a final block.
    ///
    /// # Errors
    /// If the gateway fails, or has no proof or bundle of the block.
    pub async fn receipt(&self, block: BlockId, transfer: usize) -> Result<Receipt, Error> {
        let proof: lattice_protocol::Proof =
            self.get(&format!("blocks/{block}/proof")).await?.json().await?;
        // It may be final under another id, in another envelope.
        let block = proof.ruling.block;
        let bundle = self.get(&format!("blocks/{block}/bundle")).await?.bytes().await?.into();
        Ok(Receipt { transfer, bundle, proof })
    }

    /// Hands in a block and waits until it is final. Naming the parent makes retries harmless, and
    /// naming the head leaves the judging to the validators. Call [`crate::Store::write_down`] first.
    ///
    /// # Errors
    /// [`Error::Refused`] if the block will never be final as it was signed. After any error, keep
    /// `parent` until it has a final child, since another gateway may have the same body.
    pub async fn finalize(
        &self,
        parent: &Tip,
        head: [u8; 32],
        bundle: Vec<u8>,
    ) -> Result<Status, Error> {
        let bundle = self.prepare(parent, bundle).await?;
        let (chain, parent, head) = (&self.chain, &parent.id, hex::encode(head));
        // Every version gives the same heads, and what an upgrade forbids must not pass under the old one.
        let path =
            format!("chains/{chain}/blocks?wait=final&parent={parent}&head={head}&rules=newest");
        for _ in 0..TRIES {
            let post = || self.request(Method::POST, &path).body(bundle.clone());
            let status: Status = self.send(post).await?.json().await?;
            if status.stage == "final" {
                return Ok(status);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        Err(Error::Gateway("that the block is still not final".into()))
    }

    async fn get(&self, path: &str) -> Result<Response, Error> {
        self.send(|| self.request(Method::GET, path)).await
    }

    async fn send(&self, request: impl Fn() -> RequestBuilder) -> Result<Response, Error> {
        self.vet_path()?;
        send(request).await
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}/v1/{path}", self.url));
        let request = request.timeout(REQUEST_TIMEOUT);
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }
}

/// Sends a request, and again for as long as the gateway asks for patience.
async fn send(request: impl Fn() -> RequestBuilder) -> Result<Response, Error> {
    #[derive(Default, Deserialize)]
    struct Problem {
        detail: String,
        /// Present if the problem is that a block has failed.
        #[serde(flatten)]
        block: Option<Status>,
    }
    let mut tries = 0;
    loop {
        tries += 1;
        let response = request().send().await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let busy =
            matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
                || response.headers().contains_key(RETRY_AFTER);
        if !busy || tries == TRIES {
            let problem: Problem = response.json().await.unwrap_or_default();
            let said = format!("{status}: {}", problem.detail);
            // A block that is only dropped may still become final.
            return Err(match problem.block.filter(|block| block.stage != "dropped") {
                Some(block) => Error::Refused(block.reason.unwrap_or(block.stage)),
                None if status == StatusCode::GONE => Error::Gone(said),
                None if status == StatusCode::UNPROCESSABLE_ENTITY => Error::Unfit(said),
                None => Error::Gateway(said),
            });
        }
        let pause = response.headers().get(RETRY_AFTER).and_then(|s| s.to_str().ok()?.parse().ok());
        tokio::time::sleep(Duration::from_secs(pause.unwrap_or(1).min(LONGEST_PAUSE_S))).await;
    }
}
