//! An honest producer behind a gateway, which uses only what `docs/api.md` offers a chain's team.
//!
//! It posts each block on the one before, follows its chain's events, and waits for each first proof.

use super::{
    Producer,
    honest::{RETRY, fetch},
    making::{self, Made},
};
use anyhow::{Result, ensure};
use bytes::Bytes;
use lattice_devnet::Work;
use lattice_http::wire::{BlockStatus, Stage};
use lattice_protocol::{AnyProof, BlockId};
use reqwest::RequestBuilder;
use std::{collections::BTreeMap, sync::Arc};
use tokio::{sync::watch, task::JoinSet, time::sleep};

const FIRST_PROOF: &str = "proof?quick=true&hint=true&wait_ms=60000";

struct Poster {
    producer: Producer,
    url: String,
    /// What the events last said of each block that is on its way.
    stages: watch::Sender<BTreeMap<BlockId, Stage>>,
}

pub async fn run(producer: Producer, url: String) {
    let poster = Arc::new(Poster { producer, url, stages: watch::Sender::default() });
    tokio::select! {
        () = poster.post_all() => {}
        () = poster.follow() => {}
    }
}

impl Poster {
    async fn post_all(self: &Arc<Self>) {
        let producer = &self.producer;
        let (mut blocks, mut waits) = (making::blocks(producer.clone()), JoinSet::new());
        let mut parent = producer.registration().origin().id;
        while let Some(made) = blocks.recv().await {
            producer.stage.clock.until(made.turn.due_ms).await;
            let id = self.post(parent, &made.work).await;
            producer.record(id, made.hash, made.turn.due_ms, None);
            // A gateway does not tell when a backer took the block, and this is no later.
            producer.update(id, |sent, now_ms| sent.accepted_ms = Some(now_ms));
            waits.spawn(self.clone().see_through(id, parent, made));
            parent = id;
        }
        waits.join_all().await;
    }

    async fn post(&self, parent: BlockId, Work { bundle, head }: &Work) -> BlockId {
        let (url, chain) = (&self.url, &self.producer.toy().name);
        let parts = self.producer.plan().kind.part_count();
        let query = format!("wait=received&parent={parent}&head={head}&parts={parts}");
        let url = format!("{url}/v1/chains/{chain}/blocks?{query}");
        let request = || self.http().post(&url).body(bundle.clone());
        insist(request, |body| Ok(serde_json::from_slice::<BlockStatus>(&body)?.id)).await
    }

    async fn see_through(self: Arc<Self>, id: BlockId, parent: BlockId, made: Made) {
        let Made { turn, work, .. } = made;
        let get = |what| self.http().get(format!("{}/v1/blocks/{id}/{what}", self.url));
        let proof = insist(|| get(FIRST_PROOF), |body| Ok(AnyProof::from_json(&body)?));
        let proven = async { self.producer.verify(id, &proof.await) };
        tokio::join!(proven, self.post_until_final(id, parent, work));
        fetch(&self.producer, id, turn, insist(|| get("bundle"), Ok)).await;
    }

    async fn post_until_final(&self, id: BlockId, parent: BlockId, work: Work) {
        loop {
            if self.heard(id, Stage::Backed).await <= Stage::Final {
                self.producer.update(id, |sent, now_ms| _ = sent.saved_ms.get_or_insert(now_ms));
            }
            let end = self.heard(id, Stage::Final).await;
            self.stages.send_modify(|stages| _ = stages.remove(&id));
            if end == Stage::Final {
                return;
            }
            self.producer.update(id, |sent, _| sent.refusal = Some(format!("it was {end}")));
            sleep(RETRY).await;
            self.post(parent, &work).await;
        }
    }

    /// The block's stage, once it has come at least this far.
    async fn heard(&self, id: BlockId, least: Stage) -> Stage {
        let mut stages = self.stages.subscribe();
        let stages = stages.wait_for(|stages| stages.get(&id) >= Some(&least)).await;
        stages.expect("the sender is ours")[&id]
    }

    async fn follow(&self) {
        let mut last_final = 0;
        loop {
            let ending = self.read_events(&mut last_final).await;
            tracing::debug!("the events of {} ended: {ending:?}", self.url);
            sleep(RETRY).await;
        }
    }

    async fn read_events(&self, last_final: &mut u64) -> Result<()> {
        let (url, chain) = (&self.url, &self.producer.toy().name);
        let url = format!("{url}/v1/chains/{chain}/events?stages=true&after={last_final}");
        let mut events = self.http().get(url).send().await?.error_for_status()?;
        let mut unread = Vec::new();
        while let Some(piece) = events.chunk().await? {
            unread.extend(piece);
            while let Some(end) = unread.iter().position(|&byte| byte == b'\n') {
                let line: Vec<_> = unread.drain(..=end).collect();
                let Some(data) = line.strip_prefix(b"data:") else { continue };
                let BlockStatus { id, number, stage, .. } = serde_json::from_slice(data)?;
                // The other stages travel apart from the final one, and may come after it.
                if number > *last_final {
                    self.stages.send_modify(|stages| _ = stages.insert(id, stage));
                }
                if stage == Stage::Final {
                    *last_final = number;
                }
            }
        }
        Ok(())
    }

    fn http(&self) -> &reqwest::Client {
        &self.producer.stage.net.gateways.http
    }
}

/// Asks again until there is an answer that `read` takes.
async fn insist<T>(request: impl Fn() -> RequestBuilder, read: fn(Bytes) -> Result<T>) -> T {
    loop {
        match body_of(request()).await.and_then(read) {
            Ok(answer) => return answer,
            Err(error) => tracing::debug!("a gateway is asked again: {error:#}"),
        }
        sleep(RETRY).await;
    }
}

async fn body_of(request: RequestBuilder) -> Result<Bytes> {
    let answer = request.send().await?;
    let (status, body) = (answer.status(), answer.bytes().await?);
    ensure!(status.is_success(), "{status}: {}", String::from_utf8_lossy(&body));
    Ok(body)
}
