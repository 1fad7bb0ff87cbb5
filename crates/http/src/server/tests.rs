//! Pages and streams over reads that take turns, on a paused clock.

use super::*;
use crate::{Code, Problem, history::HistoryPage, wire::*};
use async_trait::async_trait;
use axum::body::{Body, to_bytes};
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream, stream::BoxStream};
use hyper::service::Service;
use lattice_protocol::{BlockId, ChainName, Digest, Header, Proof, RulesInfo, TimedRules};
use serde_json::json;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

const READ_TIME: Duration = Duration::from_millis(1);
const MINUTE: Duration = Duration::from_secs(60);

/// An archive of blocks whose proofs have expired. All its reads share a few turns.
struct Turns {
    turns: Semaphore,
    bundle_time: Duration,
    /// Its stream of stages has missed one after so many.
    stages: usize,
}

fn header(number: u64) -> Header {
    let zeros = Digest([0; 32]);
    let header = json!({"chain": "a", "number": number, "parent": zeros, "parent_head": zeros,
        "head": zeros, "rules": zeros, "bundle_bytes": 1, "chunk_root": zeros});
    serde_json::from_value(header).unwrap()
}

impl Turns {
    async fn read(&self, time: Duration) {
        let _turn = self.turns.acquire().await;
        sleep(time).await;
    }
}

#[async_trait]
impl Reads for Turns {
    async fn bundle(&self, _: BlockId, _: Caller) -> Result<Bytes, Problem> {
        self.read(self.bundle_time).await;
        Ok("x".into())
    }
    async fn final_block(&self, _: &ChainName, _: u64, _: Duration) -> Result<Proof, Problem> {
        Err(Code::Expired.because("long ago"))
    }
    async fn kept_header(&self, _: &ChainName, number: u64) -> Result<Option<Header>, Problem> {
        self.read(READ_TIME).await;
        Ok(Some(header(number)))
    }
    async fn chain(&self, _: &ChainName) -> Result<ChainInfo, Problem> {
        let net = lattice_relay::testing::Net::new(4, 1);
        Ok(net.state.chain(&lattice_relay::testing::chain(0)).unwrap().info())
    }
    async fn schedule(&self, _: &ChainName) -> Result<Vec<RulesInfo>, Problem> {
        self.read(READ_TIME).await;
        Ok(Vec::new())
    }
    fn stages(&self, _: &ChainName) -> BoxStream<'static, BlockStatus> {
        stream::repeat(BlockStatus::new(&header(1), Stage::Included)).take(self.stages).boxed()
    }
    async fn block(
        &self,
        _: BlockId,
        _: Stage,
        _: Duration,
        _: Hint,
    ) -> Result<BlockStatus, Problem> {
        unreachable!()
    }
    async fn ruling(&self, _: BlockId, _: Duration) -> Result<Proof, Problem> {
        unreachable!()
    }
    async fn rules(
        &self,
        _: &ChainName,
        _: Option<u64>,
        _: Option<Digest>,
    ) -> Result<TimedRules, Problem> {
        unreachable!()
    }
    async fn status(&self) -> NodeStatus {
        unreachable!()
    }
    fn readiness(&self) -> Result<(), Problem> {
        Ok(())
    }
    fn metrics(&self) -> String {
        String::new()
    }
}

fn site(turns: usize, bundle_time: Duration, stages: usize) -> Site {
    let reads = Arc::new(Turns { turns: Semaphore::new(turns), bundle_time, stages });
    Site { reads, limits: Default::default() }
}

async fn get(site: &Site, path: &str) -> (u16, Body) {
    let router = site.clone().router(Default::default(), Default::default());
    let request = hyper::Request::get(format!("/v1/chains/a/{path}")).body(Body::empty()).unwrap();
    let answer = hyper_util::service::TowerToHyperService::new(router).call(request);
    let answer = timeout(2 * MINUTE, answer).await.expect("it answers").unwrap();
    (answer.status().as_u16(), answer.into_body())
}

async fn page(site: &Site) -> Vec<u64> {
    let (status, body) = get(site, "history?bundles=true&count=32").await;
    assert_eq!(status, 200);
    let page: HistoryPage =
        serde_json::from_slice(&to_bytes(body, 1 << 20).await.unwrap()).unwrap();
    page.blocks.iter().map(|it| it.header.number).collect()
}

/// Bug 4044.
#[tokio::test(start_paused = true)]
async fn pages_keep_no_turn_while_they_wait_for_bundles() {
    for (turns, readers) in [(1, 1), (4, 2), (4, 8)] {
        let site = site(turns, READ_TIME, 0);
        let pages = join_all((0..readers).map(|_| page(&site))).await;
        assert_eq!(pages, vec![Vec::from_iter(1..=32); readers]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_whose_first_bundle_never_comes_gets_503() {
    assert_eq!(get(&site(4, 60 * MINUTE, 0), "history?bundles=true").await.0, 503);
}

/// Bug 4320. Its body is last polled for a stage, while a block and the schedule are being read.
#[tokio::test(start_paused = true)]
async fn a_stream_whose_client_takes_nothing_keeps_no_turn() {
    let site = site(1, READ_TIME, usize::MAX);
    let (_, body) = get(&site, "events?after=0&stages=true&rules=true").await;
    let mut stalled = body.into_data_stream();
    assert_eq!(stalled.by_ref().take(8).count().await, 8);
    assert_eq!(page(&site).await, Vec::from_iter(1..=32));
}

/// Bug 4321.
#[tokio::test(start_paused = true)]
async fn a_stream_that_has_missed_a_stage_ends_and_says_so() {
    let (_, body) = get(&site(1, READ_TIME, 3), "events?after=0&stages=true").await;
    let text = String::from_utf8(to_bytes(body, 1 << 20).await.expect("it ends").into()).unwrap();
    assert_eq!(text.matches("event: included").count(), 3);
    assert!(text.ends_with(": this reader has missed some stages\n\n"), "{text}");
}
