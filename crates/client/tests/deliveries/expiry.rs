//! A gateway whose blocks' proofs have expired before it saw them. Nobody lies.

use crate::network::{Network, PRODUCER, Request};
use axum::{Json, Router, body::Body, http::Uri, response::IntoResponse};
use lattice_client::{
    Code,
    wire::{BlockStatus, ChainInfo, NodeStatus, Stage, Voucher},
};
use lattice_protocol::{BlockId, Tip};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::net::TcpListener;

/// The rules take it. Backers that call a block stale have the gateway run them.
const BODY: &str = "\0\0\0\0\0\0\0\0";

struct Gateway {
    url: String,
    /// The chain as every validator has it. They have no proofs.
    chain: Arc<Mutex<ChainInfo>>,
    _data: tempfile::TempDir,
}

impl Gateway {
    async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let Network { validator_set, info, net, .. } =
            Network::new(4, &listener.local_addr().unwrap().to_string());
        let (name, chain) = (info.name.clone(), Arc::new(Mutex::new(info)));
        let (shared, heights) = (chain.clone(), Arc::new(Mutex::new(1..)));
        let signing = crate::signing::Signing::of(&net);
        let answer = async move |uri: Uri| {
            let info = shared.lock().clone();
            match Request::new(uri.path(), Body::empty()).path()[..] {
                ["status"] => {
                    Json(NodeStatus { synced: true, ..Default::default() }).into_response()
                }
                ["chains", _, "proof"] => {
                    Json(net.chain_proof(&info, heights.lock().next().unwrap())).into_response()
                }
                ["chains", _, "voucher"] => {
                    let proof = net.chain_proof(&info, heights.lock().next().unwrap());
                    let chain = Some(proof.chain.digest());
                    Json(Voucher { height: proof.height(), chain }).into_response()
                }
                ["chains", _, "held"] => Json([(); 0]).into_response(),
                ["chains", _] => Json(info).into_response(),
                ["chains", _, "final", at]
                    if at.parse::<u64>().unwrap() <= info.finalized.number =>
                {
                    Code::Expired.because("gone").into_response()
                }
                ["chains", ..] => Code::NotFinal.because("not yet").into_response(),
                ["blocks", ..] => Code::UnknownBlock.because("gone").into_response(),
                _ => Code::Stale.because("no").into_response(),
            }
        };
        tokio::spawn(lattice_http::server::serve(
            listener,
            signing.routes(Router::new().fallback(answer)),
        ));

        let (listener, data) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), tempfile::tempdir());
        let (url, _data) = (format!("http://{}/v1", listener.local_addr().unwrap()), data.unwrap());
        let data = _data.path().into();
        let config = lattice_gateway::Config {
            validator_set,
            chain: name,
            producer: PRODUCER,
            data,
            token: None,
            force_block: None,
            archive: None,
            senders: Default::default(),
        };
        tokio::spawn(lattice_gateway::serve(config, listener));
        Self { url, chain, _data }
    }

    fn http() -> reqwest::Client {
        reqwest::Client::builder().no_proxy().build().unwrap()
    }

    async fn post(&self) -> BlockStatus {
        self.post_with("").await
    }

    async fn post_with(&self, query: &str) -> BlockStatus {
        let url = format!("{}/chains/chain-0/blocks?wait=received&{query}", self.url);
        loop {
            let answer = Self::http().post(&url).body(BODY).send().await.unwrap();
            if answer.status() != 503 {
                return answer.error_for_status().unwrap().json().await.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    async fn stage(&self, id: BlockId, wait_ms: u64) -> Stage {
        let answer = Self::http().get(format!("{}/blocks/{id}?wait_ms={wait_ms}", self.url)).send();
        answer.await.unwrap().json::<BlockStatus>().await.unwrap().stage
    }

    fn finalize(&self, tip: Tip) {
        let mut chain = self.chain.lock();
        (chain.finalized, chain.included) = (tip, tip);
    }
}

#[tokio::test]
async fn final_blocks_are_not_called_refused_and_their_child_goes_on() {
    let gateway = Gateway::start().await;
    let blocks = [gateway.post().await, gateway.post().await, gateway.post().await];
    gateway.finalize(blocks[1].header.tip());
    for block in &blocks[..2] {
        assert_eq!(gateway.stage(block.id, 60_000).await, Stage::Final);
    }
    assert_eq!(gateway.stage(blocks[2].id, 0).await, Stage::Received);
    assert_eq!(gateway.post().await.parent, blocks[2].id);
}

#[tokio::test]
async fn the_gateway_carries_on_from_a_rival_whose_proof_has_expired() {
    // The tip's line still shows whether the later blocks can follow it.
    for body in [BODY, "another"] {
        let gateway = Gateway::start().await;
        let blocks = [gateway.post().await, gateway.post().await, gateway.post().await];
        let line = blocks[0].header.parent_line.then(body.as_bytes());
        let rival = Tip { id: BlockId([7; 32]), line, ..blocks[0].header.tip() };
        gateway.finalize(rival);
        assert_eq!(gateway.stage(blocks[0].id, 60_000).await, Stage::Expired);
        if body == BODY {
            assert_eq!(gateway.post().await.header.parent_line, blocks[2].header.line);
            continue;
        }
        for block in &blocks[1..] {
            assert_eq!(gateway.stage(block.id, 60_000).await, Stage::Dropped);
        }
        assert_eq!(gateway.post().await.parent, rival.id);
    }
}

#[tokio::test]
async fn a_post_on_an_expired_block_that_is_the_final_tip_can_be_repeated() {
    let gateway = Gateway::start().await;
    let parent = gateway.post().await;
    gateway.finalize(parent.header.tip());
    assert_eq!(gateway.stage(parent.id, 60_000).await, Stage::Final);
    let on_it = format!("parent={}", parent.id);
    assert_eq!(gateway.post_with(&on_it).await.id, gateway.post_with(&on_it).await.id);
}
